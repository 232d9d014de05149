//! `Replicator::read_snapshot`, and the snapshots that a target deletes for their space.

use uuid::Uuid;
use voldrain_storage::{ExtentContent, SnapshotRead, SnapshotReadError};

use super::*;

/// The first byte of each selected block. It is 0 for zeros and `OMITTED` for data that was not read.
type Blocks = Vec<(u64, u8)>;

const OMITTED: u8 = u8::MAX;

fn build_read(number: u128) -> SnapshotRead {
    let snapshot = Uuid::from_u128(number);
    SnapshotRead {
        snapshot,
        blocks: 0..1 << 18,
        base: Position::default(),
        max_bytes: 8192,
        omits_data: false,
    }
}

impl Cluster {
    fn write_value(&mut self, blocks: std::ops::Range<u64>, value: u8) {
        let (offset_bytes, length_bytes) = (blocks.start * 4096, (blocks.end - blocks.start) * 4096);
        let operation = match value {
            0 => HostOperation::Zero { offset_bytes, length_bytes },
            _ => HostOperation::Write { offset_bytes, data: vec![value; length_bytes as usize].into() },
        };
        self.run_request(operation).unwrap().unwrap();
    }

    fn change_snapshots(&mut self, change: SnapshotChange) {
        let node = self.records[0].target_node.0 as usize;
        self.replicators[node].change_snapshots(self.now, 0, VolumeId(0), change);
        self.run_for(10 * MILLISECOND);
    }

    fn list_snapshots(&self) -> Vec<Snapshot> {
        let status = self.target_statuses.iter().rfind(|status| status.volume == VolumeId(0)).unwrap();
        status.snapshots.as_ref().unwrap().snapshots.iter().map(|status| status.snapshot.clone()).collect()
    }

    fn create_snapshot(&mut self, number: u128) -> Position {
        self.create_snapshot_of_kind(number, SnapshotKind::Manual)
    }

    fn create_snapshot_of_kind(&mut self, number: u128, kind: SnapshotKind) -> Position {
        let (uuid, name) = (Uuid::from_u128(number), number.to_string());
        self.change_snapshots(SnapshotChange::Create { uuid, name, created_at_ms: 0, kind });
        self.list_snapshots().last().unwrap().get_position()
    }

    fn read_snapshot(&mut self, node: usize, mut read: SnapshotRead) -> Result<Blocks, SnapshotReadError> {
        let mut blocks = Vec::new();
        while !read.blocks.is_empty() {
            self.replicators[node].read_snapshot(self.now, 0, VolumeId(0), read.clone());
            let result = (0..60_000).find_map(|_| {
                self.run_for(MILLISECOND);
                self.snapshot_reads.pop()
            });
            let data = result.expect("every read is answered")?;
            read.blocks.start = data.next_block;
            for extent in data.extents {
                blocks.extend(extent.blocks.clone().map(|block| match &extent.content {
                    ExtentContent::Data(data) => (block, data[(block - extent.blocks.start) as usize * 4096]),
                    ExtentContent::Zeros => (block, 0),
                    ExtentContent::Omitted => (block, OMITTED),
                    content => panic!("block {block} is {content:?}"),
                }));
            }
        }
        Ok(blocks)
    }

    fn corrupt_latest_version(&mut self, node: usize, block: u64) {
        self.run_for(2000 * MILLISECOND);
        self.replicators[node].get_store_mut().request_checkpoint();
        self.run_for(MILLISECOND);
        let store = self.replicators[node].get_store();
        let location = store.locate_block(self.records[0].members[node].replica, block).unwrap().data;
        (0..8)
            .for_each(|index| self.disks[node].corrupt_bit(&location.file_name, location.offset + index, 0));
    }
}

#[test]
fn read_returns_the_allocated_blocks_or_those_that_changed_after_a_deleted_snapshot() {
    let mut cluster = Cluster::start();
    cluster.write_value(0..3, 1);
    let base = cluster.create_snapshot(1);
    cluster.write_value(1..2, 0);
    cluster.write_value(100_000..100_001, 2);
    cluster.create_snapshot(2);
    cluster.write_value(0..8, 3);
    assert_eq!(cluster.read_snapshot(0, build_read(1)), Ok(vec![(0, 1), (1, 1), (2, 1)]));
    cluster.change_snapshots(SnapshotChange::Delete { name: "1".into() });
    assert_eq!(cluster.read_snapshot(0, build_read(1)), Err(SnapshotReadError::NotFound));
    assert_eq!(cluster.read_snapshot(0, build_read(2)), Ok(vec![(0, 1), (1, 0), (2, 1), (100_000, 2)]));
    let changes = SnapshotRead { base, ..build_read(2) };
    assert_eq!(cluster.read_snapshot(0, changes.clone()), Ok(vec![(1, 0), (100_000, 2)]));
    let ranges = SnapshotRead { omits_data: true, ..changes };
    assert_eq!(cluster.read_snapshot(0, ranges), Ok(vec![(1, 0), (100_000, OMITTED)]));
}

