//! The encrypted form of a host's secret: `ENCRYPTED-1:`, the key's identifier, `:`, and the nonce,
//! ciphertext and tag of ChaCha20-Poly1305 in Base64. A node admits no host with a secret in this form.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::digest::{SHA256, digest};
use voldrain_types::control::{HostSecret, SecretKey};

const PREFIX: &str = "ENCRYPTED-1:";
const KEY_ID_BYTES: usize = 12;

/// Returns the identifier of the key that encrypts `secret`, or `None` if it is in clear text.
pub fn get_key_id(secret: &HostSecret) -> Option<&str> {
    split_encrypted_form(secret).map(|(key_id, _)| key_id)
}

fn split_encrypted_form(secret: &HostSecret) -> Option<(&str, &str)> {
    secret.0.strip_prefix(PREFIX)?.split_once(':')
}

pub struct SecretCipher {
    pub key: SecretKey,
    pub key_id: String,
    algorithm: LessSafeKey,
}

impl SecretCipher {
    pub fn new(key: SecretKey) -> Self {
        let key_id = STANDARD.encode(&digest(&SHA256, &key.0).as_ref()[..KEY_ID_BYTES]);
        let algorithm = UnboundKey::new(&CHACHA20_POLY1305, &key.0).expect("the key has 32 bytes");
        Self { key, key_id, algorithm: LessSafeKey::new(algorithm) }
    }

    pub fn encrypt(&self, secret: &HostSecret) -> HostSecret {
        let (nonce, mut bytes) = (rand::random::<[u8; NONCE_LEN]>(), secret.0.clone().into_bytes());
        self.algorithm
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut bytes)
            .expect("a secret is shorter than the cipher's limit");
        HostSecret(format!("{PREFIX}{}:{}", self.key_id, STANDARD.encode([&nonce, &bytes[..]].concat())))
    }

    /// Returns `None` unless `secret` is encrypted with this key.
    pub fn decrypt(&self, secret: &HostSecret) -> Option<HostSecret> {
        let (_, encoded) = split_encrypted_form(secret).filter(|(key_id, _)| *key_id == self.key_id)?;
        let mut bytes = STANDARD.decode(encoded).ok()?;
        let (nonce, ciphertext) = bytes.split_first_chunk_mut()?;
        let text = self
            .algorithm
            .open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), ciphertext)
            .ok()?;
        Some(HostSecret(str::from_utf8(text).ok()?.to_owned()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn secret_is_readable_only_with_its_key_and_unchanged() {
        let [cipher, other_cipher] = [1, 2].map(|byte| SecretCipher::new(SecretKey([byte; 32])));
        let secret = HostSecret("DHHC-1:00:example:".to_owned());
        let encrypted = cipher.encrypt(&secret);
        assert_ne!(encrypted, cipher.encrypt(&secret));
        assert_eq!((get_key_id(&encrypted), get_key_id(&secret)), (Some(cipher.key_id.as_str()), None));
        assert_eq!((cipher.decrypt(&encrypted), other_cipher.decrypt(&encrypted)), (Some(secret), None));
        for index in 0..encrypted.0.len() {
            let mut bytes = encrypted.0.clone().into_bytes();
            bytes[index] ^= 1;
            assert_eq!(cipher.decrypt(&HostSecret(String::from_utf8(bytes).unwrap())), None, "byte {index}");
        }
    }
}
