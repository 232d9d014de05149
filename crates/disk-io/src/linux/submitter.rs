//! The thread that submits the entries of one io_uring.
//!
//! Linux issues a direct request within `io_uring_enter`, and sleeps there while the device's queue is full. On a
//! hung disk that lasts for ever, so a thread that serves other disks may submit only under the rules of
//! [`super::local_submitter`].

#![allow(unsafe_code)]

use std::io;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use io_uring::{IoUring, squeue};

use crate::error::add_context;

/// The pause after the kernel was short of resources.
const RETRY_DELAY: Duration = Duration::from_millis(1);

/// # Safety
///
/// Nothing else may use the submission queue of `ring` meanwhile. What `entries` refer to must stay valid until their
/// completion.
pub(super) unsafe fn submit_entries(ring: &IoUring, entries: &[squeue::Entry]) {
    // SAFETY: the caller excludes other users.
    let mut queue = unsafe { ring.submission_shared() };
    // SAFETY: the caller keeps the entries valid.
    unsafe { queue.push_multiple(entries) }.expect("a batch fits in the empty queue");
    queue.sync();
    while !queue.is_empty() {
        if let Err(error) = ring.submit() {
            let code = error.raw_os_error();
            let is_temporary = matches!(code, Some(libc::EINTR | libc::EAGAIN | libc::EBUSY | libc::ENOMEM));
            assert!(is_temporary, "io_uring_enter failed: {error}");
            std::thread::sleep(RETRY_DELAY);
        }
        queue.sync();
    }
}

/// The thread ends when this is dropped, which cancels the requests that have not started.
pub(super) struct Submitter(mpsc::Sender<Vec<squeue::Entry>>);

impl Submitter {
    /// # Safety
    ///
    /// Nothing else may use the submission queue of `ring` from now on.
    pub unsafe fn start(ring: Arc<IoUring>) -> io::Result<Self> {
        let (sender, batches) = mpsc::channel::<Vec<squeue::Entry>>();
        let submit_batches = move || {
            // As for the shards, whose requests these are. It needs a capability.
            _ = super::mark_thread_as_io_flusher();
            for entries in batches {
                // SAFETY: only this thread uses the queue, and the caller of `submit` keeps the entries valid.
                unsafe { submit_entries(&ring, &entries) }
            }
        };
        let thread = std::thread::Builder::new().name("disk-submit".to_owned()).spawn(submit_batches);
        thread.map_err(add_context("start", "a disk I/O thread"))?;
        Ok(Self(sender))
    }

    /// Never blocks.
    ///
    /// # Safety
    ///
    /// What `entries` refer to must stay valid until their completion.
    pub unsafe fn submit(&self, entries: Vec<squeue::Entry>) {
        self.0.send(entries).expect("the submitting thread runs");
    }
}
