//! The runner's side of the claim that gives a rollout one runner at a time.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use humantime::format_duration;
use rustix::time::{ClockId, clock_gettime};
use voldrain_api::{ClaimRequest, Client, ClientError, ErrorKind};

use crate::Incomplete;
use crate::output::print_message;

/// Short, because a second runner is refused when it has seen one renewal.
const MAX_RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// After this long without a renewal, a waiting runner says that the holder seems to be gone.
const WAIT_ANNOUNCEMENT_DELAY: Duration = Duration::from_secs(3);

/// Returns the time since boot. Unlike `Instant`, it includes the time for which the machine was suspended.
pub fn read_boot_time() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the time since boot is not negative")
}

enum ClaimState {
    Held { renewed_at: Duration },
    Lost { cause: ClientError },
}

pub struct Claim {
    id: String,
    timeout: Duration,
    state: ClaimState,
}

impl Claim {
    pub fn new(timeout: Duration) -> Self {
        let id = format!("{:032x}", rand::random::<u128>());
        Self { id, timeout, state: ClaimState::Held { renewed_at: read_boot_time() } }
    }

    pub fn get_id(&self) -> String {
        self.id.clone()
    }

    pub fn build_request(&self, window: Option<Duration>) -> ClaimRequest {
        let host_name = std::fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default();
        let description = format!("process {} on {:?}", std::process::id(), host_name.trim());
        ClaimRequest {
            id: self.get_id(),
            description,
            timeout_ms: self.timeout.as_millis() as u64,
            window_ms: window.map(|window| window.as_millis() as u64),
        }
    }

    pub fn is_renewal_due(&self) -> bool {
        let interval = MAX_RENEWAL_INTERVAL.min(self.timeout / 5);
        matches!(self.state, ClaimState::Held { renewed_at } if read_boot_time() >= renewed_at + interval)
    }

    /// A claim whose renewal was refused is never taken again, because an operator may have acted on its end.
    pub fn record_renewal(&mut self, refusal: Option<ClientError>) {
        self.state = match refusal {
            None => ClaimState::Held { renewed_at: read_boot_time() },
            Some(cause) => ClaimState::Lost { cause },
        };
    }

    pub fn get_loss_cause(&self) -> Option<&ClientError> {
        match &self.state {
            ClaimState::Held { .. } => None,
            ClaimState::Lost { cause } => Some(cause),
        }
    }

    /// Whether a renewal that was sent at the boot time `sent_at`, and succeeded, still proves the claim.
    /// The other half of the timeout is the margin for starting a command.
    pub fn is_certainly_held(&self, sent_at: Duration) -> bool {
        read_boot_time() < sent_at + self.timeout / 2
    }
}

/// Returns once the rollout `label` has no runner, or its runner has proved to be alive.
pub async fn wait_for_former_runner(client: &Client, label: &str, timeout: Option<Duration>) -> Result<()> {
    let get_runner = async || match client.get_rollout(label).await {
        // The request that starts the rollout explains what is wrong with a label.
        Err(error)
            if matches!(
                error.get_kind(),
                Some(ErrorKind::NotFound | ErrorKind::InvalidArgument | ErrorKind::LimitExceeded)
            ) =>
        {
            Ok(None)
        }
        result => result.map(|rollout| rollout.runner),
    };
    let Some(first) = get_runner().await? else { return Ok(()) };
    let start_time = Instant::now();
    let mut is_announced = false;
    while let Some(runner) = get_runner().await? {
        if runner.renewed_at_ms.is_some() && runner.renewed_at_ms != first.renewed_at_ms {
            break;
        }
        if let Some(timeout) = timeout.filter(|timeout| start_time.elapsed() >= *timeout) {
            let (timeout, holder) = (format_duration(timeout), runner.description);
            bail!(Incomplete(format!(
                "the claim of {holder} on rollout {label} has not expired after {timeout}"
            )));
        }
        if start_time.elapsed() >= WAIT_ANNOUNCEMENT_DELAY && !std::mem::replace(&mut is_announced, true) {
            let (holder, seconds) = (runner.description, runner.expires_in_ms.div_ceil(1000));
            print_message(format!(
                "{holder} does not renew its claim on rollout {label}, which expires in {seconds}s"
            ));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
