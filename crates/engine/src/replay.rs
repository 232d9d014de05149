//! Reads the log at start-up, and applies the records that the last checkpoint does not cover.

use std::collections::BTreeSet;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use voldrain_disk_io::{BufferPool, FileHandle};
use voldrain_storage::{LogDamage, RecentSnapshots, Record, UNKNOWN_VOLUME};
use voldrain_types::{BLOCK_SIZE, Position, ReplicaId};

use crate::admission::apply_logged_action;
use crate::depth::MAX_DEPTH_FACTOR;
use crate::format::frame::{Frame, FrameHeader, FrameKind, FrameReader};
use crate::format::messages::{LogRecord, Summary, decode_messages};
use crate::format::pages::ADDRESS_LIMIT;
use crate::format::{BLOCK_BYTES, get_length};
use crate::log::{FILE_NAMES, LogPosition};
use crate::record::{Action, Bypass, DataSource, decode_recent_snapshots, validate_record};
use crate::{Store, StoreError};

/// How far beyond the last intact frame the next one is searched for after a clean stop. It exceeds the largest
/// frame. After a crash the search covers both files, because damage can have any length.
const CLEAN_SEARCH_BYTES: u64 = (3 + MAX_DEPTH_FACTOR) << 20;

/// Exceeds the number of frames that an unreadable end of the log may hide, so that none of them is replayed
/// after new ones.
const MAX_HIDDEN_FRAME_COUNT: u64 = 1 << 32;

static ZEROS: [u8; 1 << 20] = [0; 1 << 20];

/// Returns zeros in place of bypassed data, which is read only if its entry remains uncommitted.
pub fn create_placeholder(bypass: &Bypass) -> Bytes {
    let length = bypass.runs.iter().map(get_length).sum::<u64>() as usize * BLOCK_SIZE;
    ZEROS.get(..length).map_or_else(|| vec![0; length].into(), Bytes::from_static)
}

struct DecodedRecord {
    replica: ReplicaId,
    action: Action,
    source: DataSource,
    recent_snapshots: Option<RecentSnapshots>,
}

fn new_corrupt_error(header: &FrameHeader, reason: &str) -> StoreError {
    StoreError::new_corrupt(
        FILE_NAMES[(header.generation % 2) as usize],
        format!("frame {}: {reason}", header.number),
    )
}

fn decode_frame(frame: &Frame) -> Result<Vec<DecodedRecord>, StoreError> {
    let mut remaining_data = frame.data.clone();
    let decode_record = |record: Result<LogRecord, String>| {
        let LogRecord { replica, checksums, runs, action, recent_snapshots } = record?;
        runs.iter().try_for_each(|run| run.check_bounds(ADDRESS_LIMIT))?;
        let checksum_count = checksums.len() / size_of::<u32>();
        let (data, source) = if runs.is_empty() {
            let length = checksum_count * BLOCK_SIZE;
            let data = (length <= remaining_data.len())
                .then(|| remaining_data.split_to(length))
                .ok_or("a record lacks its data")?;
            let source = DataSource::check_data(&data, &checksums);
            (data, source)
        } else if runs.iter().map(|run| run.end - run.start).sum::<u64>() != checksum_count as u64 {
            return Err(format!("a record has {checksum_count} checksums for the addresses {runs:?}"));
        } else {
            let bypass = Bypass {
                runs: runs.iter().map(Into::into).collect(),
                checksums: Bytes::copy_from_slice(&checksums),
            };
            (create_placeholder(&bypass), DataSource::Bypassed(bypass))
        };
        let action = action.and_then(|action| Action::decode_action(action, data));
        let action = action.ok_or("a record has a kind that this build does not know")?;
        let recent_snapshots = recent_snapshots.as_deref().map(decode_recent_snapshots);
        Ok(DecodedRecord { replica: ReplicaId(replica), action, source, recent_snapshots })
    };
    let records: Result<_, String> = decode_messages(frame.descriptor.clone()).map(decode_record).collect();
    records.map_err(|reason| new_corrupt_error(&frame.header, &reason))
}

pub struct RecoveredLog {
    /// Why the last frame could not be rewritten. The store must then write nothing.
    pub write_error: Option<std::io::Error>,
    /// Why an offset at which a frame may start could not be read. It is replayed as a hole.
    pub read_error: Option<std::io::Error>,
    /// Why the data of a frame could not be read. It is replayed as corrupt, which marks only its replicas.
    pub data_read_error: Option<std::io::Error>,
    frames: Vec<(FrameHeader, Vec<DecodedRecord>)>,
    /// The position of the first frame that the checkpoint does not cover.
    start: LogPosition,
    /// The position of the next frame to write. Its number skips those of lost frames.
    pub head: LogPosition,
}

