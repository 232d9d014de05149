//! The cluster under test: a temporary local one, or the one that `--config` names.
//!
//! Whatever ends a run, Ctrl-C included, a temporary cluster is removed. On an existing cluster the
//! run's volumes and labels are removed, and it touches no others.

mod cache;
mod cgroup;
mod fault;
mod fault_log;
mod machines;
mod outage;
mod usage;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::signal::unix::{SignalKind, signal};
use voldrain_api::{
    ApplyRequest, BackgroundRequest, Client, ClientConfig, Condition, DeleteHostQuery, DetachRequest,
    HostSecret, HostSecretRequest, LabelRequest, Node, NodeQuery, NodeState, RolloutAction, Size,
    VolumeQuery, VolumeSpec,
};
use voldrain_cluster::{ClusterSpec, LocalCluster, Settings, StoreKind, merge_settings, parse_setting};

use self::cache::{CacheControl, CacheOptions};
pub use self::fault::{ActiveFault, Fault};
pub use self::fault_log::{FaultLog, Injection};
pub use self::outage::{Outage, RestartOptions};
pub use self::usage::DaemonUsage;
use crate::machine::{Machine, Medium, inspect_medium};
use crate::print_message;

/// The longest wait for one step of a scenario.
pub const STEP_TIMEOUT: Duration = Duration::from_secs(300);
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

    /// The data-path threads of each node
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    pub shards: u16,

    /// Use mutual TLS on the API, the control streams and the replication links
    #[arg(long)]
    pub tls: bool,

    /// Give the load's hosts a secret, so that they need not be in the nodes' trusted_networks. Implied by the
    /// --config of a `cluster up --tls` without that setting
    #[arg(long, help_heading = "Load generators")]
    pub authenticate_hosts: bool,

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

    #[command(flatten)]
    pub cache: CacheOptions,
}

pub fn log_progress(message: impl std::fmt::Display) {
    static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);
    print_message(format_args!("{:7.1}s  {message}", START_TIME.elapsed().as_secs_f64()));
}

