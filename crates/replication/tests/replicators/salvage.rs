//! A salvage does not replace a block whose map page is corrupt by an earlier write.

use voldrain_disk_io::{AccessKind, Fault};
use voldrain_engine::FileLocation;
use voldrain_storage::{Extent, ExtentContent, Gap};

use super::corrupt_blocks::{build_data, build_read};
use super::*;

impl Cluster {
    pub(super) fn start_salvage(&mut self, node: u32) {
        self.records[0].lifecycle = Lifecycle::Salvaging {
            uncompared_replicas: Vec::new(),
            abandoned_members: Vec::new(),
            has_unfenced_target: false,
            accepts_unproven_replicas: false,
        };
        self.move_target(node, None);
    }

    /// Runs a salvage of volume 0 on `node`, until all members are complete.
    pub(super) fn salvage_volume(&mut self, node: u32) {
        self.start_salvage(node);
        self.finish_salvage();
    }

    pub(super) fn finish_salvage(&mut self) {
        self.run_for(20_000 * MILLISECOND);
        for member in &self.records[0].members {
            let state = self.replicators[member.node.0 as usize].get_store().get_state(member.replica);
            assert!(state.unwrap().is_complete(), "the salvage has not ended on node {}", member.node);
        }
        self.records[0].lifecycle = Lifecycle::Active;
        self.records[0].members.iter_mut().for_each(|member| member.role = Role::InSync);
        self.send_records();
    }
}

/// Salvages nodes 1 and 2 on `target`, after node 1 has lost the leaf of block 0. If `is_peer_stale`, node 2 has only an
/// earlier write of that block.
fn salvage_with_corrupt_leaf(target: u32, is_peer_stale: bool) -> Cluster {
    let mut cluster = Cluster::start();
    cluster.store_blocks(0..2);
    cluster.store_blocks(256..257);
    if is_peer_stale {
        cluster.set_role(2, Role::Stale);
    }
    let write = HostOperation::Write { offset_bytes: 0, data: vec![8; BLOCK_SIZE].into() };
    assert_eq!(cluster.run_request(write), Some(Ok(Bytes::new())));
    cluster.write_back();
    cluster.corrupt_location(1, cluster.locate_block(1, 0).leaf);
    cluster.records[0].members.remove(0);
    cluster.records[0].members[1].role = Role::InSync;
    cluster.salvage_volume(target);
    assert!(cluster.run_request(build_read(256..257)) == Some(Ok(build_data(256..257))));
    cluster
}

#[test]
fn block_fails_if_the_leaf_of_its_last_copy_is_corrupt_on_the_target() {
    let result = salvage_with_corrupt_leaf(1, true).run_request(READ);
    assert!(result == Some(Err(HostError::UnrecoverableRead)), "the read returned an earlier write");
}

#[test]
fn block_fails_if_the_leaf_of_its_last_copy_is_corrupt_on_a_source() {
    let result = salvage_with_corrupt_leaf(2, true).run_request(READ);
    assert!(result == Some(Err(HostError::UnrecoverableRead)), "the read returned an earlier write");
}

/// Returns a volume of nodes 1 and 2, in which only node 1 has the latest write of block 0. Node 2 has an earlier
/// write of each block of that leaf.
fn create_last_copy() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.store_blocks(0..257);
    cluster.set_role(2, Role::Stale);
    let write = HostOperation::Write { offset_bytes: 0, data: vec![8; BLOCK_SIZE].into() };
    assert_eq!(cluster.run_request(write), Some(Ok(Bytes::new())));
    cluster.write_back();
    cluster.records[0].members.remove(0);
    cluster.records[0].members[1].role = Role::InSync;
    cluster
}

