//! A volume's history, and requests whose completions are checked against it.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow};
use serde_json::Value;
use tokio::time::Instant;

use crate::api::{get_items, get_text};
use crate::history::{BlockHistory, Versions, ZERO_VALUE};
use crate::nvme::{Command, Host};
use crate::payload::{decode_block, encode_block};
use crate::report;

pub const WRITE: u8 = 0x01;
pub const READ: u8 = 0x02;
const WRITE_ZEROES: u8 = 0x08;
const DATASET_MANAGEMENT: u8 = 0x09;
const DEALLOCATE_ATTRIBUTE: u32 = 1 << 2;
/// The largest transfer, 1 MiB, in 4 KiB blocks.
pub const MAX_REQUEST_BLOCK_COUNT: usize = 256;
const SWEEP_BLOCK_COUNT: usize = 32;
/// The sweep of a larger volume uses larger requests.
const MAX_SWEEP_REQUEST_COUNT: usize = 256;

/// Returns a unique, increasing timestamp. It starts at the Unix time in microseconds.
pub fn take_timestamp() -> u64 {
    thread_local! {
        static ORIGIN: (Instant, Duration) = (Instant::now(), UNIX_EPOCH.elapsed().unwrap_or_default());
        static LAST_TIMESTAMP: Cell<u64> = const { Cell::new(0) };
    }
    let now = ORIGIN.with(|(instant, unix_time)| *unix_time + instant.elapsed()).as_micros() as u64;
    LAST_TIMESTAMP.set(now.max(LAST_TIMESTAMP.get() + 1));
    LAST_TIMESTAMP.get()
}

pub struct Volume {
    pub name: String,
    /// Distinguishes this volume's payloads from those of all other volumes.
    pub tag: u32,
    pub block_size: usize,
    /// The logical block address of block index 0. No request goes below it.
    first_address: usize,
    blocks: RefCell<Vec<BlockHistory>>,
}

impl Volume {
    /// `record` is the API's description of a volume that has never been written.
    pub fn new(record: &Value, first_address: usize) -> Result<Rc<Self>> {
        let volume = Self {
            name: get_text(&record["name"]).to_owned(),
            tag: rand::random(),
            block_size: record["logical_block_size"].as_u64().context("the block size is missing")? as usize,
            first_address,
            blocks: RefCell::default(),
        };
        volume.extend_to(record["size_bytes"].as_u64().context("the size is missing")? as usize);
        Ok(Rc::new(volume))
    }

    /// Returns the volume of `record`, which is a clone of this one. `set_values` must precede its use.
    pub fn create_clone(&self, record: &Value) -> Rc<Self> {
        let name = get_text(&record["name"]).to_owned();
        Rc::new(Self { name, blocks: RefCell::default(), ..*self })
    }

    /// Replaces the history. Blocks after those of `values` must read as zeros. No request may be in flight.
    pub fn set_values(&self, values: &[u64]) {
        let size = self.get_size();
        self.blocks.replace(values.iter().copied().map(BlockHistory::with_value).collect());
        self.extend_to(size);
    }

    /// Runs `operation`, which takes a snapshot at some instant. Returns `BlockHistory::finish_snapshot` of each block.
    pub async fn record_snapshot<T>(&self, operation: impl Future<Output = T>) -> (T, Vec<Versions>) {
        let (start, block_count) = (take_timestamp(), self.get_block_count());
        self.blocks.borrow_mut().iter_mut().for_each(|block| block.begin_read(start));
        let output = operation.await;
        let mut blocks = self.blocks.borrow_mut();
        (output, blocks[..block_count].iter_mut().map(|block| block.finish_snapshot(start)).collect())
    }

    pub fn get_api_path(&self) -> String {
        format!("/v1/volumes/{}", self.name)
    }

    pub fn get_block_count(&self) -> usize {
        self.blocks.borrow().len()
    }

    pub fn get_size(&self) -> usize {
        (self.first_address + self.get_block_count()) * self.block_size
    }

