//! Bounds the time for which API requests wait for a leader that is warming up or reacting to failures.

use std::time::Duration;

use voldrain_api::{ApiError, ErrorKind};
use voldrain_reconciler::FleetMeasurements;
use voldrain_types::Timestamp;

use super::handle::Request;

/// The queued requests are refused if no pass has handled any for this long. It exceeds the longest warm-up.
const REQUEST_QUEUE_TIMEOUT: Duration = Duration::from_secs(12);

/// What one pass of the event loop does with the queued requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Admission {
    Handle,
    Hold,
    Refuse,
}

#[derive(Default)]
pub(super) struct RequestGate {
    /// The last pass that held no request.
    opened_at: Timestamp,
}

impl RequestGate {
    pub fn decide_admission(&mut self, now: Timestamp, is_ready: bool) -> Admission {
        if !is_ready && now < self.opened_at + REQUEST_QUEUE_TIMEOUT {
            return Admission::Hold;
        }
        self.opened_at = now;
        if is_ready { Admission::Handle } else { Admission::Refuse }
    }
}

/// Answers `request` with the reason for its refusal. Measurements have no answer, and are returned instead.
pub(super) fn refuse_request(request: Request) -> Option<FleetMeasurements> {
    let message = format!(
        "the leader has been busy with failed or joining nodes for {REQUEST_QUEUE_TIMEOUT:?}, and has not started the request"
    );
    let error = ApiError::new(ErrorKind::Unavailable, message);
    match request {
        Request::Measurements(measurements) => return Some(measurements),
        Request::Read(read) => read(Err(error)),
        Request::Command { reply_sender, .. } => _ = reply_sender.send(Err(error)),
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_leader_refuses_its_requests_every_12_s() {
        let mut gate = RequestGate::default();
        let passes = [(5, true), (16, false), (17, false), (28, false), (29, false), (30, true), (41, false)];
        let admissions =
            passes.map(|(time_s, is_ready)| gate.decide_admission(Duration::from_secs(time_s), is_ready));
        let (handle, hold, refuse) = (Admission::Handle, Admission::Hold, Admission::Refuse);
        assert_eq!(admissions, [handle, hold, refuse, hold, refuse, handle, hold]);
    }

    #[test]
    fn refused_request_gets_the_reason() {
        let (sender, receiver) = std::sync::mpsc::channel();
        assert!(
            refuse_request(Request::Read(Box::new(move |state| sender.send(state.err()).unwrap()))).is_none()
        );
        let error = receiver.try_recv().unwrap().unwrap();
        assert_eq!(error.kind, ErrorKind::Unavailable);
        assert!(error.message.contains("busy with failed or joining nodes for 12s"), "{error}");
    }
}
