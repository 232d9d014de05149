//! The first byte of a record, which keeps an older controller from rewriting fields that it cannot read.
//!
//! Controllers are upgraded before nodes, so an older one is refused once every node runs this release. Until then it
//! may lead, unless some record has a field that it must not drop.

use voldrain_schema::{DecodeError, Schema};

use super::{Record, schema};

/// Releases 0.2.0 and 0.3.0 load only this version.
const COMPATIBLE_VERSION: u8 = 2;
/// Has the same encoding.
const PROTECTED_VERSION: u8 = 3;
/// The feature level of the first release that loads `PROTECTED_VERSION`.
const PROTECTED_FEATURE_LEVEL: u32 = 2;

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error(
        "store record has format version {0}, but this controller reads only versions {COMPATIBLE_VERSION} and \
         {PROTECTED_VERSION}: upgrade it"
    )]
    UnknownVersion(u8),
    #[error("store record cannot be decoded: {0}")]
    Corrupt(#[from] DecodeError),
    #[error("store is inconsistent: {0}")]
    Inconsistent(String),
}

impl Record {
    /// Whether a controller of release 0.2.0 or 0.3.0 must not load it.
    fn has_protected_fields(&self) -> bool {
        match self {
            Self::Cluster(cluster) => {
                let recovery = cluster.history.recovery.filter(|recovery| recovery.has_unheard_nodes);
                cluster.common_feature_level >= PROTECTED_FEATURE_LEVEL
                    || cluster.history.cold_start.is_some()
                    || recovery.is_some_and(|recovery| recovery.has_abandoned_node)
            }
            // Release 0.2.0 drops the disks. Release 0.3.0 keeps them, and may lead until the node is upgraded.
            Self::Node(node) => {
                node.feature_level >= PROTECTED_FEATURE_LEVEL && !node.disks.additional.is_empty()
            }
            Self::Host(host) => host.has_conflict(),
            Self::Volume(volume) => !volume.record.lifecycle.get_abandoned_members().is_empty(),
            Self::Rollout(_) => false,
            Self::Deletion(_) | Self::Tombstone(_) => false,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let version = if self.has_protected_fields() { PROTECTED_VERSION } else { COMPATIBLE_VERSION };
        [&[version], &schema::Record::encode_value(self)[..]].concat()
    }

    pub(crate) fn get_encoded_size(&self) -> usize {
        1 + schema::Record::get_encoded_size(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, LoadError> {
        Ok(schema::Record::decode_value(strip_format_version(bytes)?)?)
    }

    /// Returns `None` for a kind of record that a newer release added.
    pub fn decode_known(bytes: &[u8]) -> Result<Option<Self>, LoadError> {
        Ok(schema::Record::decode_known_value(strip_format_version(bytes)?)?)
    }
}

fn strip_format_version(bytes: &[u8]) -> Result<&[u8], LoadError> {
    match bytes.split_first() {
        Some((&(COMPATIBLE_VERSION | PROTECTED_VERSION), payload)) => Ok(payload),
        Some((&version, _)) => Err(LoadError::UnknownVersion(version)),
        None => Err(LoadError::Inconsistent("a record is empty".into())),
    }
}
