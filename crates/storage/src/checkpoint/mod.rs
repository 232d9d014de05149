//! The checkpoint file: the state of every replica at one point of the log.
//!
//! It holds each replica's uncommitted tail and unwritable changes, so no replica pins the log. It is
//! stored twice, because no replica file can be read without it.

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
const COPY_NAMES: [&str; 2] = [CHECKPOINT_NAME, "checkpoint-copy"];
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
    /// The least generation that the file must have. Stored in the extension.
    #[serde(skip)]
    pub file_generation: u64,
}

/// One for each `ReplicaImage`, after the `Checkpoint` in the payload. Release 0.1.0 wrote none.
#[derive(Serialize, Deserialize)]
struct ReplicaExtension {
    file_generation: u64,
    has_lost_records: bool,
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
    /// Returns the result of reading each copy, or `None` if `names` has no copy.
    pub fn read_copies(
        file_system: &dyn FileSystem,
        names: &[String],
    ) -> Option<[Result<Self, StoreError>; 2]> {
        let is_listed = |name: &str| names.iter().any(|listed| listed == name);
        COPY_NAMES.into_iter().any(is_listed).then(|| {
            COPY_NAMES.map(|name| match is_listed(name) {
                true => Self::read_file(file_system, name),
                false => Err(StoreError::new_corrupt(name, "it is missing")),
            })
        })
    }

    /// Orders the checkpoints of one store by age.
    pub fn get_version(&self) -> (u64, u64, usize) {
        (self.log_start.last_frame, self.log_start.run, self.segment_count)
    }

    fn read_file(file_system: &dyn FileSystem, name: &str) -> Result<Self, StoreError> {
        let read_content = || {
            let file = file_system.open_file(name, OpenOptions::default())?;
            let mut content = vec![0; file.get_length()? as usize];
            file.read_at(&mut content, 0).map(|()| content)
        };
        let content = read_content().map_err(add_context("read", name))?;
        let (header, remainder) = CheckpointHeader::read_from_prefix(&content)
            .ok()
            .filter(|(header, _)| header.magic == CHECKPOINT_MAGIC)
            .ok_or_else(|| StoreError::new_corrupt(name, "its header is invalid"))?;
        if header.version.get() != FORMAT_VERSION {
            return Err(StoreError::UnsupportedVersion {
                file: name.to_owned(),
                version: header.version.get(),
            });
        }
        let payload = remainder
            .get(..header.payload_length.get() as usize)
            .filter(|payload| compute_checksum(payload) == header.payload_checksum.get())
            .ok_or_else(|| StoreError::new_corrupt(name, "its checksum does not match"))?;
        Self::decode_payload(payload).map_err(|error| StoreError::new_corrupt(name, error))
    }

    fn decode_payload(payload: &[u8]) -> postcard::Result<Self> {
        let (mut checkpoint, remainder) = postcard::take_from_bytes::<Self>(payload)?;
        let extensions: Vec<ReplicaExtension> =
            if remainder.is_empty() { Vec::new() } else { postcard::from_bytes(remainder)? };
        for (image, extension) in checkpoint.replicas.iter_mut().zip(extensions) {
            image.file_generation = extension.file_generation;
            image.state.has_lost_records = extension.has_lost_records;
        }
        Ok(checkpoint)
    }

    /// Replaces each copy atomically and durably.
    pub fn write_file(&self, file_system: &dyn FileSystem) -> io::Result<()> {
        let build_extension = |image: &ReplicaImage| ReplicaExtension {
            file_generation: image.file_generation,
            has_lost_records: image.state.has_lost_records,
        };
        let extensions: Vec<_> = self.replicas.iter().map(build_extension).collect();
        let payload = postcard::to_stdvec(&(self, extensions)).map_err(io::Error::other)?;
        let header = CheckpointHeader {
            magic: CHECKPOINT_MAGIC,
            version: FORMAT_VERSION.into(),
            payload_checksum: compute_checksum(&payload).into(),
            payload_length: (payload.len() as u64).into(),
        };
        let content = [header.as_bytes(), &payload].concat();
        let write_content = || {
            for name in COPY_NAMES {
                let options = OpenOptions { should_create: true, is_direct: false };
                let file = file_system.open_file(&format!("{name}.new"), options)?;
                file.write_at(&content, 0)?;
                file.sync_data()?;
            }
            // New replica files must be durable before the checkpoint that requires them.
            file_system.sync_directory()?;
            for name in COPY_NAMES {
                file_system.rename_file(&format!("{name}.new"), name)?;
            }
            file_system.sync_directory()
        };
        write_content().map_err(add_context("write", CHECKPOINT_NAME))
    }
}
