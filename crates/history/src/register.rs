//! Online linearizability of one block, for writes that execute at least once.
//!
//! A host retries a write whose answer it did not get, so a write may take effect several times between
//! its start and its end. A value is illegal for a read once another value is known to have been in the
//! block after the last time that its own write could take effect, and before the read started.
//!
//! Zeros are not unique. A read of zeros joins a group only when one zeroing can explain it, and is
//! otherwise accepted without constraining later reads, so a reported violation is always real.

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::WriteOutcome;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ViolationKind {
    /// A block with an acknowledged write read as zeros, or the read-back returned an older write.
    LostWrite,
    /// A read returned a value that an acknowledged write had replaced before the read began.
    StaleRead,
    /// A read returned a write that had not begun when the read completed.
    FutureRead,
    /// A read returned an older value than a read that had completed before it began.
    ReadRegression,
    /// A rejected write took effect, or a failed write took effect after a later write.
    GhostWrite,
    CorruptBlock,
    MisplacedBlock,
    /// The events contradict each other, for example a completion without a request.
    MalformedHistory,
}

/// The index of an event in real-time order, from 1.
pub(crate) type Tick = u64;

const NEVER: Tick = Tick::MAX;
const MAX_EARLY_READ_COUNT: usize = 64;

/// Stands for zeros where a write identifier is expected.
pub(crate) const ZEROS: u64 = 0;

/// One write and the reads that returned it.
#[derive(Debug)]
struct Version {
    request_id: u64,
    /// `request_id`, or `ZEROS`.
    value: u64,
    write_start: Tick,
    write_end: Tick,
    outcome: Option<WriteOutcome>,
    /// The start of the latest request that showed this value.
    latest_start: Tick,
    /// The starts and completions of the latest reads that showed it without an acknowledgement.
    early_reads: Vec<(Tick, Tick)>,
    earliest_completion: Tick,
}

impl Version {
    /// Whether a read that starts at `read_start` cannot return `older` because of this version.
    fn supersedes(&self, older: &Version, read_start: Tick) -> bool {
        let is_written_later = older.write_end < self.write_start && self.earliest_completion < read_start;
        // Once this write has ended, no later execution of it can explain the read that showed it.
        let is_seen_later = (older.write_end < self.latest_start && self.is_acknowledged_before(read_start))
            || self.early_reads.iter().any(|(start, end)| older.write_end < *start && *end < read_start);
        self.request_id != older.request_id
            && match older.outcome {
                Some(WriteOutcome::Acknowledged) => is_written_later || is_seen_later,
                Some(WriteOutcome::Failed) => is_written_later,
                _ => false,
            }
    }

    fn is_acknowledged_before(&self, tick: Tick) -> bool {
        self.outcome == Some(WriteOutcome::Acknowledged) && self.write_end < tick
    }
}

/// A block with requests in flight, or with more than one legal value.
#[derive(Debug)]
pub(crate) struct Register {
    versions: SmallVec<[Version; 2]>,
    /// Ascending.
    read_starts: SmallVec<[Tick; 2]>,
}

impl Register {
    pub fn new(settled_value: u64) -> Self {
        let version = Version {
            request_id: settled_value,
            value: settled_value,
            write_start: 0,
            write_end: 0,
            outcome: Some(WriteOutcome::Acknowledged),
            latest_start: 0,
            early_reads: Vec::new(),
            earliest_completion: 0,
        };
        Self { versions: smallvec![version], read_starts: SmallVec::new() }
    }

    /// Whether its only version is the settled value with which it was created.
    pub fn has_initial_version(&self) -> bool {
        matches!(&self.versions[..], [version] if version.write_start == 0)
    }

    pub fn begin_read(&mut self, now: Tick) {
        self.read_starts.push(now);
    }

    pub fn end_read(&mut self, read_start: Tick) {
        self.read_starts.retain(|start| *start != read_start);
    }

    pub fn begin_write(&mut self, now: Tick, request_id: u64, value: u64) {
        self.versions.push(Version {
            request_id,
            value,
            write_start: now,
            write_end: NEVER,
            outcome: None,
            latest_start: now,
            early_reads: Vec::new(),
            earliest_completion: NEVER,
        });
    }

