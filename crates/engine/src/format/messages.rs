//! The descriptors of log and catalog frames: sequences of length-delimited Protocol Buffers messages.
//!
//! A later version may add a field that an older one can ignore. A new variant makes an older one refuse
//! the store.

use std::ops::Range;

use bytes::Bytes;
use prost::{Message, Oneof};
use voldrain_storage::StampRange;
use voldrain_types::{SequenceNumber, SnapshotKind};

#[derive(Clone, Copy, PartialEq, Message)]
pub struct Span {
    #[prost(uint64, tag = "1")]
    pub start: u64,
    #[prost(uint64, tag = "2")]
    pub end: u64,
}

impl From<&Range<u64>> for Span {
    fn from(range: &Range<u64>) -> Self {
        Self { start: range.start, end: range.end }
    }
}

impl Span {
    pub fn check_bounds(&self, limit: u64) -> Result<(), String> {
        match *self {
            Self { start, end } if start <= end && end <= limit => Ok(()),
            Self { start, end } => Err(format!("the range {start}..{end} is reversed or exceeds {limit}")),
        }
    }
}

impl From<&Span> for Range<u64> {
    fn from(span: &Span) -> Self {
        span.start..span.end
    }
}

#[derive(Clone, Copy, PartialEq, Message)]
pub struct Empty {}

#[derive(Clone, Copy, PartialEq, Message)]
pub struct Position {
    #[prost(uint64, tag = "1")]
    pub epoch: u64,
    #[prost(uint64, tag = "2")]
    pub sequence: u64,
}

#[derive(Clone, Copy, PartialEq, Message)]
pub struct Gap {
    #[prost(message, required, tag = "1")]
    pub blocks: Span,
    #[prost(uint64, tag = "2")]
    pub after: u64,
}

#[derive(Clone, PartialEq, Message)]
pub struct Entry {
    #[prost(message, required, tag = "1")]
    pub position: Position,
    #[prost(oneof = "Operation", tags = "2, 3, 4, 220, 221, 222")]
    pub operation: Option<Operation>,
}

#[derive(Clone, PartialEq, Oneof)]
pub enum Operation {
    #[prost(message, tag = "2")]
    StartEpoch(Empty),
    #[prost(message, tag = "3")]
    Write(Span),
    #[prost(message, tag = "4")]
    Zero(Span),
    #[prost(message, tag = "220")]
    CreateSnapshot(Box<Snapshot>),
    #[prost(uint64, tag = "221")]
    DeleteSnapshot(u64),
    #[prost(message, tag = "222")]
    FillProgress(FillProgress),
}

#[derive(Clone, Copy, PartialEq, Message)]
pub struct FillProgress {
    #[prost(uint64, tag = "1")]
    pub id: u64,
    #[prost(uint64, tag = "2")]
    pub next_block: u64,
}

#[derive(Clone, PartialEq, Message)]
pub struct Snapshot {
    #[prost(uint64, tag = "1")]
    pub sequence: u64,
    #[prost(fixed64, tag = "2")]
    pub uuid_high_bits: u64,
    #[prost(fixed64, tag = "3")]
    pub uuid_low_bits: u64,
    #[prost(string, tag = "4")]
    pub name: String,
    #[prost(uint64, tag = "5")]
    pub created_at_ms: u64,
    #[prost(uint64, tag = "6")]
    pub size_bytes: u64,
    #[prost(uint64, tag = "7")]
    pub epoch: u64,
    /// An index into `SNAPSHOT_KINDS`.
    #[prost(uint32, tag = "8")]
    pub kind: u32,
}

pub const SNAPSHOT_KINDS: [SnapshotKind; 4] =
    [SnapshotKind::Manual, SnapshotKind::Scheduled, SnapshotKind::Temporary, SnapshotKind::CloneSource];

#[derive(Clone, PartialEq, Message)]
pub struct Append {
    #[prost(message, required, tag = "1")]
    pub entry: Entry,
    #[prost(uint64, tag = "2")]
    pub committed: u64,
}

