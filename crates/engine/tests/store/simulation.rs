//! Random histories with reordered requests, disk faults and crashes, compared with a model.
//!
//! `VOLDRAIN_STORAGE_SEEDS` sets the number of seeds, and `VOLDRAIN_STORAGE_FIRST_SEED` the first.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use voldrain_disk_io::{Access, AccessKind, Fault, IoQueue, MemoryDisk, MemoryQueue};
use voldrain_engine::{Disk, Store, StoreConfig, StoreError};
use voldrain_storage::*;
use voldrain_types::{BLOCK_SIZE, ReplicaId, SequenceNumber, Timestamp, VolumeId};

use crate::model::*;
use crate::support::*;

const REPLICA_COUNT: u64 = 3;

/// The states of one replica since the store was opened.
struct History {
    /// Each with the index of the change that produced it, and whether an event must report it durable.
    states: Vec<(LogIndex, bool, Option<ModelReplica>)>,
    durable_index: LogIndex,
    /// The index and the committed number of each `Append` and `Commit`.
    commits: BTreeMap<LogIndex, SequenceNumber>,
    /// The snapshot of each `ReleaseSnapshot`.
    releases: Vec<SequenceNumber>,
}

impl History {
    /// Whether `recovered` is `states[position]` with the commit of one of the `Append`s and `Commit`s that follow it
    /// without another record. A full disk logs that early, for the entries that the state has, and any release.
    fn matches_early_commit(&self, position: usize, recovered: &Option<ModelReplica>) -> bool {
        let (Some(model), Some(recovered)) = (&self.states[position].2, recovered) else { return false };
        let commits = self.states[position + 1..].iter().map_while(|(index, ..)| self.commits.get(index));
        let (mut model, sequence) = (model.clone(), recovered.state.committed.sequence);
        let has_commit = commits.max() >= Some(&sequence) || sequence == model.state.committed.sequence;
        model.apply_record(&Record::Commit(sequence));
        for snapshot in
            recovered.state.released_snapshots.iter().filter(|snapshot| self.releases.contains(snapshot))
        {
            model.apply_record(&Record::ReleaseSnapshot(*snapshot));
        }
        has_commit && model == *recovered
    }
}

struct Query {
    replica: ReplicaId,
    blocks: Range<u64>,
    /// The `after` of a scan.
    after: u64,
    /// The snapshot that a scan reads.
    snapshot: Option<SequenceNumber>,
    history_index: usize,
}

/// A flush that the disk pretends to perform.
#[derive(Clone, Copy, Debug)]
struct OmittedFlush {
    is_opening: bool,
    kind: AccessKind,
    file_prefix: &'static str,
    /// For a flush of a container: whether it follows a growth or belongs to a checkpoint.
    follows_allocation: bool,
}

struct Simulation {
    random: SmallRng,
    config: StoreConfig,
    disk: MemoryDisk,
    queue: MemoryQueue,
    store: Store,
    now: Timestamp,
    last_index: LogIndex,
    histories: Vec<History>,
    queries: BTreeMap<u64, Query>,
    next_number: u64,
    /// Whether a write or flush may have failed since the last crash.
    has_io_fault: bool,
    /// Whether the disk has been full since the store was opened.
    has_been_full: bool,
    /// Whether queries may report intact blocks as corrupt.
    has_read_fault: bool,
    /// The replicas that ignore records until they are deleted.
    failed_replicas: Vec<ReplicaId>,
    omitted_flush: Option<OmittedFlush>,
    has_snapshots: bool,
    /// The older versions and the versions of snapshots that scans have returned.
    checked_version_count: u64,
}

fn omit_flush(disk: &MemoryDisk, omitted_flush: Option<OmittedFlush>, is_opening: bool) {
    let Some(omitted) = omitted_flush.filter(|omitted| omitted.is_opening == is_opening) else {
        return disk.clear_fault_rule();
    };
    let has_allocated = AtomicBool::new(false);
    disk.set_fault_rule(move |access: &Access| {
        if access.kind == AccessKind::Allocate && access.path.starts_with("container") {
            has_allocated.store(true, Ordering::Relaxed);
        }
        let is_match = access.kind == omitted.kind
            && access.path.starts_with(omitted.file_prefix)
            && (access.kind != AccessKind::Flush
                || has_allocated.swap(false, Ordering::Relaxed) == omitted.follows_allocation);
        is_match.then_some(Fault::OmitFlush)
    });
}

