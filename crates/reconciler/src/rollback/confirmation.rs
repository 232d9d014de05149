//! Gives an unconfirmed volume its first epoch after a rollback, and says what it waits for until then.
//!
//! That epoch compares the members' logs whatever their roles. A target of the lost history may still be
//! running, with a record that requires other members than this one does.

use std::collections::BTreeMap;

use voldrain_api::{ApiError, ErrorKind};
use voldrain_types::{Epoch, Member, MemberKind, NodeId, Role, VolumeId};

use crate::commit::Priority;
use crate::node::Node;
use crate::volume::Volume;
use crate::{Reconciler, RecordKey};

/// Whether no record or replica on the node's disk can be unknown to this leader.
fn is_disk_known(node: &Node) -> bool {
    node.has_reported || node.record.disks.is_lost()
}

impl Reconciler {
    /// Whether the leader must leave the volume's record as it is.
    pub(crate) fn is_volume_frozen(&self, volume: &Volume) -> bool {
        let record = volume.get_record();
        let is_silent =
            |member: &Member| member.role != Role::Stale && !self.nodes[&member.node].has_reported;
        self.rollback.is_unconfirmed(record.id)
            || self.rollback.is_listening() && record.members.iter().any(is_silent)
    }

    /// Refuses a command that would change an unconfirmed record, which a newer one may still replace.
    pub(super) fn check_volume_confirmed(&self, name: &str) -> Result<(), ApiError> {
        match self.volume_names.get(name).filter(|id| self.rollback.is_unconfirmed(**id)) {
            Some(id) => {
                let cause = self.describe_unconfirmed_volume(&self.volumes[id]);
                Err(ApiError::new(
                    ErrorKind::Unavailable,
                    format!("volume {name} cannot change now: {cause}"),
                ))
            }
            None => Ok(()),
        }
    }

    /// Continues an unconfirmed volume if its members have confirmed its record.
    pub(crate) fn confirm_volume_by_members(&mut self, id: VolumeId) {
        let volume = &self.volumes[&id];
        if !self.rollback.is_unconfirmed(id)
            || volume.stored.needs_all_nodes
            || self.rollback.iter_missing_members(volume).next().is_some()
        {
            return;
        }
        let record = volume.get_record();
        let is_omitted = |member: &&Member| {
            member.role == Role::Stale
                && !record.is_compared(member)
                && !(self.rollback.has_confirmed(volume, member) && self.nodes[&member.node].is_reachable())
        };
        let omitted_replicas =
            record.members.iter().filter(is_omitted).map(|member| member.replica).collect();
        self.update_volume(id, Priority::Urgent, |record| {
            record.requires_full_comparison = true;
            record.uncompared_replicas = omitted_replicas;
        });
        self.start_first_epoch(id);
    }

    /// Once every node has reported, continues the volumes whose newest record may be lost.
    pub(super) fn confirm_volumes_by_all_nodes(&mut self) {
        if self.rollback.unconfirmed_volumes.is_empty() || !self.nodes.values().all(is_disk_known) {
            return;
        }
        let orphans = self.collect_orphans();
        for id in self.rollback.unconfirmed_volumes.clone() {
            self.confirm_volume_by_all_nodes(id, orphans.get(&id).map_or(&[], Vec::as_slice));
        }
    }

    fn confirm_volume_by_all_nodes(&mut self, id: VolumeId, orphans: &[Member]) {
        if !self.adopt_orphans(id, orphans) {
            return;
        }
        // An uninitialized record would make the target trust a replica that has gaps.
        let may_have_gaps =
            self.volumes[&id].replicas.iter().any(|status| status.is_incomplete()) || !orphans.is_empty();
        self.update_volume(id, Priority::Urgent, |record| {
            record.is_initialized |= may_have_gaps;
            record.requires_full_comparison = true;
            record.uncompared_replicas.clear();
        });
        self.start_first_epoch(id);
    }

    fn start_first_epoch(&mut self, id: VolumeId) {
        self.release_volume(id);
        self.start_epoch(id, self.volumes[&id].get_record().target_node, None, Priority::Urgent);
        self.mark_dirty(id);
    }

    /// Ends a volume's wait for confirmation. The caller starts an epoch.
    pub(crate) fn release_volume(&mut self, id: VolumeId) {
        if !self.rollback.unconfirmed_volumes.remove(&id) {
            return;
        }
        self.rollback.uncommitted_keys.insert(RecordKey::Volume(id));
        let epoch = Epoch(self.cluster.history.get_counter_floor());
        self.update_volume(id, Priority::Urgent, |record| record.epoch = epoch);
        let volume = self.get_volume_mut(id);
        volume.stored.needs_all_nodes = false;
        volume.is_epoch_unwritten = true;
    }

    /// Returns the replicas of unconfirmed volumes that hold data and that no snapshot has assigned.
    fn collect_orphans(&self) -> BTreeMap<VolumeId, Vec<Member>> {
        let mut orphans = BTreeMap::<_, Vec<_>>::new();
        for (node, orphan) in
            self.iter_kept_replicas().filter(|(_, kept)| self.rollback.is_unconfirmed(kept.volume))
        {
            let (role, kind) = match orphan.delta_start {
                // A retired node may lose power, so it is compared and copied from, but never required.
                None if self.is_retirement_final(node) => (Role::Stale, MemberKind::Full),
                None => (Role::InSync, MemberKind::Full),
                start => (Role::Stale, MemberKind::Delta { start }),
            };
            orphans.entry(orphan.volume).or_default().push(Member {
                replica: orphan.replica,
                node,
                role,
                kind,
            });
        }
        orphans
    }

