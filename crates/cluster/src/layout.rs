//! The names, ports, files and command lines that follow from a specification.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use toml::toml;
use voldrain_api::ClientConfig;
use voldrain_transport::{CertificateDirectory, Identity, TlsFiles, write_file_atomically};

use crate::{ClusterSpec, Settings, StoreKind};

/// Where `ip netns` keeps named network namespaces.
pub const NAMESPACE_DIRECTORY: &str = "/run/netns";
const OPERATOR_NAME: &str = "local";
const ETCD_MEMBER_COUNT: usize = 3;
const CERTIFICATE_VALIDITY: Duration = Duration::from_secs(10 * 365 * 86_400);

/// In start order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum DaemonKind {
    Etcd,
    Controller,
    Node,
}

impl DaemonKind {
    pub(crate) fn as_str(self) -> &'static str {
        match self {
            Self::Etcd => "etcd",
            Self::Controller => "controller",
            Self::Node => "node",
        }
    }

    fn get_port_count(self) -> usize {
        if self == Self::Node { 3 } else { 2 }
    }
}

#[derive(Clone, Debug)]
pub struct Daemon {
    pub name: String,
    pub kind: DaemonKind,
    pub directory: PathBuf,
    /// A node's HTTP (metrics), replication and NVMe addresses; a controller's HTTP (API) and control
    /// stream addresses; an etcd member's client and peer addresses.
    pub addresses: Vec<SocketAddr>,
}

impl Daemon {
    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    /// Returns `None` for an etcd member.
    pub(crate) fn get_identity(&self) -> Option<Identity> {
        match self.kind {
            DaemonKind::Etcd => None,
            DaemonKind::Controller => Some(Identity::Controller),
            DaemonKind::Node => Some(Identity::Node(self.name.clone())),
        }
    }

    pub fn get_config_path(&self) -> PathBuf {
        self.directory.join("config.toml")
    }

    /// The stdout and stderr of all its runs.
    pub fn get_log_path(&self) -> PathBuf {
        self.directory.join("log")
    }

