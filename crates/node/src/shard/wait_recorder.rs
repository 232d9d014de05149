//! Collects a shard's long waits until its next activity report.

use std::time::{Duration, SystemTime};

use rustc_hash::FxHashMap;
use voldrain_types::{LongWait, VolumeId, WaitSource, retain_longest_waits};

/// The most waits in one report.
const MAX_WAIT_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct WaitRecorder {
    waits: FxHashMap<(VolumeId, WaitSource), LongWait>,
    pauses: Vec<LongWait>,
}

fn build_wait(
    volume_name: Option<String>,
    duration: Duration,
    is_read: bool,
    source: WaitSource,
) -> LongWait {
    let ended_at_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    LongWait { volume_name, ended_at_ms, duration, is_read, source, request_count: 0 }
}

impl WaitRecorder {
    /// Records a request that has just ended.
    pub fn record_request(
        &mut self,
        (volume, name): (VolumeId, &str),
        duration: Duration,
        is_read: bool,
        source: WaitSource,
    ) {
        let wait = self.waits.entry((volume, source)).or_default();
        if duration > wait.duration {
            let request_count = wait.request_count;
            *wait =
                LongWait { request_count, ..build_wait(Some(name.to_owned()), duration, is_read, source) };
        }
        wait.request_count += 1;
    }

    /// Records that the shard did not run for the last `duration`.
    pub fn record_pause(&mut self, duration: Duration, source: WaitSource) {
        self.pauses.push(build_wait(None, duration, false, source));
    }

    pub fn take_waits(&mut self) -> Vec<LongWait> {
        let mut waits = Vec::from_iter(self.waits.drain().map(|(_, wait)| wait));
        retain_longest_waits(&mut waits, MAX_WAIT_COUNT);
        waits.append(&mut self.pauses);
        waits
    }
}
