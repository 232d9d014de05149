//! Turns a repository's configuration into a client and a key.
//!
//! The S3 client always gets an endpoint and credentials, follows no redirect and uses no proxy. So it contacts no other
//! host, and no metadata service.

use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::AmazonS3Builder;
use object_store::client::{HttpClient, HttpConnector};
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, RetryConfig};
use reqwest::Url;
use voldrain_types::RepositoryConfig;

use crate::envelope::Key;

const MAX_FILE_BYTES: u64 = 1 << 20;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Lets a pack pass at 140 KiB/s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_RETRY_COUNT: usize = 5;

pub(crate) struct Connection {
    pub store: Arc<dyn ObjectStore>,
    pub key: Option<Key>,
    /// Error replies may quote them.
    pub secrets: Vec<String>,
}

#[derive(Debug)]
struct FixedConnector(reqwest::Client);

impl HttpConnector for FixedConnector {
    fn connect(&self, _options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.0.clone()))
    }
}

enum Location<'a> {
    Directory(&'a Path),
    Bucket { bucket: &'a str, prefix: object_store::path::Path, endpoint: Url, credentials_file: &'a Path },
}

/// No message quotes a URL, because a user may have put a password into it.
fn parse_location(config: &RepositoryConfig) -> Result<Location<'_>, String> {
    if let Some(directory) = config.url.strip_prefix("file://").filter(|path| path.starts_with('/')) {
        return Ok(Location::Directory(Path::new(directory)));
    }
    let path =
        config.url.strip_prefix("s3://").ok_or("url must be s3://BUCKET/PREFIX or file:///DIRECTORY")?;
    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
    if bucket.is_empty() || !bucket.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
    {
        return Err("the bucket in url must consist of letters, digits and - . _".into());
    }
    let prefix = object_store::path::Path::parse(prefix)
        .map_err(|_| "the prefix in url has an empty part, a relative part or a control character")?;
    let endpoint = config.endpoint.as_deref().and_then(|text| Url::parse(text).ok());
    let endpoint = (endpoint.filter(|url| matches!(url.scheme(), "http" | "https")))
        .filter(|url| url.username().is_empty() && url.password().is_none())
        .ok_or(
            "an s3:// url needs an endpoint without a password, such as https://s3.eu-west-1.amazonaws.com",
        )?;
    let credentials_file = config.credentials_file.as_deref().ok_or("an s3:// url needs credentials_file")?;
    Ok(Location::Bucket { bucket, prefix, endpoint, credentials_file })
}

/// Reads no file, so that a node starts while a mount is absent.
pub fn check_repository_config(name: &str, config: &RepositoryConfig) -> Result<(), String> {
    voldrain_types::check_repository_name(name)?;
    parse_location(config).map(drop).map_err(|message| format!("repository {name}: {message}"))
}

fn read_text(setting: &str, path: &Path) -> Result<String, String> {
    let text = File::open(path).and_then(|file| std::io::read_to_string(file.take(MAX_FILE_BYTES)));
    let text = text.map_err(|error| format!("cannot read {setting} {}: {error}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').trim().to_owned())
}

fn read_key(path: &Path) -> Result<Key, String> {
    hex::FromHex::from_hex(read_text("key_file", path)?).map(Key).map_err(|_| {
        format!(
            "key_file {} must have 64 hexadecimal digits, as `openssl rand -hex 32` prints",
            path.display()
        )
    })
}

/// `text` is an AWS credentials file with one profile, or the same settings as environment variables.
fn find_credential<'a>(text: &'a str, key: &str) -> Result<Option<&'a str>, String> {
    let settings = text.lines().filter_map(|line| line.trim().trim_start_matches("export ").split_once('='));
    let mut values = settings.filter(|(name, _)| name.trim().eq_ignore_ascii_case(key));
    match (values.next(), values.next()) {
        (_, Some(_)) => Err(format!("credentials_file sets {key} twice, expected one profile")),
        (first, None) => Ok(first.map(|(_, value)| value.trim().trim_matches(['"', '\'']))),
    }
}

#[allow(deprecated, reason = "the provider of every other link")]
fn build_http_client(endpoint: &Url, ca_file: Option<&Path>) -> Result<reqwest::Client, String> {
    // An error means that the process has a provider already.
    _ = rustls::crypto::ring::default_provider().install_default();
    let mut builder = (reqwest::Client::builder().no_proxy().http1_only())
        .redirect(reqwest::redirect::Policy::none())
        .connect_timeout(CONNECT_TIMEOUT)
        .timeout(REQUEST_TIMEOUT);
    if let Some(path) = ca_file {
        let certificates = reqwest::Certificate::from_pem_bundle(read_text("ca_file", path)?.as_bytes()).ok();
        let certificates = certificates.filter(|certificates| !certificates.is_empty());
        builder = builder.tls_certs_only(certificates.ok_or("ca_file has no PEM certificate")?);
    } else if endpoint.scheme() == "http" {
        builder = builder.tls_certs_only([]);
    }
    builder.build().map_err(|error| describe_error(&error))
}