pub struct ReplayOutcome {
    pub changed_replicas: BTreeSet<ReplicaId>,
    pub has_hole: bool,
}

impl RecoveredLog {
    pub fn read_log(
        store_id: u64,
        files: &[FileHandle; 2],
        summary: &Summary,
        pool: &BufferPool,
    ) -> Result<Self, StoreError> {
        let start = LogPosition { generation: summary.generation, number: summary.first_frame, offset: 0 };
        let (mut frames, mut is_replaced): (Vec<Frame>, _) = (Vec::new(), [false; 2]);
        let (mut read_error, mut is_end_unreadable) = (None, false);
        // After a clean stop the log has no frame.
        let may_have_frames = summary.durable_frame_end > summary.first_frame;
        let search_bytes = if may_have_frames { u64::MAX } else { CLEAN_SEARCH_BYTES };
        for generation in [start.generation, start.generation + 1] {
            let file_index = (generation % 2) as usize;
            let mut reader = FrameReader::new(files[file_index].clone(), FrameKind::Log)?;
            let first_header = reader.read_header(0).unwrap_or_default().map(|stored| stored.header);
            is_replaced[file_index] = reader.length == 0
                || first_header.is_some_and(|header| {
                    header.store_id != store_id || header.generation % 2 != generation % 2
                });
            if let Some(header) = first_header
                && header.store_id == store_id
                && header.generation > start.generation + 1
            {
                return Err(new_corrupt_error(&header, "it is newer than both copies of the catalog"));
            }
            let (mut offset, mut search_end) = (0, search_bytes);
            // A bad sector elsewhere hides no frame.
            let is_file_used = generation == start.generation
                || is_end_unreadable
                || frames.last().is_some_and(|frame| frame.header.is_last);
            let mut next_frame_offset = (may_have_frames && is_file_used).then_some(0);
            while offset < search_end.min(reader.length) {
                let min_number = frames.last().map_or(start.number, |frame| frame.header.number + 1);
                let is_expected = |header: &FrameHeader| {
                    (header.store_id, header.generation) == (store_id, generation)
                        && header.number >= min_number
                };
                let result = reader.read_frame(offset, is_expected).unwrap_or_else(|error| {
                    if next_frame_offset == Some(offset) {
                        (read_error, is_end_unreadable) = (Some(error), true);
                    }
                    None
                });
                let Some(frame) = result else {
                    offset += BLOCK_BYTES;
                    continue;
                };
                offset = frame.offsets.end;
                (next_frame_offset, is_end_unreadable) = (Some(offset), false);
                search_end = if frame.header.is_last { 0 } else { offset.saturating_add(search_bytes) };
                frames.push(frame);
            }
        }
        let mut decoded = frames
            .iter()
            .map(|frame| Ok((frame.header, decode_frame(frame)?)))
            .collect::<Result<Vec<_>, StoreError>>()?;
        let (mut head, mut write_error) = (start, None);
        if let (Some(frame), Some((header, records))) = (frames.last(), decoded.last()) {
            head = LogPosition {
                generation: header.generation,
                number: header.number,
                offset: frame.offsets.start,
            };
            // A frame with unreadable data may be intact, so it is neither dropped nor rewritten.
            let may_be_torn = header.number >= summary.durable_frame_end && frame.read_error.is_none();
            if may_be_torn && records.iter().any(|record| matches!(record.source, DataSource::Damaged(_))) {
                // The frame is torn, so it was never reported durable.
                decoded.pop();
            } else {
                if may_be_torn {
                    // The write that made the frame visible may not have been durable.
                    let data = [header.encode_prefix(&frame.descriptor, pool), frame.data.clone()];
                    write_error = files[head.get_file_index()]
                        .write_durably_at(&data[..1 + usize::from(!frame.data.is_empty())], head.offset)
                        .err();
                }
                head = head.get_successor(get_length(&frame.offsets), header.is_last);
            }
        }
        if head.generation > start.generation + 1 {
            return Err(StoreError::new_corrupt(
                FILE_NAMES[head.get_file_index()],
                "it is newer than both copies of the catalog",
            ));
        }
        // The catalog may not know yet that the next generation has frames.
        head.number += u64::from(head.generation > start.generation && is_replaced[head.get_file_index()]);
        head.number = head.number.max(summary.durable_frame_end);
        head.number += if is_end_unreadable { MAX_HIDDEN_FRAME_COUNT } else { 0 };
        let data_read_error = frames.into_iter().find_map(|frame| frame.read_error);
        Ok(Self { frames: decoded, start, head, write_error, read_error, data_read_error })
    }

