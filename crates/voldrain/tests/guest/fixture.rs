//! A local cluster, driven through the command line, with a guest as its host.

use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tempfile::TempDir;
use voldrain_api::Volume;
use voldrain_cluster::{ClusterGuard, ClusterSpec, LocalCluster};

use crate::guest::{BINARY, Guest, HOST_NQN, Kernel};

const CONDITION_TIMEOUT: Duration = Duration::from_secs(180);
/// The options that docs/hosts.md recommends for nvme-cli.
pub const CONNECT_OPTIONS: &str =
    "--transport=tcp --traddr=127.0.0.1 --ctrl-loss-tmo=-1 --reconnect-delay=1 --nr-io-queues=2";

pub struct Fixture {
    pub guest: Guest,
    pub cluster: ClusterGuard,
    directory: TempDir,
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + CONDITION_TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Returns the manifest entry of a volume with three replicas that is attached to the guest.
pub fn describe_volume(name: &str, size: &str) -> Value {
    json!({ "name": name, "size": size, "hosts": [HOST_NQN] })
}

/// Returns the port of a node that is a path of `volume`.
pub fn get_port(volume: &Volume, node: &str) -> u16 {
    volume.attachments[0].paths.iter().find(|path| path.node == node).expect("a path to the node").port
}

/// Returns a node that holds a replica of `volume` and is not its target.
pub fn get_standby_node(volume: &Volume) -> &str {
    volume.replicas.iter().map(|replica| &replica.node).find(|node| **node != volume.target_node).unwrap()
}

fn start_cluster(path: &std::path::Path, spec: &ClusterSpec) -> ClusterGuard {
    tokio::runtime::Runtime::new().unwrap().block_on(LocalCluster::up(path, spec)).unwrap().into_guard()
}

impl Fixture {
    pub fn start(kernel: Kernel, node_count: usize, volumes: &[Value]) -> Self {
        let guest = Guest::boot(kernel, None);
        let directory = TempDir::new().unwrap();
        let mut spec = ClusterSpec::new(BINARY, node_count);
        let repository = format!("repositories.local.url=file://{}", directory.path().display());
        spec.node_settings = voldrain_cluster::parse_setting(&repository).unwrap();
        let fixture =
            Self { guest, cluster: start_cluster(&directory.path().join("cluster"), &spec), directory };
        fixture.apply_volumes(volumes);
        fixture
    }

    /// Kills the cluster, and starts an empty one with the same repository.
    pub fn replace_cluster(&mut self) {
        self.cluster = start_cluster(&self.directory.path().join("new-cluster"), self.cluster.get_spec());
    }

