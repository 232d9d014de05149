//! TOML configuration files.

use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::de::DeserializeOwned;

/// Names the line and never quotes it, because it may hold a secret.
#[derive(Debug, thiserror::Error)]
pub enum ConfigFileError {
    #[error("cannot read configuration file {}: {error}", path.display())]
    Read { path: PathBuf, error: io::Error },
    #[error("{}:{line_number}: {message}", path.display())]
    Parse { path: PathBuf, line_number: usize, message: String },
}

/// Reads a TOML file. `T` should use `#[serde(deny_unknown_fields)]`.
pub fn read_config_file<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigFileError> {
    let text =
        fs::read_to_string(path).map_err(|error| ConfigFileError::Read { path: path.to_owned(), error })?;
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
