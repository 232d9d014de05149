//! The crash model: a deterministic disk in memory, with fault injection.

mod content;
mod handles;
mod queue;
mod state;

use std::ops::Range;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use self::handles::MemoryDirectory;
pub use self::queue::{MemoryQueue, StagedRequest, Step};
use self::state::State;
use crate::{ALIGNMENT, DirectoryHandle, IoCounts};

/// One step of an operation. A durable write is a `Write` and then a `FlushWrite`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum AccessKind {
    Read,
    Write,
    FlushWrite,
    Flush,
    Allocate,
    PunchHole,
    SetLength,
    Create,
    Rename,
    Remove,
    SyncDirectory,
}

impl AccessKind {
    /// Whether the step makes something durable, so that [`Fault::OmitFlush`] applies.
    pub fn is_flush(self) -> bool {
        matches!(self, Self::FlushWrite | Self::Flush | Self::SyncDirectory)
    }

    fn get_verb(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Write | Self::FlushWrite => "write",
            Self::Flush => "flush",
            Self::Allocate => "allocate space in",
            Self::PunchHole => "punch a hole in",
            Self::SetLength => "set the length of",
            Self::Create => "open",
            Self::Rename => "rename",
            Self::Remove => "remove",
            Self::SyncDirectory => "sync",
        }
    }
}

#[derive(Clone, Debug)]
pub struct Access<'a> {
    pub kind: AccessKind,
    /// The path of the file or directory from the disk's root, such as `shard-0/checkpoint`.
    pub path: &'a str,
    /// `0..u64::MAX` for a step that concerns a whole file or directory.
    pub range: Range<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Fails with `EIO`. A write has changed some of its sectors. The changes that a flush covered stay
    /// readable, but only some of them are durable, and no later flush makes the others so.
    Fail,
    /// A flush succeeds without effect. Other steps run normally.
    OmitFlush,
}

type FaultRule = Arc<dyn Fn(&Access) -> Option<Fault> + Send + Sync>;

/// A simulated disk. A clone refers to the same disk.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<State>>);

impl std::fmt::Debug for MemoryDisk {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("MemoryDisk")
    }
}

