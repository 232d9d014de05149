//! Blocks and pages by address: loading them, allocating them and writing them back.
//!
//! A block that writeback has assigned to an address is readable here at once, before its write completes.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};
use voldrain_disk_io::{Buffer, Operation, Output, WriteData};
use voldrain_types::{BLOCK_SIZE, ReplicaId};

use crate::active_reads::ActiveReads;
use crate::allocator::Allocator;
use crate::cache::{Cache, PageKind};
use crate::containers::Containers;
use crate::depth::Depth;
use crate::format::checksum::{Integrity, check_metadata, compute_metadata_checksum};
use crate::format::pages::PagePointer;
use crate::format::{Address, BLOCK_BYTES, get_length};
use crate::io::{Io, Lane, Purpose};
use crate::read_retry::{IMMEDIATE_READ_ATTEMPTS, MAX_READ_ATTEMPTS};

/// New pages, and new blocks in short runs, are collected into writes of this many blocks.
const BATCH_BLOCKS: u64 = 32;
/// The most blocks that the two open batches hold without using them.
pub const MAX_BATCHED_BLOCKS: u64 = 2 * BATCH_BLOCKS;
const MAX_WRITE_BLOCKS: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageKey {
    pub kind: PageKind,
    pub pointer: PagePointer,
}

/// The task that waits for a page.
#[derive(Clone, Copy, Debug)]
pub enum Waiter {
    Query(u64),
    WritebackStep(u64),
    Reclaim,
    Relocation,
    LeakCollector,
    Admission(ReplicaId),
}

/// The pages that were loaded for one task. They stay available to it whatever the cache evicts.
#[derive(Default)]
pub struct Pins {
    /// `None` for a page that is unreadable.
    pages: FxHashMap<PagePointer, Option<Bytes>>,
    loading_count: usize,
    /// Whether a page is `None` because its read failed, so that it may be intact.
    pub has_read_error: bool,
    is_cache_bypassed: bool,
}

impl Pins {
    /// If `is_cache_bypassed`, the task reads even cached pages from the device.
    pub fn new(is_cache_bypassed: bool) -> Self {
        Self { is_cache_bypassed, ..Self::default() }
    }

    pub fn is_loading(&self) -> bool {
        self.loading_count > 0
    }

    pub fn has_missing_page(&self) -> bool {
        self.pages.values().any(Option::is_none)
    }

    pub fn add_page(&mut self, loaded: &LoadedPage) {
        self.pages.insert(loaded.pointer, loaded.page.clone());
        self.has_read_error |= loaded.read_error.is_some();
        self.loading_count = self.loading_count.saturating_sub(1);
    }
}

pub struct LoadedPage {
    pointer: PagePointer,
    page: Option<Bytes>,
    pub read_error: Option<String>,
}

impl LoadedPage {
    pub fn is_missing(&self) -> bool {
        self.page.is_none()
    }

    pub fn is_corrupt(&self) -> bool {
        self.is_missing() && self.read_error.is_none()
    }
}

struct PageLoad {
    kind: PageKind,
    waiters: SmallVec<[Waiter; 1]>,
}

/// Allocated addresses, of which those before `next_address` have been assigned.
#[derive(Default)]
struct Batch {
    addresses: Range<Address>,
    next_address: Address,
}

#[derive(Clone, Copy)]
enum BatchKind {
    Pages,
    Data,
}

pub struct Devices {
    pub io: Io,
    pub containers: Containers,
    pub allocator: Allocator,
    pub cache: Cache,
    pub active_reads: ActiveReads,
    pub corrected_page_count: u64,
    /// A host's read never joins a load that waits for the budget, so the lane is part of the key.
    page_loads: FxHashMap<(PagePointer, Lane), PageLoad>,
    unwritten: FxHashMap<Address, Bytes>,
    batches: [Batch; 2],
    queued_writes: VecDeque<Range<Address>>,
    write_count: usize,
    written_block_count: u64,
}

impl Devices {
    pub fn new(io: Io, containers: Containers, allocator: Allocator, cache: Cache) -> Self {
        Self {
            io,
            containers,
            allocator,
            cache,
            active_reads: ActiveReads::default(),
            corrected_page_count: 0,
            page_loads: FxHashMap::default(),
            unwritten: FxHashMap::default(),
            batches: Default::default(),
            queued_writes: VecDeque::new(),
            write_count: 0,
            written_block_count: 0,
        }
    }

    pub fn get_unwritten_block(&self, address: Address) -> Option<&Bytes> {
        self.unwritten.get(&address)
    }

