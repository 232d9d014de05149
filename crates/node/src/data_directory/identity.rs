//! The file `identity.json`.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use uuid::Uuid;
use voldrain_node_core::SavedIdentity;

use super::replace_file;
use crate::config::MAX_SHARD_COUNT;

const FORMAT_VERSION: u32 = 1;
const IDENTITY_FILE_NAME: &str = "identity.json";
const CORES_PER_DEFAULT_SHARD: usize = 8;
const MAX_DEFAULT_SHARD_COUNT: usize = 8;

#[derive(Deserialize)]
struct FormatHeader {
    format_version: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Identity {
    format_version: u32,
    node_name: String,
    pub cluster: Option<Uuid>,
    pub shard_count: u16,
}

impl Identity {
    /// Reads the identity of the directory of `node_name`, and creates it if the directory is new.
    pub fn load(path: &Path, node_name: &str, shard_count: Option<u16>) -> Result<Self> {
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
        Ok(identity)
    }

    pub fn save(&self, path: &Path, saved: &SavedIdentity) -> Result<()> {
        write_identity(path, &Self { cluster: saved.cluster, ..self.clone() })
    }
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
