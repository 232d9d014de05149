//! `status` and `describe`.

use anyhow::Result;
use serde_json::json;
use voldrain_api::{ClientError, Distribution, EventQuery};

use crate::context::Context;
use crate::output::{format_boolean, format_fields, format_list, format_section, format_size, format_time};
use crate::top::describe_latency;

const RECENT_EVENT_COUNT: usize = 10;

#[derive(clap::Subcommand)]
pub enum DescribeCommand {
    /// A node, its drain and what blocks it
    #[command(after_help = "Example:\n  voldrain describe node node-3")]
    Node { name: String },
    /// A volume, its replicas, its attachments, its latency, and why it is slow
    #[command(after_help = "Example:\n  voldrain describe volume db-1")]
    Volume { name: String },
}

impl DescribeCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Node { name } => describe_node(context, name).await,
            Self::Volume { name } => describe_volume(context, name).await,
        }
    }
}

async fn describe_node(context: &Context, name: String) -> Result<()> {
    let client = context.create_client()?;
    let node = client.get_node(&name).await?;
    let drain = client.get_drains(std::slice::from_ref(&name)).await?.pop();
    let query = EventQuery { node: Some(name), last: Some(RECENT_EVENT_COUNT), ..EventQuery::default() };
    let events = client.list_events(&query).await?;
    context.output.print(&json!({ "node": node, "drain": drain, "events": events }), || {
        let disks = Vec::from_iter(
            node.disks.iter().map(|disk| format!("{} (generation {})", disk.id, disk.generation)),
        );
        let state = crate::tables::format_node_state(&node);
        let refusals = Vec::from_iter(node.refused_disks.into_iter().map(|refused| refused.message));
        let allocation =
            format!("{} of {}", format_size(node.allocated_bytes), format_size(node.capacity_bytes));
        format_fields([
            ("Name", node.name),
            ("Online", format_boolean(node.online)),
            ("State", state),
            ("Condition", format_list(node.degradation.iter().chain(&node.shedding))),
            ("Cordon labels", format_list(&node.cordon_labels)),
            ("Drain labels", format_list(&node.drain_labels)),
            ("Retire labels", format_list(&node.retire_labels)),
            ("Evacuating", format_boolean(node.evacuating)),
            ("Failure domain", node.failure_domain),
            ("Upgrade group", format_list(node.upgrade_group.map(|group| group.to_string()))),
            ("Targets", format!("{} ({} IOPS)", node.target_count, node.load_iops)),
            ("Replicas", format!("{} ({} out of sync)", node.replica_count, node.out_of_sync_replica_count)),
            ("Allocated", allocation),
            ("Disks", format_list(&disks)),
            ("Refused", format_list(&refusals)),
            ("Orphans", node.orphan_count.to_string()),
            ("Catch-up received", format_size(node.catch_up_bytes)),
            ("Replication endpoint", node.replication_endpoint),
            ("NVMe endpoint", node.nvme_endpoint),
            ("Version", node.software_version),
            ("Certificate expires", format_list(node.certificate_expires_at_ms.map(format_time))),
        ]) + &format_section("Labels", &node.labels)
            + &format_section("Blockers", &drain.map(|drain| drain.blockers).unwrap_or_default())
            + &format_section("Events", &events)
    })
}

