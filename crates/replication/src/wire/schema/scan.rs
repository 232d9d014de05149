//! Scans, which serve catch-up and verification.

use voldrain_schema::define_schema;

use super::log::Position;
use crate::message;

define_schema! {
    message ScanRequest for message::ScanRequest {
        1 => blocks: BlockRange,
        2 => mode: ScanMode,
        3 => known_committed: Position,
        4 => max_bytes: u32,
        5 => accepts_holes: bool,
        6 => prefers_hashes: bool,
        10 => is_deferrable: bool,
        90 => is_immediate: bool,
    }

    message BlockRange for std::ops::Range<u64> {
        1 => start: u64,
        2 => end: u64,
    }

    oneof ScanMode for voldrain_storage::ScanMode {
        1 => Changes {
            1 => after: u64,
            2 => through: u64,
        },
        2 => Contents,
        3 => Checksums,
        4 => Hashes,
        220 => Snapshot {
            1 => sequence: u64,
            2 => after: u64,
        },
        221 => SnapshotRanges {
            1 => sequence: u64,
            2 => after: u64,
        },
        222 => Revert { 1 => sequence: u64, },
    }

    message ScanReply for message::ScanReply {
        1 => result: ScanResult,
        2 => covered_through: u64,
        3 => committed: Option<Position>,
        4 => source_positions: Vec<Position>,
        220 => snapshots: OrDefault<SourceSnapshots>,
    }

    message SourceSnapshots for message::SourceSnapshots {
        1 => retained: Vec<u64>,
        2 => released: Vec<u64>,
    }

    message ScanResult for voldrain_storage::ScanResult {
        1 => extents: Vec<Extent>,
        2 => next_block: u64,
        3 => has_read_error: bool,
        90 => has_weak_checksums: Option<bool>,
        220 => older_versions: OrDefault<OlderVersions>,
    }

    message OlderVersions for voldrain_storage::OlderVersions {
        1 => extents: Vec<Extent>,
        4 => losses: Vec<LostVersions>,
    }

    message LostVersions for voldrain_storage::LostVersions {
        1 => blocks: BlockRange,
        2 => stamps: StampRange,
    }

    message StampRange for voldrain_storage::StampRange {
        1 => after: u64,
        2 => through: u64,
    }

    message Extent for voldrain_storage::Extent {
        1 => blocks: BlockRange,
        2 => stamp: u64,
        3 => content: ExtentContent,
    }

    oneof ExtentContent for voldrain_storage::ExtentContent {
        1 => Data(Bytes),
        2 => Zeros,
        3 => Checksums(Vec<u32>),
        4 => Corrupt,
        220 => Omitted,
    }
}
