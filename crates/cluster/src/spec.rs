//! What a local cluster consists of.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::Settings;

const MAX_NODE_COUNT: usize = 2_000;
const MAX_CONTROLLER_COUNT: usize = 9;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum StoreKind {
    /// A file in the only controller's data directory.
    #[default]
    Embedded,
    /// Three members of the `etcd` found on PATH.
    Etcd,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterSpec {
    /// The `voldrain` executable that runs the daemons.
    pub binary: PathBuf,
    pub node_count: usize,
    /// Node `i` is in `domain-{i % count}`. Default: one domain for each node.
    pub failure_domain_count: Option<usize>,
    pub controller_count: usize,
    pub store: StoreKind,
    pub node_capacity_bytes: u64,
    /// The first of a contiguous range of ports. Default: a free range below the ephemeral ports.
    pub base_port: Option<u16>,
    /// Mutual TLS on the API, the control streams and the replication links.
    pub has_tls: bool,
    /// Daemon `i` has the address 10.0.0.2 + 256 × (`i` + 1), and runs in the network namespace of its name
    /// in [`NAMESPACE_DIRECTORY`](crate::NAMESPACE_DIRECTORY). The caller creates those namespaces.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_isolated: bool,
    /// Added to each node's configuration file, overriding generated keys.
    pub node_settings: Settings,
    /// Added to each controller's configuration file, overriding generated keys.
    pub controller_settings: Settings,
}

impl ClusterSpec {
    /// Replica files are sparse, so this does not depend on the size of the disk.
    pub const DEFAULT_NODE_CAPACITY_BYTES: u64 = 1 << 40;

    /// Specifies one controller with the embedded store, and no TLS.
    pub fn new(binary: impl Into<PathBuf>, node_count: usize) -> Self {
        Self {
            binary: binary.into(),
            node_count,
            failure_domain_count: None,
            controller_count: 1,
            store: StoreKind::Embedded,
            node_capacity_bytes: Self::DEFAULT_NODE_CAPACITY_BYTES,
            base_port: None,
            has_tls: false,
            is_isolated: false,
            node_settings: Settings::new(),
            controller_settings: Settings::new(),
        }
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let Self { node_count, controller_count, .. } = *self;
        ensure!(
            (1..=MAX_NODE_COUNT).contains(&node_count),
            "the node count is {node_count}, expected 1 to {MAX_NODE_COUNT}"
        );
        ensure!(
            (1..=MAX_CONTROLLER_COUNT).contains(&controller_count),
            "the controller count is {controller_count}, expected 1 to {MAX_CONTROLLER_COUNT}"
        );
        if let Some(count) = self.failure_domain_count {
            ensure!(
                (1..=node_count).contains(&count),
                "the failure domain count is {count}, expected 1 to the node count, {node_count}"
            );
        }
        ensure!(
            controller_count == 1 || self.store == StoreKind::Etcd,
            "the embedded store supports 1 controller, not {controller_count}: use --store etcd"
        );
        ensure!(
            (1..=i64::MAX as u64).contains(&self.node_capacity_bytes),
            "the node capacity is {} bytes, expected 1 byte to 8 EiB",
            self.node_capacity_bytes
        );
        Ok(())
    }
}
