//! The scenarios that take waves of nodes away and bring them back.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tokio::time::sleep;
use voldrain_api::{Condition, DrainRequest, LabelRequest, Node, NodeState};

use super::args::Scenario;
use super::layout::is_storage_node;
use super::node_timing::{Step, StepTiming};
use super::phase::{AWAY_PHASE, NODE_FAILURE_PHASE};
use super::report::{DrainReport, WaveReport};
use super::run::Run;
use super::victims::count_dependent_volumes;
use crate::monitor::get_unix_time;
use crate::testbed::{Outage, log_progress};

/// Hosts follow a change after the controller has seen it, so a phase runs on for this long.
const TRAILING_TIME: Duration = Duration::from_millis(200);

impl Run<'_> {
    pub async fn run_waves(&mut self, waves: Vec<Vec<String>>) -> Result<()> {
        for (index, nodes) in waves.iter().enumerate() {
            let report = self.run_wave(nodes, index + 1 == waves.len()).await?;
            let control_outcome = self.run_control().await;
            self.waves.push(report);
            control_outcome?;
        }
        Ok(())
    }

    /// Call it just before the step's command. The work of each node is that of the latest sample.
    fn start_step(&mut self, step: Step, nodes: &[String]) {
        let get_work = |node: &Node| match step {
            Step::Drain => node.target_count,
            Step::Retire | Step::DrainAndRetire => node.replica_count,
            Step::CatchUp => 0,
        };
        let nodes = self.sampler.nodes.iter().filter(|node| nodes.contains(&node.name));
        self.timings.push(StepTiming::start(
            self.waves.len(),
            step,
            nodes.map(|node| (node.name.clone(), get_work(node))),
        ));
    }

    async fn finish_step(&mut self) -> Result<()> {
        self.timings.last_mut().context("no step has started")?.wait_for_nodes(self.testbed).await
    }

    /// Drains and retires `nodes` under `label`.
    pub async fn retire_nodes(&mut self, nodes: &[String], label: &str) -> Result<()> {
        self.start_step(Step::Retire, nodes);
        let request =
            DrainRequest { nodes: nodes.to_vec(), label: label.to_owned(), retire: true, reason: None };
        self.testbed.call_leader(async |client| Ok(client.drain(&request).await?)).await?;
        self.finish_step().await
    }

    async fn run_wave(&mut self, nodes: &[String], is_last: bool) -> Result<WaveReport> {
        let (scenario, testbed, restart) = (self.args.scenario, self.testbed, &self.args.restart);
        let wave_number = self.waves.len() + 1;
        let log_step = |step: &str| log_progress(format_args!("wave {wave_number}: {step}"));
        let volumes = self.list_volumes().await?;
        let has_crash = is_last && matches!(scenario, Scenario::KillMidWave | Scenario::SecondCrash);
        let is_second_crash = has_crash && scenario == Scenario::SecondCrash;
        let victims = match self.args.fault.fault {
            Some(fault) => {
                self.choose_victims(&volumes, nodes, &[], fault.get_default_victim_count()).await?
            }
            None if has_crash || scenario == Scenario::StallsMidWave => {
                self.choose_victims(&volumes, nodes, &[], 1).await?
            }
            None => Vec::new(),
        };
        let is_node = |name: &&String| is_storage_node(&volumes, name);
        let absent_nodes: Vec<String> = nodes.iter().chain(victims.iter().filter(is_node)).cloned().collect();
        self.run_warm_up(&volumes, &absent_nodes).await?;
        let killed_nodes = has_crash.then(|| victims.join(", "));
        let mut report = WaveReport::new(nodes, killed_nodes.clone(), &volumes);
        report.dependent_volume_count = count_dependent_volumes(&volumes, nodes, &victims);
        let initial_counts = self.sample_counts().await?;
        let label = testbed.get_name("kernel");

        if scenario.has_drain() {
            log_step(&format!("draining {} targets from {}", report.target_count, nodes.join(", ")));
            report.drain = Some(self.drain_nodes(nodes, &label, report.trapped_volume_count).await?);
        }

        let outage = match scenario {
            Scenario::KillNode | Scenario::NoRetirement => Outage::Kill,
            Scenario::FreezeNode => Outage::Freeze,
            _ => Outage::Stop,
        };
        self.begin_absence("shutdown").await?;
        let start_time = Instant::now();
        if scenario.has_drain() && outage == Outage::Stop {
            log_step("retiring their replicas");
            self.retire_nodes(nodes, &label).await?;
            report.retire_s = Some(start_time.elapsed().as_secs_f64());
        }
        log_step(outage.describe());
        let mut outages = vec![testbed.begin_outage(nodes, outage, restart).await?];
        sleep(TRAILING_TIME).await;

        self.begin_phase(AWAY_PHASE).await?;
        if let Some(fault) = self.args.fault.fault {
            sleep(self.args.warm_up).await;
            self.run_fault(fault, victims.clone(), nodes).await?;
        } else if scenario == Scenario::StallsMidWave {
            sleep(self.args.warm_up).await;
            self.run_stalls(&victims, nodes).await?;
            self.begin_phase(AWAY_PHASE).await?;
        } else {
            if is_second_crash {
                self.prepare_second_crash(nodes, &victims).await?;
            }
            sleep(self.args.away / 2).await;
            if let Some(names) = killed_nodes {
                log_step(&format!("killing {names}"));
                self.sample_counts().await?;
                self.begin_phase(NODE_FAILURE_PHASE).await?;
                outages.push(testbed.begin_outage(&victims, Outage::Kill, restart).await?);
            }
            sleep(self.args.away / 2).await;
        }

        log_step("restarting and catching up");
        self.begin_phase("catch-up").await?;
        let lasting_outage = outages.pop_if(|_| is_second_crash);
        futures::future::try_join_all(
            outages.into_iter().map(|active_outage| testbed.end_outage(active_outage, restart)),
        )
        .await?;
        let start_time = Instant::now();
        if let Some(report) = &mut self.second_crash {
            report.return_unix_time = Some(get_unix_time());
        }
        self.start_step(Step::CatchUp, if is_second_crash { nodes } else { &absent_nodes });
        let request = LabelRequest { nodes: nodes.to_vec(), label, reason: None };
        testbed.call_leader(async |client| Ok(client.uncordon(&request).await?)).await?;
        self.finish_step().await?;
        report.catch_up_s = start_time.elapsed().as_secs_f64();
        if let Some(active_outage) = lasting_outage {
            log_step("restarting the victim");
            testbed.end_outage(active_outage, restart).await?;
            testbed.wait_until(Condition::NodesInSync { nodes: absent_nodes }).await?;
        }
        report.counts = self.sample_settled_counts().await?.get_increase_since(initial_counts);
        Ok(report)
    }

    /// Drains `nodes` under two labels, and checks that they stay empty when only `label` remains.
    async fn drain_nodes(
        &mut self,
        nodes: &[String],
        label: &str,
        trapped_volume_count: usize,
    ) -> Result<DrainReport> {
        let testbed = self.testbed;
        let other_label = testbed.get_name("firmware");
        let initial_counts = self.sample_counts().await?;
        self.begin_phase("move").await?;
        let start_time = Instant::now();
        self.start_step(Step::Drain, nodes);
        for label in [label, &other_label] {
            let request =
                DrainRequest { nodes: nodes.to_vec(), label: label.to_owned(), retire: false, reason: None };
            testbed.call_leader(async |client| Ok(client.drain(&request).await?)).await?;
        }
        let mut leader_recovery_s = None;
        if self.args.scenario == Scenario::KillLeader {
            self.sample_counts().await?;
            self.sampler.leader_term += 1;
            leader_recovery_s =
                Some(testbed.replace_leader(&self.sampler.summary.leader).await?.as_secs_f64());
        }
        self.finish_step().await?;
        let duration_s = start_time.elapsed().as_secs_f64();
        let counts = self.sample_settled_counts().await?.get_increase_since(initial_counts);
        let request = LabelRequest { nodes: nodes.to_vec(), label: other_label, reason: None };
        let remaining = testbed.call_leader(async |client| Ok(client.uncordon(&request).await?)).await?;
        for name in nodes {
            let node = remaining.iter().find(|node| node.name == *name).context("uncordon omitted a node")?;
            if !matches!(node.state, NodeState::Drained | NodeState::Retired) || node.target_count > 0 {
                let Node { state, target_count, drain_labels, .. } = node;
                self.failures.push(format!(
                    "{name} is {state} with {target_count} targets under the labels {drain_labels:?}"
                ));
            }
        }
        if trapped_volume_count == 0 && (counts.catch_up_bytes > 0 || counts.rebuild_count > 0) {
            let (bytes, rebuild_count) = (counts.catch_up_bytes, counts.rebuild_count);
            self.failures.push(format!("the drain copied {bytes} bytes and added {rebuild_count} replicas"));
        }
        Ok(DrainReport { duration_s, counts, new_connection_count: 0, leader_recovery_s })
    }
}
