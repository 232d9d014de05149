//! `recover`: the operator's overrides of the checks that protect data.

use anyhow::Result;
use voldrain_api::{RecoverRequest, RecoverStoreRequest};

use crate::context::{Context, WaitOptions};
use crate::volume::print_ready_volume;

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
        #[command(flatten)]
        wait: WaitOptions,
    },
    /// Tell the controller whether its store is a backup, if it cannot tell
    Store {
        /// It is a backup: make each volume wait until its members confirm its record
        #[arg(long)]
        accept_rollback: bool,
        /// It was only moved or copied: continue the volumes that wait for missing members
        #[arg(long, conflicts_with = "accept_rollback")]
        assume_current: bool,
    },
}

impl RecoverCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = &context.create_client()?;
        match self {
            Self::Volume { name, from_node, accept_data_loss, wait } => {
                client.recover_volume(&name, &RecoverRequest { from_node, accept_data_loss }).await?;
                print_ready_volume(context, client, &wait, &name).await
            }
            Self::Store { accept_rollback, assume_current } => {
                let summary =
                    client.recover_store(&RecoverStoreRequest { accept_rollback, assume_current }).await?;
                context.output.print(&summary, || format!("the store is at revision {}", summary.revision))
            }
        }
    }
}
