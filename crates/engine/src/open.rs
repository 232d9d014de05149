//! Creating and opening a store. This blocks.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use voldrain_disk_io::{Buffer, DirectoryHandle, FileHandle, OpenMode};
use voldrain_storage::{Operation, Record, ReplicaStore};
use voldrain_types::{BLOCK_SIZE, ReplicaId, SequenceNumber};

use crate::admission::log_action;
use crate::cache::Cache;
use crate::catalog::{self, Catalog, Contents};
use crate::checkpoint::Checkpointer;
use crate::containers::{self, Containers};
use crate::context::Context;
use crate::deferred_changes::decode_change;
use crate::devices::Devices;
use crate::format::frame::{FrameKind, FrameReader};
use crate::format::messages::{self, Summary};
use crate::format::pages::ADDRESS_LIMIT;
use crate::format::{Address, BLOCK_BYTES, EXTENT_BYTES, FORMAT_VERSION, get_length};
use crate::io::{Io, clone_write, is_disk_full};
use crate::log::{self, Log};
use crate::map::{MapId, Owner};
use crate::read_retry::retry_read;
use crate::record::{Action, Bypass, DataSource, decode_entry, decode_state};
use crate::replay::{RecoveredLog, create_placeholder};
use crate::replica::{Health, Replica, Replicas};
use crate::store::Lifecycle;
use crate::tree::Tree;
use crate::{Disk, Store, StoreConfig, StoreError};

/// Exceeds the number of frames in one checkpoint.
const MAX_RECOVERY_RETRY_COUNT: u32 = 256;

/// The kind of a file's frames, and the parity of their generations.
type FileRole = (FrameKind, u64);

const FILE_ROLES: [FileRole; 6] = {
    use FrameKind::{Catalog, Log};
    [(Log, 0), (Log, 1), (Catalog, 0), (Catalog, 0), (Catalog, 1), (Catalog, 1)]
};

/// A read error is left to the recovery of the log or the catalog, which reads the same header.
fn read_role(file: &FileHandle, store_id: u64) -> Option<FileRole> {
    [FrameKind::Log, FrameKind::Catalog].into_iter().find_map(|kind| {
        let header = FrameReader::new(file.clone(), kind).ok()?.read_header(0).ok()??.header;
        (header.store_id == store_id).then_some((kind, header.generation % 2))
    })
}

struct Files {
    log: [FileHandle; 2],
    catalog: [[FileHandle; 2]; 2],
}

impl Files {
    /// Opens the log and the catalog. A missing file is created empty.
    fn open_files(directory: &DirectoryHandle) -> io::Result<Self> {
        let open_pair = |[first, second]: [&str; 2]| -> io::Result<_> {
            Ok([
                directory.open_file(first, OpenMode::CreateIfMissing)?,
                directory.open_file(second, OpenMode::CreateIfMissing)?,
            ])
        };
        let files = Self {
            log: open_pair(log::FILE_NAMES)?,
            catalog: [open_pair(catalog::FILE_NAMES[0])?, open_pair(catalog::FILE_NAMES[1])?],
        };
        directory.sync()?;
        Ok(files)
    }

    /// Returns the store id in most of the files, so that one foreign file is outvoted.
    fn find_store_id(&self) -> Result<Option<u64>, StoreError> {
        let catalog_files = self.catalog.as_flattened().iter().map(|file| (file, FrameKind::Catalog));
        let mut votes = BTreeMap::<u64, u32>::new();
        let mut read_error = None;
        for (file, kind) in catalog_files.chain(self.log.iter().map(|file| (file, FrameKind::Log))) {
            let header = FrameReader::new(file.clone(), kind)?.read_header(0);
            let Ok(Some(stored)) = header.map_err(|error| read_error = Some(error)) else { continue };
            if stored.version != FORMAT_VERSION {
                return Err(StoreError::UnsupportedVersion {
                    file: file.get_name().to_owned(),
                    version: stored.version,
                });
            }
            *votes.entry(stored.header.store_id).or_default() += 1;
        }
        if let Some(error) = read_error.filter(|_| votes.is_empty()) {
            return Err(StoreError::Unreadable(error));
        }
        Ok(votes.into_iter().max_by_key(|(_, count)| *count).map(|(id, _)| id))
    }

