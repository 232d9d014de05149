//! Host writes, from their queue through the log to their acknowledgement.
//!
//! Writes are numbered in arrival order, so a write that was answered `Inaccessible` while in the log
//! still precedes its retry. Only a write of a commit log overtakes queued ones, and none that it overlaps.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use voldrain_storage::Operation;
use voldrain_types::quorum::find_common_position;
use voldrain_types::{BLOCK_SIZE, CommitLogDetector, HostError, HostId, SequenceNumber, Timestamp};

use super::host_io::{BLOCK_BYTES, RequestTimes, get_covering_blocks};
use super::member::MemberState;
use super::read_path::ReadPurpose;
use super::{Target, TargetEnv};
use crate::Safeguard;
use crate::flow::{CONTENTION_DURATION, Class, Credits, Direction, Turn, TurnOutcome};

/// Members keep entries in memory until they hear of the commit, so a commit this large does not wait for
/// `ReplicationConfig::commit_delay`.
const MIN_ANNOUNCED_COMMIT_BYTES: usize = 256 << 10;
/// See `RequestTimes::timeout_extension`.
const STARTED_WRITE_EXTENSION: Duration = Duration::from_secs(5);

/// A write, or one part of a split write or of one that covers partial blocks.
struct QueuedWrite {
    host: HostId,
    host_tag: u64,
    is_last_part: bool,
    /// The write belongs to a commit log of a busy volume, and is a light request.
    is_commit: bool,
    bytes: Range<u64>,
    /// `None` zeroes whole blocks.
    data: Option<Bytes>,
    times: RequestTimes,
}

#[derive(Default)]
pub(super) struct WritePath {
    queued_writes: VecDeque<QueuedWrite>,
    /// The first queued write is waiting for its read.
    is_merging: bool,
    /// The parts of the first queued write that are in the log.
    unfinished_write_bytes: usize,
    /// The host tag and the times of each write in the log.
    logged_writes: VecDeque<(SequenceNumber, u64, RequestTimes)>,
    /// When a write was last acknowledged.
    completed_at: Timestamp,
    commit_logs: CommitLogDetector,
    /// The last part that was logged is a commit. The next commit then does not overtake the first queued write.
    is_last_commit: bool,
    /// Until then the volume has an established commit log, whose writes follow its bulk writes in the log.
    commit_log_until: Timestamp,
}

impl WritePath {
    pub fn get_oldest_arrival(&self) -> Option<Timestamp> {
        let logged = self.logged_writes.front().map(|(.., times)| *times);
        Some(logged.or(self.queued_writes.front().map(|write| write.times))?.queued_at)
    }

    /// Returns the data that the first queued write has yet to send.
    pub fn get_next_length(&self) -> u64 {
        self.queued_writes.front().and_then(|write| write.data.as_ref()).map_or(0, |data| data.len() as u64)
    }

    /// Removes each write without a sequence number that `should_return` selects, and answers its host with `error`.
    pub fn return_queued_writes(
        &mut self,
        env: &mut TargetEnv,
        error: HostError,
        should_return: impl Fn(HostId, RequestTimes) -> bool,
    ) {
        if self.queued_writes.front().is_none_or(|write| should_return(write.host, write.times)) {
            (self.is_merging, self.unfinished_write_bytes) = (false, 0);
        }
        self.queued_writes.retain(|write| {
            let is_returned = should_return(write.host, write.times);
            if is_returned && write.is_last_part {
                env.context.respond_to_host(write.host_tag, Err(error));
            }
            !is_returned
        });
    }

    /// Answers each logged write that `should_return` selects with `error`. Its entry stays in the log.
    pub fn return_logged_writes(
        &mut self,
        env: &mut TargetEnv,
        error: HostError,
        should_return: impl Fn(RequestTimes) -> bool,
    ) {
        self.logged_writes.retain(|(_, tag, times)| {
            let is_returned = should_return(*times);
            if is_returned {
                env.context.respond_to_host(*tag, Err(error));
            }
            !is_returned
        });
    }

