//! Runs the `voldrain` executable as a script would.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::process::{Child, Command};
use tokio::sync::{Semaphore, SemaphorePermit};
use voldrain_bench::{LoadOptions, VerifiedLoad};
use voldrain_client::{Endpoint, Host, HostConfig, Volume};
use voldrain_cluster::{ClusterGuard, LocalCluster};

pub const BINARY: &str = env!("CARGO_BIN_EXE_voldrain");
pub const HOST_NQN: &str = "nqn.2014-08.org.example:host-1";
/// Bounds every wait. It asserts no speed.
pub const TIMEOUT: Duration = Duration::from_secs(180);

/// All clusters sync to one disk, so their number does not grow with the test runner's thread count.
static CLUSTER_PERMITS: Semaphore = Semaphore::const_new(8);

#[derive(Debug)]
pub struct Outcome {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Outcome {
    #[track_caller]
    pub fn expect_exit_code(self, expected: i32) -> Self {
        assert_eq!(self.exit_code, Some(expected), "stdout:\n{}\nstderr:\n{}", self.stdout, self.stderr);
        self
    }

    /// Expects exit code 1, no result, and one line of error that contains `fragment`.
    #[track_caller]
    pub fn expect_error(self, fragment: &str) {
        let Self { stdout, stderr, .. } = self.expect_exit_code(1);
        assert!(stdout.is_empty(), "{stdout}");
        assert!(stderr.starts_with("error: ") && stderr.lines().count() == 1, "{stderr}");
        assert!(stderr.contains(fragment), "{fragment:?} is not in: {stderr}");
    }

