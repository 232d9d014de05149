//! Continues from a control store that was restored from a backup, without serving old data. A rebuild is the
//! restore of an empty store.
//!
//! A leader learns of a rollback from its driver, which examines the database, or from a node that has seen
//! a revision which this history skipped. It then recovers by itself:
//! 1. One transaction makes every volume *unconfirmed*, and moves all counters past the lost history.
//! 2. Nodes send their inventories, and the store adopts each record that is newer than its own.
//! 3. Each volume gets a new epoch once its members have confirmed its record, whatever other nodes are
//!    missing. If one of them has restarted, or has lost its record or its replica, the volume waits for
//!    every node instead.
//!
//! Invariants:
//! - The leader makes no decision about an unconfirmed volume. A running target keeps serving it, which
//!   needs every required member and no store.
//! - No snapshot replaces a node's record before the store has committed that record or a newer one.
//! - Until every node has reported, no node is retired, no rollout advances and no idle host is attached.
//! - A recovery orders no deletion.
//! - The store adopts only what a leader has written, unless `authentication` cannot tell.
//!
//! This file detects a rollback and does step 1. `adoption` does step 2, and `confirmation` step 3. `cold_start` waits for
//! the nodes that may reveal a rollback, and `continuity` starts that wait for a leader that may have been resumed.
//! `witnesses` makes sure that there are such nodes.

pub(crate) mod adoption;
mod authentication;
pub(crate) mod cold_start;
pub(crate) mod confirmation;
mod connection_wait;
mod continuity;
mod reported;
mod reused_ids;
pub(crate) mod witnesses;

use std::time::Duration;

use rand::Rng;
use voldrain_api::RolloutState;
use voldrain_nvme::server::MAX_CONTROLLER_ID;
use voldrain_types::control::Hello;
use voldrain_types::{Epoch, HostId, Member, NodeId, Role, StoreRevision, Timestamp, VolumeId};

use self::adoption::{adopt_inventory, remove_deleted_records};
use self::authentication::{InventoryAuthenticator, are_tags_optional};
use self::cold_start::{begin_cold_start, end_cold_start};
use self::confirmation::{confirm_volumes_by_all_nodes, is_disk_known};
use self::connection_wait::{CONNECTION_TIMEOUT, ConnectionWait};
use self::continuity::Continuity;
use crate::state::{ClusterState, Connection, FirstReport, Node, Priority, Volume, get_disk_name};
use crate::{FleetMeasurements, RolloutRecord, SkippedRange, StoreOrigin, StoreRecovery};

/// If the clock is behind, counters advance this far at an election, and at a recovery.
const ELECTION_MARGIN: u64 = 1 << 16;
const RECOVERY_MARGIN: u64 = 1 << 20;
const NODE_MARGIN: u32 = 1 << 11;
const HOST_MARGIN: u32 = 1 << 20;
const NSID_MARGIN: u32 = 1 << 14;
const MAX_LISTED_DISKS: usize = 10;
/// A standby reads the store and saves its watermark well within this time.
const SETTLE_TIME: Duration = Duration::from_secs(5);

/// A detected rollback. The reconciler disconnects all nodes, and passes it to `RollbackRecovery::start`.
pub(crate) struct Rollback {
    pub evidence: String,
    /// The revision or epoch of the lost history that a node has seen.
    pub highest_seen: Option<u64>,
}

enum Phase {
    /// After an election: no node is retired, and a volume with a silent member is left alone, because that member
    /// may be about to prove a rollback. A node that has restarted gets no snapshot meanwhile: if its disk was rolled
    /// back with the store, any other node may hold the proof. Unless all nodes connect, it lasts until that time.
    Listening(ConnectionWait, Timestamp),
    /// The same, until that time or until the restarted nodes report their replicas, whose fences are evidence too.
    Admitting(Timestamp),
    /// After a detection: every node is refused once its inventory is adopted, so that no superseded disk or
    /// old host secret is used even briefly.
    Collecting(ConnectionWait),
    Running,
}

pub(crate) struct RollbackRecovery {
    phase: Phase,
    /// Set if this leader has started a recovery.
    pub evidence: Option<String>,
    /// A revision, and a time at which it was committed already.
    settling: (StoreRevision, Timestamp),
    /// Until then a running node may be unable to connect, because this controller has only just started to listen.
    reconnection_end: Timestamp,
    pub continuity: Continuity,
    pub authenticator: InventoryAuthenticator,
}

