//! Decides which replicas copy next, and how much.
//!
//! The receiver limits its own copies, so a returning node is not flooded by hundreds of sources. A
//! copy holds its slot until it is durable, which bounds what a host write can queue behind in the log.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use voldrain_storage::LogIndex;
use voldrain_types::{BLOCK_SIZE, ReplicaId, Role, VolumeId};

use crate::context::Context;
use crate::volume::Volume;

/// Foreground traffic this recent makes copies smaller and fewer.
const FOREGROUND_WINDOW: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct CopyScheduler {
    /// Volumes that may have something to copy. Repairs come first, then the fewest in-sync members.
    queue: BTreeSet<(usize, VolumeId)>,
    requested_tags: Vec<u64>,
    undurable_indexes: VecDeque<(ReplicaId, LogIndex)>,
}

impl CopyScheduler {
    pub fn enqueue(&mut self, context: &Context, volume: &Volume) {
        if volume.catch_up.has_work(context, &volume.replica) && !volume.catch_up.is_copying() {
            let in_sync_count =
                volume.record.members.iter().filter(|member| member.role == Role::InSync).count();
            self.queue.insert((
                if volume.catch_up.has_repairs() { 0 } else { 1 + in_sync_count },
                volume.record.id,
            ));
        }
    }

    pub fn has_queued_volumes(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Ends the request `tag`. Its slot stays taken until `installed_index` is durable.
    pub fn finish_request(&mut self, tag: u64, installed_index: Option<(ReplicaId, LogIndex)>) {
        self.requested_tags.retain(|requested| *requested != tag);
        self.undurable_indexes.extend(installed_index);
    }

    pub fn handle_durable(&mut self, replica: ReplicaId, durable: LogIndex) {
        self.undurable_indexes.retain(|(id, index)| *id != replica || *index > durable);
    }

    /// Starts copies while slots are free. Returns the volumes whose catch-up state changed.
    pub fn start_copies(
        &mut self,
        context: &mut Context,
        volumes: &mut FxHashMap<VolumeId, Volume>,
    ) -> Vec<VolumeId> {
        let mut changed_volumes = Vec::new();
        if self.queue.is_empty() || context.store.is_congested() {
            return changed_volumes;
        }
        let config = &context.config;
        let (slot_count, max_bytes) = if context.now < context.last_foreground_at + FOREGROUND_WINDOW {
            (config.copy_count.div_ceil(2), (config.copy_bytes / 4).max(BLOCK_SIZE))
        } else {
            (config.copy_count, config.copy_bytes)
        };
        let mut deferred_keys = Vec::new();
        while self.requested_tags.len() + self.undurable_indexes.len() < slot_count
            && let Some(key) = self.queue.pop_first()
        {
            let Some(volume) = volumes.get_mut(&key.1).filter(|volume| !volume.catch_up.is_copying()) else {
                continue;
            };
            if context.now < volume.catch_up.retry_at {
                deferred_keys.push(key);
                continue;
            }
            match volume.catch_up.start_copy(context, &volume.record, &mut volume.replica, max_bytes) {
                Some(tag) => self.requested_tags.push(tag),
                None => {
                    volume.replica.has_status_change = true;
                    changed_volumes.push(key.1);
                }
            }
        }
        self.queue.extend(deferred_keys);
        changed_volumes
    }
}
