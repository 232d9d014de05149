//! The command tree and its dispatch.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};
use voldrain_transport::{LogFormat, initialize_logging};

use crate::context::Context;
use crate::output::{OutputFormat, write_stdout};
use crate::{
    certificate, cluster, delete, describe, drain, get, host, host_secret, node_maintenance, recover,
    replace, rollout, top, volume,
};

const OVERVIEW: &str = "\
Examples:
  voldrain demo
  voldrain cluster up --dir /tmp/lab --nodes 5 && export VOLDRAIN_CONFIG=/tmp/lab/config.toml
  voldrain create volume db-1 --size 1GiB
  voldrain drain node-0 --label kernel-patch --retire

Exit codes: 0 done, 1 error, 2 wrong usage, 3 not complete or not safe.";

/// Replicated block volumes whose nodes can be drained and rebooted without applications noticing
#[derive(Parser)]
#[command(name = "voldrain", version, after_help = OVERVIEW)]
pub struct CommandLine {
    #[command(subcommand)]
    command: Command,

    /// The client configuration [default: $VOLDRAIN_CONFIG, or else /etc/voldrain/client.toml]
    #[arg(long, global = true, value_name = "FILE", help_heading = "Global options")]
    config: Option<PathBuf>,

    /// The format of the result on stdout
    #[arg(short, long, global = true, value_enum, default_value_t, value_name = "FORMAT")]
    #[arg(help_heading = "Global options")]
    pub output: OutputFormat,

    /// The format of a daemon's log on stderr. VOLDRAIN_LOG sets its level
    #[arg(long, global = true, value_enum, default_value_t, value_name = "FORMAT")]
    #[arg(env = "VOLDRAIN_LOG_FORMAT", help_heading = "Global options")]
    log_format: LogFormat,
}

#[derive(Subcommand)]
enum Command {
    Demo(voldrain_bench::DemoArgs),
    #[command(flatten)]
    Client(ClientCommand),
    /// The controller daemon
    #[command(subcommand)]
    Controller(ControllerCommand),
    /// The storage node daemon
    #[command(subcommand)]
    Node(NodeCommand),
    /// Connect a Linux host to its volumes, and list their devices
    #[command(subcommand)]
    Host(host::HostCommand),
    /// Keep routes that lower TCP's retransmission timeout towards this machine's peers, before Linux 6.15
    #[command(after_help = "Example:\n  voldrain peer-routes --ports 4421,7401,7422")]
    PeerRoutes(voldrain_host_agent::PeerRoutesArgs),
    /// Create the certificate authority, and issue, revoke and rotate certificates
    #[command(subcommand)]
    Certificate(certificate::CertificateCommand),
    Bench(voldrain_bench::BenchArgs),
    CheckHistory(voldrain_bench::CheckHistoryArgs),
    /// Print a shell completion script
    #[command(after_help = "Example:\n  source <(voldrain completions bash)")]
    Completions {
        shell: clap_complete::Shell,
    },
}

#[derive(Subcommand)]
enum ControllerCommand {
    /// Run the daemon in the foreground until SIGTERM
    Run(Box<voldrain_controller::RunArgs>),
    /// Replace the control store by a backup, while no controller runs
    Restore(Box<crate::backup::RestoreArgs>),
    /// Mark a store that was rolled back together with its machines, before any controller starts on it
    MarkRestored(Box<voldrain_controller::RunArgs>),
}

#[derive(Subcommand)]
enum NodeCommand {
    /// Run the daemon in the foreground until SIGTERM
    Run(Box<voldrain_node::NodeArgs>),
}