impl RollbackRecovery {
    /// Separates this leader's revisions from those of any lost history.
    pub fn start_term(cluster: &mut ClusterState) -> Self {
        let (revision, is_restored) = (cluster.record.revision, cluster.record.history.is_restored);
        let mut recovery = Self {
            phase: Phase::Running,
            evidence: None,
            settling: (revision, cluster.now),
            reconnection_end: cluster.now + cluster.config.remaining_reconnection_delay,
            continuity: Continuity::default(),
            authenticator: InventoryAuthenticator::default(),
        };
        if is_restored || revision != StoreRevision::default() {
            skip_counters(cluster, revision.0 + ELECTION_MARGIN);
        }
        if is_restored {
            recovery.start(
                cluster,
                Rollback {
                    evidence: "it differs from what this controller last saw".to_owned(),
                    highest_seen: None,
                },
            );
        } else if !cluster.volumes.is_empty() {
            recovery.phase = Phase::Listening(ConnectionWait::default(), recovery.reconnection_end);
        }
        // A store without volumes may have been rolled back to before the first.
        if cluster.config.is_cold_start && !is_restored && !cluster.nodes.is_empty() {
            begin_cold_start(cluster);
        }
        defer_retirements(cluster, recovery.is_listening());
        recovery
    }

    pub fn start(&mut self, cluster: &mut ClusterState, rollback: Rollback) {
        // An unconfirmed record keeps its revision when it is committed, so queued changes get theirs now.
        cluster.stamp_queued_volumes();
        end_cold_start(cluster);
        self.continuity = Continuity::default();
        record_recovery(cluster, rollback.highest_seen);
        defer_retirements(cluster, false);
        for id in cluster.index.node_ids.clone() {
            let observed = cluster.observe_node(id);
            (observed.first_report, observed.recorded_replicas) = (FirstReport::Missing, Default::default());
        }
        cluster.unconfirm_volumes();
        if !cluster.record.history.is_suspected {
            let running = cluster.rollouts.values().filter(|rollout| rollout.state == RolloutState::Running);
            Vec::from_iter(running.cloned()).into_iter().for_each(|rollout| pause_rollout(cluster, rollout));
        }
        let kind = if cluster.record.history.is_suspected { "store-unverified" } else { "store-rollback" };
        let message = format!("{}: {}", cluster.record.history.describe_rollback(), rollback.evidence);
        tracing::warn!("{message}");
        cluster.log_event(kind, None, None, None, message);
        cluster.writes.request_confirmation();
        if !self.is_collecting() {
            self.phase = Phase::Collecting(ConnectionWait::default());
        }
        self.evidence = Some(rollback.evidence);
    }

    /// Whether this leader may have been resumed from a snapshot. Then close the silent streams, and call `restart_term`.
    pub fn detect_resumption(&mut self, cluster: &ClusterState, measurements: &FleetMeasurements) -> bool {
        self.continuity.detect_gap(cluster, measurements)
    }

    /// Lets the nodes show that the store is current, as after a cold start.
    pub fn restart_term(&mut self, cluster: &mut ClusterState) {
        self.continuity.forget_closed_streams(cluster);
        if cluster.volumes.is_empty() {
            return;
        }
        tracing::warn!("no stream has stayed open, so the nodes must show that the control store is current");
        cluster.stamp_queued_volumes();
        skip_counters(cluster, cluster.record.revision.0 + ELECTION_MARGIN);
        for id in cluster.index.node_ids.clone() {
            if !matches!(cluster.nodes[&id].observed.connection, Connection::Established(_)) {
                cluster.forget_first_report(id);
            }
        }
        let reported = Vec::from_iter(
            cluster.iter_nodes().filter(|node| node.has_reported()).map(|node| node.record.id),
        );
        cluster.forget_lag_reports(|node| !reported.contains(&node));
        begin_cold_start(cluster);
        cluster.writes.request_confirmation();
    }

    /// Whether any record may be outdated, including those of nodes, hosts and unknown volumes.
    pub fn is_collecting(&self) -> bool {
        matches!(self.phase, Phase::Collecting(..))
    }

    pub fn is_listening(&self) -> bool {
        matches!(self.phase, Phase::Listening(..) | Phase::Admitting(_))
    }

