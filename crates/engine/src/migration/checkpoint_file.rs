//! The file `checkpoint`, which tells how far a store of release 0.1.0 is converted.
//!
//! That release wrote it with version 1. The migration replaces it with one of version 2, which that
//! release refuses, and which stays for that reason.

use serde::{Deserialize, Serialize};
use voldrain_disk_io::Directory;
use voldrain_types::ReplicaId;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::{MigrationError, version_1};
use crate::StoreError;

pub const NAME: &str = "checkpoint";
/// The copy of the version 1 file, while the migration runs.
pub const SOURCE_NAME: &str = "checkpoint-version-1";
const MAGIC: [u8; 8] = *b"VOLDRCKP";

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Header {
    magic: [u8; 8],
    version: U32,
    payload_checksum: U32,
    payload_length: U64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Progress {
    /// The new store holds the replicas below `replica` durably, and its blocks below `block`.
    Converting {
        replica: ReplicaId,
        block: u64,
    },
    Finished,
}

pub enum Contents {
    Version1(version_1::Checkpoint),
    Progress(Progress),
}

pub fn read_file(directory: &dyn Directory, name: &str) -> Result<Contents, MigrationError> {
    let content = directory.read_file(name)?;
    let (header, remainder) = Header::read_from_prefix(&content)
        .ok()
        .filter(|(header, _)| header.magic == MAGIC)
        .ok_or_else(|| MigrationError::new_corrupt(name, "its header is invalid"))?;
    let payload = remainder
        .get(..header.payload_length.get() as usize)
        .filter(|payload| crc_fast::crc32_iscsi(payload) == header.payload_checksum.get())
        .ok_or_else(|| MigrationError::new_corrupt(name, "its checksum does not match"))?;
    let contents = match header.version.get() {
        1 => postcard::from_bytes(payload).map(Contents::Version1),
        2 => postcard::from_bytes(payload).map(Contents::Progress),
        version => return Err(StoreError::UnsupportedVersion { file: name.to_owned(), version }.into()),
    };
    contents.map_err(|error| MigrationError::new_corrupt(name, error))
}

pub fn write_progress(directory: &dyn Directory, progress: Progress) -> std::io::Result<()> {
    let payload = postcard::to_stdvec(&progress).map_err(std::io::Error::other)?;
    let header = Header {
        magic: MAGIC,
        version: 2.into(),
        payload_checksum: crc_fast::crc32_iscsi(&payload).into(),
        payload_length: (payload.len() as u64).into(),
    };
    directory.replace_file(NAME, &[header.as_bytes(), &payload].concat())
}
