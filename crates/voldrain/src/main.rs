//! The `voldrain` executable: both daemons and the operator's commands.
//!
//! Results go to stdout and everything else to stderr. The exit code is 0 for done, 1 for an error,
//! 2 for wrong usage and 3 for not complete or not safe.

mod backup;
mod backup_catalog;
mod certificate;
mod cluster;
mod command;
mod context;
mod delete;
mod describe;
mod disks;
mod drain;
mod failure;
mod fill;
mod get;
mod host;
mod host_secret;
mod manifest;
mod moves;
mod node_maintenance;
mod node_selection;
mod output;
mod ownership;
mod placement;
mod progress;
mod recover;
mod replace;
mod rollout;
mod rollout_claim;
mod rollout_commands;
mod rollout_report;
mod rollout_run;
mod rollout_runner;
mod rollout_status;
mod rollout_window;
mod shell_template;
mod tables;
mod top;
mod transfer;
mod verify;
mod volume;
mod volume_backups;

use std::process::ExitCode;

use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MEMORY_RELEASE_INTERVAL: std::time::Duration = std::time::Duration::from_secs(2);

/// An outcome with exit code 3: the operation is not complete, or not safe.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Incomplete(String);

fn main() -> ExitCode {
    let command_line = match command::CommandLine::try_parse() {
        Ok(command_line) => command_line,
        Err(error) => return failure::report_usage_error(&error),
    };
    raise_open_file_limit();
    let output = command_line.output;
    command_line.run().unwrap_or_else(|error| failure::report_error(&error, output))
}

/// mimalloc returns freed memory to the system only when more is freed, so without this a node would keep
/// the buffers of its last burst of large writes.
fn start_memory_release() -> std::io::Result<()> {
    let release_memory = || loop {
        std::thread::sleep(MEMORY_RELEASE_INTERVAL);
        mimalloc::collect(false);
    };
    std::thread::Builder::new().name("memory-release".to_owned()).spawn(release_memory).map(drop)
}

/// Keeps a daemon running after SIGHUP. It reloads its files by itself, and systemd would count the signal as a clean
/// exit and not restart it. The handler outlasts the runtime.
fn ignore_hangup_signal() -> std::io::Result<()> {
    use tokio::signal::unix::{SignalKind, signal};

    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    runtime.block_on(async { signal(SignalKind::hangup()).map(drop) })
}

/// The usual soft limit of 1,024 descriptors is below the connection count of a large cluster.
fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // Small clusters work under the existing limit, so a failure is not fatal.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}