impl Cluster {
    /// Gives the replica on `node` the gaps of a log that has continued `skipped_count` numbers after node 1.
    fn skip_entries(&mut self, node: usize, skipped_count: u64) {
        let state = self.replicators[1].get_store().get_state(ReplicaId(1)).unwrap();
        let end = if state.gaps.is_empty() {
            state.committed.sequence.0 + skipped_count
        } else {
            state.gap_end.sequence.0
        };
        let (to, lineage) =
            (Position { sequence: SequenceNumber(end), ..state.committed }, state.lineage.clone());
        let store = self.replicators[node].get_store_mut();
        store.submit_record(
            ReplicaId(node as u64),
            Record::Skip {
                to,
                delta_start: None,
                lineage,
                snapshots: Vec::new(),
                fill_progress: Default::default(),
            },
        );
    }

    fn set_bad_data_sectors(&self, node: usize, blocks: &[u64]) {
        let locations = Vec::from_iter(blocks.iter().map(|block| self.locate_block(node, *block).data));
        self.disks[node].set_fault_rule(move |access| {
            let is_bad = |location: &FileLocation| {
                access.path == location.file_name && access.range.contains(&location.offset)
            };
            (access.kind == AccessKind::Read && locations.iter().any(is_bad)).then_some(Fault::Fail)
        });
    }

    fn check_lost_block(&mut self) {
        let result = self.run_request(READ);
        assert!(result == Some(Err(HostError::UnrecoverableRead)), "the read returned an earlier write");
        assert!(self.run_request(build_read(256..257)) == Some(Ok(build_data(256..257))));
        assert!(self.run_request(build_write(BLOCK_SIZE)) == Some(Ok(Bytes::new())));
        assert!(self.run_request(READ) == Some(Ok(vec![1; BLOCK_SIZE].into())));
    }
}

#[test]
fn block_fails_if_the_leaf_of_its_last_copy_is_corrupt_on_a_member_with_gaps() {
    for target in [1, 2] {
        let mut cluster = create_last_copy();
        cluster.corrupt_location(1, cluster.locate_block(1, 0).leaf);
        cluster.skip_entries(1, 5);
        cluster.salvage_volume(target);
        cluster.check_lost_block();
    }
}

#[test]
fn block_fails_if_the_leaf_of_its_last_copy_is_corrupt_after_an_interrupted_salvage() {
    for target in [1, 2] {
        let mut cluster = create_last_copy();
        cluster.corrupt_location(1, cluster.locate_block(1, 0).leaf);
        (1..3).for_each(|node| cluster.skip_entries(node, voldrain_storage::SEQUENCE_JUMP));
        cluster.salvage_volume(target);
        cluster.check_lost_block();
    }
}

#[test]
fn block_fails_if_the_leaf_of_its_last_copy_stays_unreadable_on_a_source() {
    let mut cluster = create_last_copy();
    let leaf = cluster.locate_block(1, 0).leaf;
    cluster.disks[1].set_bad_sector(&leaf.file_name, leaf.offset);
    cluster.salvage_volume(2);
    cluster.check_lost_block();
}

#[test]
fn delta_without_a_recorded_start_covers_no_block_of_a_corrupt_leaf() {
    let mut cluster = create_last_copy();
    cluster.corrupt_location(1, cluster.locate_block(1, 0).leaf);
    let state = cluster.replicators[1].get_store().get_state(ReplicaId(1)).unwrap().clone();
    let (mut store, replica, to) = (open_store(&MemoryDisk::new(1)), ReplicaId(0), state.committed);
    store.create_replica(replica, VolumeId(0));
    store.submit_record(
        replica,
        Record::Skip {
            to,
            delta_start: Some(to),
            lineage: state.lineage,
            snapshots: Vec::new(),
            fill_progress: Default::default(),
        },
    );
    cluster.replicators[0] = start_replicator(0, build_config(), store);
    let delta =
        Member { role: Role::Syncing, kind: MemberKind::Delta { start: None }, ..build_record(0).members[0] };
    cluster.records[0].members.push(delta);
    cluster.start_salvage(2);
    cluster.run_for(100 * MILLISECOND);
    cluster.records[0].members.pop();
    cluster.records[0].membership_version = cluster.records[0].membership_version.next();
    cluster.send_records();
    cluster.finish_salvage();
    cluster.check_lost_block();
}