    /// Adds blocks that must read as zeros, until the volume has `size` bytes.
    pub fn extend_to(&self, size: usize) {
        let block_count = (size / self.block_size - self.first_address).max(self.get_block_count());
        self.blocks.borrow_mut().resize_with(block_count, BlockHistory::default);
    }

    pub fn get_payload_address(&self, block_index: usize) -> u64 {
        u64::from(self.tag) << 32 | block_index as u64
    }

    fn split_into_ranges(&self, max_length: usize) -> impl Iterator<Item = Range<usize>> + use<> {
        let block_count = self.get_block_count();
        (0..block_count).step_by(max_length).map(move |start| start..block_count.min(start + max_length))
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum WriteKind {
    Data,
    Zeroes,
    Deallocation,
}

/// One host's access to one volume.
#[derive(Clone)]
pub struct Device {
    pub volume: Rc<Volume>,
    pub host: Rc<Host>,
    pub nsid: u32,
}

pub fn find_attachment<'a>(record: &'a Value, host_nqn: &str) -> Result<&'a Value> {
    let mut attachments = get_items(&record["attachments"]).iter();
    attachments
        .find(|attachment| attachment["host_nqn"] == host_nqn)
        .with_context(|| format!("{host_nqn} is not attached to {record}"))
}

impl Device {
    pub fn new(volume: &Rc<Volume>, record: &Value, host: &Rc<Host>) -> Result<Self> {
        let attachment = find_attachment(record, &host.config.host_nqn)?;
        let nsid = attachment["nsid"].as_u64().context("the nsid is missing")? as u32;
        Ok(Self { volume: volume.clone(), host: host.clone(), nsid })
    }

    /// Writes data instead of zeros while a read of `range` may still return older zeros. The future
    /// must not be dropped if the volume is used again, because the history needs the completion.
    pub async fn write_blocks(&self, range: Range<usize>, kind: WriteKind) {
        let volume = &self.volume;
        let has_zero_candidate =
            || volume.blocks.borrow()[range.clone()].iter().any(|block| block.has_candidate(ZERO_VALUE));
        let kind = if kind == WriteKind::Data || has_zero_candidate() { WriteKind::Data } else { kind };
        let submitted_at = take_timestamp();
        // A write's value is its timestamp, so a violation shows when the returned data was written.
        let value = if kind == WriteKind::Data { submitted_at } else { ZERO_VALUE };
        let command = match kind {
            WriteKind::Data => self.build_write(&range, value),
            WriteKind::Zeroes => self.build_command(WRITE_ZEROES, &range),
            WriteKind::Deallocation => self.build_deallocation(&range),
        };
        volume.blocks.borrow_mut()[range.clone()]
            .iter_mut()
            .for_each(|block| block.begin_write(value, submitted_at));
        if self.execute(&range, command).await.is_some() {
            let now = take_timestamp();
            volume.blocks.borrow_mut()[range].iter_mut().for_each(|block| block.complete_write(value, now));
            report::add_count("writes", 1);
            report::add_count("writes.deallocations", u64::from(kind == WriteKind::Deallocation));
        }
    }

    pub async fn read_blocks(&self, range: Range<usize>) {
        let volume = &self.volume;
        let submitted_at = take_timestamp();
        volume.blocks.borrow_mut()[range.clone()].iter_mut().for_each(|block| block.begin_read(submitted_at));
        let data = self.execute(&range, self.build_read(&range)).await.unwrap_or_default();
        let now = take_timestamp();
        let mut blocks = volume.blocks.borrow_mut();
        for (bytes, block_index) in data.chunks(volume.block_size).zip(range.clone()) {
            match decode_block(bytes, volume.get_payload_address(block_index)) {
                Err(message) => self.add_violation("corrupt-block", block_index, message),
                Ok(value) => {
                    if let Err(message) = blocks[block_index].complete_read(value, submitted_at, now) {
                        self.add_violation("stale-read", block_index, message);
                    }
                }
            }
        }
        blocks[range].iter_mut().for_each(|block| block.cancel_read(submitted_at));
        report::add_count("reads", u64::from(!data.is_empty()));
    }