impl MemoryDisk {
    /// Returns an empty disk of unlimited capacity whose random choices follow from `seed`.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            random: SmallRng::seed_from_u64(seed),
            inodes: Default::default(),
            next_inode_number: 0,
            paths: Default::default(),
            durable_paths: Default::default(),
            unsynced: Vec::new(),
            change_count: 0,
            locks: Default::default(),
            boot_count: 0,
            capacity_bytes: None,
            is_full: false,
            reserves_whole_allocations: false,
            can_free_single_blocks: true,
            is_hung: false,
            should_fail_next_flush: false,
            remaining_operation_count: None,
            fault_rule: None,
            counts: IoCounts::default(),
        })))
    }

    /// Returns the root directory. The handle, and all that it opens, fail after the next power loss.
    pub fn open_root(&self) -> DirectoryHandle {
        Arc::new(MemoryDirectory::new_root(self.clone()))
    }

    /// Returns an independent, unlocked copy of the disk, with its unflushed changes and its faults.
    pub fn clone_disk(&self) -> Self {
        let mut state = self.0.lock().clone();
        state.locks.clear();
        state.inodes.values_mut().for_each(|inode| inode.open_handles = Weak::new());
        Self(Arc::new(Mutex::new(state)))
    }

    /// Restarts the random choices, so that copies of one disk lose different writes.
    pub fn set_seed(&self, seed: u64) {
        self.0.lock().random = SmallRng::seed_from_u64(seed);
    }

    /// Keeps a random subset of the unflushed sectors and directory changes, invalidates all handles and
    /// releases the locks.
    pub fn lose_power(&self) {
        self.0.lock().lose_power();
    }

    /// Inverts one bit in a nonzero page of a file whose path starts with `prefix`. Returns the path and
    /// the offset of the byte, or `None` if there is no such page.
    pub fn corrupt_random_bit(&self, prefix: &str) -> Option<(String, u64)> {
        let (path, offset, bit_index) = {
            let state = &mut *self.0.lock();
            let files = state.paths.iter().filter(|(path, _)| path.starts_with(prefix));
            let (path, number) = files.choose(&mut state.random)?;
            let page_offset = state.inodes[number].current.list_pages().choose(&mut state.random)?;
            let offset = page_offset + state.random.random_range(0..ALIGNMENT as u64);
            (path.clone(), offset, state.random.random_range(0..8))
        };
        self.corrupt_bit(&path, offset, bit_index);
        Some((path, offset))
    }

    /// Inverts bit `bit_index` of the byte at `offset` of the file at `path`, which must exist.
    pub fn corrupt_bit(&self, path: &str, offset: u64, bit_index: u8) {
        let state = &mut *self.0.lock();
        let inode = state.inodes.get_mut(&state.paths[path]).expect("a path refers to an inode");
        inode.current.invert_bit(offset, bit_index);
        inode.durable.invert_bit(offset, bit_index);
    }

    /// Makes a write or an allocation fail with `ENOSPC` if the files would exceed `capacity_bytes`.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.0.lock().capacity_bytes = capacity_bytes;
    }

    /// While `is_full`, whatever needs new space fails with `ENOSPC`, as if another program took it all.
    pub fn set_full(&self, is_full: bool) {
        self.0.lock().is_full = is_full;
    }

    /// Makes an allocation need free space also for the parts of its range that have space, as on XFS.
    pub fn reserve_whole_allocations(&self) {
        self.0.lock().reserves_whole_allocations = true;
    }

    /// Makes `Directory::can_free_single_blocks` return false, as on btrfs.
    pub fn deny_freeing_single_blocks(&self) {
        self.0.lock().can_free_single_blocks = false;
    }

    /// While `is_hung`, no queued request makes progress. Blocking calls are not affected.
    pub fn set_hung(&self, is_hung: bool) {
        self.0.lock().is_hung = is_hung;
    }

    /// Sets whether the next flush of a file, or durable write, gets [`Fault::Fail`].
    pub fn set_next_flush_failing(&self, should_fail: bool) {
        self.0.lock().should_fail_next_flush = should_fail;
    }

    /// Makes every step but a read, after the next `operation_count`, fail without effect. That stops the
    /// disk at an exact crash point. `None` removes the limit.
    pub fn set_operation_limit(&self, operation_count: Option<u64>) {
        self.0.lock().remaining_operation_count = operation_count;
    }

    /// Calls `rule` before each step, and injects the fault that it returns. It must not use the disk.
    pub fn set_fault_rule(&self, rule: impl Fn(&Access) -> Option<Fault> + Send + Sync + 'static) {
        self.0.lock().fault_rule = Some(Arc::new(rule));
    }

    /// Replaces the fault rule: reads of the byte at `offset` fail until it is written, as on a disk that remaps.
    pub fn set_bad_sector(&self, path: &str, offset: u64) {
        let (path, is_bad) = (path.to_owned(), std::sync::atomic::AtomicBool::new(true));
        self.set_fault_rule(move |access| {
            let order = std::sync::atomic::Ordering::Relaxed;
            let is_hit = access.path == path && access.range.contains(&offset);
            is_bad.fetch_and(!is_hit || access.kind != AccessKind::Write, order);
            (is_hit && access.kind == AccessKind::Read && is_bad.load(order)).then_some(Fault::Fail)
        });
    }

    pub fn clear_fault_rule(&self) {
        self.0.lock().fault_rule = None;
    }

    /// Returns the space of the files whose paths start with `prefix`, without their holes.
    pub fn get_allocated_bytes(&self, prefix: &str) -> u64 {
        let state = self.0.lock();
        let files = state.paths.iter().filter(|(path, _)| path.starts_with(prefix));
        files.map(|(_, number)| state.inodes[number].current.get_allocated_bytes()).sum()
    }

    pub fn get_counts(&self) -> IoCounts {
        self.0.lock().counts
    }
}
