//! Keeps a drained shard serving until its hosts have left its paths.
//!
//! Linux shuts its socket down when it sees a FIN. An application's thread that is still sending then gets SIGPIPE.

use std::time::Duration;

use voldrain_types::Timestamp;

/// For a host that does not read its ANA log.
const MAX_DELAY: Duration = Duration::from_secs(1);
/// The time for a host to act on the log that it has been sent.
const HOST_REACTION_TIME: Duration = Duration::from_millis(50);

pub(super) struct StopDelay {
    requested_at: Timestamp,
    /// Since when every host has read that the paths are inaccessible.
    hosts_informed_at: Option<Timestamp>,
}

impl StopDelay {
    pub fn new(now: Timestamp) -> Self {
        Self { requested_at: now, hosts_informed_at: None }
    }

    /// Returns when the shard stops. A path that is still usable does not delay that, because its failover waits for it.
    pub fn update_stop_time(
        &mut self,
        now: Timestamp,
        has_usable_path: bool,
        may_receive_io: bool,
    ) -> Timestamp {
        if has_usable_path {
            return now;
        }
        self.hosts_informed_at = (!may_receive_io).then(|| self.hosts_informed_at.unwrap_or(now));
        let deadline = self.requested_at + MAX_DELAY;
        self.hosts_informed_at.map_or(deadline, |time| deadline.min(time + HOST_REACTION_TIME))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stop_waits_for_uninformed_hosts_up_to_a_limit_and_not_for_a_usable_path() {
        let mut delay = StopDelay::new(Timestamp::ZERO);
        for (now_ms, has_usable_path, may_receive_io, expected_ms) in [
            (0, false, true, 1000),
            (200, false, false, 250),
            (220, false, false, 250),
            (230, false, true, 1000),
            (990, false, false, 1000),
            (995, true, true, 995),
        ] {
            let time = delay.update_stop_time(Duration::from_millis(now_ms), has_usable_path, may_receive_io);
            assert_eq!(time.as_millis(), expected_ms, "at {now_ms} ms");
        }
    }
}
