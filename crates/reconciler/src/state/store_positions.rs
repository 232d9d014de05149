//! The positions that the nodes' stores have reached. A node checks each store against its position when it opens it.
//!
//! The leader hears a position within a heartbeat. The control store gets it less often, for a leader that follows a
//! power loss of the node and of the peers that it has told.

use std::time::Duration;

use voldrain_types::{DiskClaim, NodeId, StorePosition, merge_store_position};

use super::{ClusterState, Node, Priority, get_disk_name};
use crate::RecordKey;

/// The time between two writes of one node's positions, unless it loses contact.
const MIN_WRITE_INTERVAL: Duration = Duration::from_millis(500);
/// Lengthens that time in a large cluster, which then writes at most 100 records a second.
const WRITE_INTERVAL_PER_NODE: Duration = Duration::from_millis(10);
/// The position of an accepted disk that may be outdated. Every store misses it, and so marks its replicas.
pub(crate) const UNREACHABLE_FRAME_END: u64 = u64::MAX;

/// Keeps the missed positions in the record while a replica may wait for the latest disk, because the image's next run
/// misses none. Returns whether the record has changed.
fn update_missed_positions(node: &mut Node) -> bool {
    if node.observed.incomplete_replicas.is_empty() {
        let is_complete = !node.record.missed_store_positions.is_empty()
            && node.has_reported()
            && node.is_reachable()
            && node.iter_disks().all(|disk| node.get_disk_health(disk).is_some());
        if is_complete {
            node.record.missed_store_positions.clear();
        }
        return is_complete;
    }
    let mut has_changed = false;
    for position in &node.observed.statistics.missed_store_positions {
        has_changed |= merge_store_position(&mut node.record.missed_store_positions, *position);
    }
    has_changed
}

impl ClusterState {
    pub fn record_store_positions(&mut self, positions: Vec<StorePosition>) {
        for position in positions {
            let Some(node) = self.nodes.0.get_mut(&position.node) else { continue };
            let is_valid = node.record.disks.has_disk(position.disk)
                && position.generation <= node.record.disks.last_generation
                && position.shard_index < node.record.shard_count;
            let is_superseded = |missed: &StorePosition| {
                missed.is_of_store(position.disk, position.shard_index)
                    && missed.generation < position.generation
                    && node.record.store_positions.contains(missed)
            };
            let supersedes_missed =
                is_valid && node.observed.statistics.missed_store_positions.iter().any(is_superseded);
            node.observed.has_unwritten_positions |= is_valid
                && merge_store_position(
                    self.publisher.0.store_positions.entry(position.node).or_default(),
                    position,
                );
            // This must not be committed after the end of a salvage, or a power loss marks the store again.
            if supersedes_missed {
                self.enqueue_store_positions(position.node, Priority::Urgent);
            }
        }
    }

    /// Queues the records of the nodes whose positions are due. That changes no version and concerns no volume.
    pub fn write_store_positions(&mut self) {
        let interval = MIN_WRITE_INTERVAL.max(WRITE_INTERVAL_PER_NODE * self.nodes.len() as u32);
        // All nodes are due at the same time, so that they share transactions.
        let next_write_at = interval * (self.now.div_duration_f64(interval) as u32 + 1);
        for id in self.index.node_ids.clone() {
            let node = self.nodes.0.get_mut(&id).expect("indexed nodes exist");
            let has_lost_contact = !node.is_reachable() && node.observed.was_reachable_at_position_write;
            let mut is_due = node.observed.has_unwritten_positions
                && (self.now >= node.observed.next_position_write_at || has_lost_contact);
            if is_due {
                node.observed.next_position_write_at = next_write_at;
                // On a slow store the record would never be committed, for which the node's admission waits.
                is_due = has_lost_contact || !self.writes.is_uncommitted(RecordKey::Node(id));
            }
            if update_missed_positions(node) {
                self.writes.enqueue(RecordKey::Node(id), Priority::Planned);
            }
            if is_due {
                self.enqueue_store_positions(id, Priority::Planned);
            }
        }
    }

    fn enqueue_store_positions(&mut self, id: NodeId, priority: Priority) {
        let node = self.nodes.0.get_mut(&id).expect("a node with positions exists");
        node.observed.has_unwritten_positions = false;
        node.observed.was_reachable_at_position_write = node.is_reachable();
        let record = &mut node.record;
        for position in self.publisher.store_positions.get(&id).into_iter().flatten() {
            merge_store_position(&mut record.store_positions, *position);
        }
        record.store_positions.retain(|position| record.disks.has_disk(position.disk));
        self.writes.enqueue(RecordKey::Node(id), priority);
    }

    /// Returns the positions that the recorded disk has lacked, and that `claim`, another copy of it, may have.
    pub fn list_missed_positions(&self, id: NodeId, claim: &DiskClaim) -> Vec<StorePosition> {
        let node = &self.nodes[&id];
        let mut missed = node.record.missed_store_positions.clone();
        for position in &node.observed.statistics.missed_store_positions {
            merge_store_position(&mut missed, *position);
        }
        missed.retain(|position| {
            position.disk == claim.id
                && position.frame_end != UNREACHABLE_FRAME_END
                && claim.get_generation() <= Some(position.generation)
        });
        missed
    }

    /// Supersedes the positions of the disk of `claim` by `get_frame_end` of each shard index. Call it before that copy
    /// of it is recorded.
    pub fn reset_store_positions(
        &mut self,
        id: NodeId,
        claim: &DiskClaim,
        shard_count: u16,
        get_frame_end: impl Fn(u16) -> u64,
    ) {
        self.update_node(id, |record| {
            record.disks.last_generation = record.disks.last_generation.next();
            record.missed_store_positions.retain(|position| position.disk != claim.id);
            for shard_index in 0..shard_count {
                let position = StorePosition {
                    node: id,
                    disk: claim.id,
                    shard_index,
                    generation: record.disks.last_generation,
                    frame_end: get_frame_end(shard_index),
                };
                merge_store_position(&mut record.store_positions, position);
            }
        });
    }

    /// Logs an event for each disk of the node that has a position in `missed` for the first time.
    pub(super) fn log_missed_positions(&mut self, id: NodeId, missed: &[StorePosition]) {
        let node = &self.nodes[&id];
        let known = &node.observed.statistics.missed_store_positions;
        let disks = node.iter_disks().filter(|disk| {
            !missed.is_empty()
                && node.has_position_of_disk(missed, *disk)
                && !node.has_position_of_disk(known, *disk)
        });
        for name in Vec::from_iter(disks.map(|disk| get_disk_name(node, disk).to_owned())) {
            let message = format!("the disk at {name} is an earlier copy, or has lost the end of a log");
            self.log_node_event("disk-fault", id, message);
            self.mark_node_dirty(id);
        }
    }
}
