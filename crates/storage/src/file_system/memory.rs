//! A deterministic file system in memory, with fault injection.

use std::any::Any;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::sparse::{SparseContent, split_into_pages};
use super::{File, FileSystem, OpenOptions, PAGE_SIZE};

const SECTOR_SIZE: usize = 512;
/// The limit of ext4.
const MAX_FILE_BYTES: u64 = 16 << 40;

#[derive(Clone)]
enum FileOperation {
    Write { data: Bytes, offset: u64 },
    PunchHole(Range<u64>),
}

#[derive(Clone, Default)]
struct Inode {
    current: SparseContent,
    durable: SparseContent,
    unsynced: Vec<FileOperation>,
    /// Reported once, by the next sync or wait for writeback.
    has_writeback_error: bool,
}

/// Atomically removes one name and links another to an inode number.
#[derive(Clone)]
struct DirectoryOperation {
    removed: Option<String>,
    added: Option<(String, u64)>,
}

impl DirectoryOperation {
    fn apply_to(self, names: &mut BTreeMap<String, u64>) {
        if let Some(name) = self.removed {
            names.remove(&name);
        }
        names.extend(self.added);
    }
}

#[derive(Clone)]
struct State {
    random: SmallRng,
    inodes: BTreeMap<u64, Inode>,
    next_inode_number: u64,
    names: BTreeMap<String, u64>,
    durable_names: BTreeMap<String, u64>,
    unsynced: Vec<DirectoryOperation>,
    directory_lock: Weak<()>,
    /// Files opened before a power loss are unusable after it.
    boot_count: u64,
    is_full: bool,
    should_fail_sync: bool,
    remaining_operation_count: Option<u64>,
}

impl State {
    fn count_operation(&mut self) -> io::Result<()> {
        match &mut self.remaining_operation_count {
            Some(0) => return Err(io::Error::from_raw_os_error(libc::EIO)),
            Some(count) => *count -= 1,
            None => {}
        }
        Ok(())
    }

    fn change_directory(&mut self, operation: DirectoryOperation) -> io::Result<()> {
        self.count_operation()?;
        self.unsynced.push(operation.clone());
        operation.apply_to(&mut self.names);
        Ok(())
    }