    /// Returns the values of the first `block_count` blocks, without a check against the history. It starts with the
    /// last ones, which a fill reaches last.
    pub async fn read_values(&self, block_count: usize) -> Result<Vec<u64>> {
        let mut values = vec![ZERO_VALUE; block_count];
        for start in (0..block_count).step_by(MAX_REQUEST_BLOCK_COUNT).rev() {
            let range = start..block_count.min(start + MAX_REQUEST_BLOCK_COUNT);
            let data = self.execute(&range, self.build_read(&range)).await.context("a read failed")?;
            for (bytes, index) in data.chunks(self.volume.block_size).zip(range) {
                values[index] = decode_block(bytes, self.volume.get_payload_address(index))
                    .map_err(|message| anyhow!("block {index} of {self} is corrupt: {message}"))?;
            }
        }
        Ok(values)
    }

    pub async fn write_all_blocks(&self) {
        for range in self.volume.split_into_ranges(MAX_REQUEST_BLOCK_COUNT) {
            self.write_blocks(range, WriteKind::Data).await;
        }
    }

    pub async fn read_all_blocks(&self) {
        let length = (self.volume.get_block_count() / MAX_SWEEP_REQUEST_COUNT)
            .clamp(SWEEP_BLOCK_COUNT, MAX_REQUEST_BLOCK_COUNT);
        for range in self.volume.split_into_ranges(length) {
            self.read_blocks(range).await;
        }
    }

    fn build_command(&self, opcode: u8, range: &Range<usize>) -> Command {
        let dwords = [(self.volume.first_address + range.start) as u32, 0, range.len() as u32 - 1];
        Command { opcode, nsid: self.nsid, dwords, ..Command::default() }
    }

    fn build_read(&self, range: &Range<usize>) -> Command {
        Command { read_length: range.len() * self.volume.block_size, ..self.build_command(READ, range) }
    }

    fn build_write(&self, range: &Range<usize>, value: u64) -> Command {
        let mut data = vec![0; range.len() * self.volume.block_size];
        for (block, block_index) in data.chunks_mut(self.volume.block_size).zip(range.clone()) {
            encode_block(block, self.volume.get_payload_address(block_index), value);
        }
        Command { write_data: Rc::new(data), ..self.build_command(WRITE, range) }
    }

    /// Lists the two halves of `range` in descending order, to cover commands with several ranges.
    fn build_deallocation(&self, range: &Range<usize>) -> Command {
        let middle = range.start + range.len() / 2;
        let halves = [middle..range.end, range.start..middle].into_iter().filter(|half| !half.is_empty());
        let data: Vec<u8> = halves
            .flat_map(|half| [0, half.len() as u32, (self.volume.first_address + half.start) as u32, 0])
            .flat_map(u32::to_le_bytes)
            .collect();
        let dwords = [data.len() as u32 / 16 - 1, DEALLOCATE_ATTRIBUTE, 0];
        Command { dwords, write_data: Rc::new(data), ..self.build_command(DATASET_MANAGEMENT, range) }
    }

    async fn execute(&self, range: &Range<usize>, command: Command) -> Option<Vec<u8>> {
        let opcode = command.opcode;
        let report_error =
            |error| self.add_violation("io-error", range.start, format!("opcode {opcode}: {error}"));
        self.host.execute(command).await.map_err(report_error).ok()
    }

    fn add_violation(&self, kind: &str, block_index: usize, message: String) {
        report::add_violation(kind, format!("block {block_index} of {self}: {message}"));
    }
}

impl std::fmt::Display for Device {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let (host_index, paths) = (self.host.config.index, self.host.describe_paths(self.nsid));
        write!(formatter, "{} on host-{host_index} (ANA states by node: {paths})", self.volume.name)
    }
}
