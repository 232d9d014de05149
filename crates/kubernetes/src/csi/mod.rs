//! What both halves of the CSI driver share.

mod capability;
mod handle;
mod identity;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
pub use capability::{Access, AccessType, FileSystem};
pub use handle::{VolumeHandle, convert_to_snapshot_name, convert_to_volume_name};
pub use identity::IdentityService;
pub use messages::*;
use tokio::net::UnixListener;
use tokio_stream::wrappers::UnixListenerStream;
use tonic::{Response, Status};

#[allow(clippy::enum_variant_names, reason = "the specification names the variants")]
mod messages {
    tonic::include_proto!("csi.v1");
}

pub const DRIVER_NAME: &str = "csi.voldrain.io";
/// The key, in a publish context, of the volume's NVMe/TCP endpoints as JSON.
const ENDPOINTS_KEY: &str = "endpoints";
/// Replaces that for an encrypted volume, which a node plugin of 0.4.0 then refuses instead of formatting it in clear.
const ENCRYPTED_ENDPOINTS_KEY: &str = "encrypted-endpoints";
/// A parameter of a StorageClass, and a key of a volume context.
pub const ENCRYPTED_KEY: &str = "encrypted";
/// What the LUKS header takes of an encrypted volume.
pub const LUKS_HEADER_BYTES: u64 = 2 << 20;
/// The key, in a volume context, that marks a copy. Its file system may be smaller than the volume.
pub const COPIED_KEY: &str = "copied";

pub type Reply<T> = Result<Response<T>, Status>;

/// Takes the parameters of a StorageClass, or a volume context.
pub fn parse_encryption(attributes: &BTreeMap<String, String>) -> Result<bool, Status> {
    let value = attributes.get(ENCRYPTED_KEY).map_or("false", String::as_str);
    value.parse().map_err(|_| {
        Status::invalid_argument(format!("{ENCRYPTED_KEY} is {value:?}, expected true or false"))
    })
}

pub fn get_endpoints_key(is_encrypted: bool) -> &'static str {
    if is_encrypted { ENCRYPTED_ENDPOINTS_KEY } else { ENDPOINTS_KEY }
}

/// Returns the one segment, of all nodes that run the plugin. It keeps pods off other nodes, and the
/// provisioner publishes capacity only for a segment.
pub fn build_topology() -> Topology {
    Topology { segments: [(format!("{DRIVER_NAME}/host"), "true".to_owned())].into() }
}

/// Refuses the empty value with which protobuf represents a missing field.
pub fn require_field<'a>(name: &str, value: &'a str) -> Result<&'a str, Status> {
    if value.is_empty() { Err(Status::invalid_argument(format!("{name} is missing"))) } else { Ok(value) }
}

/// Listens at `path`, in place of the socket of an earlier run.
pub fn bind_socket(path: &Path) -> Result<UnixListenerStream> {
    if path.exists() {
        std::fs::remove_file(path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    let listener =
        UnixListener::bind(path).with_context(|| format!("cannot listen at {}", path.display()))?;
    Ok(UnixListenerStream::new(listener))
}
