//! I/O commands. Each passes in order through: buffer space, R2T, admission, replication.
//!
//! A command is never completed while the host is still sending its data, and a submitted command
//! keeps its index until replication has answered, even if its association ends.

use bytes::{Buf, Bytes, BytesMut};
use voldrain_types::{
    Epoch, HostError, HostId, HostOperation, HostRequest, HostResponse, MAX_TRANSFER_BYTES, PathState,
    Timestamp, VolumeId, VolumeRecord,
};

use super::{
    ASSOCIATION_BUFFER_BYTES, ChangeCount, ConnectionKey, HOLD_TIMEOUT, NvmeServer, Output, TRANSFER_TIMEOUT,
};
use crate::codec::{
    AnaState, BlockRange, Command, DataRange, DataTransfer, Operation, Pdu, ProtocolError, Status,
};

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
    /// The part of the association's buffer space that this command holds.
    reserved_bytes: usize,
    data: Bytes,
    state: State,
}

enum State {
    Throttled,
    Receiving { requested_at: ChangeCount, buffer: BytesMut },
    Held { volume: VolumeId, reason: HoldReason, deadline: Timestamp },
    Submitted { unanswered_count: u32, status: Status },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum HoldReason {
    NonOptimized,
    RoundTrip,
}

impl IoCommand {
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
        let index = self.commands.insert(IoCommand {
            connection,
            association: Some(association_key),
            host,
            id,
            nsid,
            operation,
            length_bytes,
            reserved_bytes: 0,
            data,
            state: State::Throttled,
        });
        if !needs_buffer {
            self.admit_command(now, index);
        } else if let Some(association) = self.associations.get_mut(&association_key) {
            association.throttled_commands.push_back(index);
            if association.throttled_commands.len() == 1 {
                self.resume_throttled_commands(now, association_key);
            }
        }
        Ok(())
    }

    /// Whether the association's next throttled command, if it has one, can proceed.
    pub(super) fn has_buffer_space(&self, key: ConnectionKey) -> bool {
        self.associations.get(&key).is_none_or(|association| {
            let queues =
                association.io_queues.iter().filter_map(|(_, queue_key)| self.connections.get(queue_key));
            let unsent_bytes: usize = queues.map(|queue| queue.transmit_queue.remaining()).sum();
            association.reserved_bytes + unsent_bytes < ASSOCIATION_BUFFER_BYTES
        })
    }

    pub(super) fn resume_throttled_commands(&mut self, now: Timestamp, key: ConnectionKey) {
        loop {
            let has_buffer_space = self.has_buffer_space(key);
            let Some(association) = self.associations.get_mut(&key) else { return };
            let Some(&index) = association.throttled_commands.front() else { return };
            if !has_buffer_space {
                return self.throttled_associations.push(key);
            }
            association.throttled_commands.pop_front();
            let is_last = association.throttled_commands.is_empty();
            let command = &mut self.commands[index];
            command.reserved_bytes = command.length_bytes as usize;
            association.reserved_bytes += command.reserved_bytes;
            if command.is_read() {
                self.admit_command(now, index);
            } else if let Some(connection) = self.connections.get_mut(&command.connection) {
                command.state = State::Receiving { requested_at: self.change_count, buffer: BytesMut::new() };
                let transfer_tag = connection.transfers.insert((index, now + TRANSFER_TIMEOUT)) as u16;
                let range = DataRange {
                    command_id: command.id,
                    transfer_tag,
                    offset: 0,
                    length: command.length_bytes,
                };
                connection.send(&mut self.outputs, Pdu::ReadyToTransfer(range));
            }
            if is_last {
                return;
            }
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
            buffer.reserve(missing_bytes);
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
        let Some((volume, record)) = self.find_namespace(command.host, command.nsid) else {
            return self.finish_command(index, Err(Status::ANA_INACCESSIBLE));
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
                if let Err(status) = self.submit_command(index, volume_id, epoch) {
                    self.finish_command(index, Err(status));
                }
                return;
            }
            PathState::Optimized { .. } => HoldReason::RoundTrip,
            _ if ana_state == AnaState::NonOptimized => HoldReason::NonOptimized,
            _ => return self.finish_command(index, Err(Status::ANA_INACCESSIBLE)),
        };
        association.held_commands.push(index);
        let command = &mut self.commands[index];
        if !matches!(command.state, State::Held { reason: old_reason, .. } if old_reason == reason) {
            let deadline = now + HOLD_TIMEOUT;
            command.state = State::Held { volume: volume_id, reason, deadline };
            self.next_sweep = self.next_sweep.min(deadline);
        }
    }

    fn submit_command(&mut self, index: usize, volume: VolumeId, epoch: Epoch) -> Result<(), Status> {
        let record = self.volumes.get(&volume).and_then(|entry| entry.record.as_deref());
        let record = record.ok_or(Status::ANA_INACCESSIBLE)?;
        let command = &mut self.commands[index];
        let (host, data) = (command.host, std::mem::take(&mut command.data));
        assert!(
            command.is_read() || self.hosts.get(&host).is_none_or(|host| host.abandoned_write_count == 0),
            "I8: a write of {host:?} could overtake one that the host has abandoned"
        );
        let mut unanswered_count = 0;
        let mut submit_operation = |operation| {
            let tag = index as u64 | u64::from(unanswered_count) << 32;
            unanswered_count += 1;
            self.outputs.push_back(Output::Request(HostRequest { tag, host, volume, epoch, operation }));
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
        command.state = State::Submitted { unanswered_count, status: Status::SUCCESS };
        if unanswered_count == 0 {
            self.finish_command(index, Ok(Bytes::new()));
        }
        Ok(())
    }

    /// Completes a request. A `PathState` that caused its failure must have been passed in before.
    pub fn handle_host_response(&mut self, now: Timestamp, response: HostResponse) {
        let index = response.tag as u32 as usize;
        let Some(command) = self.commands.get_mut(index) else { return };
        let expected_bytes = if command.is_read() { command.length_bytes as usize } else { 0 };
        let State::Submitted { unanswered_count, status } = &mut command.state else { return };
        match &response.result {
            Ok(data) if data.len() == expected_bytes => {}
            Ok(_) => *status = Status::INTERNAL_ERROR,
            // The range was checked here, so replication has not yet seen the volume grow.
            Err(HostError::Inaccessible | HostError::OutOfRange) => *status = Status::ANA_INACCESSIBLE,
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
        let command = self.commands.remove(index);
        if let Some(host) = self.hosts.get_mut(&command.host).filter(|_| !command.is_read()) {
            host.abandoned_write_count -= 1;
            if host.abandoned_write_count == 0 {
                self.resume_connects(now, command.host);
                self.remove_host_if_unused(command.host);
            }
        }
    }

    fn finish_command(&mut self, index: usize, result: Result<Bytes, Status>) {
        let command = self.commands.remove(index);
        if let Some(association) = command.association.and_then(|key| self.associations.get_mut(&key)) {
            association.reserved_bytes -= command.reserved_bytes;
        }
        match result {
            Ok(data) if data.is_empty() => self.complete_command(command.connection, command.id, 0),
            Ok(data) => {
                if let Some(connection) = self.connections.get_mut(&command.connection) {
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
            is_submitted
        });
    }
}
