//! The daemons of a local cluster. Each has its own address, group ID and file system.

use std::cell::RefCell;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::network::get_address;
use crate::report;
use crate::shell::run_command;

pub const REPLICATION_PORT: u16 = 7422;
pub const NVME_PORT: u16 = 4420;
const METRICS_PORT: u16 = 7423;
const NODE_COUNT: u8 = 6;
/// The node's default `shutdown_timeout`, and a margin.
const EXIT_TIMEOUT: Duration = Duration::from_secs(75);

pub struct Daemon {
    pub name: String,
    pub number: u8,
    pub mount_point: String,
    /// Held by whoever stops, freezes or starts the process.
    pub lock: Mutex<()>,
    program: PathBuf,
    arguments: String,
    log_file: PathBuf,
    process: RefCell<Option<Child>>,
}

impl Daemon {
    pub fn get_data_directory(&self) -> String {
        format!("{}/data", self.mount_point)
    }

    pub fn start(&self) -> Result<()> {
        self.start_with_environment(&[])
    }

    pub fn start_with_environment(&self, environment: &[(&str, &str)]) -> Result<()> {
        report::log(format!("start {} {environment:?}", self.name));
        let log = File::options().create(true).append(true).open(&self.log_file)?;
        let mut command = Command::new(&self.program);
        command.args(self.arguments.split_whitespace()).args(["--name", &self.name]);
        command.arg("--data-dir").arg(self.get_data_directory()).envs(environment.iter().copied());
        command.gid(self.number.into()).stdout(log.try_clone()?).stderr(log).kill_on_drop(true);
        self.process
            .replace(Some(command.spawn().with_context(|| format!("cannot run {:?}", self.program))?));
        Ok(())
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        if let Some(pid) = self.process.borrow().as_ref().and_then(|child| Pid::from_raw(child.id()? as i32))
        {
            report::log(format!("signal {} to {}", signal.as_raw(), self.name));
            kill_process(pid, signal)?;
        }
        Ok(())
    }

    /// Returns when every thread has stopped.
    pub async fn freeze(&self) -> Result<()> {
        self.send_signal(Signal::STOP)?;
        let Some(pid) = self.process.borrow().as_ref().and_then(Child::id) else { return Ok(()) };
        let is_active = |thread: fs::DirEntry| {
            let status = fs::read_to_string(thread.path().join("status"));
            status.is_ok_and(|status| !status.contains("State:\tT") && !status.contains("State:\tZ"))
        };
        while fs::read_dir(format!("/proc/{pid}/task"))?.flatten().any(is_active) {
            sleep(Duration::from_millis(2)).await;
        }
        Ok(())
    }

    /// Returns the sum of a node's series with this name, or 0 if the node does not answer.
    pub async fn fetch_metric(&self, name: &str) -> Result<f64> {
        let url = format!("http://{}:{METRICS_PORT}/metrics", get_address(self.number));
        let output = Command::new("curl")
            .args(["--silent", "--noproxy", "*", &url])
            .kill_on_drop(true)
            .output()
            .await?;
        let text = String::from_utf8_lossy(&output.stdout);
        let series = text.lines().filter(|line| line.starts_with(name));
        Ok(series.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).sum())
    }

    pub fn is_running(&self) -> bool {
        self.process.borrow_mut().as_mut().is_some_and(|child| matches!(child.try_wait(), Ok(None)))
    }

    /// Reports a violation if the process had exited by itself.
    pub async fn stop(&self, signal: Signal) -> Result<()> {
        self.check_running();
        self.send_signal(signal)?;
        let deadline = Instant::now() + EXIT_TIMEOUT;
        while self.is_running() {
            ensure!(Instant::now() < deadline, "{} did not exit within {EXIT_TIMEOUT:?}", self.name);
            sleep(Duration::from_millis(5)).await;
        }
        Ok(())
    }

    pub fn check_running(&self) {
        if !self.is_running() {
            report::add_violation(
                "daemon-exited",
                format!("{} exited by itself: see {:?}", self.name, self.log_file),
            );
        }
    }
}

