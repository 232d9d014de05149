//! The operator's orders for one disk of a node.

use voldrain_api::{self as api, ApiError, DiskAction, ErrorKind};
use voldrain_types::{AdditionalDisk, DiskKey, DiskOrigin, NodeId};

use super::DiskAdmission;
use super::additional::{check_found_disk, is_displaced, record_disk};
use super::claims::Mismatch;
use super::loss::DiskLoss;
use super::replacement::reset_positions;
use crate::absent_targets::check_disk_unused;
use crate::state::{ClusterState, Node};

/// Returns the disk with the path or id `name`. Of several at one path, it is the one in use, or else a current one.
fn find_disk<'a>(node: &'a Node, name: &str) -> Option<&'a AdditionalDisk> {
    let disks = node.record.disks.additional.iter();
    let name = Some(name.trim_end_matches('/')).filter(|name| !name.is_empty()).unwrap_or(name);
    disks
        .filter(|disk| disk.path == name || disk.identity.id.to_string() == name)
        .min_by_key(|disk| (is_displaced(node, disk), disk.is_lost))
}

impl DiskAdmission {
    pub fn update_disk(
        &self,
        cluster: &mut ClusterState,
        actor: &str,
        id: NodeId,
        request: &api::DiskRequest,
    ) -> Result<(), ApiError> {
        let node = &cluster.nodes[&id];
        let (node_name, name) = (&node.record.name, &request.disk);
        let disk = find_disk(node, name).cloned();
        if disk.is_none() && name != api::DATA_DIRECTORY_NAME {
            // Any other name may be a mistake for a disk that is still in use.
            let is_named =
                |disk: &AdditionalDisk| disk.path == *name || disk.identity.id.to_string() == *name;
            if matches!(request.action, DiskAction::Delete) && node.record.disks.deleted.iter().any(is_named)
            {
                return Ok(());
            }
            let paths = node.record.disks.additional.iter().map(|disk| disk.path.as_str());
            let paths = Vec::from_iter([api::DATA_DIRECTORY_NAME].into_iter().chain(paths)).join(", ");
            let message = format!("node {node_name} has no recorded disk {name}; its disks are {paths}");
            return Err(ApiError::new(ErrorKind::NotFound, message));
        }
        match (request.action, disk) {
            (DiskAction::Evacuate | DiskAction::CancelEvacuation, disk) => {
                let key = disk.map_or(DiskKey::DataDirectory, |disk| disk.get_key());
                let (has_changed, verb) = match request.action {
                    DiskAction::Evacuate => {
                        (cluster.update_node(id, |record| _ = record.evacuating_disks.insert(key)), "started")
                    }
                    _ => (
                        cluster.update_node(id, |record| _ = record.evacuating_disks.remove(&key)),
                        "cancelled",
                    ),
                };
                if has_changed {
                    let message = format!("{verb} the evacuation of the disk {name}");
                    cluster.log_event("evacuate", Some(actor), Some(id), None, message);
                }
                Ok(())
            }
            (_, None) => Err(ApiError::new(
                ErrorKind::InvalidArgument,
                format!("data_dir holds the identity of the node; use `voldrain replace node {node_name}`"),
            )),
            (DiskAction::Delete, Some(disk)) => {
                let key = disk.get_key();
                if request.accept_data_loss
                    && !request.powered_off
                    && !disk.is_lost
                    && DiskLoss::of_disk(id, key).find_risk(cluster).is_some()
                {
                    check_disk_unused(cluster, id, Some(key))?;
                }
                self.abandon_disk(cluster, Some(actor), id, &disk, request.accept_data_loss)
            }
            (DiskAction::Replace, Some(disk)) => {
                self.replace_disk(cluster, Some(actor), id, &disk, request.accept_data_loss)
            }
        }
    }

    fn abandon_disk(
        &self,
        cluster: &mut ClusterState,
        actor: Option<&str>,
        id: NodeId,
        disk: &AdditionalDisk,
        accepts_data_loss: bool,
    ) -> Result<(), ApiError> {
        let key = disk.get_key();
        if disk.is_lost {
            return Ok(());
        } else if !accepts_data_loss {
            DiskLoss::of_disk(id, key).check_other_copies(cluster)?;
        }
        cluster.update_node(id, |record| {
            let disks = &mut record.disks;
            disks.additional.iter_mut().for_each(|other| other.is_lost |= other.get_key() == key);
            disks.last_generation = disks.last_generation.next();
            record.evacuating_disks.remove(&key);
        });
        let observed = cluster.observe_node(id);
        observed.disk_conditions.remove(&key);
        observed.unassigned_replicas.retain(|_, replica| replica.disk != key);
        cluster.log_event(
            "disk-replaced",
            actor,
            Some(id),
            None,
            format!("superseded the disk at {}", disk.path),
        );
        Ok(())
    }

