//! Keeps a volume from serving after a store recovery while newer replicas than its members may exist.
//!
//! Data reaches a new replica only after some full member has received a record that lists it. So a
//! record is *confirmed* if every full member has run since before the rollback and lists no other
//! replica. Any other volume is *quarantined*: its epoch belongs to no process until every node has
//! reported its unassigned replicas. Those become members, and the full comparison chooses the log.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use voldrain_types::control::{Hello, Inventory, UnassignedReplica};
use voldrain_types::{Member, MemberKind, NodeId, Role, VolumeId, VolumeRecord};

use crate::Reconciler;
use crate::commit::Priority;
use crate::volume::Volume;

impl Volume {
    pub fn is_quarantined(&self) -> bool {
        self.get_record().is_quarantined()
    }
}

impl Reconciler {
    pub(crate) fn find_confirmed_volumes(&self, reports: &[Hello]) -> BTreeSet<VolumeId> {
        let inventories: FxHashMap<NodeId, &Inventory> = reports
            .iter()
            .filter_map(|hello| hello.inventory.as_deref())
            .filter(|inventory| !inventory.is_saved)
            // A snapshot from this leader repeats the backup, so it confirms nothing.
            .filter(|inventory| self.nodes.get(&inventory.node).is_some_and(|node| !node.has_snapshot))
            .map(|inventory| (inventory.node, inventory))
            .collect();
        let is_confirmed = |record: &&VolumeRecord| {
            let is_member =
                |other: &Member| record.members.iter().any(|member| member.replica == other.replica);
            record.members.iter().filter(|member| member.is_full()).all(|member| {
                let reported =
                    inventories.get(&member.node).and_then(|inventory| inventory.volumes.get(&record.id));
                reported.is_some_and(|reported| reported.members.iter().all(is_member))
            })
        };
        self.volumes
            .values()
            .map(|volume| volume.get_record())
            .filter(is_confirmed)
            .map(|record| record.id)
            .collect()
    }

    pub(crate) fn index_quarantine(&mut self, id: VolumeId) {
        if self.volumes[&id].is_quarantined() {
            if self.rollback.quarantined_volumes.is_empty() {
                self.nodes.values_mut().for_each(|node| node.is_awaited_by_quarantine = !node.has_reported);
            }
            self.rollback.quarantined_volumes.entry(id).or_default();
        }
    }

    pub(crate) fn handle_unassigned_replica(&mut self, node: NodeId, report: UnassignedReplica) {
        let UnassignedReplica { volume: id, replica, delta_start, .. } = report;
        let Some(candidates) = self.rollback.quarantined_volumes.get_mut(&id) else { return };
        let (role, kind) = match delta_start {
            None => (Role::InSync, MemberKind::Full),
            start => (Role::Stale, MemberKind::Delta { start }),
        };
        if candidates.iter().all(|candidate| candidate.replica != replica) {
            candidates.push(Member { replica, node, role, kind });
        }
        self.adopt_unassigned_replicas(id);
    }

    /// Makes the reported replicas members. Returns false if that would leave no full member.
    fn adopt_unassigned_replicas(&mut self, id: VolumeId) -> bool {
        let record = self.volumes[&id].get_record();
        let mut members = record.members.clone();
        let candidates = self.rollback.quarantined_volumes[&id].iter();
        for &candidate in candidates.filter(|candidate| self.nodes.contains_key(&candidate.node)) {
            // A node holds one member of a volume, so the higher identifier has replaced the lower.
            match members.iter_mut().find(|member| member.node == candidate.node) {
                Some(member) if member.replica < candidate.replica => {
                    // The number of required members must not fall below `min_copies`.
                    let is_required_delta = member.role.is_required() && !candidate.is_full();
                    *member = Member {
                        role: if is_required_delta { Role::Delta } else { candidate.role },
                        ..candidate
                    };
                }
                Some(_) => {}
                None => members.push(candidate),
            }
        }
        // A delta has replaced the last in-sync member, so another full member caught up after the backup.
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
            self.update_volume(id, Priority::Command, |record| {
                record.members = members;
                record.target_node = target_node;
                record.is_initialized = true;
            });
            let message = "adopted a replica that was created after the store's backup".to_owned();
            self.log_event("replica-adopted", None, None, Some(id), message);
        }
        true
    }

    /// Gives each quarantined volume a target, once every node has reported.
    pub(crate) fn release_quarantined_volumes(&mut self) {
        if self.rollback.quarantined_volumes.is_empty() || self.nodes.values().any(|node| !node.has_reported)
        {
            return;
        }
        for id in Vec::from_iter(self.rollback.quarantined_volumes.keys().copied()) {
            if !self.adopt_unassigned_replicas(id) {
                continue;
            }
            // An uninitialized record would make the target trust a replica that has gaps.
            let has_data = self.volumes[&id].replicas.iter().any(|status| !status.is_empty);
            self.update_volume(id, Priority::Urgent, |record| record.is_initialized |= has_data);
            self.start_epoch(id, self.volumes[&id].get_record().target_node, None, Priority::Urgent);
            self.mark_dirty(id);
        }
    }

    pub(crate) fn describe_quarantine(&self, override_hint: &str) -> String {
        let missing = self.node_names.values().copied().filter(|id| !self.nodes[id].has_reported);
        let names = self.abbreviate_node_names(missing);
        if names.is_empty() {
            return format!(
                "the store was restored from a backup, and no current replica is known yet; {override_hint}"
            );
        }
        format!(
            "the store was restored from a backup, and a newer replica may be on {names}; start each, \
             run `voldrain delete node --force` if its disk is lost, or {override_hint}"
        )
    }
}