    #[track_caller]
    pub fn parse_json(&self) -> Value {
        serde_json::from_str(&self.stdout).unwrap_or_else(|error| panic!("{error}: {self:?}"))
    }
}

async fn read_pipe(pipe: Option<impl AsyncRead + Unpin>, buffer: &mut Vec<u8>) {
    if let Some(mut pipe) = pipe {
        pipe.read_to_end(buffer).await.unwrap();
    }
}

pub async fn wait_for_outcome(mut child: Child) -> Outcome {
    let (mut stdout, mut stderr) = (Vec::new(), Vec::new());
    let (stdout_pipe, stderr_pipe) = (child.stdout.take(), child.stderr.take());
    let result = tokio::time::timeout(TIMEOUT, async {
        tokio::join!(child.wait(), read_pipe(stdout_pipe, &mut stdout), read_pipe(stderr_pipe, &mut stderr)).0
    })
    .await;
    let [stdout, stderr] = [stdout, stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    let status =
        result.unwrap_or_else(|_| panic!("the command did not exit within {TIMEOUT:?}:\n{stdout}{stderr}"));
    Outcome { exit_code: status.unwrap().code(), stdout, stderr }
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let start = Instant::now();
    while !condition().await {
        assert!(start.elapsed() < TIMEOUT, "timed out waiting until {description}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Returns one field of each element of a JSON array.
pub fn select_field(array: &Value, field: &str) -> Value {
    array.as_array().unwrap().iter().map(|element| element[field].clone()).collect()
}

pub async fn open_volume(volume: &Value) -> (Host, Volume) {
    let attachment: voldrain_api::Attachment =
        serde_json::from_value(volume["attachments"][0].clone()).unwrap();
    let endpoints =
        attachment.paths.into_iter().map(|path| Endpoint { address: path.address, port: path.port });
    let mut config = HostConfig::new(attachment.host_nqn, endpoints.collect());
    config.io_timeout = TIMEOUT;
    let host = Host::start(config).unwrap();
    let volume = host.open_volume(attachment.nsid).await.unwrap();
    (host, volume)
}

/// Creates `v000` and so on, each with a host of its own, and opens them. `get_target` may name a node by its index.
pub async fn open_volumes(
    workspace: &Workspace,
    count: usize,
    size: &str,
    get_target: fn(usize) -> Option<usize>,
) -> Vec<(Host, Volume)> {
    let volumes = Vec::from_iter((0..count).map(|index| {
        let target_node = get_target(index).map(|node_index| format!("node-{node_index}"));
        let hosts = [format!("{HOST_NQN}-{index}")];
        json!({"name": format!("v{index:03}"), "size": size, "target_node": target_node, "hosts": hosts})
    }));
    workspace.write_file("volumes.json", json!({ "volumes": volumes }).to_string());
    workspace.run_ok("apply -f volumes.json").await;
    let listed = workspace.get_json("get volumes").await;
    futures::future::join_all(listed.as_array().unwrap().iter().map(open_volume)).await
}

/// A temporary working directory, with at most one cluster in its subdirectory `cluster`.
pub struct Workspace {
    directory: TempDir,
    _permit: SemaphorePermit<'static>,
}

impl Workspace {
    pub async fn new() -> Self {
        Self { _permit: CLUSTER_PERMITS.acquire().await.unwrap(), directory: TempDir::new().unwrap() }
    }

    /// `options` are those of `cluster up`.
    pub async fn with_cluster(options: &str) -> Self {
        let workspace = Self::new().await;
        workspace.run_ok(&format!("cluster up --dir cluster {options}")).await;
        workspace
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.path().join(relative_path)
    }

    pub fn write_file(&self, relative_path: &str, contents: impl AsRef<[u8]>) {
        std::fs::write(self.get_path(relative_path), contents).unwrap();
    }

    /// Returns an empty string if the file does not exist.
    pub fn read_file(&self, relative_path: &str) -> String {
        std::fs::read_to_string(self.get_path(relative_path)).unwrap_or_default()
    }

    /// Starts the daemon under strace, which applies `fault` to the calls on `paths`, or to all if there is none.
    pub fn spawn_with_faults(&self, name: &str, fault: &str, paths: &[PathBuf]) {
        use std::os::unix::fs::PermissionsExt;

        let (call, script_path) = (fault.split(':').next().unwrap(), self.get_path("traced-voldrain"));
        let filters = String::from_iter(paths.iter().map(|path| format!(" -P '{}'", path.display())));
        let trace_path = self.get_path("trace");
        let options =
            format!("-Dfqq -o '{}' -e trace={call} -e inject={fault}{filters}", trace_path.display());
        self.write_file("trace", "");
        self.write_file(
            "traced-voldrain.sh",
            format!("#!/bin/sh\nexec strace {options} '{BINARY}' \"$@\"\n"),
        );
        // Another thread's child could inherit a descriptor that this process writes, and make `exec` fail.
        let mut copy = std::process::Command::new("cp");
        assert!(copy.arg(self.get_path("traced-voldrain.sh")).arg(&script_path).status().unwrap().success());
        std::fs::set_permissions(&script_path, PermissionsExt::from_mode(0o755)).unwrap();
        self.open_cluster().with_binary(&script_path).spawn(&[name]).unwrap();
    }

    pub fn count_injected_faults(&self) -> usize {
        self.read_file("trace").matches("(INJECTED)").count()
    }

    pub fn open_cluster(&self) -> LocalCluster {
        LocalCluster::open(&self.get_path("cluster")).unwrap()
    }

    /// Starts `voldrain` with `arguments`, which are split as a shell would split them.
    pub fn spawn(&self, arguments: &str) -> Child {
        self.build_command(BINARY).args(shlex::split(arguments).unwrap()).spawn().unwrap()
    }

    /// Returns a command for `program` that finds `voldrain` and the cluster.
    pub fn build_command(&self, program: &str) -> Command {
        let binary_directory = Path::new(BINARY).parent().unwrap().display();
        let mut command = Command::new(program);
        command
            .current_dir(&self.directory)
            .env("VOLDRAIN_CONFIG", "cluster/config.toml")
            .env("PATH", format!("{binary_directory}:{}", std::env::var("PATH").unwrap()))
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true);
        command
    }

    pub async fn run(&self, arguments: &str) -> Outcome {
        wait_for_outcome(self.spawn(arguments)).await
    }

    pub async fn run_ok(&self, arguments: &str) -> Outcome {
        let outcome = self.run(arguments).await;
        assert_eq!(outcome.exit_code, Some(0), "voldrain {arguments}\n{}{}", outcome.stdout, outcome.stderr);
        outcome
    }

    pub async fn get_json(&self, arguments: &str) -> Value {
        self.run_ok(&format!("{arguments} -o json")).await.parse_json()
    }

    pub async fn get_node(&self, name: &str) -> Value {
        self.get_json(&format!("get nodes {name}")).await[0].take()
    }

    /// Creates `volume-0` and so on, attached to [`HOST_NQN`].
    pub async fn create_volumes(&self, count: usize) {
        let volumes: Value = (0..count)
            .map(|index| json!({"name": format!("volume-{index}"), "size": "1MiB", "hosts": [HOST_NQN]}))
            .collect();
        self.write_file("volumes.json", json!({ "volumes": volumes }).to_string());
        self.run_ok("apply -f volumes.json").await;
        self.run_ok("wait").await;
    }

    pub async fn start_load(&self) -> VerifiedLoad {
        let volumes =
            self.open_cluster().create_client().unwrap().list_volumes(&Default::default()).await.unwrap();
        let mut load = VerifiedLoad::start(&volumes, LoadOptions::default()).await.unwrap();
        load.wait_for_requests(50, TIMEOUT).await.unwrap();
        load
    }

    /// Checks that I/O still completes, that no request failed or returned wrong data, and that all
    /// replicas end up identical.
    pub async fn finish_load(&self, mut load: VerifiedLoad) {
        load.wait_for_requests(50, TIMEOUT).await.unwrap();
        load.finish().await.unwrap();
        self.run_ok("wait").await;
        self.run_ok("verify --all").await;
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        let _guard: Option<ClusterGuard> =
            LocalCluster::open(&self.get_path("cluster")).ok().map(LocalCluster::into_guard);
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("the logs and data are kept in {}", self.directory.path().display());
        }
    }
}

/// Runs the Bash `script` as root of a new network namespace, with the executable and `paths` as its arguments.
pub fn run_in_network_namespace(script: &str, paths: &[&Path]) {
    let output = std::process::Command::new("unshare")
        .args(["--map-root-user", "--net", "bash", "-euo", "pipefail", "-xc", script, "bash", BINARY])
        .args(paths)
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
