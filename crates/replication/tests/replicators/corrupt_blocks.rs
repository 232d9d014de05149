//! A read fails exactly when no replica has one of its blocks.

use std::ops::Range;

use voldrain_disk_io::{AccessKind, Fault};
use voldrain_engine::{BlockLocation, FileLocation};

use super::*;

const BLOCKS_PER_REQUEST: u64 = 256;

pub(super) fn build_data(blocks: Range<u64>) -> Bytes {
    Bytes::from_iter(blocks.flat_map(|block| [block as u8 | 1; BLOCK_SIZE]))
}

pub(super) fn build_read(blocks: Range<u64>) -> HostOperation {
    let length_bytes = (blocks.end - blocks.start) as u32 * BLOCK_SIZE as u32;
    HostOperation::Read { offset_bytes: blocks.start * BLOCK_SIZE as u64, length_bytes }
}

impl Cluster {
    /// Writes `blocks` of volume 0, and leaves them in the containers and in no cache.
    pub(super) fn store_blocks(&mut self, blocks: Range<u64>) {
        for start in blocks.clone().step_by(BLOCKS_PER_REQUEST as usize) {
            let data = build_data(start..blocks.end.min(start + BLOCKS_PER_REQUEST));
            let write = HostOperation::Write { offset_bytes: start * BLOCK_SIZE as u64, data };
            assert_eq!(self.run_request(write), Some(Ok(Bytes::new())));
        }
        self.write_back();
    }

    pub(super) fn write_back(&mut self) {
        self.run_for(2000 * MILLISECOND);
        self.replicators.iter_mut().for_each(|replicator| replicator.get_store_mut().request_checkpoint());
        self.run_for(10 * MILLISECOND);
        self.replicators.iter_mut().for_each(|replicator| replicator.get_store_mut().evict_caches());
    }

    pub(super) fn locate_block(&self, node: usize, block: u64) -> BlockLocation {
        self.replicators[node].get_store().locate_block(ReplicaId(node as u64), block).unwrap()
    }

    pub(super) fn corrupt_block(&self, node: usize, block: u64) {
        self.corrupt_location(node, self.locate_block(node, block).data);
    }

    pub(super) fn corrupt_location(&self, node: usize, location: FileLocation) {
        (0..8)
            .for_each(|index| self.disks[node].corrupt_bit(&location.file_name, location.offset + index, 0));
    }

    pub(super) fn set_role(&mut self, node: usize, role: Role) {
        let record = &mut self.records[0];
        (record.members[node].role, record.membership_version) = (role, record.membership_version.next());
        self.send_records();
    }
}

#[test]
fn reads_succeed_with_more_corrupt_ranges_than_the_repair_queue_holds() {
    // The window admits all reads at once.
    let config = ReplicationConfig { min_window_bytes: 8 << 20, ..build_config() };
    let (mut cluster, request_count) = (Cluster::start_with_config(&config), 32);
    cluster.store_blocks(0..request_count * BLOCKS_PER_REQUEST);
    (0..request_count * BLOCKS_PER_REQUEST).step_by(2).for_each(|block| cluster.corrupt_block(0, block));
    let get_blocks = |tag: u64| tag * BLOCKS_PER_REQUEST..(tag + 1) * BLOCKS_PER_REQUEST;
    for tag in 0..request_count {
        let request = HostRequest { tag, ..cluster.build_request(1, 0, build_read(get_blocks(tag))) };
        cluster.replicators[0].handle_host_request(cluster.now, request);
    }
    cluster.run_for(5000 * MILLISECOND);
    assert_eq!(cluster.responses.len() as u64, request_count);
    for HostResponse { tag, result } in cluster.responses {
        assert_eq!(result.map(|data| data == build_data(get_blocks(tag))), Ok(true), "request {tag}");
    }
}

