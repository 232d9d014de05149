//! Tells a restored store from the current one, without any node.
//!
//! | Restore | Evidence |
//! |---|---|
//! | `controller restore`, `controller mark-restored` | The command has set `is_restored` |
//! | The embedded store's file, or etcd's data directories | The store is behind the watermark |
//! | Either, with a copy of `data_dir` or on a new machine | The watermark is a copy, or is missing |
//! | etcd's data directories, and a spare controller | The watermark is behind the store's settled revision |
//! | An etcd snapshot | Raft restarts at index 1, so the index has fallen behind the revision |
//!
//! The verdict is committed with the leader's first transaction, and the evidence lasts until then. A false
//! alarm costs each volume one short pause, and makes it wait for members that are missing.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use voldrain_reconciler::{ClusterRecord, StoreOrigin};

use super::decode_cluster;
use super::watermark::{SavedWatermark, Watermark, WatermarkFile};
use crate::store::{LogPosition, Records};

pub struct RestoreDetector {
    file: Option<(PathBuf, Arc<WatermarkFile>)>,
    watermark: watch::Sender<SavedWatermark>,
}

impl RestoreDetector {
    /// Without a `directory`, the watermark lasts only as long as the process.
    pub fn open(directory: Option<&Path>) -> anyhow::Result<Self> {
        let Some(directory) = directory else {
            tracing::warn!("without data_dir, etcd's data directories can be put back from a copy unnoticed");
            return Ok(Self { file: None, watermark: watch::Sender::new(SavedWatermark::Missing) });
        };
        let file = WatermarkFile::open(directory)
            .with_context(|| format!("cannot write to data_dir {}", directory.display()))?;
        let watermark = watch::Sender::new(SavedWatermark::load(directory));
        Ok(Self { file: Some((directory.to_owned(), Arc::new(file))), watermark })
    }

    /// Puts the verdict and the store's origin into the cluster's record, before a new leader loads it.
    pub fn examine_store(&self, cluster: &mut ClusterRecord, position: LogPosition) {
        let saved = *self.watermark.borrow();
        if let Some(evidence) = find_evidence(cluster, saved, self.file.is_some(), position) {
            tracing::warn!("the control store was restored or copied: {evidence}");
            cluster.history.is_restored = true;
        }
        cluster.history.origin = Some(convert_position(position));
    }

    /// Notes a revision that a standby has read beside a live leader, which has examined the store. Returns
    /// false, and keeps the watermark, if that proves a restore which the leader has missed.
    pub fn accept_records(&self, records: &Records) -> bool {
        let Ok(Some(cluster)) = decode_cluster(records) else { return true };
        let watermark = self.watermark.borrow().get_watermark().filter(|mark| mark.cluster == cluster.id);
        if watermark.is_some_and(|watermark| cluster.history.is_rollback_proven_by(watermark.revision)) {
            return false;
        }
        self.raise_watermark(Watermark { cluster: cluster.id, revision: cluster.revision });
        true
    }

    /// Notes a committed revision.
    pub fn raise_watermark(&self, watermark: Watermark) {
        self.watermark.send_if_modified(|saved| {
            let is_ahead =
                |saved: Watermark| saved.cluster == watermark.cluster && saved.revision > watermark.revision;
            let is_covered =
                *saved == SavedWatermark::Original(watermark) || saved.get_watermark().is_some_and(is_ahead);
            if !is_covered {
                *saved = SavedWatermark::Original(watermark);
            }
            !is_covered
        });
    }

    /// Keeps the file up to date, and never returns. No commit waits for it, and no write for a sync.
    pub fn save_watermarks(&self) -> impl Future<Output = ()> + use<> {
        let (mut watermarks, file) = (self.watermark.subscribe(), self.file.clone());
        async move {
            let Some((directory, file)) = file else { return };
            let is_written = Notify::new();
            let log_error = |result: Result<std::io::Result<()>, _>| {
                if let Ok(Err(error)) = result {
                    tracing::error!(%error, directory = %directory.display(), "cannot save the store's watermark");
                }
            };
            let write_changes = async {
                while watermarks.changed().await.is_ok() {
                    let (file, watermark) = (file.clone(), watermarks.borrow_and_update().get_watermark());
                    log_error(
                        spawn_blocking(move || watermark.map_or(Ok(()), |mark| file.write(mark))).await,
                    );
                    is_written.notify_one();
                }
            };
            let sync_changes = async {
                loop {
                    is_written.notified().await;
                    let file = file.clone();
                    log_error(spawn_blocking(move || file.sync()).await);
                }
            };
            tokio::join!(write_changes, sync_changes);
        }
    }
}

fn convert_position(position: LogPosition) -> StoreOrigin {
    match position {
        LogPosition::Local => StoreOrigin::Embedded,
        LogPosition::Forbidden => StoreOrigin::RestrictedEtcd,
        LogPosition::Raft { index, later_revision, .. } => {
            StoreOrigin::Etcd { raft_index: index, revision: later_revision }
        }
    }
}

fn find_evidence(
    cluster: &ClusterRecord,
    saved: SavedWatermark,
    has_file: bool,
    position: LogPosition,
) -> Option<String> {
    let watermark = saved.get_watermark().filter(|watermark| watermark.cluster == cluster.id);
    if let Some(Watermark { revision, .. }) = watermark.filter(|mark| {
        mark.revision > cluster.revision || cluster.history.is_rollback_proven_by(mark.revision)
    }) {
        return Some(format!(
            "it has revision {}, and this controller has seen {revision}",
            cluster.revision
        ));
    }
    // A new store, or one of format 1, has no origin.
    let origin = cluster.history.origin?;
    if has_file && watermark.map(SavedWatermark::Original) != Some(saved) {
        return Some("the file store-watermark is missing or is a copy".to_owned());
    }
    if watermark.is_some_and(|watermark| watermark.revision < cluster.history.settled_revision) {
        return Some(
            "it has changed while this controller was away, and no leader vouches for it".to_owned(),
        );
    }
    match (origin, position) {
        (StoreOrigin::Embedded, LogPosition::Local) => None,
        (StoreOrigin::Embedded, _) | (_, LogPosition::Local) => Some("it was in another database".to_owned()),
        // Every revision takes a Raft entry, so the index never grows by less than the revision.
        (StoreOrigin::Etcd { raft_index, revision }, LogPosition::Raft { index, earlier_revision, .. }) => {
            (index + revision < raft_index + earlier_revision).then(|| {
                format!(
                    "etcd had Raft index {raft_index} at revision {revision}, and has index {index} at revision \
                     {earlier_revision}"
                )
            })
        }
        _ => watermark
            .is_none()
            .then(|| "etcd withheld its Raft index, and this controller has not seen the store before".to_owned()),
    }
}