#[test]
fn salvage_waits_once_for_all_unreadable_data_blocks_of_a_source() {
    let mut cluster = Cluster::start();
    cluster.store_blocks(0..8 * 256);
    cluster.set_bad_data_sectors(2, &[0, 512, 1024, 1536]);
    cluster.records[0].members.remove(0);
    cluster.salvage_volume(1);
    assert!(cluster.run_request(build_read(0..256)) == Some(Ok(build_data(0..256))));
}

#[test]
fn member_with_all_writes_supplies_the_blocks_of_a_corrupt_leaf_after_an_interrupted_salvage() {
    for target in [1, 2] {
        let mut cluster = Cluster::start();
        cluster.store_blocks(0..257);
        cluster.corrupt_location(1, cluster.locate_block(1, 0).leaf);
        cluster.records[0].members.remove(0);
        for node in 1..3 {
            cluster.skip_entries(node, voldrain_storage::SEQUENCE_JUMP);
            let store = cluster.replicators[node].get_store_mut();
            store.request_checkpoint();
            store.run_requests();
        }
        (1..3).for_each(|node| cluster.restart_node(node, cluster.disks[node].clone_disk()));
        cluster.salvage_volume(target);
        assert!(
            cluster.run_request(build_read(0..256)) == Some(Ok(build_data(0..256))),
            "the intact blocks are lost"
        );
    }
}

#[test]
fn salvage_waits_for_a_read_error_right_after_it_has_given_up_a_block() {
    let mut cluster = Cluster::start();
    cluster.set_role(2, Role::Stale);
    cluster.store_blocks(0..2 * 256);
    cluster.set_bad_data_sectors(1, &[0, 256]);
    cluster.records[0].members.remove(0);
    cluster.records[0].members[1].role = Role::InSync;
    cluster.start_salvage(2);
    cluster.run_for(14_000 * MILLISECOND);
    cluster.set_bad_data_sectors(1, &[0]);
    cluster.run_for(2000 * MILLISECOND);
    let copied_bytes = cluster.replicators[2].get_statistics().catch_up_bytes;
    assert_eq!(copied_bytes, 511 * BLOCK_SIZE as u64, "the salvage has copied block 256 as corrupt");
}

#[test]
fn salvage_waits_for_each_unreadable_data_block_of_a_last_copy() {
    let mut cluster = Cluster::start();
    cluster.set_role(2, Role::Stale);
    cluster.store_blocks(0..3 * 256);
    let locations = [0, 512].map(|block| cluster.locate_block(1, block).data);
    cluster.records[0].members.remove(0);
    cluster.records[0].members[1].role = Role::InSync;
    cluster.disks[1].set_bad_sector(&locations[0].file_name, locations[0].offset);
    cluster.start_salvage(2);
    cluster.run_for(8000 * MILLISECOND);
    cluster.disks[1].set_bad_sector(&locations[1].file_name, locations[1].offset);
    cluster.run_for(6000 * MILLISECOND);
    cluster.disks[1].clear_fault_rule();
    cluster.run_for(2000 * MILLISECOND);
    let statistics = cluster.replicators[2].get_statistics();
    assert_eq!(statistics.repaired_block_count, 0, "the salvage has copied the block as corrupt");
    assert!(statistics.catch_up_bytes >= 3 << 20, "the salvage has copied the block as corrupt");
}

#[test]
fn salvage_on_a_node_with_an_unreadable_leaf_changes_no_block_so_that_another_node_can_take_over() {
    let mut cluster = create_last_copy();
    let leaf = cluster.locate_block(1, 0).leaf;
    cluster.disks[1].set_bad_sector(&leaf.file_name, leaf.offset);
    cluster.start_salvage(1);
    cluster.run_for(15_000 * MILLISECOND);
    assert_eq!(cluster.replicators[1].get_statistics().catch_up_bytes, 0, "writeback will fail the replica");
    cluster.salvage_volume(2);
    cluster.check_lost_block();
}

