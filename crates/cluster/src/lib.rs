//! Local clusters on loopback, in which every node, controller and etcd member is its own process.
//!
//! All state is in the cluster's directory, so any process can [`LocalCluster::open`] it. Daemons
//! outlive their creator unless it holds a [`ClusterGuard`].
//!
//! ```text
//! config.toml           the client configuration
//! cluster.json          the specification and the first port
//! tls/                  with TLS, a `voldrain_transport::CertificateDirectory`
//! NAME/config.toml      a daemon's configuration, beside its data/, log and process.json
//! ```

mod cluster;
mod layout;
mod ports;
mod process;
mod readiness;
mod settings;
mod spec;

pub use cluster::{ClusterGuard, DaemonStatus, LocalCluster};
pub use layout::{Daemon, DaemonKind, NAMESPACE_DIRECTORY};
pub use ports::reserve_address;
pub use settings::{merge_settings, parse_setting};
pub use spec::{ClusterSpec, StoreKind};
/// Keys and values of a daemon's configuration file.
pub use toml::Table as Settings;
