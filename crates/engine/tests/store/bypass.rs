//! Large writes, which go once to new blocks.

use std::ops::Range;

use voldrain_engine::StoreConfig;
use voldrain_storage::*;
use voldrain_types::{BLOCK_SIZE, SequenceNumber};

use crate::support::*;

/// These blocks lie in two groups.
const BLOCKS: Range<u64> = 32_764..32_772;

#[test]
fn large_overwrites_are_written_once_and_reuse_their_space() {
    let (disk, mut store) =
        create_store_with(1, StoreConfig { max_log_bytes: MIB, ..StoreConfig::default() });
    let written_bytes = disk.get_counts().written_bytes;
    for pattern in 0..200 {
        commit_operation(&mut store, REPLICA, build_write(pattern % 4 * 256, 256, pattern));
        store.run_requests();
    }
    write_checkpoint(&mut store);
    assert!(disk.get_counts().written_bytes - written_bytes < 210 * MIB);
    assert!(disk.get_allocated_bytes("container-") < 20 * MIB);
    assert_eq!(
        read_blocks(&mut reopen_after_power_loss(&disk, store), REPLICA, 768..1024),
        Ok(build_data(199, 256))
    );
}

#[test]
fn copies_bypass_the_log_in_shorter_runs_than_writes() {
    let (_disk, mut store) = create_store_with(1, StoreConfig::default());
    commit_operation(&mut store, REPLICA, build_write(0, 16, 1));
    install_extent(&mut store, 16..31, 1, ExtentContent::Data(build_data(1, 15)));
    install_extent(&mut store, 32..48, 1, ExtentContent::Data(build_data(2, 16)));
    run_until_idle(&mut store);
    assert_eq!(store.get_statistics().bypassed_bytes, 16 * BLOCK_SIZE as u64);
}

#[test]
fn bypass_is_atomic_under_a_power_loss_after_any_operation() {
    let mut durable_count = 0;
    for seed in 0..200 {
        let (disk, mut store) = create_store(seed);
        install_extent(&mut store, BLOCKS, 1, ExtentContent::Data(build_data(1, 8)));
        write_checkpoint(&mut store);
        disk.set_operation_limit(Some(seed % 20));
        let index = install_extent(&mut store, BLOCKS, 2, ExtentContent::Data(build_data(2, 8)));
        let was_durable = is_durable(&run_until_idle(&mut store), REPLICA, index);
        assert_eq!(store.get_statistics().bypassed_bytes, 16 * BLOCK_SIZE as u64);
        disk.set_operation_limit(None);
        let data = read_blocks(&mut reopen_after_power_loss(&disk, store), REPLICA, BLOCKS).unwrap();
        assert!(data == build_data(2, 8) || (!was_durable && data == build_data(1, 8)), "seed {seed}");
        durable_count += u32::from(was_durable);
    }
    assert!((1..200).contains(&durable_count));
}

#[test]
fn bypassed_entry_can_be_truncated_after_a_checkpoint_and_a_crash() {
    let (disk, mut store) = create_store(1);
    commit_operation(&mut store, REPLICA, build_write(0, 8, 1));
    write_checkpoint(&mut store);
    let used_bytes = store.get_statistics().space.used_bytes;
    let entry = append_operation(&mut store, REPLICA, build_write(0, 8, 2));
    run_until_idle(&mut store);
    write_checkpoint(&mut store);
    let mut store = reopen_after_power_loss(&disk, store);
    assert_eq!(store.get_state(REPLICA).unwrap().tail, [entry]);
    store.submit_record(REPLICA, Record::Truncate(SequenceNumber(1)));
    write_checkpoint(&mut store);
    assert_eq!(read_blocks(&mut store, REPLICA, 0..8), Ok(build_data(1, 8)));
    assert_eq!(store.get_statistics().space.used_bytes, used_bytes);
}

#[test]
fn bypassed_block_that_is_damaged_before_a_replay_is_corrupt() {
    let (disk, mut store) = create_store(1);
    commit_operation(&mut store, REPLICA, build_write(0, 4, 1));
    run_until_idle(&mut store);
    let mut copy = open_store(&disk.clone_disk());
    write_checkpoint(&mut copy);
    erase_block(&disk, &copy.locate_block(REPLICA, 2).unwrap().data);
    assert_eq!(read_blocks(&mut reopen_after_power_loss(&disk, store), REPLICA, 0..4), Err(vec![2]));
}

#[test]
fn scattered_copy_goes_through_the_log() {
    let (_disk, mut store) = create_store(1);
    let build_extent = |index: u64| Extent {
        blocks: 2 * index..2 * index + 1,
        stamp: SequenceNumber(1),
        content: ExtentContent::Data(build_data(1, 1)),
    };
    let index = store.submit_record(
        REPLICA,
        Record::Install { extents: (0..8).map(build_extent).collect(), progress: None, source: None },
    );
    assert!(is_durable(&run_until_idle(&mut store), REPLICA, index));
    assert_eq!(store.get_statistics().bypassed_bytes, 0);
}

#[test]
fn bypassed_write_is_durable_only_once_a_concurrent_flush_has_succeeded() {
    for does_flush_fail in [false, true] {
        let (disk, mut store) = create_store(1);
        commit_operation(&mut store, REPLICA, build_write(0, 8, 7));
        run_until_idle(&mut store);
        store.request_checkpoint();
        let flush = run_until_flush(&mut store);
        let index = commit_operation(&mut store, REPLICA, build_write(8, 8, 8));
        assert!(!is_durable(&run_until_idle(&mut store), REPLICA, index));
        disk.set_next_flush_failing(does_flush_fail);
        store.handle_completion(flush.execute());
        assert_eq!(is_durable(&run_until_idle(&mut store), REPLICA, index), !does_flush_fail);
    }
}

/// Executes the store's requests up to its next flush, and returns that.
fn run_until_flush(store: &mut voldrain_engine::Store) -> voldrain_disk_io::Request {
    for _ in 0..10_000 {
        match store.poll_request() {
            Some(request) if matches!(request.operation, voldrain_disk_io::Operation::Flush { .. }) => {
                return request;
            }
            Some(request) => store.handle_completion(request.execute()),
            None => {}
        }
    }
    panic!("the store requests no flush");
}

#[test]
fn checkpoint_ends_only_once_the_concurrent_flush_of_a_growth_has_succeeded() {
    let (_disk, mut store) = create_store(1);
    commit_write(&mut store, REPLICA, 0, 7);
    run_until_idle(&mut store);
    store.request_checkpoint();
    let checkpoint_flush = run_until_flush(&mut store);
    (1..4).for_each(|region| _ = commit_operation(&mut store, REPLICA, build_write(region * 256, 256, 8)));
    let (growth_flush, checkpoint_count) =
        (run_until_flush(&mut store), store.get_statistics().checkpoint_count);
    store.handle_completion(checkpoint_flush.execute());
    run_until_idle(&mut store);
    assert_eq!(store.get_statistics().checkpoint_count, checkpoint_count);
    store.handle_completion(growth_flush.execute());
    run_until_idle(&mut store);
    assert!(store.get_statistics().checkpoint_count > checkpoint_count);
}
