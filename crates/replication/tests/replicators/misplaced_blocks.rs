//! A block with the CRC-32C of release 0.2.0 is not replaced by another block with the same CRC-32C.

use voldrain_disk_io::{Buffer, OpenMode};

use super::corrupt_blocks::build_read;
use super::weak_checksums::{build_checksummed_block, weaken_logged_checksums};
use super::*;

const BLOCK_COUNT: u64 = 200;

fn build_data(build_block: fn(u64) -> Bytes) -> Bytes {
    Bytes::from_iter((0..BLOCK_COUNT).flat_map(build_block))
}

/// Returns a block that ends with its own CRC-32C of another seed, as the extent blocks of ext4 do.
fn build_seeded_block(pattern: u64) -> Bytes {
    let mut block = build_checksummed_block(pattern).to_vec();
    block[BLOCK_SIZE - 1] ^= 0x55;
    block.into()
}

/// Returns a cluster whose first `replica_count` nodes have the blocks of `build_block` as 0.2.0 wrote them.
fn start_upgraded_cluster(replica_count: u8, build_block: fn(u64) -> Bytes) -> Cluster {
    start_upgraded_cluster_with_stale_members(replica_count, u32::MAX, build_block)
}

/// The nodes from `first_stale_node` on have missed the write of those blocks.
fn start_upgraded_cluster_with_stale_members(
    replica_count: u8,
    first_stale_node: u32,
    build_block: fn(u64) -> Bytes,
) -> Cluster {
    let (mut cluster, data) = (Cluster::start(), build_data(build_block));
    for (node, disk) in (0..first_stale_node).zip(&mut cluster.disks) {
        *disk = disk.clone_disk();
        let (mut store, replica) = (open_store(disk), ReplicaId(node.into()));
        let last = store.get_state(replica).unwrap().get_last_position();
        let position = Position { sequence: last.sequence.next(), ..last };
        let entry = Entry { position, operation: Operation::Write { first_block: 0, data: data.clone() } };
        store.submit_record(replica, Record::Append { entry, committed: position.sequence });
        store.run_requests();
        drop(store);
        weaken_logged_checksums(disk, &data);
        cluster.replicators[node as usize] = start_replicator(node, build_config(), open_store(disk));
    }
    let record = &mut cluster.records[0];
    record.members.truncate(replica_count.into());
    record.members.iter_mut().skip(first_stale_node as usize).for_each(|member| member.role = Role::Stale);
    (record.replica_count, record.min_copies) = (replica_count, replica_count.min(2));
    cluster.move_target(0, None);
    cluster.write_back();
    cluster
}

impl Cluster {
    /// Replaces the disk of node 2, and makes it the target.
    fn rebuild_node_2(&mut self) {
        self.replicators[2] = start_replicator(2, build_config(), open_store(&MemoryDisk::new(1)));
        self.records[0].members[2].role = Role::Syncing;
        self.move_target(0, None);
        self.write_back();
        self.set_role(2, Role::InSync);
        self.move_target(2, None);
    }

    fn overwrite_stored_block(&self, node: usize, block: u64, data: &[u8]) {
        let location = self.locate_block(node, block).data;
        let file = self.disks[node].open_root().open_file(&location.file_name, OpenMode::Existing).unwrap();
        file.write_durably_at(&[Buffer::copy_from(data).freeze()], location.offset).unwrap();
    }

    fn count_follower_reads(&self) -> u64 {
        let followers = (0..3).filter(|index| NodeId(*index as u32) != self.records[0].target_node);
        followers.map(|index| self.replicators[index].get_store().get_statistics().disk_read_count).sum()
    }

    pub(super) fn verify_volume(&mut self) -> VerifyReport {
        self.replicators[0].start_verify(self.now, 1, VolumeId(0), false);
        self.write_back();
        self.verify_reports.pop().unwrap().1
    }
}

