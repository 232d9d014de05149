//! Asynchronous direct disk I/O.
//!
//! A state machine emits [`Request`]s and takes [`Completion`]s. An [`IoQueue`] runs them, on a real
//! directory or on the crash model. Start-up code calls [`Directory`] and [`File`], which block.
//!
//! What a caller may assume, and the crash model enforces:
//!
//! - Requests that are in flight together take effect and complete in any order.
//! - A read returns the data of every write that completed before the read was submitted. A read or a
//!   write that overlaps a write in flight may mix their sectors.
//! - A power loss keeps any subset of the 512-byte sectors that were written but not yet made durable, and
//!   any subset of the allocations, punched holes, length changes and directory changes likewise.
//! - [`Operation::Flush`] makes durable the changes to its file that completed before it was submitted.
//!   A durable write covers only its own range.
//! - After a failed write or flush, the sectors that it covered hold old or new data, and a later flush
//!   does not make them durable.

mod buffer;
mod counts;
mod directory;
mod error;
mod linux;
mod memory;
mod operation;
mod queue;

pub use buffer::{ALIGNMENT, Buffer, BufferPool, is_aligned};
pub use counts::IoCounts;
pub use directory::{Directory, DirectoryHandle, DirectoryLock, File, FileHandle, OpenMode, Space};
pub use linux::{
    Backend, DiskQueue, DurableWriteMethod, LocalSubmitter, RealDirectory, disable_copy_on_write,
    limit_pool_size, mark_thread_as_io_flusher,
};
pub use memory::{Access, AccessKind, Fault, MemoryDisk, MemoryQueue, StagedRequest, Step};
pub use operation::{Completion, Operation, Output, Priority, Request, WriteData};
pub use queue::IoQueue;
