//! The frames of the data path, whose headers are a kind and little-endian `u64` fields.
//!
//! A later release may append fields to a header, and a receiver ignores the bytes after those it knows.

use bytes::{Bytes, BytesMut};
use voldrain_schema::{Convert, DecodeError, Schema};
use voldrain_storage::{Entry, Operation};
use voldrain_types::{BLOCK_SIZE, Epoch, Position, ReplicaId, SequenceNumber, VolumeId};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{CodecError, MIN_PROTOCOL_VERSION, WireMessage, schema, write_tagged_frame};
use crate::message::{Address, Reply, Request, SessionId, SessionReply, SessionRequest};

/// The barrier's number. A request and its reply.
const BARRIER_KIND: u8 = 1;
/// Volume, replica, the sender's epoch, session, the committed number, the entry's epoch and number, and
/// the first block. The payload is the data.
const WRITE_KIND: u8 = 2;
/// Volume, replica, the sender's epoch, session and the committed number.
const COMMIT_KIND: u8 = 3;
/// Volume, session and the durable number.
const DURABLE_KIND: u8 = 4;
// Kind 5 is reserved.

#[derive(IntoBytes, Immutable)]
#[repr(C)]
struct FixedFrame<const N: usize> {
    header_length: U32,
    payload_length: U32,
    kind: u8,
    fields: [U64; N],
}

#[inline]
fn write_fields<const N: usize>(kind: u8, fields: [u64; N], payload_length: usize, output: &mut BytesMut) {
    let frame = FixedFrame {
        header_length: U32::new(1 + size_of::<[U64; N]>() as u32),
        payload_length: U32::new(payload_length as u32),
        kind,
        fields: fields.map(U64::new),
    };
    output.extend_from_slice(frame.as_bytes());
}

#[inline]
fn read_fields<const N: usize>(header: &[u8]) -> Result<[u64; N], CodecError> {
    let (fields, _) =
        <[U64; N]>::read_from_prefix(header).map_err(|_| CodecError::TruncatedHeader(header.len()))?;
    Ok(fields.map(U64::get))
}

fn build_session_request([volume, replica, epoch, session]: [u64; 4], body: SessionRequest) -> Request {
    let address = Address { volume: VolumeId(volume), replica: ReplicaId(replica), epoch: Epoch(epoch) };
    Request::Session { address, session: SessionId(session), body }
}

/// A peer with a version before 3 would ignore what a message says about snapshots or fills.
fn select_min_version(has_snapshots: bool) -> u16 {
    if has_snapshots { 3 } else { MIN_PROTOCOL_VERSION }
}

fn check_no_payload(payload: &Bytes) -> Result<(), CodecError> {
    if payload.is_empty() { Ok(()) } else { Err(CodecError::InvalidPayload(payload.len())) }
}

impl WireMessage for Request {
    #[inline]
    fn get_min_version(&self) -> u16 {
        let Self::Session { body, .. } = self else { return MIN_PROTOCOL_VERSION };
        select_min_version(match body {
            SessionRequest::Append { entry, .. } => {
                matches!(
                    entry.operation,
                    Operation::CreateSnapshot(_) | Operation::DeleteSnapshot(_) | Operation::FillProgress(_)
                )
            }
            SessionRequest::Skip { snapshots, fill_progress, .. } => {
                !snapshots.is_empty() || fill_progress.id > 0
            }
            body => matches!(body, SessionRequest::ReleaseSnapshot(_)),
        })
    }

