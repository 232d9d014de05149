//! Operator commands. Each is validated before it changes anything, and answered after its commit.

mod allocation;
mod apply;
mod fills;
mod guards;
mod hosts;
mod nodes;
pub(crate) mod ownership;
pub(crate) mod protection;
mod quotas;
mod rate_limits;
mod recover;
mod replicas;
mod repositories;
mod revocations;
mod snapshots;
mod verify;
mod volumes;
mod writers;

use std::collections::BTreeSet;

use voldrain_api::{self as api, ApiError, ErrorKind};
use voldrain_types::{NodeId, ReplicaId, Timestamp, VolumeId};

use self::guards::{check_records_confirmed, check_records_witnessed};
use self::hosts::{delete_host, delete_host_conflict, set_host_secret};
use self::nodes::{cordon_nodes, delete_node, delete_orphan, drain_nodes, evacuate_nodes, uncordon_nodes};
use self::recover::{recover_store, recover_volume};
pub(crate) use self::volumes::remove_volume;
use self::volumes::{attach_volume, delete_volume, detach_volume, grow_volume, move_volume, set_volume};
use crate::disks::replacement::{Replacement, supersede_disks};
use crate::moves::rebalance::Requester;
use crate::record_holders::{MAX_COMMAND_DELAY, are_records_saved, lacks_quorum};
use crate::rollback::cold_start::advance_cold_start;
use crate::state::ClusterState;
use crate::validation::{check_nodes_decided, find_host, find_node};
use crate::views::build_drain_view;
use crate::{CommandId, Output, Reconciler, RecordKey, RolloutRecord, rollout};

const MAX_PENDING_COMMANDS: usize = 1024;

#[derive(Clone, Debug)]
pub enum Command {
    Apply(api::ApplyRequest),
    /// With `force`, also if it is attached or has snapshots.
    DeleteVolume {
        volume: String,
        force: bool,
    },
    /// See `api::DeleteVolumeQuery::keep_snapshots`.
    DeleteVolumeKeepingSnapshots {
        volume: String,
    },
    Revert {
        volume: String,
        request: api::RevertRequest,
    },
    Grow {
        volume: String,
        request: api::GrowRequest,
    },
    Attach {
        volume: String,
        request: api::AttachRequest,
    },
    Detach {
        volume: String,
        request: api::DetachRequest,
    },
    SetVolume {
        volume: String,
        request: api::SetVolumeRequest,
    },
    Move {
        volume: String,
        request: api::MoveRequest,
    },
    MoveReplica {
        volume: String,
        request: api::MoveReplicaRequest,
    },
    RebalanceReplicas(api::RebalanceRequest),
    SetBackground(api::BackgroundRequest),
    Recover {
        volume: String,
        request: api::RecoverRequest,
    },
    Verify {
        volume: String,
    },
    ListAllocation {
        volume: String,
        offset_bytes: u64,
    },
    CreateSnapshot(api::SnapshotRequest),
    DeleteSnapshot {
        volume: String,
        name: String,
    },
    SetQuota(api::QuotaRequest),
    RequestBackup {
        volume: String,
        request: api::BackupVolumeRequest,
    },
    CancelBackup {
        volume: String,
    },
    ListBackups(api::BackupQuery),
    DeleteBackup(api::DeleteBackupQuery),
    RevokeCertificate(api::RevocationRequest),
    SetHostSecret(api::HostSecretRequest),
    /// With `force`, also if it has a secret.
    DeleteHost {
        host_nqn: String,
        force: bool,
    },
    DeleteHostConflict {
        host_nqn: String,
    },
    Cordon(api::LabelRequest),
    Uncordon(api::LabelRequest),
    Drain(api::DrainRequest),
    Evacuate(api::EvacuateRequest),
    /// With `force`, also forgets the stale replicas of an offline node.
    RemoveNode {
        node: String,
        force: bool,
    },
    UpdateDisk {
        node: String,
        request: api::DiskRequest,
    },
    ReplaceNode {
        node: String,
        request: api::ReplaceNodeRequest,
    },
    /// With `force`, also if its volume is not healthy.
    DeleteOrphan {
        node: String,
        replica: ReplicaId,
        force: bool,
    },
    Rebalance(api::RebalanceRequest),
    RecoverStore(api::RecoverStoreRequest),
    StartRollout(api::RolloutRequest),
    UpdateRollout {
        label: String,
        action: api::RolloutAction,
    },
}

