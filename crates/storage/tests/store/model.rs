//! Random histories with reordered jobs, disk faults and crashes, compared with a model.
//!
//! `VOLDRAIN_STORAGE_SEEDS` sets the number of seeds, and `VOLDRAIN_STORAGE_FIRST_SEED` the first.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use voldrain_storage::*;
use voldrain_types::{BLOCK_SIZE, Epoch, Position, ReplicaId, SequenceNumber, VolumeId};

use crate::support::*;

/// Writes fall in these ranges, which lie around region and group boundaries.
const WINDOWS: [Range<u64>; 5] = [0..4, 254..258, 510..514, 32766..32770, 65534..65538];
/// Only ranges of zeros reach these blocks.
const INTERIOR_BLOCKS: [u64; 5] = [100, 400, 20_000, 40_000, 1 << 40];

/// A block's stamp and the pattern of its data, which is 0 for zeros.
type Version = (u64, u64);

#[derive(Clone, Debug, PartialEq)]
struct ModelReplica {
    state: ReplicaState,
    blocks: BTreeMap<u64, Version>,
}

type Model = BTreeMap<ReplicaId, Arc<ModelReplica>>;

fn list_tracked_blocks() -> impl Iterator<Item = u64> {
    WINDOWS.into_iter().flatten().chain(INTERIOR_BLOCKS)
}

/// Returns the pattern of the block at `index` in `data`, which must not be torn.
fn get_pattern(data: &[u8], index: u64) -> u64 {
    let block = &data[index as usize * BLOCK_SIZE..][..BLOCK_SIZE];
    assert!(block[8..] == block[..BLOCK_SIZE - 8], "torn block");
    u64::from_le_bytes(block[..8].try_into().unwrap())
}

fn get_version(extent: &Extent, block: u64) -> Version {
    match &extent.content {
        ExtentContent::Data(data) => (extent.stamp.0, get_pattern(data, block - extent.blocks.start)),
        ExtentContent::Zeros => (extent.stamp.0, 0),
        content => panic!("block {block} is {content:?}"),
    }
}

fn find_version(extents: &[Extent], block: u64) -> Option<Version> {
    extents.iter().find(|extent| extent.blocks.contains(&block)).map(|extent| get_version(extent, block))
}

impl ModelReplica {
    fn apply_record(&mut self, record: &Record) {
        self.state.apply(record, |entry| {
            for (block, version) in self.blocks.range_mut(entry.operation.get_blocks()) {
                let pattern = match &entry.operation {
                    Operation::Write { first_block, data } => get_pattern(data, block - first_block),
                    _ => 0,
                };
                *version = (entry.position.sequence.0, pattern);
            }
        });
        let Record::Install { extents, .. } = record else { return };
        for extent in extents {
            for (block, version) in self.blocks.range_mut(extent.blocks.clone()) {
                if extent.stamp.0 >= version.0 {
                    *version = get_version(extent, *block);
                }
            }
        }
    }
}

struct Query {
    replica: ReplicaId,
    blocks: Range<u64>,
    /// The `after` of a scan.
    after: u64,
    history_index: usize,
}

