//! A black-box check of voldrain's promises. It uses only the executable, NVMe/TCP and the HTTP API.
//! The crate's README.md lists what it checks.

mod api;
mod cluster;
mod daemon;
mod disk;
mod faults;
mod features;
mod history;
mod interfaces;
mod load;
mod network;
mod nvme;
mod observe;
mod operator;
mod payload;
mod procedures;
mod recovery;
mod report;
mod scenario;
mod shell;
mod snapshot_contents;
mod snapshots;
mod soak;
mod volume;

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{ExitCode, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;

use crate::report::Report;
use crate::scenario::RunOptions;

/// Checks voldrain's promises under load and faults. Prints a JSON report, and exits with 1 if a
/// promise was violated.
#[derive(Parser)]
enum Command {
    /// Start clusters in private namespaces and inject faults. Needs root
    Run {
        #[command(flatten)]
        options: RunOptions,
        /// The number of concurrent clusters, with consecutive seeds. With 0, only the interfaces are checked
        #[arg(long, default_value_t = 4)]
        clusters: u64,
        /// Set for the process that runs one of the clusters, inside its namespaces
        #[arg(long, hide = true)]
        cluster_seed: Option<u64>,
        /// Set for the process that checks the interfaces, inside its namespaces
        #[arg(long, hide = true)]
        interfaces: bool,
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
    /// Stop a cluster of release 0.1.0 in the middle of a wave, upgrade it under load, and run two rollouts
    Upgrade(interfaces::UpgradeOptions),
    /// Check that the resources in the soak script's samples.tsv stay flat
    CheckSoak { samples_file: PathBuf },
}

fn get_interface_directory(options: &RunOptions) -> PathBuf {
    options.output_dir.join(format!("interfaces-{}", options.seed))
}

/// Runs each cluster as the first process of new namespaces, so its daemons, mounts and firewall
/// rules end with it and never affect the machine.
fn run_clusters(options: &RunOptions, cluster_count: u64) -> Result<Report> {
    ensure!(rustix::process::geteuid().is_root(), "`run` needs root to create namespaces and set group IDs");
    let mut children = Vec::new();
    let seeds = options.seed..options.seed + cluster_count;
    let clusters = seeds.map(|seed| (options.get_seed_directory(seed), format!("--cluster-seed={seed}")));
    let interfaces =
        options.procedures.is_empty().then(|| (get_interface_directory(options), "--interfaces".to_owned()));
    for (directory, flag) in clusters.chain(interfaces) {
        fs::create_dir_all(&options.output_dir)?;
        fs::create_dir(&directory).with_context(|| format!("cannot create {directory:?}"))?;
        let mut command = std::process::Command::new("unshare");
        command.args(["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]);
        command.arg(std::env::current_exe()?).args(std::env::args_os().skip(1));
        command.arg(flag);
        let log_file = directory.join("audit.log");
        command.stdout(Stdio::piped()).stderr(File::create(&log_file)?);
        children.push((directory, log_file, command.spawn().context("cannot run unshare")?));
    }
    let mut total = Report::default();
    for (directory, log_file, child) in children {
        let report = serde_json::from_slice(&child.wait_with_output()?.stdout).unwrap_or_else(|_| Report {
            violations: vec![format!("the check ended without a report: see {log_file:?}")],
            ..Report::default()
        });
        total.merge(report, &directory.file_name().unwrap_or_default().to_string_lossy());
    }
    Ok(total)
}

fn run_check(check: impl Future<Output = Result<()>>) -> Result<Report> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.spawn(report::record_scheduling_delays());
    if let Err(error) = tokio::task::LocalSet::new().block_on(&runtime, check) {
        report::add_violation("incomplete", format!("{error:#}"));
    }
    Ok(report::take_report())
}

fn main() -> Result<ExitCode> {
    let report = match Command::parse() {
        Command::Run { options, interfaces: true, .. } => {
            ensure!(std::process::id() == 1, "--interfaces changes mounts and addresses: omit it");
            run_check(interfaces::check_interfaces(&options.binary, &get_interface_directory(&options)))?
        }
        Command::Run { options, clusters, cluster_seed: None, .. } => run_clusters(&options, clusters)?,
        Command::Run { options, cluster_seed: Some(seed), .. } => {
            ensure!(std::process::id() == 1, "--cluster-seed changes mounts and firewall rules: omit it");
            run_check(scenario::check_local_cluster(&options, seed))?
        }
        Command::Observe { endpoints, tls_dir, seed, duration } => {
            run_check(observe::check_external_cluster(api::Api::new(endpoints, tls_dir), seed, duration))?
        }
        Command::Upgrade(options) => run_check(interfaces::check_upgrade(&options))?,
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
