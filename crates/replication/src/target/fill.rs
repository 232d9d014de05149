//! Carries out the record's fill, whose writes take the path of a host's writes.
//!
//! Writing a block again changes nothing while hosts are barred. So after any failure, the fill repeats what follows the
//! first block that is not known to be written.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use voldrain_storage::{Extent, ExtentContent, Operation, ScanMode, SnapshotData, SnapshotReadError};
use voldrain_types::{
    BLOCK_SIZE, Backoff, FillError, FillProgress, FillSource, FillStatus, HostId, MAX_TRANSFER_BYTES, Member,
    PathState, Position, Timestamp,
};

use super::host_io::{BLOCK_BYTES, RequestTimes};
use super::{Target, TargetEnv};
use crate::context::{Context, FILL_TAGS, FillWrites};
use crate::flow::Class;
use crate::message::{LogSummary, ScanReply};
use crate::snapshot_reader::{SnapshotReader, SnapshotScan, is_valid_prefix, list_sources};
use crate::{Output, Safeguard};

const FILL_HOST: HostId = HostId(u32::MAX);
/// The data that one fill, and that all fills of a shard, may have requested and not written. Each may have one read.
const MAX_FILL_BYTES: usize = 16 << 20;
const MAX_SHARD_FILL_BYTES: usize = 64 << 20;
/// A source is often unavailable for a moment, as until its node has the record that admits a clone.
const ERROR_REPORT_DELAY: Duration = Duration::from_secs(2);

pub(super) struct Filler {
    id: u64,
    /// A committed position after the last write of a host.
    start: Position,
    /// The key in `Context::fill_writes`.
    write_tag: u64,
    /// The start and the end of each range that is neither requested nor written.
    unread_ranges: BTreeMap<u64, u64>,
    /// The blocks of each read, by its token.
    reads: BTreeMap<u64, Range<u64>>,
    reader: SnapshotReader,
    /// The length of the next read. It grows while reads find little data.
    stride_block_count: u64,
    /// The blocks and the cost in bytes of each write that is not acknowledged, in the order of their submission.
    writes: VecDeque<(Range<u64>, usize)>,
    write_bytes: usize,
    /// The limit is halved when writes time out.
    max_bytes: usize,
    logged: FillProgress,
    logged_at: Timestamp,
    reported: Option<FillStatus>,
    /// The latest error of a read, and when the fill last made progress.
    error: Option<FillError>,
    progress_at: Timestamp,
    backoff: Backoff<20, 5000>,
    retry_at: Timestamp,
}

/// Returns the progress with which a salvage from `logs` continues. An unfinished fill starts again, because the merged
/// blocks may lack some of its writes.
pub(super) fn merge_fill_progress(logs: &[(&Member, &LogSummary)]) -> FillProgress {
    let latest = logs.iter().map(|(_, summary)| summary.snapshots.fill_progress).max().unwrap_or_default();
    if latest.has_finished(latest.id) { latest } else { FillProgress { next_block: 0, ..latest } }
}

/// Joins adjacent extents into writes of at most `MAX_TRANSFER_BYTES`. Zeros have no data.
fn list_writes(extents: &[Extent]) -> Vec<(Range<u64>, Option<Bytes>)> {
    let get_data = |extent: &Extent| match &extent.content {
        ExtentContent::Data(data) => Some(data.clone()),
        _ => None,
    };
    let is_continuation = |first: &Extent, second: &Extent| {
        first.blocks.end == second.blocks.start
            && (first.get_data_length() == 0) == (second.get_data_length() == 0)
    };
    let mut writes = Vec::new();
    for run in extents.chunk_by(is_continuation) {
        let blocks = run[0].blocks.start..run[run.len() - 1].blocks.end;
        let mut parts = Vec::from_iter(run.iter().filter_map(get_data));
        let Some(mut data) = (if parts.len() > 1 { Some(parts.concat().into()) } else { parts.pop() }) else {
            writes.push((blocks, None));
            continue;
        };
        for start in blocks.step_by(MAX_TRANSFER_BYTES / BLOCK_SIZE) {
            let part = data.split_to(data.len().min(MAX_TRANSFER_BYTES));
            writes.push((start..start + (part.len() / BLOCK_SIZE) as u64, Some(part)));
        }
    }
    writes
}