fn try_open_paced(
    disk: &MemoryDisk,
    config: &StoreConfig,
    omitted_flush: Option<OmittedFlush>,
) -> Result<Store, StoreError> {
    omit_flush(disk, omitted_flush, true);
    let result = Store::open_or_create(disk.open_root(), Disk::new(), config.clone());
    omit_flush(disk, omitted_flush, false);
    result
}

fn create_histories(replicas: impl Iterator<Item = Option<ModelReplica>>) -> Vec<History> {
    replicas
        .map(|replica| History {
            states: vec![(LogIndex(0), false, replica)],
            durable_index: LogIndex(0),
            commits: BTreeMap::new(),
            releases: Vec::new(),
        })
        .collect()
}

impl Simulation {
    fn new(seed: u64, omitted_flush: Option<OmittedFlush>) -> Self {
        let (disk, mut random) = (MemoryDisk::new(seed), SmallRng::seed_from_u64(seed));
        let config = StoreConfig {
            max_log_bytes: 128 << 10 << random.random_range(0..4),
            cache_bytes: [0, 64 << 10, MIB][random.random_range(0..3)],
            map_cache_bytes: [0, MIB][random.random_range(0..2)],
            max_pending_regions: random.random_range(0..3),
            catalog_frame_bytes: [50, 300, MIB][random.random_range(0..3)],
            min_sweep_bytes: [0, 0, 100, MIB][random.random_range(0..4)],
            container_bytes: MIB << random.random_range(0..4),
            commit_write_delay: Duration::from_millis(random.random_range(0..3)),
            checkpoint_interval: Duration::from_millis(10 << random.random_range(0..8)),
            ..StoreConfig::new_small()
        };
        Self {
            store: try_open_paced(&disk, &config, omitted_flush).unwrap(),
            queue: MemoryQueue::new(&disk, seed),
            random,
            config,
            disk,
            now: Timestamp::ZERO,
            last_index: LogIndex(0),
            histories: create_histories((0..REPLICA_COUNT).map(|_| None)),
            queries: BTreeMap::new(),
            next_number: 0,
            has_io_fault: false,
            has_been_full: false,
            has_read_fault: false,
            failed_replicas: Vec::new(),
            omitted_flush,
            has_snapshots: false,
            checked_version_count: 0,
        }
    }

    fn new_with_snapshots(seed: u64) -> Self {
        Self { has_snapshots: true, ..Self::new(seed, None) }
    }

