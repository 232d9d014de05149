//! The interface through which replication uses a store.

use std::ops::Range;

use rangemap::RangeSet;
use voldrain_storage::{
    DiskActivity, LogIndex, Record, ReplicaState, ReplicaStore, ScanMode, StoreEvent, UNKNOWN_VOLUME, Urgency,
};
use voldrain_types::{DiskKey, ReplicaId, SequenceNumber, VolumeId};

use super::{Lifecycle, Store};
use crate::admission::log_action;
use crate::discards::find_nonzero_blocks;
use crate::disk_probe::DiskProbe;
use crate::format::BLOCK_BYTES;
use crate::query::QueryKind;
use crate::record::{Action, DataSource, align_record_data, validate_record};
use crate::replica::Health;

/// Returns the first of `blocks` from `first_block` on.
fn find_first_range(blocks: &RangeSet<u64>, first_block: u64) -> Option<Range<u64>> {
    let range = blocks.overlapping(first_block..u64::MAX).next().filter(|_| first_block < u64::MAX)?;
    Some(range.start.max(first_block)..range.end)
}

impl ReplicaStore for Store {
    fn list_replicas(&self) -> Vec<ReplicaId> {
        self.context.replicas.list_ids()
    }

    fn get_state(&self, replica: ReplicaId) -> Option<&ReplicaState> {
        let logged_state = &self.context.replicas.get_replica(replica)?.state;
        Some(self.admission.get_queued_state(replica).unwrap_or(logged_state))
    }

    fn is_damaged(&self, replica: ReplicaId) -> bool {
        self.context.replicas.get_replica(replica).is_some_and(|replica| replica.health == Health::Damaged)
    }

    fn find_lost_blocks(&self, replica: ReplicaId, first_block: u64) -> Option<Range<u64>> {
        find_first_range(&self.context.replicas.get_replica(replica)?.lost_blocks, first_block)
    }

    fn find_damaged_snapshot_blocks(&self, replica: ReplicaId, first_block: u64) -> Option<Range<u64>> {
        let snapshots = &self.context.replicas.get_replica(replica)?.snapshots;
        let lost = snapshots.lost_versions.find_losses(first_block..u64::MAX).next();
        let ranges =
            [lost.map(|lost| lost.blocks), find_first_range(&snapshots.unreadable_blocks, first_block)];
        ranges.into_iter().flatten().min_by_key(|blocks| blocks.start)
    }

    fn get_snapshot_bytes(&self, replica: ReplicaId, snapshot: SequenceNumber) -> u64 {
        let (maps, replica) = (&self.context.tree.maps, self.context.replicas.get_replica(replica));
        let map = replica.and_then(|replica| maps[&replica.map].snapshot_maps.get(&snapshot));
        map.map_or(0, |map| maps[&map.id].get_block_count() * BLOCK_BYTES)
    }

    fn get_used_bytes(&self, replica: ReplicaId) -> u64 {
        self.context.replicas.get_replica(replica).map_or(0, |replica| {
            let map = &self.context.tree.maps[&replica.map];
            let changed_count =
                replica.changes.get_data_block_count() + map.frozen_changes.get_data_block_count();
            (map.get_block_count() + changed_count) * BLOCK_BYTES
        })
    }

    fn has_weak_checksums(&self, replica: ReplicaId) -> bool {
        self.context.replicas.get_replica(replica).is_some_and(|replica| replica.has_weak_checksums)
    }

    fn find_nonzero_blocks(&self, id: ReplicaId, blocks: Range<u64>) -> Range<u64> {
        let Some(replica) = self.context.replicas.get_replica(id) else { return blocks };
        find_nonzero_blocks(&self.context, replica, self.admission.list_queued_changes(id), blocks)
    }

    fn create_replica(&mut self, replica: ReplicaId, volume: VolumeId) {
        if self.context.replicas.get_replica(replica).is_none() {
            let index = self.generate_index();
            log_action(&mut self.context, replica, Some(index), &Action::Create(volume), DataSource::Logged);
            if let Some(reason) = self.get_failure().map(str::to_owned) {
                self.fail_replica(replica, Health::Failed, &reason);
            }
        }
    }

    fn open_replica(&mut self, replica: ReplicaId, volume: VolumeId, _disk: DiskKey) {
        self.create_replica(replica, volume);
        let (replicas, now) = (&mut self.context.replicas, self.context.devices.io.now);
        // Nothing is logged, because each start opens the replica again.
        if let Some(stored) = replicas.get_replica_mut(replica)
            && stored.state.volume == UNKNOWN_VOLUME
            && volume != UNKNOWN_VOLUME
        {
            stored.state.volume = volume;
            replicas.mark_changed(now, replica, 0);
        }
    }

