//! Registers a shard's descriptors with the epoll instance of the thread that runs it.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::Arc;

use mio::Interest;
use mio::unix::SourceFd;

use super::threads::ThreadSet;

/// The slot of every descriptor that reports disk completions. No connection has it.
pub(super) const DISK_SLOT: usize = (1 << SLOT_BITS) - 1;
/// A token holds the slot in its low bits, and the shard's index above them.
pub(super) const SLOT_BITS: u32 = 24;

/// Returns the shard index and the slot.
pub(super) fn decode_token(token: mio::Token) -> (usize, usize) {
    (token.0 >> SLOT_BITS, token.0 % (1 << SLOT_BITS))
}

#[derive(Clone)]
pub(super) struct Registrar {
    pub threads: Arc<ThreadSet>,
    pub shard_index: u16,
    pub thread_index: usize,
}

impl Registrar {
    /// An event follows at once if `descriptor` is ready.
    pub fn register(&self, descriptor: BorrowedFd, slot: usize) -> io::Result<()> {
        let interest =
            if slot == DISK_SLOT { Interest::READABLE } else { Interest::READABLE | Interest::WRITABLE };
        let token = mio::Token(usize::from(self.shard_index) << SLOT_BITS | slot);
        self.threads.get_registry(self.thread_index).register(
            &mut SourceFd(&descriptor.as_raw_fd()),
            token,
            interest,
        )
    }

    /// `thread_index` is the one at the time of the registration.
    pub fn deregister(&self, descriptor: BorrowedFd, thread_index: usize) -> io::Result<()> {
        self.threads.get_registry(thread_index).deregister(&mut SourceFd(&descriptor.as_raw_fd()))
    }
}
