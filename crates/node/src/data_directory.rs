//! The data directory: `identity.json`, `seen-revision`, `inventory` and one `shard-N` directory for each shard.
//!
//! The identity is written before any shard directory exists, and names its cluster before any replica
//! exists. One process at a time holds a lock on the directory.

use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use uuid::Uuid;
use voldrain_types::StoreRevision;
use voldrain_types::control::Inventory;

use crate::config::MAX_SHARD_COUNT;

const FORMAT_VERSION: u32 = 1;
const IDENTITY_FILE_NAME: &str = "identity.json";
const REVISION_FILE_NAME: &str = "seen-revision";
const REVISION_DIGIT_COUNT: usize = 20;
/// Holds a version byte, an `Inventory` in postcard, and the CRC-32C of both.
const INVENTORY_FILE_NAME: &str = "inventory";
const INVENTORY_VERSION: u8 = 1;
const CORES_PER_DEFAULT_SHARD: usize = 8;
const MAX_DEFAULT_SHARD_COUNT: usize = 8;

#[derive(Deserialize)]
struct FormatHeader {
    format_version: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Identity {
    format_version: u32,
    node_name: String,
    cluster: Option<Uuid>,
    shard_count: u16,
}

#[derive(Debug)]
pub(crate) struct DataDirectory {
    path: PathBuf,
    identity: Identity,
    revision_file: File,
    initial_revision: StoreRevision,
    locked_directory: File,
}

impl DataDirectory {
    /// Opens the directory of `node_name`, and formats it if it is new.
    pub fn open(path: &Path, node_name: &str, shard_count: Option<u16>) -> Result<Self> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        let locked_directory = File::open(path)?;
        match locked_directory.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another node process is using it"),
            result => result?,
        }
        let identity = match fs::read_to_string(path.join(IDENTITY_FILE_NAME)) {
            Ok(text) => parse_identity(&text)?,
            Err(error) if error.kind() == ErrorKind::NotFound => {
                format_directory(path, node_name, shard_count)?
            }
            Err(error) => return Err(error).context(format!("cannot read {IDENTITY_FILE_NAME}")),
        };
        ensure!(
            identity.node_name == node_name,
            "it belongs to node {:?}, and this node is {node_name:?}",
            identity.node_name
        );
        if let Some(count) = shard_count.filter(|count| *count != identity.shard_count) {
            bail!(
                "it was formatted with shards = {}, and cannot be changed to {count}",
                identity.shard_count
            );
        }
        let revision_path = path.join(REVISION_FILE_NAME);
        let revision_file = File::options().write(true).create(true).truncate(false).open(&revision_path)?;
        locked_directory.sync_all()?;
        let initial_revision = match decode_revision(&fs::read(&revision_path)?) {
            Some(revision) => revision,
            // A wrong revision would stop the cluster as a store rollback. Without one, the node counts as
            // one with an old disk.
            None => {
                tracing::warn!(path = %revision_path.display(), "discarding a corrupt file, which the next snapshot replaces");
                revision_file.set_len(0)?;
                StoreRevision(0)
            }
        };
        Ok(Self { path: path.to_owned(), identity, revision_file, initial_revision, locked_directory })
    }

    pub fn get_shard_count(&self) -> u16 {
        self.identity.shard_count
    }

    pub fn get_shard_path(&self, shard_index: u16) -> PathBuf {
        self.path.join(format!("shard-{shard_index}"))
    }

    /// Returns the cluster that the directory belonged to when it was opened.
    pub fn get_initial_cluster(&self) -> Option<Uuid> {
        self.identity.cluster
    }

    pub fn get_initial_revision(&self) -> StoreRevision {
        self.initial_revision
    }

    pub fn get_file_system_bytes(&self) -> Result<u64> {
        let statistics = rustix::fs::fstatvfs(&self.locked_directory)?;
        Ok(statistics.f_blocks.saturating_mul(statistics.f_frsize))
    }

    pub fn save_cluster(&self, cluster: Uuid) -> Result<()> {
        write_identity(&self.path, &Identity { cluster: Some(cluster), ..self.identity.clone() })
    }

    pub fn save_inventory(&self, inventory: &Inventory) -> Result<()> {
        let mut bytes = postcard::to_extend(inventory, vec![INVENTORY_VERSION])?;
        bytes.extend(crc_fast::crc32_iscsi(&bytes).to_le_bytes());
        replace_file(&self.path, INVENTORY_FILE_NAME, &bytes)
    }

    pub fn load_inventory(&self) -> Result<Option<Inventory>> {
        let path = self.path.join(INVENTORY_FILE_NAME);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let contents = bytes
            .split_last_chunk()
            .filter(|(contents, checksum)| crc_fast::crc32_iscsi(contents) == u32::from_le_bytes(**checksum));
        match contents.and_then(|(contents, _)| contents.split_first()) {
            Some((&INVENTORY_VERSION, payload)) => Ok(Some(postcard::from_bytes(payload)?)),
            Some((version, _)) => bail!(
                "{} has format version {version}, and this release supports only version {INVENTORY_VERSION}",
                path.display()
            ),
            None => {
                tracing::warn!(path = %path.display(), "ignoring a corrupt file, which the next snapshot replaces");
                Ok(None)
            }
        }
    }

    /// Overwrites part of one sector, which is atomic and needs no file system journal commit.
    pub fn write_revision(&self, revision: StoreRevision) -> std::io::Result<()> {
        self.revision_file.write_all_at(&encode_revision(revision), 0)
    }

    pub fn sync_revision(&self) -> std::io::Result<()> {
        self.revision_file.sync_data()
    }
}