    #[inline]
    fn write_frame(self, output: &mut BytesMut) -> Option<Bytes> {
        match self {
            Self::Barrier(number) => write_fields(BARRIER_KIND, [number], 0, output),
            Self::Session {
                address: Address { volume, replica, epoch },
                session,
                body:
                    SessionRequest::Append {
                        entry: Entry { position, operation: Operation::Write { first_block, data } },
                        committed,
                    },
            } => {
                let Position { epoch: Epoch(entry_epoch), sequence: SequenceNumber(sequence) } = position;
                let fields = [
                    volume.0,
                    replica.0,
                    epoch.0,
                    session.0,
                    committed.0,
                    entry_epoch,
                    sequence,
                    first_block,
                ];
                write_fields(WRITE_KIND, fields, data.len(), output);
                return Some(data);
            }
            Self::Session {
                address: Address { volume, replica, epoch },
                session,
                body: SessionRequest::Commit(committed),
            } => write_fields(COMMIT_KIND, [volume.0, replica.0, epoch.0, session.0, committed.0], 0, output),
            request => write_tagged_frame(&schema::Request::convert_to_wire(&request), output),
        }
        None
    }

    #[inline]
    fn read_header(kind: u8, header: &[u8]) -> Result<Option<Self>, CodecError> {
        Ok(match kind {
            BARRIER_KIND => Some(Self::Barrier(read_fields::<1>(header)?[0])),
            WRITE_KIND => {
                let [session_fields @ .., committed, epoch, sequence, first_block] =
                    read_fields::<8>(header)?;
                let position = Position { epoch: Epoch(epoch), sequence: SequenceNumber(sequence) };
                let entry =
                    Entry { position, operation: Operation::Write { first_block, data: Bytes::new() } };
                let body = SessionRequest::Append { entry, committed: SequenceNumber(committed) };
                Some(build_session_request(session_fields, body))
            }
            COMMIT_KIND => {
                let [session_fields @ .., committed] = read_fields::<5>(header)?;
                Some(build_session_request(session_fields, SessionRequest::Commit(SequenceNumber(committed))))
            }
            _ => None,
        })
    }

    fn read_tagged_header(header: Bytes) -> Result<Option<Self>, DecodeError> {
        schema::Request::decode_known_value(header)
    }

    #[inline]
    fn attach_payload(&mut self, payload: Bytes) -> Result<(), CodecError> {
        let Self::Session {
            body: SessionRequest::Append { entry: Entry { operation: Operation::Write { data, .. }, .. }, .. },
            ..
        } = self
        else {
            return check_no_payload(&payload);
        };
        if payload.is_empty() || !payload.len().is_multiple_of(BLOCK_SIZE) {
            return Err(CodecError::InvalidPayload(payload.len()));
        }
        *data = payload;
        Ok(())
    }
}

impl WireMessage for Reply {
    #[inline]
    fn get_min_version(&self) -> u16 {
        select_min_version(match self {
            Self::Scan { result: Some(reply), .. } => !reply.result.older_versions.is_empty(),
            Self::Session { body: SessionReply::Opened(summary) | SessionReply::Failed(summary), .. } => {
                !summary.snapshots.committed.is_empty()
            }
            _ => false,
        })
    }

    #[inline]
    fn write_frame(self, output: &mut BytesMut) -> Option<Bytes> {
        match self {
            Self::Barrier(number) => write_fields(BARRIER_KIND, [number], 0, output),
            Self::Session { volume, session, body: SessionReply::Durable(durable) } => {
                write_fields(DURABLE_KIND, [volume.0, session.0, durable.0], 0, output);
            }
            reply => write_tagged_frame(&schema::Reply::convert_to_wire(&reply), output),
        }
        None
    }

    #[inline]
    fn read_header(kind: u8, header: &[u8]) -> Result<Option<Self>, CodecError> {
        Ok(match kind {
            BARRIER_KIND => Some(Self::Barrier(read_fields::<1>(header)?[0])),
            DURABLE_KIND => {
                let [volume, session, durable] = read_fields(header)?;
                let body = SessionReply::Durable(SequenceNumber(durable));
                Some(Self::Session { volume: VolumeId(volume), session: SessionId(session), body })
            }
            _ => None,
        })
    }

    fn read_tagged_header(header: Bytes) -> Result<Option<Self>, DecodeError> {
        schema::Reply::decode_known_value(header)
    }

    #[inline]
    fn attach_payload(&mut self, payload: Bytes) -> Result<(), CodecError> {
        check_no_payload(&payload)
    }
}
