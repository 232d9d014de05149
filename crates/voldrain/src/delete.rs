//! `delete`: volumes, snapshots, hosts, their conflicts, orphans and nodes.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use voldrain_api::{
    Client, Condition, DeleteHostQuery, DeleteOrphanQuery, DeleteVolumeQuery, ErrorKind, Host, HostQuery,
    RemoveNodeQuery,
};

use crate::context::{Context, WaitOptions};
use crate::disks::{DiskName, update_disk};

/// Concurrent deletions share store transactions.
const DELETE_CONCURRENCY: usize = 64;

#[derive(clap::Subcommand)]
pub enum DeleteCommand {
    /// Delete a detached volume and all its data
    Volume {
        name: String,
        /// Also delete a volume that has snapshots, or is attached. Its hosts get I/O errors
        #[arg(long)]
        force: bool,
        /// Free its name, but keep its data as deleted-UUID until its last snapshot is deleted
        #[arg(long, conflicts_with = "force")]
        keep_snapshots: bool,
        #[command(flatten)]
        wait: WaitOptions,
    },
    /// Delete a snapshot. Its space is freed in the background
    #[command(after_help = "Example:\n  voldrain delete snapshot db-1@before-migration")]
    Snapshot {
        #[arg(value_name = "VOLUME@NAME", value_parser = parse_snapshot_reference)]
        name: String,
    },
    /// Delete a backup from its repository, and the data that no other backup needs
    Backup {
        /// As `get backups` prints it
        id: voldrain_types::BackupId,
    },
    /// Delete the record of a host that has no volume. Its next attach gets a new subsystem NQN
    #[command(after_help = "Examples:\n  voldrain delete host NQN\n  voldrain delete host --unused")]
    Host {
        #[arg(required_unless_present = "unused")]
        nqn: Option<String>,
        /// Also delete a host that has a secret
        #[arg(long)]
        force: bool,
        /// Delete every host that has neither a volume nor a secret
        #[arg(long, conflicts_with_all = ["nqn", "force"])]
        unused: bool,
    },
    /// Let a host connect again after a conflict of identical clones. Only one of them may still be able to run
    Conflict { nqn: String },
    /// Delete a replica that no volume record names, and free its space
    #[command(after_help = "Example:\n  voldrain get orphans\n  voldrain delete orphan node-3:17")]
    Orphan {
        #[arg(value_name = "NODE:REPLICA_ID")]
        name: String,
        /// Also delete an orphan whose volume exists and is not healthy
        #[arg(long)]
        force: bool,
    },
    /// Give up one of a node's `disks`. The node closes it without erasing it, and its replicas are rebuilt
    #[command(
        after_help = "Example:\n  voldrain evacuate node-3:/mnt/b/voldrain\n  voldrain delete disk node-3:/mnt/b/voldrain"
    )]
    Disk {
        #[arg(value_name = "NODE:PATH")]
        name: DiskName,
        /// Proceed although the disk may hold the only current copy of some volume
        #[arg(long)]
        accept_data_loss: bool,
        /// Confirm that the absent node does not run. If it is only cut off, it could acknowledge writes that are lost
        #[arg(long, requires = "accept_data_loss")]
        powered_off: bool,
    },
    /// Forget a node that has been evacuated and stopped
    #[command(
        after_help = "Example:\n  voldrain evacuate node-3\n  ssh node-3 systemctl disable --now voldrain-node\n  voldrain delete node node-3"
    )]
    Node {
        name: String,
        /// Also forget the stale replicas of a node whose disk is lost. They are rebuilt elsewhere
        #[arg(long)]
        force: bool,
    },
}

fn parse_snapshot_reference(text: &str) -> Result<String, String> {
    voldrain_api::split_snapshot_reference(text).map(|_| text.to_owned())
}

impl DeleteCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        if let Self::Backup { id } = &self {
            let deletion = crate::backup_catalog::delete_backup(context, id).await?;
            return print_deletion(context, "backup", &id.to_string(), deletion);
        }
        let client = context.create_client()?;
        let (kind, deletion, name) = match self {
            Self::Backup { .. } => unreachable!("it has returned"),
            Self::Volume { name, force, keep_snapshots, wait } => {
                let mut deletion =
                    client.delete_volume(&name, &DeleteVolumeQuery { force, keep_snapshots }).await?;
                if deletion.is_fence_pending {
                    let condition = Condition::VolumeDeleted { volume: name.clone() };
                    wait.wait_until(&client, condition, "the volume's nodes to stop serving it").await?;
                    deletion.is_fence_pending = wait.no_wait;
                }
                ("volume", deletion, name)
            }
            Self::Snapshot { name } => ("snapshot", client.delete_snapshot(&name).await?, name),
            Self::Host { nqn: Some(nqn), force, .. } => {
                ("host", client.delete_host(&nqn, &DeleteHostQuery { force }).await?, nqn)
            }
            Self::Host { nqn: None, .. } => return delete_unused_hosts(context, &client).await,
            Self::Conflict { nqn } => ("conflict", client.delete_host_conflict(&nqn).await?, nqn),
            Self::Orphan { name, force } => {
                ("orphan", client.delete_orphan(&name, &DeleteOrphanQuery { force }).await?, name)
            }
            Self::Disk { name, accept_data_loss, powered_off } => {
                let wait = WaitOptions { no_wait: true, timeout: Default::default() };
                return update_disk(
                    context,
                    &name,
                    voldrain_api::DiskAction::Delete,
                    accept_data_loss,
                    powered_off,
                    &wait,
                )
                .await;
            }
            Self::Node { name, force } => {
                ("node", client.remove_node(&name, &RemoveNodeQuery { force }).await?, name)
            }
        };
        print_deletion(context, kind, &name, deletion)
    }
}

fn print_deletion(context: &Context, kind: &str, name: &str, deletion: voldrain_api::Deletion) -> Result<()> {
    let outcome = if deletion.existed { "deleted" } else { "does not exist" };
    context.output.print(&deletion, || format!("{kind} {name:?} {outcome}"))
}

async fn delete_unused_hosts(context: &Context, client: &Client) -> Result<()> {
    let mut hosts = client.list_hosts(&HostQuery::default()).await?;
    hosts.retain(|host| host.volume_count == 0 && !host.has_secret);
    let delete_host =
        async |host: Host| match client.delete_host(&host.host_nqn, &DeleteHostQuery::default()).await {
            // It got a volume or a secret after the listing.
            Err(error) if error.get_kind() == Some(ErrorKind::Unsafe) => Ok(None),
            result => result.map(|_| Some(host.host_nqn)),
        };
    let results: Vec<_> =
        futures::stream::iter(hosts).map(delete_host).buffered(DELETE_CONCURRENCY).try_collect().await?;
    let nqns = Vec::from_iter(results.into_iter().flatten());
    context.output.print(&nqns, || format!("{} unused hosts deleted", nqns.len()))
}
