//! Passes the leader's verdicts to the targets, and wakes those that wait for a late member.

use std::cmp::Reverse;

use voldrain_storage::ReplicaStore;
use voldrain_types::{DemotionVerdict, Position, Timestamp, VolumeId};

use super::Replicator;

impl<S: ReplicaStore + 'static> Replicator<S> {
    pub fn handle_demotion_verdict(&mut self, now: Timestamp, verdict: DemotionVerdict) {
        self.context.now = now;
        self.with_target(verdict.volume, |target, env| target.handle_demotion_verdict(env, verdict));
    }

    /// Returns the last entry that the volume's target has acknowledged in its epoch.
    pub fn get_acknowledged(&self, volume: VolumeId) -> Option<Position> {
        self.volumes.get(&volume)?.get_target()?.get_acknowledged()
    }

    /// Wakes the targets whose timers have expired, and removes obsolete timers until the first one is current.
    pub(super) fn expire_masking_timers(&mut self) {
        while let Some(&Reverse((deadline, id))) = self.context.masking.timers.peek() {
            let target = self.volumes.get(&id).and_then(|volume| volume.get_target());
            let is_current = target.is_some_and(|target| target.get_masking_deadline() == Some(deadline));
            if is_current && self.context.now < deadline {
                return;
            }
            self.context.masking.timers.pop();
            if is_current {
                self.wake_volume(id);
            }
        }
    }
}
