//! The event loop of a shard on io_uring, for the comparison in journal/io-uring.md.
//!
//! Each socket has a multishot receive into shared, incrementally consumed buffers. The sends of one
//! iteration are one submission. Task work is deferred, which allows only one thread, so there is no standby.
//! It supports no TLS and does not throttle a peer.
#![allow(unsafe_code)]

use std::io::{self, IoSlice};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use anyhow::Result;
use bytes::{Buf, BytesMut};
use io_uring::types::{BufRingEntry, Fd};
use io_uring::{IoUring, cqueue, opcode, squeue};

use super::connections::ConnectionRole;
use super::event_loop::Shard;

const BUFFER_COUNT: usize = 16;
const BUFFER_BYTES: usize = 256 << 10;
const MAX_SLICE_COUNT: usize = 192;
const MAX_BATCH_COUNT: usize = 16;
const INCREMENTAL_BUFFERS: u16 = 2;
// The operation is in the low two bits of `user_data`, then the slot, then the socket's serial number.
const RECEIVE: u64 = 0;
const SEND: u64 = 1;
const WRITABLE: u64 = 2;
const MAILBOX: u64 = 3;

#[repr(C, align(4096))]
struct BufferRing([BufRingEntry; BUFFER_COUNT]);

pub(super) struct Ring {
    ring: IoUring,
    entries: Box<BufferRing>,
    tail: u16,
    buffers: Vec<BytesMut>,
    completions: Vec<cqueue::Entry>,
    slices: Vec<libc::iovec>,
    last_serial_number: u64,
}

// SAFETY: the pointers in `slices` are used only within `Shard::send_through_ring`.
unsafe impl Send for Ring {}

impl Ring {
    fn new() -> io::Result<Self> {
        let ring = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(1024)?;
        // SAFETY: an entry consists of integers.
        let entries: Box<BufferRing> = Box::new(unsafe { std::mem::zeroed() });
        let address = entries.0.as_ptr() as u64;
        // SAFETY: `entries` is dropped after `ring`.
        unsafe {
            ring.submitter().register_buf_ring_with_flags(
                address,
                BUFFER_COUNT as u16,
                0,
                INCREMENTAL_BUFFERS,
            )?
        };
        let mut ring = Self {
            ring,
            entries,
            tail: 0,
            buffers: vec![BytesMut::new(); BUFFER_COUNT],
            completions: Vec::new(),
            slices: Vec::with_capacity(MAX_SLICE_COUNT * MAX_BATCH_COUNT),
            last_serial_number: 0,
        };
        (0..BUFFER_COUNT).for_each(|index| ring.provide_buffer(index));
        Ok(ring)
    }

    fn provide_buffer(&mut self, index: usize) {
        self.buffers[index] = BytesMut::with_capacity(BUFFER_BYTES);
        let entry = &mut self.entries.0[usize::from(self.tail) % BUFFER_COUNT];
        entry.set_addr(self.buffers[index].as_mut_ptr() as u64);
        entry.set_len(BUFFER_BYTES as u32);
        entry.set_bid(index as u16);
        self.tail = self.tail.wrapping_add(1);
        // SAFETY: the tail is an aligned field of the first entry, which the kernel only reads.
        let tail = unsafe { AtomicU16::from_ptr(BufRingEntry::tail(self.entries.0.as_mut_ptr()).cast_mut()) };
        tail.store(self.tail, Ordering::Release);
    }

    fn push_entry(&mut self, entry: squeue::Entry) {
        // SAFETY: only sends have pointers, and they complete within `Shard::send_through_ring`.
        while unsafe { self.ring.submission().push(&entry) }.is_err() {
            self.ring.submit().expect("the ring accepts submissions");
        }
    }

    fn start_receive(&mut self, descriptor: RawFd, key: u64) {
        self.push_entry(opcode::RecvMulti::new(Fd(descriptor), 0).build().user_data(key | RECEIVE));
    }

    /// Returns the key of the socket's completions.
    pub fn add_socket(&mut self, descriptor: RawFd, slot: usize) -> u64 {
        self.last_serial_number += 1;
        let key = self.last_serial_number << 32 | (slot as u64) << 2;
        self.start_receive(descriptor, key);
        key
    }

    fn take_data(&mut self, completion: &cqueue::Entry) -> Option<BytesMut> {
        let index =
            usize::from(cqueue::buffer_select(completion.flags()).filter(|_| completion.result() > 0)?);
        // SAFETY: the kernel wrote that many bytes after the ones that were split off before.
        unsafe { self.buffers[index].set_len(completion.result() as usize) };
        let data = self.buffers[index].split();
        if !cqueue::buffer_more(completion.flags()) {
            self.provide_buffer(index);
        }
        Some(data)
    }

    fn enter(&mut self, min_completion_count: u32) -> io::Result<()> {
        let count = self.ring.submission().len() as u32;
        let flags = io_uring::EnterFlags::GETEVENTS.bits();
        // SAFETY: the call has no argument pointer.
        match unsafe {
            self.ring.submitter().enter::<libc::sigset_t>(count, min_completion_count, flags, None)
        } {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => self.completions.extend(self.ring.completion()),
        }
        Ok(())
    }
}

