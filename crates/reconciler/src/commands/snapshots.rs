//! Routes the creation and deletion of a snapshot to the volume's target, which keeps the list in its log.
//!
//! The store has no record of a snapshot. A change is idempotent by name, so it is sent again to each new target.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use voldrain_api::{self as api, ApiError, ErrorKind};
use voldrain_types::control::ControllerMessage;
use voldrain_types::{
    Epoch, Feature, FillSource, MAX_SNAPSHOT_COUNT, NodeId, Snapshot, SnapshotChange, SnapshotKind,
    SnapshotOutcome, Timestamp, VolumeId,
};

use super::Reply;
use crate::fills::{describe_fill, iter_clones};
use crate::moves::destinations::is_movable;
use crate::state::{ClusterState, Volume};
use crate::validation::{find_snapshot_volume, find_volume, reject_argument, validate_name};
use crate::views::blockers::describe_volume;
use crate::views::snapshots::{build_snapshot_view, find_snapshot, get_snapshots};
use crate::{CommandId, Output, Reconciler};

/// Exceeds the longest failover.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Attempt {
    Waiting { until: Timestamp },
    Sent { request_id: u64, node: NodeId, epoch: Epoch },
}

struct PendingChange {
    actor: String,
    volume: VolumeId,
    change: SnapshotChange,
    /// Whether the volume had the snapshot when the command began. An earlier attempt hides that from the target.
    existed: bool,
    attempt: Attempt,
    has_been_sent: bool,
    deadline: Timestamp,
}

#[derive(Default)]
pub(crate) struct SnapshotCommands {
    pending: BTreeMap<CommandId, PendingChange>,
    /// The transaction of this leader that excludes older releases. No snapshot is created before its commit.
    feature_transaction_index: u64,
}

fn get_name(change: &SnapshotChange) -> &str {
    let (SnapshotChange::Create { name, .. } | SnapshotChange::Delete { name }) = change;
    name
}

fn validate_snapshot_name(name: &str) -> Result<(), ApiError> {
    validate_name("snapshot name", name)?;
    if name.contains('@') {
        return reject_argument(format!(
            "the snapshot name {name:?} must not contain @, which separates it from its volume"
        ));
    }
    Ok(())
}

/// Only the latest version of a block is compared and rewritten if it has the checksum of release 0.2.0, so no snapshot may
/// retain such a block. A volume with a snapshot has passed this check, even if a restored store does not record that.
pub(super) fn check_strong_checksums(volume: &Volume) -> Result<(), ApiError> {
    if volume.stored.has_strong_checksums || volume.observed.snapshots.iter().flatten().next().is_some() {
        return Ok(());
    }
    let name = &volume.get_record().name;
    let message = format!(
        "volume {name} may have blocks with the weak checksum of release 0.2.0; run `voldrain verify {name}` while all its \
         replicas are in sync, and if this error remains, again after it has rewritten them in the background"
    );
    Err(ApiError::new(ErrorKind::Conflict, message))
}

fn check_snapshot_unused(
    cluster: &ClusterState,
    volume: &Volume,
    snapshot: &Snapshot,
) -> Result<(), ApiError> {
    let revert = FillSource::Revert { snapshot: snapshot.uuid };
    let reverted = volume.get_record().fill.as_ref().filter(|fill| fill.source == revert).map(|_| volume);
    let clones = iter_clones(cluster, volume).filter(|(_, source)| source.snapshot == snapshot.uuid);
    clones.map(|(clone, _)| clone).chain(reverted).next().map_or(Ok(()), |reader| {
        let (name, reader) = (&snapshot.name, &reader.get_record().name);
        let message =
            format!("the snapshot {name} is being copied to volume {reader}; delete it after that has ended");
        Err(ApiError::new(ErrorKind::Unsafe, message))
    })
}

