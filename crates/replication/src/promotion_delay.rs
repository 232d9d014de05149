//! Keeps hosts from waiting for a returning node until its copies end.
//!
//! The first promotion would make the disk's budget pace all other copies, and its hosts would still feel them. So while
//! most replicas of a shard catch up, each tells its target that the node is copying, and its writes do not count as
//! hosts' in the store. The last replica is in sync no later for that. A target ignores the notice if its volume cannot
//! serve without the replica.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use voldrain_types::{ReplicaId, Role, Timestamp, VolumeId};

use crate::context::Context;
use crate::message::SessionReply;
use crate::volume::Volume;

/// Covers the catch-up after a reboot. A longer one goes on beside the hosts.
const MAX_DELAY: Duration = Duration::from_secs(30);
/// Copies that have made no progress for this long do not load the node.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(500);
const REVIEW_INTERVAL: Duration = Duration::from_millis(50);

struct DelayedReplica {
    id: ReplicaId,
    has_sent_notice: bool,
}

#[derive(Default)]
pub(crate) struct PromotionDelay {
    /// The first and the latest progress of the present copies.
    progress_times: Option<(Timestamp, Timestamp)>,
    next_review_at: Timestamp,
    replicas: BTreeMap<VolumeId, DelayedReplica>,
}

/// A volume with fewer than two in-sync replicas could not fail over.
fn can_delay(context: &Context, volume: &Volume) -> bool {
    let record = &volume.record;
    record.find_member(context.node).is_some_and(|member| member.is_full() && !member.role.is_required())
        && record.target_node != context.node
        && record.count_in_sync_members() >= 2
}

impl PromotionDelay {
    pub fn is_active(&self) -> bool {
        self.progress_times.is_some()
    }

    /// Records that a reply has arrived, or waits for a working disk.
    pub fn record_progress(&mut self, now: Timestamp) {
        self.progress_times.get_or_insert((now, now)).1 = now;
    }

    /// Chooses the replicas to delay. `has_copies` says whether any copy is queued or requested.
    pub fn review_replicas(
        &mut self,
        context: &mut Context,
        volumes: &FxHashMap<VolumeId, Volume>,
        has_copies: bool,
    ) {
        let Some((started_at, progress_at)) = self.progress_times else { return };
        let is_copying = has_copies && context.now < progress_at + PROGRESS_TIMEOUT;
        if !is_copying {
            self.progress_times = None;
        } else if context.now < self.next_review_at {
            return;
        }
        let is_in_sync = |volume: &&Volume| {
            volume.record.find_member(context.node).is_some_and(|member| member.role == Role::InSync)
        };
        let is_delaying = is_copying
            && context.now < started_at + MAX_DELAY
            && 2 * volumes.values().filter(is_in_sync).count() < volumes.len();
        self.next_review_at = if is_copying { context.now + REVIEW_INTERVAL } else { context.now };
        let previous_count = self.replicas.len();
        self.replicas.retain(|id, replica| {
            // The notice went to the replica that the volume had then, which may have replaced `replica.id`.
            let volume = volumes.get(id);
            let is_kept = is_delaying
                && volume.is_some_and(|volume| volume.replica.id == replica.id && can_delay(context, volume));
            if !is_kept {
                context.store.set_awaited(replica.id, true);
                if let Some(volume) = volume.filter(|_| replica.has_sent_notice) {
                    volume.replica.send_notice(context, SessionReply::Copying { is_active: false });
                }
            }
            is_kept
        });
        if !is_delaying && previous_count > 0 {
            let duration_ms = (context.now - started_at).as_millis();
            tracing::info!(replica_count = previous_count, duration_ms, "ended the delay of promotions");
        }
        for (id, volume) in volumes.iter().filter(|_| is_delaying) {
            if can_delay(context, volume) && !self.replicas.contains_key(id) {
                self.replicas.insert(*id, DelayedReplica { id: volume.replica.id, has_sent_notice: false });
                context.store.set_awaited(volume.replica.id, false);
            }
            self.notify_target(context, volume);
        }
    }

    /// Precedes each copy into `volume`, which may complete its replica.
    pub fn notify_target(&mut self, context: &mut Context, volume: &Volume) {
        if let Some(replica) = self.replicas.get_mut(&volume.record.id)
            && volume.replica.has_session()
            && !std::mem::replace(&mut replica.has_sent_notice, true)
        {
            volume.replica.send_notice(context, SessionReply::Copying { is_active: true });
        }
    }
}
