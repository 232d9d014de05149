//! `rollout`. Its durable state machine is the controller's.

use anyhow::{Result, bail, ensure};
use voldrain_api::{Rollout, RolloutAction, RolloutNodePhase, RolloutState};

use crate::Incomplete;
use crate::context::Context;
use crate::output::{
    format_fields, format_list, format_rows, format_section, format_short_section, format_time,
};
use crate::rollout_run::RunArgs;
use crate::tables::get_rollout_nodes;

const RUN_HELP: &str = "\
The command runs under `sh -c`, for all nodes of a wave at once. It must restart the node's daemon,
and may return before the node is back. A node that restarts is done, whatever the exit code.
A rerun repeats any other command that failed. It never repeats one
whose result is unknown: that node waits for its restart, or for `rollout retry` or `rollout skip`.

The commands and settings are stored with the rollout, and a rerun keeps the settings that it omits.
A rollout has one runner. A second is refused, and takes over if the first has died.

Exit codes: 0 complete, 1 a command failed or another runner is alive, 3 aborted, interrupted, the
window or a timeout ended, a check failed, stopped as unsafe, or nodes were left behind.

Examples:
  voldrain rollout run --label kernel-6.12 --wave-size 10 --exec 'ssh {node} sudo systemctl reboot' \\
    --check 'ssh {node} systemctl is-system-running' --canary --until 05:30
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
    /// Show who did what, each node's timeline, and what each volume felt
    Report(crate::rollout_report::ReportArgs),
    /// Start no further command, and release the nodes that wait for theirs. `rollout run` keeps waiting
    Pause(RolloutSelection),
    /// Continue a paused or failed rollout. Its commands need a running `rollout run`
    Resume(RolloutSelection),
    /// End a rollout and remove its label from all nodes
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
        context.output.print_row(&client.update_rollout(&selection.label, &action).await?)
    }
}

pub fn print_rollout(context: &Context, rollout: &Rollout) -> Result<()> {
    context.output.print(rollout, || {
        let window_end = rollout.runner.as_ref().and_then(|runner| runner.window_ends_at_ms);
        let fields = [
            ("Command", rollout.settings.command.clone()),
            ("Check", rollout.settings.check_command.clone()),
            ("Window ends", window_end.map(format_time)),
        ];
        format_rows(std::slice::from_ref(rollout))
            + &format!("\n{}", format_fields(fields.map(|(name, value)| (name, format_list(value)))))
            + &format_section("Nodes", &rollout.nodes)
            + &format_short_section("Blockers", &rollout.blockers)
            + &format_section("Held by", rollout.hold.as_ref().map_or(&[], |hold| &hold.volumes[..]))
    })
}

pub fn check_completion(rollout: &Rollout) -> Result<()> {
    let label = &rollout.label;
    match rollout.state {
        RolloutState::Completed => {
            let skipped_nodes: Vec<&str> = get_rollout_nodes(rollout, RolloutNodePhase::Skipped).collect();
            ensure!(
                skipped_nodes.is_empty(),
                Incomplete(format!(
                    "rollout {label} finished, but left behind {}",
                    format_list(skipped_nodes)
                ))
            );
            Ok(())
        }
        RolloutState::Failed if get_rollout_nodes(rollout, RolloutNodePhase::Failed).next().is_none() => {
            bail!(Incomplete(format!(
                "rollout {label} stopped: {}; run it again to resume it",
                format_list(&rollout.message)
            )))
        }
        RolloutState::Failed => bail!(
            "rollout {label} stopped because the command failed for {}: fix the cause and run it again to resume",
            format_list(get_rollout_nodes(rollout, RolloutNodePhase::Failed))
        ),
        state => bail!(Incomplete(format!("rollout {label} is {state}"))),
    }
}