#[test]
fn read_returns_the_block_on_which_two_replicas_agree() {
    for node in 0..3 {
        let mut cluster = start_upgraded_cluster(3, build_checksummed_block);
        cluster.overwrite_stored_block(node, 5, &build_checksummed_block(6));
        let result = cluster.run_request(build_read(0..BLOCK_COUNT));
        assert!(result == Some(Ok(build_data(build_checksummed_block))), "node {node} supplied its block");
    }
}

#[test]
fn read_fails_only_the_block_on_which_the_two_replicas_disagree() {
    for node in 0..2 {
        let mut cluster = start_upgraded_cluster(2, build_checksummed_block);
        cluster.overwrite_stored_block(node, 5, &build_checksummed_block(6));
        assert!(cluster.run_request(build_read(0..8)) == Some(Err(HostError::UnrecoverableRead)));
        assert!(cluster.run_request(build_read(6..7)) == Some(Ok(build_checksummed_block(6))));
    }
}

#[test]
fn only_intact_copy_with_a_weak_checksum_is_read() {
    for (replica_count, corrupt_nodes) in [(1, 0..0), (2, 0..1), (2, 1..2), (3, 0..2), (3, 1..3)] {
        let mut cluster = start_upgraded_cluster(replica_count, build_checksummed_block);
        corrupt_nodes.clone().for_each(|node| cluster.corrupt_block(node, 5));
        let result = cluster.run_request(build_read(0..BLOCK_COUNT));
        assert!(
            result == Some(Ok(build_data(build_checksummed_block))),
            "nodes {corrupt_nodes:?} are corrupt"
        );
    }
}

#[test]
fn block_that_was_read_without_a_second_vote_does_not_replace_intact_copies() {
    let mut cluster = start_upgraded_cluster(3, build_checksummed_block);
    cluster.records[0].min_copies = 1;
    (1..3).for_each(|node| cluster.set_role(node, Role::Stale));
    cluster.overwrite_stored_block(0, 5, &build_checksummed_block(6));
    assert!(cluster.run_request(build_read(5..6)).is_some());
    (1..3).for_each(|node| cluster.set_role(node, Role::InSync));
    cluster.verify_volume();
    for node in 1..3 {
        cluster.move_target(node, None);
        let result = cluster.run_request(build_read(5..6));
        assert!(result == Some(Ok(build_checksummed_block(5))), "node {node} has lost the block");
    }
}

#[test]
fn several_corrupt_blocks_are_repaired_from_the_only_intact_replica() {
    let mut cluster = start_upgraded_cluster(2, build_seeded_block);
    [5, 100].into_iter().for_each(|block| cluster.corrupt_block(0, block));
    let result = cluster.run_request(build_read(0..BLOCK_COUNT));
    assert!(result == Some(Ok(build_data(build_seeded_block))), "the repairs do not end");
}

#[test]
fn rebuild_ends_beside_several_corrupt_blocks_on_one_source() {
    for node in 0..2 {
        let mut cluster = start_upgraded_cluster(3, build_seeded_block);
        [5, 100].into_iter().for_each(|block| cluster.corrupt_block(node, block));
        cluster.rebuild_node_2();
        let result = cluster.run_request(build_read(0..BLOCK_COUNT));
        assert!(result == Some(Ok(build_data(build_seeded_block))), "the rebuild does not end");
    }
}

#[test]
fn verification_replaces_weak_checksums_and_outvoted_blocks() {
    for node in 0..3 {
        let mut cluster = start_upgraded_cluster(3, build_seeded_block);
        cluster.overwrite_stored_block(node, 5, &build_seeded_block(6));
        assert_eq!(cluster.verify_volume().mismatched_block_count, 1);
        assert_eq!(cluster.verify_volume().first_bad_block, None);
        cluster.overwrite_stored_block(0, BLOCK_COUNT - 1, &build_seeded_block(6));
        let result = cluster.run_request(build_read(0..BLOCK_COUNT));
        assert!(result == Some(Ok(build_data(build_seeded_block))), "a misplaced block passed its checksum");
    }
}

