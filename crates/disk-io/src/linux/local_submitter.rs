//! Submits small batches from the thread that drives the queues, which saves two wake-ups of a [`super::submitter`].
//!
//! The submission can block for as long as its disk hangs, so the caller must let another thread continue its work.
//! Linux completes a request on the thread that submitted it, and under the lock of its ring. Two rules therefore keep
//! a blocked thread from blocking anything else:
//!
//! - The requests that a thread has in flight are all on one file system.
//! - The requests in flight on a local ring are all of one thread.

#![allow(unsafe_code)]

use std::marker::PhantomData;
use std::sync::{Arc, Weak};

use io_uring::{IoUring, squeue};

use super::submitter::submit_entries;

/// A larger batch is worth a wake-up, and would keep the caller from its other work.
pub(super) const MAX_REQUEST_COUNT: usize = 16;
pub(super) const MAX_BATCH_BYTES: usize = 256 << 10;

/// Each request in flight holds a clone of its thread's token.
pub(super) type ThreadToken = Arc<()>;

/// A second ring of a queue, to which only `LocalSubmitter`s submit.
pub(super) struct LocalRing {
    pub ring: Arc<IoUring>,
    device_number: u64,
    /// The thread of the latest batch.
    owner: Weak<()>,
    pub in_flight_count: usize,
}

impl LocalRing {
    pub fn new(ring: IoUring, device_number: u64) -> Self {
        Self { ring: Arc::new(ring), device_number, owner: Weak::new(), in_flight_count: 0 }
    }
}

/// Belongs to one thread, which must have no other.
#[derive(Default)]
pub struct LocalSubmitter {
    token: ThreadToken,
    /// The device of the latest batch.
    device_number: u64,
    entries: Vec<squeue::Entry>,
    /// The ring and the entry count of each batch in `entries`.
    batches: Vec<(Arc<IoUring>, usize)>,
    _not_send: PhantomData<*const ()>,
}

impl LocalSubmitter {
    /// Whether the queues that are created now can use one. They cannot under a low limit on threads, because the
    /// kernel starts further workers for each thread that submits.
    pub fn is_available() -> bool {
        super::workers::get_pool_size_limit().is_none()
    }

    pub fn has_batches(&self) -> bool {
        !self.batches.is_empty()
    }

    /// Starts the requests of `DiskQueue::submit_with`. It blocks while the queue of their device is full.
    pub fn submit_batches(&mut self) {
        let mut entries = &self.entries[..];
        for (ring, entry_count) in self.batches.drain(..) {
            let batch = entries.split_off(..entry_count).expect("each batch has its entries");
            // SAFETY: `claim_ring` gives the ring to no other thread while this clone of it exists. The caller of
            // `add_batch` keeps the entries valid.
            unsafe { submit_entries(&ring, batch) }
        }
        self.entries.clear();
    }

    /// Returns the token for the requests of a batch, unless the batch would break one of the module's rules.
    pub(super) fn claim_ring(&mut self, local: &mut LocalRing) -> Option<ThreadToken> {
        let is_owner = local.owner.as_ptr() == Arc::as_ptr(&self.token);
        let has_other_device =
            self.device_number != local.device_number && Arc::strong_count(&self.token) > 1;
        // The previous owner holds a clone of the ring until its submission has returned.
        let has_other_thread =
            !is_owner && (local.in_flight_count > 0 || Arc::get_mut(&mut local.ring).is_none());
        if has_other_device || has_other_thread {
            return None;
        }
        if !is_owner {
            local.owner = Arc::downgrade(&self.token);
        }
        self.device_number = local.device_number;
        Some(self.token.clone())
    }

    /// # Safety
    ///
    /// `claim_ring` has just accepted `local`. What `entries` refer to must stay valid until their completion.
    pub(super) unsafe fn add_batch(&mut self, local: &LocalRing, entries: &mut Vec<squeue::Entry>) {
        self.batches.push((local.ring.clone(), entries.len()));
        self.entries.append(entries);
    }
}

impl Drop for LocalSubmitter {
    /// A queue waits for its requests when it is dropped.
    fn drop(&mut self) {
        self.submit_batches();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns `None` where io_uring is forbidden.
    fn create_ring(device_number: u64) -> Option<LocalRing> {
        Some(LocalRing::new(IoUring::new(1).ok()?, device_number))
    }

    #[test]
    fn thread_changes_its_device_only_without_requests_in_flight() {
        let [Some(mut first), Some(mut sibling), Some(mut other)] = [1, 1, 2].map(create_ring) else {
            return;
        };
        let mut submitter = LocalSubmitter::default();
        let tokens = [&mut first, &mut sibling].map(|ring| submitter.claim_ring(ring).unwrap());
        assert!(submitter.claim_ring(&mut other).is_none());
        drop(tokens);
        assert!(submitter.claim_ring(&mut other).is_some());
    }

    #[test]
    fn ring_changes_its_thread_only_without_requests_in_flight_or_in_submission() {
        let Some(mut ring) = create_ring(1) else { return };
        let [mut first, mut second] = [(); 2].map(|()| LocalSubmitter::default());
        first.claim_ring(&mut ring).unwrap();
        ring.in_flight_count = 1;
        assert!(first.claim_ring(&mut ring).is_some() && second.claim_ring(&mut ring).is_none());
        ring.in_flight_count = 0;
        // SAFETY: the batch is empty.
        unsafe { first.add_batch(&ring, &mut Vec::new()) };
        assert!(second.claim_ring(&mut ring).is_none());
        first.submit_batches();
        assert!(second.claim_ring(&mut ring).is_some());
    }
}