    /// Whether the nodes that have restarted must wait for their snapshots.
    pub fn delays_snapshots(&self) -> bool {
        matches!(self.phase, Phase::Listening(..))
    }

    /// Adopts the records that a node of this cluster knows from a lost history. Returns the nodes whose disks that
    /// supersedes, or why the node must connect again.
    pub fn handle_hello(&mut self, cluster: &mut ClusterState, hello: &Hello) -> Result<Vec<NodeId>, String> {
        let has_seen_lost_revision = cluster.record.lacks_revision(hello.seen_revision);
        if let Some(recovery) = &mut cluster.record.history.recovery {
            recovery.is_proven |= has_seen_lost_revision;
        }
        let needs_inventory = has_seen_lost_revision
            || cluster.record.history.has_unreported_nodes()
            || !cluster.index.unconfirmed_volumes.is_empty();
        let is_repeated = matches!(&self.phase, Phase::Collecting(wait) if wait.names.contains(&hello.name));
        let mut superseded_nodes = Vec::new();
        if needs_inventory && !is_repeated {
            let inventory = hello.inventory.as_deref().ok_or("the controller needs the node's inventory")?;
            cluster.check_node_removals_written()?;
            let inventory = self.authenticator.authenticate_inventory(cluster, &hello.name, inventory)?;
            superseded_nodes = adopt_inventory(cluster, &inventory);
        }
        if let Phase::Listening(wait, _) | Phase::Collecting(wait) = &mut self.phase {
            wait.record_node(&hello.name, cluster.now);
        }
        if self.is_collecting() {
            Err("other nodes are still reporting".into())
        } else {
            Ok(superseded_nodes)
        }
    }

    /// Lets a controller tell that it has missed changes, and so cannot vouch for a shared store.
    pub fn settle_revision(&mut self, cluster: &mut ClusterState) {
        let (history, (revision, time)) = (&mut cluster.record.history, self.settling);
        if cluster.now >= time + SETTLE_TIME
            && history.origin.is_some_and(|origin| origin != StoreOrigin::Embedded)
        {
            if std::mem::replace(&mut history.settled_revision, revision) != revision {
                cluster.writes.request_confirmation();
            }
            self.settling = (cluster.publisher.get_revision(), cluster.now);
        }
    }

    /// Ends the waits for nodes, and continues the volumes that needed every node.
    pub fn advance(&mut self, cluster: &mut ClusterState) {
        self.authenticator.forget_joined_nodes(cluster);
        if let Phase::Listening(wait, earliest_end) = &self.phase
            && (wait.has_expired(cluster.now) && cluster.now >= *earliest_end
                || cluster.nodes.values().all(|node| wait.names.contains(&node.record.name)))
        {
            self.phase = Phase::Admitting(cluster.now + CONNECTION_TIMEOUT);
        }
        let list_silent_nodes = || cluster.iter_nodes().filter(|node| !node.has_reported());
        let is_report_due =
            || list_silent_nodes().any(|node| node.observed.connection.get_stream().is_some());
        match &self.phase {
            Phase::Admitting(deadline) if cluster.now >= *deadline || !is_report_due() => {
                let ids = Vec::from_iter(list_silent_nodes().map(|node| node.record.id));
                ids.into_iter().for_each(|id| cluster.mark_node_dirty(id));
                defer_retirements(cluster, false);
                self.phase = Phase::Running;
            }
            // A node that joined after the backup is in no record, and may keep the store positions of the others.
            Phase::Collecting(wait)
                if wait.has_expired(cluster.now) && cluster.now >= self.reconnection_end =>
            {
                self.phase = Phase::Running
            }
            Phase::Running => {
                remove_deleted_records(cluster, |_| true);
                // A rebuild has no node until the first one reports.
                if !cluster.nodes.is_empty() && cluster.nodes.values().all(is_disk_known) {
                    confirm_volumes_by_all_nodes(cluster);
                    end_recovery(cluster);
                    cluster.record_untracked_deletions();
                    if cluster.record.history.remove_old_skipped_ranges() {
                        cluster.writes.request_confirmation();
                    }
                }
            }
            _ => {}
        }
    }

