//! What a simulated disk holds, in its volatile cache and durably.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Weak;

use rand::Rng;
use rand::rngs::SmallRng;

use super::content::{Change, Content};
use super::{Access, AccessKind, Fault, FaultRule};
use crate::IoCounts;
use crate::error::add_context;

#[derive(Clone, Default)]
pub(super) struct Inode {
    pub current: Content,
    pub durable: Content,
    /// The changes from `durable` to `current`, each with its number, ascending.
    pub unflushed: Vec<(u64, Change)>,
    /// Alive while the file is open, which keeps the space of a removed file.
    pub open_handles: Weak<()>,
}

impl Inode {
    /// Removes the unflushed changes within `range` whose numbers are at most `last_number`.
    pub fn take_unflushed(&mut self, range: Range<u64>, last_number: u64) -> Vec<Change> {
        // A file system commits a change of the length no later than a write that depends on it.
        let length_change_number = self
            .unflushed
            .iter()
            .rfind(|(number, change)| *number <= last_number && matches!(change, Change::SetLength(_)))
            .map(|(number, _)| *number);
        let mut taken = Vec::new();
        for (number, change) in std::mem::take(&mut self.unflushed) {
            if number > last_number {
                self.unflushed.push((number, change));
            } else if Some(number) <= length_change_number {
                taken.push(change);
            } else {
                taken.extend(change.clip_to(range.clone()));
                let remainders = [0..range.start, range.end..u64::MAX].map(|range| change.clip_to(range));
                self.unflushed.extend(remainders.into_iter().flatten().map(|change| (number, change)));
            }
        }
        taken
    }
}

/// Atomically removes one path and links another to an inode number.
#[derive(Clone)]
pub(super) struct DirectoryChange {
    pub directory: String,
    pub removed: Option<String>,
    pub added: Option<(String, u64)>,
}

impl DirectoryChange {
    pub fn apply_to(&self, paths: &mut BTreeMap<String, u64>) {
        if let Some(path) = &self.removed {
            paths.remove(path);
        }
        paths.extend(self.added.clone());
    }
}

#[derive(Clone)]
pub(super) struct State {
    pub random: SmallRng,
    pub inodes: BTreeMap<u64, Inode>,
    pub next_inode_number: u64,
    pub paths: BTreeMap<String, u64>,
    pub durable_paths: BTreeMap<String, u64>,
    pub unsynced: Vec<(u64, DirectoryChange)>,
    /// Numbers the changes to files and directories, so that a flush knows which came before it.
    pub change_count: u64,
    pub locks: BTreeMap<String, Weak<()>>,
    /// Handles from before a power loss are unusable after it.
    pub boot_count: u64,
    pub capacity_bytes: Option<u64>,
    pub is_full: bool,
    pub reserves_whole_allocations: bool,
    pub can_free_single_blocks: bool,
    pub is_hung: bool,
    pub should_fail_next_flush: bool,
    pub remaining_operation_count: Option<u64>,
    pub fault_rule: Option<FaultRule>,
    pub counts: IoCounts,
}

pub(super) fn create_error(access: &Access, code: i32) -> io::Error {
    add_context(access.kind.get_verb(), access.path)(io::Error::from_raw_os_error(code))
}

impl State {
    /// Counts `access`, and returns the fault to inject. An error means that the access has no effect.
    pub fn begin_access(&mut self, access: &Access) -> io::Result<Option<Fault>> {
        if access.kind != AccessKind::Read {
            match &mut self.remaining_operation_count {
                Some(0) => return Err(create_error(access, libc::EIO)),
                Some(count) => *count -= 1,
                None => {}
            }
        }
        let is_file_flush = matches!(access.kind, AccessKind::Flush | AccessKind::FlushWrite);
        match access.kind {
            AccessKind::Read => self.counts.add_read(access.range.end - access.range.start),
            AccessKind::Write => self.counts.add_write(access.range.end - access.range.start),
            _ => self.counts.flush_count += u64::from(is_file_flush),
        }
        if is_file_flush && std::mem::take(&mut self.should_fail_next_flush) {
            return Ok(Some(Fault::Fail));
        }
        Ok(self.fault_rule.as_ref().and_then(|rule| rule(access)))
    }

    pub fn get_used_bytes(&self) -> u64 {
        let is_present = |number, inode: &Inode| {
            inode.open_handles.strong_count() > 0 || self.paths.values().any(|linked| linked == number)
        };
        let inodes = self.inodes.iter().filter(|(number, inode)| is_present(*number, inode));
        inodes.map(|(_, inode)| inode.current.get_allocated_bytes()).sum()
    }

    pub fn get_available_bytes(&self) -> Option<u64> {
        if self.is_full {
            return Some(0);
        }
        self.capacity_bytes.map(|capacity_bytes| capacity_bytes.saturating_sub(self.get_used_bytes()))
    }

    pub fn remove_unreferenced_inodes(&mut self) {
        self.inodes.retain(|number, inode| {
            let added = self.unsynced.iter().filter_map(|(_, change)| Some(&change.added.as_ref()?.1));
            inode.open_handles.strong_count() > 0
                || self.durable_paths.values().chain(added).any(|linked| linked == number)
        });
    }

    /// Returns the probability with which each unflushed change survives one power loss or failure.
    pub fn choose_survival_probability(&mut self) -> f64 {
        [0.0, 0.5, 0.9, 1.0][self.random.random_range(0..4)]
    }

    pub fn lose_power(&mut self) {
        let probability = self.choose_survival_probability();
        for (_, change) in self.unsynced.drain(..).filter(|_| self.random.random_bool(probability)) {
            change.apply_to(&mut self.durable_paths);
        }
        self.paths = self.durable_paths.clone();
        // Files also differ as a whole, so that one keeps every change while another loses all.
        let is_per_file = self.random.random::<bool>();
        for inode_number in self.inodes.keys().copied().collect::<Vec<_>>() {
            let probability = if is_per_file { self.choose_survival_probability() } else { probability };
            let inode = self.inodes.get_mut(&inode_number).expect("the number is a key");
            for (_, change) in inode.unflushed.drain(..) {
                apply_randomly(&mut inode.durable, &change, probability, &mut self.random);
            }
            inode.current = inode.durable.clone();
            inode.open_handles = Weak::new();
        }
        self.remove_unreferenced_inodes();
        self.boot_count += 1;
        self.locks.clear();
    }
}

/// Keeps, drops or tears `change`.
pub(super) fn apply_randomly(
    content: &mut Content,
    change: &Change,
    probability: f64,
    random: &mut SmallRng,
) {
    if random.random() {
        content.apply_partially(change, || random.random_bool(probability));
    } else if random.random_bool(probability) {
        content.apply(change);
    }
}
