//! `rollout`. Its durable state machine is the controller's.

use anyhow::{Result, ensure};
use voldrain_api::RolloutAction;

use crate::Incomplete;
use crate::context::Context;
use crate::output::format_list;
use crate::rollout_run::RunArgs;
use crate::rollout_status::print_rollout;

const RUN_HELP: &str = "\
The command runs under `sh -c`, for all nodes of a wave at once. It must restart the node's daemon,
and may return before the node is back. It must exit with 0. ssh's 255 counts too, if the node then
stops and either returns with another kernel release or passes --check.
A rerun repeats a command that failed. It never repeats one whose result is unknown: that node waits
for `rollout retry` or `rollout release` or, with --check, for an orderly restart and its check.

The commands and settings are stored with the rollout, and a rerun keeps the settings that it omits.
A rollout has one runner. A second is refused, and takes over if the first has died.

Exit codes: 0 complete, 1 a command failed or another runner is alive, 3 aborted, interrupted, the
window or a timeout ended, a check failed, stopped as unsafe, or nodes were left behind.

Examples:
  voldrain rollout run --label kernel-6.12 --wave-size 10 --exec 'ssh {node} sudo systemctl reboot' \\
    --check 'ssh {node} uname -r | grep ^6.12' --canary --until 05:30
  voldrain rollout run --label restart --wave-size 2 \\
    --exec 'voldrain cluster stop --dir /tmp/lab {node} && voldrain cluster start --dir /tmp/lab {node}'";

#[derive(clap::Args)]
pub struct RolloutSelection {
    /// The rollout's label
    #[arg(long)]
    label: String,
}

#[derive(clap::Subcommand)]
pub enum RolloutCommand {
    /// Start or resume a rollout, and run a command for each node once its wave is retired
    #[command(after_help = RUN_HELP)]
    Run(Box<RunArgs>),
    /// List rollouts, or show the nodes and blockers of one
    Status {
        #[arg(long)]
        label: Option<String>,
    },
    /// Show who did what, each node's timeline, and the impact on each volume
    Report(crate::rollout_report::ReportArgs),
    /// Start no further command, and release the nodes that wait for theirs. `rollout run` keeps waiting
    Pause(RolloutSelection),
    /// Continue a paused or failed rollout. Its commands need a running `rollout run`
    Resume(RolloutSelection),
    /// End a rollout and remove its labels. Exits with 3 while a command may still stop a node, which stays retired
    Abort(RolloutSelection),
    /// Run a node's command again, after its runner was lost. Check first that it is not still running
    #[command(after_help = "Example:\n  voldrain rollout retry --label kernel-6.12 node-7")]
    Retry {
        #[command(flatten)]
        selection: RolloutSelection,
        node: String,
    },
    /// Return a node to service whose command was started. Check first that nothing is about to restart it
    Release {
        #[command(flatten)]
        selection: RolloutSelection,
        node: String,
    },
    /// End a hold of the health gate, by making the fleet's current health its baseline
    Accept(RolloutSelection),
    /// Leave a node behind. Exits with 3 if that is not safe
    Skip {
        #[command(flatten)]
        selection: RolloutSelection,
        node: String,
    },
}

impl RolloutCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.create_client()?;
        let (selection, action) = match self {
            Self::Run(args) => return args.run(context, client).await,
            Self::Status { label: None } => return context.output.print_rows(&client.list_rollouts().await?),
            Self::Status { label: Some(label) } => {
                return print_rollout(context, &client.get_rollout(&label).await?);
            }
            Self::Report(arguments) => return arguments.run(context, &client).await,
            Self::Pause(selection) => (selection, RolloutAction::Pause),
            Self::Resume(selection) => (selection, RolloutAction::Resume),
            Self::Abort(selection) => (selection, RolloutAction::Abort),
            Self::Retry { selection, node } => (selection, RolloutAction::Retry { node }),
            Self::Release { selection, node } => (selection, RolloutAction::Release { node }),
            Self::Accept(selection) => (selection, RolloutAction::Accept),
            Self::Skip { selection, node } => (selection, RolloutAction::Skip { node }),
        };
        let rollout = client.update_rollout(&selection.label, &action).await?;
        context.output.print_row(&rollout)?;
        ensure!(
            action != RolloutAction::Abort || rollout.state.is_finished(),
            Incomplete(format!(
                "rollout {} starts no further command, and {}",
                rollout.label,
                format_list(&rollout.message)
            ))
        );
        Ok(())
    }
}
