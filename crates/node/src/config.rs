//! Flags and the configuration file. A flag overrides the key of the same name.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use ipnet::IpNet;
use serde::Deserialize;
use voldrain_backup::{ServiceConfig, check_repository_config};
use voldrain_disk_io::Backend;
use voldrain_node_core::MAX_SHARD_COUNT;
use voldrain_transport::{Credentials, Identity, TlsFiles};
use voldrain_types::control::Endpoint;
use voldrain_types::{MAX_NAME_BYTES, RepositoryConfig, check_name_characters};

use crate::data_directory::read_node_name;
use crate::disk::{DiskConfig, MIN_LOG_SIZE};
use crate::disk_paths::DiskPaths;
use crate::resource_limits::ResourceLimits;

const DEFAULT_REPLICATION_PORT: u16 = 7422;
const DEFAULT_NVME_PORT: u16 = 4420;
/// Linux clamps a time slice to this range.
const TIME_SLICE_RANGE: std::ops::RangeInclusive<Duration> =
    Duration::from_micros(100)..=Duration::from_millis(100);
const DEFAULT_BUFFER_MEMORY: ByteSize = ByteSize::gib(1);
const MIN_BUFFER_MEMORY: ByteSize = ByteSize::mib(32);
const DEFAULT_SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(60);
const DEFAULT_CACHE_SIZE: ByteSize = ByteSize::gib(1);

