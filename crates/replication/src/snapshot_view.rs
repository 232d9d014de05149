//! Serves the host of a *view*, which is a clone that is never filled, straight from the replicas of its parent.
//!
//! A snapshot never changes, so these reads need neither the view's log nor a barrier.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use voldrain_storage::{Extent, ExtentContent, ScanMode, SnapshotData, SnapshotReadError};
use voldrain_types::{
    Allocation, BLOCK_SIZE, HostError, HostOperation, HostRequest, MAX_TRANSFER_BYTES, Timestamp,
    VolumeRecord,
};

use crate::Output;
use crate::context::Context;
use crate::message::ScanReply;
use crate::snapshot_reader::{SnapshotReader, SnapshotScan, is_valid_prefix, list_sources};

const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;
/// A listing ends with the first scan after this time, well before the leader stops waiting for it.
const MAX_LISTING_DURATION: Duration = Duration::from_millis(100);
const MAX_LISTED_RANGE_COUNT: usize = 1024;
/// A listed range includes gaps of up to this many blocks, which cost less than another read.
const MAX_LISTED_GAP_BLOCKS: u64 = 64;

enum Purpose {
    /// `data` has the extents that the scans have returned so far.
    Read {
        tag: u64,
        bytes: Range<u64>,
        data: Vec<(u64, Bytes)>,
    },
    Listing {
        request_id: u64,
        ranges: Vec<(u64, u64)>,
    },
}

struct Request {
    purpose: Purpose,
    remaining_blocks: Range<u64>,
    started_at: Timestamp,
}

#[derive(Default)]
pub(crate) struct SnapshotView {
    reader: SnapshotReader,
    /// By the token of their read.
    running: BTreeMap<u64, Request>,
    /// The reads that no source has served. The parent's nodes refuse them until they have the record that admits the view.
    delayed: Vec<Request>,
}

/// Returns `bytes` of a volume that has `data` at the given blocks, ascending, and zeros elsewhere.
fn join_data(bytes: &Range<u64>, data: Vec<(u64, Bytes)>) -> Bytes {
    let (first_block, length) = (bytes.start / BLOCK_BYTES, (bytes.end - bytes.start) as usize);
    let offset = (bytes.start % BLOCK_BYTES) as usize;
    if let [(block, part)] = &data[..]
        && *block == first_block
        && part.len() >= offset + length
    {
        return part.slice(offset..offset + length);
    }
    let mut joined = BytesMut::with_capacity((offset + length).next_multiple_of(BLOCK_SIZE));
    for (block, part) in data {
        joined.resize((block - first_block) as usize * BLOCK_SIZE, 0);
        joined.extend_from_slice(&part);
    }
    joined.resize(offset + length, 0);
    joined.freeze().slice(offset..)
}

impl Request {
    /// Returns whether the request needs another scan.
    fn add_data(&mut self, now: Timestamp, SnapshotData { extents, next_block }: SnapshotData) -> bool {
        self.remaining_blocks.start = next_block;
        for Extent { blocks, content, .. } in extents {
            match (&mut self.purpose, content) {
                (Purpose::Read { data, .. }, ExtentContent::Data(part)) => data.push((blocks.start, part)),
                (Purpose::Listing { ranges, .. }, ExtentContent::Omitted) => match ranges.last_mut() {
                    Some((_, end)) if blocks.start - *end <= MAX_LISTED_GAP_BLOCKS => *end = blocks.end,
                    _ => ranges.push((blocks.start, blocks.end)),
                },
                _ => {}
            }
        }
        let is_listing_full = matches!(&self.purpose, Purpose::Listing { ranges, .. }
            if ranges.len() >= MAX_LISTED_RANGE_COUNT || now >= self.started_at + MAX_LISTING_DURATION);
        !self.remaining_blocks.is_empty() && !is_listing_full
    }

    fn send_response(self, context: &mut Context, result: Result<(), HostError>) {
        match self.purpose {
            Purpose::Read { tag, bytes, data } => {
                context.respond_to_host(tag, result.map(|()| join_data(&bytes, data)))
            }
            Purpose::Listing { request_id, ranges } => {
                let allocation = Allocation { ranges, next_block: self.remaining_blocks.start };
                let allocation = result.ok().map(|()| allocation);
                context.outputs.push_back(Output::AllocationListed { request_id, allocation })
            }
        }
    }
}

