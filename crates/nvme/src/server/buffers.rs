//! Shares a bounded amount of memory among the data of I/O commands.
//!
//! A *lane* is the large or the small reads or writes of one namespace on one association. It may take memory while
//! it holds less than remains free. So n busy lanes each get 1/(n+1) of it, and a lane whose volume is stalled
//! or whose host does not read cannot take what the others need. Large and small commands have half of the memory each.
//!
//! The data of a read stays until its host takes it, which may be never. So all reads of one association share a
//! further limit, and unread data never stops another host: beyond the bound, each may still have one read.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use voldrain_types::{MAX_TRANSFER_BYTES, Timestamp};

use super::{CAPSULE_DATA_BYTES, ConnectionKey, MAX_IO_QUEUE_COUNT, MAX_QUEUE_SIZE, NAMESPACE_BUFFER_BYTES};
use crate::codec::Operation;

/// A rate limit yields only for commands that have reached the node, so a shorter queue would let hosts time out.
const MIN_QUEUE_SIZE: usize = 128;
/// An association's reads may hold this fraction of the free memory. A lane's first read is exempt.
const READ_SHARE_DIVISOR: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct LaneKey {
    pub association: ConnectionKey,
    nsid: u32,
    is_large: bool,
    is_read: bool,
}

impl LaneKey {
    pub fn new(association: ConnectionKey, nsid: u32, length_bytes: u32, is_read: bool) -> Self {
        Self { association, nsid, is_large: length_bytes as usize > CAPSULE_DATA_BYTES, is_read }
    }
}

/// Memory that was granted to a returned write, and that only the host's retry of `operation` may use.
pub(super) struct RetryReservation {
    pub operation: Operation,
    pub length_bytes: usize,
    pub deadline: Timestamp,
}

impl RetryReservation {
    /// Whether `operation` writes the first blocks of the returned write. A host may split a request to retry it.
    fn has_prefix(&self, operation: Operation) -> bool {
        matches!(
            (self.operation, operation),
            (
                Operation::Write { start_block: reserved_start, block_count: reserved_count, .. },
                Operation::Write { start_block, block_count, .. },
            ) if start_block == reserved_start && block_count <= reserved_count
        )
    }
}

#[derive(Default)]
struct Lane {
    /// Includes `retry_reservations`.
    reserved_bytes: usize,
    retry_reservations: VecDeque<RetryReservation>,
    /// The index and the length of each command that waits for memory, oldest first.
    waiting_commands: VecDeque<(usize, usize)>,
}

pub(super) struct BufferPool {
    capacity_bytes: usize,
    /// The reservations of small commands, and of large ones.
    reserved_bytes: [usize; 2],
    /// The reservations for reads, by association and `LaneKey::is_large`, where there are any.
    read_bytes: FxHashMap<(ConnectionKey, bool), usize>,
    /// The sum of `unsent_bytes`. It counts against both halves.
    total_unsent_bytes: usize,
    lanes: FxHashMap<LaneKey, Lane>,
    /// The lanes with waiting commands. The one that was served longest ago is first.
    waiting_lanes: VecDeque<LaneKey>,
    /// The read data in each association's transmit queues, where there is any.
    unsent_bytes: FxHashMap<ConnectionKey, usize>,
    /// Whether memory was released since the last `take_granted_commands`.
    has_released: bool,
}

