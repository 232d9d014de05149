//! The list of revoked certificates. The daemons enforce it.

use voldrain_api::limits::{MAX_REVOCATION_COUNT, check_limit};
use voldrain_api::{ApiError, ErrorKind, RevocationRequest};
use voldrain_types::Feature;

use super::{Accepted, Reply};
use crate::Reconciler;
use crate::state::ClusterState;

/// The driver has validated `request.subject`.
pub fn revoke_certificate(
    cluster: &mut ClusterState,
    actor: &str,
    request: RevocationRequest,
) -> Result<Accepted, ApiError> {
    let RevocationRequest { subject, undo } = request;
    let subjects = &cluster.record.revocations.subjects;
    if subjects.contains(&subject) == undo {
        let message = if undo {
            cluster.record.revocations.subjects.remove(&subject);
            format!("accepts {subject} again")
        } else {
            check_limit("the number of revocations", subjects.len() + 1, MAX_REVOCATION_COUNT)?;
            cluster.require_feature(Feature::AccessControl).map_err(|reason| {
                ApiError::new(ErrorKind::Conflict, format!("cannot revoke a certificate: {reason}"))
            })?;
            cluster.record.revocations.subjects.insert(subject.clone());
            format!("revoked {subject}")
        };
        // The event gives the next transaction this revision.
        cluster.record.revocations.revision = cluster.record.revision.next();
        cluster.log_event("revoke", Some(actor), None, None, message);
    }
    let subjects = cluster.record.revocations.subjects.iter().cloned().collect();
    Ok(Accepted::with_reply(Reply::Revocations(subjects)))
}

impl Reconciler {
    pub fn list_revocations(&self) -> Vec<String> {
        self.cluster.record.revocations.subjects.iter().cloned().collect()
    }
}