    pub fn count_queued_writes(&self) -> usize {
        self.queued_writes.len()
    }

    /// Whether the log holds all parts of some write, whose commit then is progress for its host.
    pub fn has_logged_write(&self) -> bool {
        !self.logged_writes.is_empty()
    }

    /// Returns since when a write has waited and none has completed.
    pub fn get_pause_start(&self) -> Option<Timestamp> {
        Some(self.get_oldest_arrival()?.max(self.completed_at))
    }

    /// Returns the last entry of the first write that is whole in the log.
    pub fn get_first_logged_sequence(&self) -> Option<SequenceNumber> {
        Some(self.logged_writes.front()?.0)
    }

    /// Removes the first queued write, or its first `max_bytes` if it has more data.
    fn take_write_part(&mut self, max_bytes: usize) -> Option<QueuedWrite> {
        // All parts of a write time out together.
        let part_count = self.queued_writes.iter().position(|write| write.is_last_part)? + 1;
        self.queued_writes
            .range_mut(..part_count)
            .for_each(|write| write.times.timeout_extension = STARTED_WRITE_EXTENSION);
        let write = self.queued_writes.front_mut()?;
        let Some(data) = write.data.as_mut().filter(|data| data.len() > max_bytes) else {
            return self.queued_writes.pop_front();
        };
        let (data, bytes) =
            (data.split_to(max_bytes), write.bytes.start..write.bytes.start + max_bytes as u64);
        write.bytes.start = bytes.end;
        Some(QueuedWrite { is_last_part: false, bytes, data: Some(data), ..*write })
    }

    /// Moves the newest write, of `bytes`, ahead of the queued ones if it belongs to a commit log.
    pub fn prioritize_commit(&mut self, bytes: &Range<u64>, acknowledged: SequenceNumber) {
        if self.is_merging
            || !(bytes.start | bytes.end).is_multiple_of(BLOCK_BYTES)
            || !self.commit_logs.take_predecessor(&get_covering_blocks(bytes), acknowledged)
        {
            return;
        }
        let write = self.queued_writes.pop_back().expect("the write was just queued");
        let writes = &mut self.queued_writes;
        let overlap_end =
            writes.iter().rposition(|other| other.bytes.start < bytes.end && bytes.start < other.bytes.end);
        let commit_count = writes.iter().take_while(|other| other.is_commit).count();
        let last_preceding =
            overlap_end.max(commit_count.checked_sub(1)).or(self.is_last_commit.then_some(0));
        // The parts of a write stay together.
        let index = last_preceding.map_or(0, |start| {
            (start..writes.len())
                .find(|index| writes[*index].is_last_part)
                .map_or(writes.len(), |index| index + 1)
        });
        writes.insert(index, QueuedWrite { is_commit: true, ..write });
    }

    /// Queues a write of `data`, or of zeros. Its whole blocks are a part of their own, which needs no read.
    pub fn push_write(
        &mut self,
        host: HostId,
        host_tag: u64,
        bytes: Range<u64>,
        mut data: Option<Bytes>,
        times: RequestTimes,
    ) {
        let whole_start = bytes.start.next_multiple_of(BLOCK_BYTES).min(bytes.end);
        let whole_end = (bytes.end - bytes.end % BLOCK_BYTES).max(whole_start);
        let parts =
            [(bytes.start..whole_start, true), (whole_start..whole_end, false), (whole_end..bytes.end, true)];
        for (part, is_partial) in parts.into_iter().filter(|(part, _)| !part.is_empty()) {
            let length_bytes = (part.end - part.start) as usize;
            let data = match &mut data {
                Some(data) => Some(data.split_to(length_bytes)),
                None => is_partial.then(|| BytesMut::zeroed(length_bytes).freeze()),
            };
            let is_last_part = part.end == bytes.end;
            self.queued_writes.push_back(QueuedWrite {
                host,
                host_tag,
                is_last_part,
                is_commit: false,
                bytes: part,
                data,
                times,
            });
        }
    }
}