#[derive(Clone, PartialEq, Message)]
pub struct Skip {
    #[prost(message, required, tag = "1")]
    pub to: Position,
    #[prost(message, optional, tag = "2")]
    pub delta_start: Option<Position>,
    #[prost(message, repeated, tag = "3")]
    pub epoch_ends: Vec<Position>,
    #[prost(message, repeated, tag = "220")]
    pub snapshots: Vec<Snapshot>,
    #[prost(message, optional, tag = "221")]
    pub fill_progress: Option<FillProgress>,
}

#[derive(Clone, Copy, PartialEq, Message)]
pub struct Extent {
    #[prost(uint64, tag = "1")]
    pub stamp: u64,
    #[prost(oneof = "ExtentBlocks", tags = "2, 3, 4")]
    pub blocks: Option<ExtentBlocks>,
}

#[derive(Clone, Copy, PartialEq, Oneof)]
pub enum ExtentBlocks {
    #[prost(message, tag = "2")]
    Data(Span),
    #[prost(message, tag = "3")]
    Zeros(Span),
    #[prost(message, tag = "4")]
    Corrupt(Span),
}

#[derive(Clone, PartialEq, Message)]
pub struct Install {
    #[prost(message, repeated, tag = "1")]
    pub extents: Vec<Extent>,
    #[prost(message, optional, tag = "2")]
    pub progress: Option<Gap>,
    #[prost(uint64, tag = "3")]
    pub covered_through: u64,
    #[prost(message, repeated, tag = "4")]
    pub source_positions: Vec<Position>,
}

#[derive(Clone, PartialEq, Message)]
pub struct InstallOlderVersions {
    #[prost(message, repeated, tag = "1")]
    pub extents: Vec<Extent>,
    #[prost(message, required, tag = "3")]
    pub repaired_blocks: Span,
    #[prost(message, repeated, tag = "5")]
    pub losses: Vec<LostVersions>,
}

#[derive(Clone, Copy, PartialEq, Message)]
pub struct LostVersions {
    #[prost(message, required, tag = "1")]
    pub blocks: Span,
    #[prost(uint64, tag = "2")]
    pub after: u64,
    #[prost(uint64, tag = "3")]
    pub through: u64,
}

impl From<voldrain_storage::LostVersions> for LostVersions {
    fn from(lost: voldrain_storage::LostVersions) -> Self {
        Self { blocks: (&lost.blocks).into(), after: lost.stamps.after.0, through: lost.stamps.through.0 }
    }
}

impl From<&LostVersions> for voldrain_storage::LostVersions {
    fn from(lost: &LostVersions) -> Self {
        let stamps = StampRange { after: SequenceNumber(lost.after), through: SequenceNumber(lost.through) };
        Self { blocks: (&lost.blocks).into(), stamps }
    }
}

#[derive(Clone, PartialEq, Message)]
pub struct LogRecord {
    #[prost(uint64, tag = "1")]
    pub replica: u64,
    /// The checksum of each data block.
    #[prost(bytes = "bytes", tag = "2")]
    pub checksums: Bytes,
    /// The addresses of the data, if it bypassed the log. Otherwise it is the frame's next data.
    #[prost(message, repeated, tag = "3")]
    pub runs: Vec<Span>,
    #[prost(oneof = "Action", tags = "4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 90, 220, 221, 222")]
    pub action: Option<Action>,
    /// The replica's snapshots before this record, if they have changed recently.
    #[prost(message, optional, boxed, tag = "230")]
    pub recent_snapshots: Option<Box<RecentSnapshots>>,
}

#[derive(Clone, PartialEq, Message)]
pub struct RecentSnapshots {
    #[prost(uint64, repeated, tag = "1")]
    pub retained: Vec<u64>,
    #[prost(message, repeated, tag = "2")]
    pub created: Vec<Snapshot>,
}

