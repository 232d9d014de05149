//! The blocks of one replica: a sparse file, and the changes that have not reached it yet.
//!
//! Metadata is a tree of three levels. The [`FileIndex`], in memory and in the checkpoint, says which
//! groups have summaries. A region's summary says which blocks have leaves. A leaf has the block's
//! stamp and checksum. Each level thus vouches for the next, and lost metadata reads as corrupt.
//!
//! A crash leaves any mixture of old and new sectors, but only for blocks whose changes the log
//! replays. Entries are checked one by one and never span sectors, so their neighbours are unharmed.

mod bypass;
mod changes;
mod cursor;
mod file;
mod index;
mod layout;
mod reader;
mod writer;

pub(crate) use bypass::{UsedBlocks, read_extents, write_extents};
pub(crate) use changes::{Change, ChangeMap};
pub(crate) use file::{FILE_PREFIX, ReplicaFile};
pub(crate) use index::FileIndex;
pub(crate) use reader::Snapshot;
pub(crate) use writer::{DirtyRanges, prefetch_metadata, write_changes};
