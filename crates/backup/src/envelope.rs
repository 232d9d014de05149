//! The encoding of every object: a header, a zstd frame and a trailer.
//!
//! | Part | Without a key | With a key |
//! |---|---|---|
//! | Header | `VDBK`, the version, 0 | `VDBK`, the version, 1, 8 bytes that identify the key, a salt of 32 bytes |
//! | Body | The frame | The frame under AES-256-GCM, with a key that HKDF-SHA-256 derives from the salt |
//! | Trailer | SHA-256 of the name, the header and the body | The GCM tag, which also covers the name and the header |
//!
//! The trailer covers the name, so an intact object under another name is refused. It is checked before decompression.

use std::io::{Read, Write};

use bytes::Bytes;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::{digest, hkdf, hmac};

const MAGIC: &[u8; 4] = b"VDBK";
const FORMAT_VERSION: u8 = 1;
const PLAIN_HEADER_BYTES: usize = MAGIC.len() + 2;
const KEY_ID_BYTES: usize = 8;
const SALT_BYTES: usize = 32;
const ENCRYPTED_HEADER_BYTES: usize = PLAIN_HEADER_BYTES + KEY_ID_BYTES + SALT_BYTES;
const COMPRESSION_LEVEL: i32 = 1;
/// Holds any pack.
const MAX_PREALLOCATED_BYTES: usize = 20 << 20;

#[derive(Clone)]
pub(crate) struct Key(pub [u8; 32]);

