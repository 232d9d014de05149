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
//!
//! This file detects a rollback and does step 1. `adoption` does step 2, and `confirmation` step 3.

pub(crate) mod adoption;
pub(crate) mod confirmation;
mod connection_wait;
mod reported;

use std::time::Duration;

use rand::Rng;
use voldrain_api::RolloutState;
use voldrain_nvme::server::MAX_CONTROLLER_ID;
use voldrain_types::control::Hello;
use voldrain_types::{Epoch, HostId, Member, NodeId, Role, StoreRevision, Timestamp, VolumeId};

use self::adoption::{adopt_inventory, remove_deleted_records};
use self::confirmation::{confirm_volumes_by_all_nodes, is_disk_known};
use self::connection_wait::{CONNECTION_TIMEOUT, ConnectionWait};
use crate::state::{ClusterState, FirstReport, MAX_NSID, Node, Priority, Volume};
use crate::{RolloutRecord, SkippedRange, StoreOrigin, StoreRecovery};

/// If the clock is behind, counters advance this far at an election, and at a recovery.
const ELECTION_MARGIN: u64 = 1 << 16;
const RECOVERY_MARGIN: u64 = 1 << 20;
const NODE_MARGIN: u32 = 1 << 11;
const HOST_MARGIN: u32 = 1 << 20;
/// A standby reads the store and saves its watermark well within this time.
const SETTLE_TIME: Duration = Duration::from_secs(5);

/// A detected rollback. The reconciler disconnects all nodes, and passes it to `RollbackRecovery::start`.
pub(crate) struct Rollback {
    pub evidence: String,
    /// The revision or epoch of the lost history that a node has seen.
    pub highest_seen: Option<u64>,
}

impl std::fmt::Display for Rollback {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "the control store was rolled back: {}", self.evidence)
    }
}

enum Phase {
    /// After an election: no node is retired, and a volume with a silent member is left alone, because that member
    /// may be about to prove a rollback. A node that has restarted stays silent meanwhile: if its disk was rolled
    /// back with the store, any other node may hold the proof.
    Listening {
        wait: ConnectionWait,
        earliest_end: Timestamp,
    },
    /// The same, until the restarted nodes have reported their replicas, whose fences are evidence too.
    Admitting {
        deadline: Timestamp,
    },
    /// After a detection: every node is refused once its inventory is adopted, so that no superseded disk or
    /// old host secret is used even briefly.
    Collecting(ConnectionWait),
    Running,
}

pub(crate) struct RollbackRecovery {
    phase: Phase,
    /// Set if this leader has started a recovery.
    evidence: Option<String>,
    /// A revision, and a time at which it was committed already.
    settling: (StoreRevision, Timestamp),
}

impl RollbackRecovery {
    /// Separates this leader's revisions from those of any lost history.
    pub fn start_term(cluster: &mut ClusterState) -> Self {
        let mut recovery =
            Self { phase: Phase::Running, evidence: None, settling: (cluster.record.revision, cluster.now) };
        if cluster.record.revision == StoreRevision::default() && !cluster.record.history.is_restored {
            return recovery;
        }
        skip_counters(cluster, cluster.record.revision.0 + ELECTION_MARGIN);
        if cluster.record.history.has_unheard_nodes() {
            await_all_reports(cluster);
        }
        if cluster.record.history.is_restored {
            recovery.start(
                cluster,
                Rollback { evidence: "it is a backup or a copy".to_owned(), highest_seen: None },
            );
        } else if !cluster.volumes.is_empty() {
            set_retirements_deferred(cluster, true);
            recovery.phase = Phase::Listening {
                wait: ConnectionWait::default(),
                earliest_end: cluster.now + cluster.config.remaining_reconnection_delay,
            };
        }
        recovery
    }

    pub fn start(&mut self, cluster: &mut ClusterState, rollback: Rollback) {
        tracing::warn!("{rollback}");
        // An unconfirmed record keeps its revision when it is committed, so queued changes get theirs now.
        cluster.stamp_queued_volumes();
        record_recovery(cluster, rollback.highest_seen);
        await_all_reports(cluster);
        cluster.unconfirm_volumes();
        let running = cluster.rollouts.values().filter(|rollout| rollout.state == RolloutState::Running);
        Vec::from_iter(running.cloned()).into_iter().for_each(|rollout| pause_rollout(cluster, rollout));
        cluster.writes.request_confirmation();
        cluster.log_event("store-rollback", None, None, None, rollback.to_string());
        if !self.is_collecting() {
            self.phase = Phase::Collecting(ConnectionWait::default());
        }
        self.evidence = Some(rollback.evidence);
    }

    pub fn get_evidence(&self) -> Option<&str> {
        self.evidence.as_deref()
    }

    /// Whether any record may be outdated, including those of nodes, hosts and unknown volumes.
    pub fn is_collecting(&self) -> bool {
        matches!(self.phase, Phase::Collecting(..))
    }

    pub fn is_listening(&self) -> bool {
        matches!(self.phase, Phase::Listening { .. } | Phase::Admitting { .. })
    }

