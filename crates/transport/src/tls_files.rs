//! The paths of a process's credentials.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::resolve_config_path;

pub(crate) const CA_FILE_NAME: &str = "ca.crt";

/// The `[tls]` table of a configuration file. All files are PEM.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// One or more trusted CA certificates.
    pub ca_file: PathBuf,
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

impl TlsFiles {
    /// Names `ca.crt`, `tls.crt` and `tls.key` in `directory`.
    pub fn in_directory(directory: &Path) -> Self {
        Self {
            ca_file: directory.join(CA_FILE_NAME),
            certificate_file: directory.join("tls.crt"),
            key_file: directory.join("tls.key"),
        }
    }

    /// Makes relative paths relative to the directory of `config_file`.
    pub fn resolve_paths(&mut self, config_file: &Path) {
        for path in [&mut self.ca_file, &mut self.certificate_file, &mut self.key_file] {
            *path = resolve_config_path(config_file, path);
        }
    }
}
