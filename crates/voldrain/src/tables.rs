//! The columns of each listing.

use voldrain_api::{
    Attachment, Blocker, DestinationLoad, Drain, Event, Host, Node, PlannedMove, Replica, Role, Rollout,
    RolloutNode, RolloutNodePhase, Verification, Volume,
};
use voldrain_cluster::DaemonStatus;
use voldrain_types::control::Endpoint;

use crate::output::{format_boolean, format_list, format_size, format_time};

/// Implements `TableRow` from pairs of a column title and an expression that has a `to_string`.
macro_rules! define_table {
    ($row_type:ty, |$row:ident| { $($title:literal => $cell:expr,)* }) => {
        impl $crate::output::TableRow for $row_type {
            const HEADER: &[&str] = &[$($title),*];

            fn format_cells(&self) -> Vec<String> {
                let $row = self;
                vec![$($cell.to_string()),*]
            }
        }
    };
}
pub(crate) use define_table;

pub(crate) fn format_node_state(node: &Node) -> String {
    match node.disk_fault {
        Some(fault) => format!("{},disk-{fault}", node.state),
        None if node.degradation.is_some() => format!("{},degraded", node.state),
        None if node.shedding.is_some() => format!("{},shedding", node.state),
        None => node.state.to_string(),
    }
}

define_table!(Node, |node| {
    "NAME" => node.name,
    "ONLINE" => format_boolean(node.online),
    "STATE" => format_node_state(node),
    "DOMAIN" => node.failure_domain,
    "TARGETS" => node.target_count,
    "REPLICAS" => node.replica_count,
    "OUT-OF-SYNC" => node.out_of_sync_replica_count,
    "CORDON-LABELS" => format_list(&node.cordon_labels),
    "DRAIN-LABELS" => format_list(&node.drain_labels),
});

fn format_replica(volume: &Volume, replica: &Replica) -> String {
    let state = match (volume.lag.as_ref().filter(|lag| lag.nodes.contains(&replica.node)), replica.role) {
        (Some(lag), _) if lag.nodes.len() > 1 => "unknown".to_owned(),
        (Some(lag), _) => lag.age_ms.map_or("lagging".to_owned(), |age_ms| format!("lagging:{age_ms}ms")),
        (None, Role::InSync) => return replica.node.clone(),
        (None, role) => format_role(role).to_string(),
    };
    format!("{}({state})", replica.node)
}

define_table!(Volume, |volume| {
    "NAME" => volume.name,
    "SIZE" => format_size(volume.size_bytes),
    "HEALTH" => volume.health,
    "TARGET" => volume.target_node,
    "EPOCH" => volume.epoch,
    "REPLICAS" => format_list(volume.replicas.iter().map(|replica| format_replica(volume, replica))),
    "HOSTS" => volume.attachments.len(),
});

define_table!(voldrain_api::Snapshot, |snapshot| {
    "VOLUME" => snapshot.volume,
    "NAME" => snapshot.name,
    "CREATED" => format_time(snapshot.created_at_ms),
    "SIZE" => format_size(snapshot.size_bytes),
    "USED" => format_size(snapshot.used_bytes),
});

define_table!(Replica, |replica| {
    "NODE" => replica.node,
    "ROLE" => format_role(replica.role),
    "CONTENT" => if replica.is_delta { "delta" } else { "full" },
});

define_table!(Attachment, |attachment| {
    "HOST" => attachment.host_nqn,
    "SUBSYSTEM" => attachment.subsystem_nqn,
    "NSID" => attachment.nsid,
    "PATHS" => format_list(attachment.paths.iter().map(|path| Endpoint { address: path.address.clone(), port: path.port })),
});

define_table!(Drain, |drain| {
    "NODE" => drain.node,
    "STATE" => if drain.evacuate && drain.remaining_count > 0 { "evacuating" } else { drain.state.as_str() },
    "LABELS" => format_list(&drain.labels),
    "RETIRE" => format_boolean(drain.retire),
    "REMAINING" => drain.remaining_count,
    "MOVING" => drain.moving_count,
    "BLOCKERS" => drain.blockers.len(),
});