    /// Whether the leader must leave the volume's record as it is.
    pub fn is_volume_frozen(&self, cluster: &ClusterState, volume: &Volume) -> bool {
        let record = volume.get_record();
        let is_silent =
            |member: &Member| member.role != Role::Stale && !cluster.nodes[&member.node].has_reported();
        cluster.is_unconfirmed(record.id)
            || cluster.is_awaiting_witnesses(volume)
            || self.is_listening() && record.members.iter().any(is_silent)
    }

    /// Whether the records may not show what the node holds.
    pub fn is_node_unconfirmed(&self, cluster: &ClusterState, node: &Node) -> bool {
        let is_unconfirmed = |id: &VolumeId| cluster.is_unconfirmed(*id);
        self.is_collecting()
            || self.is_listening() && !node.has_reported()
            || is_unreported(cluster, node)
            || !cluster.index.unconfirmed_volumes.is_empty()
                && (!node.has_reported() || node.index.volumes.iter().any(is_unconfirmed))
    }
}

/// Detects a rollback that no recovery has handled yet from the revision that a node of this cluster has seen.
pub fn detect_by_revision(cluster: &ClusterState, hello: &Hello) -> Option<Rollback> {
    cluster.record.is_rollback_proven_by(hello.seen_revision).then(|| Rollback {
        evidence: format!("{} has seen revision {}, which it lacks", hello.name, hello.seen_revision),
        highest_seen: Some(hello.seen_revision.0),
    })
}

/// Detects a rollback from the `epoch` that a replica or a target reports.
pub fn detect_by_epoch(
    cluster: &ClusterState,
    node: NodeId,
    volume: VolumeId,
    epoch: Epoch,
) -> Option<Rollback> {
    let record = cluster.volumes.get(&volume)?.get_record();
    let is_expected = cluster.is_unconfirmed(volume) && epoch.0 <= cluster.record.history.get_counter_floor();
    let (node, name) = (cluster.get_node_name(node), &record.name);
    (epoch > record.epoch && !is_expected).then(|| Rollback {
        evidence: format!("{node} has seen epoch {epoch} of volume {name}, which it lacks"),
        highest_seen: Some(epoch.0),
    })
}

fn is_unreported(cluster: &ClusterState, node: &Node) -> bool {
    cluster.record.history.has_unreported_nodes() && !is_disk_known(node)
}

/// Returns the nodes that may know newer records, and have not reported since the rollback.
pub fn iter_unreported_nodes(cluster: &ClusterState) -> impl Iterator<Item = NodeId> {
    cluster.iter_nodes().filter(|node| is_unreported(cluster, node)).map(|node| node.record.id)
}

pub fn describe_unreported_nodes(cluster: &ClusterState) -> Option<String> {
    let nodes = Vec::from_iter(iter_unreported_nodes(cluster));
    (!nodes.is_empty()).then(|| {
        format!(
            "no node is retired and some commands are refused, because records that the control store lacks may be \
             known to {}",
            describe_unknown_disks(cluster, &nodes)
        )
    })
}

/// Names the absent `nodes`, the missing disks of the others, and the commands that end the wait for them.
pub fn describe_unknown_disks(cluster: &ClusterState, nodes: &[NodeId]) -> String {
    let (present, absent): (Vec<NodeId>, Vec<NodeId>) =
        nodes.iter().partition(|id| cluster.nodes[id].has_reported());
    if let Some(&id) = absent.first() {
        let needs_consent = cluster.may_hold_unknown_volumes(id);
        return format!(
            "{}; start each, or run `voldrain replace node{}` for a disk that is lost",
            cluster.abbreviate_node_names(absent.into_iter()),
            if needs_consent { " --accept-data-loss" } else { "" }
        );
    }
    let disks = present.iter().map(|id| &cluster.nodes[id]).flat_map(|node| {
        let missing = node.iter_disks().filter(|disk| node.get_disk_health(*disk).is_none());
        missing.map(|disk| format!("{}:{}", node.record.name, get_disk_name(node, disk)))
    });
    let names = Vec::from_iter(disks.take(MAX_LISTED_DISKS)).join(", ");
    format!("{names}; mount each, or run `voldrain delete disk` for one that is lost")
}

fn end_recovery(cluster: &mut ClusterState) {
    let history = &mut cluster.record.history;
    if let Some(recovery) = history.recovery.as_mut().filter(|recovery| recovery.has_unreported_nodes) {
        (recovery.has_unreported_nodes, history.is_suspected) = (false, false);
        witnesses::replace_deleted_witnesses(cluster);
        cluster.writes.request_confirmation();
        defer_retirements(cluster, false);
    }
}

