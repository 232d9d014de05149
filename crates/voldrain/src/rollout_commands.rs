//! Runs a rollout's command and its check for one node, each under its timeout.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::process::{ExitStatus, Stdio};
use std::time::{Duration, Instant};

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use voldrain_api::{Client, ClientError, ErrorKind, Node};

/// What ssh returns when it loses its connection, as it does when the node reboots.
const SSH_DISCONNECT_EXIT_CODE: i32 = 255;
/// How long after that the node's daemon may still run. systemd kills a service after 90 s.
const NODE_STOP_TIMEOUT: Duration = Duration::from_secs(120);
/// Long enough for the controller's own machine to reboot.
pub const CONTROLLER_OUTAGE_TIMEOUT: Duration = Duration::from_secs(15 * 60);
/// An answer that takes longer may come from a new leader, after the client's retries.
const SLOW_ANSWER_DURATION: Duration = Duration::from_secs(2);
/// How long a new leader gets to find out whether a node still runs.
const NODE_REPORT_TIMEOUT: Duration = Duration::from_secs(30);
const NODE_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// With the rest of a message, this fits the 512 bytes that the controller keeps.
const MAX_STDERR_BYTES: u64 = 300;
const STDERR_TIMEOUT: Duration = Duration::from_secs(1);
const CHECK_RETRY_INTERVAL: Duration = Duration::from_secs(2);

pub enum CommandResult {
    Succeeded,
    /// The connection was lost, and the node then stopped on SIGTERM. The controller judges its restart.
    Disconnected,
    /// With `restart_deadline` it may be a lost connection, after which the node stops by then.
    Failed {
        message: String,
        restart_deadline: Option<Instant>,
    },
    /// A remote part may still run, so the start becomes unresolved.
    TimedOut,
    CheckPassed,
    CheckFailed {
        message: String,
    },
}

/// A running command. `tee` copies its stderr, so that it gets no SIGPIPE if the runner dies.
pub struct Shell {
    child: Child,
    tee: Child,
    stderr_copy: File,
}

pub fn spawn_shell(command: &mut Command) -> std::io::Result<Shell> {
    let stderr_copy = File::from(memfd_create("stderr", MemfdFlags::CLOEXEC)?);
    let mut tee = Command::new("tee");
    tee.args(["-i", "/dev/stderr"]).stdin(Stdio::piped()).stdout(std::io::stderr());
    let mut tee = tee.stderr(stderr_copy.try_clone()?).spawn()?;
    let pipe: Stdio = tee.stdin.take().expect("it is piped").try_into()?;
    // stdout is reserved for the result of `rollout run`.
    let child = command.stdout(std::io::stderr()).stderr(pipe).spawn();
    // Closes this process's end of the pipe.
    command.stderr(Stdio::inherit());
    Ok(Shell { child: child?, tee, stderr_copy })
}

impl Shell {
    /// Returns `status`, and the end of the command's stderr on one line.
    async fn describe_failure(mut self, status: ExitStatus) -> String {
        // A descendant may keep the pipe open.
        _ = tokio::time::timeout(STDERR_TIMEOUT, self.tee.wait()).await;
        let size_bytes = self.stderr_copy.metadata().map_or(0, |metadata| metadata.len());
        let mut bytes = vec![0; size_bytes.min(MAX_STDERR_BYTES) as usize];
        let result = self.stderr_copy.read_exact_at(&mut bytes, size_bytes.saturating_sub(MAX_STDERR_BYTES));
        let text = String::from_utf8_lossy(&bytes);
        let lines =
            Vec::from_iter(text.split(char::is_control).map(str::trim).filter(|line| !line.is_empty()));
        if result.is_err() || lines.is_empty() {
            status.to_string()
        } else {
            format!("{status}; stderr: {}", lines.join(" | "))
        }
    }
}

/// Kills `root` and its descendants. A process group of its own would keep ssh from prompting on the terminal.
fn kill_process_tree(root: Pid) {
    let mut stopped = Vec::new();
    let mut found = vec![root];
    // A stopped process starts no further child, and keeps its children from being reparented.
    while !found.is_empty() {
        found.iter().for_each(|pid| _ = kill_process(*pid, Signal::STOP));
        stopped.append(&mut found);
        let processes = std::fs::read_dir("/proc").into_iter().flatten().flatten();
        found.extend(processes.filter_map(|process| {
            let pid = Pid::from_raw(process.file_name().to_str()?.parse().ok()?)?;
            (!stopped.contains(&pid) && stopped.contains(&read_parent_pid(pid)?)).then_some(pid)
        }));
    }
    stopped.iter().for_each(|pid| _ = kill_process(*pid, Signal::KILL));
}