#[test]
fn single_replica_detects_a_block_that_is_misplaced_after_a_verification() {
    let mut cluster = start_upgraded_cluster(1, build_checksummed_block);
    cluster.verify_volume();
    cluster.overwrite_stored_block(0, 5, &build_checksummed_block(6));
    assert!(cluster.run_request(build_read(5..6)) == Some(Err(HostError::UnrecoverableRead)));
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "another block passed the checksum")]
fn single_replica_detects_a_block_that_is_misplaced_before_a_verification() {
    let mut cluster = start_upgraded_cluster(1, build_checksummed_block);
    cluster.overwrite_stored_block(0, 5, &build_checksummed_block(6));
    let result = cluster.run_request(build_read(5..6));
    assert!(result == Some(Err(HostError::UnrecoverableRead)), "another block passed the checksum");
}

#[test]
fn rebuild_does_not_certify_a_misplaced_block() {
    for node in 0..2 {
        let mut cluster = start_upgraded_cluster(3, build_seeded_block);
        cluster.overwrite_stored_block(node, 5, &build_seeded_block(6));
        cluster.rebuild_node_2();
        assert!(cluster.run_request(build_read(6..7)) == Some(Ok(build_seeded_block(6))));
        let result = cluster.run_request(build_read(5..6));
        assert!(
            result == Some(Err(HostError::UnrecoverableRead)),
            "the rebuild copied the block of one node"
        );
    }
}

#[test]
fn block_with_a_seeded_crc_that_is_misplaced_before_a_verification_is_repaired() {
    for node in 0..3 {
        let mut cluster = start_upgraded_cluster(3, build_seeded_block);
        cluster.overwrite_stored_block(node, 5, &build_seeded_block(6));
        let data = cluster.run_request(build_read(5..6)).unwrap().unwrap();
        assert!(data == build_seeded_block(5), "another block passed the checksum");
        let result = cluster.run_request(build_read(0..BLOCK_COUNT));
        assert!(result == Some(Ok(build_data(build_seeded_block))), "node {node} supplied its block");
    }
}

#[test]
fn read_fails_only_the_block_with_a_seeded_crc_on_which_the_two_replicas_disagree() {
    for node in 0..2 {
        let mut cluster = start_upgraded_cluster(2, build_seeded_block);
        cluster.overwrite_stored_block(node, 5, &build_seeded_block(6));
        // The second read finds the blocks in the cache.
        for _ in 0..2 {
            assert!(cluster.run_request(build_read(0..8)) == Some(Err(HostError::UnrecoverableRead)));
        }
        assert!(cluster.run_request(build_read(6..7)) == Some(Ok(build_seeded_block(6))));
    }
}

#[test]
fn read_asks_the_next_member_for_a_block_that_is_corrupt_on_the_first() {
    for node in 1..3 {
        let mut cluster = start_upgraded_cluster(3, build_seeded_block);
        cluster.overwrite_stored_block(0, 5, &build_seeded_block(6));
        cluster.corrupt_block(node, 5);
        let result = cluster.run_request(build_read(5..6));
        assert!(result.is_some_and(|result| result != Ok(build_seeded_block(6))), "the read had no vote");
    }
}

#[test]
fn partial_write_is_not_merged_with_a_misplaced_block() {
    let mut cluster = start_upgraded_cluster(3, build_seeded_block);
    cluster.records[0].logical_block_size = 512;
    cluster.send_records();
    cluster.overwrite_stored_block(0, 0, &build_seeded_block(6));
    assert!(cluster.run_request(build_write(512)) == Some(Ok(Bytes::new())));
    let expected = [&[1; 512][..], &build_seeded_block(0)[512..]].concat();
    assert!(cluster.run_request(READ) == Some(Ok(expected.into())), "the write kept the misplaced block");
}