    /// Gives each file the role that its first frame names, so that files with exchanged names lose nothing.
    /// A file without such a frame takes a role that is left.
    fn assign_roles(self, store_id: u64) -> Self {
        let Self { log: [log_0, log_1], catalog: [[a_0, b_0], [a_1, b_1]] } = self;
        let mut files = [log_0, log_1, a_0, b_0, a_1, b_1].map(|file| (read_role(&file, store_id), file));
        for (index, role) in FILE_ROLES.into_iter().enumerate() {
            let is_misnamed = |other: &usize| files[*other].0 == Some(role) && FILE_ROLES[*other] != role;
            if files[index].0 != Some(role)
                && let Some(other) = (0..files.len()).find(is_misnamed)
            {
                files.swap(index, other);
            }
        }
        let [log_0, log_1, a_0, b_0, a_1, b_1] = files.map(|(_, file)| file);
        Self { log: [log_0, log_1], catalog: [[a_0, b_0], [a_1, b_1]] }
    }

    /// Writes an empty store. It exists once either copy of the catalog has its first frame.
    fn format_store(&self, store_id: u64, config: &StoreConfig, io: &Io) -> io::Result<()> {
        for file in &self.log {
            file.write_durably_at(
                &[Buffer::new_zeroed(
                    log::MIN_FILE_BYTES.min(config.get_max_generation_bytes().max(BLOCK_BYTES)) as usize,
                )
                .freeze()],
                0,
            )?;
        }
        for file in self.catalog.as_flattened() {
            file.allocate(0..catalog::INITIAL_FILE_BYTES)?;
            file.flush()?;
        }
        let container_extent_count =
            (config.container_bytes.min(ADDRESS_LIMIT * BLOCK_BYTES) / EXTENT_BYTES).max(1) as u32;
        let summary = Summary { container_extent_count, ..Summary::default() };
        let writes = Catalog::new(store_id, self.catalog.clone()).build_final_writes(
            Vec::new(),
            summary,
            true,
            &io.pool,
        );
        writes.into_iter().try_for_each(|write| write.execute().map(drop))
    }
}

impl Store {
    /// Opens the store in `directory`, and recovers it after a crash. `disk` is shared with the other stores
    /// on the same device.
    pub fn open(
        directory: DirectoryHandle,
        disk: Arc<Disk>,
        config: StoreConfig,
    ) -> Result<Self, StoreError> {
        Self::open_with(directory, disk, config, false)
    }

    /// Like `open`, but creates an empty store if `directory` has none.
    pub fn open_or_create(
        directory: DirectoryHandle,
        disk: Arc<Disk>,
        config: StoreConfig,
    ) -> Result<Self, StoreError> {
        Self::open_with(directory, disk, config, true)
    }

    /// Whether a file with this name belongs to a store.
    pub fn is_store_file(name: &str) -> bool {
        name.starts_with(containers::FILE_PREFIX)
            || log::FILE_NAMES.contains(&name)
            || catalog::FILE_NAMES.as_flattened().contains(&name)
    }

