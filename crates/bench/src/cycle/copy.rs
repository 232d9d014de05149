//! The copy scenario: the rate of one kind of background copy into one node, and what it costs the hosts' writes.
//!
//! The first node has a replica of every volume, so it carries all writes. The last node starts empty.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use rand::prelude::*;
use serde::Serialize;
use tokio::time::sleep;
use voldrain_api::{Condition, EvacuateRequest, LabelRequest, RebalanceRequest, Volume};
use voldrain_types::control::HEARTBEAT_INTERVAL;

use super::args::CycleArgs;
use super::run::Run;
use crate::load::PhasePlan;
use crate::testbed::{Outage, find_pid, log_progress};

const COPY_PHASE: &str = "copy";
/// The replicas of this many volumes are compared after a copy has finished.
const COMPARED_VOLUME_COUNT: usize = 30;
/// The part of `verify_interval` that is left for the set-up.
const SETUP_ALLOWANCE: Duration = Duration::from_secs(20);
const LARGE_NODE_SIZE: ByteSize = ByteSize::tib(20);
const REBUILD_GOAL: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum CopyKind {
    /// The first node returns, and has missed --missed-size
    #[default]
    CatchUp,
    /// The first node is killed, and all its replicas are rebuilt on the last
    Rebuild,
    /// The same, but the last node has the replicas of half of the volumes from the start, so hosts wait for it
    LoadedRebuild,
    /// The first node is killed, and the controller spreads its replicas over all others
    FleetRebuild,
    /// `rebalance --replicas` fills the last node
    Balance,
    /// The scheduled verification, as the first node's disk reads beyond those of the control. Not on tmpfs
    Verify,
}

#[derive(Clone, Debug, Serialize)]
pub struct CopyReport {
    pub kind: CopyKind,
    pub node: String,
    pub copied_bytes: u64,
    pub duration_s: f64,
    pub bytes_per_second: f64,
    /// Otherwise `--duration` ended the measurement.
    pub is_finished: bool,
    pub write_p99_ms: f64,
    pub control_write_p99_ms: f64,
    /// Only for `CopyKind::FleetRebuild`, in which `node` is the busiest destination.
    pub spread: Option<RebuildSpread>,
}

/// How the replicas of a dead node were divided among the others.
#[derive(Clone, Debug, Serialize)]
pub struct RebuildSpread {
    pub replica_count: usize,
    pub destination_count: usize,
    pub max_destination_replica_count: usize,
}

impl RebuildSpread {
    /// Returns the spread and the busiest destination, if any volume has a new replica.
    fn measure(previous_volumes: &[Volume], volumes: &[Volume]) -> Option<(Self, String)> {
        let list_replicas = |volumes: &[Volume]| -> BTreeSet<(String, String)> {
            let replicas = volumes
                .iter()
                .flat_map(|volume| volume.replicas.iter().map(move |replica| (volume, replica)));
            let full_replicas = replicas.filter(|(_, replica)| !replica.is_delta);
            full_replicas.map(|(volume, replica)| (replica.node.clone(), volume.name.clone())).collect()
        };
        let mut counts = BTreeMap::<String, usize>::new();
        for (node, _) in list_replicas(volumes).difference(&list_replicas(previous_volumes)) {
            *counts.entry(node.clone()).or_default() += 1;
        }
        let (node, &max_destination_replica_count) = counts.iter().max_by_key(|(_, count)| **count)?;
        let (replica_count, destination_count) = (counts.values().sum(), counts.len());
        Some((Self { replica_count, destination_count, max_destination_replica_count }, node.clone()))
    }
}

impl std::fmt::Display for RebuildSpread {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { replica_count, destination_count, max_destination_replica_count: max_count } = *self;
        let busiest_bytes = LARGE_NODE_SIZE.0 as f64 * max_count as f64 / replica_count as f64;
        write!(
            formatter,
            "{replica_count} replicas went to {destination_count} nodes, at most {max_count} to one, which needs \
             {:.0} MB/s to rebuild {LARGE_NODE_SIZE} in {}",
            busiest_bytes / 1e6 / REBUILD_GOAL.as_secs_f64(),
            humantime::format_duration(REBUILD_GOAL)
        )
    }
}

