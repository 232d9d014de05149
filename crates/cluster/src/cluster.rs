//! Creating a local cluster and controlling its processes.

use std::fs;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use voldrain_api::{Client, ClientConfig};
use voldrain_transport::{read_config_file, write_file_atomically};

use crate::layout::{Layout, count_ports, write_toml_file};
use crate::process::{Process, lock_directory};
use crate::{ClusterSpec, Daemon, DaemonKind, Settings, ports, readiness};

const STATE_FILE_NAME: &str = "cluster.json";
/// The cluster's ports are reserved for as long as this file exists.
const RESERVATION_FILE_NAME: &str = "ports.reserved";
const STATE_FORMAT_VERSION: u32 = 1;
/// Longer than a node's default shutdown timeout.
const EXIT_TIMEOUT: Duration = Duration::from_secs(120);
const FREEZE_POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Serialize, Deserialize)]
struct StateFile {
    format_version: u32,
    base_port: u16,
    spec: ClusterSpec,
}

#[derive(Clone, Debug, Serialize)]
pub struct DaemonStatus {
    pub name: String,
    pub kind: DaemonKind,
    /// `None` unless it is running.
    pub pid: Option<u32>,
    pub running: bool,
    pub frozen: bool,
    pub data_dir: PathBuf,
    pub log_file: PathBuf,
    pub http_address: String,
}

/// A handle to the cluster in a directory. Dropping it leaves the daemons running.
#[derive(Clone, Debug)]
pub struct LocalCluster {
    layout: Layout,
}

impl LocalCluster {
    /// Creates a cluster in `directory`, or starts the stopped daemons of an identical existing one.
    /// Daemons of another version than `spec.binary` are killed first, which upgrades the cluster.
    /// Returns when every node is online. On failure, kills the daemons that it started, and removes
    /// the files of a cluster that it created.
    pub async fn up(directory: &Path, spec: &ClusterSpec) -> Result<Self> {
        Self::prepare_and_start(directory, spec, |_| Ok(())).await
    }

    /// Like [`Self::up`]. For a new cluster, calls `prepare` after writing its files and before starting it.
    pub async fn prepare_and_start(
        directory: &Path,
        spec: &ClusterSpec,
        prepare: impl FnOnce(&Self) -> Result<()>,
    ) -> Result<Self> {
        spec.validate()?;
        fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
        let directory = directory.canonicalize()?;
        let _lock = lock_directory(&directory)?;
        if Self::exists(&directory) {
            let cluster = Self::open(&directory)?.with_binary(&spec.binary);
            ensure!(
                cluster.layout.spec == *spec,
                "{} holds a cluster with other options: repeat those in its {STATE_FILE_NAME}, or delete it \
                 with `voldrain cluster down --remove`",
                directory.display()
            );
            cluster.kill_other_versions()?;
            cluster.start_all().await?;
            return Ok(cluster);
        }

        let mut cluster = Self { layout: Layout::new(directory, spec.clone(), 0) };
        if let Some(path) =
            cluster.get_subdirectories().chain([cluster.get_config_path()]).find(|path| path.exists())
        {
            bail!("{} exists but belongs to no local cluster: choose another directory", path.display());
        }
        let result = async {
            let directory = cluster.layout.directory.clone();
            let reservation_path = directory.join(RESERVATION_FILE_NAME);
            fs::write(&reservation_path, "")?;
            let base_port = ports::reserve_ports(&reservation_path, spec.base_port, count_ports(spec))?;
            cluster.layout = Layout::new(directory, spec.clone(), base_port);
            cluster.layout.write_files()?;
            cluster.write_state_file()?;
            prepare(&cluster)?;
            cluster.start_all().await?;
            let nodes = cluster.layout.daemons.iter().filter(|daemon| daemon.kind == DaemonKind::Node);
            let names = nodes.map(|node| node.name.clone()).collect();
            readiness::wait_for_witnesses(&cluster.create_client()?, names).await
        };
        if let Err(error) = result.await {
            return Err(match cluster.remove() {
                Ok(()) => error,
                Err(cleanup_error) => error.context(format!("cleanup failed ({cleanup_error:#})")),
            });
        }
        Ok(cluster)
    }

