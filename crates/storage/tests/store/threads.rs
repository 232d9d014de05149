//! The real file system and worker threads.

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use voldrain_storage::*;
use voldrain_types::{BLOCK_SIZE, VolumeId};

use crate::support::*;

fn open_real_store(path: &Path) -> Result<DiskStore, StoreError> {
    let config = StoreConfig { is_log_direct: true, ..StoreConfig::new_small() };
    DiskStore::open(Arc::new(RealFileSystem::new(path.join("shard/0"))?), config)
}

#[test]
fn real_directory_is_locked_while_its_store_is_open() {
    let directory = tempfile::tempdir().unwrap();
    let _store = open_real_store(directory.path()).unwrap();
    assert!(matches!(open_real_store(directory.path()), Err(StoreError::Locked)));
}

#[test]
fn reads_beside_flushes_return_current_data_that_survives_a_restart() {
    const BLOCK_COUNT: u64 = 16;
    let directory = tempfile::tempdir().unwrap();
    let mut store = open_real_store(directory.path()).unwrap();
    let (sender, wakeups) = mpsc::channel();
    let mut runner = JobRunner::new(move || _ = sender.send(()));
    let mut random = SmallRng::seed_from_u64(1);
    let mut expected = vec![0; BLOCK_COUNT as usize * BLOCK_SIZE];
    store.create_replica(REPLICA, VolumeId(1));
    for pattern in 1..300 {
        let first_block = random.random_range(0..BLOCK_COUNT - 4);
        let data = build_data(if pattern % 5 == 0 { 0 } else { pattern }, 4);
        expected[first_block as usize * BLOCK_SIZE..][..data.len()].copy_from_slice(&data);
        let operation = match pattern % 5 {
            0 => Operation::Zero { first_block, block_count: 4 },
            _ => Operation::Write { first_block, data },
        };
        commit_operation(&mut store, REPLICA, operation);
        store.start_read(0, REPLICA, 0..BLOCK_COUNT);
        let mut remaining_event_count = 2;
        while remaining_event_count > 0 {
            runner.dispatch_jobs(&mut store);
            match store.poll_event() {
                Some(StoreEvent::ReadFinished { result, .. }) => assert!(result.unwrap() == expected),
                Some(event) => assert!(matches!(event, StoreEvent::Durable(_)), "{event:?}"),
                None => {
                    wakeups.recv_timeout(Duration::from_secs(120)).unwrap();
                    runner.collect_results(&mut store);
                    continue;
                }
            }
            remaining_event_count -= 1;
        }
    }
    runner.shutdown(&mut store).unwrap();
    assert!(store.get_statistics().checkpoint_count > 0);
    drop(store);
    let mut store = open_real_store(directory.path()).unwrap();
    assert!(read_blocks(&mut store, REPLICA, 0..BLOCK_COUNT).unwrap() == expected);
}
