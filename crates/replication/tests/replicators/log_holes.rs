//! A corrupt frame header costs a replica only the write of that frame, although no commit was logged after it.

use voldrain_disk_io::{Buffer, OpenMode};
use voldrain_storage::UNKNOWN_VOLUME;
use voldrain_types::control::DeletionOrder;

use super::corrupt_blocks::build_read;
use super::*;

fn build_block(block: u64) -> Bytes {
    vec![0xa0 + block as u8; BLOCK_SIZE].into()
}

/// Returns a cluster that has crashed with writes of blocks 0 to 3 in flight. Each replica has logged each in its own
/// frame, and has lost the frame of the block that `lost_blocks` has for its node.
fn start_crashed_cluster(lost_blocks: &[Option<u64>]) -> Cluster {
    let logs = Vec::from_iter(lost_blocks.iter().map(|block| CrashedLog::new(block.as_slice())));
    start_cluster_with_logs(&logs)
}

#[derive(Clone, Copy)]
struct CrashedLog<'a> {
    block_count: u64,
    lost_blocks: &'a [u64],
    /// The write of this block starts the next epoch.
    epoch_start_block: u64,
}

impl<'a> CrashedLog<'a> {
    fn new(lost_blocks: &'a [u64]) -> Self {
        Self { block_count: 4, lost_blocks, epoch_start_block: u64::MAX }
    }
}

fn start_cluster_with_logs(logs: &[CrashedLog]) -> Cluster {
    let mut cluster = Cluster::start();
    cluster.write_back();
    for (node, log) in logs.iter().enumerate() {
        let disk = cluster.disks[node].clone_disk();
        let (mut store, replica) = (open_store(&disk), ReplicaId(node as u64));
        let committed = store.get_state(replica).unwrap().get_last_position();
        for block in 0..log.block_count {
            let position = Position {
                epoch: Epoch(committed.epoch.0 + u64::from(block >= log.epoch_start_block)),
                sequence: SequenceNumber(committed.sequence.0 + 1 + block),
            };
            let entry = Entry {
                position,
                operation: Operation::Write { first_block: block, data: build_block(block) },
            };
            store.submit_record(replica, Record::Append { entry, committed: committed.sequence });
            store.run_requests();
        }
        drop(store);
        log.lost_blocks.iter().for_each(|block| corrupt_frame_header(&disk, &build_block(*block)));
        // The second start finds the state that the first has saved.
        drop(open_store(&disk));
        cluster.replicators[node] = start_replicator(node as u32, build_config(), open_store(&disk));
        cluster.disks[node] = disk;
    }
    let (record, replica_count) = (&mut cluster.records[0], logs.len() as u8);
    record.members.truncate(logs.len());
    record.epoch.0 += u64::from(logs.iter().any(|log| log.epoch_start_block < log.block_count));
    (record.replica_count, record.min_copies) = (replica_count, replica_count.min(2));
    cluster
}

/// Corrupts the header of the log frame whose only data is `data`.
fn corrupt_frame_header(disk: &MemoryDisk, data: &[u8]) {
    let find_frame = |name: &'static str| {
        let file = disk.open_root().open_file(name, OpenMode::Existing).unwrap();
        let mut contents = Buffer::new_zeroed(file.get_length().unwrap() as usize);
        file.read_at(&mut contents, 0).unwrap();
        Some((name, (contents.chunks(BLOCK_SIZE).position(|block| block == data)? - 1) * BLOCK_SIZE))
    };
    let (name, offset) = ["journal-0", "journal-1"].into_iter().find_map(find_frame).unwrap();
    (30..38).for_each(|index| disk.corrupt_bit(name, offset as u64 + index, 0));
}

#[track_caller]
fn assert_blocks(cluster: &mut Cluster, lost_block: Option<u64>) {
    assert_only_blocks_are_lost(cluster, lost_block.as_slice());
}

#[track_caller]
fn assert_only_blocks_are_lost(cluster: &mut Cluster, lost_blocks: &[u64]) {
    for node in 0..cluster.records[0].members.len() as u32 {
        cluster.move_target(node, None);
        for block in 0..4 {
            let expected =
                if lost_blocks.contains(&block) { vec![0; BLOCK_SIZE].into() } else { build_block(block) };
            let result = cluster.run_request(build_read(block..block + 1));
            assert!(result == Some(Ok(expected)), "node {node} has other data in block {block}");
        }
    }
}