    pub fn exists(directory: &Path) -> bool {
        directory.join(STATE_FILE_NAME).exists()
    }

    pub fn open(directory: &Path) -> Result<Self> {
        ensure!(Self::exists(directory), "{} holds no local cluster", directory.display());
        let path = directory.join(STATE_FILE_NAME);
        let state: StateFile = serde_json::from_slice(&fs::read(&path)?)
            .with_context(|| format!("malformed {}", path.display()))?;
        ensure!(
            state.format_version == STATE_FORMAT_VERSION,
            "{} has format version {}, expected {STATE_FORMAT_VERSION}",
            path.display(),
            state.format_version
        );
        Ok(Self { layout: Layout::new(directory.canonicalize()?, state.spec, state.base_port) })
    }

    /// Makes this handle start daemons from another executable.
    #[must_use]
    pub fn with_binary(mut self, binary: &Path) -> Self {
        binary.clone_into(&mut self.layout.spec.binary);
        self
    }

    pub fn into_guard(self) -> ClusterGuard {
        ClusterGuard(self)
    }

    pub fn get_directory(&self) -> &Path {
        &self.layout.directory
    }

    pub fn get_spec(&self) -> &ClusterSpec {
        &self.layout.spec
    }

    /// The file to pass as `--config`.
    pub fn get_config_path(&self) -> PathBuf {
        self.layout.get_client_config_path()
    }

    pub fn get_client_config(&self) -> ClientConfig {
        self.layout.build_client_config()
    }

    pub fn create_client(&self) -> Result<Client> {
        Ok(Client::new(&self.get_client_config())?)
    }

    pub fn get_daemons(&self) -> &[Daemon] {
        &self.layout.daemons
    }

    pub fn get_daemon(&self, name: &str) -> Result<&Daemon> {
        let daemon = self.layout.daemons.iter().find(|daemon| daemon.name == name);
        daemon.with_context(|| {
            format!("the cluster in {} has no daemon {name:?}", self.get_directory().display())
        })
    }

    pub fn get_status(&self) -> Result<Vec<DaemonStatus>> {
        let get_daemon_status = |daemon: &Daemon| {
            let process = Process::find(daemon)?;
            Ok(DaemonStatus {
                name: daemon.name.clone(),
                kind: daemon.kind,
                pid: process.as_ref().map(|process| process.pid),
                running: process.is_some(),
                frozen: process.is_some_and(|process| process.is_frozen()),
                data_dir: daemon.get_data_directory(),
                log_file: daemon.get_log_path(),
                http_address: daemon.get_http_address().to_string(),
            })
        };
        self.layout.daemons.iter().map(get_daemon_status).collect()
    }

    /// Overrides keys of one node's or controller's configuration file, from its next start.
    pub fn update_settings(&self, name: &str, overrides: Settings) -> Result<()> {
        let path = self.get_daemon(name)?.get_config_path();
        let mut settings: Settings = read_config_file(&path)?;
        settings.extend(overrides);
        write_toml_file(&path, &settings)
    }

    /// Starts the daemons that are not running, on their existing data, and waits until they listen.
    /// If the control plane is up, also waits until it has a leader and the started nodes are online.
    pub async fn start(&self, names: &[impl AsRef<str>]) -> Result<()> {
        self.start_daemons(&self.find_daemons(names)?).await
    }

    /// Like [`Self::start`], without any waiting.
    pub fn spawn(&self, names: &[impl AsRef<str>]) -> Result<()> {
        self.spawn_daemons(self.find_daemons(names)?).map(drop)
    }