impl SnapshotCommands {
    /// Like `views::snapshots::find_snapshot`, but refuses a snapshot whose deletion is pending.
    pub(super) fn find_source_snapshot<'a>(
        &self,
        cluster: &ClusterState,
        volume: &'a Volume,
        reference: &str,
    ) -> Result<&'a Snapshot, ApiError> {
        let snapshot = find_snapshot(cluster, volume, reference)?;
        let deletion = SnapshotChange::Delete { name: snapshot.name.clone() };
        match self
            .pending
            .values()
            .any(|pending| pending.volume == volume.get_record().id && pending.change == deletion)
        {
            true => Err(ApiError::new(
                ErrorKind::Conflict,
                format!("the snapshot {} is being deleted", snapshot.name),
            )),
            false => Ok(snapshot),
        }
    }

    /// Whether the volume was kept for its snapshots, and its target reports that it has none.
    pub fn is_volume_expired(&self, cluster: &ClusterState, id: VolumeId) -> bool {
        let volume = &cluster.volumes[&id];
        volume.stored.is_kept_for_snapshots
            && volume.has_served()
            && !cluster.record.history.has_unreported_nodes()
            && self.pending.values().all(|pending| pending.volume != id)
            && self.check_no_snapshots(cluster, &volume.get_record().name).is_ok()
    }

    pub fn count_pending(&self) -> usize {
        self.pending.len()
    }

    pub fn start_creation(
        &mut self,
        cluster: &mut ClusterState,
        id: CommandId,
        actor: &str,
        request: api::SnapshotRequest,
    ) -> Result<(), ApiError> {
        validate_snapshot_name(&request.name)?;
        let volume = find_snapshot_volume(cluster, &request.volume)?;
        check_strong_checksums(&cluster.volumes[&volume])?;
        if cluster.volumes[&volume].stored.is_kept_for_snapshots {
            return Err(ApiError::new(ErrorKind::Conflict, format!("volume {} is deleted", request.volume)));
        } else if let Some(cause) = describe_fill(cluster, &cluster.volumes[&volume]) {
            let message = format!("volume {} can have no new snapshot now: {cause}", request.volume);
            return Err(ApiError::new(ErrorKind::Conflict, message));
        }
        if find_snapshot(cluster, &cluster.volumes[&volume], &request.name).is_err() {
            crate::snapshot_space::check_snapshot_capacity(cluster, &cluster.volumes[&volume])?;
            super::quotas::check_snapshot_quota(
                cluster,
                volume,
                self.pending.values().map(|pending| pending.volume),
            )?;
        }
        self.enable_snapshots(cluster).map_err(|message| ApiError::new(ErrorKind::Conflict, message))?;
        let uuid = uuid::Builder::from_random_bytes(cluster.rng.random()).into_uuid();
        let change = SnapshotChange::Create {
            uuid,
            name: request.name,
            created_at_ms: cluster.get_unix_time_ms(),
            kind: SnapshotKind::Manual,
        };
        self.add_change(cluster, id, actor, volume, change);
        Ok(())
    }

    /// Returns false if the snapshot cannot exist, so that no target need be asked.
    pub fn start_deletion(
        &mut self,
        cluster: &ClusterState,
        id: CommandId,
        actor: &str,
        volume: &str,
        name: String,
    ) -> Result<bool, ApiError> {
        validate_snapshot_name(&name)?;
        let Ok(volume) = find_snapshot_volume(cluster, volume) else { return Ok(false) };
        let name = match find_snapshot(cluster, &cluster.volumes[&volume], &name) {
            Ok(snapshot) => {
                check_snapshot_unused(cluster, &cluster.volumes[&volume], snapshot)?;
                snapshot.name.clone()
            }
            // Only the list translates a UUID to the name that the target needs.
            Err(error) if error.kind == ErrorKind::Unavailable && name.parse::<uuid::Uuid>().is_ok() => {
                return Err(error);
            }
            Err(_) => name,
        };
        // Even a restored store may have a snapshot that it does not know of, but not on a node of an older release.
        let node = &cluster.nodes[&cluster.volumes[&volume].get_record().target_node];
        let may_exist = node.record.feature_level >= Feature::Snapshots.get_level();
        if may_exist {
            self.add_change(cluster, id, actor, volume, SnapshotChange::Delete { name });
        }
        Ok(may_exist)
    }

    pub(super) fn enable_snapshots(&mut self, cluster: &mut ClusterState) -> Result<(), String> {
        cluster.require_feature(Feature::Snapshots)?;
        if !std::mem::replace(&mut cluster.record.has_had_snapshots, true) {
            self.feature_transaction_index = cluster.writes.request_confirmation();
        }
        Ok(())
    }

    fn add_change(
        &mut self,
        cluster: &ClusterState,
        id: CommandId,
        actor: &str,
        volume: VolumeId,
        change: SnapshotChange,
    ) {
        let mut snapshots = cluster.volumes[&volume].observed.snapshots.iter().flatten();
        let pending = PendingChange {
            actor: actor.to_owned(),
            volume,
            existed: snapshots.any(|status| status.snapshot.name == get_name(&change)),
            change,
            attempt: Attempt::Waiting { until: cluster.now },
            has_been_sent: false,
            deadline: cluster.now + COMMAND_TIMEOUT,
        };
        self.pending.insert(id, pending);
    }

    /// Refuses the deletion of a volume that has a manual snapshot or an unfinished clone, or may have one.
    pub fn check_no_snapshots(&self, cluster: &ClusterState, name: &str) -> Result<(), ApiError> {
        let Ok(id) = find_volume(cluster, name) else { return Ok(()) };
        let remedy = "or force the deletion";
        if let Some((clone, _)) = iter_clones(cluster, &cluster.volumes[&id]).next() {
            let clone = &clone.get_record().name;
            let message = format!("volume {name} is being copied to volume {clone}; wait for that, {remedy}");
            return Err(ApiError::new(ErrorKind::Unsafe, message));
        }
        let snapshots = get_snapshots(cluster, &cluster.volumes[&id]).map_err(|error| {
            ApiError::new(ErrorKind::Unsafe, format!("{error}; try again later, {remedy}"))
        })?;
        let pending = self.pending.values().filter(|pending| pending.volume == id);
        let manual = snapshots.iter().filter(|status| status.snapshot.kind == SnapshotKind::Manual);
        let mut names = manual.map(|status| status.snapshot.name.as_str()).chain(
            pending
                .filter(|pending| matches!(pending.change, SnapshotChange::Create { .. }))
                .map(|pending| get_name(&pending.change)),
        );
        names.next().map_or(Ok(()), |first| {
            let message =
                format!("volume {name} has snapshots, such as {first}; delete them first, {remedy}");
            Err(ApiError::new(ErrorKind::Unsafe, message))
        })
    }

    pub fn handle_disconnection(&mut self, node: NodeId, now: Timestamp) {
        for pending in self.pending.values_mut() {
            if matches!(pending.attempt, Attempt::Sent { node: sent_node, .. } if sent_node == node) {
                pending.attempt = Attempt::Waiting { until: now + RETRY_DELAY };
            }
        }
    }

    pub fn handle_outcome(
        &mut self,
        cluster: &mut ClusterState,
        node: NodeId,
        request_id: u64,
        outcome: SnapshotOutcome,
    ) -> Option<Output> {
        // The leader has ignored the status of a former target, so only the current one's answer fits the list.
        let (&id, pending) = self.pending.iter_mut().find(|(_, pending)| {
            let epoch = cluster.volumes.get(&pending.volume).map(|volume| volume.get_record().epoch);
            epoch.is_some_and(|epoch| pending.attempt == Attempt::Sent { request_id, node, epoch })
        })?;
        let (volume, name) = (&cluster.volumes[&pending.volume], get_name(&pending.change));
        let listed = volume.observed.snapshots.iter().flatten().find(|status| status.snapshot.name == name);
        let (result, action) = match (outcome, &pending.change, listed) {
            (SnapshotOutcome::Committed { .. }, SnapshotChange::Create { uuid, .. }, Some(status)) => {
                let action = (status.snapshot.uuid == *uuid).then_some("created");
                (Ok(Reply::Snapshot(build_snapshot_view(volume, status))), action)
            }
            (SnapshotOutcome::Committed { existed }, SnapshotChange::Delete { .. }, _) => {
                let deletion = api::Deletion { existed: existed || pending.existed, ..Default::default() };
                let action = deletion.existed.then_some("deleted");
                (Ok(Reply::Deleted(deletion)), action)
            }
            (SnapshotOutcome::LimitExceeded, ..) => {
                let volume = &volume.get_record().name;
                let message = format!(
                    "volume {volume} has {MAX_SNAPSHOT_COUNT} snapshots, which is the limit; delete one first"
                );
                (Err(ApiError::new(ErrorKind::LimitExceeded, message)), None)
            }
            (SnapshotOutcome::Committed { .. } | SnapshotOutcome::Unavailable, ..) => {
                pending.attempt = Attempt::Waiting { until: cluster.now + RETRY_DELAY };
                return None;
            }
        };
        if let Some(action) = action {
            let message = format!("{action} the snapshot {name}");
            cluster.log_event("snapshot", Some(&pending.actor), None, Some(pending.volume), message);
        }
        cluster.work.mark_dirty(pending.volume);
        self.pending.remove(&id);
        Some(Output::CommandFinished { id, result })
    }

    /// Takes the list out of the volume's latest status, so that it outlasts that of a target without one.
    pub fn record_snapshots(&mut self, cluster: &mut ClusterState, id: VolumeId) {
        let observed = cluster.volumes.contains_key(&id).then(|| cluster.observe_volume(id));
        let Some(observed) = observed else { return };
        let Some(list) = observed.status.as_mut().and_then(|status| status.snapshots.take()) else { return };
        let mut removed = observed.snapshots.take().unwrap_or_default();
        removed.retain(|old| {
            let is_deleting = |pending: &PendingChange| {
                pending.volume == id && get_name(&pending.change) == old.snapshot.name
            };
            old.snapshot.kind == SnapshotKind::Manual
                && list.snapshots.iter().all(|new| new.snapshot.uuid != old.snapshot.uuid)
                && !self.pending.values().any(is_deleting)
        });
        let has_snapshots = !list.snapshots.is_empty();
        observed.snapshots = Some(Arc::unwrap_or_clone(list).snapshots);
        for status in removed {
            let name = status.snapshot.name;
            let message = format!(
                "the snapshot {name} is gone: an earlier request deleted it, or a recovery could not keep it"
            );
            cluster.log_event("snapshot", None, None, Some(id), message);
        }
        // A restored store may predate the first snapshot. An older node in its records has been upgraded, and reports that.
        if has_snapshots && !cluster.record.has_had_snapshots {
            _ = self.enable_snapshots(cluster);
        }
    }
}