impl Command {
    /// Whether it fails unless a quorum of record holders saves it, because a restore would undo it unnoticed. The others take
    /// effect only on the nodes that save them, or repair a cluster whose nodes cannot connect.
    fn needs_record_holder(&self, cluster: &ClusterState) -> bool {
        if let Self::SetHostSecret(request) = self {
            // For an attached host, the client waits until the nodes of its paths have saved the change.
            return find_host(cluster, &request.host_nqn)
                .ok()
                .is_none_or(|id| cluster.hosts[&id].namespaces.is_empty());
        }
        // A claim expires by itself, and its runner must keep it while one of two nodes restarts.
        if let Self::UpdateRollout { action, .. } = self {
            return !matches!(
                action,
                api::RolloutAction::RenewClaim { .. } | api::RolloutAction::ReleaseClaim { .. }
            );
        }
        matches!(
            self,
            Self::DeleteVolume { .. }
                | Self::DeleteVolumeKeepingSnapshots { .. }
                | Self::SetBackground(_)
                | Self::SetQuota(_)
                | Self::RevokeCertificate(_)
                | Self::DeleteHost { .. }
                | Self::Cordon(_)
                | Self::Uncordon(_)
                | Self::Drain(_)
                | Self::Evacuate(_)
                | Self::StartRollout(_)
        )
    }
}

#[derive(Clone, Debug)]
pub enum Reply {
    Applied(api::ApplyResult),
    Deleted(api::Deletion),
    Volume(Box<api::Volume>),
    Verified(api::Verification),
    Allocation(api::Allocation),
    Backups(api::BackupPage),
    Snapshot(api::Snapshot),
    Host(api::Host),
    Quota(api::Quota),
    Revocations(Vec<String>),
    Nodes(Vec<api::Node>),
    Drains(Vec<api::Drain>),
    Plan(api::DrainPlan),
    ReplicaPlan(api::ReplicaPlan),
    Background(api::Background),
    Replaced(api::NodeReplacement),
    Rollout(Box<api::Rollout>),
    Done,
}

/// A reply, or the view to build once the command is committed.
pub(crate) enum PendingReply {
    Fixed(Reply),
    Volume(String),
    Host(String),
    Nodes(Vec<NodeId>),
    Drains(Vec<NodeId>),
    Rollout(String),
}

pub(crate) struct Accepted {
    pub reply: PendingReply,
    /// The records that the reply vouches for, changed by this command or not.
    pub keys: Vec<RecordKey>,
}

impl Accepted {
    /// A reply that needs only a transaction that confirms leadership.
    pub fn with_reply(reply: Reply) -> Self {
        Self { reply: PendingReply::Fixed(reply), keys: Vec::new() }
    }
}

/// Waits for all queued removals, because a repeated request must not be answered before the deletion of the
/// first is durable.
fn accept_deletion(cluster: &ClusterState, existed: bool) -> Accepted {
    Accepted {
        keys: cluster.list_queued_removals(),
        ..Accepted::with_reply(Reply::Deleted(api::Deletion { existed, ..Default::default() }))
    }
}

#[derive(Default)]
pub(crate) struct PendingCommands {
    /// With the index of the first transaction that begins after the command.
    uncommitted: Vec<(CommandId, u64, Accepted)>,
    /// Committed, with the revision that the record holders must save, and the deadline for that.
    unsaved: Vec<(CommandId, voldrain_types::StoreRevision, Timestamp, Result<Reply, ApiError>)>,
    /// The pending commands for which `Command::needs_record_holder` is true.
    holder_commands: BTreeSet<CommandId>,
    pub verifications: verify::Verifications,
    pub allocations: allocation::AllocationQueries,
    pub repositories: repositories::RepositoryQueries,
    pub snapshots: snapshots::SnapshotCommands,
}

impl PendingCommands {
    /// Call it when no transaction is in flight.
    pub fn forget_committed_keys(&mut self, cluster: &ClusterState) {
        for (_, _, accepted) in &mut self.uncommitted {
            accepted.keys.retain(|&key| cluster.writes.is_pending(key));
        }
    }
}

