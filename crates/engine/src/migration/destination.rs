//! Drives the new store from the migration's thread.

use std::time::Duration;

use voldrain_disk_io::{DirectoryHandle, IoQueue};
use voldrain_storage::{Extent, LogIndex, Record, ReplicaState, ReplicaStore, StoreEvent};
use voldrain_types::{ReplicaId, Timestamp, VolumeId};

use super::MigrationError;
use crate::format::REGION_BLOCKS;
use crate::{Disk, Store, StoreConfig};

/// No host waits, so the store's clock skips each of its delays. A store that skips this much without
/// making a change durable waits for space that nothing will free.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Destination<'a> {
    store: Store,
    queue: &'a mut dyn IoQueue,
    now: Timestamp,
    stall_deadline: Timestamp,
    /// Only one replica at a time has changes that are not durable.
    durable_index: LogIndex,
}

impl<'a> Destination<'a> {
    pub fn open(
        directory: DirectoryHandle,
        config: StoreConfig,
        queue: &'a mut dyn IoQueue,
    ) -> Result<Self, MigrationError> {
        let store = Store::open_or_create(directory, Disk::new_unpaced(), config)?;
        if let Some(damage) = store.list_damage().first() {
            tracing::error!("the partly converted store is damaged: {damage}");
        }
        Ok(Self {
            store,
            queue,
            now: Timestamp::ZERO,
            stall_deadline: STALL_TIMEOUT,
            durable_index: LogIndex(0),
        })
    }

    pub fn has_replica(&self, replica: ReplicaId) -> bool {
        self.store.get_state(replica).is_some()
    }

    pub fn is_damaged(&self, replica: ReplicaId) -> bool {
        self.store.is_damaged(replica)
    }

    pub fn create_replica(&mut self, replica: ReplicaId, volume: VolumeId) {
        self.store.create_replica(replica, volume);
    }

    /// Starts to write the ascending `extents`. Returns the index of the last record, if there is one.
    pub fn submit_extents(
        &mut self,
        replica: ReplicaId,
        extents: &[Extent],
    ) -> Result<Option<LogIndex>, MigrationError> {
        let get_region = |extent: &Extent| extent.blocks.start / REGION_BLOCKS;
        let mut last_index = None;
        for extents in extents.chunk_by(|first, second| get_region(first) == get_region(second)) {
            let record = Record::Install { extents: extents.to_vec(), progress: None, source: None };
            last_index = Some(self.store.submit_record(replica, record));
        }
        self.submit_requests()?;
        Ok(last_index)
    }

    /// Durably sets the replica's state, and marks the replica as damaged if there is a `damage_reason`.
    pub fn import_state(
        &mut self,
        replica: ReplicaId,
        state: ReplicaState,
        damage_reason: Option<&str>,
    ) -> Result<(), MigrationError> {
        if self.store.is_damaged(replica) {
            return Ok(());
        }
        let index = self.store.import_state(replica, state);
        let index = damage_reason.map_or(index, |reason| self.store.mark_damaged(replica, reason));
        self.wait_until_durable(index)
    }

    pub fn wait_until_durable(&mut self, index: LogIndex) -> Result<(), MigrationError> {
        self.run_until(|destination| destination.durable_index >= index)
    }

    pub fn close(mut self) -> Result<(), MigrationError> {
        self.store.begin_shutdown();
        self.run_until(|destination| destination.store.is_stopped())
    }

    fn submit_requests(&mut self) -> Result<(), MigrationError> {
        while let Some(completion) = self.queue.poll_completion() {
            self.store.handle_completion(completion);
        }
        while let Some(request) = self.store.poll_request() {
            self.queue.push(request);
        }
        self.queue.submit();
        while let Some(event) = self.store.poll_event() {
            match event {
                StoreEvent::ReplicaDurable { index, .. } => {
                    (self.durable_index, self.stall_deadline) = (index, self.now + STALL_TIMEOUT);
                }
                StoreEvent::Failed { replica, reason } if !self.store.is_damaged(replica) => {
                    return Err(MigrationError::WriteFailed(reason));
                }
                _ => {}
            }
        }
        self.store.get_failure().map_or(Ok(()), |reason| Err(MigrationError::WriteFailed(reason.to_owned())))
    }

    fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) -> Result<(), MigrationError> {
        loop {
            self.submit_requests()?;
            if is_done(self) {
                return Ok(());
            }
            if let Some(completion) = self.queue.wait_for_completion() {
                self.store.handle_completion(completion);
            } else if let Some(timeout) = self.store.get_timeout().filter(|_| self.now < self.stall_deadline)
            {
                self.now += timeout.max(Duration::from_micros(1));
                self.store.set_time(self.now);
            } else {
                return Err(MigrationError::WriteFailed("the file system has no space left".to_owned()));
            }
        }
    }
}
