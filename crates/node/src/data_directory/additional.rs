//! The directory of an additional disk: an identity and one `shard-N` directory for each shard.
//!
//! The node never creates it, so a path below the mount point of an absent disk is reported as missing.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use voldrain_types::DiskClaim;

use super::identity::{IdentityFiles, read_claim};
use super::{get_shard_path, lock_directory};

/// What an additional disk has in common with the data directory.
#[derive(Clone, Debug)]
pub(crate) struct NodeLayout {
    pub node_name: String,
    pub shard_count: u16,
    pub replication_endpoint: String,
    pub data_directory_claim: DiskClaim,
}

/// While it exists the directory is locked, and cannot be unmounted.
pub(crate) struct DiskDirectory {
    path: PathBuf,
    identity: IdentityFiles,
    locked_directory: File,
}

impl DiskDirectory {
    /// Opens the directory, and formats it if it is new.
    pub fn open(path: &Path, layout: &NodeLayout) -> Result<Self> {
        ensure!(fs::metadata(path)?.is_dir(), "it is not a directory");
        let locked_directory = lock_directory(path)?;
        let NodeLayout { node_name, shard_count, replication_endpoint, .. } = layout.clone();
        let identity = IdentityFiles::open(path, &node_name, Some(shard_count), replication_endpoint)?;
        Ok(Self { path: path.to_owned(), identity, locked_directory })
    }

    /// Whether the directory at `path` is still the one that saved `claim`. It takes no lock.
    pub fn has_claim(path: &Path, claim: &DiskClaim) -> bool {
        read_claim(path, &claim.node_name).is_some_and(|current| is_same_disk(&current, claim))
    }

    pub fn get_claim(&self) -> DiskClaim {
        self.identity.get_claim()
    }

    /// Saves `claim`, whose last token the directory must have.
    pub fn confirm_claim(&mut self, claim: &DiskClaim) -> Result<()> {
        let current = self.get_claim();
        ensure!(is_same_disk(&current, claim), "another disk has taken its place");
        if current == *claim { Ok(()) } else { self.identity.save_claim(claim) }
    }

    /// Saves a new token, which no earlier copy of the disk has.
    pub fn add_token(&mut self) -> Result<DiskClaim> {
        let mut claim = self.get_claim();
        claim.add_token(voldrain_types::GenerationToken(rand::random()));
        self.identity.save_claim(&claim).map(|()| claim)
    }

    pub fn list_shard_paths(&self) -> Vec<PathBuf> {
        (0..self.identity.get_shard_count()).map(|index| get_shard_path(&self.path, index)).collect()
    }

    /// Whether its path leads nowhere or to another directory. A disk that only returns errors has not moved.
    pub fn has_moved(&self) -> bool {
        let get_location = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        match (fs::metadata(&self.path), self.locked_directory.metadata()) {
            (Ok(current), Ok(locked)) => get_location(current) != get_location(locked),
            (Ok(_), Err(_)) => false,
            (Err(error), _) => error.kind() == ErrorKind::NotFound,
        }
    }

    /// Records that the shards have closed their stores.
    pub fn mark_closed(&mut self) -> Result<()> {
        self.identity.mark_closed()
    }
}

fn is_same_disk(current: &DiskClaim, claim: &DiskClaim) -> bool {
    current.id == claim.id && claim.tokens.last().is_some_and(|token| current.tokens.contains(token))
}
