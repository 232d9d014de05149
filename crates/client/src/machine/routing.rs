//! Path selection, and the fair admission of requests to associations.
//!
//! Each volume has five lanes, for small and large reads and writes, and for commit logs. The lanes that share an
//! association take turns, and a busy lane leaves room for quiet ones, so neither a stalled volume nor a 1 MiB
//! writer can fill the queue ahead of a depth-1 writer, and no read waits for the volume's slow writes.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;
use voldrain_types::{BLOCK_SIZE, CommitLogDetector, SequenceNumber, Timestamp};

use super::transmit::MAX_DATA_PDU_BYTES;
use super::{Event, HostMachine, Operation, VolumeKey};
use crate::{Error, PathAccess, VolumeInfo};

/// The limit on waiting and outstanding requests of one host.
const MAX_REQUEST_COUNT: usize = 1 << 16;
/// The payload in flight on one association beyond which a lane gets no second large command.
const MAX_LARGE_BYTES_IN_FLIGHT: usize = 4 << 20;
/// A lane is exempt from `MAX_LARGE_BYTES_IN_FLIGHT` if its first request has waited `MIN_EXEMPT_WAIT` and its
/// backlog would extend that to `MIN_EXEMPT_LATENCY`. A node lets a rate limit yield only for the commands that it
/// has. A shorter backlog stays here, because a command that the node returns loses its turn.
const MIN_EXEMPT_WAIT: Duration = Duration::from_secs(2);
const MIN_EXEMPT_LATENCY: Duration = Duration::from_secs(15);
/// A lane with this many commands in flight cannot use the last quarter of a queue.
const BUSY_LANE_COMMAND_COUNT: usize = 4;
/// A node that returns a command after this long is overloaded. One that answers in half of it has room for more.
const MIN_PUSHBACK_WAIT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum LaneKind {
    SmallWrites,
    SmallReads,
    LargeWrites,
    LargeReads,
    /// The small writes of commit logs, while other small writes wait.
    Commits,
}

