//! Gives credit to the volumes that wait for it, in the order of `Target::get_rank`, and to the copies that wait for
//! the egress window.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use voldrain_storage::{Extent, ReplicaStore};
use voldrain_types::Timestamp;

use super::Replicator;
use crate::flow::{Turn, TurnOutcome};
use crate::{ConnectionId, Reply};

/// How long a waiting volume is overtaken by those with less usage. Usage decays, so without this limit a large
/// request would never rank below many volumes that each get little.
pub(crate) const MAX_OVERTAKE_DURATION: Duration = Duration::from_millis(250);
/// The same while the egress window is full. One turn of all its busy volumes can exceed the shorter limit, and
/// light volumes would then wait for each of them.
const MAX_EGRESS_OVERTAKE_DURATION: Duration = Duration::from_secs(1);
/// While the egress window is full, copies get one byte in this many.
const BYTES_PER_COPY_BYTE: u64 = 4;
/// One copy is sent in this time at least, so that its requester does not time out.
const MAX_COPY_INTERVAL: Duration = Duration::from_secs(2);

/// The replies to scans that wait for the egress window.
#[derive(Default)]
pub(super) struct HeldCopies {
    replies: VecDeque<(ConnectionId, Reply, usize)>,
    /// The next one goes ahead of the waiting volumes at this `EgressWindow::sent_bytes`, or else at `due_at`.
    due_bytes: u64,
    due_at: Timestamp,
}

impl<S: ReplicaStore + 'static> Replicator<S> {
    /// Sends the reply to a scan, or holds it if its data has no room in the egress window.
    pub(super) fn send_scan_reply(&mut self, connection: ConnectionId, reply: Reply) {
        let byte_count = match &reply {
            Reply::Scan { result: Some(scan), .. } if connection != ConnectionId::LOCAL => {
                scan.result.extents.iter().map(Extent::get_data_length).sum()
            }
            _ => 0,
        };
        if byte_count == 0 {
            self.context.send_reply(connection, reply);
        } else if self.context.credits.egress.admit_request() {
            self.send_copy((connection, reply, byte_count));
        } else {
            self.held_copies.replies.push_back((connection, reply, byte_count));
        }
    }

    fn send_copy(&mut self, (connection, reply, byte_count): (ConnectionId, Reply, usize)) {
        let (now, egress) = (self.context.now, &mut self.context.credits.egress);
        self.held_copies.due_bytes = egress.sent_bytes + byte_count as u64 * BYTES_PER_COPY_BYTE;
        self.held_copies.due_at = now + MAX_COPY_INTERVAL;
        egress.add_bytes(now, byte_count);
        self.context.send_reply(connection, reply);
    }

    fn send_held_copies(&mut self, are_volumes_served: bool) {
        loop {
            let (egress, copies) = (&self.context.credits.egress, &mut self.held_copies);
            let is_due = are_volumes_served
                || egress.sent_bytes >= copies.due_bytes
                || self.context.now >= copies.due_at;
            let Some(copy) = copies.replies.pop_front_if(|_| is_due && egress.has_room()) else { return };
            self.send_copy(copy);
        }
    }

    pub(super) fn schedule_waiting_volumes(&mut self) {
        if !self.context.credits.egress.has_waiters {
            return self.give_turns(MAX_OVERTAKE_DURATION);
        }
        self.send_held_copies(false);
        if self.context.credits.reopen_egress() {
            self.give_turns(MAX_EGRESS_OVERTAKE_DURATION);
            self.send_held_copies(!self.context.credits.egress.has_waiters);
            self.context.credits.egress.has_waiters |= !self.held_copies.replies.is_empty();
        }
    }

    fn give_turns(&mut self, max_overtake_duration: Duration) {
        let now = self.context.now;
        let mut flows = self.context.credits.take_due_volumes();
        // A volume is listed twice if its target was replaced while it waited.
        flows.sort_unstable();
        flows.dedup();
        let get_rank = |(id, direction)| {
            let target = self.volumes.get(&id)?.get_target()?;
            Some(Reverse((target.get_rank(direction, now, max_overtake_duration), id, direction)))
        };
        let mut queue: BinaryHeap<_> = flows.into_iter().filter_map(get_rank).collect();
        // By `Direction`.
        let mut turns = [Turn::First; 2];
        while let Some(Reverse((previous_rank, id, direction))) = queue.pop() {
            if !self.context.credits.egress.admit_request() {
                self.context.credits.add_waiting_volume(direction, id);
                continue;
            }
            let Some(volume) = self.volumes.get_mut(&id) else { continue };
            let result = volume.with_target(&mut self.context, |target, env| {
                let outcome = target.take_turn(env, direction, turns[direction as usize]);
                (outcome, target.get_rank(direction, now, max_overtake_duration))
            });
            let Some((outcome, rank)) = result else { continue };
            if rank != previous_rank || outcome == TurnOutcome::Finished {
                volume.mark_woken(&mut self.woken_volumes);
            }
            match outcome {
                TurnOutcome::Finished => {}
                TurnOutcome::Yielded => queue.push(Reverse((rank, id, direction))),
                TurnOutcome::Blocked => {
                    self.context.credits.add_waiting_volume(direction, id);
                    turns[direction as usize] = Turn::Overtaking;
                }
            }
        }
    }
}
