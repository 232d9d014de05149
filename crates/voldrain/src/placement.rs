//! `move-replica`, `background` and `rebalance --replicas`.

use anyhow::{Result, ensure};
use voldrain_api::{BackgroundRequest, Capacity, Client, Condition, MoveReplicaRequest, RebalanceRequest};

use crate::Incomplete;
use crate::context::{Context, WaitOptions};
use crate::output::{format_boolean, format_fields, format_short_list, format_size, print_message};
use crate::tables::define_table;

#[derive(clap::Subcommand)]
pub enum PlacementCommand {
    /// Copy one replica of a volume to another node, and then delete the old one
    #[command(after_help = "Example:\n  voldrain move-replica db-1 --from node-2 --to node-7")]
    #[command(mut_arg("timeout", |timeout| timeout.default_value("1h")))]
    MoveReplica {
        volume: String,
        #[arg(long, value_name = "NODE")]
        from: String,
        /// [default: the emptiest node in a failure domain that the volume does not use]
        #[arg(long, value_name = "NODE")]
        to: Option<String>,
        #[command(flatten)]
        wait: WaitOptions,
    },
    /// Show, pause or resume failure-domain repair, replica balancing and scheduled verification
    Background {
        #[arg(value_enum, default_value = "status")]
        action: BackgroundAction,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum BackgroundAction {
    Status,
    /// Start no more work. Moves in progress finish
    Pause,
    Resume,
}

define_table!(Capacity, |row| {
    "SCOPE" => row.scope,
    "NAME" => if row.name.is_empty() { "-" } else { &row.name },
    "CAPACITY" => format_size(row.capacity_bytes),
    "USED" => format_size(row.used_bytes),
    "ALLOCATED" => format_size(row.allocated_bytes),
    "FREE" => format_size(row.free_bytes),
    "PLACEABLE" => format_size(row.placeable_bytes),
});

impl PlacementCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.create_client()?;
        match self {
            Self::MoveReplica { volume, from, to, wait } => {
                client.move_replica(&volume, &MoveReplicaRequest { from: from.clone(), to }).await?;
                wait_for_replica_change(&client, &wait, &volume).await?;
                let volume = client.get_volume(&volume).await?;
                ensure!(
                    wait.no_wait || volume.replicas.iter().all(|replica| replica.node != from),
                    Incomplete(format!(
                        "volume {} keeps a replica on {from}, because another replica failed or its growth \
                         needs that node",
                        volume.name
                    ))
                );
                context.output.print_row(&volume)
            }
            Self::Background { action } => {
                let state = match action {
                    BackgroundAction::Status => client.get_background().await?,
                    _ => {
                        client
                            .set_background(&BackgroundRequest { paused: action == BackgroundAction::Pause })
                            .await?
                    }
                };
                context.output.print(&state, || {
                    format_fields([
                        ("Paused", format_boolean(state.paused)),
                        ("Suspended", format_boolean(state.suspended)),
                        ("Balancing", format_boolean(state.balancing)),
                        ("Replica moves", state.replica_move_count.to_string()),
                        ("Volumes to repair", state.shared_domain_volume_count.to_string()),
                        ("Volumes to regroup", state.shared_group_volume_count.to_string()),
                        ("Verifications", state.verification_count.to_string()),
                    ])
                })
            }
        }
    }
}

pub async fn wait_for_replica_change(client: &Client, wait: &WaitOptions, volume: &str) -> Result<()> {
    let condition = Condition::ReplicaChangeEnded { volume: volume.to_owned() };
    wait.wait_until(client, condition, &format!("the replicas of volume {volume} to change")).await
}

pub async fn rebalance_replicas(
    context: &Context,
    client: &Client,
    wait: &WaitOptions,
    dry_run: bool,
) -> Result<()> {
    let plan = client.rebalance_replicas(&RebalanceRequest { dry_run }).await?;
    context.output.print(&plan, || {
        format!("planned replica moves: {}, of at most {}", plan.moves.len(), format_size(plan.total_bytes))
    })?;
    if !plan.nodes_without_space.is_empty() {
        let nodes = format_short_list(&plan.nodes_without_space);
        print_message(format!(
            "warning: these overcommitted nodes lack the free space for some replicas: {nodes}"
        ));
    }
    if !dry_run {
        wait.wait_until(client, Condition::ReplicasBalanced, "the replica moves to finish").await?;
    }
    Ok(())
}
