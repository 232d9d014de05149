//! Creates and deletes the records of hosts, and sets their secrets.
//!
//! A record outlasts the host's attachments, because the host is configured with its subsystem NQN
//! and its secret. Only a command deletes it. See journal/host-records.md.

use voldrain_api::limits::{MAX_HOST_COUNT, check_limit};
use voldrain_api::{self as api, ApiError, ErrorKind};
use voldrain_types::HostId;

use super::{Accepted, PendingReply, Reply, accept_deletion};
use crate::host_access::HostAccess;
use crate::state::{ClusterState, Priority, generate_uuid};
use crate::validation::{HOST_DELETION_HINT, find_host, reject_argument, validate_host_nqn};
use crate::{HostRecord, RecordKey};

pub fn check_host_count(cluster: &ClusterState, new_count: usize) -> Result<(), ApiError> {
    check_limit("the number of hosts", cluster.hosts.len() + new_count, MAX_HOST_COUNT)
        .map_err(|error| ApiError::new(error.kind, format!("{error}; {HOST_DELETION_HINT}")))
}

/// Refuses to raise the number of volumes of host `nqn` to `volume_count` if too few namespace identifiers are left.
pub fn check_free_nsids(cluster: &ClusterState, nqn: &str, volume_count: usize) -> Result<(), ApiError> {
    let Some(host) = cluster.index.host_names.get(nqn).map(|id| &cluster.hosts[id]) else { return Ok(()) };
    let needed_count = volume_count - host.namespaces.len();
    if host.iter_free_nsids().take(needed_count).count() == needed_count {
        return Ok(());
    }
    let message = format!(
        "host {nqn} has used all its namespace identifiers; detach its volumes, and run `voldrain delete host`"
    );
    Err(ApiError::new(ErrorKind::Conflict, message))
}

/// Returns the host with this NQN, which is created if necessary.
pub fn register_host(cluster: &mut ClusterState, nqn: &str) -> HostId {
    if let Some(&id) = cluster.index.host_names.get(nqn) {
        return id;
    }
    cluster.record.last_host = cluster.record.last_host.next();
    let id = cluster.record.last_host;
    let subsystem_nqn = format!("nqn.2014-08.org.nvmexpress:uuid:{}", generate_uuid(&mut cluster.rng));
    // A range of tombstones from a lost history may include the identifier, and overrides only older versions.
    let revision = cluster.record.revision.next();
    let record = HostRecord { revision, ..HostRecord::new(id, nqn.to_owned(), subsystem_nqn) };
    cluster.insert_host(record, Priority::Command);
    id
}

pub fn set_host_secret(
    cluster: &mut ClusterState,
    host_access: &HostAccess,
    actor: &str,
    request: api::HostSecretRequest,
) -> Result<Accepted, ApiError> {
    validate_host_nqn(&request.host_nqn)?;
    if let Some(Err(error)) =
        request.secret.as_ref().map(|secret| voldrain_nvme::auth::Secret::parse(&secret.0))
    {
        return reject_argument(format!("the secret is invalid: {error}"));
    }
    let is_new = !cluster.index.host_names.contains_key(&request.host_nqn);
    if is_new && request.secret.is_none() {
        let reply = Reply::Host(api::Host { host_nqn: request.host_nqn, ..api::Host::default() });
        return Ok(Accepted { reply: PendingReply::Fixed(reply), keys: cluster.list_queued_removals() });
    }
    check_host_count(cluster, usize::from(is_new))?;
    let id = register_host(cluster, &request.host_nqn);
    let record = &cluster.hosts[&id].record;
    let secrets = request.secret.map(|secret| match request.revoke_previous || record.is_secret_lost {
        true => secret.into(),
        false => host_access.rotate_secrets(record, secret),
    });
    let nqn = &request.host_nqn;
    let message = match &secrets {
        None => format!("removed the secret of {nqn}"),
        Some(_) if request.revoke_previous => format!("set the secret of {nqn} and revoked any other"),
        Some(_) => format!("set the secret of {nqn}"),
    };
    // The node plugins repeat their secrets, which would displace the other events.
    let is_changed = record.secret != secrets;
    cluster.change_host_secret(id, secrets);
    if is_changed {
        cluster.log_event("host-secret", Some(actor), None, None, message);
    }
    Ok(Accepted { reply: PendingReply::Host(request.host_nqn), keys: vec![RecordKey::Host(id)] })
}

pub fn delete_host(
    cluster: &mut ClusterState,
    host_access: &mut HostAccess,
    actor: &str,
    nqn: &str,
    force: bool,
) -> Result<Accepted, ApiError> {
    validate_host_nqn(nqn)?;
    let id = cluster.index.host_names.get(nqn).copied();
    if let Some(id) = id {
        check_host_deletable(cluster, id, force)?;
        let suffix = if cluster.hosts[&id].record.secret.is_some() { " and its secret" } else { "" };
        cluster.log_event("delete-host", Some(actor), None, None, format!("deleted {nqn}{suffix}"));
        cluster.remove_host(id);
        host_access.forget_host(id);
    }
    Ok(accept_deletion(cluster, id.is_some()))
}

/// Ends the conflict of a host, on the operator's word that only one of its clones can still run.
pub fn delete_host_conflict(
    cluster: &mut ClusterState,
    host_access: &HostAccess,
    actor: &str,
    nqn: &str,
) -> Result<Accepted, ApiError> {
    let id = find_host(cluster, nqn)?;
    let nodes = host_access.list_contested_nodes(id);
    if !nodes.is_empty() {
        let message = format!(
            "a machine with the NQN {nqn} was refused by {} in the last {} s; stop the clone, run `nvme disconnect` for each \
             path of the other machine that is reconnecting, and try again after that time; with the agent, \
             the conflict ends by itself once the clone has stopped",
            cluster.join_node_names(nodes.into_iter()),
            voldrain_nvme::server::CONFLICT_LIFETIME.as_secs()
        );
        return Err(ApiError::new(ErrorKind::Unsafe, message));
    }
    let existed = cluster.hosts[&id].record.has_conflict();
    if existed {
        cluster.update_host(id, Priority::Command, HostRecord::end_conflict);
        cluster.log_event(
            "host-conflict",
            Some(actor),
            None,
            None,
            format!("{nqn} may connect to every node again"),
        );
    }
    let reply = Reply::Deleted(api::Deletion { existed, ..Default::default() });
    Ok(Accepted { reply: PendingReply::Fixed(reply), keys: vec![RecordKey::Host(id)] })
}

fn check_host_deletable(cluster: &ClusterState, id: HostId, force: bool) -> Result<(), ApiError> {
    let host = &cluster.hosts[&id];
    let nqn = &host.record.host_nqn;
    let (kind, message) = if let Some(volume) = host.namespaces.values().next() {
        let name = &cluster.volumes[volume].get_record().name;
        (ErrorKind::Unsafe, format!("host {nqn} is attached to volume {name}; detach all its volumes first"))
    } else if host.record.secret.is_some() && !force {
        (ErrorKind::Unsafe, format!("host {nqn} has a secret; force the deletion to delete the secret too"))
    } else if cluster.is_host_referenced_in_store(id) {
        // A store in which a volume refers to a missing host cannot be loaded.
        (ErrorKind::Unavailable, format!("a detach of host {nqn} is not committed yet; try again"))
    } else {
        return Ok(());
    };
    Err(ApiError::new(kind, message))
}