impl SnapshotView {
    pub fn handle_host_request(
        &mut self,
        context: &mut Context,
        record: &VolumeRecord,
        request: HostRequest,
    ) {
        let HostRequest { tag, host, operation, received_at, .. } = request;
        if !record.is_attached(host) {
            return context.respond_to_host(tag, Err(HostError::Inaccessible));
        }
        let bytes = match operation {
            HostOperation::Read { offset_bytes, length_bytes } => {
                offset_bytes..offset_bytes.saturating_add(length_bytes.into())
            }
            // No range of a view can be written.
            HostOperation::Write { .. } | HostOperation::Zero { .. } => 0..0,
        };
        if bytes.is_empty()
            || bytes.end - bytes.start > MAX_TRANSFER_BYTES as u64
            || bytes.end > record.size_bytes
        {
            return context.respond_to_host(tag, Err(HostError::OutOfRange));
        }
        let remaining_blocks = bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES);
        let purpose = Purpose::Read { tag, bytes, data: Vec::new() };
        self.start_scan(context, record, Request { purpose, remaining_blocks, started_at: received_at });
    }

    /// `Output::AllocationListed` follows.
    pub fn list_allocation(
        &mut self,
        context: &mut Context,
        record: &VolumeRecord,
        request_id: u64,
        first_block: u64,
    ) {
        let purpose = Purpose::Listing { request_id, ranges: Vec::new() };
        let remaining_blocks = first_block..record.size_bytes / BLOCK_BYTES;
        let request = Request { purpose, remaining_blocks, started_at: context.now };
        self.start_scan(context, record, request);
    }

    fn start_scan(&mut self, context: &mut Context, record: &VolumeRecord, request: Request) {
        let source = record.get_clone_source().filter(|_| !request.remaining_blocks.is_empty());
        let Some((source, position)) = source.and_then(|source| Some((source, source.position?))) else {
            return request.send_response(context, Err(HostError::Inaccessible));
        };
        let (token, sequence, after) = (context.allocate_tag(), position.sequence, Default::default());
        let scan = SnapshotScan {
            volume: source.volume,
            epoch: record.epoch,
            sources: list_sources(&source.members),
            mode: match request.purpose {
                Purpose::Read { .. } => ScanMode::Snapshot { sequence, after },
                Purpose::Listing { .. } => ScanMode::SnapshotRanges { sequence, after },
            },
            position,
            blocks: request.remaining_blocks.clone(),
            max_bytes: context.config.copy_bytes as u32,
        };
        if self.reader.start_read(context, record.id, token, scan) {
            self.running.insert(token, request);
        } else {
            self.delayed.push(request);
        }
    }

    pub fn has_scan(&self, tag: u64) -> bool {
        self.reader.has_scan(tag)
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        record: &VolumeRecord,
        tag: u64,
        reply: Option<ScanReply>,
    ) {
        let Some((token, result)) = self.reader.handle_reply(context, record.id, tag, reply) else { return };
        let mut request = self.running.remove(&token).expect("each read has a request");
        let omits_data = matches!(request.purpose, Purpose::Listing { .. });
        match result {
            Ok(data) if is_valid_prefix(&data, &request.remaining_blocks, omits_data) => {
                match request.add_data(context.now, data) {
                    true => self.start_scan(context, record, request),
                    false => request.send_response(context, Ok(())),
                }
            }
            Err(SnapshotReadError::Unavailable) => self.delayed.push(request),
            Ok(_) | Err(_) => request.send_response(context, Err(HostError::UnrecoverableRead)),
        }
    }

    pub fn has_delayed_requests(&self) -> bool {
        !self.delayed.is_empty()
    }

    pub fn handle_tick(&mut self, context: &mut Context, record: &VolumeRecord) {
        for request in std::mem::take(&mut self.delayed) {
            match context.now < request.started_at + context.config.request_timeout {
                true => self.start_scan(context, record, request),
                false => request.send_response(context, Err(HostError::Busy)),
            }
        }
    }

    pub fn fail_requests(self, context: &mut Context) {
        let requests = self.running.into_values().chain(self.delayed);
        requests.for_each(|request| request.send_response(context, Err(HostError::Inaccessible)));
    }
}
