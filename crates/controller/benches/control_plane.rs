//! Measures the control plane alone: real controller and etcd processes, with emulated nodes that
//! answer at once. Run `cargo bench -p voldrain-controller -- --help` for the options.

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/controller/support/mod.rs"]
mod support;

use std::net::SocketAddr;
use std::process::Command;
use std::time::{Duration, Instant};

use clap::Parser;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;
use voldrain_api::*;
use voldrain_cluster::reserve_address;
use voldrain_controller::{RunArgs, StoreKind};

use self::support::emulated_node::EmulatedNode;
use self::support::etcd::{EtcdCluster, Process};
use self::support::*;

/// The allocator of the `voldrain` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const VOLUMES_PER_NODE: usize = 150;
const VOLUMES_PER_HOST: usize = 30;
const WAVES_PER_FLEET: usize = 30;
/// `USER_HZ`, the unit of the CPU times in `/proc/PID/stat`.
const TICKS_PER_SECOND: f64 = 100.0;
const IDLE_DURATION: Duration = Duration::from_secs(10);

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 300)]
    nodes: usize,
    #[arg(long, value_enum, default_value = "etcd")]
    backend: StoreKind,
    #[arg(long, default_value_t = 3)]
    waves: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Passed by cargo
    #[arg(long, hide = true)]
    bench: bool,
    #[command(subcommand)]
    child: Option<Child>,
}

#[derive(clap::Subcommand)]
enum Child {
    #[command(hide = true)]
    Controller(Box<RunArgs>),
}

fn main() -> anyhow::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let mut options = Options::parse();
    if let Some(Child::Controller(arguments)) = options.child.take() {
        if std::env::var_os("VOLDRAIN_LOG").is_some() {
            voldrain_transport::initialize_logging(Default::default());
        }
        return voldrain_controller::run(*arguments);
    }
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(4)
        .enable_all()
        .build()?
        .block_on(run_benchmark(&options))
}

struct Fleet {
    controllers: Vec<Option<Process>>,
    nodes: Vec<Option<EmulatedNode>>,
    api_addresses: Vec<SocketAddr>,
    node_addresses: Vec<SocketAddr>,
    etcd: Option<EtcdCluster>,
    directory: TempDir,
    client: Client,
}

impl Fleet {
    fn start_controller(&mut self, index: usize) {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command
            .args(["controller", "--name", &index.to_string()])
            .args(["--api-listen", &self.api_addresses[index].to_string()])
            .args(["--node-listen", &self.node_addresses[index].to_string()]);
        match &self.etcd {
            Some(etcd) => command.args(["--store", "etcd", "--etcd-endpoints", &etcd.endpoints.join(",")]),
            None => command.arg("--data-dir").arg(self.directory.path()),
        };
        self.controllers[index] = Some(Process(command.spawn().unwrap()));
    }

    async fn find_leader(&self) -> usize {
        self.client.get_cluster().await.unwrap().leader.parse().unwrap()
    }

    fn read_process_file(&self, index: usize, name: &str) -> String {
        std::fs::read_to_string(format!("/proc/{}/{name}", self.controllers[index].as_ref().unwrap().0.id()))
            .unwrap()
    }

    fn read_cpu_seconds(&self, index: usize) -> f64 {
        let fields = self.read_process_file(index, "stat");
        let tick_count: f64 =
            fields.split(' ').skip(13).take(2).map(|field| field.parse::<f64>().unwrap()).sum();
        tick_count / TICKS_PER_SECOND
    }

    fn read_peak_memory_mib(&self, index: usize) -> u64 {
        let status = self.read_process_file(index, "status");
        let value = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap();
        value.parse::<u64>().unwrap() / 1024
    }

    /// Returns the smallest histogram bound, in seconds, that covers every pass of the leader's event loop.
    async fn read_longest_pass(&self) -> String {
        let stream =
            tokio::net::TcpStream::connect(self.api_addresses[self.find_leader().await]).await.unwrap();
        let (_, metrics) = send_raw_request(stream, "GET /metrics", &[], "").await;
        let prefix = "voldrain_controller_event_loop_pass_seconds_bucket{le=\"";
        let buckets: Vec<_> =
            metrics.lines().filter_map(|line| line.strip_prefix(prefix)?.split_once("\"} ")).collect();
        buckets.iter().find(|(_, count)| *count == buckets.last().unwrap().1).unwrap().0.to_owned()
    }
}

fn format_node_name(index: usize) -> String {
    format!("node-{index}")
}

async fn measure_duration<T>(description: &str, operation: impl Future<Output = T>) -> T {
    let start_time = Instant::now();
    let result = operation.await;
    println!("{description:<52}{:>8.3} s", start_time.elapsed().as_secs_f64());
    result
}