impl std::fmt::Display for CopyReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { kind, node, duration_s, write_p99_ms, control_write_p99_ms, .. } = self;
        write!(
            formatter,
            "{kind:?} on {node}: {:.1} MB/s ({} in {duration_s:.1} s, {}); the hosts' write p99 was \
             {write_p99_ms:.2} ms (control: {control_write_p99_ms:.2} ms)",
            self.bytes_per_second / 1e6,
            ByteSize(self.copied_bytes),
            if self.is_finished { "finished" } else { "unfinished" }
        )?;
        self.spread.iter().try_for_each(|spread| write!(formatter, "; {spread}"))
    }
}

/// Returns each volume's node indexes, target first.
pub fn place_replicas(
    kind: CopyKind,
    node_count: usize,
    volume_count: usize,
    random: &mut impl Rng,
) -> Vec<Vec<usize>> {
    let source_count = node_count - 2;
    let place_volume = |index: usize| {
        let follower = (index + random.random_range(1..source_count)) % source_count;
        let is_on_last = kind == CopyKind::LoadedRebuild && index / source_count % 2 == 1;
        vec![1 + index % source_count, 1 + follower, if is_on_last { node_count - 1 } else { 0 }]
    };
    (0..volume_count).map(place_volume).collect()
}

/// A verification is due at this age and overdue at 1.5 times of it, when it gets the rate of a catch-up.
pub fn get_verify_interval(args: &CycleArgs) -> Duration {
    (args.warm_up + args.fault.control + SETUP_ALLOWANCE).max(args.get_duration() * 2 + SETUP_ALLOWANCE)
}