    /// Returns the page, `None` if it is unreadable, or its key if it must be loaded first.
    pub fn find_page<'a>(
        &'a self,
        pins: &'a Pins,
        kind: PageKind,
        pointer: PagePointer,
    ) -> Result<Option<&'a Bytes>, PageKey> {
        let cached = self.cache.get_page(kind, pointer).filter(|_| !pins.is_cache_bypassed);
        if let Some(page) = cached.or_else(|| self.unwritten.get(&pointer.address)) {
            return Ok(Some(page));
        }
        match pins.pages.get(&pointer) {
            Some(page) => Ok(page.as_ref()),
            None if self.containers.is_block_lost(pointer.address) => Ok(None),
            None => Err(PageKey { kind, pointer }),
        }
    }

    pub fn load_page(&mut self, key: PageKey, lane: Lane, waiter: Waiter, pins: &mut Pins) {
        pins.loading_count += 1;
        if let Some(load) = self.page_loads.get_mut(&(key.pointer, lane)) {
            return load.waiters.push(waiter);
        }
        self.page_loads.insert((key.pointer, lane), PageLoad { kind: key.kind, waiters: smallvec![waiter] });
        self.read_page(key.pointer, lane, 1);
    }

    fn read_page(&mut self, pointer: PagePointer, lane: Lane, attempt_count: u32) {
        self.read_blocks(
            pointer.address..pointer.address + 1,
            lane,
            Purpose::Page { pointer, lane, attempt_count },
        );
    }

    /// `addresses` must lie in one intact container.
    pub fn read_blocks(&mut self, addresses: Range<Address>, lane: Lane, purpose: Purpose) {
        let (file, offset) = self.containers.locate_block(addresses.start).expect("the container is intact");
        let buffer = self.io.pool.allocate(get_length(&addresses) as usize * BLOCK_SIZE);
        self.active_reads.add_read(&addresses);
        let operation = Operation::Read { file, offset, buffer };
        match purpose {
            Purpose::Page { attempt_count, .. } if attempt_count > IMMEDIATE_READ_ATTEMPTS => {
                self.io.push_delayed_operation(lane, purpose, operation)
            }
            _ => self.io.push_operation(lane, purpose, operation),
        }
    }

    /// Returns the kind of the page that is being loaded, and a writeback step that waits for it.
    pub fn find_waiting_step(&self, pointer: PagePointer, lane: Lane) -> Option<(PageKind, u64)> {
        let load = self.page_loads.get(&(pointer, lane))?;
        load.waiters.iter().find_map(|waiter| match waiter {
            Waiter::WritebackStep(id) => Some((load.kind, *id)),
            _ => None,
        })
    }

    /// Returns the page, and the waiters for which the read is not repeated.
    pub fn finish_page_read(
        &mut self,
        pointer: PagePointer,
        lane: Lane,
        attempt_count: u32,
        result: io::Result<Output>,
    ) -> Option<(LoadedPage, SmallVec<[Waiter; 1]>)> {
        self.active_reads.remove_read(&(pointer.address..pointer.address + 1));
        let is_container_intact = self.containers.locate_block(pointer.address).is_some();
        let read_error = result.as_ref().err().filter(|_| is_container_intact).map(ToString::to_string);
        if read_error.is_some() && attempt_count < MAX_READ_ATTEMPTS {
            let load = self.page_loads.get_mut(&(pointer, lane))?;
            // Another replica can answer a query sooner than a delayed attempt.
            let (failed_waiters, remaining_waiters) = load.waiters.iter().copied().partition(|waiter| {
                attempt_count >= IMMEDIATE_READ_ATTEMPTS && matches!(waiter, Waiter::Query(_))
            });
            load.waiters = remaining_waiters;
            if load.waiters.is_empty() {
                self.page_loads.remove(&(pointer, lane));
            } else {
                self.read_page(pointer, lane, attempt_count + 1);
            }
            return Some((LoadedPage { pointer, page: None, read_error }, failed_waiters));
        }
        let load = self.page_loads.remove(&(pointer, lane))?;
        let page = result.ok().map(Output::into_data).and_then(|mut buffer| {
            let integrity = check_metadata(&mut buffer, pointer.checksum);
            self.corrected_page_count += u64::from(integrity == Integrity::Corrected);
            (integrity != Integrity::Corrupt).then(|| buffer.freeze())
        });
        // Writeback replaces the leaf that it loads.
        if let Some(page) = page.as_ref().filter(|_| lane != Lane::Writeback || load.kind == PageKind::Group)
        {
            self.cache.insert_page(load.kind, pointer, page);
        }
        Some((LoadedPage { pointer, page, read_error }, load.waiters))
    }

    /// Whether writeback can allocate `block_count` blocks now.
    pub fn can_allocate(&self, block_count: u64) -> bool {
        // An open batch has used at least one block. Its others are part of the margin that admission has left.
        let get_margin = |batch: &Batch| BATCH_BLOCKS - 1 - (batch.addresses.end - batch.next_address);
        self.allocator.get_free_block_count()
            >= block_count + self.batches.iter().map(get_margin).sum::<u64>()
    }

    fn add_to_batch(&mut self, kind: BatchKind, block: Bytes) -> Address {
        if self.batches[kind as usize].addresses.is_empty() {
            let addresses = self.allocator.allocate_run(BATCH_BLOCKS, 1).expect("`can_allocate` was checked");
            self.batches[kind as usize] = Batch { next_address: addresses.start, addresses };
        }
        let batch = &mut self.batches[kind as usize];
        let address = batch.next_address;
        batch.next_address += 1;
        let is_complete = batch.next_address == batch.addresses.end;
        self.insert_unwritten_block(address, block);
        if is_complete {
            self.close_batch(kind);
        }
        address
    }

    fn close_batch(&mut self, kind: BatchKind) {
        let Batch { addresses, next_address } = std::mem::take(&mut self.batches[kind as usize]);
        (addresses.start..next_address).for_each(|address| self.queue_write(address));
        if next_address < addresses.end {
            self.allocator.free_run(next_address..addresses.end);
        }
    }

    pub fn close_batches(&mut self) {
        self.close_batch(BatchKind::Pages);
        self.close_batch(BatchKind::Data);
    }

    pub fn write_page(&mut self, kind: PageKind, page: Buffer) -> PagePointer {
        let page = page.freeze();
        let checksum = compute_metadata_checksum(&page);
        let pointer = PagePointer { address: self.add_to_batch(BatchKind::Pages, page.clone()), checksum };
        self.cache.insert_page(kind, pointer, &page);
        pointer
    }

    /// Writes `blocks` to new addresses, which are consecutive where possible, and returns these.
    pub fn write_new_blocks(&mut self, blocks: Vec<Bytes>) -> Vec<Address> {
        let block_count = blocks.len() as u64;
        if block_count <= BATCH_BLOCKS / 4 {
            let batch = &self.batches[BatchKind::Data as usize];
            if batch.addresses.end - batch.next_address < block_count {
                self.close_batch(BatchKind::Data);
            }
            return blocks.into_iter().map(|block| self.add_to_batch(BatchKind::Data, block)).collect();
        }
        let mut addresses = Vec::with_capacity(blocks.len());
        while addresses.len() < blocks.len() {
            let run = self.allocator.allocate_run(block_count - addresses.len() as u64, BATCH_BLOCKS / 4);
            addresses.extend(run.expect("`can_allocate` was checked"));
        }
        addresses.iter().zip(blocks).for_each(|(address, block)| self.write_block(*address, block));
        addresses
    }

    pub fn write_block(&mut self, address: Address, block: Bytes) {
        self.insert_unwritten_block(address, block);
        self.queue_write(address);
    }

    fn insert_unwritten_block(&mut self, address: Address, block: Bytes) {
        assert!(
            self.unwritten.insert(address, block).is_none(),
            "address {address} has two writes in flight"
        );
    }

    fn queue_write(&mut self, address: Address) {
        match self.queued_writes.back_mut() {
            Some(last)
                if self.containers.is_continuation(last.end, address)
                    && get_length(last) < MAX_WRITE_BLOCKS =>
            {
                last.end += 1;
            }
            _ => self.queued_writes.push_back(address..address + 1),
        }
    }

    /// Starts queued writes while less than `depth` is in flight.
    pub fn start_writes(&mut self, depth: Depth) {
        while self.write_count < depth.request_count
            && self.written_block_count * BLOCK_BYTES < depth.size_bytes
            && let Some(addresses) = self.queued_writes.pop_front()
        {
            let data: WriteData = addresses.clone().map(|address| self.unwritten[&address].clone()).collect();
            let (file, offset) = self.containers.locate_for_write(addresses.start);
            self.write_count += 1;
            self.written_block_count += get_length(&addresses);
            self.io.push_operation(
                Lane::Writeback,
                Purpose::Writeback { addresses },
                Operation::Write { file, offset, data },
            );
        }
    }

    pub fn finish_write(&mut self, addresses: Range<Address>) {
        self.write_count -= 1;
        self.written_block_count -= get_length(&addresses);
        addresses.for_each(|address| drop(self.unwritten.remove(&address)));
    }

    pub fn get_queued_write_count(&self) -> usize {
        self.queued_writes.len()
    }

    pub fn count_unwritten_blocks(&self) -> usize {
        self.unwritten.len()
    }
}
