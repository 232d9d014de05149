//! `rollout`. Its durable state machine is the controller's.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::builder::{NonEmptyStringValueParser, Resettable};
use voldrain_api::{
    CLAIM_TIMEOUT_RANGE, Rollout, RolloutAction, RolloutNodePhase, RolloutRequest, RolloutState,
};

use crate::Incomplete;
use crate::context::{Context, parse_duration};
use crate::node_selection::NodeSelection;
use crate::output::{format_list, format_rows, format_section};
use crate::rollout_runner::RolloutRunner;
use crate::shell_template::ShellTemplate;
use crate::tables::get_rollout_nodes;

const RUN_HELP: &str = "\
The command runs under `sh -c`, for all nodes of a wave at once. It must restart the node's daemon,
and may return before the node is back. A node that restarts is done, whatever the exit code.
A rerun repeats any other command that failed. It never repeats one
whose result is unknown: that node waits for its restart, or for `rollout retry` or `rollout skip`.

A rollout has one runner. A second is refused, and takes over if the first has died.

Exit codes: 0 complete, 1 a command failed or another runner is alive, 3 aborted, interrupted, timed
out, stopped as unsafe, or nodes were left behind.

Examples:
  voldrain rollout run --label kernel-6.12 --wave-size 10 --exec 'ssh {node} sudo systemctl reboot'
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
    #[command(mut_arg("nodes", |nodes| nodes.required_unless_present(Resettable::Reset).help("[default: all nodes]")))]
    Run {
        /// Identifies the rollout, and is the drain label of its waves
        #[arg(long)]
        label: String,
        /// The most nodes that are down together
        #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
        wave_size: u32,
        /// The shell command. {node} and $VOLDRAIN_NODE stand for the node's name
        #[arg(long, value_name = "COMMAND", value_parser = NonEmptyStringValueParser::new())]
        exec: String,
        /// Leave a node behind, if that is safe, when it is not back this long after its command
        /// [default: wait for it]
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        late_node_timeout: Option<Duration>,
        /// Start no further command after this long, and exit with code 3 [default: no limit]
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        timeout: Option<Duration>,
        /// Kill a command's shell after this long, and exit with code 3. Also bounds the wait for a restart
        /// after exit code 255, which ssh returns when a reboot cuts it off
        #[arg(long, value_name = "DURATION", default_value = "30m", value_parser = parse_duration)]
        command_timeout: Duration,
        /// Another runner may take over after this one has been silent for this long
        #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_claim_timeout)]
        claim_timeout: Duration,
        #[command(flatten)]
        nodes: NodeSelection,
    },
    /// List rollouts, or show the nodes and blockers of one
    Status {
        #[arg(long)]
        label: Option<String>,
    },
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
            Self::Run {
                label,
                wave_size,
                exec,
                late_node_timeout,
                timeout,
                command_timeout,
                claim_timeout,
                nodes,
            } => {
                let late_node_timeout_ms = late_node_timeout.map(|timeout| timeout.as_millis() as u64);
                let nodes = nodes.resolve_names(&client).await?;
                let request = RolloutRequest { label, wave_size, nodes, late_node_timeout_ms, runner: None };
                let template = ShellTemplate::new(&exec);
                let mut runner = RolloutRunner::claim_rollout(
                    client,
                    template,
                    request,
                    claim_timeout,
                    timeout,
                    command_timeout,
                )
                .await?;
                let result = runner.run_until_stopped().await;
                print_rollout(context, runner.get_rollout())?;
                return result.and_then(|()| check_completion(runner.get_rollout()));
            }
            Self::Status { label: None } => return context.output.print_rows(&client.list_rollouts().await?),
            Self::Status { label: Some(label) } => {
                return print_rollout(context, &client.get_rollout(&label).await?);
            }
            Self::Pause(selection) => (selection, RolloutAction::Pause),
            Self::Resume(selection) => (selection, RolloutAction::Resume),
            Self::Abort(selection) => (selection, RolloutAction::Abort),
            Self::Retry { selection, node } => (selection, RolloutAction::Retry { node }),
            Self::Skip { selection, node } => (selection, RolloutAction::Skip { node }),
        };
        context.output.print_row(&client.update_rollout(&selection.label, &action).await?)
    }
}

fn parse_claim_timeout(text: &str) -> Result<Duration, String> {
    let timeout = parse_duration(text).ok().filter(|timeout| CLAIM_TIMEOUT_RANGE.contains(timeout));
    timeout.ok_or_else(|| "expected a duration from 1s to 1h".to_owned())
}

fn print_rollout(context: &Context, rollout: &Rollout) -> Result<()> {
    context.output.print(rollout, || {
        format_rows(std::slice::from_ref(rollout))
            + &format_section("Nodes", &rollout.nodes)
            + &format_section("Blockers", &rollout.blockers)
    })
}

fn check_completion(rollout: &Rollout) -> Result<()> {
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
