//! The files `seen-revision` and `inventory`, which hold what the node has heard from the control store.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use voldrain_node_core::{HistorySave, SavedHistory};
use voldrain_types::StoreRevision;
use voldrain_types::control::Inventory;

use super::replace_file;

const REVISION_FILE_NAME: &str = "seen-revision";
const REVISION_DIGIT_COUNT: usize = 20;
/// Holds a version byte, an `Inventory`, and the CRC-32C of both.
const INVENTORY_FILE_NAME: &str = "inventory";
const INVENTORY_VERSION: u8 = 2;

#[derive(Debug)]
pub(super) struct HistoryFiles {
    path: PathBuf,
    revision_file: File,
    initial_revision: StoreRevision,
}

impl HistoryFiles {
    pub fn open(path: &Path) -> Result<Self> {
        let revision_path = path.join(REVISION_FILE_NAME);
        let revision_file = File::options().write(true).create(true).truncate(false).open(&revision_path)?;
        File::open(path)?.sync_all()?;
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
        Ok(Self { path: path.to_owned(), revision_file, initial_revision })
    }

    pub fn load(&self) -> Result<SavedHistory> {
        Ok(SavedHistory { seen_revision: self.initial_revision, inventory: self.load_inventory()? })
    }

    pub fn save(&self, save: &HistorySave) -> Result<()> {
        match save {
            HistorySave::WriteRevision(revision) => Ok(self.write_revision(*revision)?),
            HistorySave::SyncRevision => Ok(self.sync_revision()?),
            HistorySave::Inventory(inventory) => self.save_inventory(inventory),
        }
    }

    fn save_inventory(&self, inventory: &Inventory) -> Result<()> {
        let mut bytes = [vec![INVENTORY_VERSION], inventory.encode()].concat();
        bytes.extend(crc_fast::crc32_iscsi(&bytes).to_le_bytes());
        replace_file(&self.path, INVENTORY_FILE_NAME, &bytes)
    }

    fn load_inventory(&self) -> Result<Option<Inventory>> {
        let path = self.path.join(INVENTORY_FILE_NAME);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let contents = bytes
            .split_last_chunk()
            .filter(|(contents, checksum)| crc_fast::crc32_iscsi(contents) == u32::from_le_bytes(**checksum));
        match contents.and_then(|(contents, _)| contents.split_first()) {
            Some((&INVENTORY_VERSION, payload)) => Ok(Some(Inventory::decode(payload)?)),
            // The next snapshot replaces the file of release 0.1.0.
            Some((1, _)) => Ok(None),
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
    fn write_revision(&self, revision: StoreRevision) -> std::io::Result<()> {
        self.revision_file.write_all_at(&encode_revision(revision), 0)
    }

    fn sync_revision(&self) -> std::io::Result<()> {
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

#[cfg(test)]
mod tests {
    use super::*;

    fn open_with_revision_file(root: &Path, contents: &[u8]) -> StoreRevision {
        fs::write(root.join(REVISION_FILE_NAME), contents).unwrap();
        HistoryFiles::open(root).unwrap().initial_revision
    }

    #[test]
    fn revision_with_any_flipped_bit_is_ignored() {
        let root = tempfile::tempdir().unwrap();
        HistoryFiles::open(root.path()).unwrap().write_revision(StoreRevision(973)).unwrap();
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
        let root = tempfile::tempdir().unwrap();
        fs::write(root.path().join(REVISION_FILE_NAME), [b'x'; 100]).unwrap();
        HistoryFiles::open(root.path()).unwrap().write_revision(StoreRevision(7)).unwrap();
        assert_eq!(HistoryFiles::open(root.path()).unwrap().initial_revision, StoreRevision(7));
    }

    #[test]
    fn revision_file_is_compatible_with_release_0_1_0() {
        let revision = StoreRevision(973);
        assert_eq!(
            open_with_revision_file(tempfile::tempdir().unwrap().path(), b"00000000000000000973\n"),
            revision
        );
        let text = String::from_utf8(encode_revision(revision)).unwrap();
        assert_eq!(text.trim_matches(['\0', '\n']).parse(), Ok(revision.0));
    }

    #[test]
    fn inventory_is_loaded_unless_it_is_corrupt() {
        let root = tempfile::tempdir().unwrap();
        let directory = HistoryFiles::open(root.path()).unwrap();
        let inventory = Inventory { revision: StoreRevision(42), ..Inventory::default() };
        directory.save_inventory(&inventory).unwrap();
        assert_eq!(directory.load_inventory().unwrap(), Some(inventory));
        let file = File::options().write(true).open(root.path().join(INVENTORY_FILE_NAME)).unwrap();
        file.write_all_at(&[43], 2).unwrap();
        assert_eq!(directory.load_inventory().unwrap(), None);
    }
}
