//! Tells a restored store from the current one, without any node.
//!
//! | Restore | Evidence | Verdict |
//! |---|---|---|
//! | `controller restore`, `controller mark-restored` | The command has marked the store | Restored |
//! | The embedded store's file, or etcd's data directories | The store is behind the watermark | Restored |
//! | An etcd snapshot | Raft restarts at index 1, so the index has fallen behind the revision | Restored |
//! | Files, with a copy of `data_dir` or on a new machine | The watermark is a copy, or is missing | Suspected |
//! | etcd's data directories, and a spare controller | The watermark is behind the store's settled revision | Suspected |
//!
//! A new controller, or one that was stopped before a power loss, sees the last two without a restore, so the nodes
//! decide those. The verdict is committed with the leader's first transaction, and the evidence lasts until then.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Context;
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use voldrain_reconciler::{ClusterRecord, StoreOrigin};

use super::decode_cluster;
use super::watermark::{SavedWatermark, Watermark, WatermarkFile};
use crate::store::{LogPosition, Records};

/// Limits the flushes that compete with the store's commits.
const MIN_SYNC_INTERVAL: Duration = Duration::from_millis(50);

pub struct RestoreDetector {
    file: Option<(PathBuf, Arc<WatermarkFile>)>,
    watermark: watch::Sender<SavedWatermark>,
    /// The store's revision when this controller last decided to depose a leader.
    disputed_revision: AtomicU64,
    /// This process has raised the watermark, so no copy of a disk can have taken that back.
    has_seen_commit: AtomicBool,
}

impl RestoreDetector {
    /// Without a `directory`, the watermark lasts only as long as the process.
    pub fn open(directory: Option<&Path>) -> anyhow::Result<Self> {
        let (disputed_revision, has_seen_commit) = Default::default();
        let Some(directory) = directory else {
            tracing::warn!("without data_dir, only nodes reveal that etcd's data directories were put back");
            return Ok(Self {
                file: None,
                watermark: watch::Sender::new(SavedWatermark::Missing),
                disputed_revision,
                has_seen_commit,
            });
        };
        let file = WatermarkFile::open(directory)
            .with_context(|| format!("cannot write to data_dir {}", directory.display()))?;
        let watermark = watch::Sender::new(SavedWatermark::load(directory));
        Ok(Self {
            file: Some((directory.to_owned(), Arc::new(file))),
            watermark,
            disputed_revision,
            has_seen_commit,
        })
    }

    /// Puts the verdict and the store's origin into the cluster's record, before a new leader loads it.
    pub fn examine_store(&self, cluster: &mut ClusterRecord, position: LogPosition) {
        let saved = *self.watermark.borrow();
        if let Some(evidence) = find_evidence(cluster, saved, position) {
            tracing::warn!("the control store was restored or copied: {evidence}");
            cluster.history.mark_restored();
        } else if let Some(reason) = find_suspicion(cluster, saved, self.file.is_some(), position) {
            tracing::warn!("the nodes must show that the control store is current: {reason}");
            cluster.history.mark_suspected();
        }
        cluster.history.origin = Some(convert_position(position));
    }

    /// Notes a revision that a standby has read beside a live leader, which has examined the store. Returns
    /// whether to depose that leader, because the watermark proves a restore which it has missed.
    pub fn follow_records(&self, records: &Records) -> bool {
        let Ok(Some(cluster)) = decode_cluster(records) else { return false };
        let watermark = self.watermark.borrow().get_watermark().filter(|mark| mark.cluster == cluster.id);
        // Until its first commit skips the revision, the leader's verdict is unknown.
        if watermark.is_some_and(|mark| {
            mark.revision < cluster.revision && cluster.is_rollback_proven_by(mark.revision)
        }) {
            // Two standbys with a proof would otherwise depose each other before either commits.
            return self.disputed_revision.swap(cluster.revision.0, Ordering::Relaxed) != cluster.revision.0;
        }
        self.raise_watermark(Watermark { cluster: cluster.id, revision: cluster.revision });
        false
    }

    /// Whether only the nodes can reveal a store that was rolled back together with the watermark.
    pub fn is_cold_start(&self) -> bool {
        !self.has_seen_commit.load(Ordering::Relaxed)
    }

    /// Notes a committed revision.
    pub fn raise_watermark(&self, watermark: Watermark) {
        self.has_seen_commit.store(true, Ordering::Relaxed);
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
                    tokio::time::sleep(MIN_SYNC_INTERVAL).await;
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

fn find_evidence(cluster: &ClusterRecord, saved: SavedWatermark, position: LogPosition) -> Option<String> {
    let is_proof =
        |mark: &Watermark| mark.cluster == cluster.id && cluster.is_rollback_proven_by(mark.revision);
    if let Some(Watermark { revision, .. }) = saved.get_watermark().filter(is_proof) {
        return Some(format!(
            "it has revision {}, and this controller has seen {revision}",
            cluster.revision
        ));
    }
    // A new store, or one of format 1, has no origin.
    match (cluster.history.origin?, position) {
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
        _ => None,
    }
}

/// Returns why this controller cannot rule out a restore.
fn find_suspicion(
    cluster: &ClusterRecord,
    saved: SavedWatermark,
    has_file: bool,
    position: LogPosition,
) -> Option<&'static str> {
    let is_index_unknown =
        cluster.history.origin? == StoreOrigin::RestrictedEtcd || position == LogPosition::Forbidden;
    let watermark = saved.get_watermark().filter(|watermark| watermark.cluster == cluster.id);
    if has_file && watermark.map(SavedWatermark::Original) != Some(saved) {
        Some("the file store-watermark is missing or is a copy")
    } else if let Some(watermark) = watermark {
        (watermark.revision < cluster.history.settled_revision)
            .then_some("it has changed while this controller was away, and no leader vouches for it")
    } else {
        is_index_unknown
            .then_some("etcd withheld its Raft index, and this controller has not seen the store before")
    }
}