const LANE_KINDS: [LaneKind; 5] = [
    LaneKind::Commits,
    LaneKind::SmallWrites,
    LaneKind::SmallReads,
    LaneKind::LargeWrites,
    LaneKind::LargeReads,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct LaneKey {
    pub volume: VolumeKey,
    kind: LaneKind,
}

impl LaneKey {
    fn get_index(self) -> usize {
        self.kind as usize
    }

    fn is_large(self) -> bool {
        matches!(self.kind, LaneKind::LargeWrites | LaneKind::LargeReads)
    }
}

fn get_covering_blocks(operation: &Operation) -> Range<u64> {
    let (start, block_bytes) = (operation.get_offset_bytes(), BLOCK_SIZE as u64);
    start / block_bytes..(start + operation.get_length_bytes()).div_ceil(block_bytes)
}

#[derive(Default)]
struct Lane {
    /// Indices of requests, oldest first.
    waiting: VecDeque<usize>,
    in_flight_count: usize,
    /// The latency of the last command that completed, divided by its `Dispatch::lane_depth`.
    service_time: Duration,
    /// The peer in whose `blocked_lanes` this lane is.
    blocking_peer: Option<usize>,
    /// Whether this lane is in `paced_lanes`.
    is_paced: bool,
    completed_at: Timestamp,
    /// Set from a node's pushback, or from the host's congestion, until the lane's backlog is gone. A returned command loses its turn on the node, so
    /// the backlog waits here, in order, and a request times out only if the lane stops moving.
    max_in_flight_count: Option<usize>,
}

pub(super) struct Path {
    pub peer_index: usize,
    pub access: PathAccess,
}

pub(super) struct VolumeState {
    pub info: VolumeInfo,
    /// Among paths of equal access the first is used. A path that turns optimized moves to the
    /// front. A new path goes to the back, because a node that was away may report an old state.
    pub paths: SmallVec<[Path; 3]>,
    lanes: [Lane; LANE_KINDS.len()],
    commit_logs: CommitLogDetector,
    /// Numbers the completed writes for `commit_logs`.
    last_completion: SequenceNumber,
}

impl VolumeState {
    fn has_waiting_small_writes(&self) -> bool {
        !self.lanes[LaneKind::SmallWrites as usize].waiting.is_empty()
    }

    fn choose_lane(&mut self, operation: &Operation) -> LaneKind {
        let is_large = operation.get_transfer_bytes() > MAX_DATA_PDU_BYTES;
        match operation {
            Operation::Read { .. } if is_large => LaneKind::LargeReads,
            Operation::Read { .. } => LaneKind::SmallReads,
            _ if is_large => LaneKind::LargeWrites,
            Operation::Write { .. }
                if self.has_waiting_small_writes()
                    && self
                        .commit_logs
                        .take_predecessor(&get_covering_blocks(operation), self.last_completion) =>
            {
                LaneKind::Commits
            }
            _ => LaneKind::SmallWrites,
        }
    }

    fn record_completion(&mut self, kind: LaneKind, operation: &Operation) {
        if matches!(kind, LaneKind::SmallWrites | LaneKind::Commits) && self.has_waiting_small_writes() {
            self.last_completion = self.last_completion.next();
            let end_block = get_covering_blocks(operation).end;
            self.commit_logs.record_write(end_block, self.last_completion, kind == LaneKind::Commits);
        }
    }

    pub fn select_peer(&self) -> Option<usize> {
        let path = self.paths.iter().min_by_key(|path| std::cmp::Reverse(path.access))?;
        (path.access != PathAccess::Inaccessible).then_some(path.peer_index)
    }
}

#[derive(Clone, Copy)]
pub(super) struct Dispatch {
    pub peer_index: usize,
    pub sent_at: Timestamp,
    /// The node does not execute the command after this time.
    deadline: Timestamp,
    /// The commands of its lane in flight when it was sent, itself included.
    lane_depth: u32,
}

pub(super) struct Request {
    tag: u64,
    pub lane: LaneKey,
    operation: Operation,
    pub submitted_at: Timestamp,
    /// `None` while the request waits in its lane.
    pub dispatch: Option<Dispatch>,
}

impl HostMachine {
    fn get_lane(&mut self, key: LaneKey) -> &mut Lane {
        &mut self.volumes[key.volume.0].lanes[key.get_index()]
    }

    pub(crate) fn check_request_limit(&self) -> Result<(), Error> {
        if self.requests.len() < MAX_REQUEST_COUNT {
            Ok(())
        } else {
            Err(Error::Overloaded(MAX_REQUEST_COUNT))
        }
    }

    pub(super) fn enqueue_request(
        &mut self,
        tag: u64,
        volume: VolumeKey,
        operation: Operation,
    ) -> Result<(), Error> {
        let info = &self.volumes[volume.0].info;
        operation.check_range(info)?;
        let (length_bytes, max_length_bytes) =
            (operation.get_length_bytes(), operation.get_max_length_bytes(info));
        if !(1..=max_length_bytes).contains(&length_bytes) {
            return Err(Error::InvalidLength { length_bytes, max_length_bytes });
        }
        let lane = LaneKey { volume, kind: self.volumes[volume.0].choose_lane(&operation) };
        let submitted_at = self.shared.now;
        let request_index =
            self.requests.insert(Request { tag, lane, operation, submitted_at, dispatch: None });
        self.get_lane(lane).waiting.push_back(request_index);
        // A backlog behind the host's limit must not time out while it moves.
        if self.shared.congestion.max_lane_depth.is_some() || self.shared.rate_limit.get_send_time().is_some()
        {
            let queue_depth = self.shared.settings.config.queue_depth.into();
            self.get_lane(lane).max_in_flight_count.get_or_insert(queue_depth);
        }
        self.schedule_request_check();
        self.dispatch_lane(lane);
        Ok(())
    }

    /// Returns when `request` times out.
    pub(super) fn get_request_deadline(&self, request: &Request) -> Timestamp {
        let lane = &self.volumes[request.lane.volume.0].lanes[request.lane.get_index()];
        let start = lane
            .max_in_flight_count
            .map_or(request.submitted_at, |_| request.submitted_at.max(lane.completed_at));
        request.dispatch.map_or(start + self.shared.settings.config.io_timeout, |dispatch| dispatch.deadline)
    }

    fn is_exempt(&self, lane: &Lane) -> bool {
        let backlog = lane.service_time * (lane.waiting.len() + lane.in_flight_count) as u32;
        lane.waiting.front().is_some_and(|index| {
            let wait_time = self.shared.now.saturating_sub(self.requests[*index].submitted_at);
            wait_time >= MIN_EXEMPT_WAIT && wait_time + backlog >= MIN_EXEMPT_LATENCY
        })
    }

    fn has_room(&self, peer_index: usize, key: LaneKey) -> bool {
        let peer = &self.peers[peer_index];
        let Some(association) = &peer.association else { return false };
        let lane = &self.volumes[key.volume.0].lanes[key.get_index()];
        let in_flight_count = lane.in_flight_count;
        let depth = association.get_io_queue_depth();
        let slot_count = if in_flight_count < BUSY_LANE_COMMAND_COUNT { depth } else { depth - depth / 4 };
        association.get_io_command_count() < slot_count
            && lane.max_in_flight_count.is_none_or(|max_count| in_flight_count < max_count)
            && self.shared.congestion.max_lane_depth.is_none_or(|max_count| in_flight_count < max_count)
            && (!key.is_large()
                || in_flight_count == 0
                || peer.large_bytes_in_flight < MAX_LARGE_BYTES_IN_FLIGHT
                || self.is_exempt(lane))
    }

    fn send_next_request(&mut self, peer_index: usize, key: LaneKey) {
        let lane = self.get_lane(key);
        let Some(request_index) = lane.waiting.pop_front() else { return };
        lane.in_flight_count += 1;
        let lane_depth = lane.in_flight_count as u32;
        let deadline = self.get_request_deadline(&self.requests[request_index]);
        let request = &mut self.requests[request_index];
        request.dispatch = Some(Dispatch { peer_index, sent_at: self.shared.now, deadline, lane_depth });
        self.shared.rate_limit.record_command(self.shared.now, request.operation.get_transfer_bytes());
        let peer = &mut self.peers[peer_index];
        if key.is_large() {
            peer.large_bytes_in_flight += request.operation.get_transfer_bytes();
        }
        let association = peer.association.as_mut().expect("has_room found the association");
        association.send_io(
            &mut self.shared,
            request_index,
            &self.volumes[key.volume.0].info,
            &request.operation,
            deadline,
        );
    }

    fn dispatch_lane(&mut self, key: LaneKey) {
        let selected_peer = self.volumes[key.volume.0].select_peer();
        if let Some(blocking_peer) = self.get_lane(key).blocking_peer {
            if selected_peer == Some(blocking_peer) {
                return;
            }
            self.peers[blocking_peer].blocked_lanes.retain(|other| *other != key);
            self.get_lane(key).blocking_peer = None;
        }
        let Some(peer_index) = selected_peer else { return };
        while !self.get_lane(key).waiting.is_empty() {
            if !self.has_room(peer_index, key) {
                self.get_lane(key).blocking_peer = Some(peer_index);
                self.peers[peer_index].blocked_lanes.push_back(key);
                return;
            }
            if !self.pass_rate_limit(key) {
                return;
            }
            self.send_next_request(peer_index, key);
        }
    }

    /// Returns whether the host's rate limit lets `key` send now. If not, the lane waits in `paced_lanes`.
    fn pass_rate_limit(&mut self, key: LaneKey) -> bool {
        let Some(send_at) = self.shared.rate_limit.get_send_time() else { return true };
        if self.paced_lanes.is_empty() && send_at <= self.shared.now {
            return true;
        }
        if !std::mem::replace(&mut self.get_lane(key).is_paced, true) {
            self.paced_lanes.push_back(key);
            self.timers.schedule(send_at.max(self.shared.now));
        }
        false
    }

    /// Gives what the host's rate limit allows to the lanes that wait for it, one command each in turn.
    pub(super) fn dispatch_paced_lanes(&mut self) {
        while let Some(&key) = self.paced_lanes.front() {
            if let Some(send_at) =
                self.shared.rate_limit.get_send_time().filter(|time| *time > self.shared.now)
            {
                return self.timers.schedule(send_at);
            }
            self.paced_lanes.pop_front();
            self.get_lane(key).is_paced = false;
            if let Some(peer_index) =
                self.volumes[key.volume.0].select_peer().filter(|index| self.has_room(*index, key))
            {
                self.send_next_request(peer_index, key);
            }
            self.dispatch_lane(key);
        }
    }

    /// Gives the free room on an association to its blocked lanes, one command each in turn.
    pub(super) fn dispatch_blocked_lanes(&mut self, peer_index: usize) {
        while let Some(position) = self.peers[peer_index].blocked_lanes.iter().position(|&key| {
            self.has_room(peer_index, key) && self.volumes[key.volume.0].select_peer() == Some(peer_index)
        }) {
            let key = self.peers[peer_index].blocked_lanes.remove(position).expect("position is in range");
            let is_paced = !self.pass_rate_limit(key);
            if !is_paced {
                self.send_next_request(peer_index, key);
            }
            if is_paced || self.get_lane(key).waiting.is_empty() {
                self.get_lane(key).blocking_peer = None;
            } else {
                self.peers[peer_index].blocked_lanes.push_back(key);
            }
        }
    }

    pub(super) fn dispatch_changed_volumes(&mut self) {
        while let Some(volume) = self.changed_volumes.pop() {
            for kind in LANE_KINDS {
                self.dispatch_lane(LaneKey { volume, kind });
            }
            // A lane may also have become admissible because its commands left another path.
            if let Some(peer_index) = self.volumes[volume.0].select_peer() {
                self.dispatch_blocked_lanes(peer_index);
            }
        }
    }

    fn clear_dispatch(&mut self, request_index: usize) -> LaneKey {
        let request = &mut self.requests[request_index];
        let key = request.lane;
        if let Some(dispatch) = request.dispatch.take() {
            if key.is_large() {
                self.peers[dispatch.peer_index].large_bytes_in_flight -=
                    request.operation.get_transfer_bytes();
            }
            let lane = self.get_lane(key);
            lane.in_flight_count -= 1;
            if lane.blocking_peer.is_some_and(|peer_index| peer_index != dispatch.peer_index) {
                self.changed_volumes.push(key.volume);
            }
        }
        key
    }

    /// Ends a request that is not in its lane's waiting list.
    pub(super) fn complete_request(&mut self, request_index: usize, result: Result<Bytes, Error>) {
        let Request { lane, dispatch, .. } = self.requests[request_index];
        if let Some(Dispatch { sent_at, lane_depth, .. }) = dispatch {
            let (now, lane) = (self.shared.now, self.get_lane(lane));
            let latency = now.saturating_sub(sent_at);
            lane.service_time = latency / lane_depth;
            if result.is_ok() {
                lane.completed_at = now;
                let growth = usize::from(latency < MIN_PUSHBACK_WAIT / 2);
                lane.max_in_flight_count = lane.max_in_flight_count.map(|max_count| max_count + growth);
            }
        }
        self.clear_dispatch(request_index);
        self.volumes[lane.volume.0].record_completion(lane.kind, &self.requests[request_index].operation);
        let lane = self.get_lane(lane);
        if lane.waiting.is_empty() && lane.in_flight_count == 0 {
            lane.max_in_flight_count = None;
        }
        let tag = self.requests.remove(request_index).tag;
        self.shared.events.push_back(Event::Completed { tag, result });
    }

    /// Repeats a request that the target has returned, unless the target would return it again for its deadline.
    pub(super) fn retry_request(&mut self, request_index: usize) {
        let Request { lane, dispatch, .. } = self.requests[request_index];
        if let Some(dispatch) =
            dispatch.filter(|dispatch| self.shared.now >= dispatch.sent_at + MIN_PUSHBACK_WAIT)
        {
            let (lane, max_count) = (self.get_lane(lane), dispatch.lane_depth.div_ceil(2) as usize);
            lane.max_in_flight_count =
                Some(lane.max_in_flight_count.map_or(max_count, |count| count.min(max_count)));
        }
        self.clear_dispatch(request_index);
        if self.shared.now < self.get_request_deadline(&self.requests[request_index]) {
            self.requeue_request(request_index);
        } else {
            self.expire_request(request_index);
        }
    }

    fn expire_request(&mut self, request_index: usize) {
        self.shared.statistics.timeout_count += 1;
        self.complete_request(request_index, Err(Error::Timeout(self.shared.settings.config.io_timeout)));
    }

    /// Returns an outstanding request to its lane, in submission order.
    pub(super) fn requeue_request(&mut self, request_index: usize) {
        let key = self.clear_dispatch(request_index);
        let submitted_at = self.requests[request_index].submitted_at;
        let waiting = &mut self.volumes[key.volume.0].lanes[key.get_index()].waiting;
        let position = waiting.partition_point(|&other| self.requests[other].submitted_at < submitted_at);
        waiting.insert(position, request_index);
        self.shared.statistics.retry_count += 1;
        self.changed_volumes.push(key.volume);
    }

    /// Fails the waiting requests of `key` that have timed out.
    pub(super) fn expire_waiting_requests(&mut self, key: LaneKey) {
        while let Some(request_index) = self.get_lane(key).waiting.front().copied()
            && self.get_request_deadline(&self.requests[request_index]) <= self.shared.now
        {
            self.get_lane(key).waiting.pop_front();
            self.expire_request(request_index);
        }
    }

    /// Requeues the requests and removes the paths of an association that was closed.
    pub(super) fn release_association_state(&mut self, peer_index: usize) {
        let request_indices: Vec<usize> = (self.requests.iter())
            .filter(|(_, request)| request.dispatch.is_some_and(|dispatch| dispatch.peer_index == peer_index))
            .map(|(index, _)| index)
            .collect();
        for request_index in request_indices {
            self.requeue_request(request_index);
        }
        for key in std::mem::take(&mut self.peers[peer_index].blocked_lanes) {
            self.get_lane(key).blocking_peer = None;
            self.changed_volumes.push(key.volume);
        }
        for nsid in self.peers[peer_index].volumes.keys().copied().collect::<Vec<_>>() {
            self.remove_path(peer_index, nsid);
        }
    }

    /// The volume's requests keep waiting without a path: the next one may not be known yet.
    pub(super) fn remove_path(&mut self, peer_index: usize, nsid: u32) {
        if let Some(volume) = self.peers[peer_index].volumes.remove(&nsid) {
            self.volumes[volume.0].paths.retain(|path| path.peer_index != peer_index);
            self.changed_volumes.push(volume);
        }
    }

    pub(super) fn update_path(&mut self, peer_index: usize, info: VolumeInfo, access: PathAccess) {
        let subsystem_nqn =
            self.peers[peer_index].association.as_ref().and_then(|path| path.subsystem_nqn.clone());
        let key = *self.volume_keys.entry((subsystem_nqn, info.nsid, info.uuid)).or_insert_with(|| {
            self.volumes.push(VolumeState {
                info,
                paths: SmallVec::new(),
                lanes: Default::default(),
                commit_logs: CommitLogDetector::default(),
                last_completion: SequenceNumber::default(),
            });
            VolumeKey(self.volumes.len() - 1)
        });
        if self.peers[peer_index].volumes.get(&info.nsid) != Some(&key) {
            self.remove_path(peer_index, info.nsid);
            self.peers[peer_index].volumes.insert(info.nsid, key);
        }
        let volume = &mut self.volumes[key.0];
        let becomes_usable = access != PathAccess::Inaccessible && volume.select_peer().is_none();
        if volume.paths.is_empty() || becomes_usable || info.size_bytes > volume.info.size_bytes {
            volume.info.size_bytes = volume.info.size_bytes.max(info.size_bytes);
            self.shared.events.push_back(Event::VolumeChanged { volume: key, info: volume.info });
        }
        self.changed_volumes.push(key);
        match volume.paths.iter().position(|path| path.peer_index == peer_index) {
            None => volume.paths.push(Path { peer_index, access }),
            Some(position) if volume.paths[position].access == access => return,
            Some(position) => {
                volume.paths[position].access = access;
                if access == PathAccess::Optimized {
                    volume.paths[..=position].rotate_right(1);
                }
            }
        }
        if access == PathAccess::Optimized {
            let has_commands = volume.lanes.iter().any(|lane| lane.in_flight_count > 0);
            self.suspect_other_paths(key, peer_index, has_commands);
        }
    }
}