impl Run<'_> {
    /// Returns the bytes that `node` has copied since its start, or has read from its disk in a verification.
    async fn count_copied_bytes(&mut self, node: &str) -> Result<u64> {
        if self.args.copy == CopyKind::Verify {
            let pid = find_pid(self.testbed.local.as_ref().context("the cluster is not local")?, node)?;
            return Ok(procfs::process::Process::new(pid.try_into()?)?.io()?.read_bytes);
        }
        self.sample_counts().await?;
        Ok(self.sampler.nodes.iter().find(|other| other.name == node).map_or(0, |node| node.catch_up_bytes))
    }

    async fn compare_replicas(&mut self, volumes: &[Volume]) -> Result<()> {
        for volume in volumes.iter().step_by(volumes.len().div_ceil(COMPARED_VOLUME_COUNT)) {
            let verification = self.testbed.client.verify_volume(&volume.name).await?;
            ensure!(verification.identical, "the replicas differ after the copy: {verification:?}");
        }
        Ok(())
    }

    /// `nodes` is in the order of `place_replicas`. The volumes were created in `creation_period`.
    pub async fn run_copy(
        &mut self,
        nodes: &[String],
        creation_period: std::ops::Range<Instant>,
    ) -> Result<()> {
        let (args, testbed, client, kind) = (self.args, self.testbed, &self.testbed.client, self.args.copy);
        let (first, sources, last) = (&nodes[..1], &nodes[1..nodes.len() - 1], &nodes[nodes.len() - 1..]);
        let receiver =
            if matches!(kind, CopyKind::CatchUp | CopyKind::Verify) { &first[0] } else { &last[0] };
        let build_label = |nodes: &[String]| LabelRequest {
            nodes: nodes.to_vec(),
            label: testbed.get_name("copy"),
            reason: None,
        };
        let volumes = self.list_volumes().await?;
        self.run_warm_up(&volumes, first).await?;
        // A node that is down drops packets for as long as its outage is held.
        let mut outage = None;
        match kind {
            CopyKind::CatchUp => {
                let set = args.missed.scatter_writes(args.volume_size, volumes.len())?;
                self.retire_nodes(first, &testbed.get_name("copy")).await?;
                outage = Some(testbed.begin_outage(first, Outage::Stop, &args.restart).await?);
                log_progress(format_args!("writing the blocks that {receiver} misses"));
                self.load.write_blocks(vec![Some(set); volumes.len()]).await?;
                sleep(args.warm_up).await;
            }
            CopyKind::Rebuild | CopyKind::LoadedRebuild => drop(client.cordon(&build_label(sources)).await?),
            CopyKind::Balance | CopyKind::FleetRebuild => {}
            CopyKind::Verify => {
                let interval = get_verify_interval(args);
                let control_start = creation_period.end + interval - args.fault.control;
                log_progress(format_args!("waiting until the volumes are {interval:?} old"));
                tokio::time::sleep_until(control_start.into()).await;
                ensure!(
                    creation_period.start.elapsed() + args.fault.control + args.get_duration()
                        < interval * 3 / 2,
                    "the set-up took so long that the verification would be overdue: raise --duration"
                );
            }
        }

        log_progress(format_args!("control: {:?} without the copy", args.fault.control));
        let control_bytes = self.count_copied_bytes(receiver).await?;
        self.push_phase(Some(COPY_PHASE), true, PhasePlan::default()).await?;
        sleep(args.fault.control).await;
        self.end_phase().await?;
        let mut initial_bytes = self.count_copied_bytes(receiver).await?;
        let control_rate =
            initial_bytes.saturating_sub(control_bytes) as f64 / args.fault.control.as_secs_f64();

        if let Some(outage) = outage.take() {
            testbed.end_outage(outage, &args.restart).await?;
            initial_bytes = 0;
        } else if matches!(kind, CopyKind::Rebuild | CopyKind::LoadedRebuild | CopyKind::FleetRebuild) {
            outage = Some(testbed.begin_outage(first, Outage::Kill, &args.restart).await?);
            // The pause of the failover is no cost of the copy.
            self.sample_during(args.warm_up).await;
        }
        log_progress(format_args!("measuring the copy on {receiver} for up to {:?}", args.get_duration()));
        self.begin_phase(COPY_PHASE).await?;
        let start_time = Instant::now();
        let condition = match kind {
            CopyKind::CatchUp => {
                client.uncordon(&build_label(first)).await?;
                Some(Condition::NodesInSync { nodes: first.to_vec() })
            }
            CopyKind::Rebuild | CopyKind::LoadedRebuild | CopyKind::FleetRebuild => {
                client.evacuate(&EvacuateRequest { nodes: first.to_vec(), cancel: false }).await?;
                Some(Condition::NodesEvacuated { nodes: first.to_vec() })
            }
            CopyKind::Balance => {
                testbed.set_background_paused(false).await?;
                client.rebalance_replicas(&RebalanceRequest::default()).await?;
                Some(Condition::ReplicasBalanced)
            }
            CopyKind::Verify => testbed.set_background_paused(false).await.map(|()| None)?,
        };
        let is_finished = match &condition {
            Some(condition) => testbed.check_condition(condition, args.get_duration()).await?.satisfied,
            None => {
                sleep(args.get_duration()).await;
                false
            }
        };
        let duration_s = start_time.elapsed().as_secs_f64();
        self.end_phase().await?;
        if is_finished {
            sleep(2 * HEARTBEAT_INTERVAL).await;
        }
        let (spread, receiver) = match RebuildSpread::measure(&volumes, &self.list_volumes().await?) {
            Some((spread, node)) if kind == CopyKind::FleetRebuild => {
                initial_bytes = 0;
                (Some(spread), node)
            }
            _ => (None, receiver.clone()),
        };
        let increase = self.count_copied_bytes(&receiver).await?.saturating_sub(initial_bytes);
        let copied_bytes = increase.saturating_sub((control_rate * duration_s) as u64);
        self.copy = Some(CopyReport {
            kind,
            node: receiver.clone(),
            copied_bytes,
            duration_s,
            bytes_per_second: copied_bytes as f64 / duration_s,
            is_finished,
            write_p99_ms: 0.0,
            control_write_p99_ms: 0.0,
            spread,
        });
        drop(outage);
        ensure!(
            copied_bytes > 0,
            "{receiver} copied nothing; a verification is measured only on a disk or with --isolate"
        );
        if is_finished { self.compare_replicas(&volumes).await } else { Ok(()) }
    }
}