fn convert_error(error: SnapshotReadError) -> FillError {
    FillError { message: error.to_string(), is_final: error != SnapshotReadError::Unavailable }
}

fn register_write_tag(context: &mut Context) -> u64 {
    let tag = FILL_TAGS.start + context.allocate_tag();
    context.fill_writes.insert(tag, FillWrites::default());
    tag
}

impl Filler {
    fn new(context: &mut Context, start: Position, logged: FillProgress, end_block: u64) -> Self {
        let mut filler = Self {
            id: logged.id,
            start,
            write_tag: register_write_tag(context),
            unread_ranges: BTreeMap::new(),
            reads: BTreeMap::new(),
            reader: SnapshotReader::default(),
            stride_block_count: 0,
            writes: VecDeque::new(),
            write_bytes: 0,
            max_bytes: MAX_FILL_BYTES,
            logged,
            logged_at: context.now,
            reported: None,
            error: None,
            progress_at: context.now,
            backoff: Backoff::default(),
            retry_at: Timestamp::ZERO,
        };
        filler.add_unread_range(logged.next_block..end_block);
        filler
    }

    /// `blocks` overlap no other unread range.
    fn add_unread_range(&mut self, blocks: Range<u64>) {
        if !blocks.is_empty() {
            let end = self.unread_ranges.remove(&blocks.end).unwrap_or(blocks.end);
            self.unread_ranges.insert(blocks.start, end);
        }
    }

    /// Returns the first block that may not be written, or `u64::MAX`.
    fn find_next_block(&self, includes_reads: bool) -> u64 {
        let reads = self.reads.values().filter(|_| includes_reads);
        let starts = reads.chain(self.writes.iter().map(|(blocks, _)| blocks)).map(|blocks| blocks.start);
        starts.chain(self.unread_ranges.keys().next().copied()).min().unwrap_or(u64::MAX)
    }

    fn collect_write_results(&mut self, context: &mut Context, end_block: u64) {
        let results = context.fill_writes.get_mut(&self.write_tag).map(std::mem::take).unwrap_or_default();
        for (_, byte_count) in self.writes.drain(..results.acknowledged_count) {
            self.write_bytes -= byte_count;
            self.max_bytes = MAX_FILL_BYTES.min(self.max_bytes + byte_count / 16);
        }
        if results.has_failure {
            context.fill_writes.remove(&self.write_tag);
            self.write_tag = register_write_tag(context);
            self.unread_ranges = BTreeMap::from([(self.find_next_block(true), end_block)]);
            (self.reads, self.reader, self.writes, self.write_bytes) = Default::default();
            self.max_bytes /= 2;
        }
    }

    /// Returns the blocks of the next read if one may start.
    fn take_next_read(&mut self, context: &Context, is_sequential: bool) -> Option<Range<u64>> {
        let max_bytes = self.max_bytes.min(MAX_SHARD_FILL_BYTES / context.fill_writes.len().max(1));
        let used_bytes = self.write_bytes + self.reads.len() * context.config.copy_bytes;
        let is_serial = is_sequential || self.error.is_some();
        if context.now < self.retry_at || used_bytes > max_bytes || (is_serial && !self.reads.is_empty()) {
            return None;
        }
        let (start, end) = self.unread_ranges.pop_first()?;
        let stride = self.stride_block_count.max((context.config.copy_bytes / BLOCK_SIZE) as u64);
        let read_end = if is_sequential { end } else { end.min(start.saturating_add(stride)) };
        self.add_unread_range(read_end..end);
        Some(start..read_end)
    }

    fn record_error(&mut self, now: Timestamp, blocks: Range<u64>, error: FillError) {
        self.add_unread_range(blocks);
        if now >= self.retry_at {
            self.retry_at = now + self.backoff.record_failure();
        }
        self.error = Some(error);
    }
}