impl Reconciler {
    /// Runs `command` for the identity `actor`. Exactly one `CommandFinished` with `id` follows.
    pub fn submit_command(&mut self, now: Timestamp, id: CommandId, actor: &str, command: Command) {
        self.advance_time(now);
        let needs_record_holder = command.needs_record_holder(&self.cluster);
        match self.run_command(id, actor, command) {
            Ok(Some(accepted)) => {
                self.commands.holder_commands.extend(needs_record_holder.then_some(id));
                self.accept_command(id, accepted)
            }
            Ok(None) => {}
            Err(error) => self.finish_command(id, Err(error)),
        }
    }

    pub(crate) fn accept_command(&mut self, id: CommandId, accepted: Accepted) {
        let transaction_index = self.cluster.writes.request_confirmation();
        self.commands.uncommitted.push((id, transaction_index, accepted));
    }

    fn run_command(
        &mut self,
        id: CommandId,
        actor: &str,
        command: Command,
    ) -> Result<Option<Accepted>, ApiError> {
        if self.commands.uncommitted.len()
            + self.commands.unsaved.len()
            + self.commands.verifications.count_pending()
            + self.commands.allocations.count_pending()
            + self.commands.snapshots.count_pending()
            >= MAX_PENDING_COMMANDS
        {
            let message = format!("{MAX_PENDING_COMMANDS} commands are pending already; try again later");
            return Err(ApiError::new(ErrorKind::Unavailable, message));
        }
        let cluster = &mut self.cluster;
        // Every answer of an empty store would be wrong, and a new record would keep it from being rebuilt.
        if cluster.nodes.is_empty()
            && !matches!(command, Command::RecoverStore(_) | Command::DeleteHost { .. })
            && let Some(message) = self.disks.describe_lost_store(cluster)
        {
            return Err(ApiError::new(ErrorKind::Unsafe, message));
        }
        check_records_confirmed(cluster, &self.recovery, &command)?;
        ownership::check_ownership(cluster, actor, &command)?;
        // The reports since the last periodic check may have ended the wait.
        advance_cold_start(cluster, &self.rollouts.measurements);
        check_records_witnessed(cluster, &command)?;
        let accepted = match command {
            Command::Apply(request) => {
                fills::apply_with_sources(cluster, &mut self.commands.snapshots, actor, request)
            }
            Command::Revert { volume, request } => {
                fills::revert_volume(cluster, &self.commands.snapshots, actor, &volume, &request)
            }
            Command::DeleteVolumeKeepingSnapshots { volume } => {
                match self.commands.snapshots.check_no_snapshots(cluster, &volume) {
                    Ok(()) => delete_volume(cluster, actor, &volume, false),
                    Err(_) => volumes::keep_volume_for_snapshots(cluster, actor, &volume),
                }
            }
            Command::DeleteVolume { volume, force } => {
                if !force {
                    self.commands.snapshots.check_no_snapshots(cluster, &volume)?;
                }
                delete_volume(cluster, actor, &volume, force)
            }
            Command::CreateSnapshot(request) => {
                return self.commands.snapshots.start_creation(cluster, id, actor, request).map(|()| None);
            }
            Command::DeleteSnapshot { volume, name } => {
                let is_started = self.commands.snapshots.start_deletion(cluster, id, actor, &volume, name)?;
                return Ok((!is_started).then(|| accept_deletion(cluster, false)));
            }
            Command::RequestBackup { volume, request } => {
                protection::request_backup(cluster, actor, volume, request)
            }
            Command::CancelBackup { volume } => protection::cancel_backup(cluster, actor, volume),
            Command::ListBackups(query) => {
                return self.query_repository(id, actor, query.build_repository_query(actor)?);
            }
            Command::DeleteBackup(query) => {
                return self.query_repository(id, actor, query.build_repository_query(actor)?);
            }
            Command::Grow { volume, request } => grow_volume(cluster, actor, volume, &request),
            Command::Attach { volume, request } => attach_volume(cluster, actor, volume, request),
            Command::Detach { volume, request } => detach_volume(cluster, actor, volume, &request),
            Command::SetVolume { volume, request } => set_volume(cluster, actor, volume, &request),
            Command::Move { volume, request } => move_volume(cluster, actor, volume, &request),
            Command::Recover { volume, request } => recover_volume(cluster, actor, volume, &request),
            Command::Verify { volume } => {
                let (node, message) = self.commands.verifications.start(
                    cluster,
                    Some(id),
                    crate::validation::find_volume(cluster, &volume)?,
                )?;
                self.send_message(node, message);
                return Ok(None);
            }
            Command::ListAllocation { volume, offset_bytes } => {
                let (node, message) =
                    self.commands.allocations.start_query(cluster, id, &volume, offset_bytes)?;
                self.send_message(node, message);
                return Ok(None);
            }
            Command::MoveReplica { volume, request } => {
                replicas::request_replica_move(cluster, actor, volume, &request)
            }
            Command::RebalanceReplicas(request) => {
                replicas::rebalance_replicas(cluster, &self.background_moves, actor, &request)
            }
            Command::SetBackground(request) => {
                replicas::set_background_paused(cluster, actor, request.paused);
                Ok(Accepted::with_reply(Reply::Background(self.get_background())))
            }
            Command::RevokeCertificate(request) => revocations::revoke_certificate(cluster, actor, request),
            Command::SetQuota(request) => quotas::set_quota(cluster, actor, request),
            Command::SetHostSecret(request) => set_host_secret(cluster, &self.host_access, actor, request),
            Command::DeleteHost { host_nqn, force } => {
                delete_host(cluster, &mut self.host_access, actor, &host_nqn, force)
            }
            Command::DeleteHostConflict { host_nqn } => {
                delete_host_conflict(cluster, &self.host_access, actor, &host_nqn)
            }
            Command::Cordon(request) => cordon_nodes(cluster, actor, &request),
            Command::Uncordon(request) => uncordon_nodes(cluster, actor, &request),
            Command::Drain(request) => drain_nodes(cluster, &self.rollouts.measurements, actor, &request),
            Command::Evacuate(request) => evacuate_nodes(cluster, actor, &request),
            Command::RemoveNode { node, force } => delete_node(cluster, actor, &node, force),
            Command::UpdateDisk { node, request } => {
                let id = find_node(cluster, &node)?;
                self.disks.update_disk(cluster, actor, id, &request)?;
                Ok(Accepted { reply: PendingReply::Nodes(vec![id]), keys: vec![RecordKey::Node(id)] })
            }
            Command::ReplaceNode { node, request } => self.replace_node(actor, node, request),
            Command::DeleteOrphan { node, replica, force } => {
                delete_orphan(cluster, actor, &node, replica, force)
            }
            Command::Rebalance(request) => {
                check_nodes_decided(cluster)?;
                let requester = Requester::Command { id, actor: actor.to_owned(), dry_run: request.dry_run };
                self.rebalancer.check_capacity()?;
                self.rebalancer.enqueue(requester);
                return Ok(None);
            }
            Command::RecoverStore(request) => {
                if let Some(rollback) =
                    recover_store(cluster, &mut self.recovery, &mut self.disks, actor, &request)?
                {
                    self.start_recovery(rollback);
                }
                Ok(Accepted::with_reply(Reply::Done))
            }
            Command::StartRollout(request) => {
                self.run_rollout_command(&request.label.clone(), |pass| pass.start_rollout(actor, request))
            }
            Command::UpdateRollout { label, action } => {
                self.run_rollout_command(&label.clone(), |pass| pass.update_rollout(actor, label, action))
            }
        };
        accepted.map(Some)
    }

