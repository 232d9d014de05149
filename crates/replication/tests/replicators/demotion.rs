//! What a target does while a member is demoted.

use super::corrupt_blocks::build_read;
use super::*;

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.records[0].allows_demotion = true;
    cluster.send_records();
    cluster
}

fn build_filled_write(offset_bytes: u64, byte: u8, length_bytes: usize) -> HostOperation {
    HostOperation::Write { offset_bytes, data: Bytes::from(vec![byte; length_bytes]) }
}

impl Cluster {
    fn run_write(&mut self, operation: HostOperation) {
        assert_eq!(self.run_request(operation), Some(Ok(Bytes::new())));
    }
}

#[test]
fn read_and_partial_write_see_the_writes_and_zeros_that_are_not_committed() {
    for stalled_index in 0..3 {
        let mut cluster = start_cluster();
        cluster.records[0].logical_block_size = 512;
        cluster.send_records();
        cluster.run_write(build_filled_write(0, 1, 4 * BLOCK_SIZE));
        cluster.write_back();
        cluster.stalled_index = Some(stalled_index);
        cluster.run_write(build_filled_write(BLOCK_SIZE as u64, 2, 4 * BLOCK_SIZE));
        cluster.run_write(HostOperation::Zero {
            offset_bytes: 2 * BLOCK_SIZE as u64,
            length_bytes: BLOCK_SIZE as u64,
        });
        cluster.run_write(build_filled_write(3 * BLOCK_SIZE as u64, 3, 512));
        let parts = [(1, BLOCK_SIZE), (2, BLOCK_SIZE), (0, BLOCK_SIZE), (3, 512), (2, BLOCK_SIZE - 512)];
        let expected = Bytes::from_iter(parts.into_iter().flat_map(|(byte, length)| vec![byte; length]));
        assert!(cluster.run_request(build_read(0..4)) == Some(Ok(expected)), "node {stalled_index} stalls");
        assert_eq!(cluster.replicators[0].get_statistics().early_write_count, 3);
    }
}

#[test]
fn full_window_blocks_writes_until_the_demoted_member_catches_up() {
    let mut cluster = start_cluster();
    cluster.stalled_index = Some(2);
    let window_entry_count = build_config().window_entry_count;
    cluster.run_write(build_write(BLOCK_SIZE));
    (0..window_entry_count).for_each(|_| cluster.submit_request(0, 1, 0, build_write(BLOCK_SIZE)));
    cluster.run_for(300 * MILLISECOND);
    assert_eq!(cluster.responses.len(), window_entry_count - 1);
    cluster.stalled_index = None;
    cluster.run_for(10 * MILLISECOND);
    assert!(
        cluster.responses.len() == window_entry_count
            && cluster.responses.iter().all(|response| response.result.is_ok())
    );
}

#[test]
fn backlogs_of_all_volumes_of_a_shard_share_one_memory_limit() {
    const WRITE_BYTES: usize = 64 << 10;
    // Each volume's own window has room for all its writes.
    const WRITE_COUNT: usize = 100;
    let config = ReplicationConfig { buffer_bytes: 4 << 20, ..build_config() };
    let mut cluster = Cluster::start_with_config(&config);
    cluster.records.iter_mut().for_each(|record| record.allows_demotion = true);
    cluster.send_records();
    cluster.stalled_index = Some(2);
    for _ in 0..WRITE_COUNT {
        (0..2).for_each(|volume| cluster.submit_request(0, 1, volume, build_write(WRITE_BYTES)));
        cluster.run_for(3 * MILLISECOND);
    }
    let backlog_bytes = cluster.responses.len() * WRITE_BYTES;
    assert!((config.buffer_bytes / 4..=config.buffer_bytes / 2).contains(&backlog_bytes), "{backlog_bytes}");
    cluster.stalled_index = None;
    cluster.run_for(500 * MILLISECOND);
    assert_eq!(cluster.responses.iter().filter(|response| response.result.is_ok()).count(), 2 * WRITE_COUNT);
}

#[test]
fn grant_is_not_used_without_a_lease() {
    let mut cluster = start_cluster();
    cluster.replicators[0].renew_lease(cluster.now, Some(cluster.now));
    cluster.run_for(control::TARGET_LEASE_DURATION + MILLISECOND);
    cluster.stalled_index = Some(2);
    cluster.submit_request(0, 1, 0, build_write(BLOCK_SIZE));
    cluster.run_for(200 * MILLISECOND);
    assert!(cluster.responses.is_empty());
    cluster.replicators[0].renew_lease(cluster.now, Some(cluster.now));
    cluster.run_for(100 * MILLISECOND);
    assert_eq!(cluster.responses.len(), 1);
}

#[test]
fn switchover_waits_for_no_commit_of_the_demoted_member() {
    let mut cluster = start_cluster();
    cluster.stalled_index = Some(2);
    cluster.run_write(build_write(BLOCK_SIZE));
    cluster.records[0].lagging_nodes = vec![NodeId(2)];
    let start = cluster.now;
    cluster.move_target(1, Some(NodeId(0)));
    assert!(cluster.run_request(READ) == Some(Ok(vec![1; BLOCK_SIZE].into())));
    assert!(cluster.now - start < build_config().handoff_timeout / 4, "{:?}", cluster.now - start);
}

/// Node 2 has the write in its tail, and has not heard that it is committed.
#[test]
fn new_target_reads_its_own_replica_only_once_that_has_the_committed_entries() {
    let mut cluster = start_cluster();
    cluster.run_write(build_write(BLOCK_SIZE));
    cluster.stalled_index = Some(2);
    // The old target would announce the commit when it stops.
    cluster.replicators[2].handle_connection_closed(ConnectionId(0));
    cluster.replicators[2].handle_connection_opened(ConnectionId(0), NodeId(0));
    cluster.records[0].lagging_nodes = vec![NodeId(2)];
    cluster.move_target(2, None);
    cluster.run_for(50 * MILLISECOND);
    cluster.submit_request(2, 2, 0, READ);
    cluster.run_for(50 * MILLISECOND);
    cluster.stalled_index = None;
    cluster.run_for(50 * MILLISECOND);
    let result = cluster.responses.pop().map(|response| response.result);
    assert_eq!(result.map(|result| result.map(|data| data[0])), Some(Ok(1)));
}
