//! I/O commands. Each passes in order through: buffer space, R2T, admission, replication.
//!
//! A command waits for buffer space without its data, so that no socket has to stop being read. A write whose
//! data came in its capsule loses that data, and is returned to the host once there is space for the retry.
//! That space stays reserved, because newer commands would otherwise take it before every retry arrives.
//!
//! A command is never completed while the host is still sending its data, and a submitted command
//! keeps its index until replication has answered, even if its association ends.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use voldrain_types::{
    Epoch, HostError, HostId, HostOperation, HostRequest, HostResponse, LONG_WAIT_THRESHOLD,
    MAX_TRANSFER_BYTES, PathState, Timestamp, VolumeId, VolumeRecord, WaitCause, WaitSource,
};

use super::buffers::{LaneKey, RetryReservation};
use super::sizes::SizeProbe;
use super::{
    BUFFER_TIMEOUT, ChangeCount, ConnectionKey, HOLD_TIMEOUT, NvmeServer, Output, TRANSFER_TIMEOUT,
    encode_clock,
};
use crate::buffer::allocate_aligned_buffer;
use crate::codec::{
    AnaState, BlockRange, Command, DataRange, DataTransfer, Operation, Pdu, ProtocolError, Status,
};

/// How long buffer space stays reserved for the retry of a write that lost its data.
const RETRY_RESERVATION_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) struct IoCommand {
    connection: ConnectionKey,
    /// `None` once the association has stopped.
    association: Option<ConnectionKey>,
    host: HostId,
    id: u16,
    nsid: u32,
    operation: Operation,
    /// The data that the command reads or writes.
    length_bytes: u32,
    lane: LaneKey,
    received_at: Timestamp,
    deadline: Option<Timestamp>,
    /// When `state` was entered, and the longest stay in an earlier one.
    state_changed_at: Timestamp,
    longest_delay: (Duration, WaitCause),
    data: Bytes,
    state: State,
}