/// Runs a storage node.
#[derive(Clone, Debug, Default, clap::Args, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeArgs {
    /// A TOML file whose keys are these flags in snake_case. A flag overrides its key
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    pub config_file: Option<PathBuf>,

    /// The node's name in the cluster [default: the one in data_dir, or else the host name]
    #[arg(long)]
    pub name: Option<String>,

    /// The directory that holds the node's identity, logs and replicas
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,

    /// One existing directory on each disk that takes replicas. List data_dir too if it is to take any. A change
    /// in the file applies while the node runs [default: data_dir]
    #[arg(long, value_name = "DIR", value_delimiter = ',')]
    pub disks: Option<Vec<PathBuf>>,

    /// data_dir is lost at each reboot. An empty one is then accepted without `replace node`, while each
    /// of the node's volumes serves with min_copies elsewhere [default: false]
    // Off, because it cannot tell a disk that is lost from one that is not mounted. See journal/disk-identity.md.
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    pub ephemeral_disk: Option<bool>,

    /// The control-stream endpoints of all controllers
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    pub controllers: Option<Vec<String>>,

    /// Nodes that can fail together share a failure domain [default: the node's name]
    #[arg(long, value_name = "NAME")]
    pub failure_domain: Option<String>,

    /// The total size of the replicas that may be placed on each disk [default: what the file system can store,
    /// less 5% for delta replicas, times the overcommit ratio]
    #[arg(long, value_name = "SIZE")]
    pub capacity: Option<ByteSize>,

    /// Multiplies the default capacity. Above 1, writes to new blocks wait when the disk is full [default: 1]
    #[arg(long, value_name = "RATIO")]
    pub overcommit: Option<f64>,

    /// The number of shards, which is the most threads of the data path. It is fixed when the data directory is formatted
    /// [default: one for every 8 cores, from 1 to 8]
    #[arg(long, value_name = "COUNT")]
    pub shards: Option<u16>,

    /// Where other nodes connect [default: 127.0.0.1:7422]
    #[arg(long, value_name = "IP:PORT")]
    pub replication_listen: Option<SocketAddr>,

    /// Where NVMe/TCP hosts connect [default: 127.0.0.1:4420]
    #[arg(long, value_name = "IP:PORT")]
    pub nvme_listen: Option<SocketAddr>,

    /// The address that nodes and hosts use to reach this node [default: each listener's address]
    #[arg(long, value_name = "HOST")]
    pub advertise_address: Option<String>,

    /// The endpoint that other nodes use, if a proxy or NAT changes the port
    #[arg(long, value_name = "HOST:PORT")]
    pub replication_advertise: Option<String>,

    /// The endpoint that hosts use, if a proxy or NAT changes the port
    #[arg(long, value_name = "HOST:PORT")]
    pub nvme_advertise: Option<String>,

    /// Serves /metrics, /healthz and /readyz [default: off]
    #[arg(long, value_name = "IP:PORT")]
    pub metrics_listen: Option<SocketAddr>,

    /// The node's certificate, key and CA. Required to listen beyond loopback
    #[arg(long, value_name = "DIR")]
    pub tls_dir: Option<PathBuf>,

    /// Networks whose hosts may connect without DH-HMAC-CHAP [default: none with --tls-dir, else loopback]
    #[arg(long, value_name = "CIDR", value_delimiter = ',')]
    pub trusted_networks: Option<Vec<IpNet>>,

    /// How long the node keeps serving after SIGTERM while it waits to be retired [default: 60s]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    #[serde(default, with = "humantime_serde")]
    pub shutdown_timeout: Option<Duration>,

    /// The most memory for the data of requests in flight. Hosts are slowed down to stay within it
    /// [default: an eighth of the memory limit, at most 1GiB]
    #[arg(long, value_name = "SIZE")]
    pub buffer_memory: Option<ByteSize>,

    /// The most data a second that this node copies for replica moves and evacuations [default: what its disks allow]
    #[arg(long, value_name = "SIZE")]
    pub move_bandwidth: Option<ByteSize>,

    /// The most data a second that this node reads for backups [default: what its disks allow]
    #[arg(long, value_name = "SIZE")]
    pub backup_bandwidth: Option<ByteSize>,

    /// The places for backups, by name. Only the file has them.
    #[arg(skip)]
    #[serde(default)]
    pub repositories: BTreeMap<String, RepositoryConfig>,

    /// How long a thread polls for the next event before it sleeps, such as 200us [default: 0s]
    // It saves a wake-up on each hop of a request. It is off because a node under any steady load then
    // uses a whole core for each running thread. Turn it on where cores are dedicated and depth-1 latency
    // matters. See journal/shard-threads.md.
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    #[serde(default, with = "humantime_serde")]
    pub busy_poll: Option<Duration>,

    /// Whether the data path's threads submit small batches of disk requests themselves [default: true]
    // That saves about 14% of the CPU time. Turn it off if the p99 matters more on a disk with one hardware queue.
    // See journal/disk-submission.md.
    #[arg(long, value_name = "BOOL")]
    pub inline_submission: Option<bool>,

    /// The scheduler time slice of the data path's threads, from 100us to 100ms. It needs Linux 6.12
    /// [default: the kernel's]
    // 100us halves p99.9 beside other busy threads. It is off because it costs up to 6% more CPU. Turn
    // it on where the node shares its cores with applications. See journal/fairness.md.
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    #[serde(default, with = "humantime_serde")]
    pub time_slice: Option<Duration>,

    /// The most disk space for each shard's write-ahead log on each disk, and the most memory for the writes in it. A
    /// smaller log restarts faster and checkpoints more often [default: 128MiB, or less under a memory limit]
    #[arg(long, value_name = "SIZE")]
    pub max_log_size: Option<ByteSize>,

    /// The most memory for cached blocks and their checksums, over all shards and disks
    /// [default: an eighth of the memory limit, at most 1GiB]
    #[arg(long, value_name = "SIZE")]
    pub cache_size: Option<ByteSize>,

    /// What runs disk I/O: io_uring, threads, or auto, which uses threads where io_uring is forbidden
    /// [default: auto]
    // `threads` is for kernels whose io_uring is not trusted. It is not the default because each request
    // then costs two wake-ups. See journal/disk-io.md.
    #[arg(long, value_name = "NAME", value_parser = parse_backend)]
    pub io_backend: Option<Backend>,

    /// Read and write all files through the page cache [default: false]
    // It makes a file system without O_DIRECT usable; turn it on only there. It is off because the kernel's
    // writeback comes in bursts that the node cannot pace. See journal/disk-io.md.
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    pub buffered_log: Option<bool>,
}

