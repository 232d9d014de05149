//! The client configuration file.

use std::collections::BTreeMap;
use std::path::Path;

use reqwest::Url;
use serde::{Deserialize, Serialize};
use voldrain_transport::{TlsFiles, read_config_file};

use super::ClientError;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    /// The URL of each controller, such as `https://10.0.0.1:7400`.
    #[serde(default)]
    pub endpoints: Vec<String>,
    /// Required with `https` endpoints.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<TlsFiles>,
    /// With a table, commands read that repository themselves, and not through a node. The names must be those that the nodes use.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub repositories: BTreeMap<String, voldrain_types::RepositoryConfig>,
}

impl ClientConfig {
    /// Reads a TOML file. Relative paths in it are relative to its directory.
    pub fn load(path: &Path) -> Result<Self, ClientError> {
        let mut config: Self =
            read_config_file(path).map_err(|error| ClientError::Config(error.to_string()))?;
        if let Some(tls) = &mut config.tls {
            tls.resolve_paths(path);
        }
        config.repositories.values_mut().for_each(|repository| repository.resolve_paths(path));
        Ok(config)
    }

    /// Returns the identity in the certificate. There is none without `tls`.
    pub fn read_identity(&self) -> Result<Option<String>, ClientError> {
        let identity = self.tls.as_ref().map(|tls| voldrain_transport::read_identity(&tls.certificate_file));
        let identity = identity.transpose().map_err(|error| ClientError::Config(error.to_string()))?;
        Ok(identity.map(|identity| identity.to_string()))
    }

    /// Returns the host of each endpoint.
    pub fn list_hosts(&self) -> Result<Vec<String>, ClientError> {
        Ok(self.parse_endpoints()?.iter().filter_map(|url| url.host_str().map(str::to_owned)).collect())
    }

    pub(super) fn parse_endpoints(&self) -> Result<Vec<Url>, ClientError> {
        if self.endpoints.is_empty() {
            return Err(ClientError::Config("the client configuration lists no endpoints".to_owned()));
        }
        let (scheme, tls_presence) = if self.tls.is_some() { ("https", "a") } else { ("http", "no") };
        let parse_endpoint = |endpoint: &String| {
            Url::parse(endpoint).ok().filter(|url| url.scheme() == scheme).ok_or_else(|| {
                ClientError::Config(format!(
                    "invalid endpoint {endpoint:?}: expected {scheme}://ADDRESS:PORT, because the client \
                     configuration has {tls_presence} [tls] table"
                ))
            })
        };
        self.endpoints.iter().map(parse_endpoint).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzzed_config_file_is_loaded_or_rejected() {
        let sample = include_str!("../../../../packaging/config/client.toml");
        voldrain_fuzz::fuzz_config_file(sample, |path| {
            ClientConfig::load(path).and_then(|config| config.list_hosts()).is_ok()
        });
    }
}
