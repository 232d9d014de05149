//! The sequence of a run: episodes of concurrent faults and directed procedures, each followed by a
//! check of the recovery.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use futures::future::try_join_all;
use rand::prelude::*;
use rustix::process::Signal;
use tokio::time::{Instant, timeout};

use crate::api::Api;
use crate::cluster::{Cluster, Layout};
use crate::daemon::Daemon;
use crate::disk::Disk;
use crate::faults::{Fault, accept_swapped_disks, inject_fault};
use crate::features::{Features, record_demotion_metrics, stall_nodes, toggle_demotion};
use crate::load::Load;
use crate::network::{Network, get_address, get_host_number};
use crate::operator::Operator;
use crate::procedures::{Procedure, run_procedure, run_rollout, upgrade_controllers, upgrade_nodes};
use crate::recovery::check_recovery;
use crate::report;
use crate::snapshots::SnapshotLedger;

/// How long the cluster may take to become healthy once no fault is in effect.
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(90);
const EPISODES_PER_PROCEDURE: u64 = 3;

#[derive(clap::Args)]
pub struct RunOptions {
    /// The voldrain executable, outside /dev/shm
    pub binary: PathBuf,
    /// Receives the logs of each seed. Must be outside /dev/shm
    #[arg(long)]
    pub output_dir: PathBuf,
    /// An even seed uses etcd and three controllers, an odd one the embedded store. Seeds 4 to 7 of
    /// every 8 use ext4 and lose power, and 5 and 6 use io_uring. Seeds 8 to 15 of every 16 give each
    /// node two disks
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// The faults to draw from [default: all]
    #[arg(long, value_delimiter = ',')]
    pub faults: Vec<Fault>,
    /// The directed procedures to run in turn, each at least once, without the interface checks [default: all]
    #[arg(long, value_delimiter = ',')]
    pub procedures: Vec<Procedure>,
    /// Start on this older executable, upgrade the controllers and three nodes under load, and upgrade
    /// the other nodes after half of the duration
    #[arg(long)]
    pub upgrade_from: Option<PathBuf>,
    /// The nodes' `move_bandwidth`, such as 64MiB. Without it, balancing slows down with the hosts' latency, and
    /// can exceed the recovery timeout on an overloaded machine
    #[arg(long)]
    pub move_bandwidth: Option<String>,
    /// The shards of each node [default: 1 or 2, by the seed]
    #[arg(long)]
    pub shards: Option<u64>,
    #[command(flatten)]
    pub features: Features,
    /// Run only the procedures, without episodes of faults between them
    #[arg(long, requires = "procedures")]
    pub only_procedures: bool,
}

impl RunOptions {
    pub fn get_seed_directory(&self, seed: u64) -> PathBuf {
        self.output_dir.join(format!("seed-{seed}"))
    }
}

pub struct Fixture {
    pub api: Api,
    pub cluster: Cluster,
    pub network: Network,
    pub load: Load,
    pub operator: Operator,
    /// The selected faults that the cluster's layout allows.
    pub faults: Vec<Fault>,
    pub can_inject_disk_errors: bool,
    pub can_cut_power: bool,
    /// The executable of `--upgrade-from`.
    pub old_binary: Option<PathBuf>,
    pub features: Features,
    pub snapshots: SnapshotLedger,
}

impl Fixture {
    pub fn has_old_binary(&self, node: &Daemon) -> bool {
        Some(&*node.program.borrow()) == self.old_binary.as_ref()
    }

    /// Demotion and snapshots need the new release on every node.
    pub fn is_upgraded(&self) -> bool {
        !self.cluster.nodes.iter().any(|node| self.has_old_binary(node))
    }

    pub async fn check_recovery(&self) -> Result<()> {
        self.cluster.list_daemons().for_each(|daemon| daemon.check_running());
        ensure!(!report::has_violations(), "the run ended at its first violation");
        check_recovery(&self.api, &self.load, &self.operator).await?;
        if self.features.snapshots && self.is_upgraded() {
            self.snapshots.check_listing(&self.api, &self.load).await?;
            self.snapshots.check_contents(&self.api, &self.load).await?;
        }
        record_demotion_metrics(self).await?;
        self.cluster.nodes.iter().flat_map(Daemon::list_disks).for_each(Disk::mark_accepted);
        Ok(())
    }
}

fn get_selection<T: ValueEnum>(selected: &[T]) -> &[T] {
    if selected.is_empty() { T::value_variants() } else { selected }
}