/// The validated settings of a node.
#[derive(Clone, Debug)]
pub(crate) struct NodeConfig {
    pub name: String,
    pub data_directory: PathBuf,
    pub disk_paths: DiskPaths,
    /// The configuration file, unless a flag overrides its `disks`.
    disk_paths_file: Option<PathBuf>,
    pub has_ephemeral_disk: bool,
    pub controllers: Vec<Endpoint>,
    pub failure_domain: String,
    pub capacity_bytes: Option<u64>,
    pub overcommit_ratio: Option<f64>,
    pub shard_count: Option<u16>,
    pub replication: ListenerConfig,
    pub nvme: ListenerConfig,
    pub metrics_listen: Option<SocketAddr>,
    pub tls_directory: Option<PathBuf>,
    pub trusted_networks: Vec<IpNet>,
    pub shutdown_timeout: Duration,
    pub buffer_memory_bytes: usize,
    pub move_bandwidth: Option<ByteSize>,
    pub busy_poll: Duration,
    pub has_inline_submission: bool,
    pub time_slice: Option<Duration>,
    pub disk: DiskConfig,
    pub backup: ServiceConfig,
}

#[derive(Clone, Debug)]
pub(crate) struct ListenerConfig {
    pub address: SocketAddr,
    /// Port 0 stands for the port that the listener is bound to.
    advertised: Endpoint,
}

impl ListenerConfig {
    fn new(
        key: &str,
        address: SocketAddr,
        advertised_endpoint: Option<String>,
        advertised_address: Option<&String>,
    ) -> Result<Self> {
        let advertised = match (advertised_endpoint, advertised_address) {
            (Some(text), _) => parse_endpoint(&text).with_context(|| format!("invalid {key}_advertise"))?,
            (None, Some(text)) => match parse_host(text) {
                Some(address) => Endpoint { address, port: 0 },
                None => {
                    bail!("advertise_address {text:?} is not a host name or an IP address without a port")
                }
            },
            (None, None) if address.ip().is_unspecified() => {
                bail!("{key}_listen is the wildcard address {address}: set advertise_address")
            }
            (None, None) => Endpoint { address: address.ip().to_string(), port: 0 },
        };
        Ok(Self { address, advertised })
    }

    pub fn get_advertised_endpoint(&self, bound_port: u16) -> Endpoint {
        let port = if self.advertised.port == 0 { bound_port } else { self.advertised.port };
        Endpoint { address: self.advertised.address.clone(), port }
    }
}