impl Target {
    /// Sends members the entries that they lack, and then moves queued writes into the log.
    pub(super) fn log_queued_writes(&mut self, env: &mut TargetEnv, turn: Turn) -> TurnOutcome {
        self.limit_first_burst(env);
        let now = env.context.now;
        let is_resending =
            self.members.iter().any(|member| !member.is_demoted && member.has_unsent_entries(&self.log));
        let starved_bytes = if is_resending { self.count_starved_bytes(env.context) } else { 0 };
        let flow = &mut self.flows[Direction::Write as usize];
        let (length_bytes, depth) = (
            self.queues.get_next_length(Direction::Write),
            self.queues.writes.queued_writes.len() + self.log.count_unacknowledged(),
        );
        let class = flow.intensity.classify_request(&env.context.config, now, length_bytes as usize, depth);
        let quantum_end = flow.usage.get_bytes(now) + env.context.credits.get_quantum_bytes();
        let mut is_resend_blocked = false;
        for member in self.members.iter_mut().filter(|member| !member.is_demoted) {
            while member.has_unsent_entries(&self.log) {
                // An epoch serves nothing until its members have the whole log.
                let is_starved =
                    self.activation.duration.is_none() || member.sum_bytes_in_flight(0) < starved_bytes;
                let class = if is_starved { Class::Starved } else { class };
                let Some(class) = member.find_room(env.context, class, turn) else {
                    flow.record_refusal(turn, member.get_resource());
                    is_resend_blocked = true;
                    break;
                };
                flow.usage.add_request(now, member.send_next_entry(env, &self.log, class));
                flow.progress_at = now;
            }
        }
        if is_resend_blocked {
            return TurnOutcome::Blocked;
        }
        if !self.should_defer_entries(env.context) {
            return self.append_queued_writes(env, class, turn, quantum_end, false);
        }
        // Logged writes wait for a demoted member that has not stalled, so its entries go before further writes.
        let outcome = self.send_deferred_entries(env, class, turn, quantum_end);
        if outcome != TurnOutcome::Finished && self.is_paced_by_demoted_member(env.context) {
            return outcome;
        }
        let outcome = self.append_queued_writes(env, class, turn, quantum_end, true);
        // The volume may be listed already for its deferred entries, and no credit of the stalled member will return.
        if outcome == TurnOutcome::Blocked && turn == Turn::Unscheduled {
            env.context.credits.request_schedule(Direction::Write);
        }
        match self.send_deferred_entries(env, class, turn, quantum_end) {
            TurnOutcome::Finished => outcome,
            _ if outcome == TurnOutcome::Yielded => outcome,
            deferred_outcome => deferred_outcome,
        }
    }

