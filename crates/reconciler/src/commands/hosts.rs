//! Creates and deletes the records of hosts, and sets their secrets.
//!
//! A record outlasts the host's attachments, because the host is configured with its subsystem NQN
//! and its secret. Only a command deletes it. See journal/host-records.md.

use voldrain_api::limits::{MAX_HOST_COUNT, check_limit};
use voldrain_api::{self as api, ApiError, ErrorKind};
use voldrain_types::HostId;

use super::{Accepted, PendingReply, Reply, accept_deletion, reject_argument, validate_host_nqn};
use crate::commit::Priority;
use crate::load::generate_uuid;
use crate::{HostRecord, Reconciler, RecordKey};

/// The summary has a warning from this number of hosts on.
const HOST_COUNT_WARNING_THRESHOLD: usize = MAX_HOST_COUNT / 10 * 9;
const DELETION_HINT: &str = "`voldrain delete host --unused` deletes those without a volume or a secret";

impl Reconciler {
    pub(super) fn check_host_count(&self, new_count: usize) -> Result<(), ApiError> {
        check_limit("the number of hosts", self.hosts.len() + new_count, MAX_HOST_COUNT)
            .map_err(|error| ApiError::new(error.kind, format!("{error}; {DELETION_HINT}")))
    }

    /// Returns a warning if the number of hosts is near its limit.
    pub(crate) fn describe_host_count(&self) -> Option<String> {
        let count = self.hosts.len();
        (count >= HOST_COUNT_WARNING_THRESHOLD)
            .then(|| format!("{count} of at most {MAX_HOST_COUNT} hosts are registered; {DELETION_HINT}"))
    }

    /// Returns the host with this NQN, which is created if necessary. The caller queues its record.
    pub(super) fn register_host(&mut self, nqn: &str) -> HostId {
        if let Some(&id) = self.host_names.get(nqn) {
            return id;
        }
        self.cluster.last_host = self.cluster.last_host.next();
        let id = self.cluster.last_host;
        let subsystem_nqn = format!("nqn.2014-08.org.nvmexpress:uuid:{}", generate_uuid(&mut self.rng));
        self.insert_host(HostRecord {
            id,
            host_nqn: nqn.to_owned(),
            subsystem_nqn,
            secret: None,
            last_nsid: 0,
        });
        id
    }

    pub(super) fn set_host_secret(
        &mut self,
        actor: &str,
        request: api::HostSecretRequest,
    ) -> Result<Accepted, ApiError> {
        validate_host_nqn(&request.host_nqn)?;
        if let Some(Err(error)) =
            request.secret.as_ref().map(|secret| voldrain_nvme::auth::Secret::parse(&secret.0))
        {
            return reject_argument(format!("the secret is invalid: {error}"));
        }
        let is_new = !self.host_names.contains_key(&request.host_nqn);
        if is_new && request.secret.is_none() {
            let reply = Reply::Host(api::Host { host_nqn: request.host_nqn, ..api::Host::default() });
            return Ok(Accepted {
                reply: PendingReply::Fixed(reply),
                keys: self.list_pending_host_deletions(),
            });
        }
        self.check_host_count(usize::from(is_new))?;
        let id = self.register_host(&request.host_nqn);
        let record = &mut self.hosts.get_mut(&id).expect("the host is registered").record;
        let secrets = request.secret.map(|secret| match request.revoke_previous {
            true => secret.into(),
            false => self.host_access.rotate_secrets(record, secret),
        });
        let nqn = &request.host_nqn;
        let message = match &secrets {
            None => format!("removed the secret of {nqn}"),
            Some(_) if request.revoke_previous => format!("set the secret of {nqn} and revoked any other"),
            Some(_) => format!("set the secret of {nqn}"),
        };
        record.secret = secrets;
        self.host_access.index_secrets(record);
        self.writes.enqueue(RecordKey::Host(id), Priority::Command);
        self.log_event("host-secret", Some(actor), None, None, message);
        Ok(Accepted { reply: PendingReply::Host(request.host_nqn), keys: vec![RecordKey::Host(id)] })
    }

    pub(super) fn delete_host(&mut self, actor: &str, nqn: &str, force: bool) -> Result<Accepted, ApiError> {
        validate_host_nqn(nqn)?;
        let id = self.host_names.get(nqn).copied();
        if let Some(id) = id {
            self.check_host_deletable(id, force)?;
            let suffix = if self.hosts[&id].record.secret.is_some() { " and its secret" } else { "" };
            self.log_event("delete-host", Some(actor), None, None, format!("deleted {nqn}{suffix}"));
            self.remove_host(id);
        }
        Ok(accept_deletion(id.is_some(), self.list_pending_host_deletions()))
    }

    fn list_pending_host_deletions(&self) -> Vec<RecordKey> {
        self.writes.list_pending(|key| matches!(key, RecordKey::Host(id) if !self.hosts.contains_key(&id)))
    }

    fn check_host_deletable(&self, id: HostId, force: bool) -> Result<(), ApiError> {
        let host = &self.hosts[&id];
        let nqn = &host.record.host_nqn;
        let (kind, message) = if let Some(volume) = host.namespaces.values().next() {
            let name = &self.volumes[volume].get_record().name;
            (
                ErrorKind::Unsafe,
                format!("host {nqn} is attached to volume {name}; detach all its volumes first"),
            )
        } else if host.record.secret.is_some() && !force {
            (
                ErrorKind::Unsafe,
                format!("host {nqn} has a secret; force the deletion to delete the secret too"),
            )
        } else if self.is_host_referenced_in_store(id) {
            // A store in which a volume refers to a missing host cannot be loaded.
            (ErrorKind::Unavailable, format!("a detach of host {nqn} is not committed yet; try again"))
        } else {
            return Ok(());
        };
        Err(ApiError::new(kind, message))
    }
}
