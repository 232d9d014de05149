//! The history checker for one logical block.
//!
//! A write takes effect at one or more instants between its submission and its acknowledgement,
//! because a multipath host resends it. A read returns the value of one instant between its
//! submission and its completion. Timestamps are unique, and calls arrive in timestamp order.

use std::ops::Range;

/// The value of a block that was never written, or was zeroed.
pub const ZERO_VALUE: u64 = 0;
const NEVER: u64 = u64::MAX;

/// The values that a snapshot may have in one block, each with the times at which the block may have had it.
pub type Versions = Vec<(u64, Range<u64>)>;

/// A write whose value a pending or future read may still return.
#[derive(Debug)]
struct Candidate {
    value: u64,
    submitted_at: u64,
    acknowledged_at: u64,
    /// A read that is submitted after this time must not return `value`.
    superseded_at: u64,
}

pub struct BlockHistory {
    candidates: Vec<Candidate>,
    pending_read_times: Vec<u64>,
}

impl Default for BlockHistory {
    fn default() -> Self {
        Self::with_value(ZERO_VALUE)
    }
}

impl BlockHistory {
    pub fn with_value(value: u64) -> Self {
        let mut history = Self { candidates: Vec::new(), pending_read_times: Vec::new() };
        history.begin_write(value, 0);
        history.complete_write(value, 0);
        history
    }

    /// Ends the read of `submitted_at` without a result. Returns the values that it could return.
    pub fn finish_snapshot(&mut self, submitted_at: u64) -> Versions {
        self.cancel_read(submitted_at);
        let candidates = self.candidates.iter().filter(|candidate| candidate.superseded_at > submitted_at);
        candidates
            .map(|candidate| (candidate.value, candidate.submitted_at..candidate.superseded_at))
            .collect()
    }

    /// A value may be written again only while this is false.
    pub fn has_candidate(&self, value: u64) -> bool {
        self.find_candidate(value).is_some()
    }

    pub fn begin_write(&mut self, value: u64, now: u64) {
        self.candidates.push(Candidate {
            value,
            submitted_at: now,
            acknowledged_at: NEVER,
            superseded_at: NEVER,
        });
    }

    pub fn complete_write(&mut self, value: u64, now: u64) {
        let index = self.find_candidate(value).expect("a pending write stays a candidate");
        self.candidates[index].acknowledged_at = now;
        self.record_observation(index, self.candidates[index].submitted_at, now);
    }

    pub fn begin_read(&mut self, now: u64) {
        self.pending_read_times.push(now);
    }

    pub fn cancel_read(&mut self, submitted_at: u64) {
        self.pending_read_times.retain(|&time| time != submitted_at);
    }

    /// Returns a description of the violation if the read may not return `value`.
    pub fn complete_read(&mut self, value: u64, submitted_at: u64, now: u64) -> Result<(), String> {
        self.cancel_read(submitted_at);
        match self.find_candidate(value) {
            Some(index) if self.candidates[index].superseded_at > submitted_at => {
                self.record_observation(index, submitted_at.max(self.candidates[index].submitted_at), now);
                Ok(())
            }
            _ => Err(format!(
                "the read from {submitted_at} to {now} returned value {value}, expected one of {:?}",
                self.candidates
            )),
        }
    }

    fn find_candidate(&self, value: u64) -> Option<usize> {
        self.candidates.iter().position(|candidate| candidate.value == value)
    }

