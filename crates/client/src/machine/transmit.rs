//! The send side of one connection.
//!
//! Solicited write data is encoded only when the output is nearly empty, so a new command waits
//! behind three data PDUs at most, however many large writes are in progress.

use std::collections::VecDeque;
use std::io::IoSlice;

use bytes::{Buf, Bytes};
use voldrain_nvme::codec::{ConnectionParameters, DataRange, Pdu, TransmitQueue};

use super::{ConnectionId, Event, Shared};

/// The largest payload of a PDU that this host sends without a data digest.
pub(super) const MAX_DATA_PDU_BYTES: usize = 64 << 10;

/// The unsent part of the data that one R2T asked for.
struct Transfer {
    range: DataRange,
    data: Bytes,
}

pub(super) struct Transmitter {
    connection: ConnectionId,
    parameters: ConnectionParameters,
    /// Holds memory only while there are unsent bytes.
    output: TransmitQueue,
    transfers: VecDeque<Transfer>,
    max_data_pdu_bytes: usize,
    /// The commands since `output` was last empty.
    pub unsent_command_count: usize,
    /// Whether the caller has been told of the unsent bytes.
    is_announced: bool,
}

impl Transmitter {
    pub fn new(connection: ConnectionId) -> Self {
        Self {
            connection,
            parameters: ConnectionParameters::default(),
            output: TransmitQueue::default(),
            transfers: VecDeque::new(),
            max_data_pdu_bytes: MAX_DATA_PDU_BYTES,
            unsent_command_count: 0,
            is_announced: false,
        }
    }

    pub fn configure(&mut self, parameters: ConnectionParameters) {
        self.parameters = parameters;
        self.output.configure(parameters);
        // The Linux target checks a data digest against all the data of the command, so it accepts
        // only one PDU for each R2T.
        let preferred_bytes = if parameters.digests.data { usize::MAX } else { MAX_DATA_PDU_BYTES };
        self.max_data_pdu_bytes = preferred_bytes.min(parameters.limit as usize);
    }

    pub fn push_pdu(&mut self, shared: &mut Shared, pdu: Pdu) {
        self.unsent_command_count += usize::from(matches!(pdu, Pdu::Command { .. }));
        self.output.push(pdu);
        self.announce_output(shared);
    }

    pub fn push_transfer(&mut self, shared: &mut Shared, range: DataRange, data: Bytes) {
        self.transfers.push_back(Transfer { range, data });
        self.announce_output(shared);
    }

    /// Drops the unsent data of a command, and returns whether there was any.
    pub fn cancel_transfers(&mut self, command_id: u16) -> bool {
        let transfer_count = self.transfers.len();
        self.transfers.retain(|transfer| transfer.range.command_id != command_id);
        self.transfers.len() < transfer_count
    }

    fn announce_output(&mut self, shared: &mut Shared) {
        if !std::mem::replace(&mut self.is_announced, true) {
            shared.events.push_back(Event::Transmit { connection: self.connection });
        }
    }

    /// Encodes more write data if there is room, and returns whether there are bytes to send.
    pub fn prepare_output(&mut self) -> bool {
        while self.output.remaining() < 2 * MAX_DATA_PDU_BYTES
            && let Some(transfer) = self.transfers.front_mut()
        {
            let data = transfer.data.split_to(transfer.data.len().min(self.max_data_pdu_bytes));
            let range = DataRange { length: data.len() as u32, ..transfer.range };
            transfer.range.offset += range.length;
            let is_last = transfer.data.is_empty();
            self.output.push(Pdu::HostData { range, is_last, data });
            if is_last {
                self.transfers.pop_front();
            }
        }
        self.is_announced = !self.output.is_empty();
        self.is_announced
    }

    pub fn get_output_bytes(&mut self) -> usize {
        self.prepare_output();
        self.output.remaining()
    }

    pub fn fill_slices<'a>(&'a mut self, slices: &mut [IoSlice<'a>]) -> usize {
        self.prepare_output();
        self.output.chunks_vectored(slices)
    }

    pub fn advance(&mut self, sent_bytes: usize) {
        self.output.advance(sent_bytes);
        if self.output.is_empty() {
            self.unsent_command_count = 0;
            self.output = TransmitQueue::default();
            self.output.configure(self.parameters);
        }
    }
}