#[test]
fn comparison_of_intact_blocks_is_not_paced_and_repairs_nothing() {
    let mut cluster = start_upgraded_cluster(3, build_seeded_block);
    assert!(cluster.try_request(0, cluster.records[0].epoch.0, build_read(0..BLOCK_COUNT)));
    cluster.run_for(1000 * MILLISECOND);
    for replicator in &cluster.replicators {
        assert_eq!(replicator.get_statistics().repaired_block_count, 0);
        assert_eq!(replicator.get_store().get_statistics().disk_read_count, 1);
    }
}

#[test]
fn read_of_a_misplaced_block_is_repeated_if_a_write_overtakes_its_comparison() {
    let mut cluster = start_upgraded_cluster(2, build_seeded_block);
    let epoch = cluster.records[0].epoch.0;
    cluster.overwrite_stored_block(0, 0, &build_seeded_block(6));
    // With its leaf in the cache, the next read selects its version at once.
    assert!(cluster.try_request(0, epoch, build_read(1..2)));
    cluster.submit_request(0, epoch, 0, READ);
    cluster.replicators[0].process(cluster.now);
    let store = cluster.replicators[0].get_store_mut();
    let held_requests = Vec::from_iter(std::iter::from_fn(|| store.poll_request()));
    assert!(cluster.try_request(0, epoch, build_write(BLOCK_SIZE)));
    let store = cluster.replicators[0].get_store_mut();
    held_requests.into_iter().for_each(|request| store.handle_completion(request.execute()));
    cluster.run_for(MILLISECOND);
    assert!(cluster.responses.pop().map(|response| response.result) == Some(Ok(vec![1; BLOCK_SIZE].into())));
    assert_eq!(cluster.replicators[0].get_statistics().repaired_block_count, 0);
}

#[test]
fn read_does_not_wait_for_the_vote_of_a_dropped_member() {
    for build_block in [build_checksummed_block, build_seeded_block] {
        let mut cluster = start_upgraded_cluster(3, build_block);
        cluster.overwrite_stored_block(0, 5, &build_block(6));
        cluster.isolated_index = Some(1);
        cluster.submit_request(0, cluster.records[0].epoch.0, 0, build_read(4..5));
        cluster.run_for(100 * MILLISECOND);
        cluster.set_role(1, Role::Stale);
        cluster.run_for(10 * MILLISECOND);
        let result = cluster.responses.pop().map(|response| response.result);
        assert!(result == Some(Ok(build_block(4))), "the read waits for the dropped member");
        assert!(cluster.run_request(build_read(5..6)) != Some(Ok(build_block(6))));
    }
}

#[test]
fn read_asks_another_member_if_the_disk_of_the_first_is_late() {
    let mut cluster = start_upgraded_cluster(3, build_seeded_block);
    cluster.stalled_index = Some(1);
    assert!(cluster.run_request(READ) == Some(Ok(build_seeded_block(0))), "the read waits for the late disk");
    assert!(
        cluster.try_request(0, cluster.records[0].epoch.0, build_read(1..2)),
        "the late disk is asked again"
    );
}

#[test]
fn read_waits_for_a_late_member_if_no_other_can_vote() {
    let mut cluster = start_upgraded_cluster(3, build_seeded_block);
    cluster.overwrite_stored_block(0, 0, &build_seeded_block(6));
    cluster.corrupt_block(2, 0);
    cluster.stalled_index = Some(1);
    assert!(cluster.run_request(READ).is_none(), "the read had no vote");
    cluster.stalled_index = None;
    cluster.run_for(500 * MILLISECOND);
    assert!(cluster.responses.pop().is_some_and(|response| response.result != Ok(build_seeded_block(6))));
}

#[test]
fn corrupt_block_is_repaired_from_a_weak_copy_although_no_weak_block_was_read_before() {
    let mut cluster = start_upgraded_cluster(2, build_seeded_block);
    cluster.corrupt_block(0, 5);
    assert!(
        cluster.run_request(build_read(5..6)) == Some(Ok(build_seeded_block(5))),
        "the repair does not end"
    );
}

