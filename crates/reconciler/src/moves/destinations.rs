//! Whether a target can move now, and which nodes can take it.

use smallvec::SmallVec;
use voldrain_types::{HostId, Member, NodeId, Role, TargetPhase};

use crate::Reconciler;
use crate::volume::Volume;

impl Reconciler {
    /// Returns a host that is connected to `source` and not to `destination`.
    pub(crate) fn find_host_without_path(
        &self,
        volume: &Volume,
        source: NodeId,
        destination: NodeId,
    ) -> Option<HostId> {
        let (source, destination) = (&self.nodes[&source], &self.nodes[&destination]);
        let attachments =
            volume.get_record().attachments.iter().filter(|_| self.config.mechanisms.standing_paths);
        let mut hosts = attachments.map(|attachment| attachment.host);
        hosts
            .find(|host| source.connected_hosts.contains(host) && !destination.connected_hosts.contains(host))
    }

    /// Whether `member` could take the target, if the volume's hosts have a path to it.
    pub(crate) fn can_host_target(&self, volume: &Volume, member: &Member) -> bool {
        let node = &self.nodes[&member.node];
        member.role == Role::InSync
            && member.node != volume.get_record().target_node
            && node.is_schedulable()
            && node.has_reported
            && !volume.is_member_faulty(member)
            && !volume.has_storage_failed(member)
    }

    pub(crate) fn list_destinations(&self, volume: &Volume) -> SmallVec<[NodeId; 4]> {
        let record = volume.get_record();
        let members = record.members.iter().filter(|member| self.can_host_target(volume, member));
        members
            .map(|member| member.node)
            .filter(|&node| self.find_host_without_path(volume, record.target_node, node).is_none())
            .collect()
    }

    pub(crate) fn is_movable(&self, volume: &Volume) -> bool {
        self.is_target_running(volume)
            && self.nodes[&volume.get_record().target_node].is_reachable()
            && volume
                .get_epoch_status()
                .is_some_and(|status| status.phase == TargetPhase::Serving && status.is_initialized)
    }

    pub(crate) fn count_connected_hosts(&self, volume: &Volume, node: NodeId) -> usize {
        let connected_hosts = &self.nodes[&node].connected_hosts;
        let attachments = volume.get_record().attachments.iter();
        attachments.filter(|attachment| connected_hosts.contains(&attachment.host)).count()
    }
}
