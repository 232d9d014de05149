//! The claim that gives a rollout one runner at a time.
//!
//! A renewal is answered only after a transaction has confirmed leadership, and a new leader counts the
//! whole timeout again. So a claim lasts for at least its timeout from the moment at which its runner sent
//! a renewal that succeeded, whatever the clocks say. The runner relies on that when it starts a command.

use std::time::Duration;

use voldrain_api::{self as api, ApiError, ErrorKind};
use voldrain_types::Timestamp;

use super::reject_action;
use crate::validation::{reject_argument, validate_label_text};
use crate::{RolloutRecord, RunnerClaim};

/// The most time that one tick counts. A longer gap means that the controller could take no renewal.
const MAX_TICK: Duration = Duration::from_millis(250);
const MAX_WINDOW_MS: u64 = 365 * 86_400_000;

/// Counts the time since a claim's last renewal, during which this leader could have taken another.
#[derive(Default)]
pub(super) struct ClaimTimer {
    idle_time: Duration,
    last_tick_at: Option<Timestamp>,
    /// The Unix time of the last renewal that this leader took.
    renewed_at_ms: Option<u64>,
}

impl ClaimTimer {
    pub fn record_renewal(&mut self, now: Timestamp, unix_time_ms: u64) {
        *self =
            Self { idle_time: Duration::ZERO, last_tick_at: Some(now), renewed_at_ms: Some(unix_time_ms) };
    }

    pub fn advance_time(&mut self, now: Timestamp) {
        let previous = self.last_tick_at.replace(now).unwrap_or(now);
        self.idle_time += (now - previous).min(MAX_TICK);
    }

    pub fn has_expired(&self, claim: &RunnerClaim) -> bool {
        self.idle_time >= claim.timeout
    }

    pub fn build_view(&self, claim: &RunnerClaim) -> api::RolloutRunner {
        api::RolloutRunner {
            id: claim.runner_id.clone(),
            description: claim.description.clone(),
            actor: claim.actor.clone(),
            renewed_at_ms: self.renewed_at_ms,
            window_ends_at_ms: claim.window_ends_at_ms,
            expires_in_ms: claim.timeout.saturating_sub(self.idle_time).as_millis() as u64,
        }
    }
}

impl RunnerClaim {
    pub(super) fn from_request(
        actor: &str,
        request: api::ClaimRequest,
        unix_time_ms: u64,
    ) -> Result<Self, ApiError> {
        validate_label_text("runner's id", &request.id)?;
        validate_label_text("runner's description", &request.description)?;
        let timeout = Duration::from_millis(request.timeout_ms);
        if !api::CLAIM_TIMEOUT_RANGE.contains(&timeout) {
            let (min, max) = api::CLAIM_TIMEOUT_RANGE.into_inner();
            return reject_argument(format!(
                "the claim's timeout is {timeout:?}, and must be from {min:?} to {max:?}"
            ));
        }
        if let Some(window_ms) = request.window_ms.filter(|window_ms| *window_ms > MAX_WINDOW_MS) {
            return reject_argument(format!(
                "window_ms is {window_ms}, expected at most {MAX_WINDOW_MS} (365 days); omit it for no limit"
            ));
        }
        Ok(Self {
            runner_id: request.id,
            description: request.description,
            actor: actor.to_owned(),
            timeout,
            window_ends_at_ms: request.window_ms.map(|window_ms| unix_time_ms.saturating_add(window_ms)),
        })
    }
}

impl RolloutRecord {
    /// Refuses every client but the holder of the claim. A client without a `runner_id` passes only while
    /// there is no claim.
    pub(super) fn check_runner(&self, runner_id: Option<&str>) -> Result<(), ApiError> {
        let label = &self.label;
        let message = match &self.claim {
            _ if self.get_runner_id() == runner_id => return Ok(()),
            Some(RunnerClaim { description, actor, .. }) => {
                format!("another `rollout run` holds the claim on rollout {label}: {description}, as {actor}")
            }
            None => format!("this runner's claim on rollout {label} has expired"),
        };
        reject_action(ErrorKind::Conflict, message)
    }
}
