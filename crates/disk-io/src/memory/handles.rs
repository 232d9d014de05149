//! The directories and files of a simulated disk.

use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::MutexGuard;
use rand::Rng;

use super::content::Change;
use super::state::{DirectoryChange, Inode, State, apply_randomly, create_error};
use super::{Access, AccessKind, Fault, MemoryDisk};
use crate::buffer::assert_aligned;
use crate::error::add_context;
use crate::{Directory, DirectoryHandle, DirectoryLock, File, FileHandle, OpenMode, Space};

/// The limit of ext4.
const MAX_FILE_BYTES: u64 = 16 << 40;
/// The size that a disk of unlimited capacity reports.
const UNLIMITED_BYTES: u64 = 1 << 60;
pub(super) const WHOLE_RANGE: Range<u64> = 0..u64::MAX;

/// A path on the disk, valid until the next power loss.
#[derive(Debug)]
struct Location {
    disk: MemoryDisk,
    boot_count: u64,
    path: String,
}

impl Location {
    fn lock_state(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.disk.0.lock();
        if state.boot_count != self.boot_count {
            return Err(add_context("use", &self.path)(io::Error::from_raw_os_error(libc::ESTALE)));
        }
        Ok(state)
    }

    fn join(&self, suffix: &str) -> Self {
        Self { disk: self.disk.clone(), boot_count: self.boot_count, path: format!("{}{suffix}", self.path) }
    }
}

/// The directory's path is empty or ends with a slash.
#[derive(Debug)]
pub(super) struct MemoryDirectory(Location);

impl MemoryDirectory {
    pub fn new_root(disk: MemoryDisk) -> Self {
        let boot_count = disk.0.lock().boot_count;
        Self(Location { disk, boot_count, path: String::new() })
    }

    fn find_inode_number(state: &State, kind: AccessKind, path: &str) -> io::Result<u64> {
        let access = Access { kind, path, range: WHOLE_RANGE };
        state.paths.get(path).copied().ok_or_else(|| create_error(&access, libc::ENOENT))
    }

    fn change_entries(
        &self,
        state: &mut State,
        kind: AccessKind,
        removed: Option<String>,
        added: Option<(String, u64)>,
    ) -> io::Result<()> {
        let path = added.as_ref().map(|(path, _)| path).or(removed.as_ref()).expect("a change has a path");
        let access = Access { kind, path, range: WHOLE_RANGE };
        if state.begin_access(&access)? == Some(Fault::Fail) {
            return Err(create_error(&access, libc::EIO));
        }
        let change = DirectoryChange { directory: self.0.path.clone(), removed, added };
        change.apply_to(&mut state.paths);
        state.change_count += 1;
        state.unsynced.push((state.change_count, change));
        Ok(())
    }

    /// Makes the changes whose numbers are at most `last_number` durable.
    pub fn sync_through(&self, last_number: u64) -> io::Result<()> {
        let state = &mut *self.0.lock_state()?;
        let access = Access { kind: AccessKind::SyncDirectory, path: &self.0.path, range: WHOLE_RANGE };
        match state.begin_access(&access)? {
            Some(Fault::Fail) => return Err(create_error(&access, libc::EIO)),
            Some(Fault::OmitFlush) => return Ok(()),
            None => {}
        }
        let changes = state
            .unsynced
            .extract_if(.., |(number, change)| *number <= last_number && change.directory == self.0.path);
        changes.for_each(|(_, change)| change.apply_to(&mut state.durable_paths));
        state.remove_unreferenced_inodes();
        Ok(())
    }
}

impl Directory for MemoryDirectory {
    fn lock(&self) -> io::Result<DirectoryLock> {
        let mut state = self.0.lock_state()?;
        let holder = state.locks.entry(self.0.path.clone()).or_default();
        if holder.strong_count() > 0 {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let lock = Arc::new(());
        *holder = Arc::downgrade(&lock);
        Ok(Box::new(lock))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let state = self.0.lock_state()?;
        let names = state.paths.keys().filter_map(|path| path.strip_prefix(&self.0.path));
        Ok(names.filter(|name| !name.contains('/')).map(str::to_owned).collect())
    }

    fn open_subdirectory(&self, name: &str) -> io::Result<DirectoryHandle> {
        Ok(Arc::new(Self(self.0.join(&format!("{name}/")))))
    }

    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<FileHandle> {
        let state = &mut *self.0.lock_state()?;
        let location = self.0.join(name);
        if mode == OpenMode::CreateIfMissing && !state.paths.contains_key(&location.path) {
            let number = state.next_inode_number;
            self.change_entries(state, AccessKind::Create, None, Some((location.path.clone(), number)))?;
            state.next_inode_number += 1;
            state.inodes.insert(number, Inode::default());
        }
        let inode_number = Self::find_inode_number(state, AccessKind::Create, &location.path)?;
        let inode = state.inodes.get_mut(&inode_number).expect("a path refers to an inode");
        let open_handle = inode.open_handles.upgrade().unwrap_or_default();
        inode.open_handles = Arc::downgrade(&open_handle);
        Ok(Arc::new(MemoryFile { location, name: name.to_owned(), inode_number, _open_handle: open_handle }))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let state = &mut *self.0.lock_state()?;
        let (from, to) = (self.0.join(from).path, self.0.join(to).path);
        let number = Self::find_inode_number(state, AccessKind::Rename, &from)?;
        self.change_entries(state, AccessKind::Rename, Some(from), Some((to, number)))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let state = &mut *self.0.lock_state()?;
        let path = self.0.join(name).path;
        Self::find_inode_number(state, AccessKind::Remove, &path)?;
        self.change_entries(state, AccessKind::Remove, Some(path), None)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_through(u64::MAX)
    }

    fn get_space(&self) -> io::Result<Space> {
        let state = self.0.lock_state()?;
        Ok(Space {
            total_bytes: state.capacity_bytes.unwrap_or(UNLIMITED_BYTES),
            available_bytes: state.get_available_bytes().unwrap_or(UNLIMITED_BYTES),
        })
    }

    fn can_free_single_blocks(&self) -> bool {
        self.0.disk.0.lock().can_free_single_blocks
    }

    fn generate_salt(&self) -> u64 {
        self.0.disk.0.lock().random.random()
    }
}

#[derive(Debug)]
pub(super) struct MemoryFile {
    location: Location,
    name: String,
    inode_number: u64,
    _open_handle: Arc<()>,
}

impl MemoryFile {
    fn describe_access(&self, kind: AccessKind, range: Range<u64>) -> Access<'_> {
        Access { kind, path: &self.location.path, range }
    }