impl Cluster {
    /// Adds two uncommitted writes of 64 blocks to the log of `node`, and restarts it. If `is_damaged`, block 0 is corrupt.
    fn restart_with_tail(&mut self, node: usize, is_damaged: bool) {
        let (store, replica) = (self.replicators[node].get_store_mut(), ReplicaId(node as u64));
        let committed = store.get_state(replica).unwrap().get_last_position();
        for index in 0..2 {
            let operation =
                Operation::Write { first_block: index * 64, data: vec![0xa6; 64 * BLOCK_SIZE].into() };
            let position =
                Position { sequence: SequenceNumber(committed.sequence.0 + index + 1), ..committed };
            store.submit_record(
                replica,
                Record::Append { entry: Entry { position, operation }, committed: committed.sequence },
            );
            store.run_requests();
        }
        let disk = self.disks[node].clone_disk();
        let container = disk.open_root().read_file("container-0").unwrap();
        let index = container.chunks(BLOCK_SIZE).position(|block| block == [0xa6; BLOCK_SIZE]).unwrap();
        if is_damaged {
            disk.corrupt_bit("container-0", (index * BLOCK_SIZE) as u64, 0);
        }
        // The second start finds the tail in a checkpoint.
        let mut store = open_store(&disk);
        store.request_checkpoint();
        store.run_requests();
        drop(store);
        self.restart_node(node, disk);
    }

    /// Requires the store of `node` to have every block that `restart_with_tail` has written.
    fn check_tail_blocks(&mut self, node: usize) {
        let store = self.replicators[node].get_store_mut();
        store.start_read(0, ReplicaId(node as u64), 0..128);
        store.run_requests();
        let result = Ok(vec![0xa6; 128 * BLOCK_SIZE].into());
        let expected = voldrain_storage::StoreEvent::ReadFinished { tag: 0, result, weak_blocks: Vec::new() };
        assert!(
            std::iter::from_fn(|| store.poll_event()).any(|event| event == expected),
            "node {node} lacks a block"
        );
    }
}

#[test]
fn salvage_keeps_the_intact_blocks_of_a_tail_entry_with_a_corrupt_block() {
    for target in [1, 2] {
        let mut cluster = create_last_copy();
        cluster.restart_with_tail(1, true);
        cluster.salvage_volume(target);
        let result = cluster.run_request(build_read(1..128));
        assert!(
            result == Some(Ok(vec![0xa6; 127 * BLOCK_SIZE].into())),
            "the read returned an earlier write"
        );
        cluster.check_lost_block();
    }
}

#[test]
fn damaged_tail_is_replaced_by_the_intact_one_of_another_member() {
    for (is_salvage, target) in [(false, 1), (false, 2), (true, 1), (true, 2)] {
        let mut cluster = Cluster::start();
        cluster.store_blocks(0..128);
        cluster.records[0].members.remove(0);
        (1..3).for_each(|node| cluster.restart_with_tail(node, node == 1));
        match is_salvage {
            true => cluster.salvage_volume(target),
            false => cluster.move_target(target, None),
        }
        cluster.write_back();
        (1..3).for_each(|node| cluster.check_tail_blocks(node));
    }
}