define_table!(Blocker, |blocker| {
    "VOLUME" => blocker.volume,
    "REASON" => blocker.reason,
    "MESSAGE" => blocker.message,
});

define_table!(Event, |event| {
    "TIME" => format_time(event.time_ms),
    "KIND" => event.kind,
    "ACTOR" => event.actor,
    "NODE" => format_list(&event.node),
    "VOLUME" => format_list(&event.volume),
    "PAUSE" => crate::top::format_latency(event.pause_us),
    "MESSAGE" => event.message,
});

define_table!(Host, |host| {
    "HOST" => host.host_nqn,
    "SUBSYSTEM" => host.subsystem_nqn,
    "SECRET" => if host.has_previous_secret { "rotating".to_owned() } else { format_boolean(host.has_secret) },
    "VOLUMES" => host.volume_count,
    "PATHS" => host.paths.len(),
    "CONNECTED" => host.connected_nodes.len(),
    "CONFLICT" => format_list(&host.conflicting_addresses),
});

define_table!(PlannedMove, |planned_move| {
    "VOLUME" => planned_move.volume,
    "FROM" => planned_move.from,
    "TO" => planned_move.to,
    "COPY" => format_boolean(planned_move.needs_copy),
});

define_table!(DestinationLoad, |load| {
    "NODE" => load.node,
    "TARGETS-BEFORE" => load.target_count_before,
    "TARGETS-AFTER" => load.target_count_after,
    "IOPS-BEFORE" => load.load_iops_before,
    "IOPS-AFTER" => load.load_iops_after,
});

define_table!(Verification, |verification| {
    "VOLUME" => verification.volume,
    "IDENTICAL" => format_boolean(verification.identical),
    "COMPARED" => format_list(&verification.compared_nodes),
    "SKIPPED" => format_list(&verification.skipped_nodes),
    "BLOCKS" => verification.compared_block_count,
    "MISMATCHED" => verification.mismatched_block_count,
    "CORRUPT" => verification.corrupt_block_count,
});

define_table!(voldrain_api::NodeLabel, |label| {
    "LABEL" => label.name,
    "OWNER" => format_list(&label.owner),
    "SINCE" => format_list(label.created_at_ms.map(format_time)),
    "REASON" => format_list(&label.reason),
});

define_table!(Rollout, |rollout| {
    "LABEL" => rollout.label,
    "STATE" => rollout.state,
    "WAVE" => rollout.wave,
    "DONE" => format!("{}/{}", get_rollout_nodes(rollout, RolloutNodePhase::Done).count(), rollout.nodes.len()),
    "STARTED" => format_time(rollout.started_at_ms),
    "RUNNER" => format_list(rollout.runner.as_ref().map(|runner| &runner.description)),
    "MESSAGE" => format_list(&rollout.message),
});

define_table!(RolloutNode, |node| {
    "NODE" => node.name,
    "WAVE" => format_list(node.wave),
    "PHASE" => node.phase,
    "MESSAGE" => format_list(&node.message),
});

define_table!(DaemonStatus, |daemon| {
    "NAME" => daemon.name,
    "STATE" => if daemon.frozen { "frozen" } else if daemon.running { "running" } else { "stopped" },
    "PID" => format_list(daemon.pid),
    "HTTP" => daemon.http_address,
    "DATA-DIR" => daemon.data_dir.display(),
});

pub fn get_rollout_nodes(rollout: &Rollout, phase: RolloutNodePhase) -> impl Iterator<Item = &str> {
    rollout.nodes.iter().filter(move |node| node.phase == phase).map(|node| node.name.as_str())
}

fn format_role(role: Role) -> &'static str {
    match role {
        Role::InSync => "in-sync",
        Role::Syncing => "syncing",
        Role::Stale => "stale",
        Role::Delta => "delta",
    }
}