    fn generate_number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number
    }

    fn submit_change(&mut self, replica: ReplicaId) {
        let mut model = self.histories[replica.0 as usize].states.last().unwrap().2.clone();
        assert!(
            self.store.get_state(replica) == model.as_ref().map(|model| &model.state),
            "replica {replica} has a wrong state"
        );
        self.last_index.0 += 1;
        let mut is_awaited = true;
        match &mut model {
            None => {
                let volume = VolumeId(self.generate_number());
                self.store.create_replica(replica, volume);
                model = Some(ModelReplica::new(volume));
            }
            Some(_) if self.random.random_ratio(1, if replica.0 == 0 { 20 } else { 150 }) => {
                self.store.delete_replica(replica);
                self.queries.retain(|_, query| query.replica != replica);
                self.failed_replicas.retain(|failed| *failed != replica);
                model = None;
            }
            Some(_) if self.failed_replicas.contains(&replica) => return self.last_index.0 -= 1,
            Some(model) => {
                let mut record = match self.has_snapshots {
                    true => generate_snapshot_record(&mut self.random, model),
                    false => generate_record(&mut self.random, &model.state),
                };
                if let Record::ReleaseSnapshot(snapshot) = record {
                    self.histories[replica.0 as usize].releases.push(snapshot);
                }
                model.limit_source_coverage(&mut record);
                model.apply_record(&record);
                is_awaited = !matches!(record, Record::Commit(_));
                if let Record::Append { committed, .. } | Record::Commit(committed) = record {
                    self.histories[replica.0 as usize].commits.insert(self.last_index, committed);
                }
                assert_eq!(self.store.submit_record(replica, record), self.last_index);
            }
        }
        self.histories[replica.0 as usize].states.push((self.last_index, is_awaited, model));
    }

    fn check_nonzero_blocks(&self, replica: ReplicaId) {
        let model = self.histories[replica.0 as usize].states.last().unwrap().2.as_ref().unwrap();
        for (block, (_, value)) in &model.blocks {
            let is_nonzero = !self.store.find_nonzero_blocks(replica, *block..block + 1).is_empty();
            assert!(
                is_nonzero || *value == Value::Pattern(0),
                "block {block} has {value:?} instead of zeros"
            );
        }
    }

    fn start_query(&mut self, replica: ReplicaId) {
        let Some(state) = self.store.get_state(replica) else { return };
        let after = state.committed.sequence.0.saturating_sub(self.random.random_range(0..20));
        let snapshot = state.snapshots.choose(&mut self.random).map(|snapshot| snapshot.sequence);
        let snapshot = snapshot.filter(|_| self.random.random());
        let after = if self.has_snapshots && self.random.random() { 0 } else { after };
        let (tag, is_read) = (self.generate_number(), self.random.random());
        self.check_nonzero_blocks(replica);
        let blocks =
            if is_read { choose_short_range(&mut self.random) } else { choose_long_range(&mut self.random) };
        if is_read {
            self.store.start_read(tag, replica, blocks.clone());
        } else {
            self.store.start_scan(
                tag,
                replica,
                blocks.clone(),
                snapshot.map_or(select_changes_after(after), |sequence| ScanMode::Snapshot {
                    sequence,
                    after: SequenceNumber(after),
                }),
                3 * BLOCK_SIZE,
                Urgency::Normal,
            );
        }
        let history_index = self.histories[replica.0 as usize].states.len() - 1;
        self.queries.insert(tag, Query { replica, blocks, after, snapshot, history_index });
    }

    /// Asserts that `block` had a version that satisfies `is_match` while `query` was outstanding.
    fn assert_version(&self, query: &Query, block: u64, is_match: impl Fn(Version) -> bool) {
        let states = &self.histories[query.replica.0 as usize].states[query.history_index..];
        let versions: Vec<_> =
            states.iter().map(|(.., model)| model.as_ref().unwrap().blocks[&block]).collect();
        assert!(versions.iter().copied().any(is_match), "block {block} is none of {versions:?}");
    }

    /// Asserts that the replica had the versions of `block` in `result` at one time while `query` was outstanding.
    fn assert_scanned_versions(&mut self, query: &Query, block: u64, result: &ScanResult) {
        let (found, older) =
            (find_version(&result.extents, block), find_versions(&result.older_versions.extents, block));
        let is_lost = result.older_versions.losses.iter().any(|lost| lost.blocks.contains(&block));
        if self.has_read_fault
            && (is_lost || found.iter().chain(&older).any(|version| version.1 == Value::Corrupt))
        {
            return;
        }
        assert!(!is_lost, "block {block} has lost a version");
        let states = &self.histories[query.replica.0 as usize].states[query.history_index..];
        let expected =
            Vec::from_iter(states.iter().flat_map(|(.., model)| model).map(|model| match query.snapshot {
                Some(sequence) => (model.find_snapshot_version(block, sequence, query.after), Vec::new()),
                None => (
                    Some(model.blocks[&block]).filter(|version| version.0 > query.after),
                    model.list_older_versions(block, query.after),
                ),
            }));
        self.checked_version_count += older.len() as u64 + u64::from(query.snapshot.and(found).is_some());
        let actual = (found, older);
        assert!(expected.contains(&actual), "block {block} has {actual:?}, which is none of {expected:?}");
    }

    fn check_event(&mut self, event: StoreEvent) {
        match event {
            StoreEvent::BlocksUnreadable { .. } => assert!(self.has_io_fault),
            // Copies install corrupt versions.
            StoreEvent::SnapshotsDamaged { .. } => assert!(self.has_snapshots),
            StoreEvent::ReplicaDurable { replica, index, .. } => {
                let history = &mut self.histories[replica.0 as usize];
                assert!(index > history.durable_index);
                history.durable_index = index;
            }
            StoreEvent::Failed { replica, reason } => {
                assert!(self.has_io_fault, "{reason}");
                self.failed_replicas.push(replica);
            }
            StoreEvent::ReadFinished { tag, result, .. } => {
                let Some(query) = self.queries.remove(&tag) else { return };
                match result {
                    Ok(data) => {
                        for block in list_tracked_blocks().filter(|block| query.blocks.contains(block)) {
                            let value = get_value(&data, block - query.blocks.start);
                            self.assert_version(&query, block, |version| version.1 == value);
                        }
                    }
                    Err(_) if self.has_read_fault => {}
                    Err(blocks) => blocks.into_iter().for_each(|block| {
                        self.assert_version(&query, block, |version| version.1 == Value::Corrupt)
                    }),
                }
            }
            StoreEvent::ScanFinished { tag, result } => {
                let Some(query) = self.queries.remove(&tag) else { return };
                assert!(query.blocks.start < result.next_block && result.next_block <= query.blocks.end);
                let extents = result.extents.iter().chain(&result.older_versions.extents);
                let data_extents = Vec::from_iter(extents.filter(|extent| extent.get_data_length() > 0));
                assert!(
                    data_extents.iter().map(|extent| extent.get_data_length()).sum::<usize>()
                        <= 3 * BLOCK_SIZE
                        || data_extents.iter().all(|extent| extent.blocks
                            == (data_extents[0].blocks.start..data_extents[0].blocks.start + 1))
                );
                for block in list_tracked_blocks()
                    .filter(|block| (query.blocks.start..result.next_block).contains(block))
                {
                    self.assert_scanned_versions(&query, block, &result);
                }
            }
        }
    }

    fn check_events(&mut self) {
        while let Some(event) = self.store.poll_event() {
            self.check_event(event);
        }
    }

    fn submit_requests(&mut self) {
        self.store.set_time(self.now);
        while let Some(request) = self.store.poll_request() {
            self.queue.push(request);
        }
        self.queue.submit();
    }

    fn run_step(&mut self) {
        let replica = ReplicaId(self.random.random_range(0..REPLICA_COUNT));
        match self.random.random_range(0..40) {
            0..3 if self.store.get_failure().is_none() => self.submit_change(replica),
            3 => self.start_query(replica),
            4 => self.now += Duration::from_micros(1 << self.random.random_range(4..16)),
            5..14 => self.submit_requests(),
            14..31 => _ = self.queue.run_step(),
            _ => self
                .queue
                .poll_completion()
                .into_iter()
                .for_each(|completion| self.store.handle_completion(completion)),
        }
        self.check_events();
    }

    /// Drives the store as an event loop does, until `is_finished`. The store is woken only by completions
    /// and by its own timeout, so a missed wake-up fails the test.
    fn run_until(&mut self, is_finished: impl Fn(&Self) -> bool) {
        let mut zero_timeout_count = 0;
        for _ in 0..100_000 {
            self.submit_requests();
            self.check_events();
            if is_finished(self) {
                return;
            }
            // A timeout of zero must lead to progress, or the event loop would spin.
            if self.store.get_timeout() == Some(Duration::ZERO) {
                zero_timeout_count += 1;
                assert!(zero_timeout_count < 100, "the store spins: {:?}", self.store.get_statistics());
                continue;
            }
            zero_timeout_count = 0;
            match self.queue.wait_for_completion() {
                Some(completion) => self.store.handle_completion(completion),
                None => {
                    self.now += self
                        .store
                        .get_timeout()
                        .unwrap_or_else(|| panic!("the store is stuck: {:?}", self.store.get_statistics()))
                }
            }
        }
        panic!("the store makes no progress: {:?}", self.store.get_statistics());
    }

    fn is_everything_answered(&self) -> bool {
        let is_durable = |history: &History| {
            history.states.iter().all(|(index, is_awaited, _)| !is_awaited || *index <= history.durable_index)
        };
        self.queries.is_empty() && self.histories.iter().all(is_durable)
    }

    fn inject_fault(&mut self) {
        let fault_index = self.random.random_range(0..6);
        self.has_io_fault |= fault_index >= 3;
        self.has_been_full |= fault_index < 3;
        match fault_index {
            0..3 => self.disk.set_full(true),
            3 => self.disk.set_next_flush_failing(true),
            _ => self.disk.set_operation_limit(Some(self.random.random_range(0..40))),
        }
        for _ in 0..self.random.random_range(0..1500) {
            self.run_step();
        }
        self.clear_faults();
    }

    fn clear_faults(&self) {
        self.disk.set_full(false);
        self.disk.set_next_flush_failing(false);
        self.disk.set_operation_limit(None);
    }

    /// Crashes the process or the machine, possibly again during recovery.
    fn crash_store(&mut self) {
        self.queries.clear();
        self.disk = self.disk.clone_disk();
        loop {
            if self.random.random_ratio(2, 3) {
                self.disk.lose_power();
            }
            if self.random.random_ratio(2, 3) {
                return;
            }
            self.disk.set_operation_limit(Some(self.random.random_range(0..40)));
            let result = try_open_paced(&self.disk, &self.config, self.omitted_flush)
                .map(|mut store| drop(write_checkpoint(&mut store)));
            assert!(matches!(result, Ok(()) | Err(StoreError::Io(_))), "{result:?}");
            self.clear_faults();
        }
    }

    /// Checks that each replica has a state of its history that includes every durable change.
    fn recover_store(&mut self) {
        // The check uses a copy, so that its flushes do not hide anything from the next crash.
        let mut copy = try_open_with(&self.disk.clone_disk(), self.config.clone()).unwrap();
        assert_eq!(copy.list_damage(), [""; 0]);
        assert_eq!(list_failed_replicas(&take_events(&mut copy)), []);
        let recovered: Vec<_> =
            (0..REPLICA_COUNT).map(|id| ModelReplica::read_from(&mut copy, ReplicaId(id))).collect();
        for (history, replica) in self.histories.iter().zip(&recovered) {
            let mut candidates =
                history.states.iter().enumerate().filter(|(_, (index, ..))| *index >= history.durable_index);
            assert!(
                candidates.any(|(position, (.., model))| model == replica
                    || (self.has_been_full && history.matches_early_commit(position, replica))),
                "the disk holds no prefix of the history"
            );
        }
        self.store = try_open_paced(&self.disk, &self.config, self.omitted_flush).unwrap();
        self.queue = MemoryQueue::new(&self.disk, self.random.random());
        self.histories = create_histories(recovered.into_iter());
        (self.last_index, self.has_io_fault, self.has_been_full) = (LogIndex(0), false, false);
        self.failed_replicas.clear();
    }

    fn run_until_crash(&mut self) {
        let step_count = self.random.random_range(0..3000) >> (self.random.random_range(0..4) / 3 * 6);
        (0..step_count).for_each(|_| self.run_step());
        if self.random.random_ratio(2, 3) {
            self.inject_fault();
            (0..self.random.random_range(0..2) * 600).for_each(|_| self.run_step());
        }
        match self.random.random_range(0..8) {
            0 | 1 if !self.has_io_fault => self.run_until(Self::is_everything_answered),
            2 => {
                self.store.begin_shutdown();
                self.run_until(|simulation| simulation.store.is_stopped());
                if !self.has_io_fault
                    && !self.store.get_statistics().is_full
                    && self.store.get_statistics().waiting_replica_count == 0
                {
                    self.histories
                        .iter_mut()
                        .for_each(|history| history.durable_index = history.states.last().unwrap().0);
                }
            }
            _ => {}
        }
    }

    /// Checks that no block has leaked.
    fn delete_replicas(&mut self) {
        self.store.list_replicas().into_iter().for_each(|replica| _ = self.store.delete_replica(replica));
        self.run_until(|simulation| {
            let space = simulation.store.get_statistics().space;
            space.used_bytes == 0 && space.free_bytes == 0
        });
    }
}

