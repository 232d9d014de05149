//! Flags and the configuration file. Each flag overrides the key of the same name.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use serde::Deserialize;
use voldrain_transport::{check_listen_address, read_config_file, resolve_config_path};
use voldrain_types::control::HEARTBEAT_INTERVAL;

use crate::store::{Backend, EmbeddedBackend, EtcdBackend, EtcdConfig};

const DEFAULT_API_PORT: u16 = 7400;
const DEFAULT_NODE_PORT: u16 = 7401;
const DEFAULT_ETCD_PREFIX: &str = "/voldrain";
const DEFAULT_COMPACTION_INTERVAL: Duration = Duration::from_secs(60);
const DEFAULT_LEADER_TIMEOUT: Duration = Duration::from_secs(2);
const LEADER_TIMEOUT_RANGE: std::ops::RangeInclusive<Duration> =
    Duration::from_millis(100)..=Duration::from_secs(600);

#[derive(Clone, Debug, Default, clap::Args)]
pub struct RunArgs {
    /// A TOML file with the same settings as the flags, named with underscores
    #[arg(long, value_name = "FILE")]
    pub config_file: Option<PathBuf>,
    #[command(flatten)]
    pub settings: Settings,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum StoreKind {
    /// A file in the data directory, for a single controller
    #[default]
    Embedded,
    /// An etcd cluster, for a leader and standbys
    Etcd,
}

#[derive(Clone, Debug, Default, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The controller's name, unique in the cluster [default: the host name]
    #[arg(long)]
    pub name: Option<String>,
    /// The address of the HTTP API, the web page and the metrics [default: 127.0.0.1:7400]
    #[arg(long, value_name = "ADDRESS")]
    pub api_listen: Option<SocketAddr>,
    /// The address to which nodes connect [default: 127.0.0.1:7401]
    #[arg(long, value_name = "ADDRESS")]
    pub node_listen: Option<SocketAddr>,
    /// A directory with ca.crt, tls.crt and tls.key. Required to listen beyond loopback
    #[arg(long, value_name = "DIR")]
    pub tls_dir: Option<PathBuf>,
    /// Where the cluster's state is kept [default: embedded]
    #[arg(long)]
    pub store: Option<StoreKind>,
    /// The directory of the embedded store, and of the file that exposes a restored store [default with
    /// etcd: $STATE_DIRECTORY, which systemd sets]
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// The client URLs of the etcd members
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    pub etcd_endpoints: Option<Vec<String>>,
    /// The directory of the cluster's keys in etcd [default: /voldrain]
    #[arg(long, value_name = "PREFIX")]
    pub etcd_prefix: Option<String>,
    /// The CA certificates of the etcd servers. Required with https endpoints
    #[arg(long, value_name = "FILE")]
    pub etcd_ca_file: Option<PathBuf>,
    /// A client certificate for etcd
    #[arg(long, value_name = "FILE")]
    pub etcd_cert_file: Option<PathBuf>,
    /// The key of the client certificate for etcd
    #[arg(long, value_name = "FILE")]
    pub etcd_key_file: Option<PathBuf>,
    /// An etcd user with read and write permission on the prefix
    #[arg(long, value_name = "NAME")]
    pub etcd_user: Option<String>,
    /// A file with the etcd user's password
    #[arg(long, value_name = "FILE")]
    pub etcd_password_file: Option<PathBuf>,
    /// How often the leader compacts etcd's history, for all of etcd's keys. 0s disables it [default: 1m]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    pub etcd_compaction_interval: Option<Duration>,
    /// etcd's --quota-backend-bytes, for the warning before it is reached. etcd 3.6.6 and later report it [default: 2GiB]
    #[arg(long, value_name = "SIZE")]
    pub etcd_quota: Option<ByteSize>,
    /// How long the leader may be silent before a standby takes over [default: 2s]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    pub leader_timeout: Option<Duration>,
    /// How long a node may be offline before its replicas are rebuilt elsewhere [default: 30m]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    #[serde(with = "humantime_serde")]
    pub rebuild_after: Option<Duration>,
    /// Placement, pacing and failure detection. Only in the configuration file.
    #[arg(skip)]
    pub policy: Option<voldrain_reconciler::Config>,
}

#[derive(Clone, Debug)]
pub enum StoreConfig {
    Embedded { data_directory: PathBuf },
    Etcd(EtcdConfig),
}

/// Validated settings with their defaults.
#[derive(Clone, Debug)]
pub struct Config {
    pub name: String,
    pub api_listen: SocketAddr,
    pub node_listen: SocketAddr,
    pub tls_directory: Option<PathBuf>,
    pub store: StoreConfig,
    pub data_directory: Option<PathBuf>,
    /// Zero disables compaction.
    pub compaction_interval: Duration,
    pub leader_timeout: Duration,
    pub policy: voldrain_reconciler::Config,
}

impl StoreConfig {
    pub(crate) fn open_backend(&self) -> Result<Arc<dyn Backend>> {
        Ok(match self {
            Self::Embedded { data_directory } => Arc::new(EmbeddedBackend::open(data_directory)?),
            Self::Etcd(etcd) => Arc::new(EtcdBackend::new(etcd.clone())?),
        })
    }
}

impl RunArgs {
    /// Reads the configuration file, if any, and applies the flags over it.
    pub fn load_config(self) -> Result<Config> {
        match &self.config_file {
            Some(path) => self.settings.merge(Settings::load(path)?).build_config(),
            None => self.settings.build_config(),
        }
    }
}

