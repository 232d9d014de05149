//! The file `secret-keys`, with the keys that encrypt the hosts' secrets in the control store.
//!
//! It is a sequence of keys, each followed by its CRC-32C, in the order of preference, and then the same
//! sequence again. A key that is damaged in both is left out, and the leader sends it again.

use std::fs;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use voldrain_types::control::SecretKey;

const FILE_NAME: &str = "secret-keys";
const ENTRY_BYTES: usize = size_of::<SecretKey>() + size_of::<u32>();
/// A cluster gains a key only when a leader admits a node before any that has its key.
const MAX_KEY_COUNT: usize = 64;

pub(crate) struct SecretKeyFile {
    directory: PathBuf,
    /// As they are on disk.
    keys: Mutex<Vec<SecretKey>>,
    save_lock: Mutex<()>,
}

impl SecretKeyFile {
    /// Creates a key if the file has none.
    pub fn open(directory: &Path) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let mut keys = list_distinct_keys(bytes.chunks_exact(ENTRY_BYTES).filter_map(decode_entry));
        if keys.is_empty() {
            keys.push(SecretKey(rand::random()));
        }
        if bytes != encode_keys(&keys) {
            write_keys(directory, &keys).with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(Self { directory: directory.to_owned(), keys: Mutex::new(keys), save_lock: Mutex::default() })
    }

    pub fn list_keys(&self) -> Vec<SecretKey> {
        self.keys.lock().clone()
    }

    /// Makes `cluster_keys` the preferred ones. The others stay, because a backup may need them.
    pub fn save_cluster_keys(&self, cluster_keys: Vec<SecretKey>) -> Result<()> {
        let _guard = self.save_lock.lock();
        let keys = list_distinct_keys(cluster_keys.into_iter().chain(self.list_keys()));
        if keys != self.list_keys() {
            write_keys(&self.directory, &keys)?;
            *self.keys.lock() = keys;
        }
        Ok(())
    }
}

fn list_distinct_keys(keys: impl Iterator<Item = SecretKey>) -> Vec<SecretKey> {
    let mut distinct_keys = Vec::new();
    for key in keys {
        if distinct_keys.len() < MAX_KEY_COUNT && !distinct_keys.contains(&key) {
            distinct_keys.push(key);
        }
    }
    distinct_keys
}

fn encode_entry(key: &SecretKey) -> Vec<u8> {
    [&key.0[..], &crc_fast::crc32_iscsi(&key.0).to_le_bytes()].concat()
}

fn decode_entry(entry: &[u8]) -> Option<SecretKey> {
    Some(SecretKey(*entry.first_chunk()?)).filter(|key| encode_entry(key) == entry)
}

fn encode_keys(keys: &[SecretKey]) -> Vec<u8> {
    keys.iter().chain(keys).flat_map(encode_entry).collect()
}

/// Only the owner can read a temporary file.
fn write_keys(directory: &Path, keys: &[SecretKey]) -> Result<()> {
    let mut file = tempfile::NamedTempFile::with_prefix_in(FILE_NAME, directory)?;
    file.write_all(&encode_keys(keys))?;
    file.as_file().sync_all()?;
    file.persist(directory.join(FILE_NAME))?;
    Ok(fs::File::open(directory)?.sync_all()?)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn keys_survive_a_restart_and_any_flipped_bit() {
        let directory = tempfile::tempdir().unwrap();
        let (file, path) = (SecretKeyFile::open(directory.path()).unwrap(), directory.path().join(FILE_NAME));
        let expected = [SecretKey([7; 32]), file.list_keys()[0]];
        file.save_cluster_keys(vec![expected[0]]).unwrap();
        assert_eq!(SecretKeyFile::open(directory.path()).unwrap().list_keys(), expected);
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        let intact = fs::read(&path).unwrap();
        for index in 0..intact.len() {
            let mut bytes = intact.clone();
            bytes[index] ^= 1 << (index % 8);
            fs::write(&path, bytes).unwrap();
            let keys = SecretKeyFile::open(directory.path()).unwrap().list_keys();
            assert!(keys.len() == 2 && expected.iter().all(|key| keys.contains(key)), "byte {index}");
        }
    }
}
