//! Checks of the command line, the HTTP API, the metrics and access control against their documentation.
//!
//! Each scenario has its own cluster from `voldrain cluster up`, and ends at its first failed expectation.

mod blockers;
mod cli;
mod examples;
mod histories;
mod hosts;
mod http;
mod local_cluster;
mod metrics;
mod recovery;
mod rollouts;
mod security;
mod upgrade;

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::StreamExt;
use futures::future::LocalBoxFuture;
use tokio::time::{Instant, timeout};

use self::local_cluster::{LocalCluster, ROOT_DIRECTORY};
pub use self::upgrade::{UpgradeOptions, check_upgrade};
use crate::report;
use crate::shell::run_command;

const LOG_DIRECTORY: &str = "/dev/shm/logs";
const CONCURRENT_SCENARIO_COUNT: usize = 4;
const SCENARIO_TIMEOUT: Duration = Duration::from_secs(180);
/// Added to the loopback interface, for the installation guide and for hosts that are not local.
const ADDRESSES: [&str; 3] = ["192.0.2.1", "192.0.2.2", "192.0.2.3"];

struct Scenario {
    name: &'static str,
    check: fn(&mut LocalCluster) -> LocalBoxFuture<'_, Result<()>>,
}

macro_rules! list_scenarios {
    ($($module:ident::$function:ident),* $(,)?) => {
        [$(Scenario { name: stringify!($function), check: |cluster| Box::pin($module::$function(cluster)) }),*]
    };
}

/// Must run in private mount and network namespaces. Copies the logs of failed scenarios to `log_directory`.
pub async fn check_interfaces(binary: &Path, log_directory: &Path) -> Result<()> {
    // A node's default capacity is the size of its file system, and the examples create 10 GiB.
    run_command(&["mount", "-t", "tmpfs", "-o", "size=64g", "tmpfs", ROOT_DIRECTORY]).await?;
    fs::copy(binary, Path::new(ROOT_DIRECTORY).join("voldrain"))
        .with_context(|| format!("cannot copy {binary:?}"))?;
    // `cluster up` reserves ports in /tmp, which must be private too, and may hide `log_directory`.
    fs::create_dir(LOG_DIRECTORY)?;
    run_command(&["mount", "--bind", &log_directory.to_string_lossy(), LOG_DIRECTORY]).await?;
    run_command(&["mount", "-t", "tmpfs", "tmpfs", "/tmp"]).await?;
    run_command(&["ip", "link", "set", "lo", "up"]).await?;
    for address in ADDRESSES {
        run_command(&["ip", "address", "add", address, "dev", "lo"]).await?;
    }
    // The slowest come first.
    let scenarios = list_scenarios![
        examples::check_installation_guide,
        blockers::check_silent_destination,
        histories::check_return_of_abandoned_disk,
        histories::check_recovery_beside_old_disks,
        histories::check_ephemeral_disks,
        security::check_roles,
        security::check_ca_rotation,
        security::check_certificate_renewal,
        blockers::check_host_blockers,
        blockers::check_placement_blockers,
        blockers::check_catch_up_blockers,
        blockers::check_volume_without_nodes,
        cli::check_exit_codes,
        cli::check_output_formats,
        cli::check_repeated_commands,
        cli::check_dry_runs,
        cli::check_windows_files,
        examples::check_readme,
        examples::check_runbook,
        examples::check_local_cluster_example,
        hosts::check_admission,
        hosts::check_authentication,
        hosts::check_secret_after_restore,
        hosts::check_second_machine,
        hosts::check_discovery,
        hosts::check_digests,
        http::check_refusals,
        http::check_limits,
        http::check_paging,
        http::check_waiting,
        http::check_watching,
        metrics::check_documented_metrics,
        metrics::check_user_text,
        recovery::check_forced_end_of_rollback_wait,
        rollouts::check_pause_and_abort,
        rollouts::check_failed_command,
        rollouts::check_completed_label,
        rollouts::check_late_node,
        security::check_node_identity,
        security::check_safe_defaults,
    ];
    let runs = futures::stream::iter(scenarios).map(run_scenario);
    runs.buffer_unordered(CONCURRENT_SCENARIO_COUNT).collect::<Vec<_>>().await.into_iter().collect()
}

async fn run_scenario(Scenario { name, check }: Scenario) -> Result<()> {
    let start = Instant::now();
    let directory = Path::new(ROOT_DIRECTORY).join(name);
    fs::create_dir(&directory)?;
    let mut cluster = LocalCluster::new(directory, ROOT_DIRECTORY.into());
    let result = timeout(SCENARIO_TIMEOUT, check(&mut cluster)).await.context("the scenario timed out");
    if let Err(error) = result.flatten() {
        report::add_violation("interface", format!("{name}: {error:#}"));
    }
    // The history checker reports a wrong read without ending the scenario.
    if report::has_violations() {
        let destination = Path::new(LOG_DIRECTORY).join(name);
        fs::create_dir(&destination)?;
        let mut copy =
            cluster.build_command(r#"find . -name '*log' -type f -exec cp --parents -t "$0" {} +"#);
        copy.arg(destination).status().await?;
    }
    report::log(format!("{name} ended after {:?}", start.elapsed()));
    report::add_count("interface_scenarios", 1);
    cluster.run("voldrain cluster down --dir cluster --remove").await.map(drop)
}