impl Shard {
    /// With `blocks_on_log`, the loop runs short log writes itself, and a stalled disk stalls the sockets.
    pub fn run_on_ring(mut self, mut poll: mio::Poll, blocks_on_log: bool) -> Result<()> {
        let mut ring = Ring::new()?;
        let mailbox_entry = opcode::PollAdd::new(Fd(poll.as_raw_fd()), libc::POLLIN as u32).build();
        ring.push_entry(mailbox_entry.clone().user_data(MAILBOX));
        self.ring = Some(ring);
        let (mut events, mut completions) = (mio::Events::with_capacity(4), Vec::new());
        while !self.is_stopping {
            let ring = self.ring.as_mut().expect("set above");
            if ring.completions.is_empty() {
                ring.enter(self.shards.get_shard(self.index).prepare_to_block().into())?;
            }
            std::mem::swap(&mut ring.completions, &mut completions);
            events.clear();
            for completion in completions.drain(..) {
                if completion.user_data() == MAILBOX {
                    poll.poll(&mut events, Some(Duration::ZERO))?;
                    self.ring
                        .as_mut()
                        .expect("set above")
                        .push_entry(mailbox_entry.clone().user_data(MAILBOX));
                } else {
                    self.handle_completion(&completion);
                }
            }
            let mut write = self.run_iteration(Some(&events), None)?;
            while let Some(job) = write.take() {
                if blocks_on_log {
                    write = self.run_iteration(None, Some(job.run()))?;
                } else {
                    self.job_runner.start_job(job);
                }
            }
        }
        self.close()
    }

    fn handle_completion(&mut self, completion: &cqueue::Entry) {
        let ring = self.ring.as_mut().expect("the shard runs on a ring");
        let (key, data) = (completion.user_data() & !3, ring.take_data(completion));
        let slot = (key as u32 >> 2) as usize;
        let Some(connection) = self.connections.get_mut(slot).filter(|open| open.socket.ring_key == key)
        else {
            return;
        };
        let socket = &mut connection.socket;
        if completion.user_data() & 3 == WRITABLE {
            socket.is_writable = true;
            self.connections.list_for_send(slot);
            return;
        }
        match data {
            Some(data) => socket.input.unsplit(data),
            None => socket.is_read_closed |= completion.result() != -libc::ENOBUFS,
        }
        if !socket.is_read_closed && !cqueue::more(completion.flags()) {
            ring.start_receive(socket.stream.as_raw_fd(), key);
        }
        socket.is_readable = true;
        self.connections.list_for_receive(slot);
    }

    /// Writes a prefix of the output of each of `slots`, without blocking.
    pub fn send_through_ring(&mut self, slots: &[usize]) -> io::Result<()> {
        let mut ring = self.ring.take().expect("the shard runs on a ring");
        for batch in slots.chunks(MAX_BATCH_COUNT) {
            // SAFETY: a header of zeros has no address and no slices.
            let mut headers: [libc::msghdr; MAX_BATCH_COUNT] = unsafe { std::mem::zeroed() };
            let mut send_count = 0;
            ring.slices.clear();
            for (&slot, header) in batch.iter().zip(&mut headers) {
                let Some((descriptor, output)) = self.get_output(slot) else { continue };
                let mut slices = [IoSlice::new(&[]); MAX_SLICE_COUNT];
                let (slice_count, start, mut total_bytes) =
                    (output.chunks_vectored(&mut slices), ring.slices.len(), 0);
                for slice in &slices[..slice_count] {
                    if total_bytes < BUFFER_BYTES {
                        ring.slices.push(libc::iovec { iov_base: slice.as_ptr() as _, iov_len: slice.len() });
                    }
                    total_bytes += slice.len();
                }
                let flags = libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL;
                let entry = match &mut ring.slices[start..] {
                    [] => continue,
                    [slice] => opcode::Send::new(Fd(descriptor), slice.iov_base.cast(), slice.iov_len as u32)
                        .flags(flags)
                        .build(),
                    slices => {
                        (header.msg_iov, header.msg_iovlen) = (slices.as_mut_ptr(), slices.len() as _);
                        opcode::SendMsg::new(Fd(descriptor), header).flags(flags as u32).build()
                    }
                };
                ring.push_entry(entry.user_data((slot as u64) << 2 | SEND));
                send_count += 1;
            }
            let is_send = |completion: &cqueue::Entry| completion.user_data() & 3 == SEND;
            while ring.completions.iter().filter(|completion| is_send(completion)).count() < send_count {
                ring.enter(1)?;
            }
            while let Some(index) = ring.completions.iter().position(is_send) {
                let completion = ring.completions.remove(index);
                self.finish_send(&mut ring, (completion.user_data() >> 2) as usize, completion.result());
            }
        }
        self.ring = Some(ring);
        Ok(())
    }

    fn get_output(&mut self, slot: usize) -> Option<(RawFd, &mut dyn Buf)> {
        let connection = self.connections.get_mut(slot).filter(|open| open.socket.is_writable)?;
        let output: &mut dyn Buf = match connection.role {
            ConnectionRole::Host(key) => self.target.get_transmit_queue(key)?,
            _ => &mut connection.output,
        };
        Some((connection.socket.stream.as_raw_fd(), output))
    }

    fn finish_send(&mut self, ring: &mut Ring, slot: usize, result: i32) {
        let Some((descriptor, output)) = self.get_output(slot) else { return };
        if let Ok(sent_bytes) = usize::try_from(result) {
            output.advance(sent_bytes);
            if output.has_remaining() {
                self.connections.list_for_send(slot);
            }
        } else if result != -libc::EAGAIN {
            self.fail_connection(slot, &io::Error::from_raw_os_error(-result));
        } else if let Some(connection) = self.connections.get_mut(slot) {
            connection.socket.is_writable = false;
            let entry = opcode::PollAdd::new(Fd(descriptor), libc::POLLOUT as u32).build();
            ring.push_entry(entry.user_data(connection.socket.ring_key | WRITABLE));
        }
    }
}
