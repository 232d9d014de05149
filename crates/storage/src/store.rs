//! The interface through which replication uses storage. No method blocks.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use voldrain_types::{DiskKey, ReplicaId, SequenceNumber, VolumeId};

use crate::{Extent, OlderVersions, Record, ReplicaState};

/// Numbers the changes submitted to one store since it was opened, across its replicas, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogIndex(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScanMode {
    /// `Data` and `Zeros` for the blocks whose stamps are above `after` and at most `through`.
    Changes { after: SequenceNumber, through: SequenceNumber },
    /// `Data` and `Zeros` for every block. Blocks never written are `Zeros` with stamp 0.
    Contents,
    /// `Checksums` and `Zeros` for every block whose stamp is above 0.
    Checksums,
    /// The same with XXH3, because all blocks that end with their own CRC-32C have the same CRC-32C.
    /// Release 0.2.0 does not know it.
    Hashes,
    /// `Data` and `Zeros` for the blocks whose stamps in the snapshot `sequence` are above `after`. Blocks are `Corrupt`
    /// with stamp 0 if their version may be lost, or if the replica does not retain that snapshot.
    Snapshot { sequence: SequenceNumber, after: SequenceNumber },
    /// The same with `Omitted` instead of `Data`. It reads only the maps, so it ignores the limit on bytes.
    SnapshotRanges { sequence: SequenceNumber, after: SequenceNumber },
    /// Like `Snapshot`, for the blocks whose latest stamps are above `sequence`. Those that the snapshot lacks are `Zeros`
    /// with stamp 0.
    Revert { sequence: SequenceNumber },
}

impl ScanMode {
    /// Returns the snapshot whose versions the mode selects.
    pub fn get_snapshot(self) -> Option<SequenceNumber> {
        match self {
            Self::Snapshot { sequence, .. }
            | Self::SnapshotRanges { sequence, .. }
            | Self::Revert { sequence } => Some(sequence),
            Self::Changes { .. } | Self::Contents | Self::Checksums | Self::Hashes => None,
        }
    }
}

/// The selected blocks of a prefix of the requested range, ascending. Blocks that fail a checksum
/// appear as `Corrupt`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScanResult {
    pub extents: Vec<Extent>,
    /// The other retained versions that the mode selects. `Contents` and the modes of a snapshot select none.
    pub older_versions: OlderVersions,
    /// The end of the prefix: above the requested start, and equal to the requested end when no
    /// selected block remains.
    pub next_block: u64,
    /// A read has failed, so the `Corrupt` blocks may be intact.
    pub has_read_error: bool,
    /// Whether a block has only the CRC-32C of release 0.2.0, which a misplaced block can match. Releases before 0.4.0
    /// do not say.
    pub has_weak_checksums: Option<bool>,
}

impl ScanResult {
    pub fn get_data_length(&self) -> usize {
        self.extents.iter().chain(&self.older_versions.extents).map(Extent::get_data_length).sum()
    }

    pub fn find_extent(&self, block: u64) -> Option<&Extent> {
        let index = self.extents.partition_point(|extent| extent.blocks.end <= block);
        self.extents.get(index).filter(|extent| extent.blocks.contains(&block))
    }
}

/// A block that has matched only the CRC-32C of release 0.2.0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WeakBlock {
    pub block: u64,
    pub stamp: SequenceNumber,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreEvent {
    /// Every change of the replica up to this index survives a power loss. Replicas progress independently,
    /// so this says nothing about the others. A replica that outruns its disk, or that needs space on a
    /// full one, gets the event late.
    ReplicaDurable {
        replica: ReplicaId,
        volume: VolumeId,
        index: LogIndex,
    },
    /// The data, or the blocks that failed a checksum or could not be read.
    ReadFinished {
        tag: u64,
        result: Result<Bytes, Vec<u64>>,
        /// Ascending. Only another replica can show that they are not misplaced.
        weak_blocks: Vec<WeakBlock>,
    },
    ScanFinished {
        tag: u64,
        result: ScanResult,
    },
    /// Writeback waits until these blocks are installed from another replica, because it cannot read their
    /// map. The event repeats, and the replica fails if no copy arrives. If they or their map are corrupt instead, it comes
    /// once, and they are among `find_lost_blocks`.
    BlocksUnreadable {
        replica: ReplicaId,
        volume: VolumeId,
        blocks: Range<u64>,
    },
    /// `find_damaged_snapshot_blocks` has further blocks.
    SnapshotsDamaged {
        replica: ReplicaId,
        volume: VolumeId,
    },
    /// The replica cannot be written (a failed write or flush) or is damaged. Its later records are
    /// ignored, and its outstanding reads and scans may never finish. `get_state` still returns every
    /// entry that was reported durable.
    Failed {
        replica: ReplicaId,
        reason: String,
    },
}