enum State {
    /// Waits for buffer space. In every other state the command holds `length_bytes` of it.
    Waiting {
        has_lost_data: bool,
    },
    Reserved,
    Receiving {
        requested_at: ChangeCount,
        buffer: BytesMut,
    },
    Held {
        volume: VolumeId,
        reason: HoldReason,
        deadline: Timestamp,
    },
    Submitted {
        volume: VolumeId,
        unanswered_count: u32,
        status: Status,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum HoldReason {
    NonOptimized,
    RoundTrip,
}

impl IoCommand {
    /// Returns the previous state.
    fn replace_state(&mut self, now: Timestamp, state: State) -> State {
        self.record_delay(now);
        std::mem::replace(&mut self.state, state)
    }

    /// Ends the stay in the current state.
    fn record_delay(&mut self, now: Timestamp) {
        let cause = match self.state {
            State::Waiting { .. } => WaitCause::Memory,
            State::Receiving { .. } | State::Held { reason: HoldReason::RoundTrip, .. } => WaitCause::Host,
            State::Held { .. } => WaitCause::Activation,
            State::Reserved | State::Submitted { .. } => WaitCause::Unknown,
        };
        let duration = now.saturating_sub(std::mem::replace(&mut self.state_changed_at, now));
        if duration > self.longest_delay.0 {
            self.longest_delay = (duration, cause);
        }
    }

    fn get_reserved_bytes(&self) -> usize {
        if matches!(self.state, State::Waiting { .. }) { 0 } else { self.length_bytes as usize }
    }

    fn is_read(&self) -> bool {
        matches!(self.operation, Operation::Read { .. })
    }
}

/// Returns the offset and length in bytes of a block range inside the volume.
fn convert_range(record: &VolumeRecord, start_block: u64, block_count: u32) -> Result<(u64, u64), Status> {
    let block_size = u64::from(record.logical_block_size);
    let length_bytes = u64::from(block_count) * block_size;
    match start_block.checked_mul(block_size) {
        Some(offset_bytes) if offset_bytes.saturating_add(length_bytes) <= record.size_bytes => {
            Ok((offset_bytes, length_bytes))
        }
        _ => Err(Status::LBA_OUT_OF_RANGE),
    }
}

impl NvmeServer {
    pub(super) fn handle_io_command(
        &mut self,
        now: Timestamp,
        connection: ConnectionKey,
        association_key: ConnectionKey,
        command: &Command,
        operation: Operation,
        data: Bytes,
    ) -> Result<(), Status> {
        let host = self.associations.get(&association_key).and_then(|current| current.get_host());
        let host = host.ok_or(Status::INTERNAL_ERROR)?;
        let Command { id, nsid, .. } = *command;
        if matches!(operation, Operation::GetProperty { .. } | Operation::SetProperty { .. }) {
            return Err(Status::INVALID_OPCODE);
        }
        // After a restart this node cannot tell a removed namespace from one that never existed, and
        // a host would pass Invalid Namespace on to its application.
        let (_, record) = self
            .find_namespace(host, nsid)
            .filter(|(volume, _)| volume.get_ana_state() != AnaState::Inaccessible)
            .ok_or(Status::ANA_INACCESSIBLE)?;
        let length_bytes = match operation {
            Operation::Read { block_count, .. } | Operation::Write { block_count, .. } => {
                block_count * record.logical_block_size
            }
            Operation::WriteZeroes { .. } => 0,
            Operation::DatasetManagement { range_count, deallocate: true, .. } => {
                range_count * BlockRange::SIZE as u32
            }
            // Flush has nothing to do, since every acknowledged write is durable. Hints are ignored.
            _ => {
                self.complete_command(connection, id, 0);
                return Ok(());
            }
        };
        if length_bytes as usize > MAX_TRANSFER_BYTES {
            return Err(Status::INVALID_FIELD);
        }
        let is_read = matches!(operation, Operation::Read { .. });
        let needs_buffer = match command.parse_transfer() {
            Some(DataTransfer::None) if length_bytes == 0 && data.is_empty() => false,
            Some(DataTransfer::Transport(length)) if length == length_bytes && data.is_empty() => true,
            Some(DataTransfer::InCapsule(length))
                if length == length_bytes && data.len() == length as usize && !is_read =>
            {
                false
            }
            // Some hosts send a whole page of deallocation ranges, whatever their count.
            Some(DataTransfer::InCapsule(length))
                if matches!(operation, Operation::DatasetManagement { .. })
                    && length > length_bytes
                    && data.len() == length as usize =>
            {
                false
            }
            _ => return Err(Status::INVALID_DATA_LENGTH),
        };
        let lane = LaneKey::new(association_key, nsid, length_bytes, is_read);
        let entry = self.commands.vacant_entry();
        let index = entry.key();
        let is_reserved = length_bytes == 0
            || self.buffers.take_retry_reservation(lane, operation, length_bytes as usize)
            || self.buffers.reserve_or_queue(lane, index, length_bytes as usize);
        entry.insert(IoCommand {
            connection,
            association: Some(association_key),
            host,
            id,
            nsid,
            operation,
            length_bytes,
            lane,
            received_at: now,
            deadline: (command.deadline_ns > 0 && !is_read)
                .then(|| Timestamp::from_nanos(command.deadline_ns)),
            state_changed_at: now,
            longest_delay: Default::default(),
            data: if is_reserved { data } else { Bytes::new() },
            state: if is_reserved {
                State::Reserved
            } else {
                State::Waiting { has_lost_data: !needs_buffer }
            },
        });
        match (is_reserved, needs_buffer) {
            (true, true) => self.start_transfer(now, index),
            (true, false) => self.admit_command(now, index),
            (false, _) => {}
        }
        Ok(())
    }

    fn count_unsent_bytes(&self, key: ConnectionKey) -> usize {
        let queue_keys =
            self.associations.get(&key).into_iter().flat_map(|association| &association.io_queues);
        let queues = queue_keys.filter_map(|(_, queue_key)| self.connections.get(queue_key));
        queues.map(|queue| queue.transmit_queue.remaining()).sum()
    }

    /// Returns the associations that have sent read data since it was counted, with what remains.
    fn iter_drained_associations(&self) -> impl Iterator<Item = (ConnectionKey, usize)> {
        self.buffers.iter_unsent_bytes().filter_map(|(key, counted_bytes)| {
            Some((key, self.count_unsent_bytes(key)))
                .filter(|(_, unsent_bytes)| *unsent_bytes < counted_bytes)
        })
    }

    pub(super) fn can_resume_commands(&self) -> bool {
        self.buffers.can_grant()
            || (self.buffers.has_waiting_commands() && self.iter_drained_associations().next().is_some())
    }

    pub(super) fn resume_waiting_commands(&mut self, now: Timestamp) {
        for (key, unsent_bytes) in Vec::from_iter(self.iter_drained_associations()) {
            self.buffers.set_unsent_bytes(key, unsent_bytes);
        }
        for index in self.buffers.take_granted_commands() {
            let command = &mut self.commands[index];
            let previous_state = command.replace_state(now, State::Reserved);
            let (host, nsid) = (command.host, command.nsid);
            if self
                .find_namespace(host, nsid)
                .is_none_or(|(volume, _)| volume.get_ana_state() == AnaState::Inaccessible)
            {
                self.return_command(now, index, Status::ANA_INACCESSIBLE);
            } else if matches!(previous_state, State::Waiting { has_lost_data: true }) {
                let command = &mut self.commands[index];
                let reservation = RetryReservation {
                    operation: command.operation,
                    length_bytes: command.get_reserved_bytes(),
                    deadline: now + RETRY_RESERVATION_TIMEOUT,
                };
                self.buffers.add_retry_reservation(command.lane, reservation);
                #[cfg(removable_safeguards)]
                {
                    self.returned_write_count += 1;
                }
                // The command no longer owns the memory, so its completion must not release it.
                command.state = previous_state;
                self.return_command(now, index, Status::INTERNAL_PATH_ERROR);
            } else {
                self.start_transfer(now, index);
            }
        }
    }

    /// Returns the commands that have waited `BUFFER_TIMEOUT`. Each retry restarts the host's timeout.
    pub(super) fn expire_waiting_commands(&mut self, now: Timestamp) {
        self.buffers.release_retry_reservations(|_, reservation| now >= reservation.deadline);
        for index in self
            .buffers
            .remove_waiting_commands(|index| now >= self.commands[index].received_at + BUFFER_TIMEOUT)
        {
            self.return_command(now, index, Status::INTERNAL_PATH_ERROR);
        }
    }

    /// Starts a read, or asks the host for the data of a write.
    fn start_transfer(&mut self, now: Timestamp, index: usize) {
        let command = &mut self.commands[index];
        if command.is_read() {
            self.admit_command(now, index);
        } else if let Some(connection) = self.connections.get_mut(&command.connection) {
            command.replace_state(
                now,
                State::Receiving { requested_at: self.change_count, buffer: BytesMut::new() },
            );
            let transfer_tag = connection.transfers.insert((index, now + TRANSFER_TIMEOUT)) as u16;
            let range =
                DataRange { command_id: command.id, transfer_tag, offset: 0, length: command.length_bytes };
            connection.send(&mut self.outputs, Pdu::ReadyToTransfer(range));
        }
    }

    pub(super) fn handle_write_data(
        &mut self,
        now: Timestamp,
        key: ConnectionKey,
        range: DataRange,
        data: Bytes,
    ) -> Result<(), ProtocolError> {
        let connection = self.connections.get_mut(&key).ok_or(ProtocolError::Sequence)?;
        let &(index, _) =
            connection.transfers.get(range.transfer_tag.into()).ok_or(ProtocolError::Sequence)?;
        let command = &mut self.commands[index];
        let (State::Receiving { requested_at, buffer }, Some(association)) =
            (&mut command.state, command.association)
        else {
            return Err(ProtocolError::Sequence);
        };
        if range.command_id != command.id {
            return Err(ProtocolError::InvalidHeaderField { offset: 8 });
        }
        let missing_bytes = command.length_bytes as usize - buffer.len();
        if range.offset as usize != buffer.len() || data.len() > missing_bytes {
            return Err(ProtocolError::DataOutOfRange);
        }
        if data.len() == command.length_bytes as usize {
            command.data = data;
        } else {
            if buffer.is_empty() {
                *buffer = allocate_aligned_buffer(missing_bytes, 0);
            }
            buffer.extend_from_slice(&data);
            if data.len() < missing_bytes {
                return Ok(());
            }
            command.data = std::mem::take(buffer).freeze();
        }
        connection.transfers.remove(range.transfer_tag.into());
        let requested_at = *requested_at;
        self.complete_round_trip(now, association, requested_at);
        self.admit_command(now, index);
        Ok(())
    }

    /// Submits, holds or refuses a command that has all its data, by the volume's current state.
    fn admit_command(&mut self, now: Timestamp, index: usize) {
        let command = &self.commands[index];
        if command.deadline.is_some_and(|deadline| now >= deadline) {
            // The host's estimate of this clock may be outdated, and then it repeats the write with a later deadline.
            let IoCommand { connection, id, .. } = self.remove_command(index);
            if let Some(connection) = self.connections.get_mut(&connection) {
                connection.complete(&mut self.outputs, id, Status::INTERNAL_PATH_ERROR, encode_clock(now));
            }
            return;
        }
        let Some((volume, record)) = self.find_namespace(command.host, command.nsid) else {
            return self.return_command(now, index, Status::ANA_INACCESSIBLE);
        };
        let (volume_id, optimized_at, ana_state) = (record.id, volume.changed_at, volume.get_ana_state());
        let path_state = volume.path_state;
        let Some(association) = command.association.and_then(|key| self.associations.get_mut(&key)) else {
            return;
        };
        let is_confirmed = command.is_read() || association.confirmed_at >= optimized_at;
        #[cfg(removable_safeguards)]
        let is_confirmed = is_confirmed || self.skips_round_trip;
        let reason = match path_state {
            PathState::Optimized { epoch } if is_confirmed => {
                match self.submit_command(now, index, volume_id, epoch) {
                    Ok(()) => {}
                    // A newer target may have announced a larger size.
                    Err(Status::LBA_OUT_OF_RANGE) if !self.has_lease(now) => {
                        let IoCommand { connection, host, id, nsid, .. } = self.remove_command(index);
                        let probe = SizeProbe::OutOfRange { key: connection, command_id: id };
                        self.start_size_probe(now, host, nsid, probe);
                    }
                    Err(status) => self.finish_command(index, Err(status)),
                }
                return;
            }
            PathState::Optimized { .. } => HoldReason::RoundTrip,
            _ if ana_state == AnaState::NonOptimized => HoldReason::NonOptimized,
            _ => return self.return_command(now, index, Status::ANA_INACCESSIBLE),
        };
        association.held_commands.push(index);
        let command = &mut self.commands[index];
        if !matches!(command.state, State::Held { reason: old_reason, .. } if old_reason == reason) {
            let deadline = now + HOLD_TIMEOUT;
            command.replace_state(now, State::Held { volume: volume_id, reason, deadline });
            self.next_sweep = self.next_sweep.min(deadline);
        }
    }

    fn submit_command(
        &mut self,
        now: Timestamp,
        index: usize,
        volume: VolumeId,
        epoch: Epoch,
    ) -> Result<(), Status> {
        let record = self.volumes.get(&volume).and_then(|entry| entry.record.as_deref());
        let record = record.ok_or(Status::ANA_INACCESSIBLE)?;
        let command = &mut self.commands[index];
        command.record_delay(now);
        let (_, delay_cause) = command.longest_delay;
        let (host, received_at, deadline, data) =
            (command.host, command.received_at, command.deadline, std::mem::take(&mut command.data));
        assert!(
            command.is_read() || self.hosts.get(&host).is_none_or(|host| host.abandoned_write_count == 0),
            "I8: a write of {host:?} could overtake one that the host has abandoned"
        );
        let mut unanswered_count = 0;
        let mut submit_operation = |operation| {
            let tag = index as u64 | u64::from(unanswered_count) << 32;
            let is_continuation = unanswered_count > 0;
            unanswered_count += 1;
            self.outputs.push_back(Output::Request(HostRequest {
                tag,
                host,
                volume,
                epoch,
                received_at,
                delay_cause,
                deadline,
                operation,
                is_continuation,
            }));
        };
        match command.operation {
            Operation::Read { start_block, block_count, .. } => {
                let (offset_bytes, _) = convert_range(record, start_block, block_count)?;
                submit_operation(HostOperation::Read { offset_bytes, length_bytes: command.length_bytes });
            }
            Operation::Write { start_block, block_count, .. } => {
                let (offset_bytes, _) = convert_range(record, start_block, block_count)?;
                submit_operation(HostOperation::Write { offset_bytes, data });
            }
            Operation::WriteZeroes { start_block, block_count, .. } => {
                let (offset_bytes, length_bytes) = convert_range(record, start_block, block_count)?;
                submit_operation(HostOperation::Zero { offset_bytes, length_bytes });
            }
            _ => {
                let ranges = data[..command.length_bytes as usize]
                    .chunks_exact(BlockRange::SIZE)
                    .filter_map(|bytes| BlockRange::decode(bytes).ok().filter(|range| range.block_count > 0))
                    .map(|range| convert_range(record, range.start_block, range.block_count))
                    .collect::<Result<Vec<_>, _>>()?;
                for (offset_bytes, length_bytes) in ranges {
                    submit_operation(HostOperation::Zero { offset_bytes, length_bytes });
                }
            }
        }
        command.state = State::Submitted { volume, unanswered_count, status: Status::SUCCESS };
        if unanswered_count == 0 {
            self.finish_command(index, Ok(Bytes::new()));
        }
        Ok(())
    }

    /// Completes a request. A `PathState` that caused its failure must have been passed in before.
    pub fn handle_host_response(&mut self, now: Timestamp, response: HostResponse) {
        if self.handle_probe_response(now, &response) {
            return;
        }
        let index = response.tag as u32 as usize;
        let Some(command) = self.commands.get_mut(index) else { return };
        let expected_bytes = if command.is_read() { command.length_bytes as usize } else { 0 };
        let State::Submitted { unanswered_count, status, .. } = &mut command.state else { return };
        match &response.result {
            Ok(data) if data.len() == expected_bytes => {}
            Ok(_) => *status = Status::INTERNAL_ERROR,
            // The range was checked here, so replication has not yet seen the volume grow.
            Err(HostError::Inaccessible | HostError::OutOfRange) => *status = Status::ANA_INACCESSIBLE,
            Err(HostError::Busy) => *status = Status::INTERNAL_PATH_ERROR,
            Err(HostError::UnrecoverableRead) => *status = Status::UNRECOVERED_READ_ERROR,
        }
        *unanswered_count -= 1;
        if *unanswered_count > 0 {
            return;
        }
        if command.association.is_some() {
            let result =
                if status.is_success() { Ok(response.result.unwrap_or_default()) } else { Err(*status) };
            return self.finish_command(index, result);
        }
        let command = self.remove_command(index);
        if let Some(host) = self.hosts.get_mut(&command.host).filter(|_| !command.is_read()) {
            host.abandoned_write_count -= 1;
            if host.abandoned_write_count == 0 {
                self.resume_connects(now, command.host);
                self.remove_host_if_unused(command.host);
            }
        }
    }

    fn remove_command(&mut self, index: usize) -> IoCommand {
        let command = self.commands.remove(index);
        self.buffers.release(command.lane, command.get_reserved_bytes());
        command
    }

    /// Returns a command that was not submitted to its host for a retry, and reports it if it has waited long.
    fn return_command(&mut self, now: Timestamp, index: usize, status: Status) {
        self.commands[index].record_delay(now);
        let command = &self.commands[index];
        let duration = now.saturating_sub(command.received_at);
        if duration >= LONG_WAIT_THRESHOLD
            && let Some((_, record)) = self.find_namespace(command.host, command.nsid)
        {
            let source = WaitSource { cause: command.longest_delay.1, node: self.node };
            let (volume, volume_name, is_read) = (record.id, record.name.clone(), command.is_read());
            self.outputs.push_back(Output::LongWait { volume, volume_name, duration, is_read, source });
        }
        self.finish_command(index, Err(status));
    }

    fn finish_command(&mut self, index: usize, result: Result<Bytes, Status>) {
        let command = self.remove_command(index);

        match result {
            Ok(data) if data.is_empty() => self.complete_command(command.connection, command.id, 0),
            Ok(data) => {
                if let Some(connection) = self.connections.get_mut(&command.connection) {
                    let key = command.lane.association;
                    self.buffers.set_unsent_bytes(key, self.buffers.get_unsent_bytes(key) + data.len());
                    connection.complete_with_data(&mut self.outputs, command.id, data);
                }
            }
            Err(status) => self.fail_command(command.connection, command.id, status),
        }
    }

    pub(super) fn readmit_held_commands(&mut self, now: Timestamp, key: ConnectionKey) {
        let Some(association) = self.associations.get_mut(&key) else { return };
        for index in std::mem::take(&mut association.held_commands) {
            self.admit_command(now, index);
        }
    }

    pub(super) fn expire_held_commands(&mut self, now: Timestamp, key: ConnectionKey) {
        let Some(association) = self.associations.get(&key) else { return };
        let mut stalled_volumes = Vec::new();
        for index in &association.held_commands {
            let State::Held { volume, reason, deadline } = self.commands[*index].state else { continue };
            if now < deadline {
                self.next_sweep = self.next_sweep.min(deadline);
            } else if reason == HoldReason::NonOptimized {
                stalled_volumes.push(volume);
            } else {
                // In-capsule data allows no R2T, but the host's next association is a round trip.
                tracing::warn!(host = ?association.get_host(), "ending an association that did not answer a notice");
                return self.end_association(now, key);
            }
        }
        for volume_id in stalled_volumes {
            if let Some(volume) = self.volumes.get_mut(&volume_id).filter(|volume| !volume.is_stalled) {
                volume.is_stalled = true;
                self.change_count.increment();
                self.notify_ana_change(now, volume_id);
            }
        }
    }

    /// Discards the association's commands, and counts the writes among them that may still land.
    pub(super) fn abandon_commands(&mut self, key: ConnectionKey) {
        self.buffers.release_retry_reservations(|lane, _| lane.association == key);
        self.buffers.remove_waiting_commands(|index| self.commands[index].association == Some(key));
        let mut cancellations = BTreeSet::new();
        self.commands.retain(|_, command| {
            if command.association.take_if(|association| *association == key).is_none() {
                return true;
            }
            let is_submitted = matches!(command.state, State::Submitted { .. });
            if let Some(host) =
                self.hosts.get_mut(&command.host).filter(|_| is_submitted && !command.is_read())
            {
                host.abandoned_write_count += 1;
            }
            if let State::Submitted { volume, .. } = command.state {
                cancellations.insert((command.host, volume));
            } else {
                self.buffers.release(command.lane, command.get_reserved_bytes());
            }
            is_submitted
        });
        self.outputs
            .extend(cancellations.into_iter().map(|(host, volume)| Output::CancelRequests { host, volume }));
    }
}