    fn query_repository(
        &mut self,
        id: CommandId,
        actor: &str,
        query: voldrain_types::RepositoryQuery,
    ) -> Result<Option<Accepted>, ApiError> {
        let (node, message) = self.commands.repositories.start_query(&mut self.cluster, id, actor, query)?;
        self.send_message(node, message);
        Ok(None)
    }

    fn replace_node(
        &mut self,
        actor: &str,
        name: String,
        request: api::ReplaceNodeRequest,
    ) -> Result<Accepted, ApiError> {
        let id = find_node(&self.cluster, &name)?;
        let outcome = match self.disks.decide_replacement(&self.cluster, id, request)? {
            Replacement::Done(outcome) => outcome,
            Replacement::Supersede(outcome, successor) => {
                self.disconnect_superseded_node(id);
                supersede_disks(
                    &mut self.cluster,
                    Some(actor),
                    id,
                    successor.as_deref(),
                    request.accept_data_loss,
                );
                outcome
            }
        };
        let reply = Reply::Replaced(api::NodeReplacement { node: name, outcome });
        Ok(Accepted { reply: PendingReply::Fixed(reply), keys: vec![RecordKey::Node(id)] })
    }

    fn run_rollout_command(
        &mut self,
        label: &str,
        run: impl FnOnce(&mut rollout::Pass) -> Result<RolloutRecord, ApiError>,
    ) -> Result<Accepted, ApiError> {
        let unfinished = self.cluster.iter_active_rollouts().find(|rollout| rollout.label == label);
        let id = unfinished.map_or(self.cluster.record.last_rollout + 1, |rollout| rollout.id);
        let mut pass = self.start_rollout_pass(id);
        let record = run(&mut pass)?;
        let accepted = Accepted {
            reply: PendingReply::Rollout(record.label.clone()),
            keys: vec![RecordKey::Rollout(record.id)],
        };
        let mut actions = pass.actions;
        actions.push(rollout::Action::Save(Box::new(record)));
        self.apply_rollout_actions(actions);
        Ok(accepted)
    }