    /// Accepts the disk that is refused at the path of `disk`.
    fn replace_disk(
        &self,
        cluster: &mut ClusterState,
        actor: Option<&str>,
        id: NodeId,
        disk: &AdditionalDisk,
        accepts_data_loss: bool,
    ) -> Result<(), ApiError> {
        let (node, path) = (&cluster.nodes[&id], &disk.path);
        let name = &node.record.name;
        let refuse = |kind, cause: &str| {
            Err(ApiError::new(kind, format!("cannot replace the disk at {path} of node {name}: {cause}")))
        };
        let mut found_disks = node.observed.found_disks.iter().flatten().filter(|_| node.is_reachable());
        let Some(claim) = found_disks.find(|found| found.path == *path).and_then(|found| found.claim.clone())
        else {
            let cause = "the node finds no disk there; mount one, or run `voldrain delete disk`";
            return refuse(
                ErrorKind::Conflict,
                if node.is_reachable() { cause } else { "the node is offline" },
            );
        };
        let Err(mismatch) = check_found_disk(cluster, node, path, &claim) else { return Ok(()) };
        let recorded = node.record.disks.find_additional(DiskKey::Additional(claim.id));
        match (&mismatch, recorded) {
            (Mismatch::Empty, _) => {}
            // It may lack writes that its members must have, or be the disk that the operator has just removed.
            (Mismatch::Cloned | Mismatch::Superseded, Some(recorded))
                if super::additional::find_admitted_path(node, recorded).is_none() =>
            {
                let loss = DiskLoss {
                    has_old_successor: true,
                    has_later_successor: true,
                    ..DiskLoss::of_disk(id, recorded.get_key())
                };
                let is_later_copy = mismatch == Mismatch::Cloned
                    && !cluster.list_missed_positions(id, &claim).is_empty()
                    && loss.find_risk(cluster).is_none();
                if !accepts_data_loss && !is_later_copy {
                    let cause = format!(
                        "the disk there {mismatch}; pass --accept-data-loss to serve from it, which loses the writes \
                         that only the recorded copy holds, or else erase it"
                    );
                    return refuse(ErrorKind::Unsafe, &cause);
                }
            }
            _ => return refuse(ErrorKind::Conflict, &format!("the disk there {mismatch}; erase it first")),
        }
        if claim.id != disk.identity.id {
            self.abandon_disk(cluster, actor, id, disk, accepts_data_loss)?;
        }
        let shard_count = cluster.nodes[&id].record.shard_count;
        reset_positions(
            cluster,
            (id, DiskKey::Additional(claim.id)),
            (&claim, shard_count),
            accepts_data_loss,
        );
        cluster.update_node(id, |record| {
            record_disk(&mut record.disks, path, &claim);
            record.has_unverified_disk |= claim.origin != DiskOrigin::Empty;
        });
        cluster.log_event("disk-replaced", actor, Some(id), None, format!("accepted the disk at {path}"));
        Ok(())
    }

    /// Accepts the empty disks of nodes whose disks are lost at each reboot, once that loses no write.
    pub(super) fn replace_ephemeral_disks(&self, cluster: &mut ClusterState) {
        let mut replaced = Vec::new();
        for node in cluster.iter_nodes().filter(|node| node.record.has_ephemeral_disks && node.has_reported())
        {
            let found_disks = node.observed.found_disks.iter().flatten();
            let empty = found_disks.filter(|found| {
                let check_claim = |claim| check_found_disk(cluster, node, &found.path, claim);
                found.claim.as_ref().map(check_claim) == Some(Err(Mismatch::Empty))
            });
            replaced.extend(
                empty.filter_map(|found| Some((node.record.id, find_disk(node, &found.path)?.clone()))),
            );
        }
        replaced.retain(|(id, disk)| DiskLoss::of_disk(*id, disk.get_key()).is_harmless(cluster));
        for (id, disk) in replaced {
            // After a failure the disk stays refused, and is tried again.
            let _ = self.replace_disk(cluster, None, id, &disk, false);
        }
    }
}
