//! One NVMe queue on one TCP connection: command identifiers, data transfers and completions.
//!
//! A command succeeds only if exactly its data was transferred, in order. Anything else that the
//! target sends is a protocol error, which ends the association.

use bytes::{Bytes, BytesMut};
use slab::Slab;
use voldrain_nvme::codec::{
    ADMIN_CAPSULE_DATA_BYTES, Command, ConnectionParameters, DataRange, DataTransfer, Decoder, Digests,
    Operation, Pdu, Sender, Status,
};
use voldrain_types::Timestamp;

use super::admin::Purpose;
use super::association::Failure;
use super::transmit::Transmitter;
use super::{ConnectionId, Event, Shared};
use crate::Endpoint;

/// The largest read, and so the largest PDU that is accepted. It fits a log of 4,095 nodes.
pub(super) const MAX_RECEIVE_BYTES: usize = 4 << 20;
/// The low bits of a command identifier index `commands`. The others count commands, so that a
/// repeated completion is not taken for that of the slot's next command.
const COMMAND_INDEX_BITS: u32 = 10;
pub(crate) const MAX_QUEUE_DEPTH: u16 = (1 << COMMAND_INDEX_BITS) - 1;
/// Force Unit Access, in command dword 12.
const FORCE_UNIT_ACCESS: u32 = 1 << 30;

pub(super) enum Payload {
    None,
    Send(Bytes),
    Receive(usize),
}

enum Transfer {
    None,
    /// `data` is the part that no R2T has asked for yet, and `offset` is its start.
    Send {
        offset: u32,
        data: Bytes,
    },
    Receive {
        expected_bytes: usize,
        data: Bytes,
    },
}

struct PendingCommand {
    id: u16,
    purpose: Purpose,
    sent_at: Timestamp,
    transfer: Transfer,
}

pub(super) struct Response {
    pub purpose: Purpose,
    pub status: Status,
    pub result: u64,
    pub data: Bytes,
}

pub(super) enum QueueOutput {
    Initialized,
    Response(Response),
}

pub(super) struct Queue {
    pub connection: ConnectionId,
    pub transmitter: Transmitter,
    /// Set until the queue is connected and authenticated.
    pub setup_deadline: Option<Timestamp>,
    pub max_capsule_data_bytes: usize,
    /// Set for a target with a volatile write cache.
    pub should_force_unit_access: bool,
    decoder: Decoder,
    /// Holds memory only while a PDU is incomplete.
    input: BytesMut,
    commands: Slab<PendingCommand>,
    command_counter: u16,
}

fn report_violation(problem: &str) -> Failure {
    Failure::Broken(format!("protocol error: {problem}"))
}

fn get_digests(shared: &Shared) -> Digests {
    Digests { header: shared.settings.config.has_header_digest, data: shared.settings.config.has_data_digest }
}

impl Queue {
    pub fn connect(shared: &mut Shared, connection: ConnectionId, endpoint: Endpoint) -> Self {
        shared.statistics.connection_attempt_count += 1;
        shared.events.push_back(Event::Connect { connection, endpoint });
        Self {
            connection,
            transmitter: Transmitter::new(connection),
            // A fresh attempt finds a rebooted node sooner than the kernel's SYN retransmissions.
            setup_deadline: Some(
                shared.now + shared.congestion.extend_timeout(shared.settings.config.max_reconnect_interval),
            ),
            max_capsule_data_bytes: ADMIN_CAPSULE_DATA_BYTES,
            should_force_unit_access: false,
            decoder: Decoder::new(Sender::Controller, MAX_RECEIVE_BYTES),
            input: BytesMut::new(),
            commands: Slab::new(),
            command_counter: 0,
        }
    }

    pub fn send_initialization(&mut self, shared: &mut Shared) {
        self.setup_deadline =
            Some(shared.now + shared.congestion.extend_timeout(shared.settings.config.admin_timeout));
        let parameters = ConnectionParameters { digests: get_digests(shared), alignment: 0, limit: 0 };
        self.transmitter.push_pdu(shared, Pdu::InitializeRequest(parameters));
    }

    pub fn get_command_count(&self) -> usize {
        self.commands.len()
    }

    pub fn iter_commands(&self) -> impl Iterator<Item = (Purpose, Timestamp)> {
        self.commands.iter().map(|(_, command)| (command.purpose, command.sent_at))
    }

    pub fn send_command(
        &mut self,
        shared: &mut Shared,
        purpose: Purpose,
        operation: Operation,
        payload: Payload,
    ) {
        self.send_command_with_deadline(shared, purpose, operation, payload, 0);
    }

