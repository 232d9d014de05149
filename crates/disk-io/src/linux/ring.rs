//! Reads, writes and flushes through io_uring.
//!
//! The ring owns each request, and so its buffers and its file, until the kernel has posted every
//! completion entry for it. It takes only the common case: a short or interrupted transfer is handed back,
//! to be repeated from its start with blocking calls.

#![allow(unsafe_code)]

use std::any::Any;
use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Arc;

use io_uring::types::{Fd, FsyncFlags};
use io_uring::{IoUring, Probe, opcode, squeue};
use rustix::event::{PollFd, PollFlags};
use slab::Slab;

use super::file::{MAX_PART_COUNT, RealFile};
use super::local_submitter::{self, LocalRing, LocalSubmitter, ThreadToken};
use super::submitter::Submitter;
use crate::buffer::assert_aligned;
use crate::error::add_context;
use crate::{Completion, FileHandle, Operation, Output, Priority, Request};

/// The most requests in the kernel at once. Further ones wait, foreground first.
const MAX_ACTIVE_COUNT: usize = 256;
/// A linked flush takes a second entry.
const ENTRY_COUNT: u32 = 2 * MAX_ACTIVE_COUNT as u32;
/// The most entries in flight on the local ring, whose completion queue is twice as long.
const LOCAL_ENTRY_COUNT: u32 = 4 * local_submitter::MAX_REQUEST_COUNT as u32;
/// Linux transfers less than 2 GiB in one call.
const MAX_TRANSFER_BYTES: usize = 1 << 30;
/// Marks the user data of a linked flush. The other bits are the request's index.
const LINKED_FLUSH_BIT: u64 = 1 << 63;

/// How io_uring makes a write durable. journal/disk-io.md has the measurements.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DurableWriteMethod {
    /// One request with `RWF_DSYNC`, which needs no flush on a device with FUA.
    Dsync,
    /// A write, and a linked `fdatasync` of its range.
    LinkedFlush,
}

#[repr(transparent)]
struct IoVector(libc::iovec);

// SAFETY: it points into `Bytes` that move between threads together with it.
unsafe impl Send for IoVector {}

struct ActiveRequest {
    request: Request,
    /// On the heap, so that the kernel's pointer to them survives a move.
    _vectors: Vec<IoVector>,
    length: usize,
    remaining_entry_count: u8,
    status: Status,
    /// Set if the request is on the local ring.
    thread_token: Option<ThreadToken>,
}

enum Status {
    Succeeding,
    Incomplete,
    Failed(io::Error),
}

pub(super) enum RingEvent {
    Completed(Completion),
    /// The transfer was short or interrupted.
    Incomplete(Request),
}

pub(super) struct Ring {
    ring: Arc<IoUring>,
    submitter: Submitter,
    local: Option<LocalRing>,
    entry_buffer: Vec<squeue::Entry>,
    durable_write_method: DurableWriteMethod,
    active: Slab<ActiveRequest>,
    waiting_foreground: VecDeque<Request>,
    waiting_background: VecDeque<Request>,
}

fn get_real_file(file: &FileHandle) -> &RealFile {
    (&**file as &dyn Any).downcast_ref().expect("the file belongs to a real directory")
}

fn create_io_uring(entry_count: u32) -> io::Result<IoUring> {
    // The flag, of Linux 5.19, saves an interrupt for each completion while the thread runs.
    IoUring::builder().setup_coop_taskrun().build(entry_count).or_else(|_| IoUring::new(entry_count))
}

/// Returns the size of a direct transfer. Any other request would only be passed on to a worker of the kernel.
fn find_local_bytes(request: &Request) -> Option<usize> {
    match &request.operation {
        Operation::Read { file, buffer, .. } => get_real_file(file).is_direct.then_some(buffer.len()),
        Operation::Write { file, data, .. } | Operation::WriteDurably { file, data, .. } => {
            get_real_file(file).is_direct.then(|| data.iter().map(|part| part.len()).sum())
        }
        _ => None,
    }
}

impl Ring {
    /// Fails if the kernel lacks io_uring, or a sysctl or seccomp filter forbids any of its calls.
    pub fn new(durable_write_method: DurableWriteMethod, device_number: u64) -> io::Result<Self> {
        let ring = create_io_uring(ENTRY_COUNT)?;
        let mut probe = Probe::new();
        ring.submitter().register_probe(&mut probe)?;
        let codes = [opcode::Read::CODE, opcode::Write::CODE, opcode::Writev::CODE, opcode::Fsync::CODE];
        if !codes.into_iter().all(|code| probe.is_supported(code)) {
            return Err(io::ErrorKind::Unsupported.into());
        }
        if let Some(thread_count) = super::workers::get_pool_size_limit() {
            // Linux has this call since 5.15. The first limit is for regular files.
            let _ = ring.submitter().register_iowq_max_workers(&mut [thread_count as u32, 1]);
        }
        ring.submit()?;
        let ring = Arc::new(ring);
        Ok(Self {
            // SAFETY: this type uses only the completion queue.
            submitter: unsafe { Submitter::start(ring.clone()) }?,
            ring,
            // Before Linux 5.12, a ring counts against `RLIMIT_MEMLOCK`. The submitter can take every request.
            local: (LocalSubmitter::is_available() && durable_write_method == DurableWriteMethod::Dsync)
                .then(|| Some(LocalRing::new(create_io_uring(LOCAL_ENTRY_COUNT).ok()?, device_number)))
                .flatten(),
            entry_buffer: Vec::new(),
            durable_write_method,
            active: Slab::new(),
            waiting_foreground: VecDeque::new(),
            waiting_background: VecDeque::new(),
        })
    }