#[derive(Clone, PartialEq, Oneof)]
pub enum Action {
    #[prost(uint64, tag = "4")]
    Create(u64),
    #[prost(message, tag = "5")]
    Delete(Empty),
    #[prost(uint64, tag = "6")]
    Fence(u64),
    #[prost(message, tag = "7")]
    Append(Append),
    #[prost(uint64, tag = "8")]
    Commit(u64),
    #[prost(uint64, tag = "9")]
    Truncate(u64),
    #[prost(message, tag = "10")]
    Skip(Skip),
    #[prost(message, tag = "11")]
    Install(Install),
    #[prost(bool, tag = "12")]
    ConvertDelta(bool),
    #[prost(message, tag = "13")]
    ClearLostRecords(Empty),
    #[prost(message, tag = "14")]
    MarkLostRecords(Empty),
    #[prost(string, tag = "15")]
    MarkDamaged(String),
    #[prost(message, tag = "16")]
    ImportState(Box<Replica>),
    #[prost(message, tag = "90")]
    SetComparisonEpoch(OptionalEpoch),
    /// For a skip with `snapshots`, which a release before 0.5.0 would drop.
    #[prost(message, tag = "220")]
    SkipWithSnapshots(Skip),
    #[prost(message, tag = "221")]
    InstallOlderVersions(InstallOlderVersions),
    #[prost(uint64, tag = "222")]
    ReleaseSnapshot(u64),
}

#[derive(Clone, Copy, PartialEq, Message)]
pub struct OptionalEpoch {
    #[prost(uint64, optional, tag = "1")]
    pub epoch: Option<u64>,
}

/// An uncommitted entry at a checkpoint. Its data is in a container.
#[derive(Clone, PartialEq, Message)]
pub struct TailEntry {
    #[prost(message, required, tag = "1")]
    pub entry: Entry,
    #[prost(bytes = "bytes", tag = "2")]
    pub checksums: Bytes,
    #[prost(message, repeated, tag = "3")]
    pub runs: Vec<Span>,
    /// Whether `runs` is a copy of logged data, which lasts until the replica's next checkpoint.
    /// Otherwise the entry bypassed the log, and its blocks become the replica's when it is committed.
    #[prost(bool, tag = "4")]
    pub is_copy: bool,
}

#[derive(Clone, PartialEq, Message)]
pub struct Replica {
    #[prost(uint64, tag = "1")]
    pub id: u64,
    #[prost(uint64, tag = "2")]
    pub volume: u64,
    #[prost(uint64, tag = "3")]
    pub fenced_epoch: u64,
    #[prost(message, required, tag = "4")]
    pub committed: Position,
    #[prost(message, repeated, tag = "5")]
    pub tail: Vec<TailEntry>,
    #[prost(message, optional, tag = "6")]
    pub delta_start: Option<Position>,
    #[prost(message, repeated, tag = "7")]
    pub gaps: Vec<Gap>,
    #[prost(message, required, tag = "8")]
    pub gap_end: Position,
    #[prost(bool, tag = "9")]
    pub has_lost_records: bool,
    #[prost(string, optional, tag = "10")]
    pub damage: Option<String>,
    #[prost(message, repeated, tag = "11")]
    pub epoch_ends: Vec<Position>,
    #[prost(message, repeated, tag = "12")]
    pub source_positions: Vec<Position>,
    #[prost(message, repeated, tag = "13")]
    pub lost_blocks: Vec<Span>,
    #[prost(uint64, tag = "80")]
    pub backfilled_block_count: u64,
    #[prost(uint64, optional, tag = "90")]
    pub comparison_epoch: Option<u64>,
    #[prost(message, repeated, tag = "91")]
    pub deferred_changes: Vec<DeferredChange>,
    #[prost(message, optional, tag = "92")]
    pub salvage_bounds: Option<SalvageBounds>,
    #[prost(message, repeated, tag = "220")]
    pub snapshots: Vec<Snapshot>,
    #[prost(uint64, repeated, tag = "221")]
    pub released_snapshots: Vec<u64>,
    #[prost(message, optional, tag = "223")]
    pub fill_progress: Option<FillProgress>,
    /// `snapshots` is omitted, because it is that of the map's previous entry.
    #[prost(bool, tag = "224")]
    pub keeps_snapshots: bool,
    #[prost(message, repeated, tag = "226")]
    pub lost_versions: Vec<LostVersions>,
}

