//! The data directory: `identity.json`, `seen-revision`, `inventory` and one `shard-N` directory for each shard.
//!
//! The identity is written before any shard directory exists, and names its cluster before any replica
//! exists. One process at a time holds a lock on the directory.

mod history;
mod identity;

use std::fs::{self, File, TryLockError};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use voldrain_node_core::{HistorySave, Save, SavedHistory, SavedIdentity};
use voldrain_types::StoreRevision;

use self::history::HistoryFiles;
use self::identity::Identity;

#[derive(Debug)]
pub(crate) struct DataDirectory {
    path: PathBuf,
    identity: Identity,
    history: HistoryFiles,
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
        let identity = Identity::load(path, node_name, shard_count)?;
        let history = HistoryFiles::open(path)?;
        Ok(Self { path: path.to_owned(), identity, history, locked_directory })
    }

    pub fn get_shard_count(&self) -> u16 {
        self.identity.shard_count
    }

    pub fn get_shard_path(&self, shard_index: u16) -> PathBuf {
        self.path.join(format!("shard-{shard_index}"))
    }

    /// Returns the identity that the directory had when it was opened.
    pub fn get_initial_identity(&self) -> SavedIdentity {
        SavedIdentity { cluster: self.identity.cluster }
    }

    pub fn load_history(&self) -> Result<SavedHistory> {
        self.history.load()
    }

    pub fn get_file_system_bytes(&self) -> Result<u64> {
        let statistics = rustix::fs::fstatvfs(&self.locked_directory)?;
        Ok(statistics.f_blocks.saturating_mul(statistics.f_frsize))
    }

    pub fn save(&self, save: &Save) -> Result<()> {
        match save {
            Save::Identity(saved) => self.identity.save(&self.path, saved),
            Save::History(save) => self.history.save(save),
        }
    }

    pub fn save_final_revision(&self, revision: StoreRevision) -> Result<()> {
        self.history.save(&HistorySave::WriteRevision(revision))?;
        self.history.save(&HistorySave::SyncRevision)
    }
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
        let (root, saved) = (create_directory(), SavedIdentity { cluster: Some(uuid::Uuid::new_v4()) });
        let directory = DataDirectory::open(root.path(), "a", None).unwrap();
        directory.save(&Save::Identity(saved.clone())).unwrap();
        directory.save_final_revision(StoreRevision(42)).unwrap();
        drop(directory);
        let directory = DataDirectory::open(root.path(), "a", None).unwrap();
        assert_eq!(directory.get_initial_identity(), saved);
        assert_eq!(directory.load_history().unwrap().seen_revision, StoreRevision(42));
        assert_eq!(directory.get_shard_count(), 3);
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
        fs::write(root.path().join("identity.json"), r#"{"format_version": 2}"#).unwrap();
        assert_refused(root.path(), "a", None, "format version 2");
    }

    #[test]
    fn replicas_without_an_identity_are_not_adopted() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir(root.path().join("shard-0")).unwrap();
        assert_refused(root.path(), "a", None, "no identity.json");
    }
}