#[test]
fn blocks_of_a_corrupt_leaf_that_writeback_replaces_are_repaired_without_a_read_also_after_a_restart() {
    for has_restart in [false, true] {
        let mut cluster = Cluster::start();
        cluster.store_blocks(0..8);
        cluster.corrupt_location(1, cluster.locate_block(1, 0).leaf);
        assert_eq!(cluster.run_request(build_write(BLOCK_SIZE)), Some(Ok(Bytes::new())));
        cluster.run_for(2000 * MILLISECOND);
        let store = cluster.replicators[1].get_store_mut();
        store.request_checkpoint();
        store.run_requests();
        if has_restart {
            cluster.replicators[1] =
                start_replicator(1, build_config(), open_store(&cluster.disks[1].clone_disk()));
            cluster.move_target(0, None);
        }
        cluster.run_for(2000 * MILLISECOND);
        let store = cluster.replicators[1].get_store_mut();
        store.start_read(0, ReplicaId(1), 1..8);
        store.run_requests();
        let expected = voldrain_storage::StoreEvent::ReadFinished {
            tag: 0,
            result: Ok(build_data(1..8)),
            weak_blocks: Vec::new(),
        };
        assert!(
            std::iter::from_fn(|| store.poll_event()).any(|event| event == expected),
            "the blocks are corrupt"
        );
        let statuses = cluster.replica_statuses.iter().filter(|status| status.replica == ReplicaId(1));
        let mut reports = Vec::from_iter(statuses.map(|status| status.has_lost_blocks));
        reports.dedup();
        assert_eq!(reports, [false, true, false]);
    }
}

#[test]
fn read_succeeds_while_its_map_page_is_unreadable() {
    let mut cluster = Cluster::start();
    cluster.store_blocks(0..8);
    // The page has a higher stamp than the copy of block 1.
    cluster.store_blocks(4..8);
    let leaf = cluster.locate_block(0, 0).leaf;
    cluster.disks[0].set_bad_sector(&leaf.file_name, leaf.offset);
    assert_eq!(cluster.run_request(build_read(1..2)), Some(Ok(build_data(1..2))));
}

#[test]
fn disk_that_cannot_read_its_repaired_blocks_gives_up_its_target() {
    let (mut cluster, blocks) = (Cluster::start(), 0..BLOCKS_PER_REQUEST);
    cluster.store_blocks(blocks.clone());
    cluster.disks[0].set_fault_rule(|access| (access.kind == AccessKind::Read).then_some(Fault::Fail));
    assert_eq!(cluster.run_request(build_read(blocks.clone())), Some(Err(HostError::Inaccessible)));
    cluster.records[0].members[0].role = Role::Stale;
    cluster.move_target(1, None);
    assert_eq!(cluster.run_request(build_read(blocks.clone())), Some(Ok(build_data(blocks))));
}

/// Returns the result of reading block 0 while node 2 is stale, after `rewritten_blocks` were written without it.
fn read_beside_stale_member(
    rewritten_blocks: Range<u64>,
    corrupt_nodes: Range<usize>,
) -> Option<Result<Bytes, HostError>> {
    let mut cluster = Cluster::start();
    cluster.store_blocks(0..2);
    cluster.set_role(2, Role::Stale);
    cluster.store_blocks(rewritten_blocks);
    corrupt_nodes.for_each(|node| cluster.corrupt_block(node, 0));
    cluster.run_request(READ)
}

#[test]
fn read_fails_if_a_stale_member_has_the_block_corrupt_too() {
    assert_eq!(read_beside_stale_member(1..2, 0..3), Some(Err(HostError::UnrecoverableRead)));
}

#[test]
fn read_fails_if_a_stale_member_has_only_an_earlier_write() {
    assert_eq!(read_beside_stale_member(0..1, 0..2), Some(Err(HostError::UnrecoverableRead)));
}

#[test]
fn stale_member_repairs_a_block_of_which_it_has_the_only_intact_copy() {
    assert_eq!(read_beside_stale_member(1..2, 0..2), Some(Ok(build_data(0..1))));
}

#[test]
fn unaligned_write_replaces_a_corrupt_block_that_it_covers() {
    let mut cluster = Cluster::start();
    cluster.records[0].logical_block_size = 512;
    cluster.send_records();
    cluster.store_blocks(0..3);
    (0..3).for_each(|node| cluster.corrupt_block(node, 1));
    let write = HostOperation::Write { offset_bytes: 512, data: vec![8; 2 * BLOCK_SIZE].into() };
    assert_eq!(cluster.run_request(write), Some(Ok(Bytes::new())));
    let mut expected = build_data(0..3).to_vec();
    expected[512..][..2 * BLOCK_SIZE].fill(8);
    assert_eq!(cluster.run_request(build_read(0..3)), Some(Ok(expected.into())));
}