    /// Sends SIGTERM to all the daemons, then waits until they have exited.
    pub async fn stop(&self, names: &[impl AsRef<str>]) -> Result<()> {
        // A frozen process handles SIGTERM only once it continues.
        self.terminate_daemons(names, &[Signal::TERM, Signal::CONT]).await
    }

    /// Sends SIGKILL to all the daemons, then waits until they have exited.
    pub async fn kill(&self, names: &[impl AsRef<str>]) -> Result<()> {
        self.terminate_daemons(names, &[Signal::KILL]).await
    }

    /// Sends SIGSTOP and blocks until the daemons have stopped. Their connections stay open and silent.
    pub fn freeze(&self, names: &[impl AsRef<str>]) -> Result<()> {
        let start = Instant::now();
        for (name, process) in send_signals(self.find_daemons(names)?, &[Signal::STOP])? {
            while !process.is_frozen() && !process.wait_for_exit(FREEZE_POLL_INTERVAL)? {
                ensure!(start.elapsed() < EXIT_TIMEOUT, "{name} did not stop within {EXIT_TIMEOUT:?}");
            }
        }
        Ok(())
    }

    /// Sends SIGCONT.
    pub fn thaw(&self, names: &[impl AsRef<str>]) -> Result<()> {
        send_signals(self.find_daemons(names)?, &[Signal::CONT]).map(drop)
    }

    /// Kills every daemon and blocks until all have exited. The data stays, and [`Self::up`] resumes
    /// from it. SIGTERM would make every node wait for a drain that has no destination.
    pub fn down(&self) -> Result<()> {
        wait_for_exits(&send_signals(&self.layout.daemons, &[Signal::KILL])?)
    }

    /// Kills every daemon and deletes the cluster's files, and its directory if that leaves it empty.
    pub fn remove(&self) -> Result<()> {
        self.down()?;
        let directory = self.get_directory();
        for path in self.get_subdirectories().filter(|path| path.exists()) {
            fs::remove_dir_all(&path).with_context(|| format!("cannot delete {}", path.display()))?;
        }
        let files =
            [self.get_config_path(), directory.join(STATE_FILE_NAME), directory.join(RESERVATION_FILE_NAME)];
        for path in files.iter().filter(|path| path.exists()) {
            fs::remove_file(path).with_context(|| format!("cannot delete {}", path.display()))?;
        }
        // Fails, as intended, if the directory holds other files.
        let _ = fs::remove_dir(directory);
        Ok(())
    }

    fn get_subdirectories(&self) -> impl Iterator<Item = PathBuf> {
        let authority_directory = self.layout.spec.has_tls.then(|| self.layout.get_authority_directory());
        self.layout.daemons.iter().map(|daemon| daemon.directory.clone()).chain(authority_directory)
    }

    fn write_state_file(&self) -> Result<()> {
        let Layout { directory, spec, base_port, .. } = &self.layout;
        let state =
            StateFile { format_version: STATE_FORMAT_VERSION, base_port: *base_port, spec: spec.clone() };
        Ok(write_file_atomically(
            &directory.join(STATE_FILE_NAME),
            &serde_json::to_vec_pretty(&state)?,
            0o644,
        )?)
    }

    fn find_daemons(&self, names: &[impl AsRef<str>]) -> Result<Vec<&Daemon>> {
        names.iter().map(|name| self.get_daemon(name.as_ref())).collect()
    }

    fn kill_other_versions(&self) -> Result<()> {
        let mut outdated_daemons = Vec::new();
        for daemon in self.layout.daemons.iter().filter(|daemon| daemon.kind != DaemonKind::Etcd) {
            if Process::find(daemon)?
                .is_some_and(|process| process.runs_other_version(&self.layout.spec.binary))
            {
                outdated_daemons.push(daemon);
            }
        }
        wait_for_exits(&send_signals(outdated_daemons, &[Signal::KILL])?)
    }

