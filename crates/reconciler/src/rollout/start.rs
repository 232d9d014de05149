//! Turns a request into the rollout that it starts or continues. The dry run shares it.

use std::collections::BTreeSet;
use std::time::Duration;

use voldrain_api::limits::{MAX_COMMAND_BYTES, MAX_REPLICA_COUNT, check_limit};
use voldrain_api::{self as api, ApiError, ErrorKind, RolloutSettings, RolloutState};
use voldrain_types::NodeId;

use super::gate::Gate;
use super::measurements::FleetMeasurements;
use super::schedule::Availability;
use super::{MAX_ROLLOUT_COUNT, reject_action};
use crate::drain::dry_run::collect_volumes;
use crate::state::ClusterState;
use crate::validation::{find_nodes_to_label, reject_argument};
use crate::{RolloutEntry, RolloutRecord, RolloutStep};

/// Leaves room to remember finished rollouts.
const MAX_UNFINISHED_ROLLOUT_COUNT: usize = MAX_ROLLOUT_COUNT / 2;
const MAX_HOST_NAME_BYTES: usize = 255;
const MAX_CONTROL_PLANE_HOST_COUNT: usize = 128;
const MIN_COMMAND_TIMEOUT: Duration = Duration::from_secs(1);
/// Nodes report no volume as slow below these.
const MIN_PAUSE_LIMIT: Duration = Duration::from_millis(100);
const MIN_LATENCY_LIMIT: Duration = Duration::from_millis(20);

/// Returns a new rollout, the unfinished one with the request's settings, or the finished one.
pub(crate) fn prepare_rollout(
    cluster: &ClusterState,
    measurements: &FleetMeasurements,
    request: &api::RolloutRequest,
) -> Result<RolloutRecord, ApiError> {
    let label = &request.label;
    let all_nodes: Vec<String> = cluster.index.node_names.keys().cloned().collect();
    let mut nodes = find_nodes_to_label(
        cluster,
        if request.nodes.is_empty() { &all_nodes } else { &request.nodes },
        label,
    )?;
    if request.wave_size == 0 {
        return reject_argument("wave_size must be at least 1".into());
    } else if matches!(label.as_str(), "." | "..") {
        return reject_argument(format!("the label {label:?} cannot be part of a rollout's URL"));
    }
    let mut rollout = match cluster.iter_active_rollouts().find(|rollout| rollout.label == *label) {
        Some(rollout) => {
            rollout.check_not_aborting(cluster)?;
            if !request.nodes.is_empty() {
                check_named_nodes(cluster, rollout, &nodes)?;
            }
            check_commands_unchanged(rollout, request)?;
            rollout.clone()
        }
        None => {
            if let Some(finished) = remove_restarted_nodes(cluster, request, &mut nodes)? {
                return Ok(finished.clone());
            }
            check_coexistence(cluster, &nodes)?;
            build_rollout(cluster, measurements, request, nodes)
        }
    };
    let previous_settings = std::mem::take(&mut rollout.settings);
    *rollout.settings = merge_settings(&previous_settings, *request.settings.clone())?;
    // A new estimate is how an operator overrules measured waves that no window fits.
    if rollout.settings.wave_time_ms != previous_settings.wave_time_ms {
        rollout.wave_durations.clear();
    }
    rollout.late_node_timeout =
        request.late_node_timeout_ms.map(Duration::from_millis).or(rollout.late_node_timeout);
    if std::mem::replace(&mut rollout.wave_size, request.wave_size) != request.wave_size
        || rollout.settings.control_plane_hosts != previous_settings.control_plane_hosts
        || rollout.settings.max_exposed_volumes != previous_settings.max_exposed_volumes
        || rollout.settings.canary != previous_settings.canary
    {
        group_pending_nodes(cluster, measurements, &mut rollout)?;
    }
    Ok(rollout)
}

