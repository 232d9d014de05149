//! The PDU encoder and its queue of unsent bytes.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Write};

use bytes::{Buf, BufMut, Bytes, BytesMut};

use super::pdu::header::{self, COMMON_BYTES, DIGEST_BYTES, compute_digest};
use super::{ConnectionParameters, Digests, Pdu, ProtocolError};

/// Data up to this size is copied next to its header, which costs less than another I/O vector.
const MAX_COPIED_BYTES: usize = 1024;
const HEADER_BUFFER_BYTES: usize = 2048;
/// The header length of a response and of a data PDU.
const DEFERRED_HEADER_BYTES: usize = 24;
const MAX_IO_SLICE_COUNT: usize = 128;
const MAX_ENCODED_BYTES: usize = 1 << 20;

/// Encodes PDUs for one connection. The unsent bytes are available through [`Buf`], including
/// `chunks_vectored`, or through [`TransmitQueue::write_to`]. The owner bounds the queue.
#[derive(Debug, Default)]
pub struct TransmitQueue {
    digests: Digests,
    alignment: u8,
    /// Non-empty chunks, which precede `tail`.
    chunks: VecDeque<Bytes>,
    chunk_bytes: usize,
    tail: BytesMut,
    /// PDUs that later ones may overtake. Empty whenever no encoded byte is unsent.
    deferred_pdus: VecDeque<Pdu>,
    deferred_bytes: usize,
    /// How many of them were there at the last `withdraw_old_reads`.
    old_pdu_count: usize,
    /// The last `withdraw_old_reads` found a read that had been deferred since the one before it.
    has_overdue_read: bool,
    /// The submission queue head in the last response that was queued.
    queue_head: u16,
}

impl TransmitQueue {
    /// Applies the digests and the alignment of the peer's initialization PDU to later PDUs.
    pub fn configure(&mut self, peer: ConnectionParameters) {
        self.digests = peer.digests;
        self.alignment = peer.alignment.min(31);
    }

    pub fn is_empty(&self) -> bool {
        !self.has_remaining()
    }

    /// Frees the allocations of an empty queue. Returns whether it is empty.
    pub(crate) fn release_buffers(&mut self) -> bool {
        if self.is_empty() {
            (self.chunks, self.tail, self.deferred_pdus) = Default::default();
        }
        self.is_empty()
    }

    #[inline]
    pub fn push(&mut self, pdu: Pdu) {
        let empty = Bytes::new();
        match pdu {
            Pdu::InitializeRequest(parameters) => {
                self.push_parameters(header::INITIALIZE_REQUEST, parameters)
            }
            Pdu::InitializeResponse(parameters) => {
                self.push_parameters(header::INITIALIZE_RESPONSE, parameters)
            }
            Pdu::HostTermination(error) => self.push_termination(header::HOST_TERMINATION, error),
            Pdu::ControllerTermination(error) => self.push_termination(header::CONTROLLER_TERMINATION, error),
            Pdu::Command { command, data } => self.push_frame(header::COMMAND, 0, &command.encode(), data),
            Pdu::Response(completion) => {
                self.queue_head = completion.queue_head;
                self.push_frame(header::RESPONSE, 0, &completion.encode(), empty);
            }
            Pdu::ReadyToTransfer(range) => {
                self.push_frame(header::READY_TO_TRANSFER, 0, &range.encode(), empty)
            }
            Pdu::HostData { range, is_last, data } => {
                self.push_frame(
                    header::HOST_DATA,
                    header::IS_LAST * u8::from(is_last),
                    &range.encode(),
                    data,
                );
            }
            Pdu::ControllerData { range, is_last, is_success, data } => {
                let flags =
                    (header::IS_LAST * u8::from(is_last)) | (header::IS_SUCCESS * u8::from(is_success));
                self.push_frame(header::CONTROLLER_DATA, flags, &range.encode(), data);
            }
        }
    }