/// Defers every retirement if the leader `is_listening` or a node is unreported, and otherwise none.
fn defer_retirements(cluster: &mut ClusterState, is_listening: bool) {
    let has_unreported_nodes = cluster.record.history.has_unreported_nodes();
    for id in cluster.index.node_ids.clone() {
        let observed = cluster.observe_node(id);
        observed.is_retirement_deferred = is_listening || has_unreported_nodes;
        observed.is_drain_deferred = has_unreported_nodes;
        cluster.work.changed_nodes.insert(id);
    }
}

/// Stores `rollout` with the version that it has, and paused if it was running.
fn pause_rollout(cluster: &mut ClusterState, mut rollout: RolloutRecord) {
    if rollout.state == RolloutState::Running {
        rollout.state = RolloutState::Paused;
        rollout.message = Some("the control store was restored; check its nodes, and resume it".to_owned());
    }
    cluster.replace_rollout(rollout);
}

/// Advances the counters to the time in microseconds. No leader allocates that fast, so no lost history has
/// reached those values.
fn skip_counters(cluster: &mut ClusterState, min_revision: u64) {
    let unix_time_us = cluster.get_unix_time_ms() * 1000;
    let (record, next) = (&mut cluster.record, min_revision.max(unix_time_us));
    let (first, last) = (record.revision.next(), StoreRevision(next - 1));
    record.history.add_skipped_range(SkippedRange { first, last, may_diverge: true });
    record.revision = StoreRevision(next);
    record.last_volume.0 = next.max(record.last_volume.0 + ELECTION_MARGIN);
    record.last_replica.0 = next.max(record.last_replica.0 + ELECTION_MARGIN);
}

/// Moves every counter past the lost history, and notes the recovery in the cluster's record.
fn record_recovery(cluster: &mut ClusterState, highest_seen: Option<u64>) {
    skip_counters(cluster, cluster.record.revision.0.max(highest_seen.unwrap_or(0)) + RECOVERY_MARGIN);
    let latest_change = cluster.volumes.values().map(|volume| volume.get_record().revision).max();
    let trusts_nodes = are_tags_optional(cluster);
    let record = &mut cluster.record;
    for range in &mut record.history.skipped_ranges {
        range.may_diverge &= latest_change.is_some_and(|revision| revision > range.last);
    }
    let previous = record.history.recovery;
    let unfinished = previous.filter(|recovery| recovery.has_unreported_nodes);
    record.history.is_suspected &= std::mem::take(&mut record.history.is_restored);
    record.history.recovery = Some(StoreRecovery {
        first_revision: record.revision,
        last_node: previous.map_or(record.last_node, |recovery| recovery.last_node),
        last_host: previous.map_or(record.last_host, |recovery| recovery.last_host),
        is_proven: highest_seen.is_some() || unfinished.is_some_and(|recovery| recovery.is_proven),
        has_unreported_nodes: true,
        has_abandoned_node: unfinished.is_some_and(|recovery| recovery.has_abandoned_node),
        trusts_nodes,
    });
    // These have only 32 bits, so a random step separates two recoveries from one backup. A node's NVMe
    // controller identifier is its own modulo `MAX_CONTROLLER_ID`, and must stay unique too.
    record.last_node.0 += NODE_MARGIN + MAX_CONTROLLER_ID * cluster.rng.random_range(0..256);
    record.last_host.0 += cluster.rng.random_range(HOST_MARGIN..16 * HOST_MARGIN);
    Vec::from_iter(cluster.hosts.keys().copied()).into_iter().for_each(|id| skip_namespace_ids(cluster, id));
}

/// A host may still hold a namespace identifier of the lost history. A random step separates two recoveries from one
/// backup.
fn skip_namespace_ids(cluster: &mut ClusterState, id: HostId) {
    let step = cluster.rng.random_range(NSID_MARGIN..2 * NSID_MARGIN);
    raise_last_nsid(cluster, id, cluster.hosts[&id].record.last_nsid.saturating_add(step));
}

fn raise_last_nsid(cluster: &mut ClusterState, id: HostId, nsid: u32) {
    if cluster.hosts[&id].record.last_nsid < nsid {
        cluster.update_host(id, Priority::Planned, |record| record.last_nsid = nsid);
    }
}