    /// Logs queued writes while the members have credit, until the volume's usage is `quantum_end`. If
    /// `is_deferring`, the demoted member needs no credit and is sent nothing.
    fn append_queued_writes(
        &mut self,
        env: &mut TargetEnv,
        class: Class,
        turn: Turn,
        quantum_end: u64,
        is_deferring: bool,
    ) -> TurnOutcome {
        let now = env.context.now;
        // What counts as usage only when the demoted member gets it.
        let mut deferred_bytes = 0;
        while !self.queues.writes.is_merging
            && !self.log.is_full(&env.context.config)
            && (self.log.count_unacknowledged() < self.max_log_depth
                || !self.queues.writes.has_logged_write())
            && !self.members.iter().any(|member| member.is_awaited() && member.is_waiting_for_space)
            && let Some(write) = self.queues.writes.queued_writes.front()
        {
            if self.flows[Direction::Write as usize].usage.get_bytes(now) >= quantum_end && !is_deferring
                || deferred_bytes >= env.context.credits.get_quantum_bytes()
            {
                return TurnOutcome::Yielded;
            }
            let blocks = get_covering_blocks(&write.bytes);
            if !(write.bytes.start | write.bytes.end).is_multiple_of(BLOCK_BYTES) {
                // The rest of the block comes from a read, so no unacknowledged entry may change it.
                // Later writes wait behind this one until it is merged.
                let mut logged_blocks =
                    self.log.iter_unacknowledged().map(|entry| entry.operation.get_blocks());
                if !logged_blocks.any(|logged| logged.start < blocks.end && blocks.start < logged.end) {
                    self.queues.writes.is_merging = true;
                    self.queues.reads.push_read(
                        env,
                        write.host,
                        ReadPurpose::Merge,
                        blocks.start * BLOCK_BYTES..blocks.end * BLOCK_BYTES,
                        write.times,
                    );
                }
                break;
            }
            let (is_busy, is_commit) = (class == Class::Heavy, write.is_commit);
            let class = if is_commit { Class::Light } else { class };
            let class = if self.is_starved(now) { Class::Starved } else { class };
            if self.members.iter().any(|member| member.link.is_some())
                && !self.flows[Direction::Write as usize].pass_egress(&mut env.context.credits)
            {
                return TurnOutcome::Blocked;
            }
            let writes = &mut self.queues.writes;
            let is_established_commit =
                is_commit && is_busy && writes.commit_logs.is_log_established(blocks.end);
            if is_established_commit {
                writes.commit_log_until = now + CONTENTION_DURATION;
            }
            let write_bytes = writes.unfinished_write_bytes + writes.get_next_length() as usize;
            let is_bulk =
                write_bytes >= env.context.config.min_window_bytes && now >= writes.commit_log_until;
            let mut max_bytes = usize::MAX;
            for member in self.members.iter().filter(|member| member.is_streaming()) {
                if !member.needs_credit(env.context, class) {
                    continue;
                }
                let window = env.context.credits.get_window(member.get_resource());
                if !(is_deferring && member.is_demoted) && window.find_room(class, turn).is_none() {
                    self.flows[Direction::Write as usize].record_refusal(turn, member.get_resource());
                    if turn != Turn::Unscheduled {
                        window.mark_saturated(now);
                    }
                    return TurnOutcome::Blocked;
                }
                if is_established_commit {
                    window.mark_contended(now);
                }
                max_bytes = max_bytes.min(window.get_part_bytes(class));
            }
            let Some(write) = self.queues.writes.take_write_part(max_bytes) else { break };
            let part_bytes = write.data.as_ref().map_or(0, Bytes::len);
            if is_bulk {
                self.record_bulk_part(now, &mut env.context.credits, part_bytes);
            }
            let flow = &mut self.flows[Direction::Write as usize];
            if self.log.count_unacknowledged() == 0 {
                flow.progress_at = now;
            }
            // A write counts when its last part is logged, so the volume keeps its turn until then.
            self.queues.writes.unfinished_write_bytes += part_bytes;
            if write.is_last_part {
                let length_bytes = std::mem::take(&mut self.queues.writes.unfinished_write_bytes);
                // Otherwise it counts when the demoted member gets it, or the volume would lose its share of that member.
                if !is_deferring {
                    flow.usage.add_request(now, length_bytes);
                } else {
                    deferred_bytes += length_bytes.max(BLOCK_SIZE) as u64;
                }
            }
            let end_block = blocks.end;
            let operation = match write.data {
                Some(data) => Operation::Write { first_block: blocks.start, data },
                None => self.build_discard(env, blocks),
            };
            let sequence = self.append(env, operation, class);
            for member in self.members.iter_mut().filter(|member| member.is_demoted && !is_deferring) {
                member.send_entries_through(env, &self.log, sequence, class);
            }
            self.queues.writes.is_last_commit = is_commit;
            if write.is_last_part {
                self.queues.writes.logged_writes.push_back((sequence, write.host_tag, write.times));
                if is_busy {
                    self.queues.writes.commit_logs.record_write(end_block, sequence, is_commit);
                }
            }
        }
        TurnOutcome::Finished
    }