    /// Queues a data PDU or a response behind the other deferred ones. PDUs passed to `push` may overtake it.
    pub(crate) fn push_deferred(&mut self, pdu: Pdu) {
        if let Pdu::Response(completion) = &pdu {
            self.queue_head = completion.queue_head;
        }
        self.deferred_bytes += self.get_deferred_length(&pdu);
        self.deferred_pdus.push_back(pdu);
        self.encode_deferred();
    }

    /// Whether the data of even a small read must be deferred, so that it can be withdrawn and overtakes no old one.
    pub(crate) fn is_backlogged(&self) -> bool {
        self.chunk_bytes + self.tail.len() > MAX_ENCODED_BYTES
            || (self.has_overdue_read && self.old_pdu_count > 0)
    }

    /// Removes the reads that were deferred at the previous call and have not started, and returns their commands.
    pub(crate) fn withdraw_old_reads(&mut self) -> Vec<u16> {
        let find_starting_command = |pdu: &Pdu| match pdu {
            Pdu::ControllerData { range, .. } if range.offset == 0 => Some(range.command_id),
            _ => None,
        };
        let old_pdus = self.deferred_pdus.range(..self.old_pdu_count);
        let started_count = old_pdus.take_while(|pdu| find_starting_command(pdu).is_none()).count();
        let pdus = Vec::from_iter(self.deferred_pdus.drain(started_count..self.old_pdu_count));
        self.deferred_bytes -= pdus.iter().map(|pdu| self.get_deferred_length(pdu)).sum::<usize>();
        (self.old_pdu_count, self.has_overdue_read) = (self.deferred_pdus.len(), self.old_pdu_count > 0);
        pdus.iter().filter_map(find_starting_command).collect()
    }

    fn get_deferred_length(&self, pdu: &Pdu) -> usize {
        let header_end = DEFERRED_HEADER_BYTES + DIGEST_BYTES * usize::from(self.digests.header);
        match pdu {
            Pdu::ControllerData { data, .. } => {
                self.align_offset(header_end) + data.len() + DIGEST_BYTES * usize::from(self.digests.data)
            }
            Pdu::Response(_) => header_end,
            _ => unreachable!("only data PDUs and responses are deferred"),
        }
    }

    fn align_offset(&self, offset: usize) -> usize {
        offset.next_multiple_of(4 * (usize::from(self.alignment) + 1))
    }

    /// If everything else has been sent, encodes the next deferred PDU and the response that follows it.
    fn encode_deferred(&mut self) {
        let mut is_next_due = self.chunk().is_empty();
        while is_next_due && let Some(mut pdu) = self.deferred_pdus.pop_front() {
            self.deferred_bytes -= self.get_deferred_length(&pdu);
            self.old_pdu_count = self.old_pdu_count.saturating_sub(1);
            if let Pdu::Response(completion) = &mut pdu {
                // The head must not move backward behind a response that overtook this one.
                completion.queue_head = self.queue_head;
            }
            self.push(pdu);
            is_next_due = matches!(self.deferred_pdus.front(), Some(Pdu::Response(_)));
        }
    }

