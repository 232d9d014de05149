//! One process of a local cluster, with its own address, group ID and file system.

use std::cell::{Cell, RefCell};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::cluster::METRICS_PORT;
use crate::disk::Disk;
use crate::network::get_address;
use crate::report;
use crate::shell::run_command;

/// The node's default `shutdown_timeout`, and a margin.
const EXIT_TIMEOUT: Duration = Duration::from_secs(75);

pub struct Daemon {
    pub name: String,
    pub number: u8,
    /// Holds `data_dir`.
    pub disk: Disk,
    /// Takes replicas beside `disk`.
    pub second_disk: Option<Disk>,
    /// Held by whoever stops, freezes or starts the process.
    pub lock: Mutex<()>,
    /// The executable of the next start.
    pub program: RefCell<PathBuf>,
    arguments: String,
    pub log_file: PathBuf,
    pub started_at: Cell<Instant>,
    process: RefCell<Option<Child>>,
}

impl Daemon {
    pub fn new(
        name: String,
        number: u8,
        disk: Disk,
        program: &Path,
        arguments: String,
        log_directory: &Path,
    ) -> Self {
        Self {
            arguments,
            log_file: log_directory.join(format!("{name}.log")),
            started_at: Cell::new(Instant::now()),
            name,
            number,
            disk,
            second_disk: None,
            lock: Mutex::new(()),
            program: RefCell::new(program.to_owned()),
            process: RefCell::new(None),
        }
    }

    /// Returns a stopped daemon with the same name and options, the address of `number` and an empty disk.
    pub async fn create_clone(&self, number: u8, mount_point: String) -> Result<Self> {
        let [address, new_address] = [self.number, number].map(|number| format!("{}:", get_address(number)));
        let (disk, arguments) =
            (Disk::new(mount_point, false), self.arguments.replace(&address, &new_address));
        disk.create().await?;
        let clone =
            Self::new(self.name.clone(), number, disk, &self.program.borrow(), arguments, Path::new(""));
        Ok(Self { log_file: self.log_file.with_extension("clone.log"), ..clone })
    }

    fn list_arguments(&self, disk: &Disk) -> Vec<String> {
        let data_directory = disk.get_data_directory();
        let mut arguments = format!("{} --name {} --data-dir {data_directory}", self.arguments, self.name);
        if let Some(second_disk) = &self.second_disk {
            arguments += &format!(" --disks {data_directory} --disks {}", second_disk.get_data_directory());
        }
        arguments.split_whitespace().map(str::to_owned).collect()
    }

    pub fn list_disks(&self) -> impl Iterator<Item = &Disk> {
        std::iter::once(&self.disk).chain(&self.second_disk)
    }

    /// Like `Disk::list_shard_files`, for all disks.
    pub fn list_shard_files(&self, prefix: &str) -> Vec<PathBuf> {
        self.list_disks().flat_map(|disk| disk.list_shard_files(prefix)).collect()
    }

    pub fn read_log_from(&self, offset: usize) -> Result<String> {
        Ok(String::from_utf8_lossy(&fs::read(&self.log_file)?[offset..]).into_owned())
    }

    pub fn get_pid(&self) -> Option<u32> {
        self.process.borrow().as_ref().and_then(Child::id)
    }

    pub fn start(&self) -> Result<()> {
        self.start_with_environment(&[])
    }

    pub fn start_with_environment(&self, environment: &[(&str, &str)]) -> Result<()> {
        self.spawn_process(&self.disk, environment)
    }

    pub fn start_on_disk(&self, disk: &Disk) -> Result<()> {
        self.spawn_process(disk, &[])
    }

    fn spawn_process(&self, disk: &Disk, environment: &[(&str, &str)]) -> Result<()> {
        report::log(format!("start {} on {} {environment:?}", self.name, disk.mount_point));
        self.started_at.set(Instant::now());
        let log = File::options().create(true).append(true).open(&self.log_file)?;
        let mut command = Command::new(&*self.program.borrow());
        command.args(self.list_arguments(disk)).envs(environment.iter().copied());
        command.gid(self.number.into()).stdout(log.try_clone()?).stderr(log).kill_on_drop(true);
        self.process.replace(Some(
            command.spawn().with_context(|| format!("cannot run {:?}", self.program.borrow()))?,
        ));
        Ok(())
    }