    pub fn end_write(&mut self, now: Tick, id: u64, outcome: WriteOutcome) -> Result<(), ViolationKind> {
        let index = self.versions.iter().position(|version| version.request_id == id);
        let index = index.expect("prune_versions keeps the version of a write in flight");
        let version = &mut self.versions[index];
        version.write_end = now;
        version.outcome = Some(outcome);
        match outcome {
            WriteOutcome::Acknowledged => version.earliest_completion = version.earliest_completion.min(now),
            WriteOutcome::Rejected if version.earliest_completion != NEVER => {
                return Err(ViolationKind::GhostWrite);
            }
            WriteOutcome::Rejected => drop(self.versions.remove(index)),
            WriteOutcome::Failed | WriteOutcome::Unanswered => {}
        }
        Ok(())
    }

    /// Checks that the read which started at `read_start` may return `value`, and records that it did.
    pub fn observe_value(&mut self, now: Tick, read_start: Tick, value: u64) -> Result<(), ViolationKind> {
        let mut kind = ViolationKind::StaleRead;
        let mut legal_index = None;
        for (index, version) in self.versions.iter().enumerate().filter(|(_, version)| version.value == value)
        {
            let mut newer =
                self.versions.iter().filter(|other| other.supersedes(version, read_start)).peekable();
            if newer.peek().is_none() {
                if legal_index.replace(index).is_some() {
                    return Ok(());
                }
            } else if !newer.any(|other| other.is_acknowledged_before(read_start)) {
                kind = ViolationKind::ReadRegression;
            }
        }
        let version = &mut self.versions[legal_index.ok_or(kind)?];
        if read_start > version.latest_start {
            version.latest_start = read_start;
            if version.outcome != Some(WriteOutcome::Acknowledged) {
                let excess_count = (version.early_reads.len() + 1).saturating_sub(MAX_EARLY_READ_COUNT);
                version.early_reads.drain(..excess_count);
                version.early_reads.push((read_start, now));
            }
        }
        version.earliest_completion = version.earliest_completion.min(now);
        Ok(())
    }

    /// Returns the values that the read which started at `read_start` may return.
    pub fn get_legal_values(&self, read_start: Tick) -> Vec<u64> {
        let is_legal =
            |version: &&Version| !self.versions.iter().any(|other| other.supersedes(version, read_start));
        self.versions.iter().filter(is_legal).map(|version| version.value).collect()
    }

    /// Drops the versions that no current or future read may return. Returns the block's value if
    /// nothing else about it can matter to a later request.
    pub fn prune_versions(&mut self) -> Option<u64> {
        if self.versions.len() > 1 {
            let horizon = self.read_starts.first().copied().unwrap_or(NEVER);
            let is_obsolete = |version: &Version| {
                // Until an acknowledged version supersedes it, it is kept to classify a regression.
                version.outcome.is_some()
                    && version.earliest_completion.min(version.write_end) < horizon
                    && (self.versions.iter()).any(|other| {
                        other.is_acknowledged_before(horizon) && other.supersedes(version, horizon)
                    })
            };
            let obsolete: SmallVec<[bool; 8]> = self.versions.iter().map(is_obsolete).collect();
            // A version that is kept must not lose the only version that supersedes it.
            let is_needed = |version: &Version| {
                let kept = self.versions.iter().zip(&obsolete).filter(|(_, is_obsolete)| !**is_obsolete);
                kept.into_iter().any(|(other, _)| version.supersedes(other, NEVER))
            };
            let is_safe =
                !self.versions.iter().zip(&obsolete).any(|(version, flag)| *flag && is_needed(version));
            if is_safe {
                let mut flags = obsolete.into_iter();
                self.versions.retain(|_| flags.next() != Some(true));
            }
        }
        match &self.versions[..] {
            [version] if self.read_starts.is_empty() && version.is_acknowledged_before(NEVER) => {
                Some(version.value)
            }
            _ => None,
        }
    }
}