/// Returns a line of `REVISION_DIGIT_COUNT` digits, and then its CRC-32C with one byte for each bit. Those
/// bytes are NUL or newline, which release 0.1.0 skips, so that it still starts after a downgrade.
fn encode_revision(revision: StoreRevision) -> Vec<u8> {
    let mut bytes = format!("{:0REVISION_DIGIT_COUNT$}\n", revision.0).into_bytes();
    let checksum = crc_fast::crc32_iscsi(&bytes);
    bytes.extend((0..u32::BITS).map(|bit| if checksum >> bit & 1 == 1 { b'\n' } else { 0 }));
    bytes
}

/// Returns `None` if `bytes` is corrupt. Release 0.1.0 wrote the line without a checksum.
fn decode_revision(bytes: &[u8]) -> Option<StoreRevision> {
    // A power loss during the first write leaves the file empty or filled with zero bytes.
    if bytes.iter().all(|byte| *byte == 0) {
        return Some(StoreRevision(0));
    }
    let revision = StoreRevision(str::from_utf8(bytes.get(..REVISION_DIGIT_COUNT)?).ok()?.parse().ok()?);
    let expected = encode_revision(revision);
    (bytes == expected || bytes == &expected[..=REVISION_DIGIT_COUNT]).then_some(revision)
}

fn parse_identity(text: &str) -> Result<Identity> {
    let describe_error = || format!("{IDENTITY_FILE_NAME} is corrupt");
    let FormatHeader { format_version } = serde_json::from_str(text).with_context(describe_error)?;
    ensure!(
        format_version == FORMAT_VERSION,
        "it has format version {format_version}, and this release supports only version {FORMAT_VERSION}"
    );
    let identity: Identity = serde_json::from_str(text).with_context(describe_error)?;
    ensure!((1..=MAX_SHARD_COUNT).contains(&identity.shard_count), describe_error());
    Ok(identity)
}

fn format_directory(path: &Path, node_name: &str, shard_count: Option<u16>) -> Result<Identity> {
    ensure!(
        !path.join("shard-0").exists(),
        "it holds shard directories but no {IDENTITY_FILE_NAME}: restore that file, or empty the directory \
         to have its replicas rebuilt"
    );
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let default_count = (core_count / CORES_PER_DEFAULT_SHARD).clamp(1, MAX_DEFAULT_SHARD_COUNT) as u16;
    let identity = Identity {
        format_version: FORMAT_VERSION,
        node_name: node_name.to_owned(),
        cluster: None,
        shard_count: shard_count.unwrap_or(default_count),
    };
    write_identity(path, &identity)?;
    Ok(identity)
}

fn write_identity(directory: &Path, identity: &Identity) -> Result<()> {
    let text = format!("{}\n", serde_json::to_string_pretty(identity)?);
    replace_file(directory, IDENTITY_FILE_NAME, text.as_bytes())
}