async fn run_benchmark(options: &Options) -> anyhow::Result<()> {
    let etcd = (options.backend == StoreKind::Etcd).then(|| EtcdCluster::start(3));
    let controller_count = if etcd.is_some() { 2 } else { 1 };
    let [api_addresses, node_addresses]: [Vec<SocketAddr>; 2] =
        [(); 2].map(|()| (0..controller_count).map(|_| reserve_address().unwrap()).collect());
    let client = build_client(&api_addresses, None);
    let controllers = (0..controller_count).map(|_| None).collect();
    let directory = TempDir::new()?;
    let mut fleet =
        Fleet { controllers, nodes: Vec::new(), api_addresses, node_addresses, etcd, directory, client };
    (0..controller_count).for_each(|index| fleet.start_controller(index));
    fleet.nodes = start_nodes(&fleet.client, &fleet.node_addresses, options.nodes)
        .await
        .into_iter()
        .map(Some)
        .collect();
    let mut rng = StdRng::seed_from_u64(options.seed);
    let volume_count = options.nodes * VOLUMES_PER_NODE;
    println!("{} nodes, {volume_count} volumes, {:?} store", options.nodes, options.backend);

    let volumes = (0..volume_count).map(|index| VolumeSpec {
        hosts: vec![format!(
            "nqn.2014-08.org.example:host-{}",
            rng.random_range(0..volume_count / VOLUMES_PER_HOST)
        )],
        ..build_volume_spec(&format!("volume-{index}"))
    });
    let request = ApplyRequest { volumes: volumes.collect(), dry_run: false };
    measure_duration("create all volumes, until healthy", async {
        fleet.client.apply(&request).await.unwrap();
        assert_condition(&fleet.client, Condition::VolumesHealthy).await;
    })
    .await;
    let listing =
        measure_duration("list all volumes", fleet.client.list_volumes(&VolumeQuery::default())).await?;
    assert_eq!(listing.len(), volume_count);
    let query = VolumeQuery { health: Some(VolumeHealth::Unavailable), ..VolumeQuery::default() };
    assert_eq!(
        measure_duration("filter that matches no volume", fleet.client.list_volumes(&query)).await?,
        []
    );

    let leader = fleet.find_leader().await;
    let cpu_seconds = fleet.read_cpu_seconds(leader);
    tokio::time::sleep(IDLE_DURATION).await;
    println!(
        "idle leader: {:.3} cores",
        (fleet.read_cpu_seconds(leader) - cpu_seconds) / IDLE_DURATION.as_secs_f64()
    );

    for _ in 0..options.waves {
        run_wave(&mut fleet, &mut rng).await?;
    }
    assert_eq!(fleet.client.get_cluster().await?.counters.failover_count, 0);
    println!("leader's peak memory: {} MiB", fleet.read_peak_memory_mib(leader));
    println!("longest pass of the event loop: at most {} s", fleet.read_longest_pass().await);
    if fleet.etcd.is_some() {
        kill_leader_in_drain(&mut fleet).await?;
    }
    measure_cold_start(&mut fleet).await
}

async fn run_wave(fleet: &mut Fleet, rng: &mut StdRng) -> anyhow::Result<()> {
    let wave = rand::seq::index::sample(rng, fleet.nodes.len(), fleet.nodes.len().div_ceil(WAVES_PER_FLEET))
        .into_vec();
    let nodes: Vec<_> = wave.iter().copied().map(format_node_name).collect();
    let client = fleet.client.clone();
    let mut request =
        DrainRequest { nodes: nodes.clone(), label: "patch".to_owned(), retire: false, reason: None };
    let plan = measure_duration("wave: dry run", client.plan_drain(&request)).await?;
    for step in ["drain", "retire"] {
        let transaction_count = client.get_cluster().await?.counters.store_transaction_count;
        measure_duration(
            &format!("      {step} {} nodes with {} targets", nodes.len(), plan.moves.len()),
            async {
                client.drain(&request).await.unwrap();
                assert_condition(
                    &client,
                    Condition::NodesDrained { nodes: nodes.clone(), retire: request.retire },
                )
                .await;
            },
        )
        .await;
        println!(
            "        in {} transactions",
            client.get_cluster().await?.counters.store_transaction_count - transaction_count
        );
        request.retire = true;
    }
    wave.iter().for_each(|&index| fleet.nodes[index] = None);
    wait_for_online_nodes(&client, fleet.nodes.len() - wave.len()).await;
    measure_duration("      restart, until healthy", async {
        for &index in &wave {
            fleet.nodes[index] =
                Some(EmulatedNode::start(&format_node_name(index), &fleet.node_addresses, None));
        }
        wait_for_online_nodes(&client, fleet.nodes.len()).await;
        client
            .uncordon(&LabelRequest { nodes: nodes.clone(), label: request.label, reason: None })
            .await
            .unwrap();
        assert_condition(&client, Condition::NodesInSync { nodes }).await;
        assert_condition(&client, Condition::VolumesHealthy).await;
    })
    .await;
    Ok(())
}

async fn kill_leader_in_drain(fleet: &mut Fleet) -> anyhow::Result<()> {
    let leader = fleet.find_leader().await;
    let nodes: Vec<_> = (0..fleet.nodes.len().div_ceil(WAVES_PER_FLEET)).map(format_node_name).collect();
    fleet
        .client
        .drain(&DrainRequest { nodes: nodes.clone(), label: "kill".to_owned(), retire: false, reason: None })
        .await?;
    fleet.controllers[leader] = None;
    let has_resumed =
        async || (fleet.client.get_cluster().await.ok()?.counters.switchover_count > 0).then_some(());
    measure_duration("leader killed, until the drain resumes", wait_until("a switchover", has_resumed)).await;
    assert_condition(&fleet.client, Condition::NodesDrained { nodes, retire: false }).await;
    assert_eq!(fleet.client.get_cluster().await?.counters.failover_count, 0);
    Ok(())
}

async fn measure_cold_start(fleet: &mut Fleet) -> anyhow::Result<()> {
    let leader = fleet.find_leader().await;
    fleet.controllers.fill_with(|| None);
    fleet.start_controller(leader);
    measure_duration("cold start, until every volume is reported healthy", async {
        wait_for_online_nodes(&fleet.client, fleet.nodes.len()).await;
        assert_condition(&fleet.client, Condition::VolumesHealthy).await;
    })
    .await;
    let (cpu_seconds, memory_mib) = (fleet.read_cpu_seconds(leader), fleet.read_peak_memory_mib(leader));
    println!("  with {cpu_seconds} CPU seconds and a peak of {memory_mib} MiB");
    println!("  longest pass of the event loop: at most {} s", fleet.read_longest_pass().await);
    Ok(())
}
