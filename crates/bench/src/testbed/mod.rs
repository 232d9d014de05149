//! The cluster under test: a temporary local one, or the one that `--config` names.
//!
//! Whatever ends a run, Ctrl-C included, a temporary cluster is removed. On an existing cluster the
//! run's volumes and labels are removed, and it touches no others.

mod cache;
mod cgroup;
mod fault;
mod fault_log;
mod interruption;
mod machines;
mod monitors;
mod outage;
mod usage;
mod volumes;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use voldrain_api::{
    BackgroundRequest, Client, ClientConfig, ClientError, Condition, DeleteHostQuery, DeleteVolumeQuery,
    LabelRequest, Node, NodeQuery, NodeState, RolloutAction, VolumeQuery, WaitResult,
};
use voldrain_cluster::{ClusterSpec, LocalCluster, Settings, StoreKind, merge_settings, parse_setting};

use self::cache::{CacheControl, CacheOptions};
pub use self::fault::{ActiveFault, DiskGate, Fault, find_pid};
pub use self::fault_log::{FaultLog, Injection};
pub use self::interruption::{INTERRUPTION_MESSAGE, Interruption};
pub use self::monitors::{FleetRecord, Monitors};
pub use self::outage::{Outage, OutageCommands, RestartOptions};
pub use self::usage::DaemonUsage;
use crate::load::{WorkerLink, WorkerOptions};
use crate::machine::{Machine, Medium, inspect_medium};
use crate::print_message;

const FLEET_START_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const REQUEST_CONCURRENCY: usize = 256;

/// How to start a temporary cluster.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Temporary cluster (without --config)")]
pub struct ClusterOptions {
    /// Where its files go, which decides the medium [default: the temporary directory]
    #[arg(long, value_name = "DIR")]
    pub dir: Option<PathBuf>,

    #[arg(long, value_enum, default_value_t)]
    pub store: StoreKind,

    /// More than one needs --store etcd
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    pub controllers: usize,

    /// The shards of each node, which bound the threads of its data path
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    pub shards: u16,

    /// Use mutual TLS on the API, the control streams and the replication links
    #[arg(long)]
    pub tls: bool,

    /// Give the load's hosts a secret, so that they need not be in the nodes' trusted_networks. Implied by the
    /// --config of a `cluster up --tls` without that setting
    #[arg(long, help_heading = "Load generators")]
    pub authenticate_hosts: bool,

    /// Whether the volumes allow demotion, so that requests complete without one late replica [default: the cluster's]
    #[arg(long, value_name = "BOOL", num_args = 0..=1, require_equals = true, default_missing_value = "true", help_heading = None)]
    pub demotion: Option<bool>,

    /// Give every volume a schedule of snapshots
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration, help_heading = None)]
    pub snapshot_interval: Option<Duration>,

    /// Give every volume a schedule of backups, in the nodes' repository `bench`
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration, help_heading = None)]
    pub backup_interval: Option<Duration>,

    /// A line for each node's configuration file
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_setting)]
    pub node_setting: Vec<Settings>,

    /// A line for each controller's configuration file
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_setting)]
    pub controller_setting: Vec<Settings>,

    /// Run its nodes and controllers from this executable, such as another release [default: this one]
    #[arg(long, value_name = "FILE")]
    pub binary: Option<PathBuf>,

    /// Give each daemon a network namespace and an ext4 disk on a loop device, as the fault scenarios do.
    /// Implies --tls. Needs root, iproute2, nftables and e2fsprogs
    #[arg(long)]
    pub isolate: bool,

    /// Keep its data and logs after its processes have ended
    #[arg(long)]
    pub keep_files: bool,

    /// The longest wait for one step, such as a drain or a catch-up
    #[arg(long, value_name = "DURATION", default_value = "300s", value_parser = humantime::parse_duration, help_heading = None)]
    pub step_timeout: Duration,

    #[command(flatten)]
    pub cache: CacheOptions,
}

pub fn log_progress(message: impl std::fmt::Display) {
    static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);
    print_message(format_args!("{:7.1}s  {message}", START_TIME.elapsed().as_secs_f64()));
}

