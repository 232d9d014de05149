//! A manifest describes one backup completely: it names every pack that a restore reads.

use std::ops::Range;

use uuid::Uuid;
use voldrain_schema::{DecodeError, Schema};
use voldrain_types::{BLOCK_SIZE, BackupSeries, Position};

/// The blocks of 1 GiB. No pack crosses a multiple of it, so each segment has its own chain of layers.
pub(crate) const SEGMENT_BLOCK_COUNT: u64 = (1 << 30) / BLOCK_SIZE as u64;
/// The most data in one pack, which is 16 MiB.
pub(crate) const MAX_PACK_BLOCK_COUNT: u64 = 4096;

/// What a backup records about its volume and its snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BackupDescription {
    pub volume_name: String,
    pub size_bytes: u64,
    pub logical_block_size: u32,
    pub snapshot_uuid: Uuid,
    pub position: Position,
    /// The time of the snapshot.
    pub created_at_ms: u64,
    /// The UUID of the command that asked for it. A scheduled backup has none, and only it expires.
    pub request_uuid: Option<Uuid>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Pack {
    pub first_block: u64,
    pub end_block: u64,
    pub data_block_count: u64,
    /// The pack has every allocated block of its range, and not only those that have changed.
    pub is_whole: bool,
    /// The size of its object.
    pub stored_bytes: u64,
}

impl Pack {
    pub fn get_blocks(&self) -> Range<u64> {
        self.first_block..self.end_block
    }

    pub fn get_segment_index(&self) -> u64 {
        self.first_block / SEGMENT_BLOCK_COUNT
    }
}

/// The packs that one backup has uploaded, and that are still needed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Layer {
    pub number: u64,
    pub snapshot_uuid: Uuid,
    /// Ascending and disjoint.
    pub packs: Vec<Pack>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Manifest {
    /// `None` marks the deletion of the newest backup.
    pub description: Option<BackupDescription>,
    /// Oldest first. A block has the contents of the last layer that has it, and is zeros if none does.
    pub layers: Vec<Layer>,
}

impl Manifest {
    pub fn iter_packs(&self) -> impl Iterator<Item = (&Layer, &Pack)> {
        self.layers.iter().flat_map(|layer| layer.packs.iter().map(move |pack| (layer, pack)))
    }

    pub fn encode(&self) -> Vec<u8> {
        schema::Manifest::encode_value(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let manifest: Self = schema::Manifest::decode_value(bytes)?;
        let size_bytes = manifest.description.as_ref().map_or(0, |description| description.size_bytes);
        let is_valid = |pack: &Pack| {
            pack.first_block < pack.end_block
                && pack.end_block <= size_bytes / BLOCK_SIZE as u64
                && (pack.end_block - 1) / SEGMENT_BLOCK_COUNT == pack.get_segment_index()
                && pack.data_block_count <= MAX_PACK_BLOCK_COUNT
                && pack.stored_bytes <= u32::MAX.into()
        };
        if !size_bytes.is_multiple_of(BLOCK_SIZE as u64)
            || !manifest.iter_packs().all(|(_, pack)| is_valid(pack))
        {
            return Err(DecodeError::InvalidValue("the size or a pack is out of range".into()));
        }
        Ok(manifest)
    }
}

/// Each owner has a prefix of its own, to which a bucket's policy can confine it.
pub(crate) fn get_owner_prefix(owner: Option<&str>) -> &str {
    owner.unwrap_or("unowned")
}

pub(crate) fn get_series_prefix(series: &BackupSeries) -> String {
    format!("{}/{}", get_owner_prefix(series.owner.as_deref()), series.volume_uuid)
}

pub(crate) fn get_manifest_name(series: &BackupSeries, number: u64) -> String {
    format!("{}/manifests/{number:010}", get_series_prefix(series))
}

/// The name determines the blocks in the pack, so attempts that overlap in time may overwrite each other's packs.
pub(crate) fn get_pack_name(series: &BackupSeries, layer: &Layer, pack: &Pack) -> String {
    let (Layer { number, snapshot_uuid, .. }, Pack { first_block, end_block, .. }) = (layer, pack);
    let (prefix, kind) = (get_series_prefix(series), if pack.is_whole { "whole" } else { "changes" });
    format!("{prefix}/packs/{number:010}-{}-{first_block:x}-{end_block:x}-{kind}", snapshot_uuid.simple())
}

/// Returns the number with which the file name of a manifest or a pack starts.
pub(crate) fn parse_object_number(name: &str) -> Option<u64> {
    let (directory, file_name) = name.rsplit_once('/')?;
    let digits = if directory.ends_with("/packs") { file_name.split_once('-')?.0 } else { file_name };
    digits.parse().ok().filter(|number| format!("{number:010}") == digits && *number < u64::MAX)
}

mod schema {
    voldrain_schema::define_schema! {
        message Manifest for super::Manifest {
            1 => description: Option<BackupDescription>,
            2 => layers: Vec<Layer>,
        }

        message BackupDescription for super::BackupDescription {
            1 => volume_name: String,
            2 => size_bytes: u64,
            3 => logical_block_size: u32,
            5 => snapshot_uuid: Bytes,
            6 => position: Position,
            7 => created_at_ms: u64,
            8 => request_uuid: Option<Bytes>,
        }

        message Position for voldrain_types::Position {
            1 => epoch: u64,
            2 => sequence: u64,
        }

        message Layer for super::Layer {
            1 => number: u64,
            2 => snapshot_uuid: Bytes,
            3 => packs: Vec<Pack>,
        }

        message Pack for super::Pack {
            1 => first_block: u64,
            2 => end_block: u64,
            3 => data_block_count: u64,
            4 => is_whole: bool,
            5 => stored_bytes: u64,
        }
    }
}

#[cfg(test)]
mod tests {
    use voldrain_fuzz::{fuzz_parser, mutate_message};

    use super::*;

    #[test]
    fn fuzzed_manifests_round_trip_and_name_only_small_packs() {
        let pack =
            Pack { first_block: 5, end_block: 500, data_block_count: 9, is_whole: true, stored_bytes: 99 };
        let sample = Manifest {
            description: Some(BackupDescription { size_bytes: 1 << 40, ..Default::default() }),
            layers: vec![Layer { number: 1, snapshot_uuid: Uuid::max(), packs: vec![pack] }],
        };
        fuzz_parser(5000, vec![sample.encode()], mutate_message, |input| {
            let manifest = Manifest::decode(input).ok()?;
            assert!(manifest.iter_packs().all(|(_, pack)| crate::pack::get_max_pack_bytes(pack) < 20 << 20));
            assert_eq!(Manifest::decode(&manifest.encode()).unwrap(), manifest);
            Some(manifest.encode())
        });
    }
}