    fn find_inode_number(&self, name: &str) -> io::Result<u64> {
        self.names.get(name).copied().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn remove_unlinked_inodes(&mut self) {
        self.inodes.retain(|number, _| self.names.values().any(|linked| linked == number));
    }
}

/// A simulated disk with one directory. A clone refers to the same disk.
#[derive(Clone)]
pub struct MemoryFileSystem(Arc<Mutex<State>>);

impl MemoryFileSystem {
    /// Returns an empty disk whose random choices follow from `seed`.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            random: SmallRng::seed_from_u64(seed),
            inodes: BTreeMap::new(),
            next_inode_number: 0,
            names: BTreeMap::new(),
            durable_names: BTreeMap::new(),
            unsynced: Vec::new(),
            directory_lock: Weak::new(),
            boot_count: 0,
            is_full: false,
            should_fail_sync: false,
            remaining_operation_count: None,
        })))
    }

    /// Returns an independent, unlocked copy of the disk, unsynced writes included.
    pub fn clone_disk(&self) -> Self {
        Self(Arc::new(Mutex::new(State { directory_lock: Weak::new(), ..self.0.lock().clone() })))
    }

    /// Keeps a random subset of the unsynced sectors and directory operations, invalidates open files
    /// and releases the directory lock.
    pub fn lose_power(&self) {
        let state = &mut *self.0.lock();
        let random = &mut state.random;
        let keep_probability = [0.0, 0.5, 0.9, 1.0][random.random_range(0..4)];
        for operation in state.unsynced.drain(..).filter(|_| random.random_bool(keep_probability)) {
            operation.apply_to(&mut state.durable_names);
        }
        state.names = state.durable_names.clone();
        for inode in state.inodes.values_mut() {
            for operation in inode.unsynced.drain(..) {
                let probability = if random.random() { keep_probability } else { keep_probability.round() };
                apply_partially(&mut inode.durable, &operation, || random.random_bool(probability));
            }
            inode.current = inode.durable.clone();
        }
        state.remove_unlinked_inodes();
        state.boot_count += 1;
        state.directory_lock = Weak::new();
    }

    /// Inverts one bit of an allocated page of a file whose name starts with `prefix`. Returns the
    /// file's name, or `None` if there is no such page.
    pub fn corrupt_random_bit(&self, prefix: &str) -> Option<String> {
        let state = &mut *self.0.lock();
        let (name, number) =
            state.names.iter().filter(|(name, _)| name.starts_with(prefix)).choose(&mut state.random)?;
        let inode = state.inodes.get_mut(number)?;
        let page_index = *inode.current.pages.keys().choose(&mut state.random)?;
        let bit_index = state.random.random_range(0..PAGE_SIZE * 8);
        for content in [&mut inode.current, &mut inode.durable] {
            if let Some(page) = content.pages.get_mut(&page_index) {
                Arc::make_mut(page)[bit_index / 8] ^= 1 << (bit_index % 8);
            }
        }
        Some(name.clone())
    }

    /// While `is_full`, a write that needs a new page fails with `ENOSPC`.
    pub fn set_full(&self, is_full: bool) {
        self.0.lock().is_full = is_full;
    }

    /// Makes the next file sync fail as on Linux: its writes stay readable but never become durable.
    pub fn fail_next_sync(&self) {
        self.0.lock().should_fail_sync = true;
    }

    /// Fails a background writeback of the files whose names start with `prefix`, and evicts their
    /// pages, so that their unsynced writes are gone.
    pub fn fail_writeback(&self, prefix: &str) {
        let state = &mut *self.0.lock();
        for (_, number) in state.names.iter().filter(|(name, _)| name.starts_with(prefix)) {
            let inode = state.inodes.get_mut(number).expect("a name refers to an inode");
            inode.has_writeback_error |= !std::mem::take(&mut inode.unsynced).is_empty();
            inode.current = inode.durable.clone();
        }
    }

    /// Undoes `fail_next_sync` if no sync has failed yet.
    pub fn cancel_sync_failure(&self) {
        self.0.lock().should_fail_sync = false;
    }

    /// Makes every modification after the next `operation_count` fail without effect, which stops the
    /// disk at an exact crash point. `None` removes the limit.
    pub fn set_operation_limit(&self, operation_count: Option<u64>) {
        self.0.lock().remaining_operation_count = operation_count;
    }

    /// Returns the space of the files whose names start with `prefix`, without their holes.
    pub fn get_allocated_bytes(&self, prefix: &str) -> u64 {
        let state = self.0.lock();
        let files = state.names.iter().filter(|(name, _)| name.starts_with(prefix));
        files.map(|(_, number)| (state.inodes[number].current.pages.len() * PAGE_SIZE) as u64).sum()
    }
}

/// Applies `operation` to the sectors or pages for which `should_apply` returns true.
fn apply_partially(
    content: &mut SparseContent,
    operation: &FileOperation,
    mut should_apply: impl FnMut() -> bool,
) {
    match operation {
        FileOperation::PunchHole(range) => content.remove_pages(range, should_apply),
        FileOperation::Write { data, offset } => {
            let mut start = 0;
            while start < data.len() {
                let position = offset + start as u64;
                let end = data.len().min(start + SECTOR_SIZE - position as usize % SECTOR_SIZE);
                if should_apply() {
                    content.write_at(&data[start..end], position);
                }
                start = end;
            }
        }
    }
}

impl FileOperation {
    /// Returns the part of the operation within `range`.
    fn clip_to(&self, range: Range<u64>) -> Option<Self> {
        let clip = |start: u64, end: u64| {
            Some(start.max(range.start)..end.min(range.end)).filter(|part| !part.is_empty())
        };
        match self {
            Self::PunchHole(hole) => clip(hole.start, hole.end).map(Self::PunchHole),
            Self::Write { data, offset } => {
                clip(*offset, offset + data.len() as u64).map(|part| Self::Write {
                    data: data.slice((part.start - offset) as usize..(part.end - offset) as usize),
                    offset: part.start,
                })
            }
        }
    }

    fn apply_to(&self, content: &mut SparseContent) {
        match self {
            Self::Write { data, offset } => content.write_at(data, *offset),
            Self::PunchHole(range) => content.remove_pages(range, || true),
        }
    }
}

impl FileSystem for MemoryFileSystem {
    fn lock_directory(&self) -> io::Result<Box<dyn Any + Send + Sync>> {
        let mut state = self.0.lock();
        if state.directory_lock.strong_count() > 0 {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let lock = Arc::new(());
        state.directory_lock = Arc::downgrade(&lock);
        Ok(Box::new(lock))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().names.keys().cloned().collect())
    }