/// Returns the amount of data that bypassed the log, and the number of checkpoints.
fn run_simulation(simulation: &mut Simulation) -> [u64; 2] {
    let [mut bypassed_bytes, mut checkpoint_count] = [0; 2];
    for _ in 0..8 {
        simulation.run_until_crash();
        bypassed_bytes += simulation.store.get_statistics().bypassed_bytes;
        checkpoint_count += simulation.store.get_statistics().checkpoint_count;
        simulation.crash_store();
        simulation.recover_store();
    }
    simulation.delete_replicas();
    [bypassed_bytes, checkpoint_count]
}

/// Calls `run_seed` for each seed, and fails with the list of the seeds that panicked.
pub fn run_seeds<T>(default_count: u64, run_seed: fn(u64) -> T) -> Vec<T> {
    let get_setting = |name, default| std::env::var(name).map_or(default, |value| value.parse().unwrap());
    let first_seed: u64 = get_setting("VOLDRAIN_STORAGE_FIRST_SEED", 0);
    let mut failed_seeds = Vec::new();
    let results = (first_seed..first_seed + get_setting("VOLDRAIN_STORAGE_SEEDS", default_count))
        .filter_map(|seed| {
            std::panic::catch_unwind(|| run_seed(seed)).map_err(|_| failed_seeds.push(seed)).ok()
        })
        .collect();
    assert!(failed_seeds.is_empty(), "the seeds {failed_seeds:?} failed");
    results
}

