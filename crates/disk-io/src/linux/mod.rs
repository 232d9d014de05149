//! Files and queues on Linux.

mod directory;
mod file;
mod local_submitter;
mod queue;
mod ring;
mod submitter;
mod workers;

pub use directory::{RealDirectory, disable_copy_on_write};
pub use local_submitter::LocalSubmitter;
pub use queue::{Backend, DiskQueue};
pub use ring::DurableWriteMethod;
pub use workers::limit_pool_size;

/// Tells Linux that the calling thread, and the threads that it starts later, serve a block device. Their
/// allocations then never wait for I/O, which could be I/O to a volume that this node serves. Fails
/// without `CAP_SYS_RESOURCE`.
pub fn mark_thread_as_io_flusher() -> std::io::Result<()> {
    Ok(rustix::process::configure_io_flusher_behavior(true)?)
}