struct Simulation {
    random: SmallRng,
    disk: MemoryFileSystem,
    store: DiskStore,
    jobs: Vec<Job>,
    results: Vec<JobResult>,
    /// The model after each `LogIndex` of this run of the store.
    history: Vec<Model>,
    durable_index: usize,
    queries: BTreeMap<u64, Query>,
    deleted_replicas: BTreeSet<ReplicaId>,
    next_number: u64,
    /// The injected faults since the last crash.
    fault_count: u32,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let disk = MemoryFileSystem::new(seed);
        Self {
            random: SmallRng::seed_from_u64(seed),
            store: open_store(&disk),
            disk,
            jobs: Vec::new(),
            results: Vec::new(),
            history: vec![Model::new()],
            durable_index: 0,
            queries: BTreeMap::new(),
            deleted_replicas: BTreeSet::new(),
            next_number: 0,
            fault_count: 0,
        }
    }

    fn generate_number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number
    }

    fn choose_short_range(&mut self) -> Range<u64> {
        let window = WINDOWS.choose(&mut self.random).unwrap();
        let start = self.random.random_range(window.clone());
        start..self.random.random_range(start + 1..=window.end)
    }

    fn choose_long_range(&mut self) -> Range<u64> {
        let (first, second) = (self.choose_short_range(), self.choose_short_range());
        first.start.min(second.start)..if self.random.random_ratio(1, 8) {
            u64::MAX
        } else {
            first.end.max(second.end)
        }
    }

    fn generate_record(&mut self, replica: ReplicaId) -> Record {
        let state = self.store.get_state(replica).unwrap();
        let (committed, last) = (state.committed.sequence.0, state.get_last_position().sequence.0);
        // Half of the replicas start as a rebuild does, so that their copies bypass the log.
        let is_rebuild = state.volume.0.is_multiple_of(2) && last == 0;
        let sequence = SequenceNumber(self.random.random_range(committed..=last + 1));
        let (short, long) = (self.choose_short_range(), self.choose_long_range());
        let data = build_data(self.generate_number(), short.end - short.start);
        let stamp = SequenceNumber(self.random.random_range(committed.saturating_sub(12)..=last + 2));
        let append = |operation| Record::Append {
            entry: build_entry(&self.store, replica, operation),
            committed: sequence,
        };
        let install = |blocks, content| Record::Install {
            extents: vec![Extent { blocks, stamp, content }],
            progress: None,
        };
        match if is_rebuild { 2 } else { self.random.random_range(0..40) } {
            0 => Record::Fence(Epoch(self.next_number)),
            1 => Record::Truncate(sequence),
            2 => Record::Skip {
                to: Position { epoch: Epoch(1), sequence: SequenceNumber(last + 3) },
                delta_start: None,
            },
            3..7 => Record::Commit(sequence),
            7..10 => append(Operation::Zero { first_block: long.start, block_count: long.end - long.start }),
            10..13 => install(long, ExtentContent::Zeros),
            13..20 => install(short, ExtentContent::Data(data)),
            _ => append(Operation::Write { first_block: short.start, data }),
        }
    }

    fn submit_change(&mut self, replica: ReplicaId) {
        let mut model = self.history.last().unwrap().clone();
        if self.store.get_state(replica).is_none() {
            let volume = VolumeId(self.generate_number());
            self.store.create_replica(replica, volume);
            let blocks = list_tracked_blocks().map(|block| (block, (0, 0))).collect();
            model.insert(
                replica,
                Arc::new(ModelReplica { state: ReplicaState { volume, ..Default::default() }, blocks }),
            );
        } else if self.random.random_ratio(1, if replica.0 == 0 { 20 } else { 150 }) {
            self.store.delete_replica(replica);
            self.queries.retain(|_, query| query.replica != replica);
            self.deleted_replicas.insert(replica);
            model.remove(&replica);
        } else {
            let record = self.generate_record(replica);
            if self.store.submit_record(replica, record.clone()).0 < self.history.len() as u64 {
                return assert!(self.fault_count > 0, "a record was ignored without a fault");
            }
            Arc::make_mut(model.get_mut(&replica).unwrap()).apply_record(&record);
        }
        self.history.push(model);
    }

    fn start_query(&mut self, replica: ReplicaId) {
        let Some(state) = self.store.get_state(replica) else { return };
        let after = state.committed.sequence.0.saturating_sub(self.random.random_range(0..20));
        let (tag, is_read) = (self.generate_number(), self.random.random());
        let blocks = if is_read { self.choose_short_range() } else { self.choose_long_range() };
        if is_read {
            self.store.start_read(tag, replica, blocks.clone());
        } else {
            self.store.start_scan(tag, replica, blocks.clone(), select_changes_after(after), 3 * BLOCK_SIZE);
        }
        self.queries.insert(tag, Query { replica, blocks, after, history_index: self.history.len() - 1 });
    }

    /// Asserts that `block` had a version that satisfies `is_match` while `query` was outstanding.
    fn assert_version(&self, query: &Query, block: u64, is_match: impl Fn(Version) -> bool) {
        let versions: Vec<_> = self.history[query.history_index..]
            .iter()
            .map(|model| model[&query.replica].blocks[&block])
            .collect();
        assert!(versions.iter().copied().any(is_match), "block {block} is none of {versions:?}");
    }

    fn check_event(&mut self, event: StoreEvent) {
        match event {
            StoreEvent::Durable(index) => self.durable_index = index.0 as usize,
            StoreEvent::ReplicaDurable { .. } => unreachable!(),
            StoreEvent::Failed { reason, .. } => assert!(self.fault_count > 0, "{reason}"),
            StoreEvent::ReadFinished { tag, result } => {
                let Some(query) = self.queries.remove(&tag) else { return };
                let data = result.unwrap();
                for block in query.blocks.clone() {
                    let pattern = get_pattern(&data, block - query.blocks.start);
                    self.assert_version(&query, block, |version| version.1 == pattern);
                }
            }
            StoreEvent::ScanFinished { tag, result } => {
                let Some(query) = self.queries.remove(&tag) else { return };
                assert!(query.blocks.start < result.next_block && result.next_block <= query.blocks.end);
                for block in list_tracked_blocks()
                    .filter(|block| (query.blocks.start..result.next_block).contains(block))
                {
                    let found = find_version(&result.extents, block);
                    self.assert_version(&query, block, |version| {
                        found == (version.0 > query.after).then_some(version)
                    });
                }
            }
        }
    }

    fn run_step(&mut self) {
        let replica = ReplicaId(self.random.random_range(0..3));
        match self.random.random_range(0..16) {
            0..4 if self.store.get_failure().is_none() => self.submit_change(replica),
            4 => self.start_query(replica),
            5..8 => self.jobs.extend(std::iter::from_fn(|| self.store.poll_job())),
            8..12 if !self.jobs.is_empty() => {
                let job = self.jobs.swap_remove(self.random.random_range(0..self.jobs.len()));
                self.results.push(job.run());
            }
            12.. if !self.results.is_empty() => {
                let result = self.results.swap_remove(self.random.random_range(0..self.results.len()));
                self.store.handle_job_result(result);
            }
            _ => {}
        }
        while let Some(event) = self.store.poll_event() {
            self.check_event(event);
        }
    }

    fn inject_fault(&mut self) {
        self.fault_count += 1;
        match self.random.random_range(0..5) {
            0 => self.disk.fail_next_sync(),
            1 => self.disk.set_full(true),
            _ => self.disk.set_operation_limit(Some(self.random.random_range(0..40))),
        }
        for _ in 0..self.random.random_range(0..200) {
            self.run_step();
        }
        self.clear_faults();
    }

    fn clear_faults(&self) {
        self.disk.set_full(false);
        self.disk.cancel_sync_failure();
        self.disk.set_operation_limit(None);
    }

    /// Crashes the process or the machine, possibly again during recovery.
    fn crash_store(&mut self) {
        self.jobs.clear();
        self.results.clear();
        self.queries.clear();
        self.disk = self.disk.clone_disk();
        loop {
            if self.random.random_ratio(3, 4) {
                self.disk.lose_power();
            }
            if self.random.random_ratio(2, 3) {
                return;
            }
            self.disk.set_operation_limit(Some(self.random.random_range(0..40)));
            let result = try_open_store(&self.disk).map(|mut store| store.run_jobs());
            assert!(matches!(result, Ok(()) | Err(StoreError::Io(_))), "{result:?}");
            self.clear_faults();
        }
    }

    /// Checks that the disk holds a prefix of the history that includes every durable change.
    fn recover_store(&mut self) {
        // The check uses a copy, so that its flushes do not hide anything from the next crash.
        let mut copy = open_store(&self.disk.clone_disk());
        let mut failed_replicas = list_failed_replicas(&run_until_idle(&mut copy));
        // A failed store removes the files of deleted replicas without logging the deletion. Such a
        // replica fails, or the blocks that bypassed the log are corrupt.
        for replica in self.deleted_replicas.iter().filter(|_| self.store.get_failure().is_some()) {
            if copy.get_state(*replica).is_some()
                && !failed_replicas.contains(replica)
                && scan_all_blocks(&mut copy, *replica, ScanMode::Contents)
                    .iter()
                    .any(|extent| extent.content == ExtentContent::Corrupt)
            {
                failed_replicas.push(*replica);
            }
        }
        assert!(
            failed_replicas
                .iter()
                .all(|replica| self.fault_count > 0 && self.deleted_replicas.contains(replica))
        );
        let mut recovered = Model::new();
        for replica in copy.list_replicas().into_iter().filter(|replica| !failed_replicas.contains(replica)) {
            let extents = scan_all_blocks(&mut copy, replica, ScanMode::Contents);
            assert_eq!(
                extents.iter().find(|extent| extent.content == ExtentContent::Corrupt),
                None,
                "replica {replica}"
            );
            let blocks =
                list_tracked_blocks().map(|block| (block, find_version(&extents, block).unwrap())).collect();
            recovered.insert(
                replica,
                Arc::new(ModelReplica { state: copy.get_state(replica).unwrap().clone(), blocks }),
            );
        }
        let is_recovered = |model: &Model| {
            model.iter().filter(|(replica, _)| !failed_replicas.contains(replica)).eq(&recovered)
        };
        assert!(
            self.history[self.durable_index..].iter().any(is_recovered),
            "the disk holds no prefix of the history"
        );

        self.store = open_store(&self.disk);
        if !failed_replicas.is_empty() {
            failed_replicas.iter().for_each(|replica| _ = self.store.delete_replica(*replica));
            run_until_idle(&mut self.store);
        }
        self.history = vec![recovered; 1 + failed_replicas.len()];
        (self.durable_index, self.fault_count) = (0, 0);
        self.deleted_replicas.clear();
    }
}

