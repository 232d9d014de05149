//! Discards of blocks that hold no data.

use std::time::Duration;

use voldrain_storage::*;
use voldrain_types::{SequenceNumber, Timestamp, VolumeId};

use crate::space::{build_config, commit_durably, write_sequentially};
use crate::support::*;

const GROUP_BLOCKS: u64 = 32_768;

/// Returns the discard that `fstrim` sends for a block group of ext4, in a partition that starts at `offset_blocks`.
fn build_group_discard(index: u64, offset_blocks: u64) -> Operation {
    Operation::Zero { first_block: index * GROUP_BLOCKS + offset_blocks, block_count: GROUP_BLOCKS }
}

#[test]
fn discards_of_unwritten_groups_in_a_partition_take_no_page_and_keep_their_stamps() {
    let (disk, mut store) = create_store_with(1, build_config());
    assert!((0..500).all(|index| commit_durably(&mut store, REPLICA, build_group_discard(index, 256))));
    write_checkpoint(&mut store);
    let mut store = reopen_after_power_loss(&disk, store);
    assert_eq!(store.get_statistics().space.used_bytes, 0);
    let expected = (0..500).map(|index| Extent {
        blocks: build_group_discard(index, 256).get_blocks(),
        stamp: SequenceNumber(index + 1),
        content: ExtentContent::Zeros,
    });
    let mut extents = scan_all_blocks(&mut store, REPLICA, select_changes_after(0));
    extents.dedup_by(|next, previous| {
        let is_continuation = next.stamp == previous.stamp && next.blocks.start == previous.blocks.end;
        previous.blocks.end = if is_continuation { next.blocks.end } else { previous.blocks.end };
        is_continuation
    });
    assert_eq!(extents, Vec::from_iter(expected));
}

#[test]
fn group_whose_data_is_discarded_frees_its_page() {
    let (_, mut store) = create_store_with(1, build_config());
    assert!(write_sequentially(&mut store, REPLICA, 20, 7));
    write_checkpoint(&mut store);
    commit_operation(
        &mut store,
        REPLICA,
        Operation::Zero { first_block: 0, block_count: GROUP_BLOCKS - 256 },
    );
    run_for(&mut store, &mut { Timestamp::ZERO }, Duration::from_secs(60));
    assert_eq!(store.get_statistics().space.used_bytes, 0);
}

#[test]
fn discards_that_free_nothing_leave_a_full_disk_usable_for_other_replicas() {
    let (disk, mut store) = create_store_with(1, build_config());
    store.create_replica(OTHER_REPLICA, VolumeId(2));
    assert!(write_sequentially(&mut store, OTHER_REPLICA, 20, 1));
    write_checkpoint(&mut store);
    disk.set_full(true);
    // Each group gets two stamps for half of its regions each, which needs a page.
    let mut discards = (0..10_000).map(|index| build_group_discard(index, GROUP_BLOCKS / 2));
    assert!(!discards.all(|discard| commit_durably(&mut store, REPLICA, discard)));
    assert!(commit_durably(&mut store, OTHER_REPLICA, build_write(0, 4, 2)));
    assert!(commit_durably(&mut store, OTHER_REPLICA, build_group_discard(0, 0)));
}

#[test]
fn nonzero_blocks_include_all_data_and_every_page_that_is_not_in_memory() {
    let (_, mut store) = create_store_with(1, build_config());
    let first_block = 3 * GROUP_BLOCKS + 300;
    assert!(store.find_nonzero_blocks(REPLICA, ALL_BLOCKS).is_empty());
    commit_operation(&mut store, REPLICA, build_write(first_block, 2, 7));
    assert_eq!(store.find_nonzero_blocks(REPLICA, ALL_BLOCKS), first_block..first_block + 2);
    write_checkpoint(&mut store);
    assert_eq!(store.find_nonzero_blocks(REPLICA, ALL_BLOCKS), first_block..first_block + 2);
    assert!(store.find_nonzero_blocks(REPLICA, 0..first_block).is_empty());
    store.evict_caches();
    assert_eq!(store.find_nonzero_blocks(REPLICA, ALL_BLOCKS), first_block - 44..first_block + 212);
    commit_operation(&mut store, REPLICA, Operation::Zero { first_block, block_count: 300 });
    assert!(store.find_nonzero_blocks(REPLICA, first_block..u64::MAX).is_empty());
}