/// The latency within which a disk that is not faulty finishes some of its writes, whatever its load.
pub const FAST_WRITE_LATENCY: Duration = Duration::from_millis(50);

/// How soon a scan or a copy must finish.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// A host's read waits for it. It is not paced, and uses the caches.
    Immediate,
    /// Redundancy or an operator waits for it.
    Normal,
    /// While hosts use the disk, it gets small requests and a small part of the budget.
    Deferrable,
}

/// What a store's disk has done since the store was opened. It tells a backlog from a faulty disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskActivity {
    /// The requests of this store that have succeeded.
    pub read_count: u64,
    pub write_count: u64,
    /// The durable writes that took at most `FAST_WRITE_LATENCY`.
    pub fast_write_count: u64,
    /// The time during which a host's request of any store was on the disk for over `LATE_DISK_LATENCY`.
    pub late_time: Duration,
    /// The bytes that all stores of the disk have read and written.
    pub transferred_bytes: u64,
    /// How long the oldest request of this store has been on the disk.
    pub oldest_request_age: Option<Duration>,
}

/// The replicas of one shard.
///
/// A change is visible to `get_state`, and to reads and scans started later, at once. After a crash
/// the state and the blocks are those of a prefix of the changes that includes all reported durable. On a full disk, its
/// entries may also have a commit that was submitted later.
/// A read or scan that overlaps later commits returns, for each block, one complete version that is
/// at least as new as the one at its start. A store whose own files are damaged opens with what is
/// intact, and marks each replica that may have lost something: as failed, or with
/// `ReplicaState::has_lost_records`. Block indexes are not bounded by a volume size.
pub trait ReplicaStore {
    fn list_replicas(&self) -> Vec<ReplicaId>;

    fn get_state(&self, replica: ReplicaId) -> Option<&ReplicaState>;

    /// Whether the replica has failed because its own blocks are missing, outdated or unusable, while the
    /// store could hold a new replica. After any other failure, such as a failed flush, its data is intact.
    fn is_damaged(&self, replica: ReplicaId) -> bool;

    /// Returns the first blocks from `first_block` on that the store knows to be corrupt. That lasts across
    /// restarts, until they are written or installed by a repair.
    fn find_lost_blocks(&self, replica: ReplicaId, first_block: u64) -> Option<Range<u64>>;

    /// Whether a read or scan of this run has met a block with the checksum of release 0.2.0. An `Install` replaces
    /// that checksum.
    fn has_weak_checksums(&self, replica: ReplicaId) -> bool;

    /// Returns the first blocks from `first_block` on of which an older version is lost, corrupt or unreadable, until
    /// `Record::InstallOlderVersions` repairs them. Only a loss lasts across restarts.
    fn find_damaged_snapshot_blocks(&self, replica: ReplicaId, first_block: u64) -> Option<Range<u64>>;

    /// Returns, as of the last writeback, the space of the versions whose newest snapshot is `snapshot`.
    fn get_snapshot_bytes(&self, replica: ReplicaId, snapshot: SequenceNumber) -> u64;

    /// Returns the space of the replica's current blocks. An overwritten one counts twice until the next checkpoint.
    fn get_used_bytes(&self, replica: ReplicaId) -> u64;