fn build_rollout(
    cluster: &ClusterState,
    measurements: &FleetMeasurements,
    request: &api::RolloutRequest,
    nodes: Vec<NodeId>,
) -> RolloutRecord {
    let build_entry = |node| RolloutEntry::new(node, 1, RolloutStep::Pending);
    RolloutRecord {
        id: cluster.record.last_rollout + 1,
        revision: Default::default(),
        label: request.label.clone(),
        state: RolloutState::Running,
        wave_size: 0,
        wave: 0,
        entries: nodes.into_iter().map(build_entry).collect(),
        late_node_timeout: None,
        message: None,
        started_at_ms: cluster.get_unix_time_ms(),
        claim: None,
        requires_claim: false,
        settings: Box::default(),
        baseline: Box::new(Gate { cluster, measurements }.measure_baseline(&request.settings)),
        wave_started_at_ms: None,
        wave_durations: Vec::new(),
        excessive_pauses: Vec::new(),
        is_aborting: false,
    }
}

fn group_pending_nodes(
    cluster: &ClusterState,
    measurements: &FleetMeasurements,
    rollout: &mut RolloutRecord,
) -> Result<(), ApiError> {
    let nodes = rollout.iter_pending_entries().map(|entry| entry.node);
    let nodes = Vec::from_iter(nodes.filter(|node| cluster.nodes.contains_key(node)));
    let has_canary = rollout.settings.canary && nodes.len() == rollout.entries.len();
    let waves =
        Availability::new(cluster, measurements, rollout).choose_waves(nodes, rollout.wave_size, has_canary);
    for (nodes, wave) in waves.iter().zip(rollout.wave + 1..) {
        check_wave_size(cluster, nodes)?;
        for entry in rollout.entries.iter_mut().filter(|entry| nodes.contains(&entry.node)) {
            entry.wave = wave;
        }
    }
    rollout.entries.sort_by_key(|entry| entry.wave);
    Ok(())
}

/// Refuses a wave that could never be retired.
fn check_wave_size(cluster: &ClusterState, wave: &[NodeId]) -> Result<(), ApiError> {
    let (node_count, wave_size) = (cluster.nodes.len(), wave.len());
    if node_count - wave_size >= usize::from(MAX_REPLICA_COUNT) {
        return Ok(());
    }
    let records = collect_volumes(cluster, wave).into_iter().map(|id| cluster.volumes[&id].get_record());
    let strictest_record = records.max_by_key(|record| record.min_copies);
    let Some(record) = strictest_record.filter(|record| node_count - wave_size < record.min_copies.into())
    else {
        return Ok(());
    };
    let remedy = match node_count.saturating_sub(record.min_copies.into()) {
        0 => "add a node, or lower its min_copies".to_owned(),
        max_size => format!("use a wave size of at most {max_size}"),
    };
    reject_argument(format!(
        "a wave of {wave_size} leaves {} of {node_count} nodes, and volume {} needs {} copies; {remedy}",
        node_count - wave_size,
        record.name,
        record.min_copies
    ))
}

