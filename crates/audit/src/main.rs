//! A black-box check of voldrain's promises. It uses only the executable, NVMe/TCP and the HTTP API.
//! docs/promises.md lists what it checks.

mod api;
mod catch_up;
mod cluster;
mod faults;
mod fencing;
mod history;
mod load;
mod maintenance;
mod network;
mod nvme;
mod operator;
mod payload;
mod report;
mod restore;
mod scenario;
mod shell;
mod soak;

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{ExitCode, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser, ValueEnum};

use crate::faults::Fault;
use crate::report::Report;

/// Checks voldrain's promises under load and faults. Prints a JSON report, and exits with 1 if a
/// promise was violated.
#[derive(Parser)]
enum Command {
    /// Start clusters in private namespaces and inject faults. Needs root
    Run {
        #[command(flatten)]
        options: RunOptions,
        /// The number of concurrent clusters, with consecutive seeds
        #[arg(long, default_value_t = 4)]
        clusters: u64,
    },
    /// Check an existing cluster while something else injects faults. Creates volumes and drains nodes
    Observe {
        /// The URL of each controller's API
        #[arg(long, required = true, value_delimiter = ',')]
        endpoints: Vec<String>,
        /// An admin identity: ca.crt, tls.crt and tls.key
        #[arg(long)]
        tls_dir: Option<PathBuf>,
        #[arg(long, default_value_t = 0)]
        seed: u64,
        /// The faults must end within this time
        #[arg(long, value_parser = humantime::parse_duration)]
        duration: Duration,
    },
    /// Check that the resources in the soak script's samples.tsv stay flat
    CheckSoak { samples_file: PathBuf },
    /// One cluster of `run`, inside its namespaces
    #[command(hide = true)]
    RunCluster(RunOptions),
}

#[derive(Args)]
struct RunOptions {
    /// The voldrain executable, outside /dev/shm
    binary: PathBuf,
    /// Receives the logs of each seed. Must be outside /dev/shm
    #[arg(long)]
    output_dir: PathBuf,
    /// An even seed uses etcd and three controllers, an odd one the embedded store
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The faults to draw from [default: all]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
}

/// Runs each cluster as the first process of new namespaces, so its daemons, mounts and firewall
/// rules end with it and never affect the machine.
fn run_clusters(options: &RunOptions, cluster_count: u64) -> Result<Report> {
    ensure!(rustix::process::geteuid().is_root(), "`run` needs root to create namespaces and set group IDs");
    let mut children = Vec::new();
    for seed in options.seed..options.seed + cluster_count {
        let directory = options.output_dir.join(format!("seed-{seed}"));
        fs::create_dir_all(&options.output_dir)?;
        fs::create_dir(&directory).with_context(|| format!("cannot create {directory:?}"))?;
        let mut command = std::process::Command::new("unshare");
        command.args(["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]);
        command
            .arg(std::env::current_exe()?)
            .arg("run-cluster")
            .arg(&options.binary)
            .arg("--output-dir")
            .arg(&directory);
        command.arg(format!("--seed={seed}")).arg(format!("--duration={}ms", options.duration.as_millis()));
        for fault in options.faults.iter().filter_map(Fault::to_possible_value) {
            command.args(["--faults", fault.get_name()]);
        }
        let log_file = directory.join("audit.log");
        command.stdout(Stdio::piped()).stderr(File::create(&log_file)?);
        children.push((seed, log_file, command.spawn().context("cannot run unshare")?));
    }
    let mut total = Report::default();
    for (seed, log_file, child) in children {
        let report = serde_json::from_slice(&child.wait_with_output()?.stdout).unwrap_or_else(|_| Report {
            violations: vec![format!("the check ended without a report: see {log_file:?}")],
            ..Report::default()
        });
        total.merge(report, seed);
    }
    Ok(total)
}

fn run_check(check: impl Future<Output = Result<()>>) -> Result<Report> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    if let Err(error) = tokio::task::LocalSet::new().block_on(&runtime, check) {
        report::add_violation("incomplete", format!("{error:#}"));
    }
    Ok(report::take_report())
}

fn main() -> Result<ExitCode> {
    let report = match Command::parse() {
        Command::Run { options, clusters } => run_clusters(&options, clusters)?,
        Command::RunCluster(RunOptions { binary, output_dir, seed, duration, faults }) => {
            ensure!(std::process::id() == 1, "`run-cluster` changes mounts and firewall rules: use `run`");
            let faults = if faults.is_empty() { Fault::value_variants() } else { &faults };
            run_check(scenario::check_local_cluster(&binary, &output_dir, seed, duration, faults))?
        }
        Command::Observe { endpoints, tls_dir, seed, duration } => {
            run_check(scenario::check_external_cluster(api::Api::new(endpoints, tls_dir), seed, duration))?
        }
        Command::CheckSoak { samples_file } => {
            soak::check_samples(
                &fs::read_to_string(&samples_file)
                    .with_context(|| format!("cannot read {samples_file:?}"))?,
            )?;
            report::take_report()
        }
    };
    println!("{}", serde_json::to_string_pretty(&report)?);
    Ok(if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
