//! The first byte of a record, which keeps an older controller from rewriting fields that it cannot read.
//!
//! All versions have the same encoding. A controller that meets a version that it does not know refuses to lead.

use voldrain_schema::{DecodeError, Schema};
use voldrain_types::MIN_FEATURE_LEVEL;

use super::{Record, schema};

/// Releases 0.2.0 to 0.4.0 wrote it.
const OLDEST_VERSION: u8 = 2;
/// The newest version that release 0.4.0 loads.
const COMPATIBLE_VERSION: u8 = 3;
/// The version of the cluster's record once the cluster uses a `Feature` that release 0.4.0 lacks.
const NEWEST_VERSION: u8 = 4;

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error(
        "store record has format version {0}, but this controller reads only versions {OLDEST_VERSION} to \
         {NEWEST_VERSION}: upgrade it"
    )]
    UnknownVersion(u8),
    #[error("store record cannot be decoded: {0}")]
    Corrupt(#[from] DecodeError),
    #[error("store is inconsistent: {0}")]
    Inconsistent(String),
}

impl Record {
    fn get_format_version(&self) -> u8 {
        match self {
            Self::Cluster(cluster) if cluster.required_feature_level > MIN_FEATURE_LEVEL => NEWEST_VERSION,
            _ => COMPATIBLE_VERSION,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        [&[self.get_format_version()], &schema::Record::encode_value(self)[..]].concat()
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
        Some((&(OLDEST_VERSION..=NEWEST_VERSION), payload)) => Ok(payload),
        Some((&version, _)) => Err(LoadError::UnknownVersion(version)),
        None => Err(LoadError::Inconsistent("a record is empty".into())),
    }
}
