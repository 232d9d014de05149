//! Measures when each node of a wave finishes a step.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::try_join_all;
use serde::Serialize;
use voldrain_api::{Blocker, Condition, WaitResult};

use crate::monitor::get_unix_time;
use crate::testbed::Testbed;

/// The interval at which a waiting node's blocker is read.
const WAIT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Step {
    Drain,
    Retire,
    /// In a rollout, which does both under one command.
    DrainAndRetire,
    CatchUp,
}

impl Step {
    pub fn get_name(self) -> &'static str {
        ["drain", "retire", "drain and retire", "catch-up"][self as usize]
    }

    fn build_condition(self, nodes: Vec<String>) -> Condition {
        match self {
            Self::CatchUp => Condition::NodesInSync { nodes },
            _ => Condition::NodesDrained { nodes, retire: self != Self::Drain },
        }
    }
}

/// Like a rollout, a wave does not wait for the replicas that a node has shed. The report names such nodes.
fn is_step_finished(result: &WaitResult) -> bool {
    result.satisfied || result.blockers.first().is_some_and(|blocker| blocker.reason == Blocker::SHED_REASON)
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct NodeTiming {
    pub node: String,
    /// From the step's command. Until the end of the run if the node did not finish.
    pub duration_s: f64,
    pub is_finished: bool,
    /// The node finished its catch-up without the replicas that it had shed.
    pub has_shed_replicas: bool,
    /// Targets in a drain, replicas in a retirement, and copied bytes in a catch-up.
    pub work: u64,
    /// How often it had finished, and then no longer was.
    pub relapse_count: u32,
    /// The latest that the controller named.
    pub blocker: Option<String>,
}

/// Valid at any time, so that an interrupted step is reported too.
#[derive(Clone, Debug)]
pub struct StepTiming {
    pub wave_index: usize,
    pub step: Step,
    pub start_unix_time: Duration,
    pub nodes: Vec<NodeTiming>,
}

impl StepTiming {
    /// Call it just before the step's command. `work` pairs each node with its `NodeTiming::work`.
    pub fn start(wave_index: usize, step: Step, work: impl IntoIterator<Item = (String, u64)>) -> Self {
        let nodes = work.into_iter().map(|(node, work)| NodeTiming { node, work, ..NodeTiming::default() });
        Self { wave_index, step, start_unix_time: get_unix_time(), nodes: nodes.collect() }
    }

    pub fn get_unix_period(&self, duration_s: f64) -> Range<Duration> {
        self.start_unix_time..self.start_unix_time + Duration::from_secs_f64(duration_s)
    }

    /// Sets the duration of each unfinished node to the time until now.
    pub fn update_unfinished_nodes(&mut self) {
        let duration_s = get_unix_time().saturating_sub(self.start_unix_time).as_secs_f64();
        self.nodes.iter_mut().filter(|node| !node.is_finished).for_each(|node| node.duration_s = duration_s);
    }

    /// Returns when the step's condition holds for all nodes at once.
    pub async fn wait_for_nodes(&mut self, testbed: &Testbed) -> Result<()> {
        let (step, start_unix_time) = (self.step, self.start_unix_time);
        let deadline = Instant::now() + testbed.step_timeout;
        let wait_for_node = async |timing: &mut NodeTiming| {
            let condition = step.build_condition(vec![timing.node.clone()]);
            if timing.is_finished
                && !is_step_finished(&testbed.check_condition(&condition, Duration::ZERO).await?)
            {
                (timing.is_finished, timing.relapse_count) = (false, timing.relapse_count + 1);
            }
            while !timing.is_finished && Instant::now() < deadline {
                let result = testbed.check_condition(&condition, WAIT_INTERVAL).await?;
                timing.duration_s = get_unix_time().saturating_sub(start_unix_time).as_secs_f64();
                timing.is_finished = is_step_finished(&result);
                timing.has_shed_replicas = timing.is_finished && !result.satisfied;
                if let Some(blocker) = result.blockers.first() {
                    let (count, volume, message) =
                        (result.remaining_count, &blocker.volume, &blocker.message);
                    timing.blocker = Some(format!("{count} remained, such as {volume}: {message}"));
                }
            }
            anyhow::Ok(())
        };
        let condition = step.build_condition(self.nodes.iter().map(|timing| timing.node.clone()).collect());
        loop {
            try_join_all(self.nodes.iter_mut().map(&wait_for_node)).await?;
            let result = testbed.check_condition(&condition, Duration::ZERO).await?;
            if is_step_finished(&result) {
                return Ok(());
            } else if Instant::now() >= deadline {
                return testbed.ensure_satisfied(&condition, &result);
            }
        }
    }
}
