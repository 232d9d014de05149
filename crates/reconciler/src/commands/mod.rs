//! Operator commands. Each is validated before it changes anything, and answered after its commit.

mod apply;
mod hosts;
mod nodes;
mod rate_limits;
mod recover;
mod validation;
mod verify;
mod volumes;
mod writers;

use std::collections::BTreeMap;

use voldrain_api::{self as api, ApiError, ErrorKind};
use voldrain_types::{NodeId, ReplicaId, Timestamp};

use crate::rebalance::Requester;
use crate::{CommandId, Output, Reconciler, RecordKey};
pub(crate) use validation::*;

const MAX_PENDING_COMMANDS: usize = 1024;

#[derive(Clone, Debug)]
pub enum Command {
    Apply(api::ApplyRequest),
    /// With `force`, also if it is attached.
    DeleteVolume {
        volume: String,
        force: bool,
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
    Recover {
        volume: String,
        request: api::RecoverRequest,
    },
    Verify {
        volume: String,
    },
    SetHostSecret(api::HostSecretRequest),
    /// With `force`, also if it has a secret.
    DeleteHost {
        host_nqn: String,
        force: bool,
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

#[derive(Clone, Debug)]
pub enum Reply {
    Applied(api::ApplyResult),
    Deleted(api::Deletion),
    Volume(Box<api::Volume>),
    Verified(api::Verification),
    Host(api::Host),
    Nodes(Vec<api::Node>),
    Drains(Vec<api::Drain>),
    Plan(api::DrainPlan),
    Replaced(api::NodeReplacement),
    Rollout(api::Rollout),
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

/// `keys` are all queued deletions of the same kind, because a repeated request must not be answered
/// before the deletion of the first is durable.
fn accept_deletion(existed: bool, keys: Vec<RecordKey>) -> Accepted {
    Accepted { reply: PendingReply::Fixed(Reply::Deleted(api::Deletion { existed })), keys }
}

#[derive(Default)]
pub(crate) struct PendingCommands {
    /// With the index of the first transaction that begins after the command.
    uncommitted: Vec<(CommandId, u64, Accepted)>,
    verifications: BTreeMap<u64, verify::PendingVerification>,
}

impl Reconciler {
    /// Runs `command` for the identity `actor`. Exactly one `CommandFinished` with `id` follows.
    pub fn submit_command(&mut self, now: Timestamp, id: CommandId, actor: &str, command: Command) {
        self.advance_time(now);
        match self.run_command(id, actor, command) {
            Ok(Some(accepted)) => self.accept_command(id, accepted),
            Ok(None) => {}
            Err(error) => self.finish_command(id, Err(error)),
        }
    }

    fn accept_command(&mut self, id: CommandId, accepted: Accepted) {
        let transaction_index = self.writes.request_confirmation();
        self.commands.uncommitted.push((id, transaction_index, accepted));
    }

    /// Sends `reply` once a transaction has confirmed leadership.
    pub(crate) fn confirm_reply(&mut self, id: CommandId, reply: Reply) {
        self.accept_command(id, Accepted { reply: PendingReply::Fixed(reply), keys: Vec::new() });
    }

    fn run_command(
        &mut self,
        id: CommandId,
        actor: &str,
        command: Command,
    ) -> Result<Option<Accepted>, ApiError> {
        if self.commands.uncommitted.len() + self.commands.verifications.len() >= MAX_PENDING_COMMANDS {
            let message = format!("{MAX_PENDING_COMMANDS} commands are pending already; try again later");
            return Err(ApiError::new(ErrorKind::Unavailable, message));
        }
        self.check_records_confirmed(&command)?;
        let accepted = match command {
            Command::Apply(request) => self.apply_volumes(actor, &request),
            Command::DeleteVolume { volume, force } => self.delete_volume(actor, &volume, force),
            Command::Grow { volume, request } => self.grow_volume(actor, volume, &request),
            Command::Attach { volume, request } => self.attach_volume(actor, volume, request),
            Command::Detach { volume, request } => self.detach_volume(actor, volume, &request),
            Command::SetVolume { volume, request } => self.set_volume(actor, volume, &request),
            Command::Move { volume, request } => self.move_volume(actor, volume, &request),
            Command::Recover { volume, request } => self.recover_volume(actor, volume, &request),
            Command::Verify { volume } => return self.start_verify(id, &volume).map(|()| None),
            Command::SetHostSecret(request) => self.set_host_secret(actor, request),
            Command::DeleteHost { host_nqn, force } => self.delete_host(actor, &host_nqn, force),
            Command::Cordon(request) => self.cordon_nodes(actor, &request),
            Command::Uncordon(request) => self.uncordon_nodes(actor, &request),
            Command::Drain(request) => self.drain_nodes(actor, &request),
            Command::Evacuate(request) => self.evacuate_nodes(actor, &request),
            Command::RemoveNode { node, force } => self.remove_node(actor, &node, force),
            Command::ReplaceNode { node, request } => self.replace_node(actor, node, request),
            Command::DeleteOrphan { node, replica, force } => {
                self.delete_orphan(actor, &node, replica, force)
            }
            Command::Rebalance(request) => {
                self.check_nodes_decided()?;
                let requester = Requester::Command { id, actor: actor.to_owned(), dry_run: request.dry_run };
                return self.rebalances.enqueue(requester).map(|()| None);
            }
            Command::RecoverStore(request) => self
                .recover_store(actor, &request)
                .map(|()| Accepted { reply: PendingReply::Fixed(Reply::Done), keys: Vec::new() }),
            Command::StartRollout(request) => self.start_rollout(actor, request),
            Command::UpdateRollout { label, action } => self.update_rollout(actor, label, action),
        };
        accepted.map(Some)
    }

    fn finish_command(&mut self, id: CommandId, result: Result<Reply, ApiError>) {
        self.outputs.push_back(Output::CommandFinished { id, result });
    }

    /// Removes the keys that are durable now. Call it when no transaction is in flight.
    pub(crate) fn record_committed_keys(&mut self) {
        for (_, _, accepted) in &mut self.commands.uncommitted {
            accepted.keys.retain(|&key| self.writes.is_pending(key));
        }
    }

    pub(crate) fn finish_committed_commands(&mut self) {
        let committed_count = self.writes.committed_count;
        let finished: Vec<_> = (self.commands.uncommitted)
            .extract_if(.., |(_, index, accepted)| *index <= committed_count && accepted.keys.is_empty())
            .collect();
        for (id, _, accepted) in finished {
            let result = self.build_reply(accepted.reply);
            self.finish_command(id, result);
        }
    }

    fn build_reply(&self, reply: PendingReply) -> Result<Reply, ApiError> {
        let find_nodes = |ids: Vec<NodeId>| ids.into_iter().filter_map(|id| self.nodes.get(&id));
        Ok(match reply {
            PendingReply::Fixed(reply) => reply,
            PendingReply::Volume(name) => Reply::Volume(Box::new(self.get_volume(&name)?)),
            PendingReply::Host(nqn) => Reply::Host(self.build_host_view(&self.hosts[&self.find_host(&nqn)?])),
            PendingReply::Nodes(ids) => {
                Reply::Nodes(find_nodes(ids).map(|node| self.build_node_view(node)).collect())
            }
            PendingReply::Drains(ids) => {
                Reply::Drains(find_nodes(ids).map(|node| self.build_drain_view(node)).collect())
            }
            PendingReply::Rollout(label) => Reply::Rollout(self.get_rollout(&label)?),
        })
    }
}