/// Appends each cause that the message does not have yet.
pub(crate) fn describe_error(error: &dyn std::error::Error) -> String {
    std::iter::successors(error.source(), |error| error.source()).fold(error.to_string(), |message, cause| {
        if message.contains(&cause.to_string()) { message } else { format!("{message}: {cause}") }
    })
}

/// Blocks on the file system.
pub(crate) fn open_connection(config: &RepositoryConfig) -> Result<Connection, String> {
    let key = config.key_file.as_deref().map(read_key).transpose()?;
    let (bucket, prefix, endpoint, credentials_file) = match parse_location(config)? {
        // It is not created, because backups in the place of an absent mount would be lost with this machine.
        Location::Directory(path) => {
            let store = LocalFileSystem::new_with_prefix(path).ok().filter(|_| path.is_dir());
            let store = store.ok_or_else(|| format!("the directory {} does not exist", path.display()))?;
            return Ok(Connection { store: Arc::new(store.with_fsync(true)), key, secrets: Vec::new() });
        }
        Location::Bucket { bucket, prefix, endpoint, credentials_file } => {
            (bucket, prefix, endpoint, credentials_file)
        }
    };
    let text = read_text("credentials_file", credentials_file)?;
    let find_valid = |key| match find_credential(&text, key)? {
        Some(value) if value.is_empty() || !value.bytes().all(|byte| byte.is_ascii_graphic()) => {
            Err(format!("{key} in credentials_file is empty, or has other than visible ASCII characters"))
        }
        value => Ok(value),
    };
    let find_required =
        |key| find_valid(key)?.ok_or_else(|| format!("credentials_file has no line `{key} = VALUE`"));
    let (key_id, secret) = (find_required("aws_access_key_id")?, find_required("aws_secret_access_key")?);
    let token = find_valid("aws_session_token")?;
    let region = config.region.as_deref().unwrap_or("us-east-1");
    voldrain_types::check_name_characters("region", region)?;
    let mut builder = AmazonS3Builder::new()
        .with_http_connector(FixedConnector(build_http_client(&endpoint, config.ca_file.as_deref())?))
        .with_endpoint(endpoint)
        .with_region(region)
        .with_bucket_name(bucket)
        .with_access_key_id(key_id)
        .with_secret_access_key(secret)
        // SeaweedFS refuses a bulk deletion to a user whom a policy confines to a prefix.
        .with_disable_bulk_delete(true)
        .with_retry(RetryConfig { max_retries: MAX_RETRY_COUNT, ..RetryConfig::default() });
    if let Some(token) = token {
        builder = builder.with_token(token);
    }
    let store = PrefixStore::new(builder.build().map_err(|error| describe_error(&error))?, prefix);
    let secrets = token.into_iter().chain([secret]).map(str::to_owned).collect();
    Ok(Connection { store: Arc::new(store), key, secrets })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credentials_are_read_from_a_profile_or_from_variables() {
        for text in ["[default]\r\naws_access_key_id = a=b \r\n", "# x\nexport AWS_ACCESS_KEY_ID=\"a=b\""] {
            assert_eq!(find_credential(text, "aws_access_key_id"), Ok(Some("a=b")));
        }
        assert!(find_credential("[a]\nkey=1\n[b]\nkey=2", "key").is_err());
    }

    #[test]
    fn bucket_without_endpoint_or_credentials_is_refused() {
        let check = |url: &str, endpoint: Option<&str>, credentials_file: Option<&str>| {
            let (endpoint, credentials_file) = (endpoint.map(Into::into), credentials_file.map(Into::into));
            let config =
                RepositoryConfig { url: url.into(), endpoint, credentials_file, ..Default::default() };
            check_repository_config("r", &config)
        };
        assert_eq!(check("s3://b/p/", Some("http://127.0.0.1:1"), Some("c")), Ok(()));
        assert!(check("s3://b", None, Some("c")).unwrap_err().contains("needs an endpoint"));
        assert!(check("s3://b", Some("http://127.0.0.1:1"), None).unwrap_err().contains("credentials_file"));
        for (url, endpoint) in
            [("s3://a:hunter2@b", "http://127.0.0.1"), ("s3://b", "http://a:hunter2@127.0.0.1")]
        {
            assert!(!check(url, Some(endpoint), Some("c")).unwrap_err().contains("hunter2"));
        }
        assert!(check("file://relative", None, None).is_err());
    }
}