impl NodeConfig {
    pub fn load(flags: NodeArgs) -> Result<Self> {
        let file = match &flags.config_file {
            Some(path) => read_file(path)?,
            None => NodeArgs::default(),
        };
        macro_rules! get_setting {
            ($key:ident) => {
                flags.$key.or(file.$key)
            };
        }
        let make_loopback_address = |port| SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        let data_directory = get_setting!(data_dir).context("data_dir is not set: pass --data-dir DIR")?;
        let disk_paths_file = flags.config_file.filter(|_| flags.disks.is_none());
        let disk_paths = DiskPaths::new(get_setting!(disks), &data_directory)?;
        let tls_directory = get_setting!(tls_dir);
        let name = get_setting!(name)
            .map_or_else(|| get_default_name(&data_directory, tls_directory.as_deref()), Ok)?;
        let advertised_address = get_setting!(advertise_address);
        let controllers = get_setting!(controllers).unwrap_or_default();
        let max_log_size = get_setting!(max_log_size);
        if let Some(size) = max_log_size {
            ensure!(size >= MIN_LOG_SIZE, "max_log_size is {size}, below the minimum of {MIN_LOG_SIZE}");
        }
        let fit_default = |min_size: ByteSize, size: ByteSize| {
            ByteSize(ResourceLimits::get_current().get_memory_share(1, min_size.as_u64(), size.as_u64()))
        };
        let config = Self {
            disk: DiskConfig {
                max_log_bytes: max_log_size.map(|size| size.as_u64()),
                disk_count: disk_paths.additional.len() + 1,
                cache_bytes: get_setting!(cache_size)
                    .unwrap_or(fit_default(ByteSize::mib(1), DEFAULT_CACHE_SIZE))
                    .as_u64()
                    / (disk_paths.additional.len() as u64 + 1),
                backend: get_setting!(io_backend).unwrap_or_default(),
                is_direct: !get_setting!(buffered_log).unwrap_or(false),
            },
            backup: ServiceConfig {
                node_name: name.clone(),
                max_bytes_per_second: get_setting!(backup_bandwidth).and_then(|size| size.0.try_into().ok()),
                repositories: file.repositories,
            },
            data_directory,
            disk_paths,
            disk_paths_file,
            has_ephemeral_disk: get_setting!(ephemeral_disk).unwrap_or(false),
            controllers: (controllers.iter().map(|text| parse_endpoint(text)).collect::<Result<_>>())
                .context("invalid controllers")?,
            failure_domain: get_setting!(failure_domain).unwrap_or_else(|| name.clone()),
            name,
            capacity_bytes: get_setting!(capacity).map(|size| size.as_u64()),
            overcommit_ratio: get_setting!(overcommit),
            shard_count: get_setting!(shards),
            replication: ListenerConfig::new(
                "replication",
                get_setting!(replication_listen).unwrap_or(make_loopback_address(DEFAULT_REPLICATION_PORT)),
                get_setting!(replication_advertise),
                advertised_address.as_ref(),
            )?,
            nvme: ListenerConfig::new(
                "nvme",
                get_setting!(nvme_listen).unwrap_or(make_loopback_address(DEFAULT_NVME_PORT)),
                get_setting!(nvme_advertise),
                advertised_address.as_ref(),
            )?,
            metrics_listen: get_setting!(metrics_listen),
            tls_directory,
            trusted_networks: get_setting!(trusted_networks).unwrap_or_default(),
            shutdown_timeout: get_setting!(shutdown_timeout).unwrap_or(DEFAULT_SHUTDOWN_TIMEOUT),
            move_bandwidth: get_setting!(move_bandwidth),
            buffer_memory_bytes: get_setting!(buffer_memory)
                .unwrap_or(fit_default(MIN_BUFFER_MEMORY, DEFAULT_BUFFER_MEMORY))
                .as_u64() as usize,
            busy_poll: get_setting!(busy_poll).unwrap_or_default(),
            has_inline_submission: get_setting!(inline_submission).unwrap_or(true),
            time_slice: get_setting!(time_slice),
        };
        config.validate()?;
        Ok(config)
    }

    /// Blocks on the file system.
    pub fn reload_disk_paths(&self) -> Result<DiskPaths> {
        match &self.disk_paths_file {
            Some(path) => DiskPaths::new(read_file(path)?.disks, &self.data_directory),
            None => Ok(self.disk_paths.clone()),
        }
    }

    fn validate(&self) -> Result<()> {
        for (key, text) in [("name", &self.name), ("failure_domain", &self.failure_domain)] {
            ensure!(!text.is_empty(), "{key} is empty");
            ensure!(
                text.len() <= MAX_NAME_BYTES,
                "{key} has {} bytes, above the limit of {MAX_NAME_BYTES}",
                text.len()
            );
        }
        check_name_characters("node name", &self.name).map_err(anyhow::Error::msg)?;
        ensure!(!self.controllers.is_empty(), "controllers is not set: pass --controllers HOST:PORT");
        ensure!(self.capacity_bytes != Some(0), "capacity is 0");
        for (name, config) in &self.backup.repositories {
            check_repository_config(name, config).map_err(anyhow::Error::msg)?;
        }
        if let Some(ratio) = self.overcommit_ratio {
            ensure!((1.0..=100.0).contains(&ratio), "overcommit is {ratio}, expected 1 to 100");
            ensure!(self.capacity_bytes.is_none(), "set either capacity or overcommit, not both");
        }
        if let Some(count) = self.shard_count {
            ensure!((1..=MAX_SHARD_COUNT).contains(&count), "shards is {count}, not 1 to {MAX_SHARD_COUNT}");
        }
        ensure!(self.move_bandwidth != Some(ByteSize(0)), "move_bandwidth is 0; omit it to set no limit");
        let buffer_memory = ByteSize(self.buffer_memory_bytes as u64);
        ensure!(
            buffer_memory >= MIN_BUFFER_MEMORY,
            "buffer_memory is {buffer_memory}, below the minimum of {MIN_BUFFER_MEMORY}"
        );
        if let Some(slice) = self.time_slice {
            ensure!(TIME_SLICE_RANGE.contains(&slice), "time_slice is {slice:?}, not 100us to 100ms");
        }
        let listeners = [
            ("replication_listen", Some(self.replication.address)),
            ("nvme_listen", Some(self.nvme.address)),
            ("metrics_listen", self.metrics_listen),
        ];
        for (key, address) in listeners {
            if let Some(address) = address {
                voldrain_transport::check_listen_address(address, self.tls_directory.is_some())
                    .with_context(|| format!("{key} needs tls_dir"))?;
            }
        }
        Ok(())
    }