impl Settings {
    fn load(config_file: &Path) -> Result<Self> {
        let mut settings: Self = read_config_file(config_file)?;
        let paths = [
            &mut settings.tls_dir,
            &mut settings.data_dir,
            &mut settings.etcd_ca_file,
            &mut settings.etcd_cert_file,
            &mut settings.etcd_key_file,
            &mut settings.etcd_password_file,
        ];
        for path in paths.into_iter().flatten() {
            *path = resolve_config_path(config_file, path);
        }
        Ok(settings)
    }

    fn merge(self, fallback: Self) -> Self {
        macro_rules! merge_fields {
            ($($field:ident)*) => { Self { $($field: self.$field.or(fallback.$field)),* } };
        }
        merge_fields! {
            name api_listen node_listen tls_dir store data_dir etcd_endpoints etcd_prefix etcd_ca_file
            etcd_cert_file etcd_key_file etcd_user etcd_password_file etcd_compaction_interval etcd_quota
            leader_timeout rebuild_after policy
        }
    }

    pub fn build_config(self) -> Result<Config> {
        let store = self.build_store_config()?;
        let api_listen = self.api_listen.unwrap_or((Ipv4Addr::LOCALHOST, DEFAULT_API_PORT).into());
        let node_listen = self.node_listen.unwrap_or((Ipv4Addr::LOCALHOST, DEFAULT_NODE_PORT).into());
        check_listen_address(api_listen, self.tls_dir.is_some())?;
        check_listen_address(node_listen, self.tls_dir.is_some())?;
        let name =
            self.name.unwrap_or_else(|| rustix::system::uname().nodename().to_string_lossy().into_owned());
        ensure!(!name.is_empty(), "the controller's name is empty");
        let leader_timeout = self.leader_timeout.unwrap_or(DEFAULT_LEADER_TIMEOUT);
        ensure!(
            LEADER_TIMEOUT_RANGE.contains(&leader_timeout),
            "leader_timeout is {leader_timeout:?}, expected {LEADER_TIMEOUT_RANGE:?}"
        );
        let mut policy = self.policy.unwrap_or_default();
        policy.rebuild_after = self.rebuild_after.unwrap_or(policy.rebuild_after);
        validate_policy(&policy)?;
        Ok(Config {
            name,
            api_listen,
            node_listen,
            tls_directory: self.tls_dir,
            store,
            data_directory: self
                .data_dir
                .or_else(|| std::env::split_paths(&std::env::var_os("STATE_DIRECTORY")?).next()),
            compaction_interval: self.etcd_compaction_interval.unwrap_or(DEFAULT_COMPACTION_INTERVAL),
            leader_timeout,
            policy,
        })
    }

    fn build_store_config(&self) -> Result<StoreConfig> {
        if self.store.unwrap_or_default() == StoreKind::Embedded {
            ensure!(self.etcd_endpoints.is_none(), "etcd_endpoints is set, but store is not \"etcd\"");
            let data_directory =
                self.data_dir.clone().context("the embedded store needs data_dir (--data-dir)")?;
            return Ok(StoreConfig::Embedded { data_directory });
        }
        let client_certificate = match (&self.etcd_cert_file, &self.etcd_key_file, &self.etcd_ca_file) {
            (None, None, _) => None,
            (Some(certificate), Some(key), Some(_)) => Some((certificate.clone(), key.clone())),
            _ => bail!("a client certificate for etcd needs etcd_cert_file, etcd_key_file and etcd_ca_file"),
        };
        ensure!(
            self.etcd_user.is_some() == self.etcd_password_file.is_some(),
            "etcd_user and etcd_password_file must be set together"
        );
        let quota_bytes = self.etcd_quota.map(|quota| NonZeroU64::new(quota.0).context("etcd_quota is 0"));
        Ok(StoreConfig::Etcd(EtcdConfig {
            quota_bytes: quota_bytes.transpose()?,
            endpoints: self.etcd_endpoints.clone().unwrap_or_default(),
            prefix: self.etcd_prefix.clone().unwrap_or_else(|| DEFAULT_ETCD_PREFIX.to_owned()),
            ca_file: self.etcd_ca_file.clone(),
            client_certificate,
            user: self.etcd_user.clone().zip(self.etcd_password_file.clone()),
        }))
    }
}

/// Refuses values with which healthy nodes would be declared offline or nothing would ever move.
fn validate_policy(policy: &voldrain_reconciler::Config) -> Result<()> {
    let min_timeout = 3 * HEARTBEAT_INTERVAL;
    for (key, value, minimum) in [
        ("heartbeat_timeout", policy.heartbeat_timeout, min_timeout),
        ("mass_loss_timeout", policy.mass_loss_timeout, min_timeout),
        ("prepare_timeout", policy.prepare_timeout, Duration::from_millis(10)),
    ] {
        ensure!(value >= minimum, "policy.{key} is {value:?}, expected at least {minimum:?}");
    }
    let pacing = &policy.pacing;
    for (key, value, minimum) in [
        ("max_resyncs_per_node", policy.max_resyncs_per_node, 1),
        ("upgrade_group_size", policy.upgrade_group_size, 1),
        ("pacing.min_window", pacing.min_window, 1),
        ("pacing.initial_window", pacing.initial_window, pacing.min_window),
        ("pacing.max_window", pacing.max_window, pacing.initial_window),
        ("pacing.max_per_source", pacing.max_per_source, 1),
        ("pacing.max_per_destination", pacing.max_per_destination, 1),
        ("pacing.max_per_host", pacing.max_per_host, 1),
    ] {
        ensure!(value >= minimum, "policy.{key} is {value}, expected at least {minimum}");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzzed_config_file_is_loaded_or_rejected() {
        let sample = include_str!("../../../packaging/config/controller.toml");
        voldrain_fuzz::fuzz_config_file(sample, |path| {
            Settings::load(path).and_then(Settings::build_config).is_ok()
        });
    }
}
