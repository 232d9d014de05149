//! Blocks return to their runs after the deletion of a snapshot.

use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use voldrain_disk_io::MemoryDisk;
use voldrain_engine::{Store, StoreConfig};
use voldrain_storage::*;
use voldrain_types::{SequenceNumber, Timestamp};

use crate::simulation::run_seeds;
use crate::support::*;

const BLOCK_COUNT: u64 = 512;

/// A replica whose blocks were written in one run for each region, and the pattern of each block.
struct Volume {
    disk: MemoryDisk,
    store: Store,
    patterns: Vec<u64>,
    now: Timestamp,
}

fn join_patterns(patterns: &[u64]) -> Bytes {
    Vec::from_iter(patterns.iter().map(|pattern| build_data(*pattern, 1))).concat().into()
}

impl Volume {
    fn new(seed: u64) -> Self {
        let (disk, mut store) =
            create_store_with(seed, StoreConfig { container_bytes: 8 << 20, ..StoreConfig::default() });
        for first_block in [0, 256] {
            commit_operation(&mut store, REPLICA, build_write(first_block, 256, 1));
        }
        write_checkpoint(&mut store);
        Self { disk, store, patterns: vec![1; BLOCK_COUNT as usize], now: Timestamp::ZERO }
    }

    fn create_snapshot(&mut self) -> SequenceNumber {
        let sequence = self.store.get_state(REPLICA).unwrap().committed.sequence.next();
        commit_operation(
            &mut self.store,
            REPLICA,
            Operation::CreateSnapshot(Box::new(build_snapshot(sequence))),
        );
        sequence
    }

    fn write_block(&mut self, block: u64, pattern: u64) {
        commit_write(&mut self.store, REPLICA, block, pattern);
        self.patterns[block as usize] = pattern;
    }

    fn delete_snapshot(&mut self, snapshot: SequenceNumber) {
        commit_operation(&mut self.store, REPLICA, Operation::DeleteSnapshot(snapshot));
    }

    fn finish_background_work(&mut self) {
        run_for(&mut self.store, &mut self.now, Duration::from_secs(60));
    }

    /// Returns the number of requests that the read has sent to the disk.
    fn check_contents(&mut self) -> u64 {
        self.store.evict_caches();
        let read_count = self.store.get_activity().read_count;
        assert!(read_blocks(&mut self.store, REPLICA, 0..BLOCK_COUNT) == Ok(join_patterns(&self.patterns)));
        self.store.get_activity().read_count - read_count
    }

    fn check_snapshot(&mut self, sequence: SequenceNumber, patterns: &[u64]) {
        let extents = scan_all_blocks(
            &mut self.store,
            REPLICA,
            ScanMode::Snapshot { sequence, after: SequenceNumber(0) },
        );
        let parts = extents.into_iter().map(|extent| match extent.content {
            ExtentContent::Data(data) => data,
            content => panic!("the blocks {:?} are {content:?}", extent.blocks),
        });
        assert!(Vec::from_iter(parts).concat() == join_patterns(patterns), "snapshot {sequence} differs");
    }
}

#[test]
fn deletion_of_each_snapshot_restores_the_layout_with_one_move_for_each_block() {
    let mut volume = Volume::new(1);
    let (read_count, used_bytes) = (volume.check_contents(), volume.store.get_statistics().space.used_bytes);
    for night in 0..3 {
        let snapshot = volume.create_snapshot();
        (night..BLOCK_COUNT).step_by(32).for_each(|block| volume.write_block(block, 2 + night));
        write_checkpoint(&mut volume.store);
        assert!(volume.check_contents() > read_count);
        volume.delete_snapshot(snapshot);
        volume.finish_background_work();
        assert_eq!(volume.check_contents(), read_count);
    }
    let statistics = volume.store.get_statistics();
    assert_eq!((statistics.relocated_block_count, statistics.space.used_bytes), (48, used_bytes));
}

