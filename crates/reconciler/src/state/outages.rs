//! Measures how long a volume is unavailable. Its hosts queue their requests meanwhile, where no node times them.
//!
//! An outage starts at the last heartbeat of the target's node if that node has fallen silent, and otherwise when the
//! volume becomes unavailable. It ends when the volume serves again. The pause of a failover, in events, in `status` and
//! in reports, and the wait that the health gate sees, are all this one duration.

use std::time::Duration;

use rustc_hash::FxHashMap;
use voldrain_api::VolumeHealth;
use voldrain_types::{Epoch, LONG_WAIT_THRESHOLD, NodeId, TargetPhase, Timestamp, VolumeId};

use super::{ClusterState, Pause, PauseKind, Volume};

/// Bounds the pauses that are kept for a driver that does not take them.
const MAX_BUFFERED_PAUSE_COUNT: usize = voldrain_api::limits::MAX_EVENT_COUNT;

/// An outage of a volume under load that has ended.
#[derive(Clone, Debug)]
pub(crate) struct Outage {
    pub volume: VolumeId,
    pub volume_name: String,
    /// The target's node at the start.
    pub target_node: NodeId,
    /// A required member that the target reported faulty, or else `target_node`.
    pub cause_node: NodeId,
    pub duration: Duration,
}

#[derive(Clone, Copy)]
enum OutageStart {
    /// When this leader found the volume unavailable, while the target's node was in contact.
    Observed(Timestamp),
    LastHeartbeat(Timestamp),
    /// This leader has had no heartbeat of the target's node until this time, so `Outages::leaderless_duration` counts too.
    Inherited(Timestamp),
}

struct OpenOutage {
    start: OutageStart,
    epoch: Epoch,
    target_node: NodeId,
    cause_node: Option<NodeId>,
    /// The target has reported that it does not serve, or was replaced. Otherwise only this leader may be cut off.
    is_confirmed: bool,
    /// An attached volume whose target has reported nothing to this leader counts as loaded.
    has_load: bool,
    /// Of a failover whose target has started to serve, with only its activation as the duration.
    failover_pause: Option<Pause>,
}

#[derive(Default)]
pub(crate) struct Outages {
    open: FxHashMap<VolumeId, OpenOutage>,
    finished: Vec<Outage>,
    /// The pauses that the driver has not taken.
    pub pauses: Vec<Pause>,
    /// From the previous leader's last heartbeat until this leader's start. Zero if it is unknown.
    pub leaderless_duration: Duration,
}

impl ClusterState {
    /// Also forgets the outages of deleted volumes.
    pub fn take_finished_outages(&mut self) -> Vec<Outage> {
        if self.outages.open.len() as u64 > self.index.volume_counts.unavailable {
            self.outages.open.retain(|id, _| self.volumes.contains_key(id));
        }
        std::mem::take(&mut self.outages.finished)
    }

    fn measure_outage(&self, start: OutageStart) -> Duration {
        match start {
            OutageStart::Observed(time) | OutageStart::LastHeartbeat(time) => self.now - time,
            OutageStart::Inherited(time) => self.now - time + self.outages.leaderless_duration,
        }
    }

    fn is_target_in_contact(&self, volume: &Volume) -> bool {
        self.is_target_running(volume) && self.nodes[&volume.get_record().target_node].is_reachable()
    }

    fn build_outage(&self, volume: &Volume) -> OpenOutage {
        let record = volume.get_record();
        let observed = &self.nodes[&record.target_node].observed;
        let start = match observed.last_heartbeat_at {
            _ if self.is_target_in_contact(volume) && !observed.is_stalled => OutageStart::Observed(self.now),
            Some(time) => OutageStart::LastHeartbeat(time),
            None => OutageStart::Inherited(self.now),
        };
        let is_load_unknown = matches!(start, OutageStart::Inherited(_)) && !record.attachments.is_empty();
        OpenOutage {
            start,
            epoch: record.epoch,
            target_node: record.target_node,
            cause_node: None,
            is_confirmed: false,
            has_load: volume.load_iops > 0 || is_load_unknown,
            failover_pause: None,
        }
    }

    /// Call it before a failover replaces the target. Returns how long the outage has lasted.
    pub fn start_failover_outage(&mut self, id: VolumeId) -> Duration {
        let outage = self.outages.open.remove(&id).unwrap_or_else(|| self.build_outage(&self.volumes[&id]));
        let duration = self.measure_outage(outage.start);
        self.outages.open.insert(id, OpenOutage { is_confirmed: true, ..outage });
        duration
    }

    /// Takes a `pause` whose duration is the new target's activation. That of a failover is published with the
    /// duration of its outage, when that ends.
    pub fn record_pause(&mut self, mut pause: Pause) {
        match (pause.kind, self.outages.open.get_mut(&pause.volume)) {
            (PauseKind::Failover, Some(outage)) => return outage.failover_pause = Some(pause),
            (PauseKind::Inherited, _) => {
                pause.duration += self.volumes[&pause.volume].stored.outage_before_epoch.unwrap_or_default()
            }
            _ => {}
        }
        self.publish_pause(pause);
    }

    fn publish_pause(&mut self, pause: Pause) {
        if pause.kind != PauseKind::Inherited {
            self.amend_queued_event(&pause);
        }
        if self.outages.pauses.len() < MAX_BUFFERED_PAUSE_COUNT {
            self.outages.pauses.push(pause);
        }
    }

    /// Call it before the volume's `health` is replaced by `new_health`.
    pub(super) fn track_outage(&mut self, id: VolumeId, new_health: VolumeHealth) {
        let is_unavailable = new_health == VolumeHealth::Unavailable;
        let previous = self.outages.open.remove(&id);
        let volume = &self.volumes[&id];
        let Some(mut outage) = previous.or_else(|| is_unavailable.then(|| self.build_outage(volume))) else {
            return;
        };
        let record = volume.get_record();
        // The silence has ended with the same target, which may have served throughout.
        if !outage.is_confirmed
            && !matches!(outage.start, OutageStart::Observed(_))
            && self.is_target_in_contact(volume)
        {
            outage = self.build_outage(volume);
        }
        let faulty_member = record.iter_required_members().find(|member| volume.is_member_faulty(member));
        outage.cause_node = outage.cause_node.or(faulty_member.map(|member| member.node));
        outage.is_confirmed |= record.epoch != outage.epoch
            || faulty_member.is_some()
            || volume.get_epoch_status().is_some_and(|status| status.phase != TargetPhase::Serving);
        if is_unavailable {
            self.outages.open.insert(id, outage);
            return;
        }
        let activation = outage.failover_pause.as_ref().map_or(Duration::ZERO, |pause| pause.duration);
        let duration = self.measure_outage(outage.start).max(activation);
        if outage.is_confirmed && outage.has_load && duration >= LONG_WAIT_THRESHOLD {
            self.outages.finished.push(Outage {
                volume: id,
                volume_name: record.name.clone(),
                target_node: outage.target_node,
                cause_node: outage.cause_node.unwrap_or(outage.target_node),
                duration,
            });
        }
        if let Some(pause) = outage.failover_pause {
            self.publish_pause(Pause { duration, ..pause });
        }
    }
}