    /// Records that candidate `index` was the block's value at some instant in `start..end`.
    fn record_observation(&mut self, index: usize, start: u64, end: u64) {
        // Its last execution before that instant also precedes its acknowledgement, and a write
        // that was acknowledged before `start` cannot execute after either.
        let executed_by = end.min(self.candidates[index].acknowledged_at);
        for (other_index, other) in self.candidates.iter_mut().enumerate() {
            if other_index != index && other.acknowledged_at < start {
                other.superseded_at = other.superseded_at.min(executed_by);
            }
        }
        let oldest_read_time = self.pending_read_times.first().copied().unwrap_or(end + 1);
        self.candidates.retain(|candidate| candidate.superseded_at > oldest_read_time);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::prelude::*;

    use super::*;

    #[derive(Clone, Copy, Debug)]
    enum Event {
        BeginWrite(u64),
        EndWrite(u64),
        BeginRead(usize),
        EndRead(usize, u64),
    }
    use Event::*;

    fn is_accepted(events: &[Event]) -> bool {
        let mut history = BlockHistory::default();
        let mut read_times = [0; 16];
        events.iter().zip(1..).all(|(&event, now)| {
            match event {
                BeginWrite(value) => history.begin_write(value, now),
                EndWrite(value) => history.complete_write(value, now),
                BeginRead(read_index) => {
                    read_times[read_index] = now;
                    history.begin_read(now);
                }
                EndRead(read_index, value) => {
                    return history.complete_read(value, read_times[read_index], now).is_ok();
                }
            }
            true
        })
    }

    /// Enumerates every execution. A state is the block's value and, for each pending operation,
    /// whether the block has held that operation's value since it began.
    fn has_valid_execution(events: &[Event]) -> bool {
        let get_value = |begin: Event| match begin {
            BeginRead(index) => events.iter().find_map(|event| match *event {
                EndRead(read_index, value) if read_index == index => Some(value),
                _ => None,
            }),
            BeginWrite(value) => Some(value),
            _ => None,
        };
        let mut states = BTreeSet::from([(ZERO_VALUE, 0u64)]);
        let mut pending: Vec<(Event, u64)> = Vec::new();
        for (index, &event) in events.iter().enumerate() {
            if let BeginWrite(_) | BeginRead(_) = event {
                pending.push((event, 1 << index));
            } else {
                let position = pending.iter().position(|&(begin, _)| match (begin, event) {
                    (BeginWrite(left), EndWrite(right)) => left == right,
                    (BeginRead(left), EndRead(right, _)) => left == right,
                    _ => false,
                });
                let (_, bit) = pending.remove(position.unwrap());
                states.retain(|(_, satisfied)| satisfied & bit != 0);
            }
            let mut stack: Vec<_> = states.iter().copied().collect();
            while let Some((current, satisfied)) = stack.pop() {
                for &(begin, bit) in &pending {
                    let next = match begin {
                        BeginWrite(value) => (value, satisfied | bit),
                        _ if get_value(begin) == Some(current) => (current, satisfied | bit),
                        _ => continue,
                    };
                    if states.insert(next) {
                        stack.push(next);
                    }
                }
            }
        }
        !states.is_empty()
    }

    #[test]
    fn rejects_a_lost_write() {
        assert!(!is_accepted(&[BeginWrite(1), EndWrite(1), BeginRead(0), EndRead(0, ZERO_VALUE)]));
    }

    #[test]
    fn accepts_a_second_execution_only_before_the_acknowledgement() {
        let overwritten = [BeginWrite(1), BeginRead(0), EndRead(0, 1), BeginWrite(2), EndWrite(2)];
        let read_first_value = [BeginRead(2), EndRead(2, 1)];
        let read_second_value = [BeginRead(1), EndRead(1, 2)];
        assert!(is_accepted(
            &[&overwritten[..], &read_second_value, &[EndWrite(1)], &read_first_value].concat()
        ));
        assert!(!is_accepted(
            &[&overwritten[..], &[EndWrite(1)], &read_second_value, &read_first_value].concat()
        ));
    }

    #[test]
    fn agrees_with_an_exhaustive_search() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut verdict_counts = [0; 2];
        for _ in 0..100_000 {
            let (mut events, mut pending, mut write_count, mut read_count) = (Vec::new(), Vec::new(), 0, 0);
            while events.len() < 14 {
                if !pending.is_empty() && rng.random_bool(0.5) {
                    events.push(match pending.swap_remove(rng.random_range(0..pending.len())) {
                        BeginWrite(value) => EndWrite(value),
                        BeginRead(index) => {
                            EndRead(index, rng.random_range(write_count.max(2) - 2..=write_count))
                        }
                        _ => unreachable!(),
                    });
                    continue;
                }
                let begin = if rng.random_bool(0.4) {
                    write_count += 1;
                    BeginWrite(write_count)
                } else {
                    read_count += 1;
                    BeginRead(read_count)
                };
                events.push(begin);
                pending.push(begin);
            }
            let expected = has_valid_execution(&events);
            assert_eq!(is_accepted(&events), expected, "{events:?}");
            verdict_counts[usize::from(expected)] += 1;
        }
        assert!(verdict_counts.iter().all(|&count| count > 10_000), "{verdict_counts:?}");
    }
}
