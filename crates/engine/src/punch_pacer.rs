//! Limits the size and the frequency of hole punches while hosts use the disk.
//!
//! A punch locks its file, and with online discard it can occupy the device for milliseconds for each MiB. Its cost
//! therefore cannot be charged in bytes, and is measured.

use std::time::Duration;

use voldrain_types::Timestamp;

const MAX_PUNCH_EXTENTS: u64 = 16;
/// The size halves after a longer punch, and doubles after one of under half of this.
const TARGET_DURATION: Duration = Duration::from_millis(2);
/// The pause after a punch, as a multiple of its duration.
const PAUSE_FACTOR: u32 = 19;

#[derive(Default)]
pub struct PunchPacer {
    size_exponent: u32,
    started_at: Timestamp,
    pause_end: Option<Timestamp>,
}

impl PunchPacer {
    /// Returns the most extents that a punch may have now.
    pub fn poll_extent_limit(&mut self, now: Timestamp, is_paced: bool) -> u64 {
        self.pause_end.take_if(|end| *end <= now);
        match self.pause_end {
            _ if !is_paced => MAX_PUNCH_EXTENTS,
            Some(_) => 0,
            None => 1 << self.size_exponent,
        }
    }

    pub fn start_punch(&mut self, now: Timestamp) {
        self.started_at = now;
    }

    pub fn finish_punch(&mut self, now: Timestamp) {
        let duration = now.saturating_sub(self.started_at);
        if duration > TARGET_DURATION {
            self.size_exponent = self.size_exponent.saturating_sub(1);
        } else if duration < TARGET_DURATION / 2 {
            self.size_exponent = (self.size_exponent + 1).min(MAX_PUNCH_EXTENTS.ilog2());
        }
        self.pause_end = Some(now + duration * PAUSE_FACTOR);
    }

    pub fn get_pause_end(&self) -> Option<Timestamp> {
        self.pause_end
    }
}