#[derive(Clone, Copy, PartialEq, Message)]
pub struct SalvageBounds {
    #[prost(uint64, tag = "1")]
    pub covered_through: u64,
    #[prost(uint64, tag = "2")]
    pub max_stamp: u64,
}

/// A committed change that the map lacks, because its page was unreadable or its writeback takes several checkpoints.
#[derive(Clone, PartialEq, Message)]
pub struct DeferredChange {
    #[prost(message, required, tag = "1")]
    pub blocks: Span,
    #[prost(uint64, tag = "2")]
    pub stamp: u64,
    #[prost(bool, tag = "3")]
    pub is_conditional: bool,
    #[prost(uint64, tag = "4")]
    pub covered_through: u64,
    #[prost(bytes = "bytes", tag = "5")]
    pub checksums: Bytes,
    #[prost(oneof = "DeferredContent", tags = "6, 7, 8")]
    pub content: Option<DeferredContent>,
    /// The snapshot of the map, unless that is the live map.
    #[prost(uint64, optional, tag = "220")]
    pub snapshot: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Oneof)]
pub enum DeferredContent {
    #[prost(message, tag = "6")]
    Zeros(Empty),
    #[prost(message, tag = "7")]
    Corrupt(Empty),
    /// The addresses of the data.
    #[prost(message, tag = "8")]
    Run(Span),
}

#[derive(Clone, PartialEq, Message)]
pub struct PutMap {
    /// Absent if the map holds deleted or discarded blocks.
    #[prost(message, optional, boxed, tag = "1")]
    pub replica: Option<Box<Replica>>,
    #[prost(uint32, repeated, tag = "2")]
    pub containers: Vec<u32>,
}

#[derive(Clone, Copy, PartialEq, Message)]
pub struct PutSnapshotMap {
    #[prost(uint64, tag = "1")]
    pub live_map: u64,
    #[prost(uint64, tag = "2")]
    pub sequence: u64,
}

#[derive(Clone, Copy, PartialEq, Message)]
pub struct ZeroGroups {
    #[prost(message, required, tag = "1")]
    pub groups: Span,
    #[prost(uint64, tag = "2")]
    pub stamp: u64,
}

#[derive(Clone, Copy, PartialEq, Message)]
pub struct PagePointer {
    #[prost(uint64, tag = "1")]
    pub address: u64,
    #[prost(fixed64, tag = "2")]
    pub checksum: u64,
}

#[derive(Clone, PartialEq, Message)]
pub struct PutGroup {
    #[prost(uint64, tag = "1")]
    pub index: u64,
    #[prost(uint64, tag = "2")]
    pub max_stamp: u64,
    #[prost(uint32, tag = "3")]
    pub block_count: u32,
    /// For each region that differs from the base: its index in one byte, and its entry.
    #[prost(bytes = "bytes", tag = "4")]
    pub regions: Bytes,
    /// Absent if the entry adds its regions to the existing group.
    #[prost(oneof = "GroupBase", tags = "5, 6")]
    pub base: Option<GroupBase>,
}

#[derive(Clone, Copy, PartialEq, Oneof)]
pub enum GroupBase {
    #[prost(uint64, tag = "5")]
    ZerosStamp(u64),
    #[prost(message, tag = "6")]
    Page(PagePointer),
}

#[derive(Clone, PartialEq, Message)]
pub struct PartialExtent {
    #[prost(uint32, tag = "1")]
    pub index: u32,
    /// The first and the last index of each run of free blocks, or a bitmap of 32 bytes if that is not
    /// longer.
    #[prost(bytes = "bytes", tag = "2")]
    pub free_blocks: Bytes,
}

/// The extents from `start` to `end`, all in one chunk, are full unless they have an entry.
#[derive(Clone, PartialEq, Message)]
pub struct UsedExtents {
    #[prost(uint32, tag = "1")]
    pub start: u32,
    #[prost(uint32, tag = "2")]
    pub end: u32,
    /// As in `partial_extents.rs`.
    #[prost(bytes = "bytes", tag = "3")]
    pub entries: Bytes,
}