#[test]
fn verification_reports_a_block_of_the_target_that_no_other_replica_confirms() {
    for (replica_count, node, expected_counts) in
        [(3, 0, [1, 0]), (3, 1, [0, 0]), (2, 0, [1, 1]), (2, 1, [1, 1])]
    {
        let mut cluster = start_upgraded_cluster(replica_count, build_seeded_block);
        cluster.overwrite_stored_block(node, 5, &build_seeded_block(6));
        let counts = [(); 2].map(|()| cluster.verify_volume().disputed_block_count);
        assert_eq!(counts, expected_counts, "node {node} of {replica_count} has the misplaced block");
    }
}

#[test]
fn replacement_of_weak_checksums_resumes_when_a_dropped_member_returns() {
    let mut cluster = start_upgraded_cluster(3, build_seeded_block);
    // The verification waits for node 2, whose vote the other replicas need too.
    cluster.stalled_index = Some(2);
    cluster.replicators[0].start_verify(cluster.now, 1, VolumeId(0), false);
    cluster.run_for(10 * MILLISECOND);
    cluster.set_role(2, Role::Stale);
    cluster.stalled_index = None;
    cluster.run_for(1000 * MILLISECOND);
    cluster.set_role(2, Role::InSync);
    cluster.write_back();
    cluster.records[0].min_copies = 1;
    (1..3).for_each(|node| cluster.set_role(node, Role::Stale));
    cluster.overwrite_stored_block(0, BLOCK_COUNT - 1, &build_seeded_block(6));
    let result = cluster.run_request(build_read(BLOCK_COUNT - 1..BLOCK_COUNT));
    assert!(result == Some(Ok(build_seeded_block(BLOCK_COUNT - 1))), "the block has kept its weak checksum");
}

/// Rebuilds node 2 from node 0, which has a misplaced block, while the intact node 1 is stale.
fn check_rebuild_beside_a_stale_member(hung_index: Option<usize>) {
    let mut cluster = start_upgraded_cluster(3, build_seeded_block);
    cluster.records[0].min_copies = 1;
    cluster.set_role(1, Role::Stale);
    cluster.overwrite_stored_block(0, 5, &build_seeded_block(6));
    cluster.hung_index = hung_index;
    cluster.rebuild_node_2();
    cluster.hung_index = None;
    cluster.set_role(1, Role::InSync);
    cluster.move_target(1, None);
    let result = cluster.run_request(build_read(5..6));
    assert!(result != Some(Ok(build_seeded_block(6))), "the rebuilt replica has voted for its source");
}

#[test]
fn stale_member_disputes_the_misplaced_block_of_the_only_source() {
    check_rebuild_beside_a_stale_member(None);
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "the rebuilt replica has voted for its source")]
fn replica_that_is_rebuilt_from_a_misplaced_block_alone_does_not_outvote_the_intact_copy() {
    check_rebuild_beside_a_stale_member(Some(1));
}

#[test]
fn first_read_of_a_weak_block_converts_every_replica() {
    let mut cluster = start_upgraded_cluster(3, build_seeded_block);
    assert!(cluster.run_request(READ) == Some(Ok(build_seeded_block(0))));
    for node in 0..3 {
        cluster.write_back();
        cluster.move_target(node, None);
        let previous_count = cluster.count_follower_reads();
        assert!(cluster.run_request(build_read(0..BLOCK_COUNT)) == Some(Ok(build_data(build_seeded_block))));
        assert_eq!(cluster.count_follower_reads(), previous_count, "weak checksums remain on node {node}");
    }
}

#[test]
fn conversion_ends_beside_a_disputed_block() {
    let mut cluster = start_upgraded_cluster(2, build_seeded_block);
    cluster.overwrite_stored_block(0, 5, &build_seeded_block(6));
    assert!(cluster.run_request(READ) == Some(Ok(build_seeded_block(0))));
    let [first_counts, second_counts] = [(); 2].map(|()| {
        cluster.write_back();
        cluster.run_for(2000 * MILLISECOND);
        [0, 1].map(|node| cluster.replicators[node].get_store().get_activity().read_count)
    });
    assert_eq!(first_counts, second_counts, "the replicas restart each other's conversions");
}

