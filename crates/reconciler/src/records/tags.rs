//! Authenticates what nodes save for a recovery, so that a node cannot invent or change a record.
//!
//! A tag is a truncated HMAC-SHA256 under `StoreHistory::record_key`, which no node receives.

use std::fmt;

use bytes::Bytes;
use ring::{digest, hmac};
use voldrain_types::control::{HostEntry, Peer};

use super::{HostRecord, NodeRecord, Record};

const TAG_BYTES: usize = 16;
/// The Protocol Buffers key of field 260, and the length. Every release skips that field of a record.
const TAG_FIELD_PREFIX: [u8; 3] = [0xa2, 0x10, TAG_BYTES as u8];

/// `Debug` does not print it. It is empty in a store that no leader of release 0.5.0 has written.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct RecordTagKey(pub Bytes);

impl fmt::Debug for RecordTagKey {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("RecordTagKey")
    }
}

impl voldrain_schema::Scalar for RecordTagKey {
    type Wire = Bytes;

    fn to_scalar(&self) -> Bytes {
        self.0.clone()
    }

    fn from_scalar(wire: Bytes) -> Result<Self, voldrain_schema::DecodeError> {
        Ok(Self(Bytes::copy_from_slice(&wire)))
    }
}

impl RecordTagKey {
    pub(crate) fn from_seed(seed: u128) -> Self {
        let input = [b"record tag key".as_slice(), &seed.to_le_bytes()].concat();
        Self(Bytes::copy_from_slice(digest::digest(&digest::SHA256, &input).as_ref()))
    }
}

/// Keeps a tag of one kind from passing for another.
#[derive(Clone, Copy)]
enum TagKind {
    SavedRecord,
    Peer,
    HostEntry,
}

#[derive(Clone)]
pub(crate) struct RecordTagger(hmac::Key);

impl Default for RecordTagger {
    fn default() -> Self {
        Self::new(&RecordTagKey::default())
    }
}

impl RecordTagger {
    pub fn new(key: &RecordTagKey) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, &key.0))
    }

    fn compute_tag(&self, kind: TagKind, encoded: &[u8]) -> [u8; TAG_BYTES] {
        let mut context = hmac::Context::with_key(&self.0);
        context.update(&[kind as u8]);
        context.update(encoded);
        *context.sign().as_ref().first_chunk().expect("SHA-256 is longer than a tag")
    }

    /// Compares tags of both values, so that the duration reveals nothing about `expected`.
    fn is_same_tag(&self, tag: &[u8], expected: &[u8]) -> bool {
        hmac::verify(&self.0, tag, hmac::sign(&self.0, expected).as_ref()).is_ok()
    }

    pub fn append_tag(&self, encoded: &[u8]) -> Bytes {
        [encoded, &TAG_FIELD_PREFIX, &self.compute_tag(TagKind::SavedRecord, encoded)].concat().into()
    }

    pub fn is_record_authentic(&self, saved: &[u8]) -> bool {
        let Some(length) = saved.len().checked_sub(TAG_FIELD_PREFIX.len() + TAG_BYTES) else { return false };
        self.is_same_tag(&saved[length..], &self.append_tag(&saved[..length])[length..])
    }

    pub fn compute_peer_tag(&self, peer: &Peer) -> Bytes {
        let encoded = Record::Node(NodeRecord::from_peer(peer).into()).encode();
        Bytes::copy_from_slice(&self.compute_tag(TagKind::Peer, &encoded))
    }

    pub fn is_peer_authentic(&self, peer: &Peer) -> bool {
        self.is_same_tag(&peer.tag, &self.compute_peer_tag(peer))
    }

    pub fn compute_host_tag(&self, entry: &HostEntry) -> Bytes {
        let encoded = Record::Host(HostRecord::from_entry(entry)).encode();
        Bytes::copy_from_slice(&self.compute_tag(TagKind::HostEntry, &encoded))
    }

    pub fn is_host_authentic(&self, entry: &HostEntry) -> bool {
        self.is_same_tag(&entry.tag, &self.compute_host_tag(entry))
    }
}