    fn finish_command(&mut self, id: CommandId, result: Result<Reply, ApiError>) {
        self.outputs.push_back(Output::CommandFinished { id, result });
    }

    pub(crate) fn finish_committed_commands(&mut self) {
        let committed_count = self.cluster.writes.committed_count;
        let finished: Vec<_> = (self.commands.uncommitted)
            .extract_if(.., |(_, index, accepted)| *index <= committed_count && accepted.keys.is_empty())
            .collect();
        for (id, _, accepted) in finished {
            let result = self.build_reply(accepted.reply);
            let revision = self.cluster.publisher.saved.shared_revision;
            self.commands.unsaved.push((id, revision, self.cluster.now + MAX_COMMAND_DELAY, result));
        }
        self.finish_saved_commands();
    }

    pub(crate) fn finish_saved_commands(&mut self) {
        let (cluster, PendingCommands { unsaved, holder_commands, .. }) = (&self.cluster, &mut self.commands);
        for (id, revision, deadline, mut result) in std::mem::take(unsaved) {
            let is_unprotected = holder_commands.contains(&id) && lacks_quorum(cluster, revision);
            if cluster.now < deadline && (is_unprotected || !are_records_saved(cluster, revision)) {
                unsaved.push((id, revision, deadline, result));
                continue;
            }
            if is_unprotected {
                let message = "the change is committed, but too few nodes have saved it, so a restore of the \
                               control store could undo it; start a node, and repeat the command";
                result = Err(ApiError::new(ErrorKind::Unavailable, message));
            }
            holder_commands.remove(&id);
            self.outputs.push_back(Output::CommandFinished { id, result });
        }
    }

    fn build_reply(&self, reply: PendingReply) -> Result<Reply, ApiError> {
        let cluster = &self.cluster;
        let iter_nodes = |ids: Vec<NodeId>| ids.into_iter().filter_map(|id| cluster.nodes.get(&id));
        Ok(match reply {
            PendingReply::Fixed(reply) => reply,
            PendingReply::Volume(name) => Reply::Volume(Box::new(self.get_volume(&name)?)),
            PendingReply::Host(nqn) => {
                Reply::Host(self.build_host_view(&cluster.hosts[&find_host(cluster, &nqn)?]))
            }
            PendingReply::Nodes(ids) => {
                Reply::Nodes(iter_nodes(ids).map(|node| self.build_node_view(node)).collect())
            }
            PendingReply::Drains(ids) => {
                Reply::Drains(iter_nodes(ids).map(|node| build_drain_view(cluster, node)).collect())
            }
            PendingReply::Rollout(label) => Reply::Rollout(Box::new(self.get_rollout(&label)?)),
        })
    }
}

fn accept_volume(id: VolumeId, name: String) -> Result<Accepted, ApiError> {
    Ok(Accepted { reply: PendingReply::Volume(name), keys: vec![RecordKey::Volume(id)] })
}