    async fn start_all(&self) -> Result<()> {
        let mut stopped_daemons = Vec::new();
        for daemon in &self.layout.daemons {
            if Process::find(daemon)?.is_none() {
                stopped_daemons.push(daemon);
            }
        }
        let result = self.start_daemons(&stopped_daemons).await;
        if result.is_err() {
            wait_for_exits(&send_signals(stopped_daemons, &[Signal::KILL])?)?;
        }
        result
    }

    async fn start_daemons(&self, daemons: &[&Daemon]) -> Result<()> {
        let spawn_kind =
            |kind| self.spawn_daemons(daemons.iter().copied().filter(|daemon| daemon.kind == kind));
        let mut control_daemons = spawn_kind(DaemonKind::Etcd)?;
        readiness::wait_until_listening(&control_daemons).await?;
        control_daemons.extend(spawn_kind(DaemonKind::Controller)?);
        if !self.can_elect_leader()? {
            // Daemons start in any order: these keep retrying until the others are up.
            return readiness::wait_until_listening(&spawn_kind(DaemonKind::Node)?).await;
        }
        readiness::wait_until_listening(&control_daemons).await?;
        let client = self.create_client()?;
        let previous_runs = readiness::wait_for_leader(&client, &control_daemons).await?;
        readiness::wait_until_online(&client, &spawn_kind(DaemonKind::Node)?, &previous_runs).await
    }

    fn can_elect_leader(&self) -> Result<bool> {
        let count_active = |kind| {
            self.layout.get_daemons_of_kind(kind).try_fold(0, |count, daemon| {
                anyhow::Ok(
                    count + usize::from(Process::find(daemon)?.is_some_and(|process| !process.is_frozen())),
                )
            })
        };
        let member_count = self.layout.get_daemons_of_kind(DaemonKind::Etcd).count();
        let has_store = member_count == 0 || count_active(DaemonKind::Etcd)? > member_count / 2;
        Ok(has_store && count_active(DaemonKind::Controller)? > 0)
    }

    /// Returns the daemons that were not running.
    fn spawn_daemons<'a>(&self, daemons: impl IntoIterator<Item = &'a Daemon>) -> Result<Vec<&'a Daemon>> {
        let mut spawned_daemons = Vec::new();
        for daemon in daemons {
            if Process::spawn_unless_running(daemon, self.layout.build_command(daemon))? {
                spawned_daemons.push(daemon);
            }
        }
        Ok(spawned_daemons)
    }

    async fn terminate_daemons(&self, names: &[impl AsRef<str>], signals: &[Signal]) -> Result<()> {
        let processes = send_signals(self.find_daemons(names)?, signals)?;
        tokio::task::spawn_blocking(move || wait_for_exits(&processes)).await?
    }
}

/// Returns the names and processes of the daemons that were running.
fn send_signals<'a>(
    daemons: impl IntoIterator<Item = &'a Daemon>,
    signals: &[Signal],
) -> Result<Vec<(String, Process)>> {
    let mut processes = Vec::new();
    for daemon in daemons {
        if let Some(process) = Process::find(daemon)? {
            signals.iter().try_for_each(|signal| process.send_signal(*signal))?;
            processes.push((daemon.name.clone(), process));
        }
    }
    Ok(processes)
}

fn wait_for_exits(processes: &[(String, Process)]) -> Result<()> {
    let start = Instant::now();
    for (name, process) in processes {
        let has_exited = process.wait_for_exit(EXIT_TIMEOUT.saturating_sub(start.elapsed()))?;
        ensure!(has_exited, "{name} (pid {}) did not exit within {EXIT_TIMEOUT:?}", process.pid);
    }
    Ok(())
}

/// Kills the cluster's daemons when dropped, also during unwinding. The files stay.
#[derive(Debug)]
pub struct ClusterGuard(LocalCluster);

impl Deref for ClusterGuard {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.0
    }
}

impl Drop for ClusterGuard {
    fn drop(&mut self) {
        if let Err(error) = self.0.down() {
            eprintln!("cannot stop the cluster in {}: {error:#}", self.0.get_directory().display());
        }
    }
}
