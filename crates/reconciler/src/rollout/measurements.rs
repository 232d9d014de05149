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
    /// The names and addresses of the leader and of the standbys that are alive.
    pub control_plane_hosts: Vec<String>,
    pub etcd_hosts: Vec<String>,
    /// No standby is known to be alive.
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
        self.find_only_controller(cluster, nodes).is_some()
    }

    fn find_only_controller(&self, cluster: &ClusterState, nodes: &[NodeId]) -> Option<NodeId> {
        let hosts = self.control_plane_hosts.iter().filter(|_| self.is_only_controller);
        find_nodes_on_hosts(cluster, hosts).into_iter().find(|id| nodes.contains(id))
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
        if let Some(id) = self.find_only_controller(cluster, nodes).filter(|_| pausing_count > 0) {
            Some(format!(
                "the machine of {} runs the only controller, so {pausing_count} volumes would stall until it is back; \
                 drain with --retire first",
                cluster.get_node_name(id)
            ))
        } else if self.is_store_quorum_at_risk && !machines.is_empty() {
            Some(format!(
                "the machine of {names} runs part of the control plane, and an etcd member does not answer"
            ))
        } else {
            // Several nodes may share the one machine of a controller with an embedded store.
            let is_one_machine = self.is_only_controller && self.etcd_hosts.is_empty();
            (machines.len() > 1 && !is_one_machine)
                .then(|| format!("the machines of {names} run the control plane; stop one at a time"))
        }
    }

    /// Returns the nodes on the machines of the controllers, of etcd and of `further_hosts`, and on those that an
    /// unfinished rollout has named.
    pub(crate) fn find_control_plane_nodes(
        &self,
        cluster: &ClusterState,
        further_hosts: &[String],
    ) -> BTreeSet<NodeId> {
        let named_hosts =
            cluster.iter_active_rollouts().flat_map(|rollout| &rollout.settings.control_plane_hosts);
        let hosts =
            self.control_plane_hosts.iter().chain(&self.etcd_hosts).chain(further_hosts).chain(named_hosts);
        find_nodes_on_hosts(cluster, hosts)
    }
}

/// Loopback addresses match no node, because all nodes of a local cluster have them.
fn find_nodes_on_hosts<'a>(
    cluster: &ClusterState,
    hosts: impl Iterator<Item = &'a String>,
) -> BTreeSet<NodeId> {
    let mut names = BTreeSet::new();
    for host in hosts.map(String::as_str) {
        match host.parse::<std::net::IpAddr>().ok() {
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