impl BufferPool {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            capacity_bytes,
            reserved_bytes: [0; 2],
            read_bytes: Default::default(),
            total_unsent_bytes: 0,
            lanes: Default::default(),
            waiting_lanes: VecDeque::new(),
            unsent_bytes: Default::default(),
            has_released: false,
        }
    }

    /// Returns the queue size at which the in-capsule writes of one host fit in the half that they may take of
    /// the memory for small commands.
    pub fn get_queue_size(&self) -> u32 {
        let entry_bytes = 4 * usize::from(MAX_IO_QUEUE_COUNT) * CAPSULE_DATA_BYTES;
        (self.capacity_bytes / entry_bytes).clamp(MIN_QUEUE_SIZE, MAX_QUEUE_SIZE as usize) as u32
    }

    pub fn get_used_bytes(&self) -> usize {
        self.reserved_bytes.iter().sum::<usize>() + self.total_unsent_bytes
    }

    fn has_room(&self, key: LaneKey, lane: Option<&Lane>) -> bool {
        let lane_bytes = lane.map_or(0, |lane| lane.reserved_bytes);
        let unsent_bytes = self.get_unsent_bytes(key.association);
        let unreserved_bytes =
            (self.capacity_bytes / 2).saturating_sub(self.reserved_bytes[usize::from(key.is_large)]);
        if key.is_read {
            let read_bytes =
                self.read_bytes.get(&(key.association, key.is_large)).unwrap_or(&0) + unsent_bytes;
            let divisor = if lane_bytes == 0 { 1 } else { READ_SHARE_DIVISOR };
            if read_bytes > unreserved_bytes.saturating_sub(self.total_unsent_bytes) / divisor {
                return false;
            }
        }
        let free_bytes =
            unreserved_bytes.saturating_sub(self.total_unsent_bytes.min(self.capacity_bytes / 4));
        lane_bytes + unsent_bytes
            < if key.is_large { free_bytes.min(NAMESPACE_BUFFER_BYTES) } else { free_bytes }
    }

    /// Adds a reservation of lane `key` to the totals.
    fn count_reservation(&mut self, key: LaneKey, length_bytes: usize) {
        self.reserved_bytes[usize::from(key.is_large)] += length_bytes;
        if key.is_read {
            *self.read_bytes.entry((key.association, key.is_large)).or_default() += length_bytes;
        }
    }

    /// Reserves `length_bytes` for command `index` and returns true, or queues the command.
    pub fn reserve_or_queue(&mut self, key: LaneKey, index: usize, length_bytes: usize) -> bool {
        // Memory that was just released goes to the lanes that wait. A small write cannot wait with its data.
        let is_overtaking = key.is_large && self.has_released && !self.waiting_lanes.is_empty();
        let has_room = !is_overtaking && self.has_room(key, self.lanes.get(&key));
        let lane = self.lanes.entry(key).or_default();
        if has_room && (lane.waiting_commands.is_empty() || !key.is_large) {
            lane.reserved_bytes += length_bytes;
            self.count_reservation(key, length_bytes);
            return true;
        }
        if lane.waiting_commands.is_empty() {
            self.waiting_lanes.push_back(key);
        }
        lane.waiting_commands.push_back((index, length_bytes));
        false
    }

    pub fn release(&mut self, key: LaneKey, length_bytes: usize) {
        let Some(lane) = self.lanes.get_mut(&key).filter(|_| length_bytes > 0) else { return };
        lane.reserved_bytes -= length_bytes;
        if lane.reserved_bytes == 0 && lane.waiting_commands.is_empty() {
            self.lanes.remove(&key);
        }
        self.reserved_bytes[usize::from(key.is_large)] -= length_bytes;
        if key.is_read
            && let Entry::Occupied(mut entry) = self.read_bytes.entry((key.association, key.is_large))
        {
            *entry.get_mut() -= length_bytes;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
        self.has_released = true;
    }

    /// Takes over memory that a command of lane `key` has reserved.
    pub fn add_retry_reservation(&mut self, key: LaneKey, reservation: RetryReservation) {
        let lane = self.lanes.get_mut(&key).expect("a lane with reserved memory exists");
        lane.retry_reservations.push_back(reservation);
    }

    /// Transfers `length_bytes` of the memory that is reserved for a retry of `operation` to the caller, and
    /// releases the rest. Returns whether there was such a reservation.
    pub fn take_retry_reservation(
        &mut self,
        key: LaneKey,
        operation: Operation,
        length_bytes: usize,
    ) -> bool {
        let Some(Lane { retry_reservations, .. }) = self.lanes.get_mut(&key) else { return false };
        let index = (retry_reservations.iter())
            .enumerate()
            .filter(|(_, reservation)| length_bytes <= reservation.length_bytes)
            .filter(|(_, reservation)| {
                reservation.operation == operation || reservation.has_prefix(operation)
            })
            .min_by_key(|(_, reservation)| reservation.length_bytes)
            .map(|(index, _)| index);
        let Some(reservation) = index.and_then(|index| retry_reservations.remove(index)) else {
            return false;
        };
        self.release(key, reservation.length_bytes - length_bytes);
        true
    }

    pub fn release_retry_reservations(
        &mut self,
        should_release: impl Fn(LaneKey, &RetryReservation) -> bool,
    ) {
        let mut releases = Vec::new();
        for (key, lane) in &mut self.lanes {
            while let Some(reservation) =
                lane.retry_reservations.pop_front_if(|reservation| should_release(*key, reservation))
            {
                releases.push((*key, reservation.length_bytes));
            }
        }
        releases.into_iter().for_each(|(key, length_bytes)| self.release(key, length_bytes));
    }

    pub fn get_unsent_bytes(&self, association: ConnectionKey) -> usize {
        self.unsent_bytes.get(&association).copied().unwrap_or(0)
    }

    pub fn iter_unsent_bytes(&self) -> impl Iterator<Item = (ConnectionKey, usize)> {
        self.unsent_bytes.iter().map(|(association, byte_count)| (*association, *byte_count))
    }

    pub fn set_unsent_bytes(&mut self, association: ConnectionKey, byte_count: usize) {
        let previous_count = match byte_count {
            0 => self.unsent_bytes.remove(&association),
            _ => self.unsent_bytes.insert(association, byte_count),
        }
        .unwrap_or(0);
        self.total_unsent_bytes = self.total_unsent_bytes - previous_count + byte_count;
        self.has_released |= byte_count < previous_count;
    }

    pub fn has_waiting_commands(&self) -> bool {
        !self.waiting_lanes.is_empty()
    }

    pub fn can_grant(&self) -> bool {
        self.has_released && self.has_waiting_commands()
    }

    /// Reserves memory for waiting commands, and returns their indexes. A lane of large ones gets as much in its
    /// turn as the longest command would take, so that one with shorter commands does not wait a round of long ones for each of them.
    pub fn take_granted_commands(&mut self) -> Vec<usize> {
        let (mut indexes, mut blocked_count) = (Vec::new(), 0);
        if !std::mem::take(&mut self.has_released) {
            return indexes;
        }
        while let Some(&key) = self.waiting_lanes.get(blocked_count) {
            if !self.has_room(key, self.lanes.get(&key)) {
                blocked_count += 1;
                continue;
            }
            self.waiting_lanes.remove(blocked_count);
            let mut granted_bytes = 0;
            let max_bytes = if key.is_large { MAX_TRANSFER_BYTES } else { 0 };
            while let Some(lane) = self.lanes.get_mut(&key)
                && let Some((index, length_bytes)) =
                    lane.waiting_commands.pop_front_if(|(_, length_bytes)| {
                        granted_bytes == 0 || granted_bytes + *length_bytes <= max_bytes
                    })
            {
                lane.reserved_bytes += length_bytes;
                granted_bytes += length_bytes;
                self.count_reservation(key, length_bytes);
                indexes.push(index);
            }
            self.waiting_lanes.extend((!self.lanes[&key].waiting_commands.is_empty()).then_some(key));
        }
        indexes
    }

    /// Removes the waiting commands for whose index `should_remove` holds, and returns those indexes.
    pub fn remove_waiting_commands(&mut self, should_remove: impl Fn(usize) -> bool) -> Vec<usize> {
        let mut indexes = Vec::new();
        self.waiting_lanes.retain(|key| {
            let lane = self.lanes.get_mut(key).expect("a waiting lane exists");
            indexes.extend(
                lane.waiting_commands.iter().map(|(index, _)| *index).filter(|index| should_remove(*index)),
            );
            lane.waiting_commands.retain(|(index, _)| !should_remove(*index));
            let is_waiting = !lane.waiting_commands.is_empty();
            if !is_waiting && lane.reserved_bytes == 0 {
                self.lanes.remove(key);
            }
            is_waiting
        });
        indexes
    }
}
