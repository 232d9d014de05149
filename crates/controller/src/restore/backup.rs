//! The backup file: a line of text, the store's records in Protocol Buffers, and a checksum of both.
//!
//! The cluster's record in it is already marked as restored.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use prost::Message;
use serde::Serialize;
use uuid::Uuid;
use voldrain_reconciler::{Record, RecordKey};

use super::decode_cluster;
use crate::store::Records;

const HEADER: &[u8] = b"voldrain store backup, format 1\n";

#[derive(Message)]
struct Contents {
    #[prost(btree_map = "string, bytes", tag = "1")]
    records: std::collections::BTreeMap<String, Bytes>,
}

pub struct Backup {
    pub(super) records: Records,
    pub summary: BackupSummary,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct BackupSummary {
    pub cluster_id: Uuid,
    pub revision: u64,
    pub node_count: usize,
    pub volume_count: usize,
}

impl std::fmt::Display for BackupSummary {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { cluster_id, revision, node_count, volume_count } = self;
        write!(
            formatter,
            "cluster {cluster_id} at revision {revision}, with {node_count} nodes and {volume_count} volumes"
        )
    }
}

/// Returns `None` if the cluster's record is missing.
pub(super) fn summarize_records(records: &Records) -> Result<Option<BackupSummary>> {
    let count_keys = |prefix| records.keys().filter(|key| key.starts_with(prefix)).count();
    Ok(decode_cluster(records)?.map(|cluster| BackupSummary {
        cluster_id: cluster.id,
        revision: cluster.revision.0,
        node_count: count_keys("node/"),
        volume_count: count_keys("volume/"),
    }))
}

pub(crate) fn encode_backup(mut records: Records) -> Result<Vec<u8>> {
    let mut cluster = decode_cluster(&records)?.context("the store is empty")?;
    cluster.history.mark_restored();
    records.insert(RecordKey::Cluster.to_string(), Record::Cluster(cluster).encode().into());
    let mut bytes = HEADER.to_vec();
    Contents { records }.encode(&mut bytes)?;
    bytes.extend(crc_fast::crc32_iscsi(&bytes).to_le_bytes());
    Ok(bytes)
}

impl Backup {
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        ensure!(
            bytes.starts_with(HEADER),
            "it is not a file that `voldrain backup store` of this release wrote"
        );
        let (contents, checksum) = bytes.split_last_chunk().expect("the header is longer than a checksum");
        ensure!(
            crc_fast::crc32_iscsi(contents) == u32::from_le_bytes(*checksum),
            "it fails its checksum, so it is truncated or corrupt"
        );
        let Contents { records } = Contents::decode(contents.get(HEADER.len()..).unwrap_or_default())?;
        let summary = summarize_records(&records)?.context("it lacks the cluster's record")?;
        Ok(Self { records, summary })
    }
}

#[cfg(test)]
mod tests {
    use voldrain_reconciler::ClusterRecord;

    use super::*;

    #[test]
    fn backup_is_marked_and_is_refused_after_any_flipped_bit_or_truncation() {
        let cluster = Record::Cluster(ClusterRecord::new(Uuid::max())).encode().into();
        let bytes = encode_backup([(RecordKey::Cluster.to_string(), cluster)].into()).unwrap();
        assert!(
            decode_cluster(&Backup::decode(&bytes).unwrap().records).unwrap().unwrap().history.is_restored
        );
        for bit in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(
                Backup::decode(&damaged).is_err() && Backup::decode(&bytes[..bit / 8]).is_err(),
                "bit {bit}"
            );
        }
    }

    #[test]
    fn fuzzed_backup_with_a_valid_checksum_round_trips_or_is_rejected() {
        let cluster = Record::Cluster(ClusterRecord::new(Uuid::max())).encode().into();
        let samples = [Records::from([(RecordKey::Cluster.to_string(), cluster)])];
        let encode = |records: &Records| Contents { records: records.clone() }.encode_to_vec();
        voldrain_fuzz::fuzz_round_trip(10_000, &samples, encode, |input| {
            let mut bytes = [HEADER, input].concat();
            bytes.extend(crc_fast::crc32_iscsi(&bytes).to_le_bytes());
            Some(Backup::decode(&bytes).ok()?.records)
        });
    }
}