#[test]
fn block_that_was_read_without_a_second_vote_is_compared_once_the_other_replicas_return() {
    let mut cluster = start_upgraded_cluster(3, build_checksummed_block);
    cluster.records[0].min_copies = 1;
    (1..3).for_each(|node| cluster.set_role(node, Role::Stale));
    cluster.overwrite_stored_block(0, 5, &build_checksummed_block(6));
    assert!(cluster.run_request(build_read(5..6)).is_some());
    (1..3).for_each(|node| cluster.set_role(node, Role::InSync));
    let data = cluster.run_request(build_read(5..6)).unwrap().unwrap();
    assert!(data == build_checksummed_block(5), "the read has certified the misplaced block");
}

#[test]
fn verification_keeps_the_weak_checksum_of_a_block_until_another_replica_has_voted() {
    for node in 0..3 {
        let mut cluster = start_upgraded_cluster(3, build_seeded_block);
        cluster.overwrite_stored_block(node, 5, &build_seeded_block(6));
        cluster.refusing_indexes = (0..3).filter(|index| *index != node).collect();
        cluster.verify_volume();
        cluster.refusing_indexes.clear();
        cluster.run_for(5000 * MILLISECOND);
        cluster.write_back();
        cluster.move_target(node as u32, None);
        let previous_count = cluster.count_follower_reads();
        let result = cluster.run_request(build_read(0..BLOCK_COUNT));
        assert!(result == Some(Ok(build_data(build_seeded_block))), "node {node} has certified its block");
        assert_eq!(cluster.count_follower_reads(), previous_count, "weak checksums remain");
    }
}

#[test]
fn disputed_block_is_not_returned_while_its_repair_has_no_second_vote() {
    let mut cluster = start_upgraded_cluster(3, build_seeded_block);
    cluster.overwrite_stored_block(0, 5, &build_seeded_block(6));
    cluster.refusing_indexes = vec![1, 2];
    assert!(cluster.run_request(build_read(5..6)).is_none(), "the repair has certified the disputed block");
    cluster.refusing_indexes.clear();
    cluster.run_for(900 * MILLISECOND);
    assert!(cluster.responses.pop().map(|response| response.result) == Some(Ok(build_seeded_block(5))));
}

#[test]
fn corrupt_copy_does_not_confirm_a_misplaced_block() {
    for (misplaced_node, corrupt_node) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        let mut cluster = start_upgraded_cluster(3, build_seeded_block);
        cluster.overwrite_stored_block(misplaced_node, 5, &build_seeded_block(6));
        cluster.corrupt_block(corrupt_node, 5);
        cluster.verify_volume();
        for node in 0..3 {
            cluster.move_target(node, None);
            assert!(
                cluster.run_request(build_read(5..6)) == Some(Err(HostError::UnrecoverableRead)),
                "node {node} has accepted one vote: node {misplaced_node} has the misplaced block, and node {corrupt_node} the corrupt one"
            );
            assert!(cluster.run_request(build_read(6..7)) == Some(Ok(build_seeded_block(6))));
        }
    }
}

#[test]
fn read_of_a_block_with_a_crc_residue_asks_another_member_if_the_disk_of_the_first_is_late() {
    for node in 1..3 {
        let mut cluster = start_upgraded_cluster(3, build_checksummed_block);
        cluster.stalled_index = Some(node);
        assert!(
            cluster.run_request(READ) == Some(Ok(build_checksummed_block(0))),
            "the read waits for node {node}"
        );
    }
}

#[test]
fn single_replica_detects_a_block_with_a_crc_residue_that_is_misplaced_after_its_first_read() {
    let mut cluster = start_upgraded_cluster(1, build_checksummed_block);
    assert!(cluster.run_request(build_read(5..6)) == Some(Ok(build_checksummed_block(5))));
    cluster.write_back();
    cluster.overwrite_stored_block(0, 5, &build_checksummed_block(6));
    assert!(cluster.run_request(build_read(5..6)) == Some(Err(HostError::UnrecoverableRead)));
}

