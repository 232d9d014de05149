//! Routes a comparison of replicas to the volume's target, and its result back to the command.

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_api::{ApiError, ErrorKind, Verification};
use voldrain_types::control::ControllerMessage;
use voldrain_types::{NodeId, Timestamp, VerifyReport, VolumeId};

use super::Reply;
use crate::moves::destinations::is_movable;
use crate::state::{ClusterState, Priority};
use crate::verification_schedule::is_verification_overdue;
use crate::views::blockers::describe_volume;
use crate::{CommandId, Output};

/// Bounds how long a request is remembered whose target never answers.
const VERIFY_TIMEOUT: Duration = Duration::from_secs(24 * 60 * 60);

struct PendingVerification {
    /// `None` for a scheduled comparison.
    command: Option<CommandId>,
    node: NodeId,
    volume: VolumeId,
    deadline: Timestamp,
    /// The verification started while `Volume::awaits_verification`.
    is_awaited: bool,
}

#[derive(Default)]
pub(crate) struct Verifications(BTreeMap<u64, PendingVerification>);

impl Verifications {
    pub fn count_pending(&self) -> usize {
        self.0.len()
    }

    pub fn iter_volumes(&self) -> impl Iterator<Item = VolumeId> {
        self.0.values().map(|pending| pending.volume)
    }

    /// Returns the request for the node of the volume's target.
    pub fn start(
        &mut self,
        cluster: &mut ClusterState,
        command: Option<CommandId>,
        volume_id: VolumeId,
    ) -> Result<(NodeId, ControllerMessage), ApiError> {
        // The answer to an earlier leader's request must not match this one.
        let request_id = rand::Rng::random(&mut cluster.rng);
        let volume = &cluster.volumes[&volume_id];
        let name = &volume.get_record().name;
        // A target that has not seen the latest roles would skip a replica that is listed as in sync.
        if !is_movable(cluster, volume) || volume.get_current_status().is_none() {
            let cause = describe_volume(cluster, volume)
                .unwrap_or_else(|| "its target or its roles are changing".into());
            return Err(ApiError::new(
                ErrorKind::Unavailable,
                format!("volume {name} cannot be verified now: {cause}"),
            ));
        }
        let node = volume.get_record().target_node;
        let (deadline, is_awaited) = (cluster.now + VERIFY_TIMEOUT, volume.awaits_verification());
        let pending = PendingVerification { command, node, volume: volume_id, deadline, is_awaited };
        self.0.insert(request_id, pending);
        let is_deferrable = command.is_none() && !is_awaited && !is_verification_overdue(cluster, volume);
        Ok((node, ControllerMessage::Verify { request_id, volume: volume_id, is_deferrable }))
    }

    pub fn finish(
        &mut self,
        cluster: &mut ClusterState,
        node: NodeId,
        request_id: u64,
        result: Result<VerifyReport, String>,
    ) -> Option<Output> {
        self.0.get(&request_id).filter(|pending| pending.node == node)?;
        let pending = self.0.remove(&request_id)?;
        if let Ok(report) = &result {
            record_comparison(cluster, &pending, report);
        }
        let id = pending.command?;
        let result = match (cluster.volumes.get(&pending.volume).map(|volume| volume.get_record()), result) {
            (None, _) => {
                Err(ApiError::new(ErrorKind::NotFound, "the volume was deleted during its verification"))
            }
            (Some(record), Err(cause)) => Err(ApiError::new(
                ErrorKind::Unavailable,
                format!("verifying volume {} failed: {cause}", record.name),
            )),
            (Some(record), Ok(report)) => {
                let list_nodes = |is_compared: bool| {
                    let members = record.members.iter().filter(|member| member.is_full());
                    members
                        .filter(|member| report.compared_replicas.contains(&member.replica) == is_compared)
                        .map(|member| cluster.get_node_name(member.node).to_owned())
                        .collect()
                };
                Ok(Reply::Verified(Verification {
                    volume: record.name.clone(),
                    identical: report.mismatched_block_count == 0 && report.corrupt_block_count == 0,
                    compared_nodes: list_nodes(true),
                    skipped_nodes: list_nodes(false),
                    compared_block_count: report.compared_block_count,
                    mismatched_block_count: report.mismatched_block_count,
                    corrupt_block_count: report.corrupt_block_count,
                    first_bad_block: report.first_bad_block,
                }))
            }
        };
        Some(Output::CommandFinished { id, result })
    }

    pub fn fail_for_node(&mut self, node: NodeId) -> Vec<Output> {
        self.abort(ErrorKind::Unavailable, "the target's node disconnected", |pending| pending.node == node)
    }

    pub fn expire(&mut self, now: Timestamp) -> Vec<Output> {
        self.abort(ErrorKind::Timeout, "the target did not answer", |pending| now >= pending.deadline)
    }

    fn abort(
        &mut self,
        kind: ErrorKind,
        cause: &str,
        predicate: impl Fn(&PendingVerification) -> bool,
    ) -> Vec<Output> {
        let build_output = |id| Output::CommandFinished {
            id,
            result: Err(ApiError::new(kind, format!("verification failed: {cause}"))),
        };
        self.0
            .extract_if(.., |_, pending| predicate(pending))
            .filter_map(|(_, pending)| pending.command)
            .map(build_output)
            .collect()
    }
}

/// A mismatch stays recorded until a comparison of all replicas finds none.
fn record_comparison(cluster: &mut ClusterState, pending: &PendingVerification, report: &VerifyReport) {
    let id = pending.volume;
    let Some(volume) = cluster.volumes.get(&id).filter(|_| !cluster.is_unconfirmed(id)) else { return };
    let mut members = volume.get_record().members.iter().filter(|member| member.is_full());
    let VerifyReport { mismatched_block_count, corrupt_block_count, .. } = *report;
    let is_complete = members.all(|member| report.compared_replicas.contains(&member.replica));
    let is_repaired =
        corrupt_block_count == 0 || (is_complete && corrupt_block_count == report.unrepairable_block_count);
    if pending.is_awaited && is_repaired && report.disputed_block_count == 0 {
        cluster.observe_volume(id).is_verified_for_one_replica = true;
        cluster.work.set_timer(id, cluster.now);
    }
    if mismatched_block_count > 0 || is_complete {
        let time_ms = cluster.get_unix_time_ms();
        cluster.update_volume_intent(id, Priority::Planned, |stored| {
            (stored.verified_at_ms, stored.mismatched_block_count) = (time_ms, mismatched_block_count);
            // An unreadable block may have either checksum.
            stored.has_strong_checksums |=
                is_complete && corrupt_block_count == 0 && report.has_strong_checksums;
        });
    }
    if mismatched_block_count + corrupt_block_count > 0 {
        let message = format!(
            "{mismatched_block_count} blocks differ, and {corrupt_block_count} failed their checksums"
        );
        cluster.log_event("bad-blocks", None, None, Some(id), message);
    }
}
