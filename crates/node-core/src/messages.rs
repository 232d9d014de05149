//! Checks and applies the messages of controllers.

use std::sync::Arc;

use voldrain_types::Timestamp;
use voldrain_types::control::ControllerMessage;

use crate::{Exit, NodeCore, Output, ShardCommand, StreamId};

impl NodeCore {
    pub fn handle_message(&mut self, now: Timestamp, stream: StreamId, message: ControllerMessage) {
        if !self.streams.note_message(now, stream) {
            return;
        }
        let is_followed = self.streams.get_followed() == Some(stream);
        let result = match &message {
            ControllerMessage::Refused { reason } => {
                self.streams.note_refusal(stream);
                Err(format!("refused: {reason}"))
            }
            ControllerMessage::Snapshot { cluster, update, .. } => self
                .identity
                .check_cluster(*cluster)
                .and_then(|()| self.inventory.check_revision(update.revision)),
            ControllerMessage::DiskSuperseded => return self.stop_serving(),
            // Only a run that has never served can move its data.
            ControllerMessage::SetDataAside if self.has_snapshot() => return self.stop_serving(),
            ControllerMessage::SetDataAside => {
                return self.outputs.push_back(Output::Exit(Exit::SetDataAside));
            }
            _ if is_followed => Ok(()),
            ControllerMessage::Heartbeat { .. } => return,
            _ => Err("the controller sent another message before the snapshot".to_owned()),
        };
        if let Err(reason) = result {
            return self.streams.close(now, stream, &reason, &mut self.outputs);
        }
        if is_followed {
            // Closes the other streams at once: their `Hello` lacks the records of this message.
            self.streams.process(now, &mut self.outputs);
        } else {
            self.streams.follow(now, stream, &mut self.outputs);
            self.inbox.clear();
            self.inventory.discard_messages();
            self.host_conflicts.handle_snapshot();
            // The first report on a stream must be complete, so it follows the snapshot.
            self.outbox.start_snapshot();
        }
        self.inbox.push_back(message);
        self.apply_inbox(now);
    }

    /// Ends a run whose disks the cluster no longer trusts, because hosts could still read from it.
    fn stop_serving(&mut self) {
        if self.has_snapshot() {
            tracing::error!("the cluster no longer trusts this node's disk: closing all connections");
            self.outputs.push_back(Output::Exit(if self.is_shutting_down() {
                Exit::Stop
            } else {
                Exit::Restart
            }));
        }
    }

    /// Accepts the followed controller's messages in order, up to one that must wait for the identity.
    pub(crate) fn apply_inbox(&mut self, now: Timestamp) {
        let Some(stream) = self.streams.get_followed() else { return self.inbox.clear() };
        while let Some(message) = self.inbox.front() {
            if let ControllerMessage::Snapshot { cluster, node, update } = message
                && !self.identity.prepare_for_snapshot(*cluster, *node, update, &mut self.outputs)
            {
                return;
            }
            let message = self.inbox.pop_front().expect("the inbox has a first message");
            if let Err(reason) = self.accept_message(now, message) {
                self.inbox.clear();
                self.streams.close(now, stream, &reason, &mut self.outputs);
            }
        }
    }

    fn accept_message(&mut self, now: Timestamp, message: ControllerMessage) -> Result<(), String> {
        if let ControllerMessage::Update(update) = &message {
            self.identity.apply_update(update);
        }
        match message {
            ControllerMessage::Heartbeat { revision, .. } => {
                self.inventory.raise_seen_revision(revision);
                if !self.inventory.is_stalled() {
                    self.inventory.enqueue_message(message)?;
                }
            }
            // A verdict names the report that it answers, so it need not wait for the save of an earlier update.
            ControllerMessage::DemotionVerdicts { verdicts } => {
                self.outbox.lag_reports.handle_verdicts(now);
                self.outputs.extend(
                    verdicts.into_iter().map(|verdict| Output::Shards(ShardCommand::Demotion(verdict))),
                );
                self.outputs.extend(self.streams.get_followed().map(Output::Transmit));
            }
            ControllerMessage::QueryRepository { request_id, query } => {
                self.outputs.push_back(Output::QueryRepository { request_id, query })
            }
            ControllerMessage::ShutdownPermitted => self.shutdown.permit(&mut self.outputs),
            ControllerMessage::AdvanceGeneration => self.identity.advance_generation(),
            message => self.inventory.enqueue_message(message)?,
        }
        Ok(())
    }

    /// Passes the messages whose records are durable to the shards.
    pub(crate) fn release_messages(&mut self) {
        while let Some(message) = self.inventory.poll_message() {
            let command = match message {
                ControllerMessage::Snapshot { cluster, node, update } => {
                    self.outputs.push_back(Output::Status("Serving".to_owned()));
                    self.found_disks.set_membership(cluster, node);
                    let (snapshot_number, update) = (self.outbox.start_snapshot(), Arc::new(update));
                    ShardCommand::Snapshot { cluster, node, snapshot_number, update }
                }
                ControllerMessage::Update(update) => ShardCommand::Update(Arc::new(update)),
                ControllerMessage::ChangeSnapshots { request_id, volume, change } => {
                    ShardCommand::ChangeSnapshots { request_id, volume, change }
                }
                ControllerMessage::ListAllocation { request_id, volume, epoch, first_block } => {
                    ShardCommand::ListAllocation { request_id, volume, epoch, first_block }
                }
                ControllerMessage::Verify { request_id, volume, is_deferrable } => {
                    ShardCommand::Verify { request_id, volume, is_deferrable }
                }
                ControllerMessage::Heartbeat { lease_start, .. } => ShardCommand::RenewLease { lease_start },
                ControllerMessage::EndUnassignedAssociation { host } => {
                    ShardCommand::EndUnassignedAssociation(host)
                }
                message => unreachable!("{message:?} is not for the shards"),
            };
            // The shards need the update's store positions before they open a disk that it admits.
            self.outputs.push_back(Output::Shards(command.clone()));
            if let ShardCommand::Snapshot { update, .. } | ShardCommand::Update(update) = &command {
                self.found_disks.apply_update(update, &mut self.outputs);
            }
        }
    }
}