    pub fn is_supported(operation: &Operation) -> bool {
        let is_valid_length = |length| (1..=MAX_TRANSFER_BYTES).contains(&length);
        match operation {
            Operation::Read { buffer, .. } => is_valid_length(buffer.len()),
            // See `RealFile::write_durably_at`.
            Operation::WriteDurably { file, .. } if get_real_file(file).has_writeback => false,
            Operation::Write { data, .. } | Operation::WriteDurably { data, .. } => {
                data.len() <= MAX_PART_COUNT && is_valid_length(data.iter().map(|part| part.len()).sum())
            }
            Operation::Flush { .. } => true,
            _ => false,
        }
    }

    /// Each is readable while it has a completion entry.
    pub fn get_descriptors(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        [self.ring.as_fd()].into_iter().chain(self.local.as_ref().map(|local| local.ring.as_fd()))
    }

    pub fn push(&mut self, request: Request) {
        match request.priority {
            Priority::Foreground => self.waiting_foreground.push_back(request),
            Priority::Background => self.waiting_background.push_back(request),
        }
    }

    /// Gives the waiting requests to `submitter` if they suit it, and otherwise starts them. It never blocks.
    pub fn submit_with(&mut self, submitter: &mut LocalSubmitter) {
        let request_count = self.waiting_foreground.len() + self.waiting_background.len();
        let requests = self.waiting_foreground.iter().chain(&self.waiting_background);
        let is_small = (1..=local_submitter::MAX_REQUEST_COUNT).contains(&request_count)
            && self.active.len() + request_count <= LOCAL_ENTRY_COUNT as usize
            && requests
                .map(find_local_bytes)
                .sum::<Option<usize>>()
                .is_some_and(|batch_bytes| batch_bytes <= local_submitter::MAX_BATCH_BYTES);
        let Some(token) =
            self.local.as_mut().filter(|_| is_small).and_then(|local| submitter.claim_ring(local))
        else {
            return self.submit();
        };
        let mut entries = std::mem::take(&mut self.entry_buffer);
        self.add_waiting_requests(&mut entries, Some(&token));
        let local = self.local.as_mut().expect("the ring was claimed");
        local.in_flight_count += request_count;
        // SAFETY: the ring has just been claimed, and the entries stay valid as in `submit`.
        unsafe { submitter.add_batch(local, &mut entries) };
        self.entry_buffer = entries;
    }

    /// Starts waiting requests. It never blocks.
    pub fn submit(&mut self) {
        let mut entries = Vec::new();
        self.add_waiting_requests(&mut entries, None);
        if !entries.is_empty() {
            // SAFETY: the buffers and vectors are on the heap, and `self.active` keeps them and the descriptor
            // valid and unused until the last completion entry. `drop` waits for that too.
            unsafe { self.submitter.submit(entries) }
        }
    }

    fn add_waiting_requests(&mut self, batch: &mut Vec<squeue::Entry>, thread_token: Option<&ThreadToken>) {
        while self.active.len() < MAX_ACTIVE_COUNT
            && let Some(request) =
                self.waiting_foreground.pop_front().or_else(|| self.waiting_background.pop_front())
        {
            self.add_entries(request, batch, thread_token.cloned());
        }
    }

