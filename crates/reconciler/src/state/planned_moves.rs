//! The intent to move a volume's target. It exists only in memory until the move has its epoch: a new leader
//! derives the moves of a drain again from the labels.

use voldrain_types::{NodeId, Timestamp, VolumeId};

use super::ClusterState;
use super::indexes::set_membership;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum MoveReason {
    Drain,
    Operator {
        actor: Box<str>,
    },
    Rebalance,
    /// The volume's hosts reach another replica, and not the target.
    HostPath,
    /// The link from the target to one of its members is cut or lossy.
    DegradedLink,
    DegradedNode,
    Shedding,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum MoveStage {
    /// Has its destination, and begins to prepare at its deadline.
    Scheduled,
    /// The destination connects its links, and the hosts read its path state.
    Preparing,
    Prepared,
    /// Waits for a slot of the pacer.
    Queued,
    /// Has its epoch and a slot, and ends when the destination serves.
    Switching,
    /// Has its epoch, but has missed its deadline and given up its slot.
    Overdue,
}

pub(crate) struct Move {
    pub source: NodeId,
    pub destination: NodeId,
    pub reason: MoveReason,
    pub stage: MoveStage,
    pub deadline: Timestamp,
    /// The volume's load when the move was scheduled.
    load_iops: u64,
}

impl Move {
    pub fn has_epoch(&self) -> bool {
        self.stage >= MoveStage::Switching
    }

    /// Returns the change in target count and load that the move is still to make on each of its nodes.
    pub(super) fn iter_planned_changes(&self) -> impl Iterator<Item = (NodeId, i64, i64)> + use<> {
        let load = self.load_iops as i64;
        (!self.has_epoch())
            .then_some([(self.source, -1, -load), (self.destination, 1, load)])
            .into_iter()
            .flatten()
    }
}

pub(crate) enum MoveState {
    Idle,
    /// Idle after a `move` or `rebalance` that failed, with the message for the client that waits for it.
    Abandoned(String),
    /// The volume's target is draining, and gets a destination when the wave is planned.
    AwaitingPlan,
    Active(Box<Move>),
}

impl ClusterState {
    /// Ends the volume's move, whether it is complete or not, and enters `state`.
    pub fn set_move_state(&mut self, id: VolumeId, state: MoveState) {
        set_membership(&mut self.index.0.unplanned_moves, id, matches!(state, MoveState::AwaitingPlan));
        set_membership(&mut self.index.0.active_moves, id, matches!(state, MoveState::Active(_)));
        if let MoveState::Active(planned) = &state {
            self.project_move(planned, 1);
        }
        if let MoveState::Active(previous) = std::mem::replace(&mut self.get_volume_mut(id).move_state, state)
        {
            self.project_move(&previous, -1);
            self.publisher.0.set_preparation(id, None);
        }
    }

    fn project_move(&mut self, planned: &Move, sign: i64) {
        for (node, target_change, load_change) in planned.iter_planned_changes() {
            let index = &mut self.get_node_mut(node).index;
            index.planned_target_change += sign * target_change;
            index.planned_load_change += sign * load_change;
        }
    }

    pub fn cancel_move(&mut self, id: VolumeId) {
        self.set_move_state(id, MoveState::Idle);
    }

    /// Replaces the volume's move by one that begins to prepare at `start_time`.
    pub fn schedule_move(
        &mut self,
        id: VolumeId,
        destination: NodeId,
        reason: MoveReason,
        start_time: Timestamp,
    ) {
        let volume = &self.volumes[&id];
        let (source, load_iops) = (volume.get_record().target_node, volume.load_iops);
        let planned = Move {
            source,
            destination,
            reason,
            stage: MoveStage::Scheduled,
            deadline: start_time,
            load_iops,
        };
        self.set_move_state(id, MoveState::Active(Box::new(planned)));
        self.work.mark_dirty(id);
    }

    /// Without a `deadline`, the move keeps its own.
    pub fn set_move_stage(&mut self, id: VolumeId, stage: MoveStage, deadline: Option<Timestamp>) {
        let MoveState::Active(mut planned) =
            std::mem::replace(&mut self.get_volume_mut(id).move_state, MoveState::Idle)
        else {
            panic!("volume {id} has no move that could enter stage {stage:?}");
        };
        if stage == MoveStage::Preparing {
            self.publisher.0.set_preparation(id, Some(planned.destination));
        }
        self.project_move(&planned, -1);
        (planned.stage, planned.deadline) = (stage, deadline.unwrap_or(planned.deadline));
        self.project_move(&planned, 1);
        self.get_volume_mut(id).move_state = MoveState::Active(planned);
    }

    pub fn count_pending_moves(&self) -> u64 {
        (self.index.active_moves.len() + self.index.unplanned_moves.len()) as u64
    }
}
