//! Evens out the targets of the schedulable nodes. It is the only work that visits every volume, so it
//! runs in steps of bounded size, between which the core handles failovers.
//!
//! The plan may be outdated when it is complete, so each move is checked again as it starts.

use std::collections::VecDeque;
use std::time::Duration;

use voldrain_api::{self as api, ApiError, ErrorKind};
use voldrain_types::{NodeId, Timestamp, VolumeId};

use super::destinations::{is_movable, list_destinations};
use super::planning::{PlannerInput, describe_moves};
use super::start_move;
use crate::CommandId;
use crate::planner::Plan;
use crate::shedding::list_steady_destinations;
use crate::state::{ClusterState, MoveReason, Volume};

const STEP_INTERVAL: Duration = Duration::from_millis(1);
const VOLUMES_PER_STEP: usize = 2048;
const PLANNER_VISITS_PER_STEP: usize = 200_000;
const MOVES_PER_STEP: usize = 512;
const MAX_QUEUED_REBALANCE_COUNT: usize = 8;

pub(crate) enum Requester {
    Command {
        id: CommandId,
        actor: String,
        dry_run: bool,
    },
    /// Leaves the nodes whose target counts are within `tolerance_percent` of the mean.
    Rollout {
        tolerance_percent: u64,
    },
}

pub(crate) enum FinishedRebalance {
    Command(CommandId, api::DrainPlan),
    Rollout,
}

struct PlannedMove {
    volume: VolumeId,
    source: NodeId,
    destination: NodeId,
}

enum Stage {
    Queued,
    Collecting { remaining: Vec<VolumeId>, collected: Vec<VolumeId>, input: PlannerInput },
    Planning { volumes: Vec<VolumeId>, node_ids: Vec<NodeId>, plan: Plan },
    Starting { remaining: Vec<PlannedMove>, reply: api::DrainPlan },
    Finished(api::DrainPlan),
}

#[derive(Default)]
pub(crate) struct Rebalancer {
    jobs: VecDeque<(Requester, Stage)>,
    next_step_at: Timestamp,
}

impl Rebalancer {
    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        (!self.jobs.is_empty()).then_some(self.next_step_at)
    }

    pub fn has_rollout_job(&self) -> bool {
        self.jobs.iter().any(|(requester, _)| matches!(requester, Requester::Rollout { .. }))
    }

    pub fn check_capacity(&self) -> Result<(), ApiError> {
        if self.jobs.len() >= MAX_QUEUED_REBALANCE_COUNT {
            let message =
                format!("{MAX_QUEUED_REBALANCE_COUNT} rebalances are being planned already; try again later");
            return Err(ApiError::new(ErrorKind::Unavailable, message));
        }
        Ok(())
    }

    pub fn enqueue(&mut self, requester: Requester) {
        self.jobs.push_back((requester, Stage::Queued));
    }

    /// Runs one step of the first job.
    pub fn advance(&mut self, cluster: &mut ClusterState) -> Option<FinishedRebalance> {
        if cluster.now < self.next_step_at {
            return None;
        }
        let (requester, stage) = self.jobs.pop_front()?;
        self.next_step_at = cluster.now + STEP_INTERVAL;
        match (run_rebalance_step(cluster, &requester, stage), requester) {
            (Stage::Finished(plan), Requester::Command { id, .. }) => {
                return Some(FinishedRebalance::Command(id, plan));
            }
            (Stage::Finished(_), Requester::Rollout { .. }) => return Some(FinishedRebalance::Rollout),
            (stage, requester) => self.jobs.push_front((requester, stage)),
        }
        None
    }
}

fn run_rebalance_step(cluster: &mut ClusterState, requester: &Requester, stage: Stage) -> Stage {
    match stage {
        Stage::Queued => Stage::Collecting {
            remaining: cluster.volumes.keys().copied().collect(),
            collected: Vec::new(),
            input: PlannerInput::default(),
        },
        Stage::Collecting { remaining, collected, input } if remaining.is_empty() => {
            let mut plan = Plan::new(input.loads, input.demands);
            plan.start_balancing(match requester {
                Requester::Command { .. } => None,
                Requester::Rollout { tolerance_percent } => Some(*tolerance_percent),
            });
            Stage::Planning { volumes: collected, node_ids: input.node_ids, plan }
        }
        Stage::Collecting { mut remaining, mut collected, mut input } => {
            for id in remaining.drain(remaining.len().saturating_sub(VOLUMES_PER_STEP)..) {
                if let Some(volume) = find_volume_to_rebalance(cluster, id) {
                    input.add_volume(cluster, volume, &list_steady_destinations(cluster, volume), true);
                    collected.push(id);
                }
            }
            Stage::Collecting { remaining, collected, input }
        }
        Stage::Planning { volumes, node_ids, mut plan } => {
            if !plan.advance(PLANNER_VISITS_PER_STEP) {
                return Stage::Planning { volumes, node_ids, plan };
            }
            let moves = volumes.iter().enumerate().filter_map(|(index, &volume)| {
                let (source, destination) = (plan.get_current_node(index)?, plan.assignments[index]);
                (source != destination).then(|| PlannedMove {
                    volume,
                    source: node_ids[source],
                    destination: node_ids[destination],
                })
            });
            accept_rebalance_plan(cluster, requester, moves.collect())
        }
        Stage::Starting { remaining, reply } if remaining.is_empty() => Stage::Finished(reply),
        Stage::Finished(reply) => Stage::Finished(reply),
        Stage::Starting { mut remaining, reply } => {
            for planned in remaining.drain(remaining.len().saturating_sub(MOVES_PER_STEP)..) {
                let is_valid = find_volume_to_rebalance(cluster, planned.volume).is_some_and(|volume| {
                    volume.get_record().target_node == planned.source
                        && list_destinations(cluster, volume).contains(&planned.destination)
                });
                if is_valid {
                    start_move(cluster, planned.volume, planned.destination, MoveReason::Rebalance);
                }
            }
            Stage::Starting { remaining, reply }
        }
    }
}

fn find_volume_to_rebalance(cluster: &ClusterState, id: VolumeId) -> Option<&Volume> {
    cluster.volumes.get(&id).map(|volume| &**volume).filter(|volume| {
        volume.get_move().is_none()
            && is_movable(cluster, volume)
            && cluster.nodes[&volume.get_record().target_node].is_schedulable()
    })
}

fn accept_rebalance_plan(
    cluster: &mut ClusterState,
    requester: &Requester,
    moves: Vec<PlannedMove>,
) -> Stage {
    let Requester::Command { actor, dry_run, .. } = requester else {
        return Stage::Starting { remaining: moves, reply: Default::default() };
    };
    let existing = moves.iter().filter(|planned| {
        cluster.volumes.contains_key(&planned.volume) && cluster.nodes.contains_key(&planned.destination)
    });
    let destinations = Vec::from_iter(existing.map(|planned| (planned.volume, planned.destination)));
    let reply = describe_moves(cluster, &destinations);
    if *dry_run || moves.is_empty() {
        return Stage::Starting { remaining: Vec::new(), reply };
    }
    cluster.log_event("rebalance", Some(actor), None, None, format!("moving {} targets", moves.len()));
    Stage::Starting { remaining: moves, reply }
}