impl Target {
    /// Returns the end of the blocks that `source` may write.
    fn get_fill_end(&self, source: &FillSource) -> u64 {
        match source {
            FillSource::Cancelled => 0,
            _ => self.record.size_bytes / BLOCK_BYTES,
        }
    }

    /// Must precede `start_requests`, which logs the writes.
    pub(super) fn advance_fill(&mut self, env: &mut TargetEnv) {
        if self
            .filler
            .as_ref()
            .is_some_and(|filler| self.record.fill.as_ref().is_none_or(|fill| fill.id != filler.id))
        {
            self.stop_fill(env);
        }
        let Some((fill, start)) =
            self.record.fill.as_ref().filter(|_| !self.record.is_view()).zip(self.get_committed())
        else {
            return;
        };
        let (id, end_block, now) = (fill.id, self.get_fill_end(&fill.source), env.context.now);
        let mut filler = self.filler.take().unwrap_or_else(|| {
            let committed = self.log.fill_progress;
            let is_finished = committed.has_finished(id);
            let logged = match (is_finished, env.context.config.has_safeguard(Safeguard::FinishedFill)) {
                (true, true) => FillProgress::new_finished(id),
                (true, false) => FillProgress { id, next_block: 0 },
                (false, _) => committed.max(FillProgress { id, next_block: 0 }),
            };
            Box::new(Filler::new(env.context, start, logged, end_block))
        });
        filler.collect_write_results(env.context, end_block);
        if matches!(self.get_unfilled_path_state(), PathState::Optimized { .. }) {
            let is_sequential = matches!(fill.source, FillSource::External(_));
            while let Some(blocks) = filler.take_next_read(env.context, is_sequential) {
                let token = env.context.allocate_tag();
                match self.start_fill_read(env, &mut filler, token, blocks.clone()) {
                    Ok(()) => _ = filler.reads.insert(token, blocks),
                    Err(error) => filler.record_error(now, blocks, error),
                }
            }
            let is_ordered = env.context.config.has_safeguard(Safeguard::FillOrder);
            let is_due = now >= filler.logged_at + env.context.config.fill_progress_interval;
            if is_due || filler.unread_ranges.is_empty() {
                let progress = FillProgress { id, next_block: filler.find_next_block(is_ordered) };
                if progress > filler.logged && (is_due || progress.has_finished(id)) {
                    (filler.logged, filler.logged_at) = (progress, now);
                    self.append(env, Operation::FillProgress(progress), Class::Light);
                }
            }
        }
        let error = filler
            .error
            .as_ref()
            .filter(|error| error.is_final || now >= filler.progress_at + ERROR_REPORT_DELAY);
        let progress = self.log.fill_progress;
        if filler
            .reported
            .as_ref()
            .is_none_or(|status| (status.progress, status.error.as_ref()) != (progress, error))
        {
            filler.reported = Some(FillStatus { progress, error: error.cloned() });
            self.has_status_change = true;
            // The record that admits hosts must not outlive the entry, even in a salvage.
            let committed = self.log.committed.sequence;
            self.members.iter_mut().for_each(|member| member.send_commit(env, committed));
        }
        self.filler = Some(filler);
    }

    fn start_fill_read(
        &self,
        env: &mut TargetEnv,
        filler: &mut Filler,
        token: u64,
        blocks: Range<u64>,
    ) -> Result<(), FillError> {
        let (owner, epoch) = (self.record.id, self.record.epoch);
        let (volume, members, mode, position) = match self.record.fill.as_ref().map(|fill| &fill.source) {
            Some(FillSource::Revert { snapshot }) => {
                let snapshot = self.log.snapshots.iter().find(|listed| listed.uuid == *snapshot);
                let sequence = snapshot.ok_or_else(|| convert_error(SnapshotReadError::NotFound))?.sequence;
                (owner, &self.record.members, ScanMode::Revert { sequence }, filler.start)
            }
            Some(FillSource::Clone(source)) => {
                let Some(position) = source.position.filter(|_| source.size_bytes <= self.record.size_bytes)
                else {
                    return Err(FillError {
                        message: "the snapshot of the source is not ready".into(),
                        is_final: false,
                    });
                };
                let mode = ScanMode::Snapshot { sequence: position.sequence, after: Default::default() };
                (source.volume, &source.members, mode, position)
            }
            Some(FillSource::External(source)) => {
                let output = Output::FillRead { tag: token, volume: owner, source: source.clone(), blocks };
                env.context.outputs.push_back(output);
                return Ok(());
            }
            Some(FillSource::Cancelled) | None => unreachable!("such a fill has no unread range"),
        };
        let (sources, max_bytes) = (list_sources(members), env.context.config.copy_bytes as u32);
        let scan = SnapshotScan { volume, epoch, sources, mode, position, blocks, max_bytes };
        let is_started = filler.reader.start_read(env.context, owner, token, scan);
        is_started.then_some(()).ok_or_else(|| convert_error(SnapshotReadError::Unavailable))
    }