#[test]
fn store_matches_the_model_across_crashes() {
    let results = run_seeds(200, |seed| run_simulation(&mut Simulation::new(seed, None)));
    assert!(
        results.iter().any(|counts| counts.iter().all(|count| *count > 0)),
        "no history had a bypass and a checkpoint"
    );
}

#[test]
fn snapshots_match_the_model_across_crashes() {
    let version_counts = run_seeds(100, |seed| {
        let mut simulation = Simulation::new_with_snapshots(seed);
        run_simulation(&mut simulation);
        simulation.checked_version_count
    });
    assert!(version_counts.iter().sum::<u64>() >= 100 * version_counts.len() as u64, "{version_counts:?}");
}

#[test]
fn leak_collection_amid_changes_and_crashes_frees_no_block_in_use() {
    run_seeds(100, |seed| run_leak_collections(Simulation::new(seed, None)));
}

#[test]
fn leak_collection_frees_no_version_that_moves_to_a_snapshot() {
    run_seeds(50, |seed| run_leak_collections(Simulation::new_with_snapshots(seed)));
}

fn run_leak_collections(mut simulation: Simulation) {
    for _ in 0..4 {
        for _ in 0..30 {
            simulation.store.request_leak_collection();
            (0..300).for_each(|_| simulation.run_step());
        }
        simulation.crash_store();
        simulation.recover_store();
    }
    simulation.delete_replicas();
}