#[test]
fn restore_keeps_the_intact_blocks_of_a_damaged_tail_that_precedes_its_delta() {
    let mut cluster = Cluster::start();
    cluster.store_blocks(0..257);
    cluster.restart_with_tail(1, true);
    let state = cluster.replicators[1].get_store().get_state(ReplicaId(1)).unwrap();
    let (to, lineage) = (state.get_last_position(), state.lineage.clone());
    for node in [0, 2] {
        let (mut store, replica) = (open_store(&MemoryDisk::new(1)), ReplicaId(node as u64));
        store.create_replica(replica, VolumeId(0));
        store.submit_record(
            replica,
            Record::Skip {
                to,
                delta_start: Some(to),
                lineage: lineage.clone(),
                snapshots: Vec::new(),
                fill_progress: Default::default(),
            },
        );
        cluster.replicators[node] = start_replicator(node as u32, build_config(), store);
        let member = &mut cluster.records[0].members[node];
        (member.role, member.kind) = (Role::Delta, MemberKind::Delta { start: Some(to) });
    }
    cluster.records[0].members[1].role = Role::Syncing;
    cluster.move_target(1, None);
    cluster.run_for(3000 * MILLISECOND);
    if !cluster.replicators[1].get_store().get_state(ReplicaId(1)).unwrap().is_complete() {
        cluster.start_salvage(1);
        cluster.run_for(3000 * MILLISECOND);
        cluster.records[0].lifecycle = Lifecycle::Active;
    }
    cluster.set_role(1, Role::InSync);
    let result = cluster.run_request(build_read(1..128));
    assert!(result == Some(Ok(vec![0xa6; 127 * BLOCK_SIZE].into())), "the read returned an earlier write");
    assert_eq!(cluster.run_request(READ), Some(Err(HostError::UnrecoverableRead)));
}

#[test]
fn catch_up_repairs_the_corrupt_block_of_a_damaged_tail_without_a_read() {
    let mut cluster = Cluster::start();
    cluster.store_blocks(0..128);
    cluster.set_role(1, Role::Stale);
    (0..3).for_each(|node| cluster.restart_with_tail(node, node == 1));
    cluster.move_target(2, None);
    cluster.store_blocks(256..257);
    cluster.set_role(1, Role::Syncing);
    cluster.write_back();
    assert!(!cluster.get_replica_status(1).has_lost_blocks);
    cluster.check_tail_blocks(1);
}

/// Salvages on node 2, while node 1 cannot read the leaf of `block`. Requires node 1 to outlast its writeback.
fn check_salvage_beside_unreadable_leaf(mut cluster: Cluster, block: u64) {
    let leaf = cluster.locate_block(1, block).leaf;
    cluster.disks[1].set_bad_sector(&leaf.file_name, leaf.offset);
    cluster.salvage_volume(2);
    for _ in 0..400 {
        cluster.replicators[1].get_store_mut().set_time(cluster.now);
        cluster.run_for(100 * MILLISECOND);
    }
    let has_failed = cluster.get_replica_status(1).is_failed();
    assert!(!has_failed, "the replica fails on a page that its volume has given up");
}

/// Grows the volume by `added_block_count`, and checks a salvage beside the last leaf, which lacks the last write.
fn check_salvage_beside_unreadable_last_leaf(added_block_count: u64) {
    let mut cluster = Cluster::start();
    let first_block = cluster.records[0].size_bytes / BLOCK_SIZE as u64;
    cluster.records[0].size_bytes += added_block_count * BLOCK_SIZE as u64;
    cluster.set_role(2, Role::Stale);
    cluster.store_blocks(first_block..first_block + 2);
    cluster.store_blocks(0..1);
    cluster.records[0].members.remove(0);
    cluster.records[0].members[1].role = Role::InSync;
    check_salvage_beside_unreadable_leaf(cluster, first_block);
}