    fn record_bulk_part(&self, now: Timestamp, credits: &mut Credits, length_bytes: usize) {
        let Some(local) = self.members.iter().find(|member| member.link.is_none()) else { return };
        let [older_latency, newer_latency] = credits.get_round_latencies(local.get_resource());
        for member in self.members.iter().filter(|member| member.is_streaming()) {
            credits.get_window(member.get_resource()).record_bulk_part(
                now,
                length_bytes,
                older_latency.max(newer_latency),
            );
        }
    }

    /// Widens the first queued write to `whole_bytes`, whose current contents are `contents`.
    pub(super) fn merge_partial_write(
        &mut self,
        env: &mut TargetEnv,
        whole_bytes: Range<u64>,
        contents: Result<Bytes, HostError>,
    ) {
        self.queues.writes.is_merging = false;
        let Some(QueuedWrite { host_tag, bytes, data: Some(data), .. }) =
            self.queues.writes.queued_writes.front_mut()
        else {
            return;
        };
        match contents {
            Ok(contents) => {
                let mut merged = BytesMut::from(contents);
                merged[(bytes.start - whole_bytes.start) as usize..][..data.len()].copy_from_slice(data);
                (*bytes, *data) = (whole_bytes, merged.freeze());
            }
            Err(error) => {
                env.context.respond_to_host(*host_tag, Err(error));
                while self.queues.writes.queued_writes.pop_front().is_some_and(|part| !part.is_last_part) {}
            }
        }
    }

    /// Logs `operation` and sends it. The caller has checked the credit of the members that requests wait for.
    pub(super) fn append(
        &mut self,
        env: &mut TargetEnv,
        operation: Operation,
        class: Class,
    ) -> SequenceNumber {
        let position = self.log.append(self.record.epoch, operation);
        for member in self.members.iter_mut().filter(|member| member.is_streaming() && !member.is_demoted) {
            // Nothing slows the volume down for a member that is not awaited, so it has to keep up.
            if !member.is_awaited() && env.context.credits.get_window(member.get_resource()).is_overflowing {
                member.close(env, self.log.committed.sequence);
                member.reset(env.context, None);
                self.has_status_change = true;
            }
            member.send_entries_through(env, &self.log, position.sequence, class);
        }
        if !env.context.config.has_safeguard(Safeguard::CommittedReads) && self.record.is_initialized() {
            env.replica.commit_known(env.context, position);
        }
        position.sequence
    }

    /// Whether the target may commit what all awaited members have (I3, I10).
    pub(super) fn may_commit(&self, env: &TargetEnv) -> bool {
        self.record.iter_required_members().count() >= usize::from(self.record.min_copies)
            && !self.lacks_lease(env)
    }

    /// Returns the number up to which all members that requests wait for are durable, if it may be acknowledged.
    pub(super) fn get_durable_sequence(&self, env: &TargetEnv) -> Option<SequenceNumber> {
        if !self.may_commit(env) {
            return None;
        }
        let sequences = self.members.iter_blocking().map(MemberState::get_complete_sequence);
        if env.context.config.has_safeguard(Safeguard::WaitForAllMembers) {
            find_common_position(sequences)
        } else {
            sequences.max()?
        }
    }

    /// Acknowledges the entries up to `durable`, and commits those that a demoted member has too.
    pub(super) fn advance_log(&mut self, env: &mut TargetEnv, durable: SequenceNumber) {
        let new_count = durable.0.saturating_sub(self.log.acknowledged.0) as usize;
        if new_count > 0 {
            self.flows[Direction::Write as usize].progress_at = env.context.now;
            self.max_log_depth = self.max_log_depth.saturating_add(new_count);
            self.log.acknowledge_through(durable);
        }
        let demoted =
            self.members.iter().filter(|member| member.is_demoted).map(MemberState::get_stored_sequence);
        let committable = find_common_position(demoted.chain([Some(durable)]));
        if let Some(sequence) = committable.filter(|sequence| *sequence > self.log.committed.sequence) {
            self.commit(env, sequence);
        }
        if new_count > 0 {
            self.acknowledge_writes(env);
        }
    }

