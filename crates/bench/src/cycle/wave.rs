//! The scenarios that take waves of nodes away and bring them back.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tokio::time::sleep;
use voldrain_api::{Condition, DrainRequest, LabelRequest, NodeState, Volume};

use super::args::Scenario;
use super::layout::count_overlap;
use super::layout::is_storage_node;
use super::report::{DrainReport, WaveReport};
use super::run::Run;
use crate::testbed::{Outage, log_progress};

/// Hosts follow a change after the controller has seen it, so a phase runs on for this long.
const TRAILING_TIME: Duration = Duration::from_millis(200);

/// Returns the nodes outside `wave`. First come those that are the last replica of the fewest volumes while
/// `wave` is away, and among those the ones with the most targets.
pub fn rank_victims(volumes: &[Volume], wave: &[String]) -> Vec<String> {
    let wave: HashSet<&str> = wave.iter().map(String::as_str).collect();
    let mut counts = BTreeMap::<&str, (usize, usize)>::new();
    for volume in volumes {
        let is_last_replica = count_overlap(volume, &wave) + 1 == volume.replicas.len();
        for replica in volume.replicas.iter().filter(|replica| !wave.contains(&*replica.node)) {
            let (dependent_count, target_count) = counts.entry(&replica.node).or_default();
            *dependent_count += usize::from(is_last_replica);
            *target_count += usize::from(replica.node == volume.target_node);
        }
    }
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|&(_, (dependent_count, target_count))| (dependent_count, Reverse(target_count)));
    counts.into_iter().map(|(node, _)| node.to_owned()).collect()
}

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

    async fn run_wave(&mut self, nodes: &[String], is_last: bool) -> Result<WaveReport> {
        let (scenario, testbed, restart) = (self.args.scenario, self.testbed, &self.args.restart);
        let wave_number = self.waves.len() + 1;
        let log_step = |step: &str| log_progress(format_args!("wave {wave_number}: {step}"));
        let volumes = self.list_volumes().await?;
        let victims = match self.args.fault.fault {
            Some(fault) => self.choose_victims(&volumes, nodes, fault.get_default_victim_count()).await?,
            None if scenario == Scenario::KillMidWave && is_last => {
                self.choose_victims(&volumes, nodes, 1).await?
            }
            None => Vec::new(),
        };
        let is_node = |name: &&String| is_storage_node(&volumes, name);
        let absent_nodes: Vec<String> = nodes.iter().chain(victims.iter().filter(is_node)).cloned().collect();
        self.run_warm_up(&volumes, &absent_nodes).await?;
        let killed_nodes = (scenario == Scenario::KillMidWave && is_last).then(|| victims.join(", "));
        let mut report = WaveReport::new(nodes, killed_nodes.clone(), &volumes);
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
            testbed
                .client
                .drain(&DrainRequest {
                    nodes: nodes.to_vec(),
                    label: label.clone(),
                    retire: true,
                    reason: None,
                })
                .await?;
            testbed.wait_until(Condition::NodesDrained { nodes: nodes.to_vec(), retire: true }).await?;
            report.retire_s = Some(start_time.elapsed().as_secs_f64());
        }
        log_step(outage.describe());
        let mut outages = vec![testbed.begin_outage(nodes, outage, restart).await?];
        sleep(TRAILING_TIME).await;

        self.begin_phase("away").await?;
        if let Some(fault) = self.args.fault.fault {
            sleep(self.args.warm_up).await;
            self.run_fault(fault, victims, nodes).await?;
        } else {
            sleep(self.args.away / 2).await;
            if let Some(names) = killed_nodes {
                log_step(&format!("killing {names}"));
                self.sample_counts().await?;
                self.begin_phase("node-failure").await?;
                outages.push(testbed.begin_outage(&victims, Outage::Kill, restart).await?);
            }
            sleep(self.args.away / 2).await;
        }

        log_step("restarting and catching up");
        self.begin_phase("catch-up").await?;
        futures::future::try_join_all(
            outages.into_iter().map(|active_outage| testbed.end_outage(active_outage, restart)),
        )
        .await?;
        let start_time = Instant::now();
        testbed.client.uncordon(&LabelRequest { nodes: nodes.to_vec(), label, reason: None }).await?;
        testbed.wait_until(Condition::NodesInSync { nodes: absent_nodes }).await?;
        report.catch_up_s = start_time.elapsed().as_secs_f64();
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
        let (testbed, client) = (self.testbed, &self.testbed.client);
        let other_label = testbed.get_name("firmware");
        let initial_counts = self.sample_counts().await?;
        self.begin_phase("move").await?;
        let start_time = Instant::now();
        for label in [label, &other_label] {
            client
                .drain(&DrainRequest {
                    nodes: nodes.to_vec(),
                    label: label.to_owned(),
                    retire: false,
                    reason: None,
                })
                .await?;
        }
        let mut leader_recovery_s = None;
        if self.args.scenario == Scenario::KillLeader {
            self.sample_counts().await?;
            self.sampler.leader_term += 1;
            leader_recovery_s =
                Some(testbed.replace_leader(&self.sampler.summary.leader).await?.as_secs_f64());
        }
        testbed.wait_until(Condition::NodesDrained { nodes: nodes.to_vec(), retire: false }).await?;
        let duration_s = start_time.elapsed().as_secs_f64();
        let counts = self.sample_settled_counts().await?.get_increase_since(initial_counts);
        let remaining = client
            .uncordon(&LabelRequest { nodes: nodes.to_vec(), label: other_label, reason: None })
            .await?;
        for name in nodes {
            let node = remaining.iter().find(|node| node.name == *name).context("uncordon omitted a node")?;
            ensure!(
                matches!(node.state, NodeState::Drained | NodeState::Retired) && node.target_count == 0,
                "{name} is {} with {} targets under the labels {:?}",
                node.state,
                node.target_count,
                node.drain_labels
            );
        }
        if trapped_volume_count == 0 && (counts.catch_up_bytes > 0 || counts.rebuild_count > 0) {
            let (bytes, rebuild_count) = (counts.catch_up_bytes, counts.rebuild_count);
            self.failures.push(format!("the drain copied {bytes} bytes and added {rebuild_count} replicas"));
        }
        Ok(DrainReport { duration_s, counts, new_connection_count: 0, leader_recovery_s })
    }
}