/// The commands that run on this module's tokio runtime.
#[derive(Subcommand)]
enum ClientCommand {
    /// Summarize the cluster's health
    Status,
    /// List nodes, volumes, snapshots, backups, drains, events, hosts, orphans or controllers
    #[command(subcommand)]
    Get(get::GetCommand),
    /// Show one node or volume with its recent events
    #[command(subcommand)]
    Describe(describe::DescribeCommand),
    /// Show the busiest or slowest volumes or nodes, live
    #[command(subcommand)]
    Top(top::TopCommand),
    #[command(flatten)]
    Volume(volume::VolumeCommand),
    #[command(flatten)]
    Transfer(crate::transfer::TransferCommand),
    #[command(flatten)]
    Placement(crate::placement::PlacementCommand),
    /// Delete a volume, a snapshot, a backup, a host or an orphan replica, or remove a node
    #[command(subcommand)]
    Delete(delete::DeleteCommand),
    /// Accept another disk under a known node name, or declare a disk lost
    #[command(subcommand)]
    Replace(replace::ReplaceCommand),
    /// Back up a volume or the control store
    #[command(subcommand)]
    Backup(crate::backup::BackupCommand),
    /// Override a safety check after a disaster. Can lose data
    #[command(subcommand)]
    Recover(recover::RecoverCommand),
    #[command(flatten)]
    Drain(drain::DrainCommand),
    /// Drain, restart and uncordon nodes in waves
    #[command(subcommand)]
    Rollout(rollout::RolloutCommand),
    #[command(flatten)]
    NodeMaintenance(node_maintenance::NodeMaintenanceCommand),
    /// Manage the DH-HMAC-CHAP secrets with which hosts authenticate
    #[command(subcommand)]
    HostSecret(host_secret::HostSecretCommand),
    /// Run a local cluster in which every daemon is its own process
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
}

impl CommandLine {
    pub fn run(self) -> Result<ExitCode> {
        // A benchmark drains nodes, so only an explicit --config points it at an existing cluster.
        let invocation = voldrain_bench::Invocation {
            config: self.config.clone(),
            is_json: self.output == OutputFormat::Json,
        };
        let context = Context { config_flag: self.config, output: self.output };
        match self.command {
            Command::Client(command) => {
                let mut builder = tokio::runtime::Builder::new_current_thread();
                // Its host, and the decoding of a backup, get cores of their own.
                if matches!(command, ClientCommand::Transfer(_)) {
                    builder = tokio::runtime::Builder::new_multi_thread();
                    builder.worker_threads(crate::transfer::THREAD_COUNT);
                }
                let runtime = builder.enable_all().build()?;
                runtime.block_on(command.run(&context))?;
            }
            Command::Controller(ControllerCommand::Run(arguments)) => {
                initialize_logging(self.log_format);
                crate::ignore_hangup_signal()?;
                voldrain_controller::run(*arguments)?;
            }
            Command::Controller(ControllerCommand::Restore(arguments)) => arguments.run(&context)?,
            Command::Controller(ControllerCommand::MarkRestored(arguments)) => {
                voldrain_controller::mark_store_restored(*arguments)?;
                eprintln!("marked; start the controllers");
            }
            Command::Node(NodeCommand::Run(arguments)) => {
                initialize_logging(self.log_format);
                crate::ignore_hangup_signal()?;
                crate::start_memory_release()?;
                voldrain_node::run(*arguments)?;
            }
            Command::Demo(arguments) => return voldrain_bench::run_demo(arguments, &invocation),
            Command::Bench(arguments) => return voldrain_bench::run_bench(arguments, &invocation),
            Command::CheckHistory(arguments) => {
                return voldrain_bench::run_check_history(arguments, &invocation);
            }
            Command::Host(command) => {
                initialize_logging(self.log_format);
                command.run(&context)?;
            }
            Command::PeerRoutes(arguments) => {
                initialize_logging(self.log_format);
                crate::ignore_hangup_signal()?;
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                runtime.block_on(voldrain_host_agent::run_peer_routes(arguments))?;
            }
            Command::Certificate(command) => command.run(&context)?,
            Command::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Self::command(), "voldrain", &mut script);
                write_stdout(&String::from_utf8(script)?)?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

impl ClientCommand {
    async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Status => describe::describe_cluster(context).await,
            Self::Get(command) => command.run(context).await,
            Self::Describe(command) => command.run(context).await,
            Self::Top(command) => command.run(context).await,
            Self::Volume(command) => command.run(context).await,
            Self::Transfer(command) => command.run(context).await,
            Self::Placement(command) => command.run(context).await,
            Self::Delete(command) => command.run(context).await,
            Self::Replace(command) => command.run(context).await,
            Self::Backup(command) => command.run(context).await,
            Self::Recover(command) => command.run(context).await,
            Self::Drain(command) => command.run(context).await,
            Self::Rollout(command) => command.run(context).await,
            Self::NodeMaintenance(command) => command.run(context).await,
            Self::HostSecret(command) => command.run(context).await,
            Self::Cluster(command) => command.run(context).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn command_tree_has_no_conflicting_definitions() {
        CommandLine::command().debug_assert();
    }
}
