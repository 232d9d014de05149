//! Evens out the targets of the schedulable nodes. It is the only work that visits every volume, so it
//! runs in steps of bounded size, between which the core handles failovers.
//!
//! The plan may be outdated when it is complete, so each move is checked again as it starts.

use std::collections::VecDeque;
use std::time::Duration;

use voldrain_api::{ApiError, ErrorKind};
use voldrain_types::{NodeId, Timestamp, VolumeId};

use crate::moves::{MoveReason, PlannerInput};
use crate::planner::Plan;
use crate::volume::Volume;
use crate::{CommandId, Reconciler, Reply};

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

struct PlannedMove {
    volume: VolumeId,
    source: NodeId,
    destination: NodeId,
}

enum Stage {
    Queued,
    Collecting { remaining: Vec<VolumeId>, collected: Vec<VolumeId>, input: PlannerInput },
    Planning { volumes: Vec<VolumeId>, node_ids: Vec<NodeId>, plan: Plan },
    Starting { remaining: Vec<PlannedMove>, reply: Reply },
}

#[derive(Default)]
pub(crate) struct RebalanceQueue {
    jobs: VecDeque<(Requester, Stage)>,
    next_step_at: Timestamp,
}

impl RebalanceQueue {
    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        (!self.jobs.is_empty()).then_some(self.next_step_at)
    }

    pub fn has_rollout_job(&self) -> bool {
        self.jobs.iter().any(|(requester, _)| matches!(requester, Requester::Rollout { .. }))
    }

    pub fn enqueue(&mut self, requester: Requester) -> Result<(), ApiError> {
        if self.jobs.len() >= MAX_QUEUED_REBALANCE_COUNT {
            let message =
                format!("{MAX_QUEUED_REBALANCE_COUNT} rebalances are being planned already; try again later");
            return Err(ApiError::new(ErrorKind::Unavailable, message));
        }
        self.jobs.push_back((requester, Stage::Queued));
        Ok(())
    }
}

impl Reconciler {
    pub(crate) fn advance_rebalance(&mut self) {
        if self.now < self.rebalances.next_step_at {
            return;
        }
        let Some((requester, stage)) = self.rebalances.jobs.pop_front() else { return };
        self.rebalances.next_step_at = self.now + STEP_INTERVAL;
        if let Some(stage) = self.run_rebalance_step(&requester, stage) {
            self.rebalances.jobs.push_front((requester, stage));
        }
    }

    /// Returns the next stage, or `None` when the job is complete.
    fn run_rebalance_step(&mut self, requester: &Requester, stage: Stage) -> Option<Stage> {
        Some(match stage {
            Stage::Queued => Stage::Collecting {
                remaining: self.volumes.keys().copied().collect(),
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
                    if let Some(volume) = self.find_volume_to_rebalance(id) {
                        input.add_volume(self, volume, &self.list_destinations(volume), true);
                        collected.push(id);
                    }
                }
                Stage::Collecting { remaining, collected, input }
            }
            Stage::Planning { volumes, node_ids, mut plan } => {
                if !plan.advance(PLANNER_VISITS_PER_STEP) {
                    return Some(Stage::Planning { volumes, node_ids, plan });
                }
                let moves = volumes.iter().enumerate().filter_map(|(index, &volume)| {
                    let (source, destination) = (plan.get_current_node(index)?, plan.assignments[index]);
                    (source != destination).then(|| PlannedMove {
                        volume,
                        source: node_ids[source],
                        destination: node_ids[destination],
                    })
                });
                self.accept_rebalance_plan(requester, moves.collect())
            }
            Stage::Starting { remaining, reply } if remaining.is_empty() => {
                match requester {
                    Requester::Command { id, .. } => self.confirm_reply(*id, reply),
                    Requester::Rollout { .. } => self.rollout_progress.is_dirty = true,
                }
                return None;
            }
            Stage::Starting { mut remaining, reply } => {
                for planned in remaining.drain(remaining.len().saturating_sub(MOVES_PER_STEP)..) {
                    let is_valid = self.find_volume_to_rebalance(planned.volume).is_some_and(|volume| {
                        volume.get_record().target_node == planned.source
                            && self.list_destinations(volume).contains(&planned.destination)
                    });
                    if is_valid {
                        self.start_move(planned.volume, planned.destination, MoveReason::Rebalance);
                    }
                }
                Stage::Starting { remaining, reply }
            }
        })
    }

    fn find_volume_to_rebalance(&self, id: VolumeId) -> Option<&Volume> {
        self.volumes.get(&id).map(|volume| &**volume).filter(|volume| {
            volume.planned_move.is_none()
                && self.is_movable(volume)
                && self.nodes[&volume.get_record().target_node].is_schedulable()
        })
    }

    fn accept_rebalance_plan(&mut self, requester: &Requester, moves: Vec<PlannedMove>) -> Stage {
        let Requester::Command { actor, dry_run, .. } = requester else {
            return Stage::Starting { remaining: moves, reply: Reply::Done };
        };
        let existing = moves.iter().filter(|planned| {
            self.volumes.contains_key(&planned.volume) && self.nodes.contains_key(&planned.destination)
        });
        let destinations = Vec::from_iter(existing.map(|planned| (planned.volume, planned.destination)));
        let reply = Reply::Plan(self.describe_moves(&destinations));
        if *dry_run || moves.is_empty() {
            return Stage::Starting { remaining: Vec::new(), reply };
        }
        self.log_event("rebalance", Some(actor), None, None, format!("moving {} targets", moves.len()));
        Stage::Starting { remaining: moves, reply }
    }
}
