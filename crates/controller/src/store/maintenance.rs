//! Compacts the store's history, and watches its size against its quota.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use tokio::sync::watch;
use tokio::time::sleep;

use super::backend::{Backend, Compaction, Usage};

/// `VoldrainStoreNearQuota` in packaging/prometheus/alerts.yml has the same threshold.
const WARNING_PERCENT: u64 = 70;
/// The records of the largest cluster take far less, so a store this large keeps its history.
const UNCOMPACTED_WARNING_PERCENT: u64 = 25;
const COMPACTION_HINT: &str = "set `--auto-compaction-retention 10m` on every etcd member";

#[derive(Clone, Copy, Debug, Default)]
pub struct StoreHealth {
    /// `None` for a store without a quota, and until the store has reported.
    pub usage: Option<Usage>,
    pub is_compaction_denied: bool,
}

impl StoreHealth {
    /// Returns a warning if the store will reach its quota unless the operator acts.
    pub fn describe_problem(&self) -> Option<String> {
        let Usage { size_bytes, quota_bytes } = self.usage?;
        let percent = size_bytes * 100 / quota_bytes;
        let (threshold, remedy) = if self.is_compaction_denied {
            let remedy = format!("etcd lets only its root user compact, so {COMPACTION_HINT}, then");
            (UNCOMPACTED_WARNING_PERCENT, remedy)
        } else {
            (
                WARNING_PERCENT,
                "raise `--quota-backend-bytes` and `etcd_quota`, or compact its history and".to_owned(),
            )
        };
        (percent >= threshold).then(|| {
            format!(
                "etcd uses {} of its quota of {} ({percent}%), and no volume can fail over once it is full: \
                 {remedy} run `etcdctl defrag` on one member at a time",
                ByteSize(size_bytes),
                ByteSize(quota_bytes)
            )
        })
    }
}

pub struct Maintenance {
    backend: Arc<dyn Backend>,
    health: watch::Sender<StoreHealth>,
}

impl Maintenance {
    pub fn new(backend: Arc<dyn Backend>) -> Self {
        Self { backend, health: watch::Sender::default() }
    }

    pub fn subscribe(&self) -> watch::Receiver<StoreHealth> {
        self.health.subscribe()
    }

    /// Runs on every controller, because a full store has no leader.
    pub async fn measure_usage_periodically(&self, interval: Duration) -> Infallible {
        let mut was_failing = false;
        loop {
            let result = self.backend.measure_usage().await;
            if let Err(error) = &result
                && !was_failing
            {
                tracing::warn!(%error, "cannot read the size of the store");
            }
            was_failing = result.is_err();
            self.update_health(|health| health.usage = result.ok().flatten());
            sleep(interval).await;
        }
    }

    /// Runs on the leader. An `interval` of zero disables it.
    pub async fn compact_periodically(&self, interval: Duration) -> Infallible {
        while !interval.is_zero() {
            match self.backend.compact_history().await {
                Ok(outcome) => self.update_health(|health| {
                    let is_denied = outcome == Compaction::Denied;
                    if !std::mem::replace(&mut health.is_compaction_denied, is_denied) && is_denied {
                        tracing::warn!("etcd lets only its root user compact: {COMPACTION_HINT}");
                    }
                }),
                Err(error) => tracing::warn!(%error, "cannot compact the store's history"),
            }
            sleep(interval).await;
        }
        std::future::pending().await
    }

    fn update_health(&self, update: impl FnOnce(&mut StoreHealth)) {
        self.health.send_modify(|health| {
            let had_problem = health.describe_problem().is_some();
            update(health);
            if let Some(problem) = health.describe_problem().filter(|_| !had_problem) {
                tracing::warn!("{problem}");
            }
        });
    }
}