fn merge_settings(stored: &RolloutSettings, requested: RolloutSettings) -> Result<RolloutSettings, ApiError> {
    let hosts =
        BTreeSet::from_iter(stored.control_plane_hosts.iter().cloned().chain(requested.control_plane_hosts));
    let settings = RolloutSettings {
        command_timeout_ms: requested.command_timeout_ms.or(stored.command_timeout_ms),
        check_timeout_ms: requested.check_timeout_ms.or(stored.check_timeout_ms),
        canary: requested.canary || stored.canary,
        wave_time_ms: requested.wave_time_ms.or(stored.wave_time_ms),
        settle_time_ms: requested.settle_time_ms.or(stored.settle_time_ms),
        max_pause_ms: requested.max_pause_ms.or(stored.max_pause_ms),
        max_latency_ms: requested.max_latency_ms.or(stored.max_latency_ms),
        max_degraded_volumes: requested.max_degraded_volumes.or(stored.max_degraded_volumes),
        max_exposed_volumes: requested.max_exposed_volumes.or(stored.max_exposed_volumes),
        max_unhealthy_nodes: requested.max_unhealthy_nodes.or(stored.max_unhealthy_nodes),
        control_plane_hosts: hosts.into_iter().collect(),
        ..requested
    };
    for command in settings.command.iter().chain(&settings.check_command) {
        check_limit("the length of a command in bytes", command.len(), MAX_COMMAND_BYTES)?;
    }
    check_limit(
        "the number of control plane hosts",
        settings.control_plane_hosts.len(),
        MAX_CONTROL_PLANE_HOST_COUNT,
    )?;
    for host in &settings.control_plane_hosts {
        check_limit("the length of a control plane host in bytes", host.len(), MAX_HOST_NAME_BYTES)?;
    }
    for (name, limit, minimum) in [
        ("command's time", settings.get_command_timeout(), MIN_COMMAND_TIMEOUT),
        ("check's time", settings.get_check_timeout(), MIN_COMMAND_TIMEOUT),
        ("pause", settings.get_max_pause(), MIN_PAUSE_LIMIT),
        ("latency", settings.get_max_latency(), MIN_LATENCY_LIMIT),
    ] {
        if limit < minimum {
            return reject_argument(format!("the {name} limit is {limit:?}, expected at least {minimum:?}"));
        }
    }
    Ok(settings)
}

fn check_commands_unchanged(rollout: &RolloutRecord, request: &api::RolloutRequest) -> Result<(), ApiError> {
    let (stored, requested) = (&rollout.settings, &request.settings);
    for (name, stored, requested) in [
        ("command", &stored.command, &requested.command),
        ("check", &stored.check_command, &requested.check_command),
    ] {
        if let Some(text) = stored.as_ref().filter(|_| stored != requested && !request.replace_commands) {
            let label = &rollout.label;
            let message =
                format!("rollout {label} has the {name} {text:?}; repeat it, or pass --replace-commands");
            return reject_action(ErrorKind::Conflict, message);
        }
    }
    Ok(())
}

/// What the finished rollouts of one label have done to each node.
#[derive(Default)]
struct LabelHistory {
    restarted_nodes: BTreeSet<NodeId>,
    /// Skipped, or aborted after the start of their command. Neither a second start nor a success is right for them.
    abandoned_nodes: BTreeSet<NodeId>,
}

impl LabelHistory {
    fn new(cluster: &ClusterState, label: &str) -> Self {
        let mut history = Self::default();
        for entry in iter_finished_rollouts(cluster, label).flat_map(|rollout| &rollout.entries) {
            match entry.step {
                RolloutStep::CatchingUp | RolloutStep::Done => history.restarted_nodes.insert(entry.node),
                RolloutStep::Started { .. }
                | RolloutStep::Restarting { .. }
                | RolloutStep::Checking
                | RolloutStep::Skipped => history.abandoned_nodes.insert(entry.node),
                RolloutStep::Pending
                | RolloutStep::Draining
                | RolloutStep::Ready
                | RolloutStep::Failed { .. } => {
                    continue;
                }
            };
        }
        history
    }

    fn check_none_abandoned(
        &self,
        cluster: &ClusterState,
        label: &str,
        nodes: &[NodeId],
    ) -> Result<(), ApiError> {
        let is_abandoned =
            |node: &NodeId| self.abandoned_nodes.contains(node) && !self.restarted_nodes.contains(node);
        let names = cluster.abbreviate_node_names(nodes.iter().copied().filter(is_abandoned));
        if names.is_empty() {
            return Ok(());
        }
        let message =
            format!("a finished rollout {label} left behind {names}; use another label, or name other nodes");
        reject_action(ErrorKind::Unsafe, message)
    }
}

fn iter_finished_rollouts<'a>(
    cluster: &'a ClusterState,
    label: &str,
) -> impl DoubleEndedIterator<Item = &'a RolloutRecord> {
    cluster.rollouts.values().filter(move |rollout| rollout.label == label && rollout.is_finished())
}

