//! Why a running rollout's next wave does not start. Views put the volumes' causes into words.

use voldrain_api::HoldReason;
use voldrain_types::{NodeId, VolumeId};

use crate::moves::blockers::BlockerCause;
use crate::state::ClusterState;

const MAX_NAMED_VOLUME_COUNT: usize = 3;

#[derive(Clone, Debug)]
pub(crate) enum VolumeCause {
    /// The volume is degraded or unavailable.
    Health,
    Blocker(BlockerCause),
    Measured(String),
}

#[derive(Clone, Debug)]
pub(crate) struct Hold {
    pub reason: HoldReason,
    message: String,
    pub nodes: Vec<NodeId>,
    pub volumes: Vec<(VolumeId, VolumeCause)>,
}

impl Hold {
    pub(super) fn new(reason: HoldReason, message: String) -> Self {
        Self { reason, message, nodes: Vec::new(), volumes: Vec::new() }
    }

    pub(super) fn with_nodes(self, nodes: impl IntoIterator<Item = NodeId>) -> Self {
        Self { nodes: nodes.into_iter().collect(), ..self }
    }

    pub(super) fn with_volumes(self, volumes: impl Iterator<Item = (VolumeId, VolumeCause)>) -> Self {
        Self { volumes: volumes.collect(), ..self }
    }

    /// Takes the reason of `other`, and keeps its own nodes and volumes.
    pub(super) fn prefix_with(self, other: Self) -> Self {
        Self { reason: other.reason, message: format!("{}; also, {}", other.message, self.message), ..self }
    }

    pub fn describe(&self, cluster: &ClusterState) -> String {
        let mut message = format!("the next wave is held: {}", self.message);
        let volumes = self.volumes.iter().filter_map(|(id, _)| cluster.volumes.get(id));
        let names = volumes.take(MAX_NAMED_VOLUME_COUNT).map(|volume| volume.get_record().name.as_str());
        if !self.volumes.is_empty() {
            message += &format!("; volumes such as {}", Vec::from_iter(names).join(", "));
        }
        if !self.volumes.is_empty() && !self.nodes.is_empty() {
            message += &format!("; check {}", cluster.abbreviate_node_names(self.nodes.iter().copied()));
        }
        message
    }
}