    pub fn has_delayed_snapshots(&self) -> bool {
        matches!(&self.phase, Phase::Listening { wait, .. } if !wait.restarted_names.is_empty())
    }

    pub fn is_snapshot_delayed(&self, node_name: &str) -> bool {
        matches!(&self.phase, Phase::Listening { wait, .. } if wait.restarted_names.contains(node_name))
    }

    /// Returns `None` unless it is collecting.
    pub fn count_collected_inventories(&self) -> Option<usize> {
        if let Phase::Collecting(wait) = &self.phase { Some(wait.names.len()) } else { None }
    }

    /// Adopts the records that a node knows from a lost history. Returns the nodes whose disks that supersedes,
    /// or why the node must connect again.
    pub fn handle_hello(
        &mut self,
        cluster: &mut ClusterState,
        hello: &Hello,
        has_seen_lost_revision: bool,
    ) -> Result<Vec<NodeId>, String> {
        if is_foreign(cluster, hello) {
            return Ok(Vec::new());
        }
        if let Some(recovery) = &mut cluster.record.history.recovery {
            recovery.is_proven |= has_seen_lost_revision;
        }
        let inventory = hello.inventory.as_deref();
        let needs_inventory = has_seen_lost_revision
            || cluster.record.history.has_unheard_nodes()
            || !cluster.index.unconfirmed_volumes.is_empty();
        if needs_inventory && inventory.is_none() {
            return Err("the control store was restored, and the controller needs the inventory".to_owned());
        }
        let is_repeated = matches!(&self.phase, Phase::Collecting(wait) if wait.names.contains(&hello.name));
        let mut superseded_nodes = Vec::new();
        if let Some(inventory) = inventory.filter(|_| needs_inventory && !is_repeated) {
            cluster.check_node_removals_written()?;
            superseded_nodes = adopt_inventory(cluster, inventory);
        }
        match &mut self.phase {
            Phase::Collecting(wait) => {
                wait.record_node(&hello.name, cluster.now);
                return Err("the control store was restored, and other nodes are still reporting".to_owned());
            }
            Phase::Listening { wait, .. } => {
                wait.record_node(&hello.name, cluster.now);
                wait.restarted_names.extend((!hello.has_snapshot).then(|| hello.name.clone()));
            }
            Phase::Admitting { .. } | Phase::Running => {}
        }
        Ok(superseded_nodes)
    }

