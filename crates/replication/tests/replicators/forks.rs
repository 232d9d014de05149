//! A member whose blocks belong to an abandoned history never becomes complete.

use voldrain_storage::{ALL_BLOCKS, Gap, Lineage};
use voldrain_types::FailureReason;

use super::*;

impl Cluster {
    pub(super) fn get_replica_status(&self, node: u64) -> &ReplicaStatus {
        self.replica_statuses.iter().rfind(|status| status.replica == ReplicaId(node)).unwrap()
    }

    pub(super) fn restart_node(&mut self, node: usize, disk: MemoryDisk) {
        self.replicators[node] = start_replicator(node as u32, build_config(), open_store(&disk));
        self.disks[node] = disk;
    }
}

/// Returns a cluster in which nodes 0 and 1 have continued in epoch 2 without the last `lost_write_count` writes of node 2.
/// Unless `has_lineage`, they have caught up from a target that sends no lineage, like one of release 0.2.0.
fn create_fork(lost_write_count: usize, has_lineage: bool) -> Cluster {
    let mut cluster = Cluster::start();
    cluster.store_blocks(1000..2000);
    let images = [0, 1].map(|index| cluster.disks[index].clone_disk());
    for _ in 0..lost_write_count {
        assert!(cluster.try_request(0, 1, build_write(4096)));
    }
    cluster.run_for(2000 * MILLISECOND);
    for (node, image) in (0..).zip(&images) {
        let (mut store, replica) = (open_store(image), ReplicaId(node.into()));
        let last = store.get_state(replica).unwrap().get_last_position();
        let to = Position { epoch: Epoch(2), sequence: SequenceNumber(last.sequence.0 + 10) };
        let lineage = Lineage { epoch_ends: Vec::from_iter(has_lineage.then_some(last)) };
        store.submit_record(
            replica,
            Record::Skip {
                to,
                delta_start: None,
                lineage,
                snapshots: Vec::new(),
                fill_progress: Default::default(),
            },
        );
        let progress = Some(Gap { blocks: ALL_BLOCKS, after: to.sequence });
        store.submit_record(replica, Record::Install { extents: Vec::new(), progress, source: None });
        cluster.replicators[node as usize] = start_replicator(node, build_config(), store);
    }
    cluster.records.iter_mut().for_each(|record| record.epoch = Epoch(2));
    cluster.records[0].members[2].role = Role::Syncing;
    cluster
}

fn get_final_condition(mut cluster: Cluster) -> ReplicaCondition {
    cluster.move_target(1, None);
    cluster.run_for(3000 * MILLISECOND);
    assert_eq!(cluster.run_request(READ), Some(Ok(vec![0; 4096].into())));
    cluster.get_replica_status(2).condition
}

#[test]
fn forked_member_is_diverged_if_the_lineage_includes_its_epoch() {
    assert_eq!(get_final_condition(create_fork(3, true)), ReplicaCondition::Diverged);
}

#[test]
fn forked_member_is_diverged_if_the_lineage_starts_after_its_epoch() {
    assert_eq!(get_final_condition(create_fork(3, false)), ReplicaCondition::Diverged);
}

#[test]
fn forked_member_is_diverged_again_after_a_restart() {
    let mut cluster = create_fork(3, false);
    cluster.move_target(1, None);
    cluster.run_for(3000 * MILLISECOND);
    cluster.restart_node(2, cluster.disks[2].clone_disk());
    cluster.replica_statuses.clear();
    assert_eq!(get_final_condition(cluster), ReplicaCondition::Diverged);
}

#[test]
fn intact_member_is_trusted_if_the_lineage_starts_after_its_epoch() {
    assert_eq!(get_final_condition(create_fork(0, false)), ReplicaCondition::Trusted);
}

