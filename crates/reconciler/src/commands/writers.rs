//! Keeps a volume that is not shared to one host at a time.
//!
//! Such a volume has at most one attachment, and takes a new epoch when it loses one or stops being
//! shared. So no epoch serves two hosts: the replicas are fenced against the former host's target before
//! the next host's first read or write. See journal/one-writer.md.

use std::collections::BTreeSet;

use voldrain_api::{ApiError, ErrorKind, TransferKind, VolumeSpec};
use voldrain_types::VolumeId;

use crate::state::{ClusterState, Priority};

/// Quotes an NQN for a command that the operator may paste into a shell.
fn quote_argument(text: &str) -> String {
    shlex::try_quote(text).expect("a valid NQN has no NUL").into_owned()
}

/// Refuses `spec` if it would leave several hosts on a volume that is not shared, or a host beside an import or export.
pub fn check_writers(spec: &VolumeSpec, is_shared: bool, attached: &[&str]) -> Result<(), ApiError> {
    let listed = BTreeSet::from_iter(spec.hosts.iter().map(String::as_str));
    let hosts = Vec::from_iter(&listed | &BTreeSet::from_iter(attached.iter().copied()));
    if hosts.len() <= 1 {
        return Ok(());
    }
    let name = &spec.name;
    if let Some((kind, nqn)) = hosts.iter().find_map(|nqn| Some((TransferKind::from_host_nqn(nqn)?, nqn))) {
        let message = format!(
            "it can have no other host during an {kind}. Let the {kind} end, or repeat it if it was interrupted. \
             To give it up, run `voldrain detach {name} --host {}`",
            quote_argument(nqn)
        );
        return Err(ApiError::new(ErrorKind::Unsafe, message));
    }
    if spec.shared.unwrap_or(is_shared) {
        return Ok(());
    }
    let message = match (attached, listed.first()) {
        ([current], Some(next)) if listed.len() == 1 => format!(
            "it is attached to {current} and is not shared. To move it, unmount it there and run \
             `voldrain detach {name} --host {} && voldrain attach {name} --host {}`. If the hosts coordinate \
             their writes, run `voldrain set volume {name} --shared` instead",
            quote_argument(current),
            quote_argument(next)
        ),
        ([_, _, ..], _) => {
            format!(
                "it stays shared while it is attached to {}; detach all but one first",
                attached.join(", ")
            )
        }
        _ => format!(
            "it is not shared, so it cannot be attached to all of {}. If these hosts coordinate their writes, \
             pass --shared or set `shared: true`",
            hosts.join(", ")
        ),
    };
    Err(ApiError::new(ErrorKind::Unsafe, message))
}

pub fn list_attached_nqns(cluster: &ClusterState, id: VolumeId) -> Vec<&str> {
    let attachments = cluster.volumes[&id].get_record().attachments.iter();
    attachments.map(|attachment| cluster.hosts[&attachment.host].record.host_nqn.as_str()).collect()
}

pub fn set_shared(cluster: &mut ClusterState, actor: &str, id: VolumeId, is_shared: bool) {
    cluster.update_volume(id, Priority::Command, |record| record.is_shared = is_shared);
    if !is_shared {
        fence_detached_hosts(cluster, id);
    }
    let (kind, message) = match is_shared {
        true => ("share", "several hosts may be attached"),
        false => ("unshare", "only one host may be attached"),
    };
    cluster.log_event(kind, Some(actor), None, Some(id), message.into());
}

/// Ends the current epoch, whose target may not have seen a detach or may still hold queued writes.
pub fn fence_detached_hosts(cluster: &mut ClusterState, id: VolumeId) {
    let record = cluster.volumes[&id].get_record();
    let target = record.target_node;
    // A run that has ended never serves again. One that is offline may only be cut off.
    if cluster.nodes[&target].record.run == record.target_run {
        cluster.cancel_move(id);
        cluster.start_epoch(id, target, None, Priority::Command);
    }
    cluster.work.mark_dirty(id);
}