impl PendingChange {
    /// Returns the message for the volume's target if one is due, or the result if the command can get no further.
    fn advance(
        &mut self,
        cluster: &mut ClusterState,
    ) -> Result<Option<(NodeId, ControllerMessage)>, ApiError> {
        let Some(volume) = cluster.volumes.get(&self.volume) else {
            return Err(ApiError::new(ErrorKind::NotFound, "the volume was deleted meanwhile"));
        };
        let record = volume.get_record();
        if cluster.now >= self.deadline {
            let cause =
                describe_volume(cluster, volume).unwrap_or_else(|| "its target does not answer".into());
            let (name, kind) =
                (&record.name, if self.has_been_sent { ErrorKind::Timeout } else { ErrorKind::Unavailable });
            let effect = if self.has_been_sent { "; the request may still take effect" } else { "" };
            return Err(ApiError::new(
                kind,
                format!("the snapshots of volume {name} cannot change now: {cause}{effect}"),
            ));
        }
        let is_due = match self.attempt {
            Attempt::Waiting { until } => until <= cluster.now,
            Attempt::Sent { epoch, .. } => epoch != record.epoch,
        };
        // A deletion also goes to a target that a full disk keeps from serving.
        let is_ready = match self.change {
            SnapshotChange::Create { .. } => is_movable(cluster, volume),
            SnapshotChange::Delete { .. } => {
                volume.get_epoch_status().is_some() && cluster.nodes[&record.target_node].is_reachable()
            }
        };
        if !is_due || !is_ready {
            return Ok(None);
        }
        let (node, epoch) = (record.target_node, record.epoch);
        // The answer to an earlier leader's request must not match this one.
        let request_id = cluster.rng.random();
        (self.attempt, self.has_been_sent) = (Attempt::Sent { request_id, node, epoch }, true);
        Ok(Some((
            node,
            ControllerMessage::ChangeSnapshots {
                request_id,
                volume: self.volume,
                change: self.change.clone(),
            },
        )))
    }
}

impl Reconciler {
    pub(crate) fn advance_snapshot_commands(&mut self) {
        let SnapshotCommands { pending, feature_transaction_index } = &mut self.commands.snapshots;
        if self.cluster.writes.committed_count < *feature_transaction_index {
            return;
        }
        let mut messages = Vec::new();
        pending.retain(|&id, pending| match pending.advance(&mut self.cluster) {
            Ok(message) => {
                messages.extend(message);
                true
            }
            Err(error) => {
                self.outputs.push_back(Output::CommandFinished { id, result: Err(error) });
                false
            }
        });
        messages.into_iter().for_each(|(node, message)| self.send_message(node, message));
    }
}