fn read_parent_pid(pid: Pid) -> Option<Pid> {
    let status = std::fs::read(format!("/proc/{}/status", pid.as_raw_nonzero())).ok()?;
    let status = String::from_utf8_lossy(&status);
    Pid::from_raw(status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim().parse().ok()?)
}

/// Returns the exit status, with its description if it is a failure, or `None` if the shell and its descendants were
/// killed at `deadline`.
async fn wait_for_shell(
    shell: std::io::Result<Shell>,
    deadline: Instant,
) -> std::io::Result<Option<(ExitStatus, String)>> {
    let mut shell = shell?;
    let Ok(status) = tokio::time::timeout_at(deadline.into(), shell.child.wait()).await else {
        // The result is unknown whether or not the kill succeeds.
        shell.child.id().and_then(|id| Pid::from_raw(id as i32)).into_iter().for_each(kill_process_tree);
        return Ok(None);
    };
    let status = status?;
    Ok(Some((status, if status.success() { String::new() } else { shell.describe_failure(status).await })))
}

pub async fn wait_for_command(shell: std::io::Result<Shell>, deadline: Instant) -> CommandResult {
    match wait_for_shell(shell, deadline).await {
        Err(error) => {
            CommandResult::Failed { message: format!("cannot run sh: {error}"), restart_deadline: None }
        }
        Ok(None) => CommandResult::TimedOut,
        Ok(Some((status, _))) if status.success() => CommandResult::Succeeded,
        Ok(Some((status, description))) => CommandResult::Failed {
            message: format!("the command ended with {description}"),
            restart_deadline: (status.code() == Some(SSH_DISCONNECT_EXIT_CODE)).then_some(deadline),
        },
    }
}

/// Turns exit code 255 into `Disconnected` if `node` was online before the command, and then stops on SIGTERM. A
/// failure would raise an alert in every wave, and keep the wave's other commands from starting.
pub async fn resolve_disconnection(client: &Client, node: &Node, result: CommandResult) -> CommandResult {
    let CommandResult::Failed { restart_deadline: Some(deadline), ref message } = result else {
        return result;
    };
    if !node.online {
        return result;
    }
    let command_deadline = deadline;
    let mut deadline = deadline.min(Instant::now() + NODE_STOP_TIMEOUT);
    let outage_deadline = deadline + CONTROLLER_OUTAGE_TIMEOUT;
    let mut report_deadline = Instant::now();
    let mut is_stopped = false;
    loop {
        let request_time = Instant::now();
        // The controller may reboot with the node, and its outage is no evidence that the node still runs.
        let is_outage = match client.get_node(&node.name).await {
            Ok(current) if current.run_id != node.run_id && !current.stopped_without_notice => {
                return CommandResult::Disconnected;
            }
            // A crash in mid command also ends the connection.
            Ok(current) if current.run_id != node.run_id && current.online => {
                is_stopped = true;
                break;
            }
            Ok(_) if request_time.elapsed() >= SLOW_ANSWER_DURATION => true,
            // A new leader shows every node as offline until it has connected.
            Ok(current)
                if !current.online && !current.stopped_without_notice && request_time >= report_deadline =>
            {
                return CommandResult::Disconnected;
            }
            Ok(current) => {
                is_stopped = !current.online;
                false
            }
            Err(error) => is_controller_outage(&error),
        };
        if is_outage {
            report_deadline = (Instant::now() + NODE_REPORT_TIMEOUT).min(outage_deadline);
            deadline = deadline.max(report_deadline);
        }
        // A node that no controller heard stop reports its SIGTERM when it returns.
        if request_time >= deadline && !(is_stopped && request_time < command_deadline) {
            break;
        }
        tokio::time::sleep(NODE_POLL_INTERVAL).await;
    }
    if !is_stopped {
        return result;
    }
    let message =
        format!("{message}, and the node stopped without SIGTERM, so the command may not have finished");
    CommandResult::Failed { message, restart_deadline: None }
}

pub fn is_controller_outage(error: &ClientError) -> bool {
    error.is_transient() || error.get_kind() == Some(ErrorKind::Timeout)
}

/// Repeats the check until it passes, because a machine's other services may start after its node.
pub async fn run_check(mut command: Command, timeout: Duration) -> CommandResult {
    let deadline = Instant::now() + timeout;
    loop {
        let message = match wait_for_shell(spawn_shell(&mut command), deadline).await {
            Ok(Some((status, _))) if status.success() => return CommandResult::CheckPassed,
            Ok(Some((_, description))) => format!("the check ended with {description}"),
            Ok(None) => format!("the check had not passed after {}", humantime::format_duration(timeout)),
            Err(error) => format!("cannot run sh: {error}"),
        };
        if Instant::now() + CHECK_RETRY_INTERVAL >= deadline {
            return CommandResult::CheckFailed { message };
        }
        tokio::time::sleep(CHECK_RETRY_INTERVAL).await;
    }
}