    pub fn has_fill_scan(&self, tag: u64) -> bool {
        self.filler.as_ref().is_some_and(|filler| filler.reader.has_scan(tag))
    }

    pub fn handle_fill_reply(&mut self, env: &mut TargetEnv, tag: u64, reply: Option<ScanReply>) {
        let Some(filler) = &mut self.filler else { return };
        if let Some((token, result)) = filler.reader.handle_reply(env.context, self.record.id, tag, reply) {
            self.handle_fill_data(env, token, result.map_err(convert_error));
        }
    }

    /// Queues the writes for the result of the read `token`.
    pub fn handle_fill_data(
        &mut self,
        env: &mut TargetEnv,
        token: u64,
        result: Result<SnapshotData, FillError>,
    ) {
        let is_open = matches!(self.get_unfilled_path_state(), PathState::Optimized { .. });
        let (Some(filler), Some(fill), now) = (&mut self.filler, &self.record.fill, env.context.now) else {
            return;
        };
        let Some(blocks) = filler.reads.remove(&token).filter(|_| filler.id == fill.id) else { return };
        let data = match result {
            _ if !is_open => return filler.add_unread_range(blocks),
            Ok(data) if is_valid_prefix(&data, &blocks, false) => data,
            Ok(_) => {
                let message = format!("the source returned an invalid answer for the blocks {blocks:?}");
                return filler.record_error(now, blocks, FillError { message, is_final: true });
            }
            Err(error) => return filler.record_error(now, blocks, error),
        };
        // A later range that succeeds does not show that the failed one will.
        if filler.unread_ranges.keys().next().is_none_or(|start| *start > blocks.start) {
            (filler.error, filler.progress_at, filler.retry_at) = (None, now, Timestamp::ZERO);
            filler.backoff.reset();
        }
        filler.add_unread_range(data.next_block..blocks.end);
        let data_bytes: usize = data.extents.iter().map(Extent::get_data_length).sum();
        let is_sparse = data.next_block == blocks.end && 2 * data_bytes <= env.context.config.copy_bytes;
        filler.stride_block_count = (data.next_block - blocks.start) << u32::from(is_sparse);
        // A new volume has only zeros.
        let writes_zeros = matches!(fill.source, FillSource::Revert { .. });
        for (blocks, data) in
            list_writes(&data.extents).into_iter().filter(|(_, data)| data.is_some() || writes_zeros)
        {
            let (bytes, byte_count) = (
                blocks.start * BLOCK_BYTES..blocks.end * BLOCK_BYTES,
                data.as_ref().map_or(BLOCK_SIZE, Bytes::len),
            );
            filler.write_bytes += byte_count;
            filler.writes.push_back((blocks, byte_count));
            let times =
                RequestTimes { received_at: now, queued_at: now, timeout_extension: Default::default() };
            self.queues.writes.push_write(FILL_HOST, filler.write_tag, bytes, data, times);
        }
    }

    pub(super) fn stop_fill(&mut self, env: &mut TargetEnv) {
        if let Some(filler) = self.filler.take() {
            env.context.fill_writes.remove(&filler.write_tag);
            self.queues.cancel_requests(env, FILL_HOST);
        }
    }

    pub(super) fn build_fill_status(&self) -> Option<Box<FillStatus>> {
        self.filler.as_ref()?.reported.clone().map(Box::new)
    }
}