    /// Returns the number of the change.
    fn apply_change(&self, kind: AccessKind, change: Change) -> io::Result<u64> {
        let state = &mut *self.location.lock_state()?;
        let access = self.describe_access(kind, change.get_range());
        let fault = state.begin_access(&access)?;
        let required_bytes = match &change {
            Change::Allocate(range) if state.reserves_whole_allocations => range.end - range.start,
            change => state.inodes[&self.inode_number].current.get_required_bytes(change),
        };
        if required_bytes > 0 && access.range.end > MAX_FILE_BYTES {
            return Err(create_error(&access, libc::EFBIG));
        }
        if required_bytes > 0 && state.get_available_bytes().is_some_and(|bytes| bytes < required_bytes) {
            return Err(create_error(&access, libc::ENOSPC));
        }
        let inode = state.inodes.get_mut(&self.inode_number).expect("an open file has an inode");
        if fault == Some(Fault::Fail) {
            if kind == AccessKind::Write {
                let mut same_random = state.random.clone();
                apply_randomly(&mut inode.current, &change, 0.5, &mut state.random);
                apply_randomly(&mut inode.durable, &change, 0.5, &mut same_random);
            }
            return Err(create_error(&access, libc::EIO));
        }
        inode.current.apply(&change);
        state.change_count += 1;
        inode.unflushed.push((state.change_count, change));
        Ok(state.change_count)
    }

    /// Writes without a flush. Returns the range and the number of the change.
    pub fn write_to_cache(&self, data: &[Bytes], offset: u64) -> io::Result<(Range<u64>, u64)> {
        assert_aligned(offset, data.iter().map(|part| &part[..]));
        let change = Change::Write { offset, data: data.concat().into() };
        Ok((change.get_range(), self.apply_change(AccessKind::Write, change)?))
    }

    /// Makes the changes within `range` whose numbers are at most `last_number` durable.
    pub fn flush_through(&self, kind: AccessKind, range: Range<u64>, last_number: u64) -> io::Result<()> {
        let state = &mut *self.location.lock_state()?;
        let access = self.describe_access(kind, range.clone());
        let fault = state.begin_access(&access)?;
        if fault == Some(Fault::OmitFlush) {
            return Ok(());
        }
        let failure_probability = fault.map(|_| state.choose_survival_probability());
        let inode = state.inodes.get_mut(&self.inode_number).expect("an open file has an inode");
        for change in inode.take_unflushed(range, last_number) {
            match failure_probability {
                Some(probability) => {
                    apply_randomly(&mut inode.durable, &change, probability, &mut state.random)
                }
                None => inode.durable.apply(&change),
            }
        }
        fault.map_or(Ok(()), |_| Err(create_error(&access, libc::EIO)))
    }
}

impl File for MemoryFile {
    fn get_name(&self) -> &str {
        &self.name
    }

    fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.location.lock_state()?.inodes[&self.inode_number].current.length)
    }

    fn get_allocated_bytes(&self) -> io::Result<u64> {
        Ok(self.location.lock_state()?.inodes[&self.inode_number].current.get_allocated_bytes())
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        assert_aligned(offset, [&*buffer]);
        let mut state = self.location.lock_state()?;
        let access = self.describe_access(AccessKind::Read, offset..offset + buffer.len() as u64);
        if state.begin_access(&access)? == Some(Fault::Fail) {
            return Err(create_error(&access, libc::EIO));
        }
        state.inodes[&self.inode_number].current.read_at(buffer, offset);
        Ok(())
    }

    fn write_at(&self, data: &[Bytes], offset: u64) -> io::Result<()> {
        self.write_to_cache(data, offset).map(drop)
    }

    fn write_durably_at(&self, data: &[Bytes], offset: u64) -> io::Result<()> {
        let (range, number) = self.write_to_cache(data, offset)?;
        self.flush_through(AccessKind::FlushWrite, range, number)
    }

    fn flush(&self) -> io::Result<()> {
        self.flush_through(AccessKind::Flush, WHOLE_RANGE, u64::MAX)
    }

    fn allocate(&self, range: Range<u64>) -> io::Result<()> {
        assert_aligned(range.start | range.end, []);
        self.apply_change(AccessKind::Allocate, Change::Allocate(range)).map(drop)
    }

    fn punch_hole(&self, range: Range<u64>) -> io::Result<()> {
        assert_aligned(range.start | range.end, []);
        self.apply_change(AccessKind::PunchHole, Change::PunchHole(range)).map(drop)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.apply_change(AccessKind::SetLength, Change::SetLength(length)).map(drop)
    }
}