    fn open_with(
        directory: DirectoryHandle,
        disk: Arc<Disk>,
        config: StoreConfig,
        should_create: bool,
    ) -> Result<Self, StoreError> {
        let lock = directory.lock().map_err(|error| match error.kind() {
            ErrorKind::WouldBlock => StoreError::Locked,
            _ => error.into(),
        })?;
        let names = directory.list_files()?;
        if !should_create && !names.iter().any(|name| Self::is_store_file(name)) {
            return Err(StoreError::NotFormatted);
        }
        let io = Io::new(disk, config.max_host_read_count);
        let files = Files::open_files(&directory)?;
        let new_lost_catalog_error =
            || StoreError::new_corrupt(catalog::FILE_NAMES[0][0], "both copies of the catalog are lost");
        let store_id = match files.find_store_id()? {
            Some(store_id) => store_id,
            None if names.iter().any(|name| name.starts_with(containers::FILE_PREFIX)) => {
                return Err(new_lost_catalog_error());
            }
            None if !should_create => return Err(StoreError::NotFormatted),
            None => {
                let store_id = directory.generate_salt();
                files.format_store(store_id, &config, &io)?;
                store_id
            }
        };
        let files = files.assign_roles(store_id);
        let mut catalog = Catalog::new(store_id, files.catalog);
        let contents =
            catalog.load_contents(&io.pool).and_then(|contents| contents.ok_or_else(new_lost_catalog_error));
        let Contents { maps, mut allocator, summary, mut damage, requires_xxh3, write_error } =
            contents.map_err(|error| catalog.explain_error(error))?;

        summary.unreferenced.iter().for_each(|run| allocator.free_run(run.into()));
        let mut containers = Containers::new(directory, store_id, summary.container_extent_count);
        for container in &summary.containers {
            damage.extend(containers.open_container(
                container.index,
                container.generation,
                &mut allocator,
            )?);
        }
        let mut recovered_log = RecoveredLog::read_log(store_id, &files.log, &summary, &io.pool)
            .map_err(|error| catalog.explain_error(error))?;
        let [first_file, second_file] =
            files.log.map(|file| file.get_length().map(|length| (file, length / BLOCK_BYTES * BLOCK_BYTES)));
        let mut context = Context {
            devices: Devices::new(io, containers, allocator, Cache::new(&config)),
            tree: Tree::new(maps, config.min_sweep_bytes),
            log: Log::new(store_id, [first_file?, second_file?], recovered_log.head, &config),
            replicas: Replicas::default(),
            events: VecDeque::new(),
            disk_load: Default::default(),
            checkpoint_reserved_block_count: 0,
            needs_checkpoint: false,
            has_more_work: false,
            config,
        };
        let has_unreadable_frame = recovered_log.read_error.is_some();
        let mut read_error = recovered_log.read_error.take().or(recovered_log.data_read_error.take());
        load_replicas(&mut context, &mut read_error)?;
        let mut store = Self::new(context, Checkpointer::new(catalog), lock);
        store.damage = damage;
        if summary.may_have_leaks {
            store.request_leak_collection();
        }
        let write_error = write_error.or(recovered_log.write_error.take());
        let earlier_frame_end =
            summary.recovered_frame_end.filter(|end| !recovered_log.has_host_write_from(*end));
        let outcome = recovered_log.replay_frames(&mut store)?;
        if let Some(frame_end) = earlier_frame_end.filter(|_| !outcome.has_hole) {
            store.context.log.recovered_frame_end = frame_end;
        }
        for id in store.list_replicas() {
            let is_tail_intact = store.check_tail(id, &mut read_error);
            store.check_damage(id, !is_tail_intact || outcome.changed_replicas.contains(&id));
        }
        if let Some(error) = read_error.filter(|_| write_error.is_none()) {
            store.damage.push(error.to_string());
            store.fail_store(format!(
                "{error}; the store is unchanged, and resumes once each replica that may have a write there has other \
                 copies, is deleted as an orphan, or is recovered or deleted as a single-replica volume"
            ));
            (store.unrecovered_summary, store.has_unreadable_frame) = (Some(summary), has_unreadable_frame);
            return Ok(store);
        }
        // The replicas of a store that cannot be written still show which other replicas are outdated.
        match write_error {
            Some(error) => store.fail_store(error.to_string()),
            None if requires_xxh3 => store.finish_recovery(summary, outcome.has_hole),
            None => store.lifecycle = Lifecycle::Unconverted { summary, has_hole: outcome.has_hole },
        }
        Ok(store)
    }

    /// Makes the store writable, or fails it.
    pub(crate) fn finish_recovery(&mut self, summary: Summary, has_hole: bool) {
        self.lifecycle = Lifecycle::Running;
        if let Err(error) = self.write_recovered_state(summary, has_hole) {
            self.fail_store(error.to_string());
        }
    }

    fn write_recovered_state(&mut self, summary: Summary, has_hole: bool) -> Result<(), StoreError> {
        self.damage.extend(self.checkpointer.catalog.erase_unreadable_end()?);
        self.begin_run(summary)?;
        let devices = &mut self.context.devices;
        devices.containers.recover_free_space(&mut devices.allocator)?;
        if has_hole {
            // The log cannot be replayed in the same way once new records follow the hole.
            self.request_checkpoint();
            self.run_requests();
            // A frame that has found the disk full has got extents from the headroom since.
            for _ in 0..MAX_RECOVERY_RETRY_COUNT {
                if self.context.devices.io.has_delayed_frame() {
                    self.context.devices.io.end_delays();
                    self.run_requests();
                }
            }
            self.check_progress(self.checkpointer.is_idle())?;
        }
        Ok(())
    }

