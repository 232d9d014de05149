//! Routes a comparison of replicas to the volume's target, and its result back to the command.

use std::time::Duration;

use voldrain_api::{ApiError, ErrorKind, Verification};
use voldrain_types::control::ControllerMessage;
use voldrain_types::{NodeId, Timestamp, VerifyReport, VolumeId};

use super::Reply;
use crate::{CommandId, Reconciler};

/// Bounds how long a request is remembered whose target never answers.
const VERIFY_TIMEOUT: Duration = Duration::from_secs(24 * 60 * 60);

pub(super) struct PendingVerification {
    node: NodeId,
    volume: VolumeId,
    deadline: Timestamp,
}

impl Reconciler {
    pub(super) fn start_verify(&mut self, id: CommandId, name: &str) -> Result<(), ApiError> {
        let volume_id = self.find_volume(name)?;
        let volume = &self.volumes[&volume_id];
        // A target that has not seen the latest roles would skip a replica that is listed as in sync.
        if !self.is_movable(volume) || volume.get_current_status().is_none() {
            let cause =
                self.describe_volume(volume).unwrap_or_else(|| "its target or its roles are changing".into());
            return Err(ApiError::new(
                ErrorKind::Unavailable,
                format!("volume {name} cannot be verified now: {cause}"),
            ));
        }
        let node = volume.get_record().target_node;
        let pending = PendingVerification { node, volume: volume_id, deadline: self.now + VERIFY_TIMEOUT };
        self.commands.verifications.insert(id.0, pending);
        self.send_message(node, ControllerMessage::Verify { request_id: id.0, volume: volume_id });
        Ok(())
    }

    pub(crate) fn finish_verify(
        &mut self,
        node: NodeId,
        request_id: u64,
        result: Result<VerifyReport, String>,
    ) {
        let Some(pending) =
            self.commands.verifications.get(&request_id).filter(|pending| pending.node == node)
        else {
            return;
        };
        let result = match (self.volumes.get(&pending.volume).map(|volume| volume.get_record()), result) {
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
                        .map(|member| self.get_node_name(member.node).to_owned())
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
        self.commands.verifications.remove(&request_id);
        self.finish_command(CommandId(request_id), result);
    }

    pub(crate) fn fail_verifications(&mut self, node: NodeId) {
        self.abort_verifications(ErrorKind::Unavailable, "the target's node disconnected", |pending| {
            pending.node == node
        });
    }

    pub(crate) fn expire_verifications(&mut self) {
        let now = self.now;
        self.abort_verifications(ErrorKind::Timeout, "the target did not answer", |pending| {
            now >= pending.deadline
        });
    }

    fn abort_verifications(
        &mut self,
        kind: ErrorKind,
        cause: &str,
        predicate: impl Fn(&PendingVerification) -> bool,
    ) {
        let aborted: Vec<_> =
            self.commands.verifications.extract_if(.., |_, pending| predicate(pending)).collect();
        for (request_id, _) in aborted {
            self.finish_command(
                CommandId(request_id),
                Err(ApiError::new(kind, format!("verification failed: {cause}"))),
            );
        }
    }
}
