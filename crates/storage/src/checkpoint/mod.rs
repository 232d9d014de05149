//! The checkpoint file: the state of every replica at one point of the log.
//!
//! It holds each replica's uncommitted tail and unwritable changes, so no replica pins the log.

mod steps;

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use voldrain_types::ReplicaId;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::disk::{FORMAT_VERSION, compute_checksum};
use crate::error::add_context;
use crate::log::LogStart;
use crate::replica::{ChangeMap, FileIndex};
use crate::{FileSystem, OpenOptions, ReplicaState, StoreError};

pub use self::steps::Step;

pub const CHECKPOINT_NAME: &str = "checkpoint";
const TEMPORARY_NAME: &str = "checkpoint.new";
const CHECKPOINT_MAGIC: [u8; 8] = *b"VOLDRCKP";

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct CheckpointHeader {
    magic: [u8; 8],
    version: U32,
    payload_checksum: U32,
    payload_length: U64,
}

#[derive(Serialize, Deserialize)]
pub struct ReplicaImage {
    pub replica: ReplicaId,
    pub file_number: u64,
    pub state: ReplicaState,
    pub index: Arc<FileIndex>,
    /// Committed changes that could not be written to the file.
    pub changes: Option<Arc<ChangeMap>>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Checkpoint {
    pub salt: u64,
    pub log_start: LogStart,
    /// The least number of log segments.
    pub segment_count: usize,
    pub next_file_number: u64,
    pub replicas: Vec<ReplicaImage>,
}

impl Checkpoint {
    pub fn read_file(file_system: &dyn FileSystem) -> Result<Self, StoreError> {
        let read_content = || {
            let file = file_system.open_file(CHECKPOINT_NAME, OpenOptions::default())?;
            let mut content = vec![0; file.get_length()? as usize];
            file.read_at(&mut content, 0).map(|()| content)
        };
        let content = read_content().map_err(add_context("read", CHECKPOINT_NAME))?;
        let (header, remainder) = CheckpointHeader::read_from_prefix(&content)
            .ok()
            .filter(|(header, _)| header.magic == CHECKPOINT_MAGIC)
            .ok_or_else(|| StoreError::new_corrupt(CHECKPOINT_NAME, "its header is invalid"))?;
        if header.version.get() != FORMAT_VERSION {
            return Err(StoreError::UnsupportedVersion {
                file: CHECKPOINT_NAME.to_owned(),
                version: header.version.get(),
            });
        }
        let payload = remainder
            .get(..header.payload_length.get() as usize)
            .filter(|payload| compute_checksum(payload) == header.payload_checksum.get())
            .ok_or_else(|| StoreError::new_corrupt(CHECKPOINT_NAME, "its checksum does not match"))?;
        postcard::from_bytes(payload).map_err(|error| StoreError::new_corrupt(CHECKPOINT_NAME, error))
    }

    /// Replaces the checkpoint file atomically and durably.
    pub fn write_file(&self, file_system: &dyn FileSystem) -> io::Result<()> {
        let payload = postcard::to_stdvec(self).map_err(io::Error::other)?;
        let header = CheckpointHeader {
            magic: CHECKPOINT_MAGIC,
            version: FORMAT_VERSION.into(),
            payload_checksum: compute_checksum(&payload).into(),
            payload_length: (payload.len() as u64).into(),
        };
        let write_content = || {
            let file = file_system
                .open_file(TEMPORARY_NAME, OpenOptions { should_create: true, is_direct: false })?;
            file.write_at(&[header.as_bytes(), &payload].concat(), 0)?;
            file.sync_data()?;
            // New replica files must be durable before the checkpoint that requires them.
            file_system.sync_directory()?;
            file_system.rename_file(TEMPORARY_NAME, CHECKPOINT_NAME)?;
            file_system.sync_directory()
        };
        write_content().map_err(add_context("write", CHECKPOINT_NAME))
    }
}
