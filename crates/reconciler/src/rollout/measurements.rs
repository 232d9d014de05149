//! What the leader's process measures outside the reconciler, and passes in every few seconds.

use std::collections::BTreeSet;
use std::time::Duration;

use voldrain_types::NodeId;

use crate::state::ClusterState;

/// Covers the last 10 s.
#[derive(Clone, Debug, Default)]
pub struct FleetMeasurements {
    pub has_load: bool,
    /// The slowest by mean latency and by longest wait. A volume at its rate limit is not among them.
    pub slow_volumes: Vec<SlowVolume>,
    /// The names and addresses of the leader and of the etcd members.
    pub control_plane_hosts: Vec<String>,
    /// The store is embedded, so no standby can take over.
    pub is_only_controller: bool,
    /// An etcd member does not answer, and the loss of another would end the quorum.
    pub is_store_quorum_at_risk: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlowVolume {
    pub name: String,
    pub mean_latency: Duration,
    pub longest_wait: Duration,
    /// The name of the node that is the cause.
    pub node: String,
    pub message: String,
}

impl FleetMeasurements {
    /// A drain of such `nodes` also retires them: once they are off, no controller could drop their replicas.
    pub(crate) fn includes_only_controller(&self, cluster: &ClusterState, nodes: &[NodeId]) -> bool {
        self.is_only_controller
            && self.find_control_plane_nodes(cluster, &[]).iter().any(|id| nodes.contains(id))
    }

    /// Returns why the control plane could not fail over the volumes of `nodes`, of which `pausing_count` need that.
    pub(crate) fn describe_control_plane_risk(
        &self,
        cluster: &ClusterState,
        nodes: &[NodeId],
        pausing_count: u64,
    ) -> Option<String> {
        let mut machines = self.find_control_plane_nodes(cluster, &[]);
        machines.retain(|id| nodes.contains(id));
        let names = cluster.abbreviate_node_names(machines.iter().copied());
        if machines.is_empty() {
            None
        } else if self.is_only_controller {
            (pausing_count > 0).then(|| format!(
                "the machine of {names} runs the only controller, so {pausing_count} volumes would stall until it is back; \
                 drain with --retire first"
            ))
        } else if self.is_store_quorum_at_risk {
            Some(format!(
                "the machine of {names} runs part of the control plane, and an etcd member does not answer"
            ))
        } else {
            (machines.len() > 1)
                .then(|| format!("the machines of {names} run the control plane; stop one at a time"))
        }
    }

    /// Returns the nodes on the machines of `control_plane_hosts` and of `further_hosts`. Loopback addresses
    /// match none, because all nodes of a local cluster have them.
    pub(crate) fn find_control_plane_nodes(
        &self,
        cluster: &ClusterState,
        further_hosts: &[String],
    ) -> BTreeSet<NodeId> {
        let parse_address = |host: &str| host.parse::<std::net::IpAddr>().ok();
        let mut names = BTreeSet::new();
        for host in self.control_plane_hosts.iter().chain(further_hosts).map(String::as_str) {
            match parse_address(host) {
                Some(address) if address.is_loopback() => {}
                Some(_) => _ = names.insert(host),
                None if host == "localhost" => {}
                None => names.extend([host].into_iter().chain(host.split('.').next())),
            }
        }
        let records = cluster.nodes.values().map(|node| &node.record).filter(|record| {
            [&record.name, &record.replication_endpoint.address, &record.nvme_endpoint.address]
                .into_iter()
                .any(|name| names.contains(name.as_str()))
        });
        records.map(|record| record.id).collect()
    }
}
