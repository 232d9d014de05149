//! `set owner`, `set quota` and the table of `get quotas`.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use serde_json::json;
use voldrain_api::{Client, Quota, QuotaRequest, SetVolumeRequest, Size, VolumeQuery};

use crate::context::{Context, parse_size};
use crate::output::{format_list, format_size};
use crate::tables::define_table;

/// Concurrent changes share store transactions.
const CONCURRENCY: usize = 128;

#[derive(clap::Subcommand)]
pub enum OwnershipCommand {
    /// Give volumes and their snapshots to an identity
    #[command(
        after_help = "Examples:\n  voldrain set owner volumes/billing db-1 db-2\n  voldrain set owner volumes/voldrain-csi --unowned --search pvc-"
    )]
    Owner {
        /// Such as volumes/billing
        #[arg(value_name = "IDENTITY")]
        owner: String,
        #[arg(value_name = "VOLUME", required_unless_present = "unowned")]
        volumes: Vec<String>,
        /// Every volume that has no owner, because it was created before release 0.5.0 or without TLS
        #[arg(long, conflicts_with = "volumes")]
        unowned: bool,
        /// With --unowned, only the volumes that have this text in their names
        #[arg(long, value_name = "TEXT", conflicts_with = "volumes")]
        search: Option<String>,
    },
    /// Replace the limits on an identity's volumes. An omitted limit is removed
    #[command(
        after_help = "Example:\n  voldrain set quota volumes/billing --max-volumes 200 --max-size 10TiB"
    )]
    Quota {
        /// Such as volumes/billing
        #[arg(value_name = "IDENTITY")]
        owner: String,
        #[arg(long, value_name = "COUNT")]
        max_volumes: Option<u64>,
        /// The most that the sizes and the snapshot spaces of its volumes may add up to
        #[arg(long, value_name = "SIZE", value_parser = parse_size)]
        max_size: Option<Size>,
    },
}

impl OwnershipCommand {
    pub async fn run(self, context: &Context, client: &Client) -> Result<()> {
        match self {
            Self::Owner { owner, mut volumes, unowned, search } => {
                if unowned {
                    let listed = client.list_volumes(&VolumeQuery { search, ..Default::default() }).await?;
                    let unowned = listed
                        .into_iter()
                        .filter(|volume| volume.owner.as_deref().is_none_or(|owner| owner == "local"));
                    volumes.extend(unowned.map(|volume| format!("{}={}", volume.name, volume.uuid)));
                }
                let request = &SetVolumeRequest { owner: Some(owner.clone()), ..Default::default() };
                let calls = futures::stream::iter(&volumes).map(|name| client.set_volume(name, request));
                let names: Vec<_> =
                    calls.buffered(CONCURRENCY).map_ok(|volume| volume.name).try_collect().await?;
                context.output.print(&json!({ "owner": owner, "volumes": names }), || {
                    format!("volumes given to {owner}: {}", names.len())
                })
            }
            Self::Quota { owner, max_volumes, max_size } => context
                .output
                .print_row(&client.set_quota(&QuotaRequest { owner, max_volumes, max_size }).await?),
        }
    }
}

define_table!(Quota, |quota| {
    "OWNER" => format_list(&quota.owner),
    "VOLUMES" => quota.volume_count,
    "MAX-VOLUMES" => format_list(quota.max_volumes.map(|count| count.to_string())),
    "SIZE" => format_size(quota.size_bytes),
    "SNAPSHOTS" => format_size(quota.snapshot_bytes),
    "MAX-SIZE" => format_list(quota.max_size_bytes.map(format_size)),
});