    /// Whether a host at `address` may connect without DH-HMAC-CHAP. A node without TLS trusts every
    /// process of its machine on its other listeners too.
    pub fn is_trusted(&self, address: IpAddr) -> bool {
        let address = address.to_canonical();
        (address.is_loopback() && self.tls_directory.is_none())
            || self.trusted_networks.iter().any(|network| network.contains(&address))
    }
}

fn parse_backend(text: &str) -> Result<Backend, serde::de::value::Error> {
    Backend::deserialize(serde::de::value::StrDeserializer::new(text))
}

fn read_file(path: &Path) -> Result<NodeArgs> {
    let mut file: NodeArgs = voldrain_transport::read_config_file(path)?;
    for directory in [&mut file.data_dir, &mut file.tls_dir].into_iter().flatten() {
        *directory = voldrain_transport::resolve_config_path(path, directory);
    }
    file.repositories.values_mut().for_each(|repository| repository.resolve_paths(path));
    Ok(file)
}

fn parse_endpoint(text: &str) -> Result<Endpoint> {
    let endpoint = text.trim().rsplit_once(':').and_then(|(host, port)| {
        Some(Endpoint { address: parse_host(host)?, port: port.parse().ok().filter(|port| *port != 0)? })
    });
    endpoint.with_context(|| format!("{text:?} is not of the form HOST:PORT"))
}

/// Returns the name in the data directory, so that a changed host name changes nothing. A disk whose name
/// is not that of this machine's certificate connects under the host name, and the controller reports it.
fn get_default_name(data_directory: &Path, tls_directory: Option<&Path>) -> Result<String> {
    let host_name = rustix::system::uname().nodename().to_string_lossy().into_owned();
    let has_credentials = |name: &String| {
        let identity = Identity::Node(name.clone());
        tls_directory
            .is_none_or(|path| Credentials::load_for(&TlsFiles::in_directory(path), &identity).is_ok())
    };
    let name = read_node_name(data_directory, &host_name)
        .with_context(|| format!("cannot use data directory {}", data_directory.display()))?;
    Ok(name.filter(has_credentials).unwrap_or(host_name))
}

