//! The load that a node has shed, and its description for operators. `shedding/` decides on it.

use std::collections::VecDeque;
use std::fmt;
use std::time::Duration;

use rustc_hash::FxHashMap;
use voldrain_types::{Member, NodeId, Role, RunId, Timestamp, VolumeId};

use super::{ClusterState, Node, Volume};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SheddingCause {
    /// The sums of the waits for the node, and for the fleet's upper quartile.
    Saturation {
        wait: Duration,
        reference_wait: Duration,
    },
    Stalls {
        count: usize,
        period: Duration,
    },
}

impl fmt::Display for SheddingCause {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Saturation { wait, reference_wait } => write!(
                formatter,
                "it cannot carry its load: the waits of its volumes added up to {:.1} s, against {:.1} s on other nodes",
                wait.as_secs_f64(),
                reference_wait.as_secs_f64()
            ),
            Self::Stalls { count, period } => write!(formatter, "it has stalled {count} times in {period:?}"),
        }
    }
}

/// A node that has this verdict gets no target, and is the last choice for a new member.
#[derive(Clone, Debug)]
pub(crate) struct Shedding {
    pub cause: SheddingCause,
    /// The run in which the verdict began. It outlasts a restart, because the machine is the same.
    pub run: RunId,
    /// Targets with fewer requests a second stay at first.
    pub min_target_iops: u64,
    /// The number of steps beyond the first, which moves the targets.
    pub replica_step_count: u8,
    /// The volumes that do not wait for the node, each with its step from 1.
    pub shed_volumes: FxHashMap<VolumeId, u8>,
    /// The replicas of `shed_volumes` are rebuilt elsewhere.
    pub is_rebuild_due: bool,
}

/// What the leader knows about a node's capacity.
#[derive(Default)]
pub(crate) struct LoadObservation {
    /// When each late heartbeat of the recent past arrived.
    pub stall_times: VecDeque<Timestamp>,
    /// Volumes waited for it in the latest round, which may not be enough for a verdict yet.
    pub is_saturated: bool,
    pub shedding: Option<Shedding>,
}

impl Node {
    pub fn get_shedding(&self) -> Option<&Shedding> {
        self.observed.load.shedding.as_ref()
    }

    /// Returns the number of steps in which it has shed load. The first is that of its targets.
    pub fn get_shedding_level(&self) -> u8 {
        self.get_shedding().map_or(0, |shedding| 1 + shedding.replica_step_count)
    }

    pub fn is_shedding(&self) -> bool {
        self.get_shedding().is_some()
    }

    pub fn describe_shedding(&self) -> Option<String> {
        let shedding = self.get_shedding()?;
        let replicas = match (shedding.shed_volumes.len(), shedding.is_rebuild_due) {
            (0, _) => String::new(),
            (count, false) => format!(", and its {count} busiest replicas are not required"),
            (count, true) => format!(", and its {count} busiest replicas are rebuilt elsewhere"),
        };
        let kind = if shedding.min_target_iops > 0 { "busy " } else { "" };
        Some(format!("{kind}targets are kept off {}{replicas}, because {}", self.record.name, shedding.cause))
    }
}

impl ClusterState {
    pub fn set_shedding(&mut self, id: NodeId, shedding: Option<Shedding>) {
        self.change_count += 1;
        self.observe_node(id).load.shedding = shedding;
        self.mark_node_dirty(id);
        // The dirty volumes are then reconciled from the busiest.
        self.work.has_new_failure = true;
    }

    /// Whether the node of `member` cannot carry the load of `volume`.
    pub fn is_volume_shed_by(&self, volume: &Volume, member: &Member) -> bool {
        let shedding = self.nodes[&member.node].get_shedding();
        shedding.is_some_and(|shedding| shedding.shed_volumes.contains_key(&volume.get_record().id))
    }

    /// Whether `volume` does without its `member`, whose node cannot carry that load. A drain gets the member back only
    /// if the target has no other destination, and no node can take a new replica.
    pub fn is_member_shed(&self, volume: &Volume, member: &Member) -> bool {
        let record = volume.get_record();
        let is_destination = |other: &Member| {
            other.is_full()
                && self.nodes[&other.node].may_become_schedulable()
                && !self.is_volume_shed_by(volume, other)
        };
        let is_last_resort = || {
            self.nodes[&record.target_node].is_draining()
                && (volume.placement_failure.for_replica || member.role == Role::InSync)
                && !record.members.iter().any(is_destination)
        };
        self.is_volume_shed_by(volume, member) && member.node != record.target_node && !is_last_resort()
    }
}
