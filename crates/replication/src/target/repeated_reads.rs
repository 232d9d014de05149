//! Repeats a late read on another full replica. The first answer counts.
//!
//! Every complete replica has the committed blocks, so this needs no grant. The request carries the committed position,
//! because a member hears of a commit up to a second late. The reply is not stored.

use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use voldrain_storage::{ExtentContent, ScanMode, ScanResult};
use voldrain_types::{DiskKey, Member, Role, Timestamp};

use super::host_io::{BLOCK_BYTES, get_covering_blocks};
use super::read_path::{Read, ReadState};
use super::{Target, TargetEnv};
use crate::context::Context;
use crate::flow::Resource;
use crate::message::{ScanReply, ScanRequest};

/// The wait for a disk that has stalled, in which its caches can still answer.
const CACHED_READ_DELAY: Duration = Duration::from_micros(200);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Repeat {
    Possible,
    /// The tag of the scan.
    Sent(u64),
    /// No member or no budget was available when it was due.
    Skipped,
}

impl Read {
    fn is_waiting_for_disk(&self) -> bool {
        matches!(self.state, ReadState::Held | ReadState::Reading)
    }

    fn can_be_repeated(&self) -> bool {
        self.repeat == Repeat::Possible && self.is_waiting_for_disk()
    }
}

/// Returns the `length_bytes` of `result`, unless it is incomplete or has a corrupt or unconverted block.
fn join_extents(result: ScanResult, length_bytes: usize) -> Option<Bytes> {
    let mut joined = BytesMut::with_capacity(length_bytes);
    for extent in result.extents {
        let extent_bytes =
            (extent.blocks.end.checked_sub(extent.blocks.start)?).checked_mul(BLOCK_BYTES)? as usize;
        match extent.content {
            ExtentContent::Data(data) => joined.put(data),
            ExtentContent::Zeros if extent_bytes <= length_bytes => joined.put_bytes(0, extent_bytes),
            _ => return None,
        }
    }
    (joined.len() == length_bytes && result.has_weak_checksums == Some(false)).then(|| joined.freeze())
}

impl Target {
    /// Whether the window that `build_resource` names on the local disk has finished nothing for the demotion delay.
    fn has_local_stall(&self, context: &Context, build_resource: fn(DiskKey) -> Resource) -> bool {
        let resource = self.members.get_local().map(|member| build_resource(member.record.disk));
        (resource.and_then(|resource| context.credits.get_stall_start(resource)))
            .is_some_and(|start| context.now >= start + context.masking.get_delay(&context.config))
    }

    /// Returns how long a read waits for the local disk alone.
    fn get_repeat_delay(&self, context: &Context) -> Duration {
        match self.has_local_stall(context, Resource::LocalReads) {
            true => CACHED_READ_DELAY,
            false => context.masking.get_delay(&context.config),
        }
    }

    pub(super) fn find_repeat_deadline(&self, context: &Context) -> Option<Timestamp> {
        let read = self.queues.reads.queue.iter().find(|read| read.can_be_repeated())?;
        Some(read.times.queued_at + self.get_repeat_delay(context))
    }

    /// Returns a remote full replica that is not late itself. `selector` spreads the reads.
    fn choose_reader(&self, context: &Context, selector: usize) -> Option<Member> {
        let readers = self.members.iter_blocking().filter(|member| {
            member.link.is_some()
                && member.record.role == Role::InSync
                && member.is_complete()
                && member.failure.is_none()
                && !context.is_member_faulty(self.record.id, &member.record)
        });
        readers.clone().nth(selector.checked_rem(readers.count())?).map(|member| member.record)
    }

    pub(super) fn repeat_late_reads(&mut self, env: &mut TargetEnv) {
        let context = &mut *env.context;
        if !self.record.allows_demotion
            || self.find_repeat_deadline(context).is_none_or(|deadline| context.now < deadline)
            || self.get_acknowledged().is_none()
            || self.is_restoring()
        {
            return;
        }
        let delay = self.get_repeat_delay(context);
        // Reads from the cache count as progress, so a stall may show only in the writes.
        let is_disk_stalled = [Resource::LocalReads as fn(_) -> _, Resource::LocalWrites]
            .into_iter()
            .any(|build_resource| self.has_local_stall(context, build_resource));
        for index in 0..self.queues.reads.queue.len() {
            let read = &self.queues.reads.queue[index];
            if !read.can_be_repeated() || context.now < read.times.queued_at + delay {
                continue;
            }
            let reader = self.choose_reader(context, context.statistics.repeated_read_count as usize);
            let read = &mut self.queues.reads.queue[index];
            // A read that waits for the credit of a working disk, or for the network, is late because of load.
            let is_started = matches!(read.state, ReadState::Reading);
            let Some(reader) =
                reader.filter(|_| is_disk_stalled || is_started && context.masking.admit_repeated_read())
            else {
                read.repeat = Repeat::Skipped;
                continue;
            };
            read.capture_overlay(&self.log);
            let blocks = get_covering_blocks(&read.bytes);
            let scan = ScanRequest {
                max_bytes: ((blocks.end - blocks.start) * BLOCK_BYTES) as u32,
                blocks,
                mode: ScanMode::Contents,
                known_committed: self.log.committed,
                accepts_holes: false,
                prefers_hashes: false,
                is_deferrable: false,
                is_immediate: true,
            };
            read.repeat =
                Repeat::Sent(context.request_scan(self.record.id, self.record.epoch, &reader, scan));
            context.statistics.repeated_read_count += 1;
        }
    }

    pub fn has_repeated_read(&self, tag: u64) -> bool {
        self.queues.reads.queue.iter().any(|read| read.repeat == Repeat::Sent(tag))
    }

    pub fn handle_repeated_read(&mut self, env: &mut TargetEnv, tag: u64, reply: Option<ScanReply>) {
        let reads = &self.queues.reads.queue;
        let Some(index) =
            reads.iter().position(|read| read.repeat == Repeat::Sent(tag) && read.is_waiting_for_disk())
        else {
            return;
        };
        let blocks = get_covering_blocks(&reads[index].bytes);
        let length_bytes = ((blocks.end - blocks.start) * BLOCK_BYTES) as usize;
        if let Some(data) = reply.and_then(|reply| join_extents(reply.result, length_bytes)) {
            self.finish_read_attempt(env, index, Ok(data)).expect("only corrupt blocks fail a replica");
        }
    }
}