    /// The address that serves `/metrics`, and the API of a controller or an etcd member.
    pub fn get_http_address(&self) -> SocketAddr {
        self.addresses[0]
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Layout {
    pub directory: PathBuf,
    pub spec: ClusterSpec,
    pub base_port: u16,
    pub daemons: Vec<Daemon>,
}

fn count_daemons(spec: &ClusterSpec) -> [(DaemonKind, usize); 3] {
    let etcd_count = if spec.store == StoreKind::Etcd { ETCD_MEMBER_COUNT } else { 0 };
    [
        (DaemonKind::Controller, spec.controller_count),
        (DaemonKind::Etcd, etcd_count),
        (DaemonKind::Node, spec.node_count),
    ]
}

pub(crate) fn count_ports(spec: &ClusterSpec) -> usize {
    count_daemons(spec).iter().map(|(kind, count)| kind.get_port_count() * count).sum()
}

impl Layout {
    pub fn new(directory: PathBuf, spec: ClusterSpec, base_port: u16) -> Self {
        let mut ports = base_port..=u16::MAX;
        let mut daemons = Vec::new();
        for (kind, count) in count_daemons(&spec) {
            for index in 0..count {
                let name = format!("{}-{index}", kind.as_str());
                let [high, low] = (daemons.len() as u16 + 1).to_be_bytes();
                let ip = if spec.is_isolated { Ipv4Addr::new(10, high, low, 2) } else { Ipv4Addr::LOCALHOST };
                let addresses =
                    ports.by_ref().take(kind.get_port_count()).map(|port| (ip, port).into()).collect();
                daemons.push(Daemon { directory: directory.join(&name), name, kind, addresses });
            }
        }
        Self { directory, spec, base_port, daemons }
    }

    pub fn get_daemons_of_kind(&self, kind: DaemonKind) -> impl Iterator<Item = &Daemon> {
        self.daemons.iter().filter(move |daemon| daemon.kind == kind)
    }

    pub fn get_client_config_path(&self) -> PathBuf {
        self.directory.join("config.toml")
    }

    pub fn get_authority_directory(&self) -> PathBuf {
        self.directory.join("tls")
    }

    fn get_tls_directory(&self, identity: &Identity) -> PathBuf {
        CertificateDirectory::new(&self.get_authority_directory()).get_identity_directory(identity)
    }

    pub fn build_client_config(&self) -> ClientConfig {
        let scheme = if self.spec.has_tls { "https" } else { "http" };
        ClientConfig {
            endpoints: self.format_addresses(DaemonKind::Controller, 0, &format!("{scheme}://")),
            tls: self.spec.has_tls.then(|| {
                TlsFiles::in_directory(&self.get_tls_directory(&Identity::Admin(OPERATOR_NAME.to_owned())))
            }),
            // The nodes refuse to start with an invalid table.
            repositories: (self.spec.node_settings.get("repositories"))
                .and_then(|tables| tables.clone().try_into().ok())
                .unwrap_or_default(),
        }
    }

    pub fn write_files(&self) -> Result<()> {
        for daemon in &self.daemons {
            fs::create_dir_all(daemon.get_data_directory())?;
        }
        if self.spec.has_tls {
            self.write_certificates()?;
        }
        for daemon in self.get_daemons_of_kind(DaemonKind::Controller) {
            let settings = self.build_controller_settings(daemon);
            self.write_daemon_config(daemon, settings, &self.spec.controller_settings)?;
        }
        for (index, daemon) in self.get_daemons_of_kind(DaemonKind::Node).enumerate() {
            self.write_daemon_config(
                daemon,
                self.build_node_settings(daemon, index),
                &self.spec.node_settings,
            )?;
        }
        write_toml_file(&self.get_client_config_path(), &self.build_client_config())
    }

    fn write_certificates(&self) -> Result<()> {
        let directory = CertificateDirectory::new(&self.get_authority_directory());
        directory.create_authority_if_missing()?;
        let operators = [Identity::Admin, Identity::ReadOnly].map(|role| role(OPERATOR_NAME.to_owned()));
        let controllers = self.get_daemons_of_kind(DaemonKind::Controller);
        let mut host_names: Vec<_> =
            controllers.map(|daemon| daemon.get_http_address().ip().to_string()).collect();
        host_names.dedup();
        host_names.insert(0, "localhost".to_owned());
        for identity in self.daemons.iter().filter_map(Daemon::get_identity).chain(operators) {
            directory.issue_certificate(&identity, &host_names, CERTIFICATE_VALIDITY)?;
        }
        Ok(())
    }

    fn build_controller_settings(&self, daemon: &Daemon) -> Settings {
        let mut settings = toml! {
            api_listen = (daemon.addresses[0].to_string())
            node_listen = (daemon.addresses[1].to_string())
        };
        if self.spec.store == StoreKind::Etcd {
            settings.extend(toml! {
                store = "etcd"
                etcd_endpoints = (self.format_addresses(DaemonKind::Etcd, 0, "http://"))
            });
        }
        settings
    }

    fn build_node_settings(&self, daemon: &Daemon, node_index: usize) -> Settings {
        let domain_index = node_index % self.spec.failure_domain_count.unwrap_or(self.spec.node_count);
        toml! {
            controllers = (self.format_addresses(DaemonKind::Controller, 1, ""))
            failure_domain = (format!("domain-{domain_index}"))
            capacity = (self.spec.node_capacity_bytes as i64)
            shards = 1
            metrics_listen = (daemon.addresses[0].to_string())
            replication_listen = (daemon.addresses[1].to_string())
            nvme_listen = (daemon.addresses[2].to_string())
        }
    }

    fn write_daemon_config(
        &self,
        daemon: &Daemon,
        mut settings: Settings,
        overrides: &Settings,
    ) -> Result<()> {
        settings.insert("name".to_owned(), daemon.name.as_str().into());
        settings.insert("data_dir".to_owned(), toml::Value::try_from(daemon.get_data_directory())?);
        if let Some(identity) = daemon.get_identity().filter(|_| self.spec.has_tls) {
            settings.insert("tls_dir".to_owned(), toml::Value::try_from(self.get_tls_directory(&identity))?);
        }
        settings.extend(overrides.clone());
        write_toml_file(&daemon.get_config_path(), &settings)
    }

    fn format_addresses(&self, kind: DaemonKind, address_index: usize, prefix: &str) -> Vec<String> {
        self.get_daemons_of_kind(kind)
            .map(|daemon| format!("{prefix}{}", daemon.addresses[address_index]))
            .collect()
    }

    fn create_command(&self, daemon: &Daemon, program: &Path) -> Command {
        if !self.spec.is_isolated {
            return Command::new(program);
        }
        let mut command = Command::new("nsenter");
        command.arg(format!("--net={NAMESPACE_DIRECTORY}/{}", daemon.name)).arg(program);
        command
    }

    pub fn build_command(&self, daemon: &Daemon) -> Command {
        if daemon.kind != DaemonKind::Etcd {
            let mut command = self.create_command(daemon, &self.spec.binary);
            command.args([daemon.kind.as_str(), "run", "--config-file"]).arg(daemon.get_config_path());
            return command;
        }
        let [client_url, peer_url] = [0, 1].map(|index| format!("http://{}", daemon.addresses[index]));
        let members: Vec<String> = self
            .get_daemons_of_kind(DaemonKind::Etcd)
            .map(|member| format!("{}=http://{}", member.name, member.addresses[1]))
            .collect();
        let mut command = self.create_command(daemon, "etcd".as_ref());
        command
            .args(["--name", &daemon.name, "--initial-cluster", &members.join(",")])
            .args(["--listen-client-urls", &client_url, "--advertise-client-urls", &client_url])
            .args(["--listen-peer-urls", &peer_url, "--initial-advertise-peer-urls", &peer_url])
            // etcd keeps its log in memory until a snapshot, and a batch of records is a large entry.
            .args(["--snapshot-count", "5000"])
            .args(["--auto-compaction-retention", "5m", "--data-dir"])
            .arg(daemon.get_data_directory());
        command
    }
}

pub(crate) fn write_toml_file(path: &Path, value: &impl Serialize) -> Result<()> {
    write_file_atomically(path, toml::to_string(value)?.as_bytes(), 0o644)
        .with_context(|| format!("cannot write {}", path.display()))
}