pub struct Testbed {
    pub client: Client,
    pub machine: Machine,
    /// Set if the daemons are processes of this machine.
    pub local: Option<LocalCluster>,
    /// The secret of every host of this run.
    pub host_secret: Option<String>,
    /// Begins the name of every volume, host and label of this run.
    prefix: String,
    /// The nodes that this run has taken down and not yet brought back.
    absent_nodes: RefCell<BTreeSet<String>>,
    /// One entry for each time that this run has taken a node down.
    stopped_nodes: RefCell<Vec<String>>,
    has_paused_background: Cell<bool>,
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

/// Runs `future` until it ends or the process receives SIGINT, SIGTERM or SIGHUP.
async fn run_until_signal<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let [mut interrupt, mut terminate, mut hangup] =
        [signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?, signal(SignalKind::hangup())?];
    tokio::select! {
        result = future => result,
        _ = async { tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {}, _ = hangup.recv() => {} } } => {
            Err(anyhow!("interrupted by a signal"))
        }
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
    node_count: u32,
    domain_count: u32,
    body: impl AsyncFnOnce(&Testbed) -> Result<T>,
) -> Result<T> {
    ensure!(
        config.is_none() || !(options.isolate || options.binary.is_some()),
        "--isolate, --fault and --binary need a temporary cluster: remove --config"
    );
    if options.isolate {
        machines::enter_private_namespaces()?;
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let Some(config) = config else {
        let temporary = options.create_directory()?;
        let directory = temporary.0.path();
        return runtime.block_on(run_until_signal(async {
            log_progress(format_args!("starting {node_count} nodes in {}", directory.display()));
            let prepare = |cluster: &LocalCluster| match options.isolate {
                true => machines::create_machines(cluster.get_directory(), cluster.get_daemons()),
                false => Ok(()),
            };
            let spec = options.build_spec(node_count, domain_count)?;
            let cluster = LocalCluster::prepare_and_start(directory, &spec, prepare).await?;
            body(&Testbed::new(cluster.create_client()?, Some(cluster), options)?).await
        }));
    };
    let client = Client::new(&ClientConfig::load(config)?)?;
    let config = config.canonicalize()?;
    let local = config.parent().filter(|directory| LocalCluster::exists(directory)).map(LocalCluster::open);
    let testbed = Testbed::new(client, local.transpose()?, options)?;
    runtime.block_on(async {
        testbed.client.get_cluster().await?;
        let result = run_until_signal(body(&testbed)).await;
        if let Err(error) = run_until_signal(testbed.remove_own_objects()).await {
            print_message(format_args!(
                "cannot remove the volumes and labels named {}*: {error:#}",
                testbed.prefix
            ));
        }
        result
    })
}

impl Testbed {
    fn new(client: Client, local: Option<LocalCluster>, options: &ClusterOptions) -> Result<Self> {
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
        let (absent_nodes, stopped_nodes, has_paused_background) = Default::default();
        let spec = local.as_ref().map(LocalCluster::get_spec);
        let needs_secret = options.authenticate_hosts
            || spec.is_some_and(|spec| spec.has_tls && !spec.node_settings.contains_key("trusted_networks"));
        let host_secret =
            needs_secret.then(|| voldrain_nvme::auth::Secret::from_key(rand::random()).to_text());
        Ok(Self {
            client,
            machine,
            local,
            host_secret,
            prefix,
            absent_nodes,
            stopped_nodes,
            has_paused_background,
            cache,
        })
    }

    /// Whether the nodes run on this machine, behind addresses that the hosts' namespace lacks.
    pub fn is_isolated(&self) -> bool {
        self.local.as_ref().is_some_and(|cluster| cluster.get_spec().is_isolated)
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

    /// Returns the nodes that are online and have no label.
    pub async fn list_usable_nodes(&self) -> Result<Vec<Node>> {
        let query =
            NodeQuery { state: Some(NodeState::Schedulable), online: Some(true), ..NodeQuery::default() };
        Ok(self.client.list_nodes(&query).await?)
    }

    pub async fn wait_until(&self, condition: Condition) -> Result<()> {
        let result = self.client.wait_until(&condition, STEP_TIMEOUT).await?;
        let blockers = result
            .blockers
            .iter()
            .take(5)
            .map(|blocker| format!("; {}: {}", blocker.volume, blocker.message));
        ensure!(
            result.satisfied,
            "{} remain after {STEP_TIMEOUT:?} of waiting for {:.200}{}",
            result.remaining_count,
            serde_json::to_string(&condition)?,
            blockers.collect::<String>()
        );
        Ok(())
    }

    /// Creates one attached volume for each pair of replica nodes, target first, and host index. The
    /// controller places a volume without nodes. Returns the names, which sort in the given order.
    pub async fn create_volumes(
        &self,
        set_name: &str,
        size_bytes: u64,
        placements: impl IntoIterator<Item = (Vec<String>, usize)>,
    ) -> Result<Vec<String>> {
        let prefix = self.get_name(set_name);
        let create_spec = |(index, (nodes, host_index)): (usize, (Vec<String>, usize))| VolumeSpec {
            name: format!("{prefix}-{index:07}"),
            size: Size(size_bytes),
            target_node: nodes.first().cloned(),
            replica_nodes: nodes,
            hosts: vec![format!("nqn.2026-01.io.voldrain:{prefix}-host-{host_index}")],
            ..VolumeSpec::default()
        };
        let volumes: Vec<_> = placements.into_iter().enumerate().map(create_spec).collect();
        let names: Vec<_> = volumes.iter().map(|spec| spec.name.clone()).collect();
        let hosts = BTreeSet::from_iter(volumes.iter().flat_map(|spec| spec.hosts.clone()));
        self.client.apply(&ApplyRequest { volumes, dry_run: false }).await?;
        self.set_host_secrets(hosts).await?;
        self.wait_until(Condition::VolumesReady { volumes: names.clone() }).await?;
        Ok(names)
    }

    pub async fn set_background_paused(&self, paused: bool) -> Result<()> {
        self.has_paused_background.set(true);
        self.client.set_background(&BackgroundRequest { paused }).await?;
        self.has_paused_background.set(paused);
        Ok(())
    }

    async fn set_host_secrets(&self, hosts: BTreeSet<String>) -> Result<()> {
        let Some(secret) = &self.host_secret else { return Ok(()) };
        (stream::iter(hosts).map(Ok).try_for_each_concurrent(REQUEST_CONCURRENCY, async |host_nqn| {
            let request = HostSecretRequest {
                host_nqn,
                secret: Some(HostSecret(secret.clone())),
                revoke_previous: false,
            };
            self.client.set_host_secret(&request).await?;
            self.wait_until(Condition::HostSecretApplied { host_nqn: request.host_nqn }).await
        }))
        .await
    }

    async fn remove_own_objects(&self) -> Result<()> {
        log_progress("removing the benchmark's volumes and labels");
        self.restore_absent_nodes().await?;
        if self.has_paused_background.get() {
            self.set_background_paused(false).await?;
        }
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
            for attachment in volume.attachments {
                client
                    .detach(&volume.name, &DetachRequest { host_nqn: attachment.host_nqn, force: false })
                    .await?;
            }
            client.delete_volume(&volume.name, &Default::default()).await?;
            Ok(())
        }))
        .await?;
        for host in client.list_hosts(&Default::default()).await? {
            if host.host_nqn.contains(&self.prefix) {
                client.delete_host(&host.host_nqn, &DeleteHostQuery { force: true }).await?;
            }
        }
        Ok(())
    }
}
