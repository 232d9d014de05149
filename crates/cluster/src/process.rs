//! Daemon processes, identified so that a reused pid is never signalled.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{
    Pid, PidfdFlags, Signal, WaitId, WaitIdOptions, pidfd_open, pidfd_send_signal, waitid,
};
use serde::{Deserialize, Serialize};
use voldrain_transport::write_file_atomically;

use crate::Daemon;

/// No two processes of a machine have the same record.
#[derive(PartialEq, Serialize, Deserialize)]
struct ProcessRecord {
    pid: u32,
    boot_id: String,
    start_time_ticks: String,
}

impl ProcessRecord {
    fn read_from_kernel(pid: u32) -> io::Result<Self> {
        let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?.trim().to_owned();
        Ok(Self { pid, boot_id, start_time_ticks: read_stat_field(pid, 22)? })
    }
}

/// Returns a field of `/proc/PID/stat`, numbered as in proc(5). Field 2, the name, may contain anything.
fn read_stat_field(pid: u32, field_number: usize) -> io::Result<String> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let field = stat.rsplit_once(')').and_then(|(_, rest)| rest.split_whitespace().nth(field_number - 3));
    field.map(str::to_owned).ok_or_else(|| io::Error::other(format!("malformed /proc/{pid}/stat")))
}

fn get_record_path(daemon: &Daemon) -> PathBuf {
    daemon.directory.join("process.json")
}

/// Takes an exclusive lock on `path`, which is released when the result is dropped.
pub(crate) fn lock_directory(path: &Path) -> Result<File> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    file.lock()?;
    Ok(file)
}

pub(crate) struct Process {
    pub pid: u32,
    pidfd: OwnedFd,
}

impl Process {
    /// Starts `command` in its own process group, unless the daemon is running. Returns whether it did.
    pub fn spawn_unless_running(daemon: &Daemon, mut command: Command) -> Result<bool> {
        let _lock = lock_directory(&daemon.directory)?;
        if Self::find(daemon)?.is_some() {
            return Ok(false);
        }
        let log = File::options().append(true).create(true).open(daemon.get_log_path())?;
        // Inside a systemd service, the daemon would otherwise send its notifications to that service.
        command.env_remove("NOTIFY_SOCKET");
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        let mut child = command
            .spawn()
            .with_context(|| format!("cannot run {} for {}", command.get_program().display(), daemon.name))?;
        let save_result = ProcessRecord::read_from_kernel(child.id()).and_then(|record| {
            write_file_atomically(&get_record_path(daemon), &serde_json::to_vec(&record)?, 0o644)
        });
        if let Err(error) = save_result {
            child.kill()?;
            child.wait()?;
            return Err(error).with_context(|| format!("cannot record the process of {}", daemon.name));
        }
        Ok(true)
    }

    /// Returns the daemon's process if it is running.
    pub fn find(daemon: &Daemon) -> Result<Option<Self>> {
        let path = get_record_path(daemon);
        let record: ProcessRecord = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            // Records are not synced, so a power loss can leave an empty one.
            Ok(contents) if contents.is_empty() => return Ok(None),
            result => {
                serde_json::from_slice(&result?).with_context(|| format!("malformed {}", path.display()))?
            }
        };
        let pid = Pid::from_raw(record.pid.try_into()?).context("the recorded pid is 0")?;
        // The descriptor is opened before the comparison, so it refers to the compared process.
        let process = match pidfd_open(pid, PidfdFlags::empty()) {
            Ok(pidfd) => Self { pid: record.pid, pidfd },
            // The last two mean that the pid now belongs to a thread.
            Err(Errno::SRCH | Errno::INVAL | Errno::NOENT) => return Ok(None),
            Err(error) => return Err(error).with_context(|| format!("cannot open process {}", record.pid)),
        };
        let is_same_process =
            ProcessRecord::read_from_kernel(record.pid).is_ok_and(|actual| actual == record);
        Ok((is_same_process && !process.wait_for_exit(Duration::ZERO)?).then_some(process))
    }

    /// Whether its executable has another version than `binary`.
    pub fn runs_other_version(&self, binary: &Path) -> bool {
        let executable = PathBuf::from(format!("/proc/{}/exe", self.pid));
        let get_file_id = |path: &Path| fs::metadata(path).map(|file| (file.dev(), file.ino())).ok();
        let read_version = |path: &Path| {
            let output = Command::new(path).arg("--version").output().ok()?;
            output.status.success().then_some(output.stdout)
        };
        get_file_id(&executable) != get_file_id(binary)
            && read_version(&executable)
                .zip(read_version(binary))
                .is_some_and(|(running, new)| running != new)
    }

    pub fn is_frozen(&self) -> bool {
        read_stat_field(self.pid, 3).is_ok_and(|state| state == "T")
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        match pidfd_send_signal(&self.pidfd, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => Err(error).with_context(|| format!("cannot signal process {}", self.pid)),
        }
    }

    /// Returns whether all its threads have exited, and thus released its ports and locks.
    pub fn wait_for_exit(&self, timeout: Duration) -> Result<bool> {
        let timeout = Timespec::try_from(timeout)?;
        let mut descriptors = [PollFd::new(&self.pidfd, PollFlags::IN)];
        let has_exited = rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(&timeout)))? > 0;
        if has_exited {
            // Reaps the process if it is our child, and fails harmlessly otherwise.
            let _ = waitid(WaitId::PidFd(self.pidfd.as_fd()), WaitIdOptions::EXITED | WaitIdOptions::NOHANG);
        }
        Ok(has_exited)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DaemonKind;

    fn build_daemon(directory: &Path) -> Daemon {
        let directory = directory.to_owned();
        Daemon { name: "node-0".to_owned(), kind: DaemonKind::Node, directory, addresses: Vec::new() }
    }

    #[test]
    fn process_that_reuses_the_pid_is_not_the_daemon() {
        let directory = tempfile::tempdir().unwrap();
        let daemon = build_daemon(directory.path());
        let mut record = ProcessRecord::read_from_kernel(std::process::id()).unwrap();
        fs::write(get_record_path(&daemon), serde_json::to_vec(&record).unwrap()).unwrap();
        assert!(Process::find(&daemon).unwrap().is_some());

        record.start_time_ticks.push('0');
        fs::write(get_record_path(&daemon), serde_json::to_vec(&record).unwrap()).unwrap();
        assert!(Process::find(&daemon).unwrap().is_none());
    }

    #[test]
    fn running_daemon_is_not_spawned_twice() {
        let directory = tempfile::tempdir().unwrap();
        let daemon = build_daemon(directory.path());
        let spawn_sleep = || {
            let mut command = Command::new("sleep");
            command.arg("60");
            Process::spawn_unless_running(&daemon, command).unwrap()
        };
        assert!(spawn_sleep());
        assert!(!spawn_sleep());

        let process = Process::find(&daemon).unwrap().unwrap();
        process.send_signal(Signal::KILL).unwrap();
        assert!(process.wait_for_exit(Duration::from_secs(30)).unwrap());
        assert!(Process::find(&daemon).unwrap().is_none());
    }
}
