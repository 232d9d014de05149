//! DH-HMAC-CHAP secrets in their `DHHC-1:` text form.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use ring::{digest, hmac};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SecretError {
    #[error("the secret must have the form DHHC-1:NN:BASE64: with NN from 00 to 03")]
    Format,
    #[error("the secret's key has {0} bytes, expected 32, 48 or 64")]
    KeyLength(usize),
    #[error("the secret's CRC-32 does not match its key")]
    Checksum,
}

/// Returns the HMAC algorithm of a hash identifier.
pub(super) fn find_algorithm(hash_id: u8) -> Option<hmac::Algorithm> {
    match hash_id {
        1 => Some(hmac::HMAC_SHA256),
        2 => Some(hmac::HMAC_SHA384),
        3 => Some(hmac::HMAC_SHA512),
        _ => None,
    }
}

fn compute_checksum(key: &[u8]) -> [u8; 4] {
    (crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32IsoHdlc, key) as u32).to_le_bytes()
}

/// A host's secret. `Debug` does not print it.
#[derive(Clone, PartialEq, Eq)]
pub struct Secret {
    /// The hash that binds the key to the host NQN, or 0 to use the key as it is.
    transform_hash_id: u8,
    key: Vec<u8>,
}

impl Secret {
    /// Creates a secret from bytes of a cryptographic random source.
    pub fn from_key(key: [u8; 32]) -> Self {
        Self { transform_hash_id: 0, key: key.to_vec() }
    }

    /// Parses the output of `nvme gen-dhchap-key`. Surrounding white space and a BOM are ignored.
    pub fn parse(text: &str) -> Result<Self, SecretError> {
        let fields: Vec<&str> = text.trim_start_matches('\u{feff}').trim().split(':').collect();
        let ["DHHC-1", hash_id @ ("00" | "01" | "02" | "03"), encoded, ""] = fields[..] else {
            return Err(SecretError::Format);
        };
        let decoded = STANDARD.decode(encoded).map_err(|_| SecretError::Format)?;
        let (key, checksum) = decoded.split_last_chunk().ok_or(SecretError::Format)?;
        if ![32, 48, 64].contains(&key.len()) {
            return Err(SecretError::KeyLength(key.len()));
        }
        if *checksum != compute_checksum(key) {
            return Err(SecretError::Checksum);
        }
        Ok(Self { transform_hash_id: hash_id.as_bytes()[1] - b'0', key: key.to_vec() })
    }

    /// Returns the text form, which reveals the key.
    pub fn to_text(&self) -> String {
        let encoded = STANDARD.encode([&self.key[..], &compute_checksum(&self.key)].concat());
        format!("DHHC-1:{:02}:{encoded}:", self.transform_hash_id)
    }

    /// Returns a hash that tells secrets apart without revealing them.
    pub fn get_fingerprint(&self) -> u64 {
        let hash = digest::digest(&digest::SHA256, self.to_text().as_bytes());
        u64::from_le_bytes(*hash.as_ref().first_chunk().expect("SHA-256 yields 32 bytes"))
    }

    pub(super) fn derive_key(&self, algorithm: hmac::Algorithm, host_nqn: &str) -> hmac::Key {
        let Some(transform) = find_algorithm(self.transform_hash_id) else {
            return hmac::Key::new(algorithm, &self.key);
        };
        let message = [host_nqn.as_bytes(), b"NVMe-over-Fabrics"].concat();
        hmac::Key::new(algorithm, hmac::sign(&hmac::Key::new(transform, &self.key), &message).as_ref())
    }
}

impl std::fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Secret(<redacted>)")
    }
}