#[test]
fn repair_that_waits_for_an_absent_member_does_not_delay_other_repairs() {
    let mut cluster = Cluster::start();
    cluster.store_blocks(0..8);
    cluster.set_role(2, Role::Stale);
    // Node 2 refuses every scan, as if it were absent.
    (0..2).for_each(|source| cluster.replicators[2].handle_connection_closed(ConnectionId(source)));
    [(0, 0), (1, 0), (0, 5)].into_iter().for_each(|(node, block)| cluster.corrupt_block(node, block));
    cluster.submit_request(0, 1, 0, READ);
    cluster.run_for(10 * MILLISECOND);
    assert_eq!(cluster.run_request(build_read(5..6)), Some(Ok(build_data(5..6))));
}

#[test]
fn queued_repair_does_not_lift_the_limits_of_a_catch_up() {
    let mut cluster = Cluster::start();
    cluster.store_blocks(0..1);
    cluster.set_role(2, Role::Stale);
    cluster.store_blocks(1..64 * BLOCKS_PER_REQUEST);
    cluster.corrupt_block(2, 0);
    let scan = ScanRequest {
        blocks: 0..1,
        mode: ScanMode::Contents,
        known_committed: Position::default(),
        max_bytes: 4096,
        prefers_hashes: false,
        is_deferrable: false,
        is_immediate: false,
        accepts_holes: false,
    };
    // This queues a repair and drops its request, so the catch-up starts when that times out after 9 s.
    let address = Address { replica: ReplicaId(2), ..build_address(1) };
    exchange_request(&mut cluster, 0, 2, Request::Scan { address, tag: 1, scan });
    cluster.set_role(2, Role::Syncing);
    cluster.run_for(8500 * MILLISECOND);
    cluster.stalled_index = Some(2);
    cluster.run_for(2000 * MILLISECOND);
    let copied_bytes = cluster.replicators[2].get_statistics().catch_up_bytes;
    assert!((1..32 << 20).contains(&copied_bytes), "{copied_bytes} bytes wait for the disk");
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "the rebuild waits for the block")]
fn rebuild_ends_although_its_only_source_cannot_read_a_block() {
    let mut cluster = Cluster::start();
    cluster.records[0].members.truncate(2);
    (cluster.records[0].replica_count, cluster.records[0].min_copies) = (1, 1);
    cluster.set_role(1, Role::Stale);
    cluster.store_blocks(0..8);
    let location = cluster.locate_block(0, 5).data;
    cluster.disks[0].set_bad_sector(&location.file_name, location.offset);
    cluster.set_role(1, Role::Syncing);
    cluster.run_for(20_000 * MILLISECOND);
    assert_eq!(cluster.replicators[1].get_statistics().catch_up_bytes, 7 * BLOCK_SIZE as u64);
    let state = cluster.replicators[1].get_store().get_state(ReplicaId(1)).unwrap();
    assert!(state.is_complete(), "the rebuild waits for the block");
}

/// Returns a volume of nodes 0 and 1, in which node 0 has block 5 corrupt, and node 1 is stale and refuses every scan.
fn corrupt_block_beside_absent_member() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.store_blocks(0..8);
    cluster.records[0].members.truncate(2);
    (cluster.records[0].replica_count, cluster.records[0].min_copies) = (2, 1);
    cluster.set_role(1, Role::Stale);
    [0, 2]
        .into_iter()
        .for_each(|source| cluster.replicators[1].handle_connection_closed(ConnectionId(source)));
    cluster.corrupt_block(0, 5);
    cluster
}

#[test]
fn replica_reports_a_corrupt_or_unreadable_block_until_it_is_repaired() {
    for is_unreadable in [false, true] {
        let mut cluster = corrupt_block_beside_absent_member();
        let location = cluster.locate_block(0, 5).data;
        if is_unreadable {
            cluster.disks[0].set_bad_sector(&location.file_name, location.offset);
        }
        assert_eq!(cluster.run_request(build_read(5..6)), None);
        assert!(cluster.get_replica_status(0).has_lost_blocks, "the read's block is not reported");
        if !is_unreadable {
            cluster.write_back();
            cluster.restart_node(0, cluster.disks[0].clone_disk());
            cluster.move_target(0, None);
            assert!(cluster.get_replica_status(0).has_lost_blocks, "the restart has forgotten the block");
        }
        cluster.replicators[1].handle_connection_opened(ConnectionId(0), NodeId(0));
        cluster.run_for(3000 * MILLISECOND);
        assert!(!cluster.get_replica_status(0).has_lost_blocks);
    }
}