async fn describe_volume(context: &Context, name: String) -> Result<()> {
    let client = context.create_client()?;
    let volume = client.get_volume(&name).await?;
    let activity = client.get_volume_activity(&name).await?;
    let query = EventQuery { volume: Some(name), last: Some(RECENT_EVENT_COUNT), ..EventQuery::default() };
    let mut events = client.list_events(&query).await?;
    // The events up to a deletion are those of an earlier volume with this name.
    events.drain(..events.iter().rposition(|event| event.kind == "delete").map_or(0, |index| index + 1));
    context.output.print(&json!({ "volume": volume, "activity": activity, "events": events }), || {
        let fields = [
            ("Name", volume.name),
            ("UUID", volume.uuid.to_string()),
            ("Owner", format_list(&volume.owner)),
            ("Claim", format_list(&volume.claim)),
            (
                "Size",
                format!("{} in {}-byte blocks", format_size(volume.size_bytes), volume.logical_block_size),
            ),
            ("Used", format_list(activity.used_bytes.map(format_size))),
            ("Health", volume.health.to_string()),
            ("Target", format!("{} in epoch {}", volume.target_node, volume.epoch)),
            ("Replica count", volume.replica_count.to_string()),
            ("Shared", format_boolean(volume.shared)),
            ("Demotion", format_boolean(volume.demotion)),
            ("IOPS limit", volume.max_iops.map_or("none".to_owned(), |limit| limit.to_string())),
            (
                "Bandwidth limit",
                volume.max_bandwidth.map_or("none".to_owned(), |limit| format!("{}/s", format_size(limit))),
            ),
            ("Source", volume.source.map_or("none".to_owned(), |source| source.to_string())),
            (
                "Snapshot space",
                format!(
                    "{}, {} reserved",
                    format_size(volume.snapshot_space_bytes),
                    format_size(volume.snapshot_reserved_bytes)
                ),
            ),
            ("Minimum copies", volume.min_copies.to_string()),
            ("Load", format!("{} IOPS", volume.load_iops)),
            ("Latency", describe_latency(&activity.requests)),
        ];
        let slowness = activity.slowness.map(|slowness| ("Slow", slowness.message));
        let lag = volume.lag.map(|lag| ("May lag", lag.nodes.join(", ")));
        let moving_to = volume.moving_to.map(|node| ("Moving to", node));
        let message = volume.message.map(|message| ("Message", message));
        let protection = volume.protection.iter().flat_map(crate::volume_backups::describe_protection);
        format_fields(
            fields.into_iter().chain(protection).chain(slowness).chain(lag).chain(moving_to).chain(message),
        ) + &format_section("Replicas", &volume.replicas)
            + &format_section("Replica latency", &activity.replicas)
            + &format_section("Long waits", &activity.long_waits)
            + &format_section("Attachments", &volume.attachments)
            + &format_section("Events", &events)
    })
}

pub async fn describe_cluster(context: &Context) -> Result<()> {
    let client = context.create_client()?;
    let (summary, controllers) = tokio::join!(client.get_cluster(), client.get_statuses());
    let mut summary = summary?;
    // The leader knows neither the standbys' certificates nor this client's.
    summary.add_warnings(controllers.into_iter().flat_map(|(endpoint, status)| match status {
        Ok(status) => status.warnings,
        Err(ClientError::Unreachable(cause)) => {
            vec![format!("cannot reach the controller at {endpoint}: {cause}")]
        }
        Err(error) => vec![format!("cannot read the status of the controller at {endpoint}: {error}")],
    }));
    summary.add_warnings(client.list_certificate_warnings());
    context.output.print(&summary, || {
        let counts = summary.volumes;
        let volumes = format!(
            "{} ({} healthy, {} degraded, {} unavailable, {} creating)",
            counts.total, counts.healthy, counts.degraded, counts.unavailable, counts.creating
        );
        let fields = [
            ("Cluster", summary.cluster_id.to_string()),
            ("Leader", format!("{} (version {})", summary.leader, summary.software_version)),
            ("Nodes", format!("{} ({} online)", summary.node_count, summary.online_node_count)),
            ("Volumes", volumes),
            ("Hosts", summary.host_count.to_string()),
            ("Replicas out of sync", summary.out_of_sync_replica_count.to_string()),
            ("Pending moves", summary.pending_move_count.to_string()),
            ("Blockers", summary.blocker_count.to_string()),
            ("Switchover pauses", format_distribution(&summary.switchover_pauses)),
            ("Failover pauses", format_distribution(&summary.failover_pauses)),
            ("Store transactions", format_distribution(&summary.store_latency)),
        ];
        let warnings = summary.store_rollback.iter().chain(&summary.warnings);
        format_fields(fields.into_iter().chain(warnings.map(|warning| ("Warning", warning.clone()))))
    })
}

pub fn format_distribution(distribution: &Distribution) -> String {
    if distribution.count == 0 {
        return "0".to_owned();
    }
    let [p50_ms, p99_ms, max_ms] =
        [distribution.p50_us, distribution.p99_us, distribution.max_us].map(|time_us| time_us as f64 / 1e3);
    format!("{} (p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms, max {max_ms:.1} ms)", distribution.count)
}
