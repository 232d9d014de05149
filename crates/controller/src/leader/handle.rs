//! How other tasks reach the thread that owns the reconciler.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};
use voldrain_api::{ApiError, ErrorKind};
use voldrain_reconciler::{Command, Reply, StreamId};
use voldrain_types::Timestamp;
use voldrain_types::control::{ControllerMessage, Hello, NodeMessage};

use super::LeaderState;
use crate::activity::ActivityStore;
use crate::history::History;
use crate::report::Reports;
use crate::restore::encode_backup;
use crate::store::Leadership;

/// Boxed, because each node's channel allocates its slots in blocks of 32.
pub type QueuedMessage = (Box<ControllerMessage>, Option<OwnedSemaphorePermit>);

/// Dropping it closes the stream.
pub struct NodeSender {
    pub queue: mpsc::Sender<QueuedMessage>,
    /// Travels with the first message, and is released when that is encoded.
    pub join_permit: Option<OwnedSemaphorePermit>,
    /// The last heartbeat has waived the node's lease.
    pub has_sent_waiver: bool,
    pub has_sent_snapshot: bool,
    pub _close_guard: oneshot::Sender<()>,
}

impl NodeSender {
    /// Returns whether to send a heartbeat with `lease_start`. Unless `is_leadership_valid`, it must renew no lease,
    /// because a successor may already be waiting for those to expire.
    pub(super) fn prepare_heartbeat(
        &mut self,
        lease_start: &mut Option<Timestamp>,
        is_leadership_valid: bool,
    ) -> bool {
        let had_sent_waiver = std::mem::replace(&mut self.has_sent_waiver, lease_start.is_none());
        match lease_start {
            _ if is_leadership_valid => {}
            Some(lease_start) => *lease_start = Timestamp::ZERO,
            // A waiver lasts without repetition, which would renew the lease for sizes.
            None => return !had_sent_waiver,
        }
        true
    }
}

pub enum NodeEvent {
    Opened(NodeSender, Hello),
    Message(NodeMessage),
    Closed,
}

pub(super) type ReplySender = oneshot::Sender<Result<Reply, ApiError>>;
/// Gets the state, or the reason why the request is refused.
type Reader = Box<dyn FnOnce(Result<&LeaderState, ApiError>) + Send>;

pub(super) enum Request {
    Measurements(voldrain_reconciler::FleetMeasurements),
    Read(Reader),
    Command { actor: String, command: Command, reply_sender: ReplySender },
}

/// Valid for one term. Afterwards every call fails with `NotLeader`.
#[derive(Clone)]
pub struct LeaderHandle {
    pub(super) node_events: mpsc::Sender<(StreamId, NodeEvent)>,
    pub(super) requests: mpsc::Sender<Request>,
    pub(super) changes: watch::Receiver<u64>,
    pub(super) leadership: Arc<Leadership>,
    pub(super) join_permits: Arc<Semaphore>,
    pub(super) activity: Arc<ActivityStore>,
    pub(super) reports: Arc<Reports>,
    pub(super) history: Arc<History>,
}

impl LeaderHandle {
    /// A node holds the permit from its `Hello` until its snapshot is encoded.
    pub async fn acquire_join_permit(&self) -> OwnedSemaphorePermit {
        self.join_permits.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Waits for room in the queue. When the term has ended, the stream is closed anyway.
    pub async fn send_node_event(&self, stream: StreamId, event: NodeEvent) {
        _ = self.node_events.send((stream, event)).await;
    }

    pub fn get_activity(&self) -> Arc<ActivityStore> {
        self.activity.clone()
    }

    pub fn get_reports(&self) -> &Reports {
        &self.reports
    }

    pub fn get_history(&self) -> Arc<History> {
        self.history.clone()
    }

    pub fn is_lease_valid(&self) -> bool {
        self.leadership.is_lease_valid()
    }

    /// Returns a backup file. It is read from the database, so it does not delay the reconciler.
    pub async fn back_up_store(&self) -> Result<Vec<u8>, ApiError> {
        let build_error = |message: String| ApiError::new(ErrorKind::Unavailable, message);
        let records = self.leadership.read_records().await.map_err(|error| build_error(error.to_string()))?;
        encode_backup(records).map_err(|error| build_error(format!("{error:#}")))
    }

    /// Runs `read` on the reconciler's thread, where it delays failovers, so it must be short.
    pub async fn read_state<T: Send + 'static>(
        &self,
        read: impl FnOnce(&LeaderState) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let (sender, receiver) = oneshot::channel();
        self.send_request(Request::Read(Box::new(|state| _ = sender.send(state.and_then(read)))), receiver)
            .await
    }

    /// Gives the reconciler the fleet's current activity, which it otherwise gets only periodically.
    pub async fn refresh_measurements(&self) -> Result<(), ApiError> {
        let previous = self.read_state(|state| Ok(state.reconciler.get_measurements().clone())).await?;
        let measurements = self.get_activity().read_fleet(|fleet| fleet.add_measurements(previous)).await;
        // If the term has ended, the caller's next request fails.
        _ = self.requests.send(Request::Measurements(measurements)).await;
        Ok(())
    }

    /// Returns when the command is committed.
    pub async fn execute_command(&self, actor: String, command: Command) -> Result<Reply, ApiError> {
        let (reply_sender, receiver) = oneshot::channel();
        self.send_request(Request::Command { actor, command, reply_sender }, receiver).await
    }

    /// Completes when the state may have changed since the previous call, or the term has ended.
    pub async fn wait_for_change(&mut self) {
        _ = self.changes.changed().await;
    }

    /// Checks the lease after the answer, because a command that changes nothing is also only a read.
    async fn send_request<T>(
        &self,
        request: Request,
        receiver: oneshot::Receiver<Result<T, ApiError>>,
    ) -> Result<T, ApiError> {
        let build_deposed_error =
            || ApiError::new(ErrorKind::NotLeader, "this controller is no longer the leader");
        self.requests.try_send(request).map_err(|error| match error {
            mpsc::error::TrySendError::Full(_) => {
                ApiError::new(ErrorKind::Unavailable, "the controller has too many requests in progress")
            }
            mpsc::error::TrySendError::Closed(_) => build_deposed_error(),
        })?;
        let result = receiver.await.map_err(|_| build_deposed_error())?;
        if !self.is_lease_valid() {
            return Err(ApiError::new(ErrorKind::Unavailable, EXPIRED_LEASE_MESSAGE));
        }
        result
    }
}

pub const EXPIRED_LEASE_MESSAGE: &str = "the leader cannot renew its leadership in the store";

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leader_that_may_be_deposed_echoes_no_time_and_repeats_no_waiver() {
        let (queue, _close_guard) = (mpsc::channel(1).0, oneshot::channel().0);
        let mut sender = NodeSender {
            queue,
            join_permit: None,
            has_sent_waiver: false,
            has_sent_snapshot: false,
            _close_guard,
        };
        let time = Some(Timestamp::from_secs(7));
        for (mut lease_start, is_leadership_valid, expected) in [
            (time, true, Some(time)),
            (time, false, Some(Some(Timestamp::ZERO))),
            (None, false, Some(None)),
            (None, false, None),
            (None, true, Some(None)),
            (None, false, None),
        ] {
            let is_sent = sender.prepare_heartbeat(&mut lease_start, is_leadership_valid);
            assert_eq!(is_sent.then_some(lease_start), expected);
        }
    }
}
