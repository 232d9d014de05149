//! Packet loss, and the leader's verdicts on degraded nodes.

use std::time::Duration;

use voldrain_types::{DiskKey, Role};

use crate::World;
use crate::network::Machine;

impl World {
    pub fn set_packet_loss(&mut self, source: Machine, destination: Machine, probability: f64) {
        self.environment.network.loss.probabilities.insert((source, destination), probability);
    }

    /// Stops a node's process and its kernel, as a hypervisor does. Its packets wait and are not lost.
    pub fn set_machine_stalled(&mut self, index: usize, is_stalled: bool) {
        self.set_paused(Machine::Node(index), is_stalled);
        let network = &mut self.environment.network;
        if is_stalled {
            network.silent_machines.insert(Machine::Node(index));
        } else if network.silent_machines.remove(&Machine::Node(index)) {
            network.retransmit_within(Duration::from_millis(1));
        }
    }

    /// Returns the disk and the role of each replica that a running node has reported.
    pub fn list_member_roles(&self, index: usize) -> Vec<(DiskKey, Role)> {
        let members = self.environment.monitor.records.values().flat_map(|record| &record.members);
        let members =
            members.filter(|member| self.nodes[&index].replica_statuses.contains_key(&member.replica));
        members.map(|member| (member.disk, member.role)).collect()
    }

    pub fn get_node(&self, index: usize) -> Option<voldrain_api::Node> {
        self.get_reconciler()?.get_node(&format!("node-{index}")).ok()
    }

    pub fn list_warnings(&self) -> Vec<String> {
        self.get_reconciler().map(|reconciler| reconciler.get_summary().warnings).unwrap_or_default()
    }

    pub fn list_degraded_nodes(&self) -> Vec<String> {
        let mut names = self
            .get_reconciler()
            .map(|reconciler| reconciler.get_summary().degraded_nodes)
            .unwrap_or_default();
        names.sort();
        names
    }
}