pub struct Layout {
    /// Three controllers and three etcd members instead of one controller with the embedded store.
    pub uses_etcd: bool,
    pub shard_count: u64,
    pub rebuild_after: &'static str,
}

pub struct Cluster {
    pub nodes: Vec<Daemon>,
    pub controllers: Vec<Daemon>,
    pub etcd_members: Vec<Daemon>,
}

fn join_endpoints(numbers: std::ops::Range<u8>, format_endpoint: impl Fn(u8) -> String) -> String {
    numbers.map(format_endpoint).collect::<Vec<_>>().join(",")
}

impl Cluster {
    /// Must run in private mount and network namespaces.
    pub async fn start(binary: &Path, log_directory: &Path, layout: &Layout) -> Result<Self> {
        let &Layout { uses_etcd, shard_count, rebuild_after } = layout;
        let create_daemon = |name: String, number, program: &Path, arguments| Daemon {
            mount_point: format!("/dev/shm/{name}"),
            log_file: log_directory.join(format!("{name}.log")),
            name,
            number,
            lock: Mutex::new(()),
            program: program.to_owned(),
            arguments,
            process: RefCell::new(None),
        };
        let (controller_numbers, etcd_numbers) = if uses_etcd { (20..23, 30..33) } else { (20..21, 30..30) };
        let peers = join_endpoints(etcd_numbers.clone(), |n| {
            format!("etcd-{}=http://{}:2380", n - 30, get_address(n))
        });
        let etcd_members = etcd_numbers.clone().map(|number| {
            let url = format!("http://{}", get_address(number));
            let arguments = format!(
                "--initial-cluster {peers} --listen-client-urls {url}:2379 --advertise-client-urls {url}:2379 \
                 --listen-peer-urls {url}:2380 --initial-advertise-peer-urls {url}:2380"
            );
            create_daemon(format!("etcd-{}", number - 30), number, Path::new("etcd"), arguments)
        });
        let etcd_urls = join_endpoints(etcd_numbers, |number| format!("http://{}:2379", get_address(number)));
        let store =
            if uses_etcd { format!("etcd --etcd-endpoints {etcd_urls}") } else { "embedded".to_owned() };
        let controllers = controller_numbers.clone().map(|number| {
            let address = get_address(number);
            let arguments = format!(
                "controller run --api-listen {address}:7400 --node-listen {address}:7401 --store {store} \
                 --rebuild-after {rebuild_after}"
            );
            create_daemon(format!("controller-{}", number - 20), number, binary, arguments)
        });
        let control_endpoints =
            join_endpoints(controller_numbers, |number| format!("{}:7401", get_address(number)));
        let nodes = (1..=NODE_COUNT).map(|number| {
            let address = get_address(number);
            let arguments = format!(
                "node run --controllers {control_endpoints} --shards {shard_count} --capacity 1TiB \
                 --replication-listen {address}:{REPLICATION_PORT} --nvme-listen {address}:{NVME_PORT} \
                 --metrics-listen {address}:{METRICS_PORT}"
            );
            create_daemon(format!("node-{}", number - 1), number, binary, arguments)
        });
        let cluster = Self {
            nodes: nodes.collect(),
            controllers: controllers.collect(),
            etcd_members: etcd_members.collect(),
        };

        run_command(&["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"]).await?;
        for daemon in cluster.list_daemons() {
            fs::create_dir(&daemon.mount_point)?;
            run_command(&["mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", &daemon.mount_point]).await?;
            daemon.start()?;
        }
        Ok(cluster)
    }

    pub fn list_daemons(&self) -> impl Iterator<Item = &Daemon> {
        self.etcd_members.iter().chain(&self.controllers).chain(&self.nodes)
    }

    pub fn get_node(&self, name: &str) -> Result<&Daemon> {
        self.nodes.iter().find(|node| node.name == name).with_context(|| format!("unknown node {name}"))
    }

    pub fn get_api_endpoints(&self) -> Vec<String> {
        self.controllers
            .iter()
            .map(|controller| format!("http://{}:7400", get_address(controller.number)))
            .collect()
    }
}