#[test]
fn single_replica_waits_for_a_salvage_which_keeps_its_intact_writes() {
    for lost_block in 0..3 {
        let mut cluster = start_crashed_cluster(&[Some(lost_block)]);
        cluster.move_target(0, None);
        assert!(cluster.run_request(build_read(3..4)).is_none_or(|result| result.is_err()));
        cluster.salvage_volume(0);
        assert_blocks(&mut cluster, Some(lost_block));
    }
}

#[test]
fn salvage_merges_replicas_that_have_lost_different_frames() {
    let mut cluster = start_crashed_cluster(&[Some(1), Some(2)]);
    cluster.salvage_volume(0);
    assert_blocks(&mut cluster, None);
}

#[test]
fn salvage_keeps_the_intact_writes_around_a_lost_epoch_start_and_between_two_lost_frames() {
    let cases: [(&[u64], u64); 5] =
        [(&[1], 1), (&[1, 2], 2), (&[0, 2], u64::MAX), (&[0, 2], 0), (&[0, 2], 2)];
    for (lost_blocks, epoch_start_block) in cases {
        let mut cluster =
            start_cluster_with_logs(&[CrashedLog { epoch_start_block, ..CrashedLog::new(lost_blocks) }]);
        cluster.salvage_volume(0);
        assert_only_blocks_are_lost(&mut cluster, lost_blocks);
    }
}

#[test]
fn salvage_takes_a_write_before_a_lost_epoch_start_from_a_member_that_lacks_that_epoch() {
    let damaged_log = CrashedLog { epoch_start_block: 2, ..CrashedLog::new(&[1, 2]) };
    let mut cluster =
        start_cluster_with_logs(&[damaged_log, CrashedLog { block_count: 2, ..CrashedLog::new(&[]) }]);
    cluster.salvage_volume(0);
    assert_blocks(&mut cluster, Some(2));
}

#[test]
fn replica_is_sent_the_writes_around_its_lost_epoch_start_again() {
    for target in 0..2 {
        let intact_log = CrashedLog { epoch_start_block: 2, ..CrashedLog::new(&[]) };
        let damaged_log = CrashedLog { lost_blocks: &[1, 2], ..intact_log };
        let mut cluster = start_cluster_with_logs(&[intact_log, damaged_log, intact_log]);
        cluster.move_target(target, None);
        cluster.write_back();
        assert_blocks(&mut cluster, None);
    }
}

#[test]
fn replica_is_sent_the_write_of_its_lost_frame_again() {
    for target in 0..2 {
        let mut cluster = start_crashed_cluster(&[None, Some(1), None]);
        cluster.move_target(target, None);
        cluster.write_back();
        assert_blocks(&mut cluster, None);
    }
}

#[test]
fn replica_copies_the_write_of_its_lost_frame_after_the_others_have_committed_it() {
    let mut cluster = start_crashed_cluster(&[None, None, Some(1)]);
    cluster.records[0].members[2].role = Role::Stale;
    cluster.move_target(0, None);
    cluster.write_back();
    cluster.set_role(2, Role::Syncing);
    cluster.write_back();
    cluster.set_role(2, Role::InSync);
    assert_blocks(&mut cluster, None);
}

#[test]
fn replica_whose_creation_is_lost_is_deleted_by_the_order_for_its_volume() {
    let disk = MemoryDisk::new(1);
    let (mut store, replica, volume) = (open_store(&disk), ReplicaId(9), VolumeId(7));
    store.create_replica(replica, volume);
    store.run_requests();
    for block in 0..2 {
        let position = Position { epoch: Epoch(1), sequence: SequenceNumber(block + 1) };
        let entry =
            Entry { position, operation: Operation::Write { first_block: block, data: build_block(block) } };
        store.submit_record(replica, Record::Append { entry, committed: position.sequence });
        store.run_requests();
    }
    drop(store);
    // The second frame creates the replica.
    (30..38).for_each(|index| disk.corrupt_bit("journal-0", BLOCK_SIZE as u64 + index, 0));
    let mut replicator = start_replicator(0, build_config(), open_store(&disk));
    assert_eq!(replicator.get_store().get_state(replica).map(|state| state.volume), Some(UNKNOWN_VOLUME));
    let update = Update { deletions: vec![DeletionOrder { volume, replica }], ..Default::default() };
    replicator.handle_update(Timestamp::ZERO, &update);
    assert!(replicator.get_store().get_state(replica).is_none());
}