fn replace_file(directory: &Path, name: &str, contents: &[u8]) -> Result<()> {
    let temporary_path = directory.join(format!("{name}.new"));
    let mut file = File::create(&temporary_path)?;
    file.write_all(contents)?;
    file.sync_all()?;
    fs::rename(temporary_path, directory.join(name))?;
    Ok(File::open(directory)?.sync_all()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_directory() -> tempfile::TempDir {
        let root = tempfile::tempdir().unwrap();
        DataDirectory::open(root.path(), "a", Some(3)).unwrap();
        root
    }

    fn assert_refused(path: &Path, node_name: &str, shard_count: Option<u16>, expected: &str) {
        let error = format!("{:#}", DataDirectory::open(path, node_name, shard_count).unwrap_err());
        assert!(error.contains(expected), "{error}");
    }

    #[test]
    fn identity_and_revision_survive_a_restart() {
        let (root, cluster) = (create_directory(), Uuid::new_v4());
        let directory = DataDirectory::open(root.path(), "a", None).unwrap();
        directory.save_cluster(cluster).unwrap();
        directory.write_revision(StoreRevision(42)).unwrap();
        drop(directory);
        let directory = DataDirectory::open(root.path(), "a", None).unwrap();
        assert_eq!(directory.get_initial_cluster(), Some(cluster));
        assert_eq!(directory.get_initial_revision(), StoreRevision(42));
        assert_eq!(directory.get_shard_count(), 3);
    }

    fn open_with_revision_file(root: &Path, contents: &[u8]) -> StoreRevision {
        fs::write(root.join(REVISION_FILE_NAME), contents).unwrap();
        DataDirectory::open(root, "a", None).unwrap().get_initial_revision()
    }

    #[test]
    fn revision_with_any_flipped_bit_is_ignored() {
        let root = create_directory();
        DataDirectory::open(root.path(), "a", None).unwrap().write_revision(StoreRevision(973)).unwrap();
        let intact = fs::read(root.path().join(REVISION_FILE_NAME)).unwrap();
        for bit in 0..intact.len() * 8 {
            let mut bytes = intact.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode_revision(&bytes), None, "bit {bit}");
        }
        let changed = [b"1", &intact[1..]].concat();
        assert_eq!(open_with_revision_file(root.path(), &changed), StoreRevision(0));
    }

    #[test]
    fn corrupt_revision_file_of_any_length_is_replaced() {
        let root = create_directory();
        fs::write(root.path().join(REVISION_FILE_NAME), [b'x'; 100]).unwrap();
        DataDirectory::open(root.path(), "a", None).unwrap().write_revision(StoreRevision(7)).unwrap();
        assert_eq!(
            DataDirectory::open(root.path(), "a", None).unwrap().get_initial_revision(),
            StoreRevision(7)
        );
    }

    #[test]
    fn revision_file_is_compatible_with_release_0_1_0() {
        let revision = StoreRevision(973);
        assert_eq!(open_with_revision_file(create_directory().path(), b"00000000000000000973\n"), revision);
        let text = String::from_utf8(encode_revision(revision)).unwrap();
        assert_eq!(text.trim_matches(['\0', '\n']).parse(), Ok(revision.0));
    }

    #[test]
    fn inventory_is_loaded_unless_it_is_corrupt() {
        let root = create_directory();
        let directory = DataDirectory::open(root.path(), "a", None).unwrap();
        let inventory = Inventory { revision: StoreRevision(42), ..Inventory::default() };
        directory.save_inventory(&inventory).unwrap();
        assert_eq!(directory.load_inventory().unwrap(), Some(inventory));
        let file = File::options().write(true).open(root.path().join(INVENTORY_FILE_NAME)).unwrap();
        file.write_all_at(&[43], 2).unwrap();
        assert_eq!(directory.load_inventory().unwrap(), None);
    }

    #[test]
    fn directory_of_another_node_is_refused() {
        assert_refused(create_directory().path(), "b", None, "belongs to node \"a\"");
    }

    #[test]
    fn changed_shard_count_is_refused() {
        assert_refused(create_directory().path(), "a", Some(2), "shards = 3");
    }

    #[test]
    fn second_process_is_refused() {
        let root = create_directory();
        let _first = DataDirectory::open(root.path(), "a", None).unwrap();
        assert_refused(root.path(), "a", None, "another node process");
    }

    #[test]
    fn unknown_format_version_is_refused() {
        let root = create_directory();
        fs::write(root.path().join(IDENTITY_FILE_NAME), r#"{"format_version": 2}"#).unwrap();
        assert_refused(root.path(), "a", None, "format version 2");
    }

    #[test]
    fn replicas_without_an_identity_are_not_adopted() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir(root.path().join("shard-0")).unwrap();
        assert_refused(root.path(), "a", None, "no identity.json");
    }
}