    fn add_entries(
        &mut self,
        mut request: Request,
        batch: &mut Vec<squeue::Entry>,
        thread_token: Option<ThreadToken>,
    ) {
        let index = self.active.vacant_key() as u64;
        let get_descriptor = |file| Fd(get_real_file(file).file.as_raw_fd());
        let create_flush = |file| opcode::Fsync::new(get_descriptor(file)).flags(FsyncFlags::DATASYNC);
        let method =
            matches!(request.operation, Operation::WriteDurably { .. }).then_some(self.durable_write_method);
        let (mut vectors, mut linked_flush) = (Vec::new(), None);
        let (entry, length) = match &mut request.operation {
            Operation::Read { file, offset, buffer } => {
                assert_aligned(*offset, [&buffer[..]]);
                let length = buffer.len();
                let read = opcode::Read::new(get_descriptor(file), buffer.as_mut_ptr(), length as u32);
                (read.offset(*offset).build(), length)
            }
            Operation::Write { file, offset, data } | Operation::WriteDurably { file, offset, data } => {
                assert_aligned(*offset, data.iter().map(|part| &part[..]));
                let length: usize = data.iter().map(|part| part.len()).sum();
                let flags = if method == Some(DurableWriteMethod::Dsync) { libc::RWF_DSYNC } else { 0 };
                if method == Some(DurableWriteMethod::LinkedFlush) {
                    linked_flush = Some(create_flush(file).offset(*offset).len(length as u32).build());
                }
                let entry = if let [part] = &data[..] {
                    let write = opcode::Write::new(get_descriptor(file), part.as_ptr(), length as u32);
                    write.offset(*offset).rw_flags(flags).build()
                } else {
                    vectors.extend(data.iter().map(|part| {
                        IoVector(libc::iovec {
                            iov_base: part.as_ptr().cast_mut().cast(),
                            iov_len: part.len(),
                        })
                    }));
                    let write =
                        opcode::Writev::new(get_descriptor(file), vectors.as_ptr().cast(), data.len() as u32);
                    write.offset(*offset).rw_flags(flags).build()
                };
                (entry, length)
            }
            Operation::Flush { file } => (create_flush(file).build(), 0),
            operation => unreachable!("the ring does not support {operation:?}"),
        };
        let entry = entry.user_data(index);
        let entries: &[_] = match linked_flush {
            Some(flush) => &[entry.flags(squeue::Flags::IO_LINK), flush.user_data(index | LINKED_FLUSH_BIT)],
            None => &[entry],
        };
        let remaining_entry_count = entries.len() as u8;
        self.active.insert(ActiveRequest {
            request,
            _vectors: vectors,
            length,
            remaining_entry_count,
            status: Status::Succeeding,
            thread_token,
        });
        batch.extend_from_slice(entries);
    }

    pub fn poll_event(&mut self) -> Option<RingEvent> {
        while !self.active.is_empty() {
            // SAFETY: only this function uses the completion queues, and `self` is borrowed mutably.
            let take_entry = |ring: &IoUring| unsafe { ring.completion_shared() }.next();
            let entry = self
                .local
                .as_ref()
                .and_then(|local| take_entry(&local.ring))
                .or_else(|| take_entry(&self.ring))?;
            let index = (entry.user_data() & !LINKED_FLUSH_BIT) as usize;
            let active = &mut self.active[index];
            let expected_result = if entry.user_data() & LINKED_FLUSH_BIT == 0 { active.length } else { 0 };
            match entry.result() {
                result if usize::try_from(result) == Ok(expected_result) => {}
                result if result >= 0 || matches!(-result, libc::EINTR | libc::EAGAIN | libc::ECANCELED) => {
                    if matches!(active.status, Status::Succeeding) {
                        active.status = Status::Incomplete;
                    }
                }
                result => active.status = Status::Failed(io::Error::from_raw_os_error(-result)),
            }
            active.remaining_entry_count -= 1;
            if active.remaining_entry_count == 0 {
                if let Some(local) = self.local.as_mut().filter(|_| active.thread_token.is_some()) {
                    local.in_flight_count -= 1;
                }
                return Some(self.active.remove(index).into_event());
            }
        }
        None
    }
}

impl ActiveRequest {
    fn into_event(self) -> RingEvent {
        let tag = self.request.tag;
        let result = match self.status {
            Status::Incomplete => return RingEvent::Incomplete(self.request),
            Status::Succeeding => Ok(match self.request.operation {
                Operation::Read { buffer, .. } => Output::Data(buffer),
                _ => Output::Done,
            }),
            Status::Failed(error) => {
                let (verb, file) = match &self.request.operation {
                    Operation::Read { file, .. } => ("read", file),
                    Operation::Write { file, .. } | Operation::WriteDurably { file, .. } => ("write", file),
                    Operation::Flush { file } => ("flush", file),
                    operation => unreachable!("the ring does not support {operation:?}"),
                };
                Err(add_context(verb, get_real_file(file).path.display())(error))
            }
        };
        RingEvent::Completed(Completion { tag, result })
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        // A panic while waiting must leak the buffers, because the kernel may still use them.
        struct LeakGuard<'a>(&'a mut Ring);
        impl Drop for LeakGuard<'_> {
            fn drop(&mut self) {
                self.0.active.drain().for_each(std::mem::forget);
            }
        }
        let guard = LeakGuard(self);
        while !guard.0.active.is_empty() {
            // After an error, such as `EINTR`, the loop looks again.
            let descriptors = guard
                .0
                .get_descriptors()
                .map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN));
            _ = rustix::event::poll(&mut Vec::from_iter(descriptors), None);
            while guard.0.poll_event().is_some() {}
        }
    }
}
