//! One TCP connection, which carries one queue pair.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use slab::Slab;
use uuid::Uuid;
use voldrain_types::{HostId, Initiator, MAX_TRANSFER_BYTES, Timestamp};

use super::connect::Authentication;
use super::{CAPSULE_DATA_BYTES, ConnectionKey, ConnectionOptions, MAX_QUEUE_SIZE, Output, TRANSFER_TIMEOUT};
use crate::codec::{
    ADMIN_CAPSULE_DATA_BYTES, Completion, ConnectData, ConnectionParameters, DataRange, Decoder, Operation,
    Pdu, ProtocolError, QueueKind, Sender, Status, TransmitQueue,
};

/// A host that sends commands while it leaves more than this unread, besides the data of reads, is not
/// following its queue size.
const MAX_UNSENT_BYTES: usize = 4 * MAX_TRANSFER_BYTES;

/// A new connection up to its Connect, which names the host and so selects the `NvmeServer` instance.
/// The owner limits how long it waits for that, for example to `TRANSFER_TIMEOUT`.
#[derive(Debug)]
pub struct Handshake {
    decoder: Decoder,
    transmit_queue: TransmitQueue,
    connect: Option<Pdu>,
}

impl Default for Handshake {
    fn default() -> Self {
        Self::new()
    }
}

impl Handshake {
    pub fn new() -> Self {
        let decoder = Decoder::new(Sender::Host, ADMIN_CAPSULE_DATA_BYTES);
        Self { decoder, transmit_queue: TransmitQueue::default(), connect: None }
    }

    /// Consumes PDUs up to the Connect and returns its host NQN, which is not yet authenticated.
    /// Write the transmit queue after every call, and close the socket after an error.
    pub fn process(&mut self, buffer: &mut BytesMut) -> Result<Option<String>, ProtocolError> {
        self.decode_connect(buffer)
            .inspect_err(|error| self.transmit_queue.push(Pdu::ControllerTermination(*error)))
    }

    pub fn get_transmit_queue(&mut self) -> &mut TransmitQueue {
        &mut self.transmit_queue
    }

    fn decode_connect(&mut self, buffer: &mut BytesMut) -> Result<Option<String>, ProtocolError> {
        loop {
            if let Some(Pdu::Command { data, .. }) = &self.connect {
                let connect_data = ConnectData::decode(data).map_err(|_| ProtocolError::DataOutOfRange)?;
                return Ok(Some(connect_data.host_nqn));
            }
            match self.decoder.decode(buffer)? {
                None => return Ok(None),
                Some(Pdu::InitializeRequest(parameters)) => {
                    answer_initialization(&mut self.transmit_queue, parameters)
                }
                Some(Pdu::Command { command, data })
                    if matches!(command.parse(QueueKind::Admin), Some(Operation::Connect { .. })) =>
                {
                    self.connect = Some(Pdu::Command { command, data });
                }
                Some(_) => return Err(ProtocolError::Sequence),
            }
        }
    }
}

pub(super) fn answer_initialization(transmit_queue: &mut TransmitQueue, request: ConnectionParameters) {
    let response =
        ConnectionParameters { digests: request.digests, alignment: 0, limit: MAX_TRANSFER_BYTES as u32 };
    transmit_queue.push(Pdu::InitializeResponse(response));
    transmit_queue.configure(request);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    Unconnected,
    /// The Connect of an I/O queue waits for the writes of the host's older association, or that of an
    /// admin queue for the admission of its initiator.
    Waiting,
    /// Connected, but without any effect on the host's associations yet. `association` is the one
    /// that an I/O queue will join.
    Authenticating {
        association: Option<ConnectionKey>,
    },
    /// The connection has authenticated or waited, and was not admitted. Linux repeats the refused command, and needs
    /// the same answer.
    Refused(Status),
    Admin,
    Io {
        association: ConnectionKey,
    },
    /// Kept only so that the owner can write the rest of the transmit queue.
    Closed,
}

/// The data of a longer read lets other commands' PDUs pass, so that it delays them by one part at most.
const MAX_UNDEFERRED_READ_BYTES: usize = 64 << 10;
const MAX_READ_PART_BYTES: usize = 256 << 10;
/// A read whose data has waited for the network for one to two of these periods is returned to its host. With the
/// 10 s before its data, that leaves a third of Linux's 30 s for what is already on its way.
const UNSENT_READ_PERIOD: Duration = Duration::from_secs(5);

pub(super) struct Connection {
    pub key: ConnectionKey,
    pub options: ConnectionOptions,
    pub decoder: Decoder,
    pub transmit_queue: TransmitQueue,
    pub phase: Phase,
    /// Set in every phase but `Admin` and `Io`.
    pub phase_deadline: Option<Timestamp>,
    /// Set by the Connect of a queue that is not for discovery.
    pub host: Option<HostId>,
    pub host_identifier: Uuid,
    pub was_admitted: bool,
    pub authentication: Authentication,
    /// The fingerprint of the secret of the latest successful authentication.
    pub proven_secret: Option<u64>,
    /// The challenge and the reply of the latest re-authentication, if it used a secret that this node did not have.
    pub refused_reply: Option<Box<(Vec<u8>, Vec<u8>)>>,
    /// The NVMe controller ID that its Connect was given.
    pub controller_id: u16,
    pub queue_id: u16,
    pub queue_size: u32,
    pub keep_alive_timeout_ms: u32,
    pub is_flow_control_disabled: bool,
    /// The command index and the deadline of each R2T, by transfer tag.
    pub transfers: Slab<(usize, Timestamp)>,
    pub last_received_time: Timestamp,
    incomplete_pdu_deadline: Option<Timestamp>,
    next_withdrawal_at: Timestamp,
    received_command_count: u64,
    pub outstanding_command_count: u32,
}

