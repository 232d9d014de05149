//! Backs up and restores the store, and recognizes a store that was restored in another way.
//!
//! All of it ends in `StoreHistory::is_restored`, from which the reconciler recovers.

mod backup;
mod commands;
mod detection;
mod watermark;

use voldrain_reconciler::{ClusterRecord, Record, RecordKey};

pub(crate) use self::backup::encode_backup;
pub use self::backup::{Backup, BackupSummary};
pub use self::commands::{mark_store_restored, restore_store};
pub(crate) use self::detection::RestoreDetector;
pub(crate) use self::watermark::Watermark;
use crate::store::Records;

pub(crate) fn decode_cluster(records: &Records) -> anyhow::Result<Option<ClusterRecord>> {
    match records.get(&RecordKey::Cluster.to_string()).map(|bytes| Record::decode(bytes)).transpose()? {
        Some(Record::Cluster(cluster)) => Ok(Some(cluster)),
        _ => Ok(None),
    }
}
