//! `recover volume`: gives up the replicas that cannot be read, and continues with all the others.

use voldrain_api::{self as api, ApiError, ErrorKind, VolumeHealth};
use voldrain_types::{Member, NodeId, Role};

use super::volumes::accept_volume;
use super::{Accepted, reject_argument};
use crate::Reconciler;
use crate::commit::Priority;
use crate::volume::Volume;

impl Reconciler {
    /// Starts a salvage, in which the replica on `request.from_node` merges the writes of every other
    /// reachable member.
    pub(super) fn recover_volume(
        &mut self,
        actor: &str,
        name: String,
        request: &api::RecoverRequest,
    ) -> Result<Accepted, ApiError> {
        let (id, source) = (self.find_volume(&name)?, self.find_node(&request.from_node)?);
        if request.accept_data_loss {
            self.adopt_known_orphans(id);
        }
        let volume = &self.volumes[&id];
        let record = volume.stored.record.clone();
        if !record.find_member(source).is_some_and(Member::is_full) {
            return reject_argument(format!(
                "volume {name} has no full replica on node {}",
                request.from_node
            ));
        }
        if !request.accept_data_loss {
            let message =
                "accept_data_loss must be true: acknowledged writes that no reachable replica holds are lost";
            return Err(ApiError::new(ErrorKind::Unsafe, message));
        }
        let is_readable =
            |member: &Member| self.nodes[&member.node].is_reachable() && !volume.has_storage_failed(member);
        let (mut members, abandoned): (Vec<Member>, Vec<Member>) =
            record.members.iter().partition(|member| is_readable(member));
        let is_repeated =
            volume.health != VolumeHealth::Unavailable || (record.is_salvaging && abandoned.is_empty());
        if record.target_node == source && is_repeated && !self.rollback.is_unconfirmed(id) {
            return accept_volume(id, name);
        }
        self.check_recoverable(volume, source, &abandoned)?;
        members
            .iter_mut()
            .filter(|member| member.node == source)
            .for_each(|member| member.role = Role::InSync);
        self.cancel_move(id);
        self.release_volume(id);
        self.update_volume(id, Priority::Urgent, |record| {
            record.members = members;
            record.target_node = source;
            // A volume that is not initialized has acknowledged no write.
            record.requires_full_comparison = record.is_initialized;
            record.is_salvaging = record.is_initialized;
            record.uncompared_replicas.clear();
        });
        self.start_epoch(id, source, None, Priority::Urgent);
        let message = match self.join_node_names(abandoned.iter().map(|member| member.node)) {
            names if names.is_empty() => "continuing with the writes of all replicas".to_owned(),
            names => format!("continuing without the replicas on {names}"),
        };
        self.log_event("recover", Some(actor), Some(source), Some(id), message);
        accept_volume(id, name)
    }

    fn check_recoverable(
        &self,
        volume: &Volume,
        source: NodeId,
        abandoned: &[Member],
    ) -> Result<(), ApiError> {
        let record = volume.get_record();
        let (name, source_name) = (&record.name, self.get_node_name(source));
        let find_node_name = |predicate: &dyn Fn(&Member) -> bool| {
            abandoned.iter().find(|member| predicate(member)).map(|member| self.get_node_name(member.node))
        };
        let is_reachable = |member: &Member| self.nodes[&member.node].is_reachable();
        let (kind, message) = if matches!(volume.health, VolumeHealth::Healthy | VolumeHealth::Degraded) {
            (ErrorKind::Unsafe, format!("volume {name} is serving, so it needs no recovery"))
        } else if let Some(node) =
            find_node_name(&|member| !is_reachable(member) && !self.nodes[&member.node].is_offline())
        {
            (
                ErrorKind::Unavailable,
                format!(
                    "volume {name} may still be serving on {node}; try again once that node is declared offline"
                ),
            )
        } else if abandoned.iter().any(|member| member.node == source) {
            (ErrorKind::Conflict, format!("the replica on node {source_name} is offline or failed"))
        } else if let Some(node) =
            find_node_name(&|member| is_reachable(member) && !volume.is_damaged(member))
        {
            (
                ErrorKind::Unsafe,
                format!(
                    "the replica on node {node} is intact, but its storage has failed; repair the storage and \
                     restart the node, or stop the node to give up that replica"
                ),
            )
        } else if self.is_retirement_final(source) {
            (
                ErrorKind::Unsafe,
                format!("node {source_name} is retired and may lose power; uncordon it first"),
            )
        } else {
            return Ok(());
        };
        Err(ApiError::new(kind, message))
    }
}
