//! The callers' requests, each of which is one command or is split into several.
//!
//! The host's task submits the parts, so a request does not depend on its caller's future. A request ends only when
//! no part is in progress, so that none can land after a later write.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};
use slab::Slab;
use tokio::sync::oneshot;
use voldrain_types::Timestamp;

use crate::Error;
use crate::machine::{HostMachine, Operation, VolumeKey};

/// The commands of one split request that are in progress together.
const MAX_PARALLEL_PARTS: usize = 4;

pub(crate) struct Request {
    pub volume: VolumeKey,
    pub operation: Operation,
    /// The longest range of one command.
    pub part_bytes: u64,
    pub reply: oneshot::Sender<Result<Bytes, Error>>,
}

struct SplitRequest {
    request: Request,
    /// The number of parts whose results are in `output`.
    collected_count: u64,
    /// The results of the submitted parts after those, in order.
    results: VecDeque<Option<Result<Bytes, Error>>>,
    /// The data so far, or the first error.
    output: Result<BytesMut, Error>,
}

enum Command {
    Whole(oneshot::Sender<Result<Bytes, Error>>),
    Part { split_index: usize, part_index: u64 },
}

#[derive(Default)]
pub(crate) struct Requests {
    /// By the tag that the machine knows.
    commands: Slab<Command>,
    split_requests: Slab<SplitRequest>,
}

impl Requests {
    pub fn start_request(&mut self, now: Timestamp, machine: &mut HostMachine, request: Request) {
        if request.operation.get_length_bytes() <= request.part_bytes {
            let tag = self.commands.insert(Command::Whole(request.reply)) as u64;
            return machine.submit(now, tag, request.volume, request.operation);
        }
        let output = machine.check_request_limit().map(|()| BytesMut::new());
        let split = SplitRequest { request, collected_count: 0, results: VecDeque::new(), output };
        let split_index = self.split_requests.insert(split);
        self.advance_split_request(now, machine, split_index);
    }

    pub fn complete_command(
        &mut self,
        now: Timestamp,
        machine: &mut HostMachine,
        tag: u64,
        result: Result<Bytes, Error>,
    ) {
        match self.commands.remove(tag as usize) {
            // The caller may have dropped its future.
            Command::Whole(reply) => drop(reply.send(result)),
            Command::Part { split_index, part_index } => {
                let split = &mut self.split_requests[split_index];
                split.results[(part_index - split.collected_count) as usize] = Some(result);
                self.advance_split_request(now, machine, split_index);
            }
        }
    }

    fn advance_split_request(&mut self, now: Timestamp, machine: &mut HostMachine, split_index: usize) {
        let split = &mut self.split_requests[split_index];
        while let Some(Some(result)) = split.results.pop_front_if(|result| result.is_some()) {
            split.collected_count += 1;
            match (&mut split.output, result) {
                (Ok(output), Ok(data)) => output.extend_from_slice(&data),
                (Ok(_), Err(error)) => split.output = Err(error),
                (Err(_), _) => {}
            }
        }
        let Request { volume, operation, part_bytes, reply } = &split.request;
        let is_unneeded = reply.is_closed() && matches!(operation, Operation::Read { .. });
        while split.output.is_ok() && !is_unneeded && split.results.len() < MAX_PARALLEL_PARTS {
            let part_index = split.collected_count + split.results.len() as u64;
            let start_bytes = part_index * part_bytes;
            let remaining_bytes @ 1.. = operation.get_length_bytes().saturating_sub(start_bytes) else {
                break;
            };
            let tag = self.commands.insert(Command::Part { split_index, part_index }) as u64;
            machine.submit_part(
                now,
                tag,
                *volume,
                operation.slice(start_bytes, remaining_bytes.min(*part_bytes)),
            );
            split.results.push_back(None);
        }
        if split.results.is_empty() {
            let SplitRequest { request, output, .. } = self.split_requests.remove(split_index);
            let _ = request.reply.send(output.map(BytesMut::freeze));
        }
    }
}