#[test]
fn rebuild_and_read_of_a_corrupt_block_do_not_wait_for_a_disk_that_is_declared_lost() {
    let mut cluster = corrupt_block_beside_absent_member();
    cluster.restart_node(2, MemoryDisk::new(1));
    cluster.records[0].members.push(Member { role: Role::Syncing, ..build_record(0).members[2] });
    cluster.move_target(0, None);
    let is_rebuilt = |cluster: &mut Cluster| {
        cluster.run_for(5000 * MILLISECOND);
        cluster.replicators[2].get_store().get_state(ReplicaId(2)).unwrap().is_complete()
    };
    assert!(!is_rebuilt(&mut cluster));
    let mut peer = build_peer(1);
    peer.disks.replacement_number = 1;
    let update = Update { peers: vec![peer.into()], ..Default::default() };
    cluster.replicators.iter_mut().for_each(|replicator| replicator.handle_update(cluster.now, &update));
    assert!(is_rebuilt(&mut cluster), "the rebuild waits for the lost disk");
    cluster.responses.clear();
    assert_eq!(cluster.run_request(build_read(5..6)), Some(Err(HostError::UnrecoverableRead)));
}

/// Returns a cluster whose target has lost the group page of `size_mib` MiB, and has yet to repair them.
fn lose_group_page(size_mib: u64) -> Cluster {
    let mut cluster = Cluster::start();
    cluster.store_blocks(0..size_mib * BLOCKS_PER_REQUEST);
    cluster.corrupt_location(0, cluster.locate_block(0, 0).group_page.unwrap());
    cluster.replicators[0].get_store_mut().request_leak_collection();
    cluster.replicators[0].get_store_mut().request_checkpoint();
    cluster.replicators[0].get_store_mut().run_requests();
    cluster
}

#[test]
fn repairs_wait_for_a_slow_disk_unless_a_read_waits_for_them() {
    let mut cluster = lose_group_page(64);
    let get_repaired_mib =
        |cluster: &Cluster| cluster.replicators[0].get_statistics().repaired_block_count / 256;
    cluster.stalled_index = Some(0);
    cluster.run_for(200 * MILLISECOND);
    let size_mib = get_repaired_mib(&cluster);
    assert!((1..=16).contains(&size_mib), "{size_mib} MiB wait for the disk");

    // The disk finishes only reads.
    let (blocks, mut held_requests) = (60 * BLOCKS_PER_REQUEST..60 * BLOCKS_PER_REQUEST + 2, Vec::new());
    cluster.submit_request(0, 1, 0, build_read(blocks.clone()));
    for _ in 0..100 {
        let store = cluster.replicators[0].get_store_mut();
        while let Some(request) = store.poll_request() {
            match request.operation {
                voldrain_disk_io::Operation::Read { .. } => store.handle_completion(request.execute()),
                _ => held_requests.push(request),
            }
        }
        cluster.run_for(MILLISECOND);
    }
    let result = cluster.responses.pop().map(|response| response.result);
    assert!(result == Some(Ok(build_data(blocks))), "the read waits behind other repairs");
    assert_eq!(get_repaired_mib(&cluster), size_mib);

    let store = cluster.replicators[0].get_store_mut();
    held_requests.into_iter().for_each(|request| store.handle_completion(request.execute()));
    cluster.stalled_index = None;
    cluster.run_for(1000 * MILLISECOND);
    assert!(!cluster.get_replica_status(0).has_lost_blocks);
}

#[test]
fn block_is_not_unrepairable_while_a_replica_fails_to_read_it() {
    for is_unreadable in [false, true] {
        let mut cluster = Cluster::start();
        cluster.store_blocks(0..1);
        (0..3).for_each(|node| cluster.corrupt_block(node, 0));
        let location = cluster.locate_block(2, 0).data;
        if is_unreadable {
            cluster.disks[2].set_bad_sector(&location.file_name, location.offset);
        }
        let report = cluster.verify_volume();
        assert_eq!(
            (report.corrupt_block_count, report.unrepairable_block_count),
            (1, u64::from(!is_unreadable))
        );
    }
}
