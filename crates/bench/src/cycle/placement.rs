//! The placement scenario: repair shared failure domains, fill new nodes, and restart the fleet by domain.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::time::sleep;
use voldrain_api::{LabelRequest, Node, RebalanceRequest, Volume};

use super::layout::NodeLocation;
use super::phase::ROLLOUT_PHASE;
use super::placement_report::PlacementReport;
use super::run::Run;
use crate::testbed::{Testbed, log_progress};

/// One node in this many starts empty, which adds a tenth.
const NEW_NODE_DIVISOR: usize = 11;
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Cordons the new nodes, which it removes from `locations`. The others each get a
/// failure domain of their own there, so that the layout ignores the real ones.
pub async fn prepare_fleet(testbed: &Testbed, locations: &mut Vec<NodeLocation>) -> Result<LabelRequest> {
    let volume_count = testbed.client.list_volumes(&Default::default()).await?.len();
    ensure!(
        volume_count == 0,
        "--scenario placement would move the replicas of the cluster's {volume_count} volumes"
    );
    let new_nodes = locations.split_off(locations.len() - (locations.len() / NEW_NODE_DIVISOR).max(1));
    locations.iter_mut().for_each(|location| location.failure_domain.clone_from(&location.node));
    let nodes = new_nodes.into_iter().map(|location| location.node).collect();
    let cordon = LabelRequest { nodes, label: testbed.get_name("new"), reason: None };
    testbed.client.cordon(&cordon).await?;
    Ok(cordon)
}

/// Counts the replicas that must move before no volume has two in one failure domain.
fn count_misplaced_replicas(volumes: &[Volume], nodes: &[Node]) -> u64 {
    let domains = std::collections::HashMap::<_, _>::from_iter(
        nodes.iter().map(|node| (&node.name, &node.failure_domain)),
    );
    let count_for_volume = |volume: &Volume| {
        volume.replicas.len()
            - BTreeSet::from_iter(volume.replicas.iter().map(|replica| domains[&replica.node])).len()
    };
    volumes.iter().map(count_for_volume).sum::<usize>() as u64
}

impl Run<'_> {
    pub async fn run_placement(&mut self, cordon: &LabelRequest, domain_size: usize) -> Result<()> {
        let client = &self.testbed.client;
        let (volumes, nodes) = (self.list_volumes().await?, client.list_nodes(&Default::default()).await?);
        let names = Vec::from_iter(nodes.iter().map(|node| node.name.clone()));
        let min_repair_count = count_misplaced_replicas(&volumes, &nodes);
        let initial_counters = client.get_cluster().await?.counters;
        self.run_warm_up(&volumes, &names).await?;

        log_progress(format_args!("repairing {min_repair_count} replicas that share a failure domain"));
        self.testbed.set_background_paused(false).await?;
        let (repair_count, repair_s) = self.measure_replica_moves("repair").await?;
        log_progress(format_args!("adding {} nodes", cordon.nodes.len()));
        client.uncordon(cordon).await?;
        client.rebalance_replicas(&RebalanceRequest::default()).await?;
        let (total_count, balance_s) = self.measure_replica_moves("balance").await?;

        let nodes = client.list_nodes(&Default::default()).await?;
        let allocations = nodes.iter().map(|node| node.allocated_bytes as f64);
        let mean = allocations.clone().sum::<f64>() / nodes.len() as f64;
        let report = PlacementReport {
            min_repair_count,
            repair_count: repair_count.saturating_sub(initial_counters.replica_move_count),
            repair_s,
            new_node_count: cordon.nodes.len(),
            balance_count: total_count.saturating_sub(repair_count),
            balance_s,
            deviation_percent: allocations
                .map(|bytes| 100.0 * (bytes / mean - 1.0).abs())
                .fold(0.0, f64::max),
        };
        log_progress(self.placement.insert(report));
        self.run_control().await?;
        let misplaced_count = count_misplaced_replicas(&self.list_volumes().await?, &nodes);
        ensure!(misplaced_count == 0, "{misplaced_count} replicas still share a failure domain");

        self.begin_phase(ROLLOUT_PHASE).await?;
        self.drive_rollout(&names, domain_size).await?;
        let delta_count = self.sample_counts().await?.delta_count - initial_counters.delta_count;
        ensure!(delta_count == 0, "the rollout needed {delta_count} delta replicas");
        Ok(())
    }

    /// Measures until no background move is left. Returns the leader's count of moves, and the seconds.
    async fn measure_replica_moves(&mut self, phase: &'static str) -> Result<(u64, f64)> {
        let (client, timeout) = (&self.testbed.client, self.testbed.step_timeout);
        self.begin_phase(phase).await?;
        let start_time = Instant::now();
        let (mut move_count, mut deadline) = (0, start_time + timeout);
        loop {
            let state = client.get_background().await?;
            let count = client.get_cluster().await?.counters.replica_move_count;
            if std::mem::replace(&mut move_count, count) != count {
                deadline = Instant::now() + timeout;
            }
            if !state.balancing && state.replica_move_count + state.shared_domain_volume_count == 0 {
                self.end_phase().await?;
                return Ok((move_count, start_time.elapsed().as_secs_f64()));
            }
            ensure!(Instant::now() < deadline, "no replica move started for {timeout:?}: {state:?}");
            sleep(POLL_INTERVAL).await;
        }
    }
}
