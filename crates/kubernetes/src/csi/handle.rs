//! CSI's identifier of a volume.

use tonic::Status;
use uuid::Uuid;
use voldrain_types::check_name_characters;

use super::require_field;

/// With the separator and the UUID, a handle stays within CSI's limit of 128 bytes.
const MAX_NAME_BYTES: usize = 91;

/// Returns the name of the volume for CSI's `name`, which may be any text.
pub fn convert_to_volume_name(name: &str) -> String {
    if name.len() <= MAX_NAME_BYTES && check_name_characters("name", name).is_ok() {
        return name.to_owned();
    }
    hash_name(name)
}

/// The same for a snapshot, whose name must not have `@`.
pub fn convert_to_snapshot_name(name: &str) -> String {
    if name.contains('@') { hash_name(name) } else { convert_to_volume_name(name) }
}

fn hash_name(name: &str) -> String {
    format!("csi-{}", Uuid::new_v5(&Uuid::NAMESPACE_OID, name.as_bytes()))
}

/// `NAME=UUID`, which the API accepts in place of a name. A later volume with the same name does not
/// match it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VolumeHandle {
    pub reference: String,
    pub uuid: Uuid,
}

impl VolumeHandle {
    pub fn new(name: &str, uuid: Uuid) -> Self {
        Self { reference: format!("{name}={uuid}"), uuid }
    }

    /// A malformed `volume_id` names no volume, so the error is `NotFound`.
    pub fn parse(volume_id: &str) -> Result<Self, Status> {
        let parts = require_field("volume_id", volume_id)?.split_once('=');
        let handle = parts.and_then(|(name, uuid)| Some(Self::new(name, uuid.parse().ok()?)));
        handle.ok_or_else(|| Status::not_found(format!("the volume handle {volume_id:?} is not NAME=UUID")))
    }
}

#[cfg(test)]
mod tests {
    use voldrain_fuzz::fuzz_text;

    use super::*;

    #[test]
    fn any_name_gives_a_valid_handle_of_at_most_128_bytes() {
        for name in ["pvc-1", "a b=c", &"x".repeat(91), &"x".repeat(128)] {
            let volume_name = convert_to_volume_name(name);
            check_name_characters("name", &volume_name).unwrap();
            let handle = VolumeHandle::new(&volume_name, Uuid::max());
            assert!(handle.reference.len() <= 128);
            assert_eq!(VolumeHandle::parse(&handle.reference).unwrap(), handle);
        }
        assert_eq!(convert_to_volume_name("pvc-1"), "pvc-1");
    }

    #[test]
    fn fuzzed_names_give_valid_handles_and_fuzzed_handles_round_trip() {
        fuzz_text(&["pvc-1=6ba7b810-9dad-11d1-80b4-00c04fd430c8", &"x".repeat(MAX_NAME_BYTES)], |text| {
            let created = VolumeHandle::new(&convert_to_volume_name(text), Uuid::max());
            assert!(created.reference.len() <= 128);
            assert_eq!(VolumeHandle::parse(&created.reference).unwrap(), created);
            let handle = VolumeHandle::parse(text).ok()?;
            assert_eq!(VolumeHandle::parse(&handle.reference).unwrap(), handle);
            Some(handle.reference)
        });
    }
}
