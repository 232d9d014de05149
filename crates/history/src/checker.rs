//! Applies a history to one register a block.
//!
//! Memory is 8 bytes a written block, plus the requests in flight and the writes that were not
//! acknowledged. It does not grow with the length of the history.

use std::collections::hash_map::Entry;
use std::fmt;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::register::{Register, Tick, ViolationKind, ZEROS};
use crate::{Event, Observation, Operation, Request, WriteOutcome};

/// Violations after this many are counted but not kept.
const MAX_KEPT_VIOLATIONS: usize = 100;
const CHUNK_BLOCKS: u64 = 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub kind: ViolationKind,
    pub volume: u64,
    pub block: u64,
    pub request_id: u64,
    pub observed: Option<Observation>,
    /// The write identifiers that the read could have returned. 0 stands for zeros.
    pub expected: Vec<u64>,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { kind, volume, block, request_id, observed, expected } = self;
        write!(formatter, "{kind:?}: volume {volume}, block {block}, request {request_id}")?;
        match observed {
            Some(observed) => {
                write!(formatter, " read {observed:?}, expected a write in {expected:?} (0 is zeros)")
            }
            None => Ok(()),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub read_count: u64,
    pub failed_read_count: u64,
    pub acknowledged_write_count: u64,
    /// Failed, rejected and unanswered writes.
    pub unacknowledged_write_count: u64,
    pub checked_block_count: u64,
    pub violation_count: u64,
    /// The first 100 violations.
    pub violations: Vec<Violation>,
}

impl Summary {
    pub fn merge(&mut self, other: Summary) {
        self.read_count += other.read_count;
        self.failed_read_count += other.failed_read_count;
        self.acknowledged_write_count += other.acknowledged_write_count;
        self.unacknowledged_write_count += other.unacknowledged_write_count;
        self.checked_block_count += other.checked_block_count;
        self.violation_count += other.violation_count;
        self.violations.extend(other.violations);
        self.violations.truncate(MAX_KEPT_VIOLATIONS);
    }

    fn add_violation(&mut self, violation: Violation) {
        self.violation_count += 1;
        if self.violations.len() < MAX_KEPT_VIOLATIONS {
            self.violations.push(violation);
        }
    }

    fn add_request_violation(&mut self, kind: ViolationKind, volume: u64, block: u64, request_id: u64) {
        self.add_violation(Violation {
            kind,
            volume,
            block,
            request_id,
            observed: None,
            expected: Vec::new(),
        });
    }
}

/// Checks a history. The order of the calls is the real-time order of the events.
#[derive(Debug, Default)]
pub struct Checker {
    now: Tick,
    /// By volume and request identifier, with the tick at which the request began.
    pending_requests: FxHashMap<(u64, u64), (Request, Tick)>,
    blocks: Blocks,
    newest_write_ids: FxHashMap<u64, u64>,
    /// Failed and rejected writes, by volume and identifier.
    refused_writes: FxHashSet<(u64, u64)>,
    summary: Summary,
}

#[derive(Debug, Default)]
struct Blocks {
    /// By volume and block index.
    registers: FxHashMap<(u64, u64), Register>,
    /// The values of blocks without a register, by volume and chunk index.
    settled_values: FxHashMap<(u64, u64), Box<[u64; CHUNK_BLOCKS as usize]>>,
}

impl Blocks {
    fn open_register(&mut self, volume: u64, block: u64) -> &mut Register {
        self.registers.entry((volume, block)).or_insert_with(|| {
            let chunk = self.settled_values.get(&(volume, block / CHUNK_BLOCKS));
            Register::new(chunk.map_or(ZEROS, |values| values[(block % CHUNK_BLOCKS) as usize]))
        })
    }

    /// Runs `update` on the register of a block with a request in flight, and then tries to settle it.
    fn update_register(&mut self, volume: u64, block: u64, update: impl FnOnce(&mut Register)) {
        let Entry::Occupied(mut entry) = self.registers.entry((volume, block)) else {
            unreachable!("block {block} of volume {volume} has a request in flight but no register");
        };
        update(entry.get_mut());
        let Some(value) = entry.get_mut().prune_versions() else { return };
        if entry.remove().has_initial_version() {
            return;
        }
        let chunk = self.settled_values.entry((volume, block / CHUNK_BLOCKS));
        if value != ZEROS || matches!(chunk, Entry::Occupied(_)) {
            chunk.or_default()[(block % CHUNK_BLOCKS) as usize] = value;
        }
    }
}

impl Checker {
    pub fn get_summary(&self) -> &Summary {
        &self.summary
    }

    /// Removes `Summary::violations`, which makes room for later ones.
    pub fn take_violations(&mut self) -> Vec<Violation> {
        std::mem::take(&mut self.summary.violations)
    }

    /// Returns the number of blocks with a request in flight or with more than one legal value.
    pub fn get_unsettled_block_count(&self) -> usize {
        self.blocks.registers.len()
    }