    /// Lets an operator's override continue an unconfirmed volume from replicas that no record lists.
    pub(crate) fn adopt_known_orphans(&mut self, id: VolumeId) {
        if let Some(orphans) = self.collect_orphans().get(&id) {
            self.adopt_orphans(id, orphans);
        }
    }

    /// Makes `orphans` members. Returns false if that would leave no full member.
    fn adopt_orphans(&mut self, id: VolumeId, orphans: &[Member]) -> bool {
        let record = self.volumes[&id].get_record();
        let mut members = record.members.clone();
        // A replica that is older than every member was removed before this record.
        let oldest_replica = members.iter().map(|member| member.replica).min();
        for orphan in orphans.iter().copied().filter(|orphan| Some(orphan.replica) > oldest_replica) {
            // A node holds one member of a volume, so the higher identifier has replaced the lower.
            match members.iter_mut().find(|member| member.node == orphan.node) {
                Some(member) if member.replica < orphan.replica => {
                    // The number of required members must not fall below `min_copies`.
                    let is_required_delta = member.role.is_required() && !orphan.is_full();
                    *member =
                        Member { role: if is_required_delta { Role::Delta } else { orphan.role }, ..orphan };
                }
                Some(_) => {}
                None => members.push(orphan),
            }
        }
        // A delta has replaced the last in-sync member, so another full member caught up after this record.
        // The comparison ignores roles, and finds out which.
        if members.iter().all(|member| member.role != Role::InSync)
            && let Some(member) = members.iter_mut().find(|member| member.is_full())
        {
            member.role = Role::InSync;
        }
        let in_sync = members.iter().filter(|member| member.role == Role::InSync);
        let Some(target_node) =
            in_sync.map(|member| member.node).min_by_key(|&node| node != record.target_node)
        else {
            return false;
        };
        if members != record.members {
            self.update_volume(id, Priority::Urgent, |record| {
                record.members = members;
                record.target_node = target_node;
                record.is_initialized = true;
            });
            let message = "adopted a replica that no record lists".to_owned();
            self.log_event("replica-adopted", None, None, Some(id), message);
        }
        true
    }

    /// Continues every volume from its record, on the operator's word that the store was only moved.
    pub(super) fn assume_store_current(&mut self, actor: &str) -> Result<(), ApiError> {
        let Some(description) = self.describe_rollback() else { return Ok(()) };
        if self.cluster.history.recovery.is_some_and(|recovery| recovery.is_proven) {
            let message = format!("a node has seen a revision that the store lacks, so {description}");
            return Err(ApiError::new(ErrorKind::Conflict, message));
        }
        if self.rollback.is_collecting() {
            return Err(ApiError::new(
                ErrorKind::Unavailable,
                "nodes are still reporting their volumes; try again",
            ));
        }
        self.cluster.history.skipped_ranges.iter_mut().for_each(|range| range.may_diverge = true);
        let mut volumes = Vec::from_iter(self.rollback.unconfirmed_volumes.iter().copied());
        volumes.retain(|id| !self.volumes[id].stored.needs_all_nodes);
        let message = format!("{} volumes continue without the confirmation of their members", volumes.len());
        self.log_event("store-assumed-current", Some(actor), None, None, message);
        volumes.into_iter().for_each(|id| self.start_first_epoch(id));
        Ok(())
    }

    pub(crate) fn describe_unconfirmed_volume(&self, volume: &Volume) -> String {
        format!("the control store was rolled back, and {}", self.describe_missing_confirmation(volume))
    }

    pub(super) fn describe_missing_confirmation(&self, volume: &Volume) -> String {
        if let Some(description) = self.describe_expired_nodes() {
            return description;
        }
        let is_silent = |id: &NodeId| !is_disk_known(&self.nodes[id]);
        let mut nodes = Vec::from_iter(self.rollback.iter_missing_members(volume).map(|member| member.node));
        // A member that has reported without confirming has restarted, or has lost its record or its replica.
        if volume.stored.needs_all_nodes || !nodes.iter().all(is_silent) {
            nodes = self.node_names.values().copied().filter(is_silent).collect();
        }
        nodes.sort_by_key(|id| self.get_node_name(*id));
        let last_resort = self.describe_last_resort(volume);
        if nodes.is_empty() {
            return format!("no current replica is known yet; if none appears, {last_resort}");
        }
        let is_proven = self.cluster.history.recovery.is_some_and(|recovery| recovery.is_proven);
        format!(
            "a newer record or replica may be on {}; start each, run `voldrain replace node` or `voldrain delete \
             node --force` for a disk that is lost, {}or {last_resort}",
            self.abbreviate_node_names(nodes.into_iter()),
            if is_proven {
                ""
            } else {
                "run `voldrain recover store --assume-current` if the store was only moved, "
            },
        )
    }
}