    /// Includes the start and the end of a catch-up, which supersede a missed position. A mark of lost records does not
    /// count, because each start logs one for a damaged tail.
    pub fn has_host_write_from(&self, frame_number: u64) -> bool {
        let frames = self.frames.iter().filter(|(header, _)| header.number >= frame_number);
        let mut records = frames.flat_map(|(_, records)| records);
        records.any(|record| {
            matches!(
                record.action,
                Action::Apply(Record::Append { .. } | Record::Skip { .. } | Record::ClearLostRecords)
            )
        })
    }

    pub fn replay_frames(self, store: &mut Store) -> Result<ReplayOutcome, StoreError> {
        let mut replayer = Replayer {
            store,
            next: self.start,
            damage: LogDamage::default(),
            sources: FxHashMap::default(),
            changed_replicas: BTreeSet::new(),
        };
        let last_header = self.frames.last().map(|(header, _)| *header);
        for (header, records) in self.frames {
            replayer.advance_to(header.generation, header.number);
            for record in records {
                replayer.replay_record(&header, record)?;
            }
            replayer.next.number += 1;
        }
        replayer.advance_to(self.head.generation, self.head.number);
        last_header.iter().try_for_each(|header| replayer.finish_replicas(header))?;
        let Replayer { damage, changed_replicas, .. } = replayer;
        let has_hole = damage.reason.is_some();
        store.damage.extend(damage.reason);
        Ok(ReplayOutcome { changed_replicas, has_hole })
    }
}

struct Replayer<'a> {
    store: &'a mut Store,
    /// The generation and the number of the frame that should come next.
    next: LogPosition,
    damage: LogDamage,
    /// The sources of entries that `damage` holds back.
    sources: FxHashMap<(ReplicaId, Position), DataSource>,
    changed_replicas: BTreeSet<ReplicaId>,
}