    pub fn send_command_with_deadline(
        &mut self,
        shared: &mut Shared,
        purpose: Purpose,
        operation: Operation,
        payload: Payload,
        deadline_ns: u64,
    ) {
        let (descriptor, transfer, data) = match payload {
            Payload::None => (DataTransfer::None, Transfer::None, Bytes::new()),
            Payload::Send(data) if data.len() <= self.max_capsule_data_bytes => {
                (DataTransfer::InCapsule(data.len() as u32), Transfer::None, data)
            }
            Payload::Send(data) => {
                (DataTransfer::Transport(data.len() as u32), Transfer::Send { offset: 0, data }, Bytes::new())
            }
            Payload::Receive(expected_bytes) => (
                DataTransfer::Transport(expected_bytes as u32),
                Transfer::Receive { expected_bytes, data: Bytes::new() },
                Bytes::new(),
            ),
        };
        self.command_counter = self.command_counter.wrapping_add(1);
        let id = self.command_counter << COMMAND_INDEX_BITS | self.commands.vacant_key() as u16;
        self.commands.insert(PendingCommand { id, purpose, sent_at: shared.now, transfer });
        let mut command = Command { deadline_ns, ..Command::new(id, operation, descriptor) };
        if self.should_force_unit_access
            && matches!(operation, Operation::Write { .. } | Operation::WriteZeroes { .. })
        {
            command.dwords[2] |= FORCE_UNIT_ACCESS;
        }
        self.transmitter.push_pdu(shared, Pdu::Command { command, data });
    }

    /// Consumes `received` up to the next PDU that concerns the association.
    pub fn poll_output(
        &mut self,
        shared: &mut Shared,
        received: &mut &[u8],
    ) -> Result<Option<QueueOutput>, Failure> {
        loop {
            let pdu =
                self.decoder.decode(&mut self.input).map_err(|error| report_violation(&error.to_string()))?;
            if let Some(pdu) = pdu {
                if let Some(output) = self.handle_pdu(shared, pdu)? {
                    return Ok(Some(output));
                }
            } else if received.is_empty() {
                if self.input.is_empty() {
                    self.input = BytesMut::new();
                }
                return Ok(None);
            } else {
                // A large PDU gets one allocation of its exact size, which its data then keeps.
                let missing_bytes = self.decoder.get_missing_bytes();
                let length =
                    if missing_bytes > 0 { missing_bytes.min(received.len()) } else { received.len() };
                self.input.reserve(missing_bytes);
                self.input.extend_from_slice(&received[..length]);
                *received = &received[length..];
            }
        }
    }

    fn handle_pdu(&mut self, shared: &mut Shared, pdu: Pdu) -> Result<Option<QueueOutput>, Failure> {
        match pdu {
            Pdu::InitializeResponse(parameters) => {
                if parameters.digests != get_digests(shared) {
                    return Err(Failure::Broken("the target declined the requested digests".into()));
                }
                if parameters.limit < 4096 || !parameters.limit.is_multiple_of(4) {
                    return Err(report_violation(&format!("invalid MAXH2CDATA {}", parameters.limit)));
                }
                self.transmitter.configure(parameters);
                Ok(Some(QueueOutput::Initialized))
            }
            Pdu::Response(completion) => {
                self.finish_command(completion.command_id, completion.status, completion.result).map(Some)
            }
            Pdu::ControllerData { range, is_success, data, .. } => {
                self.receive_data(range, data)?;
                is_success.then(|| self.finish_command(range.command_id, Status::SUCCESS, 0)).transpose()
            }
            Pdu::ReadyToTransfer(range) => {
                let data = match &mut self.find_command(range.command_id)?.transfer {
                    Transfer::Send { offset, data }
                        if range.offset == *offset && (1..=data.len()).contains(&(range.length as usize)) =>
                    {
                        *offset += range.length;
                        data.split_to(range.length as usize)
                    }
                    _ => return Err(report_violation("R2T outside the command's unsent data")),
                };
                self.transmitter.push_transfer(shared, range, data);
                Ok(None)
            }
            Pdu::ControllerTermination(error) => {
                Err(Failure::Broken(format!("terminated by the target: {error}")))
            }
            _ => Err(report_violation("unexpected PDU type")),
        }
    }

    fn find_command(&mut self, id: u16) -> Result<&mut PendingCommand, Failure> {
        (self.commands.get_mut(usize::from(id & MAX_QUEUE_DEPTH)).filter(|command| command.id == id))
            .ok_or_else(|| report_violation(&format!("unknown command identifier {id:#06x}")))
    }

    fn receive_data(&mut self, range: DataRange, chunk: Bytes) -> Result<(), Failure> {
        match &mut self.find_command(range.command_id)?.transfer {
            Transfer::Receive { expected_bytes, data }
                if range.offset as usize == data.len() && data.len() + chunk.len() <= *expected_bytes =>
            {
                if data.is_empty() {
                    *data = chunk;
                } else {
                    // Copies the first chunk only: afterwards the buffer is unique and large enough.
                    let mut joined = BytesMut::from(std::mem::take(data));
                    joined.reserve(*expected_bytes - joined.len());
                    joined.extend_from_slice(&chunk);
                    *data = joined.freeze();
                }
                Ok(())
            }
            _ => Err(report_violation("C2HData outside the command's missing data")),
        }
    }

    fn finish_command(&mut self, id: u16, status: Status, result: u64) -> Result<QueueOutput, Failure> {
        self.find_command(id)?;
        let command = self.commands.remove(usize::from(id & MAX_QUEUE_DEPTH));
        let (is_complete, data) = match command.transfer {
            Transfer::None => (true, Bytes::new()),
            Transfer::Send { data, .. } => {
                (!self.transmitter.cancel_transfers(id) && data.is_empty(), Bytes::new())
            }
            Transfer::Receive { expected_bytes, data } => (data.len() == expected_bytes, data),
        };
        if status.is_success() && !is_complete {
            return Err(report_violation("success before all data was transferred"));
        }
        Ok(QueueOutput::Response(Response { purpose: command.purpose, status, result, data }))
    }
}
