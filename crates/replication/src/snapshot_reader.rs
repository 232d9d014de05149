//! Reads a snapshot from whichever replica has it whole.
//!
//! A read asks one source at a time, and each at most once. A source refuses unless it has every version
//! (`Replica::can_serve_snapshot`), so the roles of the record only order the sources.

use std::collections::BTreeMap;
use std::ops::Range;

use voldrain_storage::{Extent, ExtentContent, ScanMode, SnapshotData, SnapshotReadError};
use voldrain_types::{BLOCK_SIZE, Epoch, Member, NodeId, Position, ReplicaId, Role, VolumeId};

use crate::LinkClass;
use crate::context::Context;
use crate::message::{Address, ScanReply, ScanRequest};

pub(crate) type SnapshotReadResult = Result<SnapshotData, SnapshotReadError>;

#[derive(Clone, Copy)]
pub(crate) struct Source {
    pub node: NodeId,
    pub replica: ReplicaId,
    pub is_in_sync: bool,
}

/// Returns the full ones of `members`.
pub(crate) fn list_sources(members: &[Member]) -> Vec<Source> {
    let members = members.iter().filter(|member| member.is_full());
    Vec::from_iter(members.map(|member| Source {
        node: member.node,
        replica: member.replica,
        is_in_sync: member.role == Role::InSync,
    }))
}

/// Whether `data` is a prefix of `blocks` that has only zeros and whole data, or omitted data if `omits_data`.
pub(crate) fn is_valid_prefix(data: &SnapshotData, blocks: &Range<u64>, omits_data: bool) -> bool {
    let end = data.extents.iter().try_fold(blocks.start, |end, Extent { blocks, content, .. }| {
        let block_count =
            blocks.end.checked_sub(blocks.start).filter(|count| *count > 0 && blocks.start >= end)?;
        let is_whole = match content {
            ExtentContent::Omitted => omits_data,
            ExtentContent::Data(data) if !omits_data => {
                block_count.checked_mul(BLOCK_SIZE as u64) == Some(data.len() as u64)
            }
            content => *content == ExtentContent::Zeros,
        };
        is_whole.then_some(blocks.end)
    });
    end.is_some_and(|end| end <= data.next_block)
        && (blocks.start + 1..=blocks.end).contains(&data.next_block)
}

/// A scan of one snapshot, and the replicas that may serve it.
pub(crate) struct SnapshotScan {
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub sources: Vec<Source>,
    pub mode: ScanMode,
    /// The position of the snapshot. For `ScanMode::Revert`, a committed position after the last host write.
    pub position: Position,
    pub blocks: Range<u64>,
    pub max_bytes: u32,
}

struct PendingRead {
    token: u64,
    /// The scan's `sources` are those that have not answered, the one that is being asked last.
    scan: SnapshotScan,
    has_corrupt_source: bool,
    /// An in-sync source has refused or failed, so it may have the block intact.
    has_silent_source: bool,
}

/// The reads that one volume has started, by the tag of their current scans.
#[derive(Default)]
pub(crate) struct SnapshotReader {
    reads: BTreeMap<u64, PendingRead>,
    /// The last source that has not served a read. Later reads ask it after the others.
    failed_source: Option<ReplicaId>,
}

impl SnapshotReader {
    pub fn has_scan(&self, tag: u64) -> bool {
        self.reads.contains_key(&tag)
    }

    /// Starts a read for the volume `owner`. Returns false if `scan` has no source.
    pub fn start_read(
        &mut self,
        context: &mut Context,
        owner: VolumeId,
        token: u64,
        mut scan: SnapshotScan,
    ) -> bool {
        scan.sources.retain(|source| source.is_in_sync || context.links.is_peer_online(source.node));
        // Successive reads start at different sources, which spreads a clone over the disks of its parent.
        let rotation = context.allocate_tag() as usize % scan.sources.len().max(1);
        scan.sources.rotate_left(rotation);
        scan.sources.sort_by_key(|source| {
            let key = context.links.get_key(source.node, scan.volume, LinkClass::Bulk);
            let is_reachable = context.links.is_peer_online(source.node) && !context.links.has_failed(key);
            (
                is_reachable,
                source.is_in_sync,
                Some(source.replica) != self.failed_source,
                source.node == context.node,
            )
        });
        let read = PendingRead { token, scan, has_corrupt_source: false, has_silent_source: false };
        self.ask_next_source(context, owner, read).is_ok()
    }

    fn ask_next_source(
        &mut self,
        context: &mut Context,
        owner: VolumeId,
        read: PendingRead,
    ) -> Result<(), SnapshotReadError> {
        let SnapshotScan { volume, epoch, mode, position, max_bytes, ref blocks, ref sources } = read.scan;
        let Some(source) = sources.last() else {
            return Err(match read.has_corrupt_source && !read.has_silent_source {
                true => SnapshotReadError::Corrupt { block: blocks.start },
                false => SnapshotReadError::Unavailable,
            });
        };
        let request = ScanRequest {
            blocks: blocks.clone(),
            mode,
            known_committed: position,
            max_bytes,
            accepts_holes: false,
            prefers_hashes: false,
            is_deferrable: false,
            is_immediate: false,
        };
        let address = Address { volume, replica: source.replica, epoch };
        self.reads.insert(context.request_scan_at(owner, source.node, address, request), read);
        Ok(())
    }

    /// Returns the token and the result of the read, unless it continues at another source.
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        owner: VolumeId,
        tag: u64,
        reply: Option<ScanReply>,
    ) -> Option<(u64, SnapshotReadResult)> {
        let mut read = self.reads.remove(&tag)?;
        let (token, source) = (read.token, read.scan.sources.pop()?);
        if let Some(ScanReply { result, .. }) = reply {
            let mut data = SnapshotData { extents: result.extents, next_block: result.next_block };
            if let Some(index) =
                data.extents.iter().position(|extent| extent.content == ExtentContent::Corrupt)
            {
                data.next_block = data.extents[index].blocks.start;
                data.extents.truncate(index);
            }
            if data.next_block > read.scan.blocks.start {
                return Some((token, Ok(data)));
            }
            read.has_corrupt_source = true;
            read.has_silent_source |= result.has_read_error;
        } else {
            read.has_silent_source |= source.is_in_sync;
            self.failed_source = Some(source.replica);
        }
        self.ask_next_source(context, owner, read).err().map(|error| (token, Err(error)))
    }

    /// Abandons all reads, and returns their tokens.
    pub fn cancel_reads(&mut self) -> impl Iterator<Item = u64> + use<> {
        std::mem::take(&mut self.reads).into_values().map(|read| read.token)
    }
}