/// Returns the amount of data that bypassed the log.
fn run_simulation(seed: u64) -> u64 {
    let mut simulation = Simulation::new(seed);
    let mut bypassed_bytes = 0;
    for _ in 0..8 {
        for _ in 0..simulation.random.random_range(0..800) {
            simulation.run_step();
        }
        if simulation.random.random_ratio(3, 4) {
            simulation.inject_fault();
            for _ in 0..simulation.random.random_range(0..2) * 300 {
                simulation.run_step();
            }
        }
        bypassed_bytes += simulation.store.get_statistics().bypassed_bytes;
        simulation.crash_store();
        simulation.recover_store();
    }
    bypassed_bytes
}

#[test]
fn store_matches_the_model_across_crashes() {
    let get_setting = |name, default| std::env::var(name).map_or(default, |value| value.parse().unwrap());
    let first_seed: u64 = get_setting("VOLDRAIN_STORAGE_FIRST_SEED", 0);
    let mut bypassed_bytes = 0;
    for seed in first_seed..first_seed + get_setting("VOLDRAIN_STORAGE_SEEDS", 300) {
        bypassed_bytes += std::panic::catch_unwind(|| run_simulation(seed))
            .unwrap_or_else(|_| panic!("seed {seed} failed"));
    }
    assert!(bypassed_bytes > 0, "no copy bypassed the log");
}