#[test]
fn base_that_does_not_precede_the_snapshot_is_refused() {
    let mut cluster = Cluster::start();
    let first = cluster.create_snapshot(1);
    cluster.move_target(1, Some(NodeId(0)));
    cluster.write_value(0..1, 1);
    let second = cluster.create_snapshot(2);
    assert_eq!(cluster.read_snapshot(1, SnapshotRead { base: first, ..build_read(2) }), Ok(vec![(0, 1)]));
    let abandoned = Position { sequence: first.sequence.next(), ..first };
    for (number, base) in [(1, second), (2, abandoned)] {
        let result = cluster.read_snapshot(1, SnapshotRead { base, ..build_read(number) });
        assert_eq!(result, Err(SnapshotReadError::UnknownBase));
    }
}

#[test]
fn corrupt_block_comes_from_another_replica_and_is_an_error_if_none_has_it() {
    let mut cluster = Cluster::start();
    cluster.write_value(0..3, 1);
    cluster.create_snapshot(1);
    cluster.corrupt_latest_version(0, 1);
    assert_eq!(cluster.read_snapshot(0, build_read(1)), Ok(vec![(0, 1), (1, 1), (2, 1)]));
    (0..3).for_each(|node| cluster.corrupt_latest_version(node, 2));
    assert_eq!(cluster.read_snapshot(0, build_read(1)), Err(SnapshotReadError::Corrupt { block: 2 }));
}

#[test]
fn replica_that_lists_a_snapshot_and_lacks_its_blocks_reads_them_from_another() {
    let mut cluster = Cluster::start();
    cluster.records[0].members[2].role = Role::Stale;
    cluster.records[0].membership_version = MembershipVersion(2);
    cluster.send_records();
    cluster.write_value(0..2, 1);
    cluster.create_snapshot(1);
    cluster.write_value(0..2, 2);
    cluster.refusing_indexes = vec![0, 1];
    cluster.records[0].members[2].role = Role::Syncing;
    cluster.records[0].membership_version = MembershipVersion(3);
    cluster.send_records();
    cluster.run_for(100 * MILLISECOND);
    let state = cluster.replicators[2].get_store().get_state(ReplicaId(2)).unwrap();
    assert!(state.snapshots.len() == 1 && !state.gaps.is_empty());
    assert_eq!(cluster.read_snapshot(2, build_read(1)), Err(SnapshotReadError::Unavailable));
    cluster.refusing_indexes.clear();
    assert_eq!(cluster.read_snapshot(2, build_read(1)), Ok(vec![(0, 1), (1, 1)]));
}

#[test]
fn oldest_scheduled_snapshots_expire_beyond_the_snapshot_space_unless_they_are_pinned() {
    let mut cluster = Cluster::start();
    cluster.records[0].snapshot_use.space_bytes = Some(5 << 19);
    cluster.records[0].snapshot_use.pinned_snapshots = vec![Uuid::from_u128(3)];
    cluster.send_records();
    cluster.write_value(0..256, 9);
    for number in 1..=5 {
        cluster.create_snapshot_of_kind(
            number,
            if number == 1 { SnapshotKind::Manual } else { SnapshotKind::Scheduled },
        );
        cluster.write_value(0..256, number as u8);
    }
    cluster.replicators[0].get_store_mut().request_checkpoint();
    cluster.run_for(5000 * MILLISECOND);
    let names = Vec::from_iter(cluster.list_snapshots().into_iter().map(|snapshot| snapshot.name));
    assert_eq!(names, ["1", "3", "4", "5"]);
}

#[test]
fn snapshot_of_a_backup_gives_way_to_a_write_on_a_full_disk() {
    let mut cluster = Cluster::start();
    (0..64).for_each(|index| cluster.write_value(index * 256..(index + 1) * 256, 1));
    cluster.create_snapshot_of_kind(1, SnapshotKind::Temporary);
    cluster.disks[1].set_full(true);
    for index in 0..64 {
        let write = HostOperation::Write { offset_bytes: index << 20, data: vec![2; 1 << 20].into() };
        assert!(
            (0..20).any(|_| matches!(cluster.run_request(write.clone()), Some(Ok(_)))),
            "write {index} waits"
        );
    }
    assert_eq!(cluster.list_snapshots(), []);
}
