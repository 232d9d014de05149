//! Bytes waiting to be written to a socket. Headers are copied together and payloads are referenced.

use std::collections::VecDeque;
use std::io::IoSlice;

use bytes::{Buf, BufMut, Bytes, BytesMut};

/// A shorter payload costs less to copy than to pass to the kernel as a slice of its own.
const MIN_REFERENCED_BYTES: usize = 512;
const MAX_IDLE_HEADER_BYTES: usize = 2048;
const MAX_IDLE_PAYLOAD_COUNT: usize = 64;

struct Payload {
    /// The number of bytes of `OutputQueue::headers` between the previous payload and this one.
    preceding_header_bytes: usize,
    data: Bytes,
}

#[derive(Default)]
pub(crate) struct OutputQueue {
    headers: BytesMut,
    payloads: VecDeque<Payload>,
    /// The sum of `preceding_header_bytes`.
    assigned_header_bytes: usize,
    payload_bytes: usize,
}

impl OutputQueue {
    /// Returns a buffer whose appended bytes follow everything queued so far.
    pub fn get_header_buffer(&mut self) -> &mut BytesMut {
        &mut self.headers
    }

    pub fn push_payload(&mut self, data: Bytes) {
        if data.len() < MIN_REFERENCED_BYTES {
            return self.headers.extend_from_slice(&data);
        }
        let preceding_header_bytes = self.headers.len() - self.assigned_header_bytes;
        self.assigned_header_bytes = self.headers.len();
        self.payload_bytes += data.len();
        self.payloads.push_back(Payload { preceding_header_bytes, data });
    }

    /// Moves whole chunks from `source` until it is empty or this queue has `max_bytes`.
    pub fn append_chunks(&mut self, source: &mut dyn Buf, max_bytes: usize) {
        while source.has_remaining() && self.remaining() < max_bytes {
            match source.chunk().len() {
                length @ ..MIN_REFERENCED_BYTES => self.headers.put(source.take(length)),
                length => self.push_payload(source.copy_to_bytes(length)),
            }
        }
    }
}

impl Buf for OutputQueue {
    fn remaining(&self) -> usize {
        self.headers.len() + self.payload_bytes
    }

    fn chunk(&self) -> &[u8] {
        match self.payloads.front() {
            None => &self.headers,
            Some(Payload { preceding_header_bytes: 0, data }) => data,
            Some(payload) => &self.headers[..payload.preceding_header_bytes],
        }
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        let (mut assigned_headers, last_headers) = self.headers.split_at(self.assigned_header_bytes);
        let parts = self.payloads.iter().flat_map(|payload| {
            let header;
            (header, assigned_headers) = assigned_headers.split_at(payload.preceding_header_bytes);
            [header, &payload.data[..]]
        });
        let parts = parts.chain([last_headers]).filter(|part| !part.is_empty());
        slices.iter_mut().zip(parts).map(|(slice, part)| *slice = IoSlice::new(part)).count()
    }

    /// Shares the bytes instead if they lie within one payload.
    fn copy_to_bytes(&mut self, byte_count: usize) -> Bytes {
        let is_next =
            |payload: &&Payload| payload.preceding_header_bytes == 0 && byte_count <= payload.data.len();
        let Some(payload) = self.payloads.front().filter(is_next) else {
            let mut bytes = BytesMut::with_capacity(byte_count);
            bytes.put(self.take(byte_count));
            return bytes.freeze();
        };
        let bytes = payload.data.slice(..byte_count);
        self.advance(byte_count);
        bytes
    }

    fn advance(&mut self, mut byte_count: usize) {
        let mut written_header_bytes = 0;
        while let Some(payload) = self.payloads.front_mut() {
            let header_bytes = payload.preceding_header_bytes.min(byte_count);
            let data_bytes = payload.data.len().min(byte_count - header_bytes);
            payload.preceding_header_bytes -= header_bytes;
            payload.data.advance(data_bytes);
            written_header_bytes += header_bytes;
            self.payload_bytes -= data_bytes;
            byte_count -= header_bytes + data_bytes;
            if !payload.data.is_empty() {
                break;
            }
            self.payloads.pop_front();
        }
        self.assigned_header_bytes -= written_header_bytes;
        written_header_bytes += byte_count;
        if written_header_bytes < self.headers.len() || !self.payloads.is_empty() {
            self.headers.advance(written_header_bytes);
        } else if self.headers.capacity() > MAX_IDLE_HEADER_BYTES
            || self.payloads.capacity() > MAX_IDLE_PAYLOAD_COUNT
        {
            *self = Self::default();
        } else {
            self.headers.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn partial_writes_preserve_the_byte_order() {
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        let mut queue = OutputQueue::default();
        let (mut expected, mut written) = (Vec::new(), Vec::new());
        for step in 0.. {
            if step < 5000 {
                let data: Vec<u8> = (0..random.random_range(0..1500)).map(|_| random.random()).collect();
                expected.extend_from_slice(&data);
                match random.random() {
                    true => queue.get_header_buffer().extend_from_slice(&data),
                    false => queue.push_payload(data.into()),
                }
            } else if !queue.has_remaining() {
                break;
            }
            let mut slices = [IoSlice::new(&[]); 3];
            let slice_count = queue.chunks_vectored(&mut slices);
            let mut bytes: Vec<u8> = slices[..slice_count].iter().flat_map(|slice| slice.to_vec()).collect();
            bytes.truncate(random.random_range(0..2000));
            queue.advance(bytes.len());
            written.extend(bytes);
            assert_eq!(queue.remaining(), expected.len() - written.len());
        }
        assert!(written == expected);
    }
}