    fn delete_replica(&mut self, replica: ReplicaId) -> Option<LogIndex> {
        self.context.replicas.get_replica(replica)?;
        self.queries.cancel_queries(|query_replica, _| query_replica == replica);
        self.page_repairs.remove_replica(replica);
        self.admission.remove_queue(&mut self.context, replica);
        let index = self.generate_index();
        log_action(&mut self.context, replica, Some(index), &Action::Delete, DataSource::Logged);
        (self.get_failure().is_none() || self.unrecovered_summary.is_some()).then_some(index)
    }

    fn submit_record(&mut self, replica: ReplicaId, mut record: Record) -> LogIndex {
        let Some(state) = self.get_state(replica).filter(|_| self.is_usable(replica)) else {
            return self.last_index;
        };
        // In the log, an invalid record would make every later replay fail.
        if let Err(reason) = validate_record(state, &record) {
            self.fail_replica(replica, Health::Failed, &reason);
            return self.last_index;
        }
        let io = &self.context.devices.io;
        if let Record::Install { extents, progress, source } = &record {
            let data_bytes = extents.iter().map(|extent| extent.get_data_length() as u64).sum();
            io.disk.charge_optional_work(io.now, data_bytes);
            self.is_copy_paced = true;
            // A copy into a gap has only some of the writes, and a salvage's copy may have earlier ones.
            if progress.is_none() && source.is_some() {
                self.page_repairs.note_copy(replica, extents);
            }
        }
        if let Record::InstallOlderVersions { versions, .. } = &record {
            let data_bytes = versions.extents.iter().map(|extent| extent.get_data_length() as u64).sum();
            io.disk.charge_optional_work(io.now, data_bytes);
            self.is_copy_paced = true;
        }
        align_record_data(&mut record, &io.pool);
        self.submit_action(replica, Action::Apply(record))
    }

    fn start_read(&mut self, tag: u64, replica: ReplicaId, blocks: Range<u64>) {
        self.queries.submit_query(&mut self.context, &self.admission, tag, replica, blocks, QueryKind::Read);
    }

    fn start_scan(
        &mut self,
        tag: u64,
        replica: ReplicaId,
        blocks: Range<u64>,
        mode: ScanMode,
        max_bytes: usize,
        urgency: Urgency,
    ) {
        self.has_input = true;
        self.queries.submit_query(
            &mut self.context,
            &self.admission,
            tag,
            replica,
            blocks,
            QueryKind::Scan { mode, max_bytes, urgency },
        );
    }

    fn is_congested(&self, urgency: Urgency) -> bool {
        let io = &self.context.devices.io;
        self.get_failure().is_none()
            && (io.disk.get_start_time(io.now, urgency) > io.now
                || self.context.log.has_full_frame(io.now)
                || self.admission.must_copies_wait(&self.context))
    }

    fn get_activity(&self) -> DiskActivity {
        self.context.devices.io.get_activity()
    }

    fn set_probe_rate(&mut self, _: DiskKey, iops: u32) {
        let (file, size_bytes) = self.context.log.get_permanent_prefix();
        let is_running = matches!(self.lifecycle, Lifecycle::Unconverted { .. } | Lifecycle::Running);
        self.context.devices.io.probe = DiskProbe::new(file, size_bytes, iops).filter(|_| is_running);
    }

    fn set_awaited(&mut self, replica: ReplicaId, is_awaited: bool) {
        if let Some(replica) = self.context.replicas.get_replica_mut(replica) {
            replica.is_unawaited = !is_awaited;
        }
    }

    fn is_waiting_for_space(&self, replica: ReplicaId) -> bool {
        self.context.devices.containers.is_full() && self.admission.get_queued_state(replica).is_some()
    }

    fn has_unreadable_log(&self, _: DiskKey) -> bool {
        self.unrecovered_summary.is_some()
    }

    fn may_have_unreadable_records(&self, replica: ReplicaId) -> bool {
        self.has_unreadable_frame
            || self.get_state(replica).is_some_and(|state| state.has_lost_records)
            || self.find_lost_blocks(replica, 0).is_some()
    }

    fn discard_unreadable_log(&mut self, _: DiskKey) {
        let Some(summary) = self.unrecovered_summary.take() else { return };
        for id in self.list_replicas() {
            let replica = self.context.replicas.get_replica_mut(id);
            replica.into_iter().filter(|replica| replica.health == Health::Failed).for_each(|replica| {
                replica.health = Health::Usable;
            });
        }
        self.finish_recovery(summary, true);
    }

    fn get_written_frame_end(&self, _: DiskKey) -> u64 {
        self.context.log.written_frame_end
    }

    fn mark_lost_frames(&mut self, _: DiskKey, frame_end: u64) -> bool {
        let has_lost_frames = self.context.log.recovered_frame_end < frame_end;
        self.context.log.has_missed_position |= has_lost_frames;
        for id in self.list_replicas().into_iter().filter(|_| has_lost_frames) {
            let index = self.generate_index();
            log_action(&mut self.context, id, Some(index), &Action::MarkLostRecords, DataSource::Logged);
        }
        has_lost_frames
    }

    fn poll_event(&mut self) -> Option<StoreEvent> {
        self.context.events.pop_front()
    }
}