#[test]
fn transient_and_lasting_errors_of_any_access_lose_nothing() {
    run_seeds(100, |seed| run_access_errors(Simulation::new(seed, None)));
}

#[test]
fn transient_and_lasting_errors_of_any_access_lose_no_version_of_a_snapshot() {
    run_seeds(50, |seed| run_access_errors(Simulation::new_with_snapshots(seed)));
}

fn run_access_errors(mut simulation: Simulation) {
    use AccessKind::{Allocate, Flush, FlushWrite, Read, Write};
    for kind in [Write, Read, FlushWrite, Read, Flush, Read, Allocate, Read] {
        (0..1000).for_each(|_| simulation.run_step());
        let first_index = simulation.random.random_range(0..30);
        let failed_accesses =
            first_index..first_index + [1, 4, 1 << 30][simulation.random.random_range(0..3)];
        let access_count = AtomicU64::new(0);
        simulation.disk.set_fault_rule(move |access| {
            (access.kind == kind && failed_accesses.contains(&access_count.fetch_add(1, Ordering::Relaxed)))
                .then_some(Fault::Fail)
        });
        (simulation.has_io_fault, simulation.has_read_fault) = (true, kind == Read);
        for _ in 0..simulation.random.random_range(0..80) {
            (0..40).for_each(|_| simulation.run_step());
            simulation.now += Duration::from_millis(250);
        }
        simulation.queries.clear();
        simulation.disk = simulation.disk.clone_disk();
        let result = try_open_with(&simulation.disk, simulation.config.clone())
            .map(|mut store| drop(write_checkpoint(&mut store)));
        assert!(matches!(result, Ok(()) | Err(StoreError::Io(_) | StoreError::Unreadable(_))), "{result:?}");
        simulation.disk.clear_fault_rule();
        simulation.has_read_fault = false;
        simulation.crash_store();
        simulation.recover_store();
    }
    simulation.delete_replicas();
}

#[test]
fn omitting_any_flush_violates_the_model() {
    use AccessKind::{Flush, FlushWrite, SyncDirectory};
    let omissions = [
        (false, FlushWrite, "journal", false),
        (false, FlushWrite, "catalog", false),
        (false, FlushWrite, "container", false),
        (false, Flush, "container", false),
        (false, Flush, "container", true),
        (false, SyncDirectory, "", false),
        (true, FlushWrite, "journal", false),
        (true, FlushWrite, "catalog", false),
        (true, SyncDirectory, "", false),
    ];
    for (is_opening, kind, file_prefix, follows_allocation) in omissions {
        let omitted = OmittedFlush { is_opening, kind, file_prefix, follows_allocation };
        let is_violated = |seed| {
            std::panic::catch_unwind(|| run_simulation(&mut Simulation::new(seed, Some(omitted)))).is_err()
        };
        assert!((0..200).any(is_violated), "no history needs {omitted:?}");
    }
}