    pub fn apply_event(&mut self, event: &Event) {
        match *event {
            Event::Begin(request) => self.begin_request(request),
            Event::WriteCompleted { volume, id, outcome } => self.complete_write(volume, id, outcome),
            Event::ReadCompleted { volume, id, ref observations } => {
                self.complete_read(volume, id, observations)
            }
            Event::ReadFailed { volume, id } => self.fail_read(volume, id),
        }
    }

    /// Records that `request` is about to be sent.
    pub fn begin_request(&mut self, request: Request) {
        let Request { volume, id, operation, first_block, block_count } = request;
        self.now += 1;
        let is_valid = id != ZEROS && !self.pending_requests.contains_key(&(volume, id));
        let Some(end_block) = first_block.checked_add(block_count.into()).filter(|_| is_valid) else {
            return self.summary.add_request_violation(
                ViolationKind::MalformedHistory,
                volume,
                first_block,
                id,
            );
        };
        self.pending_requests.insert((volume, id), (request, self.now));
        if operation == Operation::Write {
            let newest_id = self.newest_write_ids.entry(volume).or_default();
            *newest_id = id.max(*newest_id);
        }
        for block in first_block..end_block {
            let register = self.blocks.open_register(volume, block);
            match operation {
                Operation::Read | Operation::ReadBack => register.begin_read(self.now),
                Operation::Write => register.begin_write(self.now, id, id),
                Operation::Zero => register.begin_write(self.now, id, ZEROS),
            }
        }
    }

    /// Records the outcome of a write or a zeroing.
    pub fn complete_write(&mut self, volume: u64, id: u64, outcome: WriteOutcome) {
        let Some((request, _)) = self.take_request(volume, id, |request| !request.operation.is_read()) else {
            return;
        };
        match outcome {
            WriteOutcome::Acknowledged => self.summary.acknowledged_write_count += 1,
            _ => self.summary.unacknowledged_write_count += 1,
        }
        if matches!(outcome, WriteOutcome::Failed | WriteOutcome::Rejected) {
            self.refused_writes.insert((volume, id));
        }
        for block in (request.first_block..).take(request.block_count as usize) {
            self.blocks.update_register(volume, block, |register| {
                if let Err(kind) = register.end_write(self.now, id, outcome) {
                    self.summary.add_request_violation(kind, volume, block, id);
                }
            });
        }
    }

    /// Checks the result of a read, which has one observation for each of its blocks.
    pub fn complete_read(&mut self, volume: u64, id: u64, observations: &[Observation]) {
        let is_matching = |request: &Request| {
            request.operation.is_read() && request.block_count as usize == observations.len()
        };
        let Some((request, start)) = self.take_request(volume, id, is_matching) else { return };
        self.summary.read_count += 1;
        self.summary.checked_block_count += observations.len() as u64;
        for (&observed, block) in observations.iter().zip(request.first_block..) {
            self.blocks.update_register(volume, block, |register| {
                let result = match observed {
                    Observation::Corrupt | Observation::Write(ZEROS) => Err(ViolationKind::CorruptBlock),
                    Observation::Misplaced { .. } => Err(ViolationKind::MisplacedBlock),
                    Observation::Zeros => {
                        register.observe_value(self.now, start, ZEROS).map_err(|kind| match kind {
                            ViolationKind::StaleRead => ViolationKind::LostWrite,
                            kind => kind,
                        })
                    }
                    Observation::Write(value) => {
                        register.observe_value(self.now, start, value).map_err(|kind| {
                            if self.newest_write_ids.get(&volume).is_none_or(|newest_id| value > *newest_id) {
                                ViolationKind::FutureRead
                            } else if self.refused_writes.contains(&(volume, value)) {
                                ViolationKind::GhostWrite
                            } else if kind == ViolationKind::StaleRead
                                && request.operation == Operation::ReadBack
                            {
                                ViolationKind::LostWrite
                            } else {
                                kind
                            }
                        })
                    }
                };
                if let Err(kind) = result {
                    let (observed, expected) = (Some(observed), register.get_legal_values(start));
                    self.summary.add_violation(Violation {
                        kind,
                        volume,
                        block,
                        request_id: id,
                        observed,
                        expected,
                    });
                }
                register.end_read(start);
            });
        }
    }

    /// Records that a read returned no data.
    pub fn fail_read(&mut self, volume: u64, id: u64) {
        let Some((request, start)) = self.take_request(volume, id, |request| request.operation.is_read())
        else {
            return;
        };
        self.summary.failed_read_count += 1;
        for block in (request.first_block..).take(request.block_count as usize) {
            self.blocks.update_register(volume, block, |register| register.end_read(start));
        }
    }

    fn take_request(
        &mut self,
        volume: u64,
        id: u64,
        is_matching: impl Fn(&Request) -> bool,
    ) -> Option<(Request, Tick)> {
        self.now += 1;
        match self.pending_requests.entry((volume, id)) {
            Entry::Occupied(entry) if is_matching(&entry.get().0) => Some(entry.remove()),
            _ => {
                self.summary.add_request_violation(ViolationKind::MalformedHistory, volume, 0, id);
                None
            }
        }
    }
}