    /// Fails the replica if it is damaged. `is_changed` says that the log has a record of it.
    fn check_damage(&mut self, id: ReplicaId, is_changed: bool) {
        let Context { devices, tree, replicas, .. } = &self.context;
        let Some(replica) = replicas.get_replica(id) else { return };
        if let Some(reason) = replica.damage.clone() {
            return self.fail_replica(id, Health::Damaged, &reason);
        }
        let containers = &tree.maps[&replica.map].containers;
        let Some(index) = containers.iter().find(|index| devices.containers.is_damaged(**index)) else {
            return;
        };
        let reason = format!("{} is damaged", containers::get_file_name(*index));
        // Its logged changes are dropped, so putting the file back would not restore the replica.
        if is_changed {
            log_action(&mut self.context, id, None, &Action::MarkDamaged(reason.clone()), DataSource::Logged);
        }
        self.fail_replica(id, Health::Damaged, &reason);
    }

    /// Loads the data of the replica's tail, and marks the first corrupt entry. Even the tail of
    /// a failed replica can be copied to others. Returns whether it is intact.
    fn check_tail(&mut self, id: ReplicaId, read_error: &mut Option<io::Error>) -> bool {
        let Context { devices, replicas, tree, .. } = &mut self.context;
        let Some(replica) = replicas.get_replica_mut(id) else { return true };
        let first_damaged = load_tail(devices, replica, read_error);
        if let Some(sequence) = first_damaged {
            self.damage
                .push(format!("the data of the uncommitted entry {sequence} of replica {id} is corrupt"));
            replica.state.first_damaged_entry = Some(sequence);
            let has_damaged_container =
                tree.maps[&replica.map].containers.iter().any(|index| devices.containers.is_damaged(*index));
            log_action(&mut self.context, id, None, &Action::MarkLostRecords, DataSource::Logged);
            // No salvage uses a damaged replica.
            if has_damaged_container {
                let action = Action::Apply(Record::Truncate(SequenceNumber(sequence.0 - 1)));
                log_action(&mut self.context, id, None, &action, DataSource::Logged);
            }
        }
        first_damaged.is_none()
    }

    /// Writes a frame to the log and then to the catalog. Each overwrites a torn frame, which a later
    /// torn write could otherwise complete. The catalog also learns that the log is in use.
    fn begin_run(&mut self, summary: Summary) -> Result<(), StoreError> {
        self.context.log.request_frame();
        self.context.log.start_requests(&mut self.context.devices.io);
        while let Some(request) = self.context.devices.io.poll_request() {
            self.handle_completion(request.execute());
            if self.get_failure().is_none() {
                self.context.log.start_requests(&mut self.context.devices.io);
            }
        }
        self.check_progress(self.context.log.is_idle())?;
        let summary = Summary {
            durable_frame_end: self.context.log.get_durable_frame_end(),
            recovered_frame_end: Some(self.context.log.recovered_frame_end),
            ..summary
        };
        let writes = self.checkpointer.catalog.build_final_writes(
            Vec::new(),
            summary,
            false,
            &self.context.devices.io.pool,
        );
        for write in writes {
            match (clone_write(&write), write.execute()) {
                (Some(write), Err(error)) if is_disk_full(&error) => {
                    self.checkpointer.repeat_catalog_write(&mut self.context.devices.io, write)
                }
                (_, result) => drop(result?),
            }
        }
        Ok(())
    }

    fn check_progress(&self, is_finished: bool) -> io::Result<()> {
        match self.get_failure() {
            Some(reason) => Err(io::Error::other(reason.to_owned())),
            None if is_finished => Ok(()),
            None => Err(io::Error::new(ErrorKind::StorageFull, "the disk has no space to recover the store")),
        }
    }
}