impl Key {
    fn compute_id(&self) -> [u8; KEY_ID_BYTES] {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), b"voldrain backup key id");
        *tag.as_ref().first_chunk().expect("SHA-256 has 32 bytes")
    }

    /// The result encrypts one object, so its nonce is constant.
    fn derive_object_key(&self, salt: &[u8]) -> (LessSafeKey, Nonce) {
        let secret = hkdf::Salt::new(hkdf::HKDF_SHA256, salt).extract(&self.0);
        let material =
            secret.expand(&[b"voldrain backup object"], &AES_256_GCM).expect("the length is valid");
        (LessSafeKey::new(UnboundKey::from(material)), Nonce::assume_unique_for_key([0; NONCE_LEN]))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum EnvelopeError {
    #[error("it is encrypted, and key_file is not set")]
    MissingKey,
    #[error("it is not encrypted, and key_file is set")]
    UnexpectedKey,
    #[error("it is encrypted with another key than that in key_file")]
    WrongKey,
    #[error("it has the format version {0}, which a newer release may have written")]
    UnknownVersion(u8),
    #[error("{0}")]
    Damaged(&'static str),
}

/// Compresses its input as it arrives.
pub(crate) struct ObjectWriter {
    encoder: zstd::Encoder<'static, Vec<u8>>,
    key: Option<Key>,
}

impl ObjectWriter {
    pub fn new(key: Option<&Key>, capacity_bytes: usize) -> Self {
        let mut header = Vec::with_capacity(zstd::zstd_safe::compress_bound(capacity_bytes) + 128);
        header.extend(MAGIC.iter().chain(&[FORMAT_VERSION, key.is_some().into()]));
        if let Some(key) = key {
            header.extend(key.compute_id().into_iter().chain(rand::random::<[u8; SALT_BYTES]>()));
        }
        let encoder = zstd::Encoder::new(header, COMPRESSION_LEVEL).expect("the level is valid");
        Self { encoder, key: key.cloned() }
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) {
        self.encoder.write_all(bytes).expect("a vector takes all output");
    }

    pub fn finish_object(self, name: &str) -> Bytes {
        let mut object = self.encoder.finish().expect("a vector takes all output");
        match self.key {
            None => object.extend_from_slice(compute_digest(name, &object).as_ref()),
            Some(key) => {
                let (header, body) = object.split_at_mut(ENCRYPTED_HEADER_BYTES);
                let (key, nonce) = key.derive_object_key(&header[ENCRYPTED_HEADER_BYTES - SALT_BYTES..]);
                let tag = key.seal_in_place_separate_tag(nonce, build_aad(name, header), body);
                object.extend_from_slice(tag.expect("an object is far below the limit of GCM").as_ref());
            }
        }
        object.into()
    }
}

fn compute_digest(name: &str, contents: &[u8]) -> digest::Digest {
    let mut context = digest::Context::new(&digest::SHA256);
    [name.as_bytes(), b"\0", contents].into_iter().for_each(|part| context.update(part));
    context.finish()
}

fn build_aad(name: &str, header: &[u8]) -> Aad<Vec<u8>> {
    Aad::from([name.as_bytes(), b"\0", header].concat())
}

/// Returns the contents of `object`, which may have at most `max_bytes`.
pub(crate) fn decode_object(
    key: Option<&Key>,
    name: &str,
    mut object: Vec<u8>,
    max_bytes: usize,
) -> Result<Bytes, EnvelopeError> {
    const TRUNCATED: EnvelopeError = EnvelopeError::Damaged("it is truncated");
    const MISMATCH: EnvelopeError =
        EnvelopeError::Damaged("its checksum does not match its contents and name");
    let &[magic @ .., version, cipher] = object.first_chunk::<PLAIN_HEADER_BYTES>().ok_or(TRUNCATED)?;
    if magic != *MAGIC || cipher > 1 {
        return Err(EnvelopeError::Damaged("it lacks the header of a backup object"));
    } else if version != FORMAT_VERSION {
        return Err(EnvelopeError::UnknownVersion(version));
    }
    let frame = match (key, cipher == 1) {
        (None, true) => return Err(EnvelopeError::MissingKey),
        (Some(_), false) => return Err(EnvelopeError::UnexpectedKey),
        (None, false) => {
            let (contents, digest) =
                object.split_last_chunk::<{ digest::SHA256_OUTPUT_LEN }>().ok_or(TRUNCATED)?;
            if compute_digest(name, contents).as_ref() != digest {
                return Err(MISMATCH);
            }
            contents.get(PLAIN_HEADER_BYTES..).ok_or(TRUNCATED)?
        }
        (Some(key), true) => {
            let (header, body) = object.split_at_mut_checked(ENCRYPTED_HEADER_BYTES).ok_or(TRUNCATED)?;
            let (key_id, salt) = header[PLAIN_HEADER_BYTES..].split_at(KEY_ID_BYTES);
            if key_id != key.compute_id() {
                return Err(EnvelopeError::WrongKey);
            }
            let (key, nonce) = key.derive_object_key(salt);
            &*key.open_in_place(nonce, build_aad(name, header), body).map_err(|_| MISMATCH)?
        }
    };
    let mut contents = Vec::with_capacity(max_bytes.min(MAX_PREALLOCATED_BYTES));
    let length = zstd::Decoder::with_buffer(frame)
        .and_then(|decoder| decoder.take(max_bytes as u64 + 1).read_to_end(&mut contents));
    match length {
        Ok(length) if length <= max_bytes => Ok(contents.into()),
        _ => Err(EnvelopeError::Damaged("its contents are too large or no zstd frame")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEYS: [Option<Key>; 2] = [None, Some(Key([7; 32]))];
    const CONTENTS: &[u8] = b"the contents of an object";

    fn encode_object(key: Option<&Key>) -> Vec<u8> {
        let mut writer = ObjectWriter::new(key, 0);
        writer.append_bytes(CONTENTS);
        writer.finish_object("name").into()
    }

    #[test]
    fn each_changed_bit_and_each_truncation_is_refused() {
        for key in &KEYS {
            let (key, object) = (key.as_ref(), encode_object(key.as_ref()));
            assert_eq!(decode_object(key, "name", object.clone(), 100).unwrap(), CONTENTS);
            for bit in 0..object.len() * 8 {
                let mut changed = object.clone();
                changed[bit / 8] ^= 1 << (bit % 8);
                assert!(decode_object(key, "name", changed, 100).is_err(), "bit {bit}");
                assert!(decode_object(key, "name", object[..bit / 8].to_vec(), 100).is_err(), "bit {bit}");
            }
        }
    }

    #[test]
    fn object_under_another_name_or_above_its_limit_is_refused() {
        for key in &KEYS {
            let (key, object) = (key.as_ref(), encode_object(key.as_ref()));
            assert!(decode_object(key, "other", object.clone(), 100).is_err());
            assert!(decode_object(key, "name", object, CONTENTS.len() - 1).is_err());
        }
    }

    #[test]
    fn key_mismatches_are_told_apart() {
        let [plain, encrypted] = KEYS.map(|key| encode_object(key.as_ref()));
        let decode = |key, object: &Vec<u8>| decode_object(key, "name", object.clone(), 100).unwrap_err();
        assert_eq!(decode(None, &encrypted), EnvelopeError::MissingKey);
        assert_eq!(decode(Some(&Key([8; 32])), &encrypted), EnvelopeError::WrongKey);
        assert_eq!(decode(Some(&Key([8; 32])), &plain), EnvelopeError::UnexpectedKey);
    }

    #[test]
    fn encryption_hides_the_contents_and_never_repeats() {
        let [first, second] = [(); 2].map(|()| encode_object(KEYS[1].as_ref()));
        assert_ne!(first[ENCRYPTED_HEADER_BYTES..], second[ENCRYPTED_HEADER_BYTES..]);
        assert!(first.windows(8).all(|window| window != b"contents"));
    }
}