#[test]
fn salvage_rejects_a_member_that_precedes_the_lineage_of_a_complete_replica() {
    let mut cluster = create_fork(3, false);
    cluster.start_salvage(1);
    cluster.run_for(3000 * MILLISECOND);
    assert_eq!(cluster.get_replica_status(2).condition, ReplicaCondition::Diverged);
    cluster.records[0].members.truncate(2);
    cluster.salvage_volume(1);
    assert_eq!(cluster.run_request(READ), Some(Ok(vec![0; 4096].into())));
}

/// Leaves volume 0 with the delta on node 1 and the full replica on node 2.
fn keep_delta_and_node_2(cluster: &mut Cluster) {
    let start = cluster.replicators[1].get_store().get_state(ReplicaId(1)).map(|state| state.committed);
    cluster.records[0].members[1].kind = MemberKind::Delta { start };
    cluster.records[0].members.remove(0);
    cluster.records[0].members[1].role = Role::InSync;
}

fn check_wait_for_node_2(cluster: &mut Cluster) {
    cluster.run_for(5000 * MILLISECOND);
    let status = cluster.target_statuses.iter().rfind(|status| status.volume == VolumeId(0)).unwrap();
    assert_eq!(status.unproven_replicas, [ReplicaId(2)], "{status:?}");
    assert!(matches!(status.phase, TargetPhase::Unverified | TargetPhase::Restoring), "{status:?}");
    assert_eq!(cluster.run_request(READ), Some(Err(HostError::Inaccessible)));
}

#[test]
fn salvage_does_not_merge_a_forked_member_that_precedes_the_lineage_of_a_delta() {
    let mut cluster = create_fork(3, false);
    keep_delta_and_node_2(&mut cluster);
    cluster.start_salvage(2);
    check_wait_for_node_2(&mut cluster);
    let state = cluster.replicators[2].get_store().get_state(ReplicaId(2)).unwrap();
    assert_eq!(state.committed.epoch, Epoch(1), "the salvage has merged an abandoned write");

    cluster.records[0].lifecycle.accept_unproven_replicas();
    cluster.move_target(2, None);
    cluster.finish_salvage();
    assert_eq!(cluster.run_request(READ), Some(Ok(vec![1; 4096].into())));
}

#[test]
fn salvage_needs_no_consent_for_a_member_that_the_lineage_of_a_delta_includes() {
    let mut cluster = create_fork(0, true);
    keep_delta_and_node_2(&mut cluster);
    cluster.salvage_volume(2);
    assert_eq!(cluster.run_request(READ), Some(Ok(vec![0; 4096].into())));
}

/// Makes node 1 a delta that starts where node 2 has stopped.
fn make_node_1_a_delta(cluster: &mut Cluster) {
    let sequence = cluster.replicators[2].get_store().get_state(ReplicaId(2)).unwrap().committed.sequence;
    let start = Position { epoch: Epoch(2), sequence };
    let to = cluster.replicators[1].get_store().get_state(ReplicaId(1)).unwrap().committed;
    let (mut store, replica) = (open_store(&MemoryDisk::new(1)), ReplicaId(1));
    store.create_replica(replica, VolumeId(0));
    store.submit_record(
        replica,
        Record::Skip {
            to,
            delta_start: Some(start),
            lineage: Lineage::default(),
            snapshots: Vec::new(),
            fill_progress: Default::default(),
        },
    );
    let progress = Some(Gap { blocks: ALL_BLOCKS, after: to.sequence });
    store.submit_record(replica, Record::Install { extents: Vec::new(), progress, source: None });
    cluster.replicators[1] = start_replicator(1, build_config(), store);
    let member = &mut cluster.records[0].members[1];
    (member.role, member.kind) = (Role::Delta, MemberKind::Delta { start: Some(start) });
}

