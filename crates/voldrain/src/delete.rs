//! `delete`: volumes and nodes.

use anyhow::Result;
use voldrain_api::{DeleteVolumeQuery, RemoveNodeQuery};

use crate::context::Context;

#[derive(clap::Subcommand)]
pub enum DeleteCommand {
    /// Delete a detached volume and all its data
    Volume {
        name: String,
        /// Also delete a volume that is attached. Its hosts get I/O errors
        #[arg(long)]
        force: bool,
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

impl DeleteCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let client = context.create_client()?;
        let (kind, deletion, name) = match self {
            Self::Volume { name, force } => {
                ("volume", client.delete_volume(&name, &DeleteVolumeQuery { force }).await?, name)
            }
            Self::Node { name, force } => {
                ("node", client.remove_node(&name, &RemoveNodeQuery { force }).await?, name)
            }
        };
        let outcome = if deletion.existed { "deleted" } else { "does not exist" };
        context.output.print(&deletion, || format!("{kind} {name:?} {outcome}"))
    }
}