/// Returns a host name or an IP address, without the brackets of an IPv6 address.
fn parse_host(text: &str) -> Option<String> {
    let text = text.trim();
    let host = text.strip_prefix('[').and_then(|text| text.strip_suffix(']')).unwrap_or(text);
    let is_valid = match host.contains(':') {
        // The standard parser takes no zone, such as `%eth0`.
        true => host.split('%').next()?.parse::<Ipv6Addr>().is_ok(),
        false => !host.is_empty() && !host.contains(['/', ' ']),
    };
    is_valid.then(|| host.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINIMAL_FILE: &str = "name = 'a'\ndata_dir = '/data'\ncontrollers = ['localhost:1', '[::1]:2']\n";

    fn load_file(text: &str, flags: NodeArgs) -> Result<NodeConfig, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        NodeConfig::load(NodeArgs { config_file: Some(file.path().into()), ..flags })
            .map_err(|error| format!("{error:#}"))
    }

    fn load_with_line(line: &str) -> Result<NodeConfig, String> {
        load_file(&format!("{MINIMAL_FILE}{line}\n"), NodeArgs::default())
    }

    #[test]
    fn flag_overrides_the_file() {
        let config = load_file(MINIMAL_FILE, NodeArgs { name: Some("b".into()), ..Default::default() });
        let config = config.unwrap();
        assert_eq!((config.name.as_str(), config.failure_domain.as_str()), ("b", "b"));
        assert_eq!(config.controllers[1], Endpoint { address: "::1".into(), port: 2 });
    }

    #[test]
    fn file_with_byte_order_mark_and_crlf_is_read() {
        let text = format!("\u{feff}\n{MINIMAL_FILE}capacity = '2GiB'\n").replace('\n', "\r\n");
        assert_eq!(load_file(&text, NodeArgs::default()).unwrap().capacity_bytes, Some(2 << 30));
    }

    #[test]
    fn name_that_the_controller_would_refuse_is_refused() {
        for (name, expected) in
            [("a b", "only letters"), ("-a", "must start"), (&"a".repeat(254), "254 bytes")]
        {
            let flags = NodeArgs { name: Some(name.into()), ..Default::default() };
            let error = load_file(MINIMAL_FILE, flags).unwrap_err();
            assert!(error.contains(expected), "{error}");
        }
    }

    #[test]
    fn unknown_key_is_named() {
        assert!(load_with_line("shard = 2").unwrap_err().contains("unknown field `shard`"));
    }

    #[test]
    fn listener_beyond_loopback_needs_credentials() {
        for key in ["replication_listen", "nvme_listen", "metrics_listen"] {
            let error = load_with_line(&format!("{key} = '192.0.2.1:9'")).unwrap_err();
            assert!(error.contains(key) && error.contains("tls_dir"), "{error}");
        }
    }

    #[test]
    fn wildcard_listener_needs_an_advertised_address() {
        let error = load_with_line("tls_dir = '/tls'\nnvme_listen = '0.0.0.0:4420'").unwrap_err();
        assert!(error.contains("advertise_address"), "{error}");
    }

    #[test]
    fn advertise_address_that_is_no_host_is_refused() {
        for text in ["", "node-0:7422", "192.0.2.1:7422", "[::1]:7422", "http://node-0"] {
            let error = load_with_line(&format!("advertise_address = '{text}'")).unwrap_err();
            assert!(error.contains("advertise_address") && error.contains(text), "{error}");
        }
    }

    #[test]
    fn advertise_address_is_a_host_name_or_an_ip_address() {
        let cases =
            [("node-0", "node-0"), ("::1", "::1"), ("[::1]", "::1"), ("fe80::1%eth0", "fe80::1%eth0")];
        for (text, expected) in cases {
            let config = load_with_line(&format!("advertise_address = '{text}'")).unwrap();
            assert_eq!(
                config.nvme.get_advertised_endpoint(9),
                Endpoint { address: expected.into(), port: 9 }
            );
        }
    }

    #[test]
    fn endpoint_without_a_host_or_a_port_is_refused() {
        for text in ["node-0", "node-0:0", ":7401", "::1", "2001:db8::1", "http://node-0:7401"] {
            assert!(parse_endpoint(text).unwrap_err().to_string().contains("HOST:PORT"), "{text}");
        }
    }

    #[test]
    fn loopback_is_trusted_with_tls_only_if_it_is_listed() {
        for address in ["127.0.0.1", "::1", "::ffff:127.0.0.1"] {
            assert!(!load_with_line("tls_dir = '/tls'").unwrap().is_trusted(address.parse().unwrap()));
        }
        let config = load_with_line("tls_dir = '/tls'\ntrusted_networks = ['127.0.0.0/8']").unwrap();
        assert!(config.is_trusted("127.0.0.1".parse().unwrap()));
    }

    #[test]
    fn only_loopback_and_named_networks_are_trusted() {
        let config = load_with_line("trusted_networks = ['192.0.2.0/24']").unwrap();
        let cases = [("::1", true), ("::ffff:192.0.2.7", true), ("192.0.2.7", true), ("192.0.3.7", false)];
        for (address, expected) in cases {
            assert_eq!(config.is_trusted(address.parse().unwrap()), expected, "{address}");
        }
    }

    #[test]
    fn fuzzed_config_file_is_loaded_or_rejected() {
        let sample = include_str!("../../../packaging/config/node.toml");
        voldrain_fuzz::fuzz_config_file(sample, |path| {
            NodeConfig::load(NodeArgs { config_file: Some(path.into()), ..NodeArgs::default() }).is_ok()
        });
    }
}