    /// Runs the daemon's command line with `verb` instead of `run`, until it exits.
    pub async fn run_other_verb(&self, verb: &str) -> Result<()> {
        let program = self.program.borrow().to_string_lossy().into_owned();
        let arguments = self.list_arguments(&self.disk).join(" ").replacen(" run ", &format!(" {verb} "), 1);
        run_command(&[&*program].into_iter().chain(arguments.split_whitespace()).collect::<Vec<_>>()).await
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        if let Some(pid) = self.get_pid().and_then(|pid| Pid::from_raw(pid as i32)) {
            report::log(format!("signal {} to {}", signal.as_raw(), self.name));
            kill_process(pid, signal)?;
        }
        Ok(())
    }

    /// Returns when every thread has stopped.
    pub async fn freeze(&self) -> Result<()> {
        self.send_signal(Signal::STOP)?;
        let Some(pid) = self.get_pid() else { return Ok(()) };
        let is_active = |thread: fs::DirEntry| {
            let status = fs::read_to_string(thread.path().join("status"));
            status.is_ok_and(|status| !status.contains("State:\tT") && !status.contains("State:\tZ"))
        };
        while fs::read_dir(format!("/proc/{pid}/task"))?.flatten().any(is_active) {
            sleep(Duration::from_millis(2)).await;
        }
        Ok(())
    }

    pub fn thaw(&self) -> Result<()> {
        self.send_signal(Signal::CONT)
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
        self.wait_for_exit().await
    }

    /// Kills a process that may have exited by itself.
    pub async fn kill_if_running(&self) -> Result<()> {
        if self.is_running() {
            self.send_signal(Signal::KILL)?;
        }
        self.wait_for_exit().await
    }

    pub async fn wait_for_exit(&self) -> Result<()> {
        let deadline = Instant::now() + EXIT_TIMEOUT;
        while self.is_running() {
            ensure!(Instant::now() < deadline, "{} did not exit within {EXIT_TIMEOUT:?}", self.name);
            sleep(Duration::from_millis(5)).await;
        }
        Ok(())
    }

    fn get_exit_status(&self) -> Option<ExitStatus> {
        self.process.borrow_mut().as_mut()?.try_wait().ok()?
    }

    pub fn log_exit_status(&self) {
        if let Some(status) = self.get_exit_status() {
            report::log(format!("{} is not running ({status})", self.name));
        }
    }

    pub fn check_running(&self) {
        if let Some(status) = self.get_exit_status() {
            let message = format!("{} exited by itself ({status}): see {:?}", self.name, self.log_file);
            report::add_violation("daemon-exited", message);
        }
    }
}

pub async fn kill_daemons<'a>(daemons: impl IntoIterator<Item = &'a Daemon>) -> Result<()> {
    try_join_all(daemons.into_iter().map(|daemon| daemon.stop(Signal::KILL))).await.map(drop)
}

pub fn start_daemons<'a>(daemons: impl IntoIterator<Item = &'a Daemon>) -> Result<()> {
    daemons.into_iter().try_for_each(Daemon::start)
}

pub async fn freeze_daemons<'a>(daemons: impl IntoIterator<Item = &'a Daemon>) -> Result<()> {
    try_join_all(daemons.into_iter().map(Daemon::freeze)).await.map(drop)
}

pub fn thaw_daemons<'a>(daemons: impl IntoIterator<Item = &'a Daemon>) -> Result<()> {
    daemons.into_iter().try_for_each(Daemon::thaw)
}

pub fn list_names(daemons: &[&Daemon]) -> Vec<String> {
    daemons.iter().map(|daemon| daemon.name.clone()).collect()
}