#[derive(Clone, Copy, PartialEq, Message)]
pub struct Container {
    #[prost(uint32, tag = "1")]
    pub index: u32,
    /// The container's header has at least this generation.
    #[prost(uint64, tag = "2")]
    pub generation: u64,
}

/// The last entry of a checkpoint.
#[derive(Clone, PartialEq, Message)]
pub struct Summary {
    /// The first generation of the log that the checkpoint does not cover, and its first frame.
    #[prost(uint64, tag = "1")]
    pub generation: u64,
    #[prost(uint64, tag = "2")]
    pub first_frame: u64,
    /// The log frames below this number were durable.
    #[prost(uint64, tag = "3")]
    pub durable_frame_end: u64,
    #[prost(uint32, tag = "4")]
    pub container_extent_count: u32,
    #[prost(message, repeated, tag = "5")]
    pub containers: Vec<Container>,
    /// Addresses that the extent entries show as used, but that nothing in this checkpoint refers to.
    #[prost(message, repeated, tag = "6")]
    pub unreferenced: Vec<Span>,
    /// Further such addresses may exist, because a page or a container was lost.
    #[prost(bool, tag = "7")]
    pub may_have_leaks: bool,
    /// `Log::recovered_frame_end`, if no frame that the checkpoint covers has had a host's write since.
    #[prost(uint64, optional, tag = "120")]
    pub recovered_frame_end: Option<u64>,
}

#[derive(Clone, PartialEq, Message)]
pub struct CatalogEntry {
    /// The map that the first four kinds of change apply to.
    #[prost(uint64, tag = "1")]
    pub map: u64,
    #[prost(oneof = "CatalogChange", tags = "2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 90, 220, 221")]
    pub change: Option<CatalogChange>,
}

#[derive(Clone, PartialEq, Oneof)]
pub enum CatalogChange {
    #[prost(message, tag = "2")]
    PutMap(PutMap),
    #[prost(message, tag = "3")]
    RemoveMap(Empty),
    #[prost(message, tag = "4")]
    ZeroGroups(ZeroGroups),
    #[prost(message, tag = "5")]
    PutGroup(PutGroup),
    #[prost(message, tag = "6")]
    AbsentExtents(Span),
    #[prost(message, tag = "7")]
    FreeExtents(Span),
    #[prost(message, tag = "8")]
    FullExtents(Span),
    #[prost(message, tag = "9")]
    PartialExtent(PartialExtent),
    #[prost(message, tag = "10")]
    Summary(Summary),
    /// Raises `Summary::durable_frame_end` at once, even in a partial frame.
    #[prost(uint64, tag = "11")]
    DurableFrameEnd(u64),
    /// Makes release 0.2.0 refuse the store, because it would take blocks with XXH3 checksums for corrupt.
    #[prost(message, tag = "12")]
    RequireXxh3(Empty),
    #[prost(message, tag = "13")]
    UsedExtents(UsedExtents),
    /// For a replica with `deferred_changes`, which a release before 0.4.0 would drop.
    #[prost(message, tag = "90")]
    PutDeferredMap(PutMap),
    /// For a replica with snapshots, which a release before 0.5.0 would drop.
    #[prost(message, tag = "220")]
    PutMapWithSnapshots(PutMap),
    #[prost(message, tag = "221")]
    PutSnapshotMap(PutSnapshotMap),
}

pub fn append_message(message: &impl Message, descriptor: &mut Vec<u8>) {
    message.encode_length_delimited(descriptor).expect("a vector grows as needed");
}

pub fn decode_messages<T: Message + Default>(
    mut descriptor: Bytes,
) -> impl Iterator<Item = Result<T, String>> {
    std::iter::from_fn(move || {
        (!descriptor.is_empty())
            .then(|| T::decode_length_delimited(&mut descriptor).map_err(|error| error.to_string()))
    })
}