#[test]
fn replica_with_an_unreadable_leaf_stays_usable_after_a_salvage() {
    check_salvage_beside_unreadable_last_leaf(256);
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "the replica fails on a page that its volume has given up")]
fn replica_whose_unreadable_leaf_exceeds_the_volume_stays_usable_after_a_salvage() {
    check_salvage_beside_unreadable_last_leaf(160);
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "the replica fails on a page that its volume has given up")]
fn replica_whose_last_write_is_in_its_unreadable_leaf_stays_usable_after_a_salvage() {
    check_salvage_beside_unreadable_leaf(create_last_copy(), 0);
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "the salvage has not ended")]
fn salvage_ends_if_each_member_has_another_unreadable_leaf() {
    let mut cluster = Cluster::start();
    cluster.store_blocks(0..257);
    for (node, block) in [(1, 0), (2, 256)] {
        let leaf = cluster.locate_block(node, block).leaf;
        cluster.disks[node].set_bad_sector(&leaf.file_name, leaf.offset);
    }
    cluster.records[0].members.remove(0);
    cluster.start_salvage(1);
    cluster.run_for(10_000 * MILLISECOND);
    cluster.finish_salvage();
}

#[test]
fn complete_member_supplies_the_blocks_of_a_corrupt_leaf_on_a_member_with_gaps() {
    for target in [1, 2] {
        let mut cluster = create_last_copy();
        cluster.corrupt_location(2, cluster.locate_block(2, 0).leaf);
        cluster.skip_entries(2, 0);
        cluster.salvage_volume(target);
        assert!(
            cluster.run_request(READ) == Some(Ok(vec![8; BLOCK_SIZE].into())),
            "node {target} lacks the block"
        );
    }
}

#[test]
fn member_with_all_writes_supplies_the_blocks_of_a_corrupt_leaf() {
    for target in [1, 2] {
        let result = salvage_with_corrupt_leaf(target, false).run_request(READ);
        assert!(result == Some(Ok(vec![8; BLOCK_SIZE].into())), "node {target} lacks the block");
    }
}

#[test]
fn heartbeat_that_renews_no_lease_keeps_the_links_to_the_voters() {
    let mut replicator = start_replicator(0, build_config(), open_store(&MemoryDisk::new(1)));
    let (voter, mut record) = (build_peer(NODE_COUNT), build_record(0));
    record.members[2].role = Role::Stale;
    let assignments = vec![Assignment { record: record.into(), should_prepare: false }];
    let update = Update { peers: vec![voter.clone().into()], assignments, ..Update::default() };
    replicator.handle_update(Timestamp::ZERO, &update);
    let mut connection_count = 0;
    for now in (0..60).map(|step| Duration::from_millis(100) * step) {
        replicator.renew_lease(now, Some(Timestamp::ZERO));
        replicator.process(now);
        while let Some(output) = replicator.poll_output() {
            assert!(!matches!(output, Output::Disconnect(key) if key.node == voter.id), "the link is closed");
            connection_count += usize::from(matches!(output, Output::Connect(key) if key.node == voter.id));
        }
    }
    assert_eq!(connection_count, 1);
}

#[test]
fn salvage_waits_for_a_leaf_that_is_unreadable_for_a_while() {
    for target in [1, 2] {
        let mut cluster = Cluster::start();
        cluster.set_role(2, Role::Stale);
        cluster.store_blocks(0..2);
        cluster.store_blocks(256..257);
        let leaf = cluster.locate_block(1, 0).leaf;
        cluster.disks[1].set_bad_sector(&leaf.file_name, leaf.offset);
        cluster.records[0].members.remove(0);
        cluster.records[0].members[1].role = Role::InSync;
        cluster.start_salvage(target);
        cluster.run_for(3000 * MILLISECOND);
        cluster.disks[1].clear_fault_rule();
        cluster.finish_salvage();
        assert!(
            cluster.run_request(build_read(0..2)) == Some(Ok(build_data(0..2))),
            "node {target} lacks the blocks"
        );
    }
}

#[test]
fn two_members_copy_hundreds_of_lost_blocks_in_one_pass() {
    let mut cluster = Cluster::start();
    cluster.records[0].min_copies = 1;
    (1..3).for_each(|node| cluster.set_role(node, Role::Stale));
    cluster.store_blocks(0..300);
    (0..256).for_each(|block| cluster.corrupt_block(0, block));
    cluster.salvage_volume(0);
    assert!(cluster.run_request(build_read(256..300)) == Some(Ok(build_data(256..300))));
    assert_eq!(cluster.run_request(READ), Some(Err(HostError::UnrecoverableRead)));
}