/// Starts a cluster and runs episodes for the duration, or until the first violation. The seed also
/// selects the `Layout`.
pub async fn check_local_cluster(options: &RunOptions, seed: u64) -> Result<()> {
    let directory = &options.get_seed_directory(seed);
    let layout = Layout {
        uses_etcd: seed.is_multiple_of(2),
        shard_count: options.shards.unwrap_or(1 + seed / 2 % 2),
        uses_ext4: seed / 4 % 2 == 1,
        has_second_disks: seed / 8 % 2 == 1 && options.upgrade_from.is_none(),
        rebuild_after: if seed % 3 == 2 { "3s" } else { "30m" },
        uses_io_uring: matches!(seed % 8, 5 | 6),
        storage_flags: match seed % 5 {
            0 | 2 => "--max-log-size 32MiB --cache-size 1MiB",
            1 => "--cache-size 0",
            4 => "--buffered-log true --cache-size 1MiB",
            _ => "",
        },
        move_bandwidth: options.move_bandwidth.clone(),
    };
    let mut faults = get_selection(&options.faults).to_vec();
    faults.retain(|fault| fault.is_possible(&layout));
    ensure!(!faults.is_empty(), "--faults needs etcd, ext4 or I/O threads, which seed {seed} does not use");
    let network = Network::create().await?;
    let cluster =
        Cluster::start(options.upgrade_from.as_ref().unwrap_or(&options.binary), directory, &layout).await?;
    let api = Api::new(cluster.get_api_endpoints(), None);
    api.poll("/v1/cluster", "all nodes online", |summary| {
        summary["online_node_count"] == cluster.nodes.len()
    })
    .await?;
    let load = Load::start(&api, seed, |host_index| get_address(get_host_number(host_index))).await?;
    let fixture = Fixture {
        api,
        cluster,
        network,
        load,
        operator: Operator::default(),
        faults,
        can_inject_disk_errors: !layout.uses_io_uring,
        can_cut_power: layout.uses_ext4,
        old_binary: options.upgrade_from.clone(),
        features: options.features,
        snapshots: SnapshotLedger::default(),
    };
    let result = tokio::select! {
        result = run_episodes(&fixture, options, seed) => result,
        never = accept_swapped_disks(&fixture) => match never {},
    };
    if result.is_err() || report::has_violations() {
        fixture.cluster.list_daemons().for_each(Daemon::log_exit_status);
        save_cluster_state(&fixture.api, directory).await?;
    }
    result
}

async fn save_cluster_state(api: &Api, directory: &Path) -> Result<()> {
    for name in ["cluster", "nodes", "volumes", "drains", "rollouts", "events?last=3000&limit=3000"] {
        if let Ok(Ok(body)) = timeout(Duration::from_secs(5), api.get(&format!("/v1/{name}"))).await {
            let file_name = format!("{}.json", name.split('?').next().unwrap_or(name));
            std::fs::write(directory.join(file_name), format!("{body:#}"))?;
        }
    }
    Ok(())
}

async fn run_episodes(fixture: &Fixture, options: &RunOptions, seed: u64) -> Result<()> {
    let mut rng = StdRng::seed_from_u64(seed);
    let start = Instant::now();
    let procedures = get_selection(&options.procedures);
    let mut episode_indexes = 0..;
    let mut procedure_count = 0;
    let mut run_until = async |elapsed: Duration| {
        for episode_index in &mut episode_indexes {
            report::log(format!("episode {episode_index}"));
            let mut episode_rng = StdRng::from_rng(&mut rng);
            if options.only_procedures || episode_index % EPISODES_PER_PROCEDURE == 1 {
                let procedure_index = (seed as usize + procedure_count) % procedures.len();
                procedure_count += 1;
                run_procedure(fixture, procedures[procedure_index], &mut episode_rng).await?;
            } else {
                run_fault_episode(fixture, &fixture.faults, &mut episode_rng).await?;
            }
            fixture.check_recovery().await?;
            if start.elapsed() > elapsed && procedure_count >= options.procedures.len() {
                break;
            }
        }
        anyhow::Ok(())
    };
    fixture.check_recovery().await?;
    if options.upgrade_from.is_some() {
        let (first_nodes, last_nodes) = fixture.load.node_names.split_at(3);
        upgrade_controllers(fixture, &options.binary).await?;
        upgrade_nodes(fixture, first_nodes, &options.binary).await?;
        run_until(options.duration / 2).await?;
        upgrade_nodes(fixture, last_nodes, &options.binary).await?;
    }
    for volume in &fixture.load.volumes {
        fixture.features.apply_demotion(&fixture.api, volume).await?;
    }
    run_until(options.duration).await?;
    if options.only_procedures { Ok(()) } else { fixture.features.check_coverage() }
}

pub async fn run_fault_episode(fixture: &Fixture, faults: &[Fault], rng: &mut StdRng) -> Result<()> {
    let mut drawn_faults: Vec<Fault> = Vec::new();
    for _ in 0..rng.random_range(1..=6) {
        let fault = faults[rng.random_range(0..faults.len())];
        if !(fault.loses_data() && drawn_faults.iter().any(|drawn| drawn.loses_data())) {
            drawn_faults.push(fault);
        }
    }
    let injections: Vec<_> =
        drawn_faults.iter().map(|&fault| inject_fault(fixture, fault, StdRng::from_rng(rng))).collect();
    let is_finished = Cell::new(false);
    let inject_faults = async {
        try_join_all(injections).await?;
        is_finished.set(true);
        Ok(())
    };
    // A copy, so that the features change no seed's faults and operations.
    let mut feature_rng = rng.clone();
    let [stall_rng, toggle_rng, snapshot_rng] = std::array::from_fn(|_| StdRng::from_rng(&mut feature_rng));
    let change_snapshots = async {
        match fixture.features.snapshots && fixture.is_upgraded() {
            true => {
                fixture.snapshots.make_changes(&fixture.api, &fixture.load, snapshot_rng, &is_finished).await
            }
            false => Ok(()),
        }
    };
    let (stalls, toggles) =
        (stall_nodes(fixture, stall_rng, &is_finished), toggle_demotion(fixture, toggle_rng, &is_finished));
    let operate = async {
        match rng.random_range(0..8) {
            0 => run_rollout(fixture, &fixture.load.node_names, Signal::KILL, rng.random()).await,
            // Without moves, a volume stays in one epoch until a fault ends it.
            1 | 2 => Ok(()),
            _ => {
                fixture
                    .operator
                    .make_changes(&fixture.api, &fixture.load, StdRng::from_rng(rng), &is_finished)
                    .await
            }
        }
    };
    tokio::try_join!(inject_faults, operate, stalls, toggles, change_snapshots).map(drop)
}
