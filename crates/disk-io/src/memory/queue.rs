//! Runs requests on a simulated disk, one step at a time and in any order.

use std::any::Any;
use std::collections::VecDeque;
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::handles::{MemoryDirectory, MemoryFile, WHOLE_RANGE};
use super::{AccessKind, MemoryDisk};
use crate::{Completion, FileHandle, IoQueue, Operation, Output, Request};

enum Stage {
    /// A flush covers only the changes up to `last_change_number`, which were made before its submission.
    Submitted {
        operation: Operation,
        last_change_number: u64,
    },
    /// A durable write is in the disk's cache.
    Written {
        file: FileHandle,
        range: Range<u64>,
        change_number: u64,
    },
    Finished(std::io::Result<Output>),
}

/// A request in flight on a simulated disk. It takes effect in one or two steps, and completes in another.
pub struct StagedRequest {
    disk: MemoryDisk,
    tag: u64,
    stage: Stage,
}

pub enum Step {
    InFlight(StagedRequest),
    Completed(Completion),
}

fn downcast<T: 'static>(handle: &dyn Any) -> &T {
    handle.downcast_ref().expect("the handle belongs to a simulated disk")
}

impl StagedRequest {
    /// Submits `request`, whose handles belong to `disk`.
    pub fn new(disk: &MemoryDisk, request: Request) -> Self {
        let Request { tag, operation, .. } = request;
        let stage = Stage::Submitted { operation, last_change_number: disk.0.lock().change_count };
        Self { disk: disk.clone(), tag, stage }
    }

    /// Returns the operation, if it has not taken its first step.
    pub fn get_unstarted_operation(&self) -> Option<&Operation> {
        match &self.stage {
            Stage::Submitted { operation, .. } => Some(operation),
            Stage::Written { .. } | Stage::Finished(_) => None,
        }
    }

    /// Takes all remaining steps. The disk must not hang.
    pub fn finish(mut self) -> Completion {
        assert!(!self.disk.0.lock().is_hung, "a request cannot finish while the disk hangs");
        loop {
            match self.advance() {
                Step::InFlight(request) => self = request,
                Step::Completed(completion) => return completion,
            }
        }
    }

    /// Takes the next step, unless the disk hangs.
    pub fn advance(self) -> Step {
        if self.disk.0.lock().is_hung {
            return Step::InFlight(self);
        }
        let finish = |result: std::io::Result<()>| Stage::Finished(result.map(|()| Output::Done));
        let stage = match self.stage {
            Stage::Submitted { operation: Operation::WriteDurably { file, offset, data }, .. } => {
                match downcast::<MemoryFile>(&*file).write_to_cache(&data, offset) {
                    Ok((range, change_number)) => Stage::Written { file, range, change_number },
                    Err(error) => finish(Err(error)),
                }
            }
            Stage::Submitted { operation: Operation::Flush { file }, last_change_number } => {
                finish(downcast::<MemoryFile>(&*file).flush_through(
                    AccessKind::Flush,
                    WHOLE_RANGE,
                    last_change_number,
                ))
            }
            Stage::Submitted { operation: Operation::SyncDirectory { directory }, last_change_number } => {
                finish(downcast::<MemoryDirectory>(&*directory).sync_through(last_change_number))
            }
            Stage::Submitted { operation, .. } => Stage::Finished(operation.execute()),
            Stage::Written { file, range, change_number } => finish(
                downcast::<MemoryFile>(&*file).flush_through(AccessKind::FlushWrite, range, change_number),
            ),
            Stage::Finished(result) => return Step::Completed(Completion { tag: self.tag, result }),
        };
        Step::InFlight(Self { stage, ..self })
    }
}

/// A queue whose requests make progress only in `run_step` and `wait_for_completion`. Dropping it is a
/// crash of the process: steps that were not taken never happen.
pub struct MemoryQueue {
    disk: MemoryDisk,
    random: SmallRng,
    in_flight: Vec<StagedRequest>,
    completions: VecDeque<Completion>,
}

impl MemoryQueue {
    /// Returns a queue whose order of steps follows from `seed`.
    pub fn new(disk: &MemoryDisk, seed: u64) -> Self {
        Self {
            disk: disk.clone(),
            random: SmallRng::seed_from_u64(seed),
            in_flight: Vec::new(),
            completions: VecDeque::new(),
        }
    }

    /// Advances a random request by one step. Returns false if none can make progress.
    pub fn run_step(&mut self) -> bool {
        self.run_step_where(|_| true)
    }

    /// Like `run_step`, but the requests for which `is_eligible` returns false hang.
    pub fn run_step_where(&mut self, mut is_eligible: impl FnMut(&StagedRequest) -> bool) -> bool {
        if self.disk.0.lock().is_hung {
            return false;
        }
        let mut indexes = (0..self.in_flight.len()).filter(|index| is_eligible(&self.in_flight[*index]));
        // The bias lets a long chain of new requests overtake an old one.
        let index = if self.random.random() { indexes.next_back() } else { indexes.choose(&mut self.random) };
        let Some(index) = index else { return false };
        match self.in_flight.remove(index).advance() {
            Step::InFlight(request) => self.in_flight.insert(index, request),
            Step::Completed(completion) => self.completions.push_back(completion),
        }
        true
    }
}

impl IoQueue for MemoryQueue {
    fn push(&mut self, request: Request) {
        self.in_flight.push(StagedRequest::new(&self.disk, request));
    }

    fn submit(&mut self) {}

    fn poll_completion(&mut self) -> Option<Completion> {
        self.completions.pop_front()
    }

    /// Also returns `None` while the disk hangs.
    fn wait_for_completion(&mut self) -> Option<Completion> {
        while self.completions.is_empty() && self.run_step() {}
        self.poll_completion()
    }

    fn get_in_flight_count(&self) -> usize {
        self.in_flight.len() + self.completions.len()
    }
}