#[test]
fn two_members_that_have_copied_different_lost_blocks_do_not_wait_for_each_other() {
    let mut cluster = Cluster::start();
    cluster.records[0].min_copies = 1;
    (1..3).for_each(|node| cluster.set_role(node, Role::Stale));
    cluster.store_blocks(0..2);
    (0..2).for_each(|block| cluster.corrupt_block(0, block));
    let state = cluster.replicators[0].get_store().get_state(ReplicaId(0)).unwrap().clone();
    let (to, stamp) = (state.committed, state.committed.sequence);
    for node in 1..3 {
        let (mut store, replica) = (open_store(&cluster.disks[node as usize].clone_disk()), ReplicaId(node));
        store.submit_record(
            replica,
            Record::Skip {
                to,
                delta_start: None,
                lineage: state.lineage.clone(),
                snapshots: Vec::new(),
                fill_progress: Default::default(),
            },
        );
        let extents = vec![Extent { blocks: node - 1..node, stamp, content: ExtentContent::Corrupt }];
        let progress = Some(Gap { blocks: node - 1..node, after: stamp });
        store.submit_record(replica, Record::Install { extents, progress, source: None });
        cluster.replicators[node as usize] = start_replicator(node as u32, build_config(), store);
        cluster.records[0].members[node as usize].role = Role::Syncing;
    }
    cluster.move_target(0, None);
    cluster.run_for(5000 * MILLISECOND);
    let conditions = [1, 2].map(|node| cluster.get_replica_status(node).condition);
    assert_eq!(conditions, [ReplicaCondition::Trusted; 2]);
}

#[test]
fn comparison_of_a_delta_of_release_0_2_0_reads_no_earlier_block() {
    let mut cluster = Cluster::start();
    cluster.store_blocks(0..1024);
    cluster.set_role(2, Role::Stale);
    let state = cluster.replicators[2].get_store().get_state(ReplicaId(2)).unwrap();
    let (start, lineage) = (state.committed, state.lineage.clone());
    let disk = MemoryDisk::new(1);
    let (mut store, replica) = (open_store(&disk), ReplicaId(1));
    store.create_replica(replica, VolumeId(0));
    store.submit_record(
        replica,
        Record::Skip {
            to: start,
            delta_start: Some(start),
            lineage,
            snapshots: Vec::new(),
            fill_progress: Default::default(),
        },
    );
    let data = Bytes::from(vec![8; BLOCK_SIZE]);
    for first_block in [0, 1023] {
        let sequence = store.get_state(replica).unwrap().committed.sequence.next();
        let operation = Operation::Write { first_block, data: data.clone() };
        let entry = Entry { position: Position { sequence, ..start }, operation };
        store.submit_record(replica, Record::Append { entry, committed: sequence });
    }
    store.run_requests();
    drop(store);
    super::weak_checksums::weaken_logged_checksums(&disk, &data);
    cluster.replicators[1] = start_replicator(1, build_config(), open_store(&disk));
    cluster.records[0].members[1].kind = MemberKind::Delta { start: Some(start) };
    cluster.records[0].members.remove(0);
    cluster.write_back();
    let count_bytes = |cluster: &Cluster| cluster.replicators[2].get_store().get_activity().transferred_bytes;
    let previous_bytes = count_bytes(&cluster);
    cluster.salvage_volume(2);
    let transferred_bytes = count_bytes(&cluster) - previous_bytes;
    assert!(
        transferred_bytes < 256 * BLOCK_SIZE as u64,
        "the target has transferred {transferred_bytes} bytes"
    );
    assert!(cluster.run_request(build_read(1023..1024)) == Some(Ok(data)));
}
