//! Reads the files `seen-revision` and `inventory` of format 1, which the first save then removes.
//!
//! The types repeat the positional encoding of that format, and must not change.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use serde::Deserialize;
use voldrain_types::control::{self, Endpoint};
use voldrain_types::version_1::VolumeRecord;
use voldrain_types::{NodeDisks, NodeId, RunId, StoreRevision, VolumeId};

use crate::data_directory::read_optional_file;

const REVISION_FILE_NAME: &str = "seen-revision";
const REVISION_DIGIT_COUNT: usize = 20;
/// Holds the byte 1, an `Inventory` in postcard, and the CRC-32C of both.
const INVENTORY_FILE_NAME: &str = "inventory";

#[derive(Deserialize)]
struct Inventory {
    node: NodeId,
    revision: StoreRevision,
    _is_saved: bool,
    peers: BTreeMap<NodeId, Peer>,
    /// Always empty.
    _hosts: Vec<()>,
    volumes: BTreeMap<VolumeId, VolumeRecord>,
}

#[derive(Deserialize)]
struct Peer {
    id: NodeId,
    name: String,
    run: RunId,
    is_online: bool,
    shard_count: u16,
    replication_endpoint: (String, u16),
    nvme_endpoint: (String, u16),
}

/// Returns an empty inventory if the files are missing or corrupt.
pub(super) fn load_inventory(directory: &Path) -> Result<control::Inventory> {
    let inventory = decode_inventory(&read_optional_file(&directory.join(INVENTORY_FILE_NAME))?);
    let mut inventory = inventory.map(convert_inventory).unwrap_or_default();
    let seen_revision = decode_revision(&read_optional_file(&directory.join(REVISION_FILE_NAME))?);
    inventory.revision = inventory.revision.max(seen_revision.unwrap_or_default());
    Ok(inventory)
}

pub(super) fn remove_files(directory: &Path) -> io::Result<()> {
    [REVISION_FILE_NAME, INVENTORY_FILE_NAME].iter().try_for_each(|name| {
        match fs::remove_file(directory.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result,
        }
    })
}

/// The file is a line of digits. Its CRC-32C may follow, with a NUL or newline byte for each bit.
fn decode_revision(bytes: &[u8]) -> Option<StoreRevision> {
    let (line, checksum_bits) = bytes.split_at_checked(REVISION_DIGIT_COUNT + 1)?;
    let checksum = crc_fast::crc32_iscsi(line);
    let expected_bits = (0..u32::BITS).map(|bit| if checksum >> bit & 1 == 1 { b'\n' } else { 0 });
    let revision = str::from_utf8(line).ok()?.strip_suffix('\n')?.parse().ok()?;
    (checksum_bits.is_empty() || checksum_bits.iter().copied().eq(expected_bits))
        .then_some(StoreRevision(revision))
}

fn decode_inventory(bytes: &[u8]) -> Option<Inventory> {
    let (contents, checksum) = bytes.split_last_chunk()?;
    let is_intact = crc_fast::crc32_iscsi(contents) == u32::from_le_bytes(*checksum);
    postcard::from_bytes(contents.strip_prefix(&[1]).filter(|_| is_intact)?).ok()
}

fn convert_inventory(inventory: Inventory) -> control::Inventory {
    let Inventory { node, revision, peers, volumes, .. } = inventory;
    control::Inventory {
        host_conflicts: Vec::new(),
        node,
        revision,
        is_outdated: true,
        records: Default::default(),
        peers: peers.into_iter().map(|(id, peer)| (id, convert_peer(peer))).collect(),
        hosts: BTreeMap::new(),
        secret_revisions: BTreeMap::new(),
        removed_volumes: Vec::new(),
        removed_records: Vec::new(),
        deleted_volumes: Vec::new(),
        volumes: volumes.into_iter().map(|(id, record)| (id, Arc::new(record.convert(revision)))).collect(),
    }
}

fn convert_peer(peer: Peer) -> control::Peer {
    let convert_endpoint = |(address, port)| Endpoint { address, port };
    control::Peer {
        id: peer.id,
        name: peer.name,
        run: peer.run,
        is_online: peer.is_online,
        degradation: None,
        min_lease_revision: Default::default(),
        disks: NodeDisks::default(),
        shard_count: peer.shard_count,
        replication_endpoint: convert_endpoint(peer.replication_endpoint),
        nvme_endpoint: convert_endpoint(peer.nvme_endpoint),
        tag: Default::default(),
    }
}
