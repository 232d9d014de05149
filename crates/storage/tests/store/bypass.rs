//! Copies that bypass the log.

use std::ops::Range;

use voldrain_storage::*;
use voldrain_types::{BLOCK_SIZE, SequenceNumber};

use crate::support::*;

/// These blocks lie in two groups.
const BLOCKS: Range<u64> = 32_764..32_772;

/// Installs `BLOCKS` with `stamp` as their pattern.
fn install_blocks(store: &mut DiskStore, stamp: u64) -> LogIndex {
    let content = ExtentContent::Data(build_data(stamp, 8));
    let extents = vec![Extent { blocks: BLOCKS, stamp: SequenceNumber(stamp), content }];
    store.submit_record(REPLICA, Record::Install { extents, progress: None })
}

#[test]
fn only_a_copy_into_unused_blocks_bypasses_the_log() {
    let (disk, mut store) = create_store(1);
    install_blocks(&mut store, 1);
    install_blocks(&mut store, 2);
    write_checkpoint(&mut store);
    assert_eq!(store.get_statistics().bypassed_bytes, 8 * BLOCK_SIZE as u64);

    let mut store = reopen_after_power_loss(&disk, store);
    assert_eq!(read_blocks(&mut store, REPLICA, BLOCKS), Ok(build_data(2, 8)));
    install_blocks(&mut store, 3);
    assert_eq!(store.get_statistics().bypassed_bytes, 0);
}

#[test]
fn bypass_is_atomic_under_a_power_loss_after_any_operation() {
    let mut durable_count = 0;
    for seed in 0..200 {
        let (disk, mut store) = create_store(seed);
        disk.set_operation_limit(Some(seed % 20));
        let index = install_blocks(&mut store, 1);
        let is_durable = run_until_idle(&mut store).contains(&StoreEvent::Durable(index));
        disk.set_operation_limit(None);
        let mut store = reopen_after_power_loss(&disk, store);
        let data = read_blocks(&mut store, REPLICA, BLOCKS).unwrap();
        assert!(data == build_data(1, 8) || (!is_durable && data == build_data(0, 8)), "seed {seed}");
        durable_count += u32::from(is_durable);
    }
    assert!((1..200).contains(&durable_count));
}

#[test]
fn bypassed_block_that_is_damaged_before_a_replay_is_corrupt() {
    let (disk, mut store) = create_store(1);
    let content = ExtentContent::Data(build_data(1, 2));
    let extents = vec![Extent { blocks: 0..2, stamp: SequenceNumber(1), content }];
    store.submit_record(REPLICA, Record::Install { extents, progress: None });
    run_until_idle(&mut store);
    disk.corrupt_random_bit("replica-").unwrap();
    let mut store = reopen_after_power_loss(&disk, store);
    assert_eq!(read_blocks(&mut store, REPLICA, 0..2).unwrap_err().len(), 1);
}

#[test]
fn copy_goes_through_the_log_if_its_file_has_no_space() {
    let (disk, mut store) = create_store(1);
    disk.set_full(true);
    let index = install_blocks(&mut store, 1);
    let bypass_result = store.poll_job().unwrap().run();
    disk.set_full(false);
    store.handle_job_result(bypass_result);
    assert_eq!(run_until_idle(&mut store), [StoreEvent::Durable(index)]);

    let mut replayed_store = open_store(&disk.clone_disk());
    assert_eq!(read_blocks(&mut replayed_store, REPLICA, BLOCKS), Ok(build_data(1, 8)));
    write_checkpoint(&mut store);
    let mut store = reopen_after_power_loss(&disk, store);
    assert_eq!(read_blocks(&mut store, REPLICA, BLOCKS), Ok(build_data(1, 8)));
}
