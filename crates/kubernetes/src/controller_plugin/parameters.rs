//! From a StorageClass and a claim to the specification of a volume.

use std::collections::BTreeMap;
use std::str::FromStr;

use bytesize::ByteSize;
use tonic::Status;
use voldrain_api::{Interval, Size, Volume, VolumeSpec, limits};
use voldrain_types::BLOCK_SIZE;

use crate::csi::{CapacityRange, ENCRYPTED_KEY, parse_encryption};

const DEFAULT_SIZE_BYTES: u64 = 1 << 30;
/// Kubernetes adds parameters with this prefix for its own use.
pub const RESERVED_PREFIX: &str = "csi.storage.k8s.io/";

fn parse_value<T: FromStr<Err: std::fmt::Display>>(key: &str, value: &str) -> Result<T, Status> {
    let refuse = |error| {
        Status::invalid_argument(format!("the parameter {key} has the invalid value {value:?}: {error}"))
    };
    value.parse().map_err(refuse)
}

fn parse_interval(key: &str, value: &str) -> Result<Interval, Status> {
    parse_value::<humantime::Duration>(key, value).map(|duration| Interval(duration.into()))
}

/// Returns a specification with only the fields that `parameters` set.
pub fn parse_parameters(parameters: &BTreeMap<String, String>) -> Result<VolumeSpec, Status> {
    let [namespace, name] =
        ["namespace", "name"].map(|key| parameters.get(&format!("{RESERVED_PREFIX}pvc/{key}")));
    let claim = namespace.zip(name).map(|(namespace, name)| format!("{namespace}/{name}"));
    let mut spec = VolumeSpec { claim, ..VolumeSpec::default() };
    for (key, value) in parameters.iter().filter(|(key, _)| !key.starts_with(RESERVED_PREFIX)) {
        match key.as_str() {
            "replicas" => spec.replicas = Some(parse_value(key, value)?),
            "minCopies" => spec.min_copies = Some(parse_value(key, value)?),
            "blockSize" => spec.logical_block_size = Some(parse_value(key, value)?),
            "demotion" => spec.demotion = Some(parse_value(key, value)?),
            ENCRYPTED_KEY => _ = parse_encryption(parameters)?,
            "maxIops" => spec.max_iops = Some(parse_value(key, value)?),
            "maxBandwidth" => spec.max_bandwidth = Some(Size(parse_value::<ByteSize>(key, value)?.0)),
            "snapshotInterval" => spec.schedules.snapshot_interval = Some(parse_interval(key, value)?),
            "snapshotCount" => spec.schedules.snapshot_count = Some(parse_value(key, value)?),
            "snapshotSpace" => spec.snapshot_space = Some(Size(parse_value::<ByteSize>(key, value)?.0)),
            "backupInterval" => spec.schedules.backup_interval = Some(parse_interval(key, value)?),
            "backupCount" => spec.schedules.backup_count = Some(parse_value(key, value)?),
            "repository" => spec.schedules.repository = Some(value.clone()),
            _ => {
                let message = format!(
                    "unknown parameter {key:?}: expected replicas, minCopies, blockSize, demotion, encrypted, maxIops, maxBandwidth, \
                     snapshotInterval, snapshotCount, snapshotSpace, backupInterval, backupCount or repository"
                );
                return Err(Status::invalid_argument(message));
            }
        }
    }
    Ok(spec)
}

/// Whether `volume` has every setting that `spec` states, apart from the size.
pub fn has_settings(volume: &Volume, spec: &VolumeSpec) -> bool {
    spec.replicas.is_none_or(|count| count == volume.replica_count)
        && spec.min_copies.is_none_or(|count| count == volume.min_copies)
        && spec.logical_block_size.is_none_or(|size| size == volume.logical_block_size)
        && spec.max_iops.is_none_or(|limit| limit == volume.max_iops.unwrap_or(0))
        && spec.max_bandwidth.is_none_or(|limit| limit.0 == volume.max_bandwidth.unwrap_or(0))
        && spec.demotion.is_none_or(|demotion| demotion == volume.demotion)
        && spec.shared.is_none_or(|shared| shared == volume.shared)
        && spec.source == volume.source
}

/// The sizes that satisfy a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SizeRange {
    pub min_bytes: u64,
    pub max_bytes: u64,
    /// A whole number of blocks within the range.
    pub preferred_bytes: u64,
}

impl SizeRange {
    pub fn parse(range: CapacityRange, floor_bytes: u64) -> Result<Self, Status> {
        let (Ok(required_bytes), Ok(limit_bytes)) =
            (u64::try_from(range.required_bytes), u64::try_from(range.limit_bytes))
        else {
            return Err(Status::invalid_argument("capacity_range is negative"));
        };
        let block_bytes = BLOCK_SIZE as u64;
        let min_bytes = required_bytes.max(floor_bytes).max(1).next_multiple_of(block_bytes);
        let limit_bytes = if limit_bytes == 0 { u64::MAX } else { limit_bytes };
        let max_bytes = limit_bytes.min(limits::MAX_VOLUME_SIZE_BYTES) / block_bytes * block_bytes;
        if min_bytes > max_bytes {
            let message =
                format!("the volume needs at least {min_bytes} bytes, and may have at most {max_bytes}");
            return Err(Status::out_of_range(message));
        }
        let preferred_bytes =
            if required_bytes == 0 { DEFAULT_SIZE_BYTES.clamp(min_bytes, max_bytes) } else { min_bytes };
        Ok(Self { min_bytes, max_bytes, preferred_bytes })
    }