/// Returns the number of blocks that have moved.
fn run_random_changes(seed: u64) -> u64 {
    let (mut volume, mut random) = (Volume::new(seed), SmallRng::seed_from_u64(seed));
    let (mut snapshots, mut moved_count) = (Vec::new(), 0);
    for step in 0..400 {
        // Changes meet the moves of a few blocks more often than those of many.
        let block = 16 * random.random_range(0..BLOCK_COUNT / 16);
        match random.random_range(0..40) {
            0..2 if snapshots.len() < 2 => {
                snapshots.push((volume.create_snapshot(), volume.patterns.clone()))
            }
            2..5 if !snapshots.is_empty() => {
                volume.delete_snapshot(snapshots.remove(random.random_range(0..snapshots.len())).0)
            }
            5..14 => volume.write_block(block, 2 + step),
            // A salvage replaces a version with other data of the same stamp.
            14..20 if snapshots.is_empty() => {
                let stamp =
                    scan_prefix(&mut volume.store, REPLICA, block..block + 1, ScanMode::Contents, 4096)
                        .extents[0]
                        .stamp;
                install_extent(
                    &mut volume.store,
                    block..block + 1,
                    stamp.0,
                    ExtentContent::Data(build_data(2 + step, 1)),
                );
                volume.patterns[block as usize] = 2 + step;
            }
            20..28 => volume.store.request_checkpoint(),
            28 => volume.store.request_leak_collection(),
            29 if random.random_ratio(1, 3) => {
                run_until_idle(&mut volume.store);
                moved_count += volume.store.get_statistics().relocated_block_count;
                volume.store = reopen_after_power_loss(&volume.disk, volume.store);
                volume.check_contents();
            }
            _ => {}
        }
        for _ in 0..random.random_range(0..6) {
            let Some(request) = volume.store.poll_request() else { continue };
            volume.store.handle_completion(request.execute());
        }
    }
    volume.check_contents();
    for (sequence, patterns) in snapshots {
        volume.check_snapshot(sequence, &patterns);
        volume.delete_snapshot(sequence);
    }
    volume.finish_background_work();
    volume.check_contents();
    volume.store.delete_replica(REPLICA);
    volume.finish_background_work();
    let statistics = volume.store.get_statistics();
    assert_eq!(statistics.space.used_bytes, 0, "seed {seed} leaks blocks");
    moved_count + statistics.relocated_block_count
}

#[test]
fn moves_amid_writes_copies_snapshots_and_power_losses_change_no_block_and_leak_none() {
    let moved_count: u64 = run_seeds(60, run_random_changes).into_iter().sum();
    assert!(moved_count >= 300, "{moved_count}");
}

#[test]
fn move_never_undoes_a_copy_with_the_same_stamp_whichever_request_it_overtakes() {
    let mut unmoved_count = 0;
    for (delayed_index, has_checkpoint) in (0..60).flat_map(|index| [(index, false), (index, true)]) {
        let mut volume = Volume::new(1);
        let snapshot = volume.create_snapshot();
        volume.write_block(16, 2);
        write_checkpoint(&mut volume.store);
        volume.delete_snapshot(snapshot);
        let (mut index, mut delayed) = (0, None);
        for _ in 0..2000 {
            let Some(request) = volume.store.poll_request() else {
                volume.now += Duration::from_millis(100);
                volume.store.set_time(volume.now);
                continue;
            };
            let completion = request.execute();
            if index == delayed_index {
                delayed = Some(completion);
                break;
            }
            volume.store.handle_completion(completion);
            index += 1;
        }
        install_extent(&mut volume.store, 16..17, snapshot.0 + 1, ExtentContent::Data(build_data(3, 1)));
        volume.patterns[16] = 3;
        if has_checkpoint {
            volume.store.request_checkpoint();
        }
        volume.store.run_requests();
        delayed.into_iter().for_each(|completion| volume.store.handle_completion(completion));
        volume.finish_background_work();
        volume.check_contents();
        unmoved_count += usize::from(volume.store.get_statistics().relocated_block_count == 0);
    }
    assert!((1..120).contains(&unmoved_count), "{unmoved_count}");
}