    fn open_file(&self, name: &str, options: OpenOptions) -> io::Result<Arc<dyn File>> {
        let mut state = self.0.lock();
        if options.should_create && !state.names.contains_key(name) {
            let number = state.next_inode_number;
            state.change_directory(DirectoryOperation {
                removed: None,
                added: Some((name.to_owned(), number)),
            })?;
            state.next_inode_number += 1;
            state.inodes.insert(number, Inode::default());
        }
        let inode_number = state.find_inode_number(name)?;
        Ok(Arc::new(MemoryFile { disk: self.clone(), inode_number, boot_count: state.boot_count }))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        let added = Some((to.to_owned(), state.find_inode_number(from)?));
        state.change_directory(DirectoryOperation { removed: Some(from.to_owned()), added })
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.find_inode_number(name)?;
        state.change_directory(DirectoryOperation { removed: Some(name.to_owned()), added: None })
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = self.0.lock();
        state.count_operation()?;
        state.unsynced.clear();
        state.durable_names = state.names.clone();
        state.remove_unlinked_inodes();
        Ok(())
    }

    fn generate_salt(&self) -> u64 {
        self.0.lock().random.random()
    }
}

struct MemoryFile {
    disk: MemoryFileSystem,
    inode_number: u64,
    boot_count: u64,
}

impl MemoryFile {
    fn lock_state(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.disk.0.lock();
        if state.boot_count != self.boot_count || !state.inodes.contains_key(&self.inode_number) {
            return Err(io::Error::from_raw_os_error(libc::ESTALE));
        }
        Ok(state)
    }

    fn get_inode<'a>(&self, state: &'a mut State) -> &'a mut Inode {
        state.inodes.get_mut(&self.inode_number).expect("lock_state checked that the inode exists")
    }

    fn sync_range(&self, range: Range<u64>) -> io::Result<()> {
        let mut state = self.lock_state()?;
        state.count_operation()?;
        let should_fail = std::mem::take(&mut state.should_fail_sync);
        let inode = self.get_inode(&mut state);
        let mut operations = Vec::new();
        for operation in std::mem::take(&mut inode.unsynced) {
            operations.extend(operation.clip_to(range.clone()));
            let remainders = [0..range.start, range.end..u64::MAX];
            inode.unsynced.extend(remainders.into_iter().filter_map(|range| operation.clip_to(range)));
        }
        if should_fail || std::mem::take(&mut inode.has_writeback_error) {
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }
        operations.iter().for_each(|operation| operation.apply_to(&mut inode.durable));
        Ok(())
    }

    fn modify_content(&self, state: &mut State, operation: FileOperation) -> io::Result<()> {
        state.count_operation()?;
        let inode = self.get_inode(state);
        operation.apply_to(&mut inode.current);
        inode.unsynced.push(operation);
        Ok(())
    }
}

impl File for MemoryFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.lock_state()?.inodes[&self.inode_number].current.length)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.lock_state()?.inodes[&self.inode_number].current.read_at(buffer, offset);
        Ok(())
    }

    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if self.lock_state()?.random.random_ratio(1, 4) {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        self.read_at(buffer, offset)
    }

    fn write_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        let mut state = self.lock_state()?;
        if offset.saturating_add(data.len() as u64) > MAX_FILE_BYTES {
            return Err(io::Error::from_raw_os_error(libc::EFBIG));
        }
        let pages = &state.inodes[&self.inode_number].current.pages;
        if state.is_full
            && split_into_pages(offset, data.len()).any(|(index, ..)| !pages.contains_key(&index))
        {
            return Err(io::Error::from_raw_os_error(libc::ENOSPC));
        }
        self.modify_content(&mut state, FileOperation::Write { data: Bytes::copy_from_slice(data), offset })
    }

    fn write_durably_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.write_at(data, offset)?;
        self.sync_range(offset..offset + data.len() as u64)
    }

    fn punch_hole(&self, range: Range<u64>) -> io::Result<()> {
        self.modify_content(&mut *self.lock_state()?, FileOperation::PunchHole(range))
    }

    fn start_writeback(&self, _range: Range<u64>) -> io::Result<()> {
        Ok(())
    }

    fn wait_for_writeback(&self, _range: Range<u64>) -> io::Result<()> {
        let Ok(mut state) = self.lock_state() else { return Ok(()) };
        match std::mem::take(&mut self.get_inode(&mut state).has_writeback_error) {
            true => Err(io::Error::from_raw_os_error(libc::EIO)),
            false => Ok(()),
        }
    }

    fn sync_data(&self) -> io::Result<()> {
        self.sync_range(0..u64::MAX)
    }
}