    /// Returns whether the delayed snapshots are due now. The caller sends them before it calls `advance`.
    pub fn end_listening(&mut self, cluster: &ClusterState) -> bool {
        let Phase::Listening { wait, earliest_end } = &self.phase else { return false };
        let has_ended = wait.has_expired(cluster.now) && cluster.now >= *earliest_end
            || cluster.nodes.values().all(|node| wait.names.contains(&node.record.name));
        if has_ended {
            self.phase = Phase::Admitting { deadline: cluster.now + CONNECTION_TIMEOUT };
        }
        has_ended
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

    /// Ends the other waits for nodes, and continues the volumes that needed every node. Returns whether the
    /// collection has just ended.
    pub fn advance(&mut self, cluster: &mut ClusterState) -> bool {
        let is_report_due =
            |node: &Node| !node.has_reported() && node.observed.connection.get_stream().is_some();
        match std::mem::replace(&mut self.phase, Phase::Running) {
            Phase::Admitting { deadline }
                if cluster.now >= deadline || !cluster.nodes.values().any(is_report_due) =>
            {
                let silent_nodes =
                    cluster.index.node_ids.iter().copied().filter(|id| !cluster.nodes[id].has_reported());
                Vec::from_iter(silent_nodes).into_iter().for_each(|id| cluster.mark_node_dirty(id));
                set_retirements_deferred(cluster, cluster.record.history.has_unheard_nodes());
            }
            Phase::Collecting(wait) if wait.has_expired(cluster.now) => return true,
            Phase::Running => {
                remove_deleted_records(cluster, |_| true);
                confirm_volumes_by_all_nodes(cluster);
                // A rebuild has no node until the first one reports.
                let is_complete = !cluster.nodes.is_empty() && cluster.nodes.values().all(is_disk_known);
                if is_complete && cluster.record.history.has_unheard_nodes() {
                    resume_retirements(cluster);
                }
            }
            phase => self.phase = phase,
        }
        false
    }

    /// Whether the leader must leave the volume's record as it is.
    pub fn is_volume_frozen(&self, cluster: &ClusterState, volume: &Volume) -> bool {
        let record = volume.get_record();
        let is_silent =
            |member: &Member| member.role != Role::Stale && !cluster.nodes[&member.node].has_reported();
        cluster.is_unconfirmed(record.id) || self.is_listening() && record.members.iter().any(is_silent)
    }

    /// Whether the records may not show what the node holds.
    pub fn is_node_unconfirmed(&self, cluster: &ClusterState, node: &Node) -> bool {
        let is_unconfirmed = |id: &VolumeId| cluster.is_unconfirmed(*id);
        self.is_collecting()
            || self.is_listening() && !node.has_reported()
            || !cluster.index.unconfirmed_volumes.is_empty()
                && (!node.has_reported() || node.index.volumes.iter().any(is_unconfirmed))
    }
}

fn is_foreign(cluster: &ClusterState, hello: &Hello) -> bool {
    hello.cluster.is_some_and(|id| id != cluster.record.id)
}

pub fn has_seen_lost_revision(cluster: &ClusterState, hello: &Hello) -> bool {
    let (record, revision) = (&cluster.record, hello.seen_revision);
    !is_foreign(cluster, hello)
        && (revision > record.revision || record.history.find_skipped_range(revision).is_some())
}

/// Detects a rollback that no recovery has handled yet from the revision that a node has seen.
pub fn detect_by_revision(cluster: &ClusterState, hello: &Hello) -> Option<Rollback> {
    let Hello { name, seen_revision, .. } = hello;
    (has_seen_lost_revision(cluster, hello) && !cluster.record.history.is_before_recovery(*seen_revision))
        .then(|| Rollback {
            evidence: format!("{name} has seen revision {seen_revision}, which it lacks"),
            highest_seen: Some(seen_revision.0),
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
    (epoch > record.epoch && !is_expected).then(|| Rollback {
        evidence: format!(
            "{} has seen epoch {epoch} of volume {}, and it has epoch {}",
            cluster.get_node_name(node),
            record.name,
            record.epoch
        ),
        highest_seen: Some(epoch.0),
    })
}

/// Returns the nodes that may know newer records, and have not reported since the rollback.
pub fn iter_unheard_nodes(cluster: &ClusterState) -> impl Iterator<Item = NodeId> {
    let is_unheard = |node: &&Node| cluster.record.history.has_unheard_nodes() && !is_disk_known(node);
    cluster.iter_nodes().filter(is_unheard).map(|node| node.record.id)
}

pub fn describe_unheard_nodes(cluster: &ClusterState) -> Option<String> {
    let names = cluster.abbreviate_node_names(iter_unheard_nodes(cluster));
    (!names.is_empty()).then(|| {
        format!(
            "no node is retired and some commands are refused, because records that the restored store lacks may be \
             known to {names}; start each, or run `voldrain replace node` or `voldrain delete node --force` for a \
             disk that is lost"
        )
    })
}

fn resume_retirements(cluster: &mut ClusterState) {
    cluster.record.history.recovery.iter_mut().for_each(|recovery| recovery.has_unheard_nodes = false);
    cluster.writes.request_confirmation();
    set_retirements_deferred(cluster, false);
}

fn set_retirements_deferred(cluster: &mut ClusterState, is_deferred: bool) {
    for id in cluster.index.node_ids.clone() {
        cluster.observe_node(id).is_retirement_deferred = is_deferred;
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

fn await_all_reports(cluster: &mut ClusterState) {
    set_retirements_deferred(cluster, true);
    for id in cluster.index.node_ids.clone() {
        let observed = cluster.observe_node(id);
        observed.first_report = FirstReport::Missing;
        observed.recorded_replicas.clear();
    }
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
    let record = &mut cluster.record;
    for range in &mut record.history.skipped_ranges {
        range.may_diverge &= latest_change.is_some_and(|revision| revision > range.last);
    }
    let previous = record.history.recovery;
    record.history.is_restored = false;
    record.history.recovery = Some(StoreRecovery {
        first_revision: record.revision,
        last_node: previous.map_or(record.last_node, |recovery| recovery.last_node),
        last_host: previous.map_or(record.last_host, |recovery| recovery.last_host),
        is_proven: highest_seen.is_some(),
        has_unheard_nodes: true,
    });
    // These have only 32 bits, so a random step separates two recoveries from one backup. A node's NVMe
    // controller identifier is its own modulo `MAX_CONTROLLER_ID`, and must stay unique too.
    record.last_node.0 += NODE_MARGIN + MAX_CONTROLLER_ID * cluster.rng.random_range(0..256);
    record.last_host.0 += cluster.rng.random_range(HOST_MARGIN..16 * HOST_MARGIN);
    Vec::from_iter(cluster.hosts.keys().copied()).into_iter().for_each(|id| skip_namespace_ids(cluster, id));
}

/// Keeps the margin above the identifier of an adopted node, in the NVMe controller identifier too.
fn skip_node_ids(cluster: &mut ClusterState, id: NodeId) {
    let [last, min] = [cluster.record.last_node.0, id.0 + NODE_MARGIN];
    cluster.record.last_node.0 = last.max(min) / MAX_CONTROLLER_ID * MAX_CONTROLLER_ID
        + (last % MAX_CONTROLLER_ID).max(min % MAX_CONTROLLER_ID);
}

fn skip_host_ids(cluster: &mut ClusterState, id: HostId) {
    cluster.record.last_host.0 = cluster.record.last_host.0.max(id.0 + HOST_MARGIN);
}

/// A host may still hold a namespace identifier of the lost history. They are allocated in a cycle.
fn skip_namespace_ids(cluster: &mut ClusterState, id: HostId) {
    let step = cluster.rng.random_range(MAX_NSID / 4..MAX_NSID / 2);
    cluster
        .update_host(id, Priority::Planned, |record| record.last_nsid = (record.last_nsid + step) % MAX_NSID);
}