    /// Writes until the queue is empty or `writer` fails. `WouldBlock` is returned as an error.
    pub fn write_to(&mut self, writer: &mut impl Write) -> io::Result<()> {
        while self.has_remaining() {
            let mut slices = [IoSlice::new(&[]); MAX_IO_SLICE_COUNT];
            let slice_count = self.chunks_vectored(&mut slices);
            match writer.write_vectored(&slices[..slice_count]) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(written_bytes) => self.advance(written_bytes),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn push_parameters(&mut self, pdu_type: u8, parameters: ConnectionParameters) {
        let mut fields = [0; 120];
        fields[2] = parameters.alignment;
        fields[3] = u8::from(parameters.digests.header) | u8::from(parameters.digests.data) << 1;
        fields[4..8].copy_from_slice(&parameters.limit.to_le_bytes());
        self.push_frame(pdu_type, 0, &fields, Bytes::new());
    }

    fn push_termination(&mut self, pdu_type: u8, error: ProtocolError) {
        let (status, information) = error.to_fields();
        let mut fields = [0; 16];
        fields[..2].copy_from_slice(&status.to_le_bytes());
        fields[2..6].copy_from_slice(&information.to_le_bytes());
        self.push_frame(pdu_type, 0, &fields, Bytes::new());
    }

    #[inline]
    fn push_frame(&mut self, pdu_type: u8, mut flags: u8, fields: &[u8], data: Bytes) {
        let has_header_digest = self.digests.header && header::allows_digests(pdu_type);
        let data_digest = (self.digests.data && !data.is_empty()).then(|| compute_digest(&data));
        flags |= header::HAS_HEADER_DIGEST * u8::from(has_header_digest);
        flags |= header::HAS_DATA_DIGEST * u8::from(data_digest.is_some());

        let header_bytes = COMMON_BYTES + fields.len();
        let header_end = header_bytes + DIGEST_BYTES * usize::from(has_header_digest);
        let data_offset = if data.is_empty() { 0 } else { self.align_offset(header_end) };
        let data_start = data_offset.max(header_end);
        let total_bytes = data_start + data.len() + DIGEST_BYTES * usize::from(data_digest.is_some());

        if self.tail.capacity() - self.tail.len() < data_start + DIGEST_BYTES {
            self.tail.reserve(HEADER_BUFFER_BYTES);
        }
        let header_start = self.tail.len();
        self.tail.put_slice(&[pdu_type, flags, header_bytes as u8, data_offset as u8]);
        self.tail.put_u32_le(total_bytes as u32);
        self.tail.put_slice(fields);
        if has_header_digest {
            let digest = compute_digest(&self.tail[header_start..]);
            self.tail.put_slice(&digest);
        }
        self.tail.put_bytes(0, data_start - header_end);
        if data.len() <= MAX_COPIED_BYTES {
            self.tail.put_slice(&data);
        } else {
            self.chunk_bytes += self.tail.len() + data.len();
            self.chunks.extend([self.tail.split().freeze(), data]);
        }
        if let Some(digest) = data_digest {
            self.tail.put_slice(&digest);
        }
    }
}

impl Buf for TransmitQueue {
    fn remaining(&self) -> usize {
        self.chunk_bytes + self.tail.len() + self.deferred_bytes
    }

    fn chunk(&self) -> &[u8] {
        self.chunks.front().map_or(&self.tail[..], |chunk| chunk)
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        let tail = Some(&self.tail[..]).filter(|tail| !tail.is_empty());
        let chunks = self.chunks.iter().map(|chunk| &chunk[..]).chain(tail);
        let mut slice_count = 0;
        for (slice, chunk) in slices.iter_mut().zip(chunks) {
            *slice = IoSlice::new(chunk);
            slice_count += 1;
        }
        slice_count
    }

    /// Shares the bytes instead if they lie within one payload.
    fn copy_to_bytes(&mut self, byte_count: usize) -> Bytes {
        let Some(chunk) = self.chunks.front().filter(|chunk| byte_count <= chunk.len()) else {
            let mut bytes = BytesMut::with_capacity(byte_count);
            bytes.put(self.take(byte_count));
            return bytes.freeze();
        };
        let bytes = chunk.slice(..byte_count);
        self.advance(byte_count);
        bytes
    }

    fn advance(&mut self, mut byte_count: usize) {
        while byte_count > 0 {
            let consumed_bytes = byte_count.min(self.chunk().len());
            assert!(consumed_bytes > 0, "cannot advance {byte_count} bytes beyond the end of the queue");
            byte_count -= consumed_bytes;
            if let Some(chunk) = self.chunks.front_mut() {
                self.chunk_bytes -= consumed_bytes;
                chunk.advance(consumed_bytes);
                self.chunks.pop_front_if(|chunk| chunk.is_empty());
            } else {
                self.tail.advance(consumed_bytes);
            }
            self.encode_deferred();
        }
    }
}
