//! Gives credit to the volumes that wait for it, in the order of `Target::get_rank`.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use voldrain_storage::ReplicaStore;

use super::Replicator;
use crate::flow::{Direction, Turn, TurnOutcome};

impl<S: ReplicaStore + 'static> Replicator<S> {
    pub(super) fn schedule_waiting_volumes(&mut self, direction: Direction) {
        let now = self.context.now;
        let mut ids = self.context.credits.take_due_volumes(direction);
        // A volume is listed twice if its target was replaced while it waited.
        ids.sort_unstable();
        ids.dedup();
        let get_rank =
            |id| Some(Reverse((self.volumes.get(&id)?.get_target()?.get_rank(direction, now), id)));
        let mut queue: BinaryHeap<_> = ids.into_iter().filter_map(get_rank).collect();
        let mut turn = Turn::First;
        while let Some(Reverse((previous_rank, id))) = queue.pop() {
            let Some(volume) = self.volumes.get_mut(&id) else { continue };
            let result = volume.with_target(&mut self.context, |target, env| {
                (target.take_turn(env, direction, turn), target.get_rank(direction, now))
            });
            let Some((outcome, rank)) = result else { continue };
            if rank != previous_rank || outcome == TurnOutcome::Finished {
                volume.mark_woken(&mut self.woken_volumes);
            }
            match outcome {
                TurnOutcome::Finished => {}
                TurnOutcome::Yielded => queue.push(Reverse((rank, id))),
                TurnOutcome::Blocked => {
                    self.context.credits.add_waiting_volume(direction, id);
                    turn = Turn::Overtaking;
                }
            }
        }
    }
}
