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
                .and_then(|()| self.history.check_revision(update.revision)),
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
        if !is_followed {
            self.streams.follow(now, stream, &mut self.outputs);
            self.inbox.clear();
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

    /// Applies the followed controller's messages in order, up to one that must wait for a save.
    pub(crate) fn apply_inbox(&mut self, now: Timestamp) {
        let Some(stream) = self.streams.get_followed() else { return self.inbox.clear() };
        while let Some(message) = self.inbox.front() {
            if let ControllerMessage::Snapshot { cluster, node, update } = message
                && !self.identity.prepare_for_snapshot(*cluster, *node, update, &mut self.outputs)
            {
                return;
            }
            let message = self.inbox.pop_front().expect("the inbox has a first message");
            if let Err(reason) = self.apply_message(message) {
                self.inbox.clear();
                self.streams.close(now, stream, &reason, &mut self.outputs);
            }
        }
    }

    fn apply_message(&mut self, message: ControllerMessage) -> Result<(), String> {
        match message {
            ControllerMessage::Snapshot { cluster, node, update } => {
                self.history.apply_snapshot(node, &update)?;
                let (snapshot_number, update) = (self.outbox.start_snapshot(), Arc::new(update));
                let command = ShardCommand::Snapshot { cluster, node, snapshot_number, update };
                self.outputs.extend([Output::Shards(command), Output::Status("Serving".to_owned())]);
            }
            ControllerMessage::Update(update) => {
                self.history.apply_update(&update)?;
                self.identity.apply_update(&update);
                self.outputs.push_back(Output::Shards(ShardCommand::Update(Arc::new(update))));
            }
            ControllerMessage::Verify { request_id, volume } => {
                self.outputs.push_back(Output::Shards(ShardCommand::Verify { request_id, volume }));
            }
            ControllerMessage::Heartbeat { revision, time_ms } => {
                self.history.apply_heartbeat(revision, time_ms)
            }
            ControllerMessage::ShutdownPermitted => self.shutdown.permit(&mut self.outputs),
            ControllerMessage::AdvanceGeneration => self.identity.advance_generation(),
            ControllerMessage::Refused { .. }
            | ControllerMessage::DiskSuperseded
            | ControllerMessage::SetDataAside => unreachable!("a refusal is handled on arrival"),
        }
        Ok(())
    }
}
