//! `rebalance`, `evacuate` and `wait`.

use std::time::Duration;

use anyhow::Result;
use voldrain_api::{Condition, EvacuateRequest, RebalanceRequest, WaitResult};

use crate::context::{Context, WaitOptions, parse_duration};
use crate::drain::print_plan;

#[derive(clap::Subcommand)]
pub enum NodeMaintenanceCommand {
    /// Even out targets by switchovers alone, copying no data
    #[command(mut_arg("timeout", |timeout| timeout.default_value("1h")))]
    Rebalance {
        /// Show the plan and change nothing
        #[arg(long)]
        dry_run: bool,
        #[command(flatten)]
        wait: WaitOptions,
    },
    /// Rebuild all replicas of nodes elsewhere, online or not, so that the nodes can be removed
    #[command(after_help = "Example:\n  voldrain evacuate node-3 --timeout 6h")]
    #[command(mut_arg("timeout", |timeout| timeout.default_value("1h")))]
    Evacuate {
        #[arg(value_name = "NODE", required = true)]
        nodes: Vec<String>,
        /// End the evacuation. Replicas that have moved stay where they are
        #[arg(long)]
        cancel: bool,
        #[command(flatten)]
        wait: WaitOptions,
    },
    /// Wait until nodes are online and in sync or, without nodes, until every volume is healthy
    #[command(after_help = "Example:\n  voldrain wait node-0 node-1 --timeout 30m")]
    Wait {
        #[arg(value_name = "NODE")]
        nodes: Vec<String>,
        /// Exit with code 3 after this long
        #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = parse_duration)]
        timeout: Duration,
    },
}

impl NodeMaintenanceCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.create_client()?;
        match self {
            Self::Rebalance { dry_run, wait } => {
                let plan = client.rebalance(&RebalanceRequest { dry_run }).await?;
                if dry_run {
                    return print_plan(context, &plan);
                }
                wait.wait_until(&client, Condition::MovesFinished, "the moves to finish").await?;
                context.output.print(&plan, || format!("planned moves: {}", plan.moves.len()))
            }
            Self::Evacuate { nodes, cancel, wait } => {
                let mut states = client.evacuate(&EvacuateRequest { nodes: nodes.clone(), cancel }).await?;
                if !cancel {
                    wait.wait_until(&client, Condition::NodesEvacuated { nodes }, "the evacuation").await?;
                    for node in &mut states {
                        *node = client.get_node(&node.name).await?;
                    }
                }
                context.output.print_rows(&states)
            }
            Self::Wait { nodes, timeout } => {
                let (condition, goal, outcome) = if nodes.is_empty() {
                    (Condition::VolumesHealthy, "healthy volumes", "every volume is healthy")
                } else {
                    (Condition::NodesInSync { nodes }, "catch-up", "the nodes are online and in sync")
                };
                WaitOptions { no_wait: false, timeout }.wait_until(&client, condition, goal).await?;
                context
                    .output
                    .print(&WaitResult { satisfied: true, ..WaitResult::default() }, || outcome.to_owned())
            }
        }
    }
}
