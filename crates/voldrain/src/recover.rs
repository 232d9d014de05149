//! `recover`: the operator's overrides of the checks that protect data.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use voldrain_api::{Client, ClusterSummary, RecoverRequest, RecoverStoreRequest};

use crate::Incomplete;
use crate::context::{Context, WaitOptions, parse_duration};
use crate::volume::print_ready_volume;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Subcommand)]
pub enum RecoverCommand {
    /// Continue an unavailable volume with the writes that its reachable replicas hold
    #[command(after_help = "Example:\n  voldrain recover volume db-1 --from-node node-2 --accept-data-loss")]
    Volume {
        name: String,
        /// The node whose replica collects the writes of the others
        #[arg(long, value_name = "NODE")]
        from_node: String,
        /// Confirm that acknowledged writes which no reachable replica holds are lost
        #[arg(long)]
        accept_data_loss: bool,
        /// Confirm that these absent nodes do not run. A node that is only cut off could acknowledge writes that are lost
        #[arg(long, value_name = "NODE,...", value_delimiter = ',')]
        powered_off: Vec<String>,
        /// Also merge the replicas that may belong to an abandoned history, which can bring back lost writes
        #[arg(long)]
        accept_unproven_replicas: bool,
        #[command(flatten)]
        wait: WaitOptions,
    },
    /// Tell the controller whether its store is a backup, if it cannot tell, or rebuild a lost store
    Store {
        /// It is a backup: make each volume wait until its members confirm its record
        #[arg(long)]
        accept_rollback: bool,
        /// It was only moved or copied: continue the volumes that wait for missing members
        #[arg(long, conflicts_with = "accept_rollback")]
        assume_current: bool,
        /// It is lost and now empty: rebuild it from the nodes, and name those that are absent
        #[arg(long, conflicts_with_all = ["accept_rollback", "assume_current"])]
        from_nodes: bool,
        /// Exit with code 3 if a node is still absent after this long. The rebuild itself continues
        #[arg(long, value_name = "DURATION", default_value = "20s", value_parser = parse_duration)]
        timeout: Duration,
    },
}

impl RecoverCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = &context.create_client()?;
        match self {
            Self::Volume {
                name,
                from_node,
                accept_data_loss,
                powered_off,
                accept_unproven_replicas,
                wait,
            } => {
                let request = RecoverRequest {
                    from_node,
                    accept_data_loss,
                    powered_off_nodes: powered_off,
                    accept_unproven_replicas,
                };
                client.recover_volume(&name, &request).await?;
                print_ready_volume(context, client, &wait, &name).await
            }
            Self::Store { accept_rollback, assume_current, from_nodes, timeout } => {
                let request = RecoverStoreRequest { accept_rollback, assume_current, from_nodes };
                if from_nodes {
                    return rebuild_store(context, client, &request, timeout).await;
                }
                let summary = client.recover_store(&request).await?;
                context.output.print(&summary, || format!("the store is at revision {}", summary.revision))
            }
        }
    }
}

/// Repeats `request`, which is idempotent, until every node has reported.
async fn rebuild_store(
    context: &Context,
    client: &Client,
    request: &RecoverStoreRequest,
    timeout: Duration,
) -> Result<()> {
    let deadline = Instant::now() + timeout;
    let is_complete = |summary: &ClusterSummary| {
        summary.node_count > 0 && summary.unreported_nodes.is_empty() && summary.store_rollback.is_none()
    };
    let summary = loop {
        let is_last_attempt = Instant::now() >= deadline;
        match client.recover_store(request).await {
            Ok(summary) if is_last_attempt || is_complete(&summary) => break summary,
            Err(error) if is_last_attempt || !error.is_transient() => return Err(error.into()),
            _ => tokio::time::sleep(POLL_INTERVAL).await,
        }
    };
    let ClusterSummary { cluster_id, node_count, host_count, volumes, .. } = &summary;
    context.output.print(&summary, || {
        format!(
            "the store of cluster {cluster_id} has {node_count} nodes, {} volumes and {host_count} hosts",
            volumes.total
        )
    })?;
    match &summary.store_rollback {
        _ if !summary.unreported_nodes.is_empty() => bail!(Incomplete(format!(
            "these nodes are absent, and may know further records: {}; start each, or run `voldrain replace \
             node --accept-data-loss --powered-off` for a disk that is lost",
            summary.unreported_nodes.join(", ")
        ))),
        Some(description) => bail!(Incomplete(description.clone())),
        None => Ok(()),
    }
}
