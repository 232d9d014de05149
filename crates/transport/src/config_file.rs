//! TOML configuration files.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;

const MAX_CONFIG_FILE_BYTES: u64 = 1 << 20;

/// Names the line and never quotes it, because it may hold a secret.
#[derive(Debug, thiserror::Error)]
pub enum ConfigFileError {
    #[error("cannot read configuration file {}: {error}", path.display())]
    Read { path: PathBuf, error: io::Error },
    #[error("configuration file {} is larger than the limit of {MAX_CONFIG_FILE_BYTES} bytes", path.display())]
    TooLarge { path: PathBuf },
    #[error("{}:{line_number}: {message}", path.display())]
    Parse { path: PathBuf, line_number: usize, message: String },
}

/// Reads a TOML file. `T` should use `#[serde(deny_unknown_fields)]`.
pub fn read_config_file<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigFileError> {
    let text = File::open(path)
        .and_then(|file| io::read_to_string(file.take(MAX_CONFIG_FILE_BYTES + 1)))
        .map_err(|error| ConfigFileError::Read { path: path.to_owned(), error })?;
    if text.len() as u64 > MAX_CONFIG_FILE_BYTES {
        return Err(ConfigFileError::TooLarge { path: path.to_owned() });
    }
    toml::from_str(&text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        ConfigFileError::Parse {
            path: path.to_owned(),
            line_number: 1 + text.bytes().take(offset).filter(|byte| *byte == b'\n').count(),
            message: error.message().to_owned(),
        }
    })
}

/// Interprets a relative `path` from `config_file` as relative to that file's directory.
pub fn resolve_config_path(config_file: &Path, path: &Path) -> PathBuf {
    config_file.parent().unwrap_or(Path::new("")).join(path)
}