impl Connection {
    /// Returns the connection, and the Connect that `handshake` has already received.
    pub fn new(
        key: ConnectionKey,
        now: Timestamp,
        handshake: Handshake,
        options: ConnectionOptions,
    ) -> (Self, Option<Pdu>) {
        let connection = Self {
            key,
            options,
            decoder: handshake.decoder,
            transmit_queue: handshake.transmit_queue,
            phase: Phase::Unconnected,
            phase_deadline: Some(now + TRANSFER_TIMEOUT),
            host: None,
            host_identifier: Uuid::nil(),
            was_admitted: false,
            authentication: Authentication::Idle,
            proven_secret: None,
            refused_reply: None,
            controller_id: 0,
            queue_id: 0,
            queue_size: 2,
            keep_alive_timeout_ms: 0,
            is_flow_control_disabled: false,
            transfers: Slab::new(),
            last_received_time: now,
            incomplete_pdu_deadline: None,
            next_withdrawal_at: now,
            received_command_count: 0,
            outstanding_command_count: 0,
        };
        (connection, handshake.connect)
    }

    pub fn get_initiator(&self) -> Initiator {
        Initiator { id: self.host_identifier, addresses: vec![self.options.source_address.to_string()] }
    }

    pub fn record_reception(&mut self, now: Timestamp, has_decoded: bool, has_incomplete_pdu: bool) {
        if has_decoded {
            self.last_received_time = now;
            self.incomplete_pdu_deadline = None;
        }
        if has_incomplete_pdu {
            self.incomplete_pdu_deadline.get_or_insert(now + TRANSFER_TIMEOUT);
        }
    }

    pub fn is_expired(&self, now: Timestamp) -> bool {
        let transfer_deadlines = self.transfers.iter().map(|(_, (_, deadline))| *deadline);
        transfer_deadlines
            .chain(self.phase_deadline)
            .chain(self.incomplete_pdu_deadline)
            .any(|deadline| now >= deadline)
    }

    /// Accounts for a received command, and checks the limits that bound this connection's memory.
    pub fn begin_command(
        &mut self,
        data_bytes: usize,
        unsent_data_bytes: usize,
    ) -> Result<(), ProtocolError> {
        self.received_command_count += 1;
        self.outstanding_command_count += 1;
        // Linux keeps the depth of its first connection, when this node may have had more memory.
        let max_count = if matches!(self.phase, Phase::Io { .. }) { MAX_QUEUE_SIZE } else { self.queue_size };
        if self.outstanding_command_count > max_count
            || self.transmit_queue.remaining() > unsent_data_bytes + MAX_UNSENT_BYTES
        {
            return Err(ProtocolError::Sequence);
        }
        if data_bytes > CAPSULE_DATA_BYTES {
            return Err(ProtocolError::DataLimitExceeded);
        }
        Ok(())
    }

    pub fn send(&mut self, outputs: &mut VecDeque<Output>, pdu: Pdu) {
        if self.transmit_queue.is_empty() {
            outputs.push_back(Output::Transmit(self.key));
        }
        self.transmit_queue.push(pdu);
    }

    pub fn complete(&mut self, outputs: &mut VecDeque<Output>, command_id: u16, status: Status, result: u64) {
        let response = self.build_response(command_id, status, result);
        self.send(outputs, response);
    }

    fn build_response(&mut self, command_id: u16, status: Status, result: u64) -> Pdu {
        self.outstanding_command_count -= 1;
        self.build_completion(command_id, status, result)
    }

    /// Answers the reads whose data the network has not taken in time with a status that makes the host repeat them.
    pub fn return_unsent_reads(&mut self, now: Timestamp) {
        if now >= self.next_withdrawal_at {
            self.next_withdrawal_at = now + UNSENT_READ_PERIOD;
            for command_id in self.transmit_queue.withdraw_old_reads() {
                self.transmit_queue.push(self.build_completion(command_id, Status::INTERNAL_PATH_ERROR, 0));
            }
        }
    }

    fn build_completion(&self, command_id: u16, status: Status, result: u64) -> Pdu {
        let queue_head = match self.is_flow_control_disabled {
            true => u16::MAX,
            false => (self.received_command_count % u64::from(self.queue_size)) as u16,
        };
        Pdu::Response(Completion { result, queue_head, queue_id: self.queue_id, command_id, status })
    }

    /// Completes a command successfully with `data`, which is not empty.
    pub fn complete_with_data(&mut self, outputs: &mut VecDeque<Output>, command_id: u16, mut data: Bytes) {
        if self.transmit_queue.is_empty() {
            outputs.push_back(Output::Transmit(self.key));
        }
        let is_deferred = data.len() > MAX_UNDEFERRED_READ_BYTES || self.transmit_queue.is_backlogged();
        let push_pdu = if is_deferred { TransmitQueue::push_deferred } else { TransmitQueue::push };
        let mut offset = 0;
        while !data.is_empty() {
            let part = data.split_to(data.len().min(MAX_READ_PART_BYTES));
            let range = DataRange { command_id, transfer_tag: 0, offset, length: part.len() as u32 };
            offset += range.length;
            let (is_last, is_success) = (data.is_empty(), data.is_empty() && self.is_flow_control_disabled);
            push_pdu(
                &mut self.transmit_queue,
                Pdu::ControllerData { range, is_last, is_success, data: part },
            );
        }
        let response = self.build_response(command_id, Status::SUCCESS, 0);
        if !self.is_flow_control_disabled {
            push_pdu(&mut self.transmit_queue, response);
        }
    }
}