/// Reads the bypassed data of the tail of `replica`. Returns the first entry whose data is corrupt.
pub(crate) fn load_tail(
    devices: &Devices,
    replica: &mut Replica,
    read_error: &mut Option<io::Error>,
) -> Option<SequenceNumber> {
    let mut first_damaged = None;
    for entry in &mut replica.state.tail {
        // The store must not wait for an entry that nothing can send. Its commit finds the unreadable blocks.
        let read_error = if first_damaged.is_none() { &mut *read_error } else { &mut None };
        let is_intact = match (replica.tail_sources.get(&entry.position.sequence), &mut entry.operation) {
            (Some(DataSource::Bypassed(bypass)), Operation::Write { data, .. }) => {
                *data = read_runs(devices, bypass, read_error);
                matches!(DataSource::check_data(data, &bypass.checksums), DataSource::Logged)
            }
            (source, _) => source.is_none(),
        };
        if !is_intact || entry.is_placeholder() {
            first_damaged.get_or_insert(entry.position.sequence);
        }
    }
    first_damaged
}

/// Returns the blocks at the addresses of `bypass`. Those of a damaged container are zeros, and so
/// are unreadable ones, which set `read_error`.
fn read_runs(devices: &Devices, bypass: &Bypass, read_error: &mut Option<io::Error>) -> Bytes {
    let mut buffer =
        Buffer::new_zeroed(bypass.runs.iter().map(get_length).sum::<u64>() as usize * BLOCK_SIZE);
    let mut run_offset = 0;
    for run in &bypass.runs {
        for part in devices.containers.list_intact_parts(run.clone()) {
            let start = (run_offset + part.start - run.start) as usize * BLOCK_SIZE;
            let data = &mut buffer[start..start + get_length(&part) as usize * BLOCK_SIZE];
            if let Some((file, offset)) = devices.containers.locate_block(part.start)
                && let Err(error) = retry_read(|| file.read_at(data, offset))
            {
                data.fill(0);
                *read_error = Some(error);
            }
        }
        run_offset += get_length(run);
    }
    buffer.freeze()
}

fn load_replica(
    devices: &Devices,
    map: MapId,
    stored: &messages::Replica,
    freed: &mut Vec<Range<Address>>,
    read_error: &mut Option<io::Error>,
) -> Result<Replica, StoreError> {
    let new_unknown_kind_error = || {
        StoreError::new_corrupt(
            catalog::FILE_NAMES[0][0],
            "an entry has a kind that this build does not know",
        )
    };
    let (mut state, mut sources) = (decode_state(stored), BTreeMap::new());
    for entry in &stored.tail {
        let bypass =
            Bypass { runs: entry.runs.iter().map(Into::into).collect(), checksums: entry.checksums.clone() };
        let (data, source) = if entry.is_copy {
            let data = read_runs(devices, &bypass, read_error);
            let source = DataSource::check_data(&data, &bypass.checksums);
            (data, source)
        } else {
            (create_placeholder(&bypass), DataSource::Bypassed(bypass))
        };
        let entry = decode_entry(&entry.entry, data).ok_or_else(new_unknown_kind_error)?;
        if !matches!(source, DataSource::Logged) {
            sources.insert(entry.position.sequence, source);
        }
        state.tail.push_back(entry);
    }
    let mut replica = Replica::new(map, state, sources, stored.damage.clone());
    replica
        .lost_blocks
        .extend(stored.lost_blocks.iter().map(Range::from).filter(|blocks| !blocks.is_empty()));
    replica.snapshots.add_losses(&Vec::from_iter(stored.lost_versions.iter().map(Into::into)));
    for stored_change in &stored.deferred_changes {
        let change = decode_change(stored_change).ok_or_else(new_unknown_kind_error)?;
        replica.insert_earlier_changes(stored_change.snapshot.map(SequenceNumber), [change], freed);
    }
    Ok(replica)
}

fn load_replicas(context: &mut Context, read_error: &mut Option<io::Error>) -> Result<(), StoreError> {
    let mut freed = Vec::new();
    for (id, map) in context.tree.maps.list_maps(MapId(0)) {
        if let Owner::Replica(stored) = &map.owner {
            let replica = load_replica(&context.devices, id, stored, &mut freed, read_error)?;
            context.replicas.insert_replica(ReplicaId(stored.id), replica);
            context.replicas.update_replica(ReplicaId(stored.id), |_, generation_freed| {
                generation_freed.append(&mut freed)
            });
        }
    }
    Ok(())
}