/// Repeats `call` for up to `timeout` while no leader answers.
async fn retry_transient_errors<T>(timeout: Duration, mut call: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + timeout;
    loop {
        match call().await {
            Err(error)
                if error.downcast_ref().is_some_and(ClientError::is_transient)
                    && Instant::now() < deadline =>
            {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            result => return result,
        }
    }
}

/// Waits up to `FLEET_START_TIMEOUT` until the nodes of `workers` are online. The run goes on without the others.
async fn wait_for_worker_nodes(client: &Client, workers: &[WorkerLink]) -> Result<()> {
    let deadline = Instant::now() + FLEET_START_TIMEOUT;
    let mut names = Vec::from_iter(workers.iter().filter_map(|worker| worker.identity.node.as_deref()));
    while !names.is_empty() && Instant::now() < deadline {
        let nodes = client.list_nodes(&NodeQuery { online: Some(true), ..NodeQuery::default() }).await?;
        names.retain(|name| nodes.iter().all(|node| node.name != *name));
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
    if !names.is_empty() {
        log_progress(format_args!("starting without the offline nodes {}", names.join(", ")));
    }
    Ok(())
}

pub struct Testbed {
    pub client: Client,
    pub config_path: PathBuf,
    pub step_timeout: Duration,
    pub interruption: Rc<Interruption>,
    /// The replicas that are not on their planned node, because that took none.
    pub replaced_replica_count: Cell<u64>,
    /// The workers that have connected to `--listen`.
    workers: Vec<WorkerLink>,
    pub machine: Machine,
    /// Set if the daemons are processes of this machine.
    pub local: Option<LocalCluster>,
    /// The secret of every host of this run.
    pub host_secret: Option<String>,
    /// The settings with which the volumes of this run are created.
    demotion: Option<bool>,
    schedules: voldrain_api::Schedules,
    /// Begins the name of every volume, host and label of this run.
    prefix: String,
    /// The nodes that this run has taken down and not yet brought back.
    absent_nodes: RefCell<BTreeMap<String, Outage>>,
    /// One entry for each time that this run has taken a node down.
    stopped_nodes: RefCell<Vec<String>>,
    /// Whether background work was paused before this run first changed that.
    was_background_paused: Cell<Option<bool>>,
    cache: Option<CacheControl>,
}

/// Kills the cluster in a directory when dropped, also if it has started only in part.
struct TemporaryCluster(tempfile::TempDir);

impl Drop for TemporaryCluster {
    fn drop(&mut self) {
        if LocalCluster::exists(self.0.path())
            && let Err(error) = LocalCluster::open(self.0.path()).and_then(|cluster| cluster.down())
        {
            print_message(format_args!("cannot stop the cluster in {}: {error:#}", self.0.path().display()));
        }
        machines::unmount_disks(self.0.path());
    }
}

impl ClusterOptions {
    fn build_spec(&self, node_count: u32, domain_count: u32) -> Result<ClusterSpec> {
        let binary = match &self.binary {
            Some(path) => {
                path.canonicalize().with_context(|| format!("cannot find --binary {}", path.display()))?
            }
            None => std::env::current_exe()?,
        };
        let mut spec = ClusterSpec::new(binary, node_count as usize);
        spec.is_isolated = self.isolate;
        spec.failure_domain_count = Some(domain_count as usize);
        (spec.store, spec.controller_count, spec.has_tls) =
            (self.store, self.controllers, self.tls || self.isolate);
        // Replica files are sparse.
        spec.node_capacity_bytes = 1 << 50;
        spec.node_settings.insert("shards".to_owned(), i64::from(self.shards).into());
        // The load's hosts have no secret, and a node with TLS does not trust loopback by itself.
        let host_network =
            if self.isolate { format!("{}/32", machines::HOST_ADDRESS) } else { "127.0.0.0/8".to_owned() };
        spec.node_settings.insert("trusted_networks".to_owned(), vec![host_network].into());
        spec.node_settings.extend(merge_settings(&self.node_setting));
        spec.controller_settings = merge_settings(&self.controller_setting);
        Ok(spec)
    }

    fn create_directory(&self) -> Result<TemporaryCluster> {
        let parent = self.dir.clone().unwrap_or_else(std::env::temp_dir);
        let mut builder = tempfile::Builder::new();
        builder.prefix("voldrain-bench-").disable_cleanup(self.keep_files);
        let directory = std::fs::create_dir_all(&parent).and_then(|()| builder.tempdir_in(&parent));
        Ok(TemporaryCluster(
            directory.with_context(|| format!("cannot create a directory in {}", parent.display()))?,
        ))
    }
}

/// Runs `body` on the cluster of `config`, or else on a temporary one with `node_count` nodes.
pub fn run_on_testbed<T>(
    config: Option<&Path>,
    options: &ClusterOptions,
    worker_options: &WorkerOptions,
    node_count: u32,
    domain_count: u32,
    body: impl AsyncFnOnce(&Testbed) -> Result<T>,
) -> Result<T> {
    ensure!(
        config.is_none() || !(options.isolate || options.binary.is_some()),
        "--isolate, --fault, --stall disk and --binary need a temporary cluster: remove --config"
    );
    if options.isolate {
        machines::enter_private_namespaces()?;
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let interruption = Rc::new(Interruption::default());
    let Some(config) = config else {
        let temporary = options.create_directory()?;
        let directory = temporary.0.path();
        return runtime.block_on(interruption.run_until_signal(async {
            log_progress(format_args!("starting {node_count} nodes in {}", directory.display()));
            let prepare = |cluster: &LocalCluster| match options.isolate {
                true => machines::create_machines(cluster.get_directory(), cluster.get_daemons()),
                false => Ok(()),
            };
            let spec = options.build_spec(node_count, domain_count)?;
            let cluster = LocalCluster::prepare_and_start(directory, &spec, prepare).await?;
            let testbed =
                Testbed::open(cluster.get_config_path(), options, worker_options, interruption.clone());
            body(&testbed.await?).await
        }));
    };
    runtime.block_on(async {
        let testbed = Testbed::open(config.to_owned(), options, worker_options, interruption.clone());
        let testbed = interruption.run_until_signal(testbed).await?;
        let result = interruption.run_until_signal(body(&testbed)).await;
        if let Err(error) = Interruption::default().run_until_signal(testbed.remove_own_objects()).await {
            print_message(format_args!(
                "cannot remove the volumes and labels named {}*: {error:#}",
                testbed.prefix
            ));
        }
        result
    })
}

impl Testbed {
    async fn open(
        config_path: PathBuf,
        options: &ClusterOptions,
        worker_options: &WorkerOptions,
        interruption: Rc<Interruption>,
    ) -> Result<Self> {
        let client = Client::new(&ClientConfig::load(&config_path)?)?;
        let config_path = config_path.canonicalize()?;
        let directory = config_path.parent().filter(|directory| LocalCluster::exists(directory));
        let local = directory.map(LocalCluster::open).transpose()?;
        // A fleet with remote workers may have been started a moment ago.
        let start_timeout =
            if worker_options.listen.is_some() { FLEET_START_TIMEOUT } else { Duration::ZERO };
        retry_transient_errors(start_timeout, async || Ok(client.get_cluster().await?)).await?;
        let workers = WorkerLink::accept_remote(worker_options).await?;
        wait_for_worker_nodes(&client, &workers).await?;
        let mut machine = Machine::inspect(local.as_ref().map(LocalCluster::get_directory))?;
        if let Some((cluster, medium)) =
            local.as_ref().zip(machine.medium.as_mut()).filter(|_| options.isolate)
        {
            let data_directory = cluster.get_daemon("node-0")?.get_data_directory().canonicalize()?;
            let disk = inspect_medium(data_directory.parent().context("a disk has no mount point")?)?;
            *medium = Medium {
                file_system: format!("{} on loop devices in {}", disk.file_system, medium.file_system),
                ..disk
            };
        }
        let prefix = format!("bench-{:08x}", rand::random::<u32>());
        let cache = CacheControl::new(&options.cache, &prefix, local.as_ref())?;
        let (absent_nodes, stopped_nodes, was_background_paused) = Default::default();
        let spec = local.as_ref().map(LocalCluster::get_spec);
        let needs_secret = options.authenticate_hosts
            || spec.is_some_and(|spec| spec.has_tls && !spec.node_settings.contains_key("trusted_networks"));
        let host_secret =
            needs_secret.then(|| voldrain_nvme::auth::Secret::from_key(rand::random()).to_text());
        Ok(Self {
            client,
            config_path,
            step_timeout: options.step_timeout,
            interruption,
            replaced_replica_count: Cell::new(0),
            workers,
            machine,
            local,
            host_secret,
            demotion: options.demotion,
            schedules: voldrain_api::Schedules {
                snapshot_interval: options.snapshot_interval.map(voldrain_api::Interval),
                backup_interval: options.backup_interval.map(voldrain_api::Interval),
                repository: options.backup_interval.map(|_| "bench".into()),
                ..Default::default()
            },
            prefix,
            absent_nodes,
            stopped_nodes,
            was_background_paused,
            cache,
        })
    }

    pub fn list_stopped_nodes(&self) -> Vec<String> {
        self.stopped_nodes.borrow().clone()
    }

    /// Evicts every node's files, if the options ask for it.
    pub async fn evict_cache(&self) -> Result<()> {
        let Some(cache) = &self.cache else { return Ok(()) };
        cache.evict_all_nodes().await
    }

    pub fn get_name(&self, suffix: &str) -> String {
        format!("{}-{suffix}", self.prefix)
    }

    /// Returns the nodes that take new replicas, and that this run can restart.
    pub async fn list_usable_nodes(&self) -> Result<Vec<Node>> {
        let query =
            NodeQuery { state: Some(NodeState::Schedulable), online: Some(true), ..NodeQuery::default() };
        let mut nodes = self.client.list_nodes(&query).await?;
        nodes.retain(|node| {
            node.degradation.is_none() && node.disk_fault.is_none() && self.can_restart_node(&node.name)
        });
        Ok(nodes)
    }

    /// Repeats `call` for up to `step_timeout` while no leader answers, as in an election or an overload.
    pub async fn call_leader<T>(&self, mut call: impl AsyncFnMut(&Client) -> Result<T>) -> Result<T> {
        retry_transient_errors(self.step_timeout, async || call(&self.client).await).await
    }

    /// Waits up to `timeout` for `condition`, and longer while no leader answers.
    pub async fn check_condition(&self, condition: &Condition, timeout: Duration) -> Result<WaitResult> {
        self.call_leader(async |client| Ok(client.wait_until(condition, timeout).await?)).await
    }

    pub async fn wait_until(&self, condition: Condition) -> Result<()> {
        self.ensure_satisfied(&condition, &self.client.wait_until(&condition, self.step_timeout).await?)
    }

    pub fn ensure_satisfied(&self, condition: &Condition, result: &WaitResult) -> Result<()> {
        let blockers = result
            .blockers
            .iter()
            .take(5)
            .map(|blocker| format!("; {}: {}", blocker.volume, blocker.message));
        ensure!(
            result.satisfied,
            "{} remain after {:?} of waiting for {:.200}{}",
            result.remaining_count,
            self.step_timeout,
            serde_json::to_string(condition)?,
            blockers.collect::<String>()
        );
        Ok(())
    }

    /// The end of the run restores the former state.
    pub async fn set_background_paused(&self, paused: bool) -> Result<()> {
        if self.was_background_paused.get().is_none() {
            self.was_background_paused.set(Some(self.client.get_background().await?.paused));
        }
        self.client.set_background(&BackgroundRequest { paused }).await?;
        Ok(())
    }

    async fn remove_own_objects(&self) -> Result<()> {
        log_progress("removing the benchmark's volumes and labels");
        self.restore_absent_nodes().await?;
        let client = &self.client;
        for rollout in client.list_rollouts().await? {
            let is_finished = rollout.state.is_finished();
            if rollout.label.starts_with(&self.prefix) && !is_finished {
                client.update_rollout(&rollout.label, &RolloutAction::Abort).await?;
            }
        }
        for node in client.list_nodes(&NodeQuery::default()).await? {
            let labels = node.drain_labels.into_iter().chain(node.cordon_labels);
            for label in labels.filter(|label| label.starts_with(&self.prefix)) {
                client
                    .uncordon(&LabelRequest { nodes: vec![node.name.clone()], label, reason: None })
                    .await?;
            }
        }
        let query = VolumeQuery { search: Some(self.prefix.clone()), ..VolumeQuery::default() };
        let volumes = stream::iter(client.list_volumes(&query).await?).map(anyhow::Ok);
        (volumes.try_for_each_concurrent(REQUEST_CONCURRENCY, async |volume| {
            client
                .delete_volume(&volume.name, &DeleteVolumeQuery { force: true, ..Default::default() })
                .await?;
            Ok(())
        }))
        .await?;
        if let Some(paused) = self.was_background_paused.get() {
            self.set_background_paused(paused).await?;
        }
        let mut hosts = client.list_hosts(&Default::default()).await?;
        hosts.retain(|host| host.host_nqn.contains(&self.prefix));
        (stream::iter(hosts).map(Ok).try_for_each_concurrent(REQUEST_CONCURRENCY, async |host| {
            client.delete_host(&host.host_nqn, &DeleteHostQuery { force: true }).await?;
            Ok(())
        }))
        .await
    }
}
