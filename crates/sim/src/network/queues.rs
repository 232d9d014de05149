//! Passes packets through the queues of interfaces, and retransmits those that a full queue drops.
//!
//! A sender retransmits all its lost packets at once, so only the windows above TCP lower the load on a queue.

use std::time::Duration;

use voldrain_types::Timestamp;

use super::delays::{MAX_RETRANSMISSION_TIMEOUT, RETRANSMISSION_TIMEOUT, Retransmission};
use super::{Machine, Network, Socket};

impl Network {
    /// Returns when a packet to `socket` has passed the queues of both machines, or else the capacity of the full one.
    fn reserve_queues(&mut self, socket: Socket, size_bytes: usize) -> Result<Timestamp, Duration> {
        let [source, destination] = [socket, socket.get_peer()].map(|end| self.find_peer_machine(end));
        let egress = source.and_then(|machine| self.egress_queues.get_mut(&machine));
        let ingress = destination.and_then(|machine| self.ingress_queues.get_mut(&machine));
        let result = egress.into_iter().chain(ingress).try_fold(self.now, |time, queue| {
            Ok(time.max(queue.reserve(self.now, size_bytes).ok_or(queue.capacity)?))
        });
        if let (Err(_), Some(pair)) = (result, source.zip(destination)) {
            let counts = self.loss.counts.entry(pair).or_default();
            counts.segment_count += 1;
            counts.lost_segment_count += 1;
        }
        result
    }

    /// Returns whether the egress queue of `machine` has dropped a packet since the last call.
    pub fn take_refusal(&mut self, machine: Machine) -> bool {
        self.egress_queues.get_mut(&machine).is_some_and(|queue| std::mem::take(&mut queue.has_refused))
    }

    /// Returns when a new packet to `socket` has passed the queues, or when it is first retransmitted.
    pub(super) fn pass_queues(&mut self, socket: Socket, size_bytes: usize) -> Timestamp {
        self.reserve_queues(socket, size_bytes).unwrap_or_else(|capacity| {
            let timeout = capacity + RETRANSMISSION_TIMEOUT;
            let due_at = self.now + timeout;
            if let Some(end) = self.ends.get_mut(&socket) {
                let first = Retransmission { sizes_bytes: Vec::new(), first_due_at: due_at, due_at, timeout };
                end.retransmission.get_or_insert(first).sizes_bytes.push(size_bytes);
            }
            due_at
        })
    }

    /// Retransmits the dropped packets to `socket` if that is due. Returns whether its next packet still waits for one.
    pub(super) fn retransmit_dropped_packets(&mut self, socket: Socket) -> bool {
        let Some(end) = self.ends.get_mut(&socket) else { return false };
        let arrival = end.packets.front().map(|(arrival, _)| *arrival);
        let Some(mut lost) = end.retransmission.take_if(|lost| arrival >= Some(lost.first_due_at)) else {
            return false;
        };
        let mut held_until = end.held_until;
        if self.now >= lost.due_at {
            let lost_count = lost.sizes_bytes.len();
            lost.sizes_bytes.retain(|size_bytes| {
                self.reserve_queues(socket, *size_bytes)
                    .map(|time| held_until = held_until.max(time))
                    .is_err()
            });
            if lost.sizes_bytes.len() == lost_count {
                lost.timeout = (lost.timeout * 2).min(MAX_RETRANSMISSION_TIMEOUT);
            }
            lost.due_at = self.now + lost.timeout;
        }
        let is_waiting = !lost.sizes_bytes.is_empty();
        self.arrivals.extend(is_waiting.then_some((lost.due_at, socket)));
        let end = self.ends.get_mut(&socket).expect("the end existed above");
        (end.held_until, end.retransmission) = (held_until, is_waiting.then_some(lost));
        is_waiting
    }
}
