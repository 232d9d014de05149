//! The format of a log frame: a header, records in postcard encoding, and padding to a page.

use serde::{Deserialize, Serialize};
use voldrain_types::{ReplicaId, VolumeId};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::Record;
use crate::disk::{FORMAT_VERSION, compute_bound_checksum, compute_checksum};
use crate::file_system::{PAGE_SIZE, get_aligned_slice};

const FRAME_MAGIC: [u8; 8] = *b"VOLDRLOG";
const HEADER_SIZE: usize = size_of::<FrameHeader>();

#[derive(Debug, Serialize, Deserialize)]
pub enum LogRecord {
    Create {
        replica: ReplicaId,
        volume: VolumeId,
    },
    Delete {
        replica: ReplicaId,
    },
    Apply {
        replica: ReplicaId,
        record: Record,
    },
    /// A `Record::Install` whose data is in the replica file. `Checksums` stands for `Data`.
    ApplyFromFile {
        replica: ReplicaId,
        record: Record,
    },
}

impl LogRecord {
    pub fn get_encoded_size(&self) -> usize {
        postcard::experimental::serialized_size(self).expect("a record has a known size")
    }
}

#[derive(Clone, Copy, Debug)]
pub struct FrameIdentity {
    pub number: u64,
    /// Increases each time the store is opened. It tells a frame from one with the same number that
    /// an earlier run wrote beyond a torn frame.
    pub run: u64,
    /// The last frame that was durable when this one was written. A missing frame up to that number
    /// is corruption, not a torn write.
    pub durable_number: u64,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct FrameHeader {
    magic: [u8; 8],
    version: U32,
    number: U64,
    run: U64,
    durable_number: U64,
    payload_length: U32,
    payload_checksum: U32,
    checksum: U32,
}

/// Returns the space that a frame with `payload_length` bytes of records takes.
pub fn get_frame_length(payload_length: usize) -> usize {
    (HEADER_SIZE + payload_length).next_multiple_of(PAGE_SIZE)
}

/// Encodes a frame for `offset` in `storage`. `payload_length` is the encoded size of `records`.
pub fn encode_frame<'a>(
    storage: &'a mut Vec<u8>,
    salt: u64,
    offset: u64,
    identity: FrameIdentity,
    records: &[LogRecord],
    payload_length: usize,
) -> &'a [u8] {
    let frame = get_aligned_slice(storage, get_frame_length(payload_length));
    let mut end = HEADER_SIZE;
    for record in records {
        end +=
            postcard::to_slice(record, &mut frame[end..]).expect("payload_length covers the records").len();
    }
    frame[end..].fill(0);
    let mut header = FrameHeader {
        magic: FRAME_MAGIC,
        version: FORMAT_VERSION.into(),
        number: identity.number.into(),
        run: identity.run.into(),
        durable_number: identity.durable_number.into(),
        payload_length: u32::try_from(payload_length).expect("a frame is shorter than 4 GiB").into(),
        payload_checksum: compute_checksum(&frame[HEADER_SIZE..end]).into(),
        checksum: 0.into(),
    };
    header.checksum.set(header.compute_checksum(salt, offset));
    frame[..HEADER_SIZE].copy_from_slice(header.as_bytes());
    frame
}

impl FrameHeader {
    /// Returns the header at the start of `page`, which is at `offset`, if there is a valid one.
    pub fn parse_page(page: &[u8], salt: u64, offset: u64) -> Option<Self> {
        let (header, _) = Self::read_from_prefix(page).ok()?;
        (header.magic == FRAME_MAGIC && header.checksum.get() == header.compute_checksum(salt, offset))
            .then_some(header)
    }

    fn compute_checksum(&self, salt: u64, offset: u64) -> u32 {
        compute_bound_checksum(salt, offset, &self.as_bytes()[..HEADER_SIZE - 4])
    }

    pub fn get_version(&self) -> u32 {
        self.version.get()
    }

    pub fn get_identity(&self) -> FrameIdentity {
        FrameIdentity {
            number: self.number.get(),
            run: self.run.get(),
            durable_number: self.durable_number.get(),
        }
    }

    pub fn get_frame_length(&self) -> usize {
        get_frame_length(self.payload_length.get() as usize)
    }

    /// Returns the payload of `frame` if it matches its checksum.
    pub fn extract_payload<'a>(&self, frame: &'a [u8]) -> Option<&'a [u8]> {
        let payload = frame.get(HEADER_SIZE..HEADER_SIZE + self.payload_length.get() as usize)?;
        (compute_checksum(payload) == self.payload_checksum.get()).then_some(payload)
    }
}

pub fn decode_records(mut payload: &[u8]) -> postcard::Result<Vec<LogRecord>> {
    let mut records = Vec::new();
    while !payload.is_empty() {
        let record;
        (record, payload) = postcard::take_from_bytes(payload)?;
        records.push(record);
    }
    Ok(records)
}