    /// Returns a part of `blocks` outside which every committed block is zeros. It reads nothing from the disk, so that
    /// part may have zeros too.
    fn find_nonzero_blocks(&self, replica: ReplicaId, blocks: Range<u64>) -> Range<u64>;

    /// Creates an empty replica.
    fn create_replica(&mut self, replica: ReplicaId, volume: VolumeId);

    /// Deletes a replica and frees its space. Its outstanding reads and scans may never finish.
    /// Returns the index at which that is durable, or `None` if nothing was logged.
    fn delete_replica(&mut self, replica: ReplicaId) -> Option<LogIndex>;

    /// Applies and logs `record`. `ReplicaDurable` follows without another call, except that
    /// `Record::Commit` alone causes a delayed write to the log but no sync.
    fn submit_record(&mut self, replica: ReplicaId, record: Record) -> LogIndex;

    /// Reads committed blocks. The tail is not visible.
    fn start_read(&mut self, tag: u64, replica: ReplicaId, blocks: Range<u64>);

    /// Scans committed blocks. One result covers at most `max_bytes` of block
    /// data (at least one block, with all its versions) and a bounded amount of metadata.
    fn start_scan(
        &mut self,
        tag: u64,
        replica: ReplicaId,
        blocks: Range<u64>,
        mode: ScanMode,
        max_bytes: usize,
        urgency: Urgency,
    );

    /// Whether a copy of `urgency` should wait, for the disk's budget or for unwritten data.
    fn is_congested(&self, urgency: Urgency) -> bool;

    fn get_activity(&self) -> DiskActivity;

    /// Adds reads, which count in `DiskActivity::late_time`, so that `disk` gets `iops` requests a second. 0 ends that.
    fn set_probe_rate(&mut self, disk: DiskKey, iops: u32);

    /// Says whether hosts wait for the replica's entries, as they do at first. Only such entries slow down copies.
    fn set_awaited(&mut self, replica: ReplicaId, is_awaited: bool);

    /// Whether records of the replica wait while the disk is full, so that no work of the disk may admit them.
    fn is_waiting_for_space(&self, replica: ReplicaId) -> bool;

    /// Whether the store of `disk` has failed at its start, without any change, because a part of its log is unreadable.
    fn has_unreadable_log(&self, disk: DiskKey) -> bool;

    /// Whether that part may hold something that the replica needs.
    fn may_have_unreadable_records(&self, replica: ReplicaId) -> bool;

    /// Gives that part up for good, and makes the replicas usable. It blocks for one checkpoint.
    fn discard_unreadable_log(&mut self, disk: DiskKey);

    /// Returns the end of the latest durable log frame with an entry, or 0 if this opening of the store has written none.
    /// Frames are numbered across openings.
    fn get_written_frame_end(&self, disk: DiskKey) -> u64;

    /// Returns whether the log of `disk` ended before `frame_end` when it was opened. Its replicas then get
    /// `ReplicaState::has_lost_records`, durably before any later change.
    fn mark_lost_frames(&mut self, disk: DiskKey, frame_end: u64) -> bool;

    fn poll_event(&mut self) -> Option<StoreEvent>;

    // The defaults of the remaining methods are those of a store on one disk.

    /// Creates the replica on `disk` unless it exists. If that disk is absent, the replica has no state.
    fn open_replica(&mut self, replica: ReplicaId, volume: VolumeId, _disk: DiskKey) {
        if self.get_state(replica).is_none() {
            self.create_replica(replica, volume);
        }
    }

    fn list_disks(&self) -> Vec<DiskKey> {
        vec![DiskKey::DataDirectory]
    }

    fn get_disk(&self, _replica: ReplicaId) -> DiskKey {
        DiskKey::DataDirectory
    }

    fn is_disk_congested(&self, _disk: DiskKey, urgency: Urgency) -> bool {
        self.is_congested(urgency)
    }

    fn get_disk_activity(&self, _disk: DiskKey) -> DiskActivity {
        self.get_activity()
    }
}