    /// Runs a shell command outside the guest, where `voldrain` addresses the cluster in `$DIR`.
    #[track_caller]
    pub fn run(&self, command: &str) -> String {
        let binary_directory = std::path::Path::new(BINARY).parent().unwrap();
        let output = Command::new("timeout")
            .args(["600", "sh", "-ec", command])
            .env("PATH", format!("{}:{}", binary_directory.display(), std::env::var("PATH").unwrap()))
            .env("VOLDRAIN_CONFIG", self.cluster.get_config_path())
            .env("DIR", self.cluster.get_directory())
            .output()
            .unwrap();
        assert!(
            output.status.success(),
            "{command}: {}\n{}",
            output.status,
            String::from_utf8_lossy(&output.stderr)
        );
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn apply_volumes(&self, volumes: &[Value]) {
        let path = self.directory.path().join("manifest.json");
        std::fs::write(&path, json!({ "volumes": volumes }).to_string()).unwrap();
        self.run(&format!("voldrain apply -f '{}'", path.display()));
    }

    pub fn list_volumes(&self) -> Vec<Volume> {
        serde_json::from_str(&self.run("voldrain get volumes -o json")).unwrap()
    }

    pub fn get_volume(&self, name: &str) -> Volume {
        self.list_volumes().into_iter().find(|volume| volume.name == name).expect("the volume")
    }

    pub fn get_discovery_port(&self) -> u16 {
        self.list_volumes()[0].attachments[0].paths[0].port
    }

    /// Starts `voldrain host run` in the guest and waits for every path.
    pub fn start_agent(&mut self, flags: &str) {
        let port = self.get_discovery_port();
        self.guest
            .run(&format!("voldrain host run --discovery 127.0.0.1:{port} {flags} >/tmp/agent.log 2>&1 & echo $! >/tmp/agent.pid"));
        self.wait_for_paths();
    }

    /// Copies `ip` and `ss` to /share. BusyBox has no routing rules by port, and shows no timeouts.
    pub fn share_iproute2(&mut self) {
        let list_files = "for path in $(command -v ip) $(command -v ss); do echo $path; ldd $path | grep -o '/[^ ]*'; done";
        let share = self.guest.get_share_path("");
        self.run(&format!("cp $({list_files} | sort -u) '{}'", share.display()));
        // Rules for received packets must come before the local table.
        self.guest.run("export LD_LIBRARY_PATH=/share; /share/ip rule add pref 9 table local; /share/ip rule delete pref 0");
    }

    /// Drops the guest's packets to and from `port`, or stops that. Must follow `share_iproute2`.
    pub fn set_port_cut(&mut self, port: u16, is_cut: bool) {
        let verb = if is_cut { "add" } else { "delete" };
        self.guest.run(&format!(
            "printf 'rule {verb} pref 1 %s {port} blackhole\\n' sport dport | LD_LIBRARY_PATH=/share /share/ip -batch -"
        ));
    }

    /// Connects with nvme-cli alone and waits for every path.
    pub fn connect_all(&mut self, flags: &str) {
        let port = self.get_discovery_port();
        self.guest.run(&format!("nvme connect-all {CONNECT_OPTIONS} --trsvcid={port} {flags}"));
        self.wait_for_paths();
    }

    pub fn wait_for_paths(&mut self) {
        let attachments = self.list_volumes().into_iter().flat_map(|volume| volume.attachments);
        let path_count: usize = attachments.map(|attachment| attachment.paths.len()).sum();
        self.guest.run(&format!("wait_until has_path_count {path_count}"));
    }

    /// Waits for the volume's block device in the guest and returns its path.
    pub fn find_device(&mut self, name: &str) -> String {
        let uuid = self.get_volume(name).uuid;
        self.guest.run(&format!(
            "wait_until has_device {uuid}; wait_until test -b $(find_device {uuid}); find_device {uuid}"
        ))
    }

    pub fn wait_until_healthy(&self) {
        let is_healthy = |volume: &Volume| volume.health == voldrain_api::VolumeHealth::Healthy;
        wait_until("every volume is healthy", || self.list_volumes().iter().all(is_healthy));
    }

    /// Returns how many writes the targets of `node` have acknowledged without a demoted replica.
    pub fn count_early_writes(&self, node: &str) -> u64 {
        let address = self.cluster.get_daemon(node).unwrap().get_http_address();
        let metrics = self.run(&format!("curl --silent --fail --noproxy '*' http://{address}/metrics"));
        let value = metrics.lines().find_map(|line| line.strip_prefix("voldrain_node_early_writes_total "));
        value.expect("the node exports its early writes").parse().unwrap()
    }

    /// Returns the lines of the agent's log about aborted connections.
    pub fn list_aborts(&mut self) -> Vec<String> {
        self.guest.run("grep abort /tmp/agent.log || [ $? = 1 ]").lines().map(Into::into).collect()
    }

    /// Asserts that neither the agent nor the kernel has ended a connection.
    #[track_caller]
    pub fn assert_no_reconnection(&mut self) {
        assert_eq!(self.list_aborts(), [""; 0]);
        assert_eq!(self.guest.run("dmesg | grep -E 'error recovery|Reconnecting' || true"), "");
    }

    /// Waits until all replicas are in sync, compares them, and checks the guest's kernel log.
    pub fn assert_consistent(&mut self) {
        self.wait_until_healthy();
        self.run("voldrain verify --all");
        self.guest.assert_no_kernel_errors();
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("the cluster's files are kept in {}", self.directory.path().display());
        }
    }
}
