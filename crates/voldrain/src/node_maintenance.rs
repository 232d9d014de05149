//! `rebalance`, `evacuate` and `wait`.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, bail};
use voldrain_api::{
    ApiError, Client, Condition, DiskAction, ErrorKind, EvacuateRequest, RebalanceRequest, WaitResult,
};

use crate::Incomplete;
use crate::context::{Context, WaitOptions, parse_duration};
use crate::disks::update_disk;
use crate::drain::print_plan;
use crate::moves::wait_for_rebalance;
use crate::output::print_message;

const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub enum NodeMaintenanceCommand {
    /// Even out targets by switchovers alone, copying no data. Exits with 3 if a planned move did not happen
    #[command(mut_arg("timeout", |timeout| timeout.default_value("1h")))]
    Rebalance {
        /// First even out allocation by moving replicas, which copies data in the background
        #[arg(long)]
        replicas: bool,
        /// Show the plan and change nothing
        #[arg(long)]
        dry_run: bool,
        #[command(flatten)]
        wait: WaitOptions,
    },
    /// Rebuild all replicas of nodes elsewhere, online or not, so that the nodes can be removed. NODE:PATH
    /// or NODE:data_dir names one disk instead
    #[command(
        after_help = "Example:\n  voldrain evacuate node-3 --timeout 6h\n  voldrain evacuate node-3:/mnt/b/voldrain"
    )]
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
            Self::Rebalance { replicas, dry_run, wait } => {
                if replicas {
                    crate::placement::rebalance_replicas(context, &client, &wait, dry_run).await?;
                    if dry_run || wait.no_wait {
                        return Ok(());
                    }
                }
                let plan = client.rebalance(&RebalanceRequest { dry_run }).await?;
                if dry_run {
                    return print_plan(context, &plan);
                }
                let result = wait_for_rebalance(&client, &wait, &plan.moves).await;
                if !replicas {
                    context.output.print(&plan, || format!("planned moves: {}", plan.moves.len()))?;
                }
                result
            }
            Self::Evacuate { nodes, cancel, wait }
                if nodes.iter().any(|name| voldrain_api::split_disk_name(name).is_some()) =>
            {
                let refuse = |message| ApiError::new(ErrorKind::InvalidArgument, message);
                let [name] = &nodes[..] else {
                    bail!(refuse("evacuate takes either nodes or one disk".to_owned()))
                };
                let action = if cancel { DiskAction::CancelEvacuation } else { DiskAction::Evacuate };
                update_disk(context, &name.parse().map_err(refuse)?, action, false, false, &wait).await
            }
            Self::Evacuate { nodes, cancel, wait } => {
                let mut states = client.evacuate(&EvacuateRequest { nodes: nodes.clone(), cancel }).await?;
                if !cancel {
                    let condition = Condition::NodesEvacuated { nodes: nodes.clone() };
                    tokio::select! {
                        biased;
                        result = wait.wait_until(&client, condition, "the evacuation") => result?,
                        name = wait_for_cancelled_evacuation(&client, &nodes) => {
                            bail!(Incomplete(format!("the evacuation of {name} was cancelled")))
                        }
                    }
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
                let wait = WaitOptions { no_wait: false, timeout };
                tokio::select! {
                    biased;
                    result = wait.wait_until(&client, condition, goal) => result?,
                    never = report_unreachable_leader(&client) => match never {},
                }
                context
                    .output
                    .print(&WaitResult { satisfied: true, ..WaitResult::default() }, || outcome.to_owned())
            }
        }
    }
}

/// Prints the cause if no leader answers, because a wait retries silently until its timeout.
async fn report_unreachable_leader(client: &Client) -> Infallible {
    if let Err(error) = client.get_cluster().await
        && error.is_transient()
    {
        print_message(format!("{error}; retrying until --timeout"));
    }
    std::future::pending().await
}

/// Returns the name of a node that still has replicas and is no longer being evacuated.
async fn wait_for_cancelled_evacuation(client: &Client, names: &[String]) -> String {
    loop {
        tokio::time::sleep(CANCELLATION_POLL_INTERVAL).await;
        // The wait for the evacuation itself reports an unreachable controller.
        let nodes = client.list_nodes(&Default::default()).await.unwrap_or_default();
        let mut cancelled = nodes.into_iter().filter(|node| !node.evacuating && node.replica_count > 0);
        if let Some(node) = cancelled.find(|node| names.contains(&node.name)) {
            return node.name;
        }
    }
}