/// Refuses a request for which the unfinished `rollout` would restart fewer or more nodes than `named_nodes`.
fn check_named_nodes(
    cluster: &ClusterState,
    rollout: &RolloutRecord,
    named_nodes: &[NodeId],
) -> Result<(), ApiError> {
    let (label, history) = (&rollout.label, LabelHistory::new(cluster, &rollout.label));
    let own_nodes = BTreeSet::from_iter(rollout.entries.iter().map(|entry| entry.node));
    let other_nodes = Vec::from_iter(named_nodes.iter().copied().filter(|node| !own_nodes.contains(node)));
    history.check_none_abandoned(cluster, label, &other_nodes)?;
    let missing_names = cluster.abbreviate_node_names(
        other_nodes.into_iter().filter(|node| !history.restarted_nodes.contains(node)),
    );
    let due =
        rollout.entries.iter().filter(|entry| entry.step == RolloutStep::Pending || entry.awaits_command());
    let unnamed_names =
        cluster.abbreviate_node_names(due.map(|entry| entry.node).filter(|node| !named_nodes.contains(node)));
    let problem = if !missing_names.is_empty() {
        format!("does not include {missing_names}; finish it first, and then name them")
    } else if !unnamed_names.is_empty() {
        format!("would also restart {unnamed_names}; name them too or no node, or abort it first")
    } else {
        return Ok(());
    };
    reject_action(ErrorKind::Conflict, format!("rollout {label} is unfinished, and {problem}"))
}

/// A mistyped label must not start a second pass over the nodes of an unfinished rollout.
fn check_coexistence(cluster: &ClusterState, nodes: &[NodeId]) -> Result<(), ApiError> {
    let count = cluster.iter_active_rollouts().count() + 1;
    check_limit("the number of unfinished rollouts", count, MAX_UNFINISHED_ROLLOUT_COUNT)?;
    for rollout in cluster.iter_active_rollouts() {
        let unfinished = rollout.entries.iter().filter(|entry| !entry.is_finished());
        let names = cluster
            .abbreviate_node_names(unfinished.map(|entry| entry.node).filter(|node| nodes.contains(node)));
        if !names.is_empty() {
            let message = format!(
                "rollout {} is unfinished, and has yet to restart {names}; resume or abort it first, or name other nodes",
                rollout.label
            );
            return reject_action(ErrorKind::Conflict, message);
        }
    }
    Ok(())
}

/// No command restarts a node a second time under the same label. Returns the finished rollout if no node is left.
fn remove_restarted_nodes<'a>(
    cluster: &'a ClusterState,
    request: &api::RolloutRequest,
    nodes: &mut Vec<NodeId>,
) -> Result<Option<&'a RolloutRecord>, ApiError> {
    let label = &request.label;
    let Some(latest) = iter_finished_rollouts(cluster, label).next_back() else { return Ok(None) };
    let history = LabelHistory::new(cluster, label);
    nodes.retain(|node| !history.restarted_nodes.contains(node));
    let includes_node =
        |rollout: &RolloutRecord, node: &NodeId| rollout.entries.iter().any(|entry| entry.node == *node);
    // The answer then shows the nodes that were left behind.
    if latest.state == RolloutState::Completed && nodes.iter().all(|node| includes_node(latest, node)) {
        return Ok(Some(latest));
    }
    history.check_none_abandoned(cluster, label, nodes)?;
    let is_new =
        |node: &NodeId| !iter_finished_rollouts(cluster, label).any(|rollout| includes_node(rollout, node));
    let new_names = cluster.abbreviate_node_names(nodes.iter().copied().filter(is_new));
    let was_completed =
        iter_finished_rollouts(cluster, label).any(|rollout| rollout.state == RolloutState::Completed);
    if was_completed && request.nodes.is_empty() && !new_names.is_empty() {
        let message = format!(
            "rollout {label} is completed, and did not include {new_names}; name the nodes to add, or use another label"
        );
        return reject_action(ErrorKind::Conflict, message);
    }
    Ok(nodes.is_empty().then_some(latest))
}