#[test]
fn repair_does_not_certify_a_misplaced_block() {
    for node in 1..3 {
        let mut cluster = start_upgraded_cluster(3, build_seeded_block);
        cluster.overwrite_stored_block(node, 5, &build_seeded_block(6));
        cluster.corrupt_block(0, 5);
        let result = cluster.run_request(build_read(5..6));
        assert!(result == Some(Err(HostError::UnrecoverableRead)), "the repair copied the block of one node");
        cluster.corrupt_block(0, 7);
        assert!(cluster.run_request(build_read(7..8)) == Some(Ok(build_seeded_block(7))));
    }
}

#[test]
fn salvage_does_not_replace_an_intact_block_by_a_misplaced_one() {
    for node in 0..2 {
        let mut cluster = start_upgraded_cluster(2, build_seeded_block);
        cluster.overwrite_stored_block(node, 5, &build_seeded_block(6));
        cluster.salvage_volume(0);
        for target in 0..2 {
            cluster.move_target(target, None);
            let result = cluster.run_request(build_read(5..6));
            assert!(result != Some(Ok(build_seeded_block(6))), "the salvage has spread the misplaced block");
            assert!(result == Some(Err(HostError::UnrecoverableRead)), "one vote has decided the block");
        }
        let write = HostOperation::Write { offset_bytes: 5 * BLOCK_SIZE as u64, data: build_seeded_block(5) };
        assert!(cluster.run_request(write) == Some(Ok(Bytes::new())));
        assert!(cluster.run_request(build_read(0..BLOCK_COUNT)) == Some(Ok(build_data(build_seeded_block))));
    }
}

#[test]
fn salvage_keeps_the_block_on_which_two_members_agree() {
    for node in 0..3 {
        let mut cluster = start_upgraded_cluster(3, build_seeded_block);
        cluster.overwrite_stored_block(node, 5, &build_seeded_block(6));
        cluster.salvage_volume(0);
        for target in 0..3 {
            cluster.move_target(target, None);
            let result = cluster.run_request(build_read(0..BLOCK_COUNT));
            assert!(result == Some(Ok(build_data(build_seeded_block))), "node {node} supplied its block");
        }
    }
}

#[test]
fn salvage_on_an_empty_replica_compares_the_blocks_of_its_sources() {
    for node in 0..2 {
        let mut cluster = start_upgraded_cluster(3, build_seeded_block);
        cluster.replicators[2] = start_replicator(2, build_config(), open_store(&MemoryDisk::new(1)));
        cluster.overwrite_stored_block(node, 5, &build_seeded_block(6));
        cluster.corrupt_block(node, 7);
        cluster.salvage_volume(2);
        assert!(cluster.run_request(build_read(5..6)) == Some(Err(HostError::UnrecoverableRead)));
        let expected = build_data(build_seeded_block).slice(6 * BLOCK_SIZE..);
        assert!(cluster.run_request(build_read(6..BLOCK_COUNT)) == Some(Ok(expected)));
    }
}

#[test]
fn block_that_is_misplaced_after_a_rebuild_is_repaired() {
    for node in 0..2 {
        let mut cluster = start_upgraded_cluster(3, build_seeded_block);
        cluster.rebuild_node_2();
        cluster.overwrite_stored_block(node, 5, &build_seeded_block(6));
        cluster.move_target(node as u32, None);
        let result = cluster.run_request(build_read(5..6));
        assert!(result == Some(Ok(build_seeded_block(5))), "two intact copies have not outvoted node {node}");
    }
}