    fn commit(&mut self, env: &mut TargetEnv, sequence: SequenceNumber) {
        // The log is about to drop these entries.
        self.members
            .iter_mut()
            .for_each(|member| member.send_entries_through(env, &self.log, sequence, Class::Heavy));
        let committed_bytes = self.log.commit_through(sequence);
        let is_announced = committed_bytes >= MIN_ANNOUNCED_COMMIT_BYTES && self.log.entries.is_empty();
        self.committed_at = env.context.now;
        // The local replica commits before any acknowledgement, so that later reads see the write.
        for member in self.members.iter_mut().filter(|member| member.link.is_none() || is_announced) {
            member.send_commit(env, sequence);
        }
    }

    /// Returns on how many members the entry `sequence` is durable, and checks that it may be acknowledged.
    fn count_copies(&self, env: &TargetEnv, sequence: SequenceNumber) -> usize {
        let has_entry = |member: &&MemberState| member.get_complete_sequence() >= Some(sequence);
        let copy_count = self.members.iter().filter(has_entry).count();
        if env.context.config.has_safeguard(Safeguard::WaitForAllMembers) {
            let name = &self.record.name;
            assert!(
                copy_count >= usize::from(self.record.min_copies),
                "I3: volume {name} would acknowledge entry {sequence} on {copy_count} copies"
            );
            for required in
                self.record.iter_required_members().filter(|member| self.get_quorum().is_in_sync(member))
            {
                assert!(
                    self.members
                        .iter()
                        .filter(has_entry)
                        .any(|member| member.record.replica == required.replica),
                    "I4: volume {name} would acknowledge entry {sequence} without {required:?}"
                );
            }
        }
        copy_count
    }

    fn acknowledge_writes(&mut self, env: &mut TargetEnv) {
        let (committed, acknowledged) = (self.log.committed.sequence, self.log.acknowledged);
        let copy_count = self.count_copies(env, acknowledged);
        while let Some((sequence, tag, _)) =
            self.queues.writes.logged_writes.pop_front_if(|(sequence, ..)| *sequence <= acknowledged)
        {
            self.queues.writes.completed_at = env.context.now;
            env.context.statistics.early_write_count += u64::from(sequence > committed);
            env.context.statistics.single_copy_write_count +=
                u64::from(copy_count < 2 && self.record.replica_count > 1);
            env.context.respond_to_host(tag, Ok(Bytes::new()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Queues writes of `queued_blocks`, with tags from 1, and then one of block 100 with tag 0, which continues an
    /// acknowledged write. Returns the tag of each queued part.
    fn queue_commit(queued_blocks: &[Range<f64>], is_last_commit: bool) -> Vec<u64> {
        let mut path = WritePath { is_last_commit, ..WritePath::default() };
        path.commit_logs.record_write(100, SequenceNumber(1), true);
        let times = RequestTimes {
            received_at: Timestamp::ZERO,
            queued_at: Timestamp::ZERO,
            timeout_extension: Default::default(),
        };
        for (blocks, tag) in queued_blocks.iter().zip(1..).chain([(&(100.0..101.0), 0)]) {
            let [start, end] = [blocks.start, blocks.end].map(|block| (block * BLOCK_BYTES as f64) as u64);
            path.push_write(HostId(1), tag, start..end, Some(vec![0; (end - start) as usize].into()), times);
        }
        path.prioritize_commit(&(100 * BLOCK_BYTES..101 * BLOCK_BYTES), SequenceNumber(1));
        path.queued_writes.iter().map(|write| write.host_tag).collect()
    }

    #[test]
    fn commit_overtakes_only_the_writes_that_it_does_not_overlap() {
        assert_eq!(queue_commit(&[0.0..1.0, 101.0..102.0], false), [0, 1, 2]);
        assert_eq!(queue_commit(&[0.0..1.0, 100.5..102.5, 5.0..6.0], false), [1, 2, 2, 2, 0, 3]);
    }

    #[test]
    fn consecutive_commits_let_another_write_pass() {
        assert_eq!(queue_commit(&[0.5..2.0, 5.0..6.0], true), [1, 1, 0, 2]);
    }
}
