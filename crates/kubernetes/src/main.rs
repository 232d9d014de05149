//! The programs of the Helm chart: the CSI driver, the operator and their helpers. docs/kubernetes.md
//! describes what they do together.

mod controller_plugin;
mod credentials;
mod csi;
mod enrollment;
mod node_plugin;
mod operator;
mod storage_address;

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use tokio::signal::unix::{SignalKind, signal};
use voldrain_transport::{LogFormat, initialize_logging};

/// Run voldrain in Kubernetes. The Helm chart starts these commands
#[derive(Parser)]
#[command(version)]
enum Command {
    ControllerPlugin(controller_plugin::Args),
    NodePlugin(node_plugin::Args),
    Operator(operator::Args),
    Credentials(credentials::Args),
    RestartStoragePod(operator::RestartArgs),
    FindAddress(storage_address::Args),
    /// Fail while a volume is attached, as the hook before an uninstallation
    CheckUninstall(operator::Args),
    /// Wait for SIGTERM, as the container of a guard pod
    Guard,
}

async fn run_command(command: Command) -> Result<()> {
    match command {
        Command::ControllerPlugin(args) => controller_plugin::run(args).await,
        Command::NodePlugin(args) => node_plugin::run(args).await,
        Command::Operator(args) => operator::run(args).await,
        Command::Credentials(args) => credentials::run(args).await,
        Command::RestartStoragePod(args) => operator::restart_storage_pod(args).await,
        Command::FindAddress(args) => storage_address::print_address(&args),
        Command::CheckUninstall(args) => operator::check_uninstall(args).await,
        Command::Guard => std::future::pending().await,
    }
}

/// Every command continues from any point at its next start, so SIGTERM needs no clean-up. Process 1 of
/// a container ignores the signal unless it has a handler.
async fn run_until_termination(command: Command) -> Result<()> {
    let is_daemon = !matches!(command, Command::RestartStoragePod(_) | Command::CheckUninstall(_));
    let mut termination = signal(SignalKind::terminate())?;
    tokio::select! {
        result = run_command(command) => result,
        _ = termination.recv() => if is_daemon { Ok(()) } else { Err(anyhow::anyhow!("interrupted by SIGTERM")) },
    }
}

fn main() -> Result<ExitCode> {
    let command = Command::parse();
    initialize_logging(LogFormat::default());
    #[allow(deprecated, reason = "the provider of every other link")]
    rustls::crypto::ring::default_provider().install_default().expect("no provider is installed yet");
    // Each volume's mount can block a thread, and the host agent's Keep Alives must not queue behind those.
    let runtime = tokio::runtime::Builder::new_current_thread()
        .max_blocking_threads(2 * voldrain_nvme::server::MAX_NAMESPACE_COUNT)
        .enable_all()
        .build()?;
    let result = runtime.block_on(run_until_termination(command));
    // A blocking call on a volume without a path may never return.
    runtime.shutdown_background();
    result.map(|()| ExitCode::SUCCESS)
}