impl Replayer<'_> {
    /// Handles lost frames and the end of a generation before the frame `number`.
    fn advance_to(&mut self, generation: u64, number: u64) {
        let context = &mut self.store.context;
        let generation_start = LogPosition { generation, number: self.next.number, offset: 0 };
        // The marks of a hole go into the generation after it, which the checkpoint in `open` ends. The
        // hole stays in the log until then.
        if generation != self.next.generation {
            self.store.checkpointer.start_checkpoint(context, generation_start);
        }
        if number != self.next.number {
            let file_name = FILE_NAMES[self.next.get_file_index()];
            let reason =
                format!("{file_name} is damaged: frames {} to {} are lost", self.next.number, number - 1);
            self.damage.add_hole(reason, context.replicas.list_states_mut());
            for id in context.replicas.list_ids() {
                context.replicas.mark_changed(context.devices.io.now, id, 0);
            }
        }
        self.next = LogPosition { generation, number, offset: 0 };
    }

    fn replay_record(
        &mut self,
        header: &FrameHeader,
        DecodedRecord { replica, action, source, recent_snapshots }: DecodedRecord,
    ) -> Result<(), StoreError> {
        // A mark changes no block, so a damaged replica can still be restored with its file.
        self.changed_replicas.extend((!matches!(action, Action::MarkLostRecords)).then_some(replica));
        if matches!(source, DataSource::Damaged(_)) {
            let file_name = FILE_NAMES[self.next.get_file_index()];
            self.store.damage.push(format!(
                "{file_name} is damaged: frame {} has corrupt data of replica {replica}",
                header.number
            ));
        }
        let has_hole = self.damage.reason.is_some();
        if has_hole && !matches!(action, Action::Create(_) | Action::Delete) {
            self.recreate_lost_replica(header, replica)?;
        }
        recent_snapshots
            .into_iter()
            .for_each(|snapshots| self.damage.set_recent_snapshots(replica, snapshots));
        let state = self.store.context.replicas.get_replica(replica).map(|replica| &replica.state);
        match (action, state) {
            (action @ (Action::Create(_) | Action::Delete), _) => {
                self.damage.remove_replica(replica);
                self.apply_action(header, replica, &action, source)
            }
            (_, None) => Err(new_corrupt_error(header, &format!("replica {replica} does not exist"))),
            (Action::Apply(record), Some(state)) if has_hole => {
                let mut install_source = None;
                match &record {
                    Record::Append { entry, .. } => {
                        drop(self.sources.insert((replica, entry.position), source))
                    }
                    _ => install_source = Some(source),
                }
                let records = self.damage.translate_record(replica, state, record);
                self.apply_translated_records(header, replica, records, install_source)
            }
            (action, Some(_)) => self.apply_action(header, replica, &action, source),
        }
    }

    /// Creates the replica `id` if a hole held its creation. Only that record names its volume.
    fn recreate_lost_replica(&mut self, header: &FrameHeader, id: ReplicaId) -> Result<(), StoreError> {
        if self.store.context.replicas.get_replica(id).is_none() {
            self.apply_action(header, id, &Action::Create(UNKNOWN_VOLUME), DataSource::Logged)?;
            let replica = self.store.context.replicas.get_replica_mut(id).expect("it has just been created");
            self.damage.mark_replica(id, &mut replica.state);
        }
        Ok(())
    }

    fn finish_replicas(&mut self, last_header: &FrameHeader) -> Result<(), StoreError> {
        for id in self.store.context.replicas.list_ids() {
            let replica = self.store.context.replicas.get_replica(id).expect("a listed replica exists");
            let records = self.damage.finish_replica(id, &replica.state);
            self.apply_translated_records(last_header, id, records, None)?;
        }
        Ok(())
    }

    fn apply_translated_records(
        &mut self,
        header: &FrameHeader,
        id: ReplicaId,
        records: Vec<Record>,
        mut install_source: Option<DataSource>,
    ) -> Result<(), StoreError> {
        for record in records {
            let source = match &record {
                Record::Append { entry, .. } if entry.is_placeholder() => None,
                Record::Append { entry, .. } => self.sources.remove(&(id, entry.position)),
                _ => install_source.take(),
            };
            self.apply_action(header, id, &Action::Apply(record), source.unwrap_or(DataSource::Logged))?;
        }
        Ok(())
    }

    fn apply_action(
        &mut self,
        header: &FrameHeader,
        id: ReplicaId,
        action: &Action,
        source: DataSource,
    ) -> Result<(), StoreError> {
        let context = &mut self.store.context;
        if let (Action::Apply(record), Some(replica)) = (action, context.replicas.get_replica(id))
            && let Err(reason) = validate_record(&replica.state, record)
        {
            // After a hole, the replica is marked already.
            return if replica.state.has_lost_records {
                Ok(())
            } else {
                Err(new_corrupt_error(header, &reason))
            };
        }
        if let DataSource::Bypassed(bypass) = &source {
            let devices = &mut context.devices;
            for run in &bypass.runs {
                let index = devices.containers.get_index(run.start);
                self.store.damage.extend(devices.containers.open_container(
                    index,
                    0,
                    &mut devices.allocator,
                )?);
                if !devices.containers.is_damaged(index) && !devices.allocator.mark_used(run.clone()) {
                    return Err(new_corrupt_error(header, &format!("the blocks {run:?} are in use already")));
                }
            }
        }
        // The commit of a damaged tail follows its mark, and must find the corrupt blocks again for their repair.
        let is_commit = matches!(action, Action::Apply(Record::Commit(_)));
        if let Some(replica) =
            context.replicas.get_replica_mut(id).filter(|replica| is_commit && replica.state.has_lost_records)
        {
            replica.state.first_damaged_entry = crate::open::load_tail(&context.devices, replica, &mut None);
        }
        apply_logged_action(context, id, action, source);
        // The start marks the tail that remains after the replay.
        context
            .replicas
            .get_replica_mut(id)
            .into_iter()
            .for_each(|replica| replica.state.first_damaged_entry = None);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzzed_record_is_applied_or_rejected() {
        use prost::Message;
        let header = FrameHeader {
            kind: FrameKind::Log,
            store_id: 1,
            generation: 0,
            number: 0,
            is_last: false,
            is_partial: false,
            data_block_count: 4,
        };
        voldrain_fuzz::fuzz_parser(20_000, vec![Vec::new()], voldrain_fuzz::mutate_message, |input| {
            let record = LogRecord::decode(input).ok()?;
            let (descriptor, data) =
                (record.encode_length_delimited_to_vec().into(), ZEROS[..4 * BLOCK_SIZE].into());
            let frame =
                Frame { header, descriptor, data, offsets: 0..0, is_corrected: false, read_error: None };
            if let Action::Apply(record) = decode_frame(&frame).ok()?.pop()?.action {
                let mut state = voldrain_storage::ReplicaState::default();
                validate_record(&state, &record).ok()?;
                state.apply(&record, |entry| _ = entry.operation.get_blocks());
            }
            Some(record.encode_to_vec())
        });
    }
}
