//! Commands on one existing volume.

use uuid::Uuid;
use voldrain_api::{self as api, ApiError, ErrorKind};
use voldrain_types::{Role, VolumeId};

use super::{Accepted, PendingReply, accept_deletion, validate_host_nqn};
use crate::commit::Priority;
use crate::moves::{MoveReason, MoveStage};
use crate::{Reconciler, RecordKey};

pub(super) fn accept_volume(id: VolumeId, name: String) -> Result<Accepted, ApiError> {
    Ok(Accepted { reply: PendingReply::Volume(name), keys: vec![RecordKey::Volume(id)] })
}

impl Reconciler {
    pub(super) fn delete_volume(
        &mut self,
        actor: &str,
        name: &str,
        force: bool,
    ) -> Result<Accepted, ApiError> {
        let id = self.find_volume(name).ok();
        if let Some(id) = id {
            let hosts = self.list_attached_nqns(id).join(", ");
            if !hosts.is_empty() && !force {
                let message =
                    format!("volume {name} is attached to {hosts}; detach it first, or force the deletion");
                return Err(ApiError::new(ErrorKind::Unsafe, message));
            }
            let message = if hosts.is_empty() {
                "deleted".into()
            } else {
                format!("deleted while attached to {hosts}")
            };
            self.log_event("delete", Some(actor), None, Some(id), message);
            let record = self.volumes[&id].stored.record.clone();
            self.remove_volume(id);
            self.delete_former_members(&record);
        }
        let is_deleted = |key| matches!(key, RecordKey::Volume(id) if !self.volumes.contains_key(&id));
        Ok(accept_deletion(id.is_some(), self.writes.list_pending(is_deleted)))
    }

    /// Finds a volume by name. `uuid` tells it from an earlier or later volume of that name.
    fn find_volume_with_uuid(&self, name: &str, uuid: Option<Uuid>) -> Result<VolumeId, ApiError> {
        let id = self.find_volume(name)?;
        let actual = self.volumes[&id].get_record().uuid;
        match uuid.filter(|expected| *expected != actual) {
            Some(expected) => Err(ApiError::new(
                ErrorKind::NotFound,
                format!("volume {name} with UUID {expected} not found; that name has UUID {actual}"),
            )),
            None => Ok(id),
        }
    }

    /// Applies `change` to a specification that the volume satisfies.
    fn apply_to_existing(
        &mut self,
        actor: &str,
        id: VolumeId,
        change: impl FnOnce(&mut api::VolumeSpec),
    ) -> Result<Accepted, ApiError> {
        let record = self.volumes[&id].get_record();
        let name = record.name.clone();
        let mut spec =
            api::VolumeSpec { name: name.clone(), size: api::Size(record.size_bytes), ..Default::default() };
        change(&mut spec);
        self.apply_volumes(actor, &api::ApplyRequest { volumes: vec![spec], dry_run: false })?;
        accept_volume(id, name)
    }

    pub(super) fn grow_volume(
        &mut self,
        actor: &str,
        name: String,
        request: &api::GrowRequest,
    ) -> Result<Accepted, ApiError> {
        self.apply_to_existing(actor, self.find_volume(&name)?, |spec| spec.size = request.size)
    }

    pub(super) fn set_volume(
        &mut self,
        actor: &str,
        name: String,
        request: &api::SetVolumeRequest,
    ) -> Result<Accepted, ApiError> {
        self.apply_to_existing(actor, self.find_volume(&name)?, |spec| {
            (spec.shared, spec.max_iops, spec.max_bandwidth) =
                (request.shared, request.max_iops, request.max_bandwidth);
        })
    }

    pub(super) fn attach_volume(
        &mut self,
        actor: &str,
        name: String,
        request: api::AttachRequest,
    ) -> Result<Accepted, ApiError> {
        let id = self.find_volume_with_uuid(&name, request.volume_uuid)?;
        self.apply_to_existing(actor, id, |spec| spec.hosts.push(request.host_nqn))
    }

    pub(super) fn detach_volume(
        &mut self,
        actor: &str,
        name: String,
        request: &api::DetachRequest,
    ) -> Result<Accepted, ApiError> {
        let id = self.find_volume_with_uuid(&name, request.volume_uuid)?;
        validate_host_nqn(&request.host_nqn)?;
        let Some(&host) = self.host_names.get(&request.host_nqn) else { return accept_volume(id, name) };
        let record = self.volumes[&id].get_record();
        let is_attached = record.is_attached(host);
        // A shared volume is fenced also after an earlier detach, which a target that is cut off may not
        // have seen. Any other was fenced then, and may be in use by its next host.
        let needs_fence = if record.is_shared { request.force } else { is_attached };
        if is_attached {
            self.update_volume(id, Priority::Command, |record| {
                record.attachments.retain(|attachment| attachment.host != host)
            });
            let kind = if request.force { "forced-detach" } else { "detach" };
            self.log_event(kind, Some(actor), None, Some(id), format!("detached from {}", request.host_nqn));
        }
        if needs_fence {
            self.fence_detached_hosts(id);
        }
        self.mark_dirty(id);
        accept_volume(id, name)
    }

    pub(super) fn move_volume(
        &mut self,
        actor: &str,
        name: String,
        request: &api::MoveRequest,
    ) -> Result<Accepted, ApiError> {
        let (id, destination) = (self.find_volume(&name)?, self.find_node(&request.to)?);
        let volume = &self.volumes[&id];
        let record = volume.get_record();
        let planned = volume.planned_move.as_ref();
        let is_switching = planned.is_some_and(|planned| planned.stage == MoveStage::Switching);
        if record.target_node == destination
            || planned.is_some_and(|planned| planned.destination == destination)
        {
            if record.target_node == destination && !is_switching {
                self.cancel_move(id);
                self.mark_dirty(id);
            }
            return accept_volume(id, name);
        }
        let Some(member) = record.find_member(destination).filter(|member| member.role == Role::InSync)
        else {
            let in_sync = record.members.iter().filter(|member| member.role == Role::InSync);
            let message = format!(
                "volume {name} has no in-sync replica on node {}; it can move between {}",
                request.to,
                self.join_node_names(in_sync.map(|member| member.node))
            );
            return Err(ApiError::new(ErrorKind::Conflict, message));
        };
        self.check_schedulable(destination)?;
        if is_switching || !self.is_movable(volume) || !self.can_host_target(volume, member) {
            let cause =
                self.describe_volume(volume).unwrap_or_else(|| "another change is in progress".into());
            return Err(ApiError::new(
                ErrorKind::Unavailable,
                format!("volume {name} cannot move now: {cause}"),
            ));
        }
        self.start_move(id, destination, MoveReason::Operator { actor: actor.into() });
        accept_volume(id, name)
    }
}