/// The controller cannot drop node 1 before node 2 has caught up.
#[test]
fn catch_up_does_not_wait_for_the_vote_of_an_offline_member() {
    let mut cluster = start_upgraded_cluster(3, build_seeded_block);
    cluster.replicators[2] = start_replicator(2, build_config(), open_store(&MemoryDisk::new(1)));
    let update =
        Update { peers: vec![Peer { is_online: false, ..build_peer(1) }.into()], ..Default::default() };
    cluster.replicators[2].handle_update(cluster.now, &update);
    cluster.isolated_index = Some(1);
    cluster.records[0].members[2].role = Role::Syncing;
    cluster.move_target(0, None);
    cluster.run_for(1000 * MILLISECOND);
    let state = cluster.replicators[2].get_store().get_state(ReplicaId(2)).unwrap();
    assert!(
        state.committed.sequence.0 > 0 && state.is_complete(),
        "the catch-up waits for the offline member"
    );
}

#[test]
fn member_that_replaces_a_late_voter_detects_a_misplaced_block() {
    let mut cluster = start_upgraded_cluster(3, build_seeded_block);
    cluster.overwrite_stored_block(0, 0, &build_seeded_block(6));
    cluster.stalled_index = Some(1);
    assert!(cluster.run_request(READ) != Some(Ok(build_seeded_block(6))), "the read had no vote");
    assert_eq!(cluster.replicators[2].get_store().get_statistics().disk_read_count, 1);
    cluster.stalled_index = None;
    cluster.run_for(500 * MILLISECOND);
    assert!(cluster.responses.pop().map(|response| response.result) == Some(Ok(build_seeded_block(0))));
}

#[test]
fn read_waits_until_an_in_sync_member_with_a_hung_disk_votes_or_is_dropped() {
    for is_dropped in [false, true] {
        let mut cluster = start_upgraded_cluster(2, build_seeded_block);
        cluster.records[0].min_copies = 1;
        cluster.send_records();
        cluster.overwrite_stored_block(0, 5, &build_seeded_block(6));
        cluster.hung_index = Some(1);
        let block = if is_dropped { 4 } else { 5 };
        assert!(cluster.run_request(build_read(block..block + 1)).is_none(), "the read had no vote");
        let expected = if is_dropped {
            cluster.set_role(1, Role::Stale);
            Ok(build_seeded_block(4))
        } else {
            cluster.hung_index = None;
            Err(HostError::UnrecoverableRead)
        };
        cluster.run_for(500 * MILLISECOND);
        assert!(cluster.responses.pop().map(|response| response.result) == Some(expected), "{is_dropped}");
    }
}

#[test]
fn resync_does_not_certify_a_misplaced_block() {
    let mut cluster = start_upgraded_cluster_with_stale_members(3, 2, build_seeded_block);
    // Node 1 is asked first, because it is not the target.
    cluster.overwrite_stored_block(1, 5, &build_seeded_block(6));
    cluster.set_role(2, Role::Syncing);
    cluster.write_back();
    cluster.set_role(2, Role::InSync);
    cluster.move_target(2, None);
    assert!(cluster.run_request(build_read(6..7)) == Some(Ok(build_seeded_block(6))));
    let result = cluster.run_request(build_read(5..6));
    assert!(result != Some(Ok(build_seeded_block(6))), "the resync has copied the misplaced block");
}

#[test]
fn copy_from_a_source_of_a_release_before_0_4_0_is_refused() {
    let mut cluster = Cluster::start();
    cluster.set_role(2, Role::Stale);
    cluster.store_blocks(0..8);
    cluster.refusing_indexes = vec![0, 1];
    cluster.set_role(2, Role::Syncing);
    cluster.refusing_indexes.clear();
    for (has_old_sources, expected_block_count) in [(true, 0), (false, 8)] {
        cluster.has_old_sources = has_old_sources;
        cluster.run_for(2000 * MILLISECOND);
        let copied_bytes = cluster.replicators[2].get_statistics().catch_up_bytes;
        assert_eq!(copied_bytes, expected_block_count * BLOCK_SIZE as u64);
    }
}

#[test]
fn verification_reports_strong_checksums_only_after_the_rewrite() {
    let mut cluster = start_upgraded_cluster(3, build_seeded_block);
    assert!(!cluster.verify_volume().has_strong_checksums);
    assert!(cluster.verify_volume().has_strong_checksums);
}