    pub fn contains(self, size_bytes: u64) -> bool {
        (self.min_bytes..=self.max_bytes).contains(&size_bytes)
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use tonic::Code;
    use voldrain_fuzz::{fuzz_parser, fuzz_text, mutate_message};

    use super::*;

    #[test]
    fn sizes_are_rounded_up_to_blocks_within_the_limit() {
        let get_size = |required_bytes, limit_bytes, floor_bytes| {
            let range = SizeRange::parse(CapacityRange { required_bytes, limit_bytes }, floor_bytes);
            range.map(|range| range.preferred_bytes).map_err(|status| status.code())
        };
        assert_eq!(get_size(4097, 0, 0), Ok(8192));
        assert_eq!(get_size(4096, 0, 1 << 20), Ok(1 << 20));
        assert_eq!(get_size(0, 0, 0), Ok(DEFAULT_SIZE_BYTES));
        assert_eq!(get_size(0, 10_000, 0), Ok(8192));
        assert_eq!(get_size(4097, 8000, 0), Err(Code::OutOfRange));
        assert_eq!(get_size(i64::MAX, 0, 0), Err(Code::OutOfRange));
        assert_eq!(get_size(-1, 0, 0), Err(Code::InvalidArgument));
    }

    #[test]
    fn a_mistyped_parameter_is_named() {
        let parse = |key: &str, value: &str| parse_parameters(&[(key.to_owned(), value.to_owned())].into());
        assert_eq!(parse("replicas", "2").unwrap().replicas, Some(2));
        assert_eq!(parse("csi.storage.k8s.io/pvc/name", "db").unwrap(), VolumeSpec::default());
        let claim = [("namespace", "shop"), ("name", "db")];
        let claim = claim.map(|(key, value)| (format!("csi.storage.k8s.io/pvc/{key}"), value.to_owned()));
        assert_eq!(parse_parameters(&claim.into()).unwrap().claim.unwrap(), "shop/db");
        assert_eq!(parse("demotion", "false").unwrap().demotion, Some(false));
        assert_eq!(parse("maxIops", "5000").unwrap().max_iops, Some(5000));
        assert_eq!(parse("maxBandwidth", "200Mi").unwrap().max_bandwidth, Some(Size(200 << 20)));
        assert!(parse("encrypted", "yes").unwrap_err().message().contains("\"yes\""));
        assert!(parse("replica", "2").unwrap_err().message().contains("\"replica\""));
        assert!(parse("replicas", "two").unwrap_err().message().contains("\"two\""));
    }

    #[test]
    fn fuzzed_parameters_are_applied_or_rejected_as_invalid() {
        fuzz_text(
            &[
                "replicas=3\nminCopies=2\nblockSize=512\nmaxIops=5000\nmaxBandwidth=200Mi",
                "maxBandwidth=1.5 GB",
            ],
            |text| {
                let pairs = text.lines().filter_map(|line| line.split_once('='));
                let parameters =
                    BTreeMap::from_iter(pairs.map(|(key, value)| (key.to_owned(), value.to_owned())));
                let spec = parse_parameters(&parameters)
                    .map_err(|status| assert_eq!(status.code(), Code::InvalidArgument))
                    .ok()?;
                let are_set = [
                    spec.replicas.is_some(),
                    spec.min_copies.is_some(),
                    spec.logical_block_size.is_some(),
                    spec.max_iops.is_some(),
                    spec.max_bandwidth.is_some(),
                ];
                assert_eq!(are_set.into_iter().filter(|&is_set| is_set).count(), parameters.len());
                Some(text.to_owned())
            },
        );
    }

    #[test]
    fn fuzzed_capacity_ranges_give_whole_blocks_within_the_range() {
        let sample = CapacityRange { required_bytes: 4097, limit_bytes: 1 << 40 };
        fuzz_parser(5000, vec![sample.encode_to_vec()], mutate_message, |input| {
            let range = CapacityRange::decode(input).ok()?;
            let size_bytes = SizeRange::parse(range, 8 << 20).ok()?.preferred_bytes;
            assert!(size_bytes.is_multiple_of(BLOCK_SIZE as u64));
            assert!((8 << 20..=limits::MAX_VOLUME_SIZE_BYTES).contains(&size_bytes));
            assert!(size_bytes as i64 >= range.required_bytes);
            assert!(range.limit_bytes == 0 || size_bytes as i64 <= range.limit_bytes);
            Some(range.encode_to_vec())
        });
    }
}