/// Starts a restore on the forked node 2, beside two deltas.
fn start_restore_on_forked_member() -> Cluster {
    let mut cluster = create_fork(3, false);
    let state = cluster.replicators[2].get_store().get_state(ReplicaId(2)).unwrap();
    let start = Some(Position { epoch: Epoch(2), sequence: state.committed.sequence });
    for member in &mut cluster.records[0].members[..2] {
        (member.role, member.kind) = (Role::Delta, MemberKind::Delta { start });
    }
    cluster.move_target(2, None);
    cluster.run_for(3000 * MILLISECOND);
    cluster
}

#[test]
fn restore_does_not_continue_from_a_forked_member_that_precedes_the_lineage_of_the_deltas() {
    let mut cluster = start_restore_on_forked_member();
    assert!(
        cluster.run_request(READ) != Some(Ok(vec![1; 4096].into())),
        "the restore serves an abandoned write"
    );
    check_wait_for_node_2(&mut cluster);
}

#[test]
fn salvage_does_not_merge_a_member_whose_comparison_is_pending() {
    let mut cluster = start_restore_on_forked_member();
    cluster.records[0].members[2].role = Role::InSync;
    cluster.start_salvage(2);
    check_wait_for_node_2(&mut cluster);
}

/// As a syncing member, node 2 continues the delta's log, so that its position no longer shows the fork.
#[test]
fn restore_on_an_empty_replica_copies_nothing_from_an_unproven_member() {
    for role in [Role::Stale, Role::Syncing] {
        let mut cluster = create_fork(3, false);
        make_node_1_a_delta(&mut cluster);
        cluster.restart_node(0, MemoryDisk::new(1));
        cluster.restart_node(2, cluster.disks[2].clone_disk());
        cluster.records[0].members[0].role = Role::Syncing;
        cluster.records[0].members[2].role = role;
        (cluster.records[0].replica_count, cluster.records[0].min_copies) = (1, 1);
        cluster.move_target(0, None);
        check_wait_for_node_2(&mut cluster);
        assert_eq!(cluster.replicators[0].get_statistics().catch_up_bytes, 0, "{role:?}");
    }
}

/// A skip would erase the position that shows the need for a comparison, which an older release does not record.
#[test]
fn member_of_an_older_release_that_precedes_the_lineage_catches_up_only_after_its_upgrade() {
    for (lost_write_count, expected) in [(3, ReplicaCondition::Diverged), (0, ReplicaCondition::Trusted)] {
        let mut cluster = create_fork(lost_write_count, false);
        cluster.has_old_sources = true;
        cluster.move_target(1, None);
        cluster.run_for(3000 * MILLISECOND);
        let state = cluster.replicators[2].get_store().get_state(ReplicaId(2)).unwrap();
        assert_eq!(state.get_last_position().epoch, Epoch(1), "the member has continued the log");
        let status = cluster.target_statuses.iter().rfind(|status| status.volume == VolumeId(0)).unwrap();
        assert_eq!(status.members[2].health, MemberHealth::Failed(FailureReason::Refused));
        assert!(cluster.run_request(READ).is_some_and(|result| result.is_ok()));

        cluster.has_old_sources = false;
        cluster.restart_node(2, cluster.disks[2].clone_disk());
        assert_eq!(get_final_condition(cluster), expected);
    }
}

/// The copy omits block 0, whose overwrite only the target has committed when the comparison starts.
#[test]
fn intact_member_is_trusted_if_a_block_of_its_gap_is_overwritten_during_its_catch_up() {
    let mut cluster = create_fork(0, false);
    cluster.records[0].members[2].role = Role::Stale;
    cluster.move_target(1, None);
    cluster.store_blocks(0..1);
    cluster.refusing_indexes = vec![0, 1];
    cluster.set_role(2, Role::Syncing);
    cluster.run_for(10 * MILLISECOND);
    assert_eq!(cluster.run_request(build_write(4096)), Some(Ok(Bytes::new())));
    cluster.refusing_indexes = vec![0];
    cluster.run_for(3000 * MILLISECOND);
    assert_eq!(cluster.get_replica_status(2).condition, ReplicaCondition::Trusted);
}
