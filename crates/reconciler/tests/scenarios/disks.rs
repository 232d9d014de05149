//! Admission by disk identity, and `replace node`.

use std::time::Duration;

use uuid::Uuid;
use voldrain_api::{self as api, ErrorKind, RefusalReason, ReplacementOutcome};
use voldrain_reconciler::{Command, Record, RecordKey, Reply};
use voldrain_types::{DiskClaim, DiskGeneration, DiskId, DiskOrigin, GenerationToken, NodeId};

use crate::model::{Model, build_disk};
use crate::operator::*;

impl Model {
    /// Restarts the node on `disk`, and returns why it is refused.
    fn restart_with_disk(&mut self, index: usize, disk: DiskClaim) -> Option<RefusalReason> {
        self.kill_node(index);
        self.nodes[index].disk = Some(disk);
        self.start_node(index);
        self.run_for(Duration::from_secs(4));
        let node = self.get_node(index);
        assert_eq!(node.online, node.refused_disks.is_empty(), "{node:?}");
        node.refused_disks.first().map(|refused| refused.reason)
    }

    fn build_own_disk(&self, index: usize, generation: u64, tokens: &[u64]) -> DiskClaim {
        let cluster = self.core.get_summary().cluster_id;
        DiskClaim {
            origin: DiskOrigin::Joined { cluster, generation: DiskGeneration(generation) },
            tokens: tokens.iter().copied().map(GenerationToken).collect(),
            ..build_disk(index, None)
        }
    }

    fn replace_node(
        &mut self,
        index: usize,
        accept_data_loss: bool,
    ) -> Result<ReplacementOutcome, ErrorKind> {
        let request = api::ReplaceNodeRequest { accept_data_loss, powered_off: accept_data_loss };
        match self.execute(Command::ReplaceNode { node: get_name(index), request }) {
            Ok(Reply::Replaced(replacement)) => Ok(replacement.outcome),
            result => Err(result.unwrap_err().kind),
        }
    }
}

fn build_empty_disk(index: usize, id: u128) -> DiskClaim {
    DiskClaim { id: DiskId(Uuid::from_u128(id)), ..build_disk(index, None) }
}

#[test]
fn deleted_disk_stays_deleted_after_its_path_has_left_the_list() {
    let mut model = Model::new(3, 3);
    model.nodes[0].disk_space = Some(Default::default());
    let claim = build_empty_disk(0, 77);
    let list_states = |model: &mut Model, claims: &[&DiskClaim]| {
        let disks = Vec::from_iter(claims.iter().map(|claim| voldrain_types::FoundDisk {
            path: "/a".into(),
            claim: Some(DiskClaim::clone(claim)),
            error: None,
        }));
        model.send_message(0, voldrain_types::control::NodeMessage::DisksFound { disks });
        model.run_for(Duration::from_secs(2));
        Vec::from_iter(model.get_node(0).disk_statuses.into_iter().skip(1).map(|status| status.state))
    };
    let delete_disk = |model: &mut Model, path: &str| {
        let request = api::DiskRequest {
            disk: path.into(),
            action: api::DiskAction::Delete,
            accept_data_loss: false,
            powered_off: false,
        };
        model
            .execute(Command::UpdateDisk { node: get_name(0), request })
            .map(drop)
            .map_err(|error| error.kind)
    };
    assert_eq!(list_states(&mut model, &[&claim]), [api::DiskState::Opening]);
    assert_eq!(delete_disk(&mut model, "/a"), Ok(()));
    assert_eq!(list_states(&mut model, &[]), []);
    assert_eq!(list_states(&mut model, &[&claim]), [api::DiskState::Refused]);
    assert_eq!(
        (delete_disk(&mut model, "/a"), delete_disk(&mut model, "/b")),
        (Ok(()), Err(ErrorKind::NotFound))
    );
    assert_eq!(list_states(&mut model, &[&build_empty_disk(0, 78)]), [api::DiskState::Opening]);
}

#[test]
fn disk_is_admitted_after_starts_that_it_never_saw_confirmed_and_its_copies_are_not() {
    let mut model = Model::new(2, 2);
    assert_eq!(model.restart_with_disk(0, model.build_own_disk(0, 1, &[1, 2])), None);
    assert_eq!(model.restart_with_disk(0, model.build_own_disk(0, 1, &[1, 2, 3, 4])), None);
    assert_eq!(model.get_node(0).disks[0].generation, 3);
    for tokens in [&[1, 9][..], &[1, 2, 3, 9]] {
        assert_eq!(
            model.restart_with_disk(0, model.build_own_disk(0, 1, tokens)),
            Some(RefusalReason::Cloned)
        );
    }
    assert_eq!(model.restart_with_disk(0, model.build_own_disk(0, 3, &[4, 5])), None);
}

#[test]
fn disk_whose_generation_is_ahead_of_the_store_is_admitted() {
    let mut model = Model::new(2, 2);
    assert_eq!(model.restart_with_disk(0, model.build_own_disk(0, 7, &[70, 80])), None);
    assert_eq!(model.get_node(0).disks[0].generation, 8);
}

#[test]
fn later_copy_is_not_ahead_after_an_earlier_one_was_accepted() {
    let mut model = Model::new(2, 2);
    model.restart_with_disk(0, model.build_own_disk(0, 7, &[70, 80]));
    model.restart_with_disk(0, build_empty_disk(0, 100));
    assert_eq!(model.replace_node(0, false), Ok(ReplacementOutcome::Accepted));
    assert_eq!(
        model.restart_with_disk(0, model.build_own_disk(0, 1, &[1, 2])),
        Some(RefusalReason::Superseded)
    );
    assert_eq!(model.replace_node(0, false), Ok(ReplacementOutcome::Accepted));
    assert_eq!(
        model.restart_with_disk(0, model.build_own_disk(0, 8, &[80, 90])),
        Some(RefusalReason::Cloned)
    );
}

#[test]
fn repeated_replacement_keeps_the_accepted_disk() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    assert_eq!(model.restart_with_disk(0, build_empty_disk(0, 100)), Some(RefusalReason::Empty));
    for _ in 0..20 {
        assert_ne!(model.replace_node(0, false).unwrap(), ReplacementOutcome::DeclaredLost);
        model.run_for(Duration::from_millis(10));
    }
    model.restart_controller();
    assert_ne!(model.replace_node(0, false), Ok(ReplacementOutcome::DeclaredLost));
    model.wait_until_healthy();
    assert_eq!(model.get_node(0).disks[0].id, Uuid::from_u128(100));
}

#[test]
fn last_current_copy_is_not_declared_lost_without_consent() {
    let mut model = Model::new(4, 4);
    model.create_volume(&[0, 1, 2]);
    (0..3).for_each(|index| model.kill_node(index));
    model.run_for(Duration::from_secs(40));
    assert_eq!(model.replace_node(0, false), Ok(ReplacementOutcome::DeclaredLost));
    assert_eq!(model.replace_node(1, false), Ok(ReplacementOutcome::DeclaredLost));
    assert_eq!(model.replace_node(2, false), Err(ErrorKind::Unsafe));
    assert_eq!(model.replace_node(2, true), Ok(ReplacementOutcome::DeclaredLost));
    assert!(
        model.core.get_summary().warnings.iter().any(|warning| warning.contains("node-2 is declared lost"))
    );
}

#[test]
fn successor_fences_a_salvage_only_if_it_has_the_endpoint_of_its_predecessor() {
    for has_other_endpoint in [false, true] {
        let mut model = Model::new(4, 4);
        model.create_volume(&[0, 1, 2]);
        (0..3).for_each(|index| model.kill_node(index));
        model.run_for(Duration::from_secs(40));
        model.nodes[0].replication_endpoint.port += u16::from(has_other_endpoint);
        model.nodes[0].replica_condition = Some(voldrain_types::ReplicaCondition::Untrusted);
        assert_eq!(model.restart_with_disk(0, model.build_own_disk(0, 1, &[9])), Some(RefusalReason::Cloned));
        assert_eq!(model.replace_node(0, false), Ok(ReplacementOutcome::Accepted));
        model.run_for(Duration::from_secs(5));
        let error_kind = model.recover_volume(0, &[]).err().map(|error| error.kind);
        assert_eq!(error_kind, has_other_endpoint.then_some(ErrorKind::Unsafe));
    }
}

#[test]
fn second_old_disk_among_the_required_members_needs_consent() {
    let mut model = Model::new(4, 4);
    model.create_volume(&[0, 1, 2]);
    (0..3).for_each(|index| model.kill_node(index));
    assert_eq!(model.restart_with_disk(0, model.build_own_disk(0, 1, &[9])), Some(RefusalReason::Cloned));
    // It stops before it is compared with another replica.
    model.kill_node(0);
    assert_eq!(model.replace_node(0, false), Ok(ReplacementOutcome::Accepted));
    assert_eq!(model.restart_with_disk(1, model.build_own_disk(1, 1, &[9])), Some(RefusalReason::Cloned));
    assert_eq!(model.replace_node(1, false), Err(ErrorKind::Unsafe));
}

#[test]
fn node_of_release_0_1_0_is_admitted_with_its_data_and_not_with_an_empty_disk() {
    let mut model = Model::new(2, 2);
    let key = RecordKey::Node(NodeId(1));
    let Ok(Record::Node(mut record)) = Record::decode(&model.store[&key]) else {
        panic!("node 1 has no record")
    };
    let index = record.name["node-".len()..].parse().unwrap();
    record.disks = Default::default();
    model.store.insert(key, Record::Node(record).encode());
    model.kill_node(index);
    model.nodes.iter_mut().for_each(|node| node.inventory = Default::default());
    model.restart_controller();
    assert_eq!(model.restart_with_disk(index, build_empty_disk(index, 100)), Some(RefusalReason::Empty));
    assert_eq!(model.restart_with_disk(index, model.build_own_disk(index, 0, &[5])), None);
    let copy = DiskClaim { id: DiskId(Uuid::from_u128(101)), ..model.build_own_disk(index, 0, &[6]) };
    assert_eq!(model.restart_with_disk(index, copy), Some(RefusalReason::Foreign));
}

#[test]
fn disk_with_the_writes_between_a_stale_replica_and_a_delta_needs_consent() {
    for (lost_index, expected) in [(1, Ok(ReplacementOutcome::DeclaredLost)), (2, Err(ErrorKind::Unsafe))] {
        let mut model = Model::new(4, 4);
        model.create_volume_without_demotion(&[0, 1, 2]);
        for index in [1, 2] {
            model.drain(&[index], "patch", true);
            model.wait_for_state(&[index], api::NodeState::Retired);
        }
        (0..3).for_each(|index| model.kill_node(index));
        model.run_for(Duration::from_secs(40));
        assert_eq!(model.replace_node(lost_index, false), Ok(ReplacementOutcome::DeclaredLost));
        assert_eq!(model.replace_node(0, false), expected);
    }
}

#[test]
fn ephemeral_disks_retire_only_while_each_write_keeps_min_copies() {
    for (ephemeral_nodes, expected_count) in [(&[1][..], 2), (&[1, 2], 1)] {
        let mut model = Model::new(6, 6);
        for &index in ephemeral_nodes {
            model.kill_node(index);
            model.nodes[index].has_ephemeral_disks = true;
            model.start_node(index);
        }
        model.run_for(Duration::from_secs(10));
        model.create_volume(&[0, 1, 2]);
        model.drain(&[1, 2], "patch", true);
        model.run_for(Duration::from_secs(30));
        let (retired, blocked): (Vec<_>, Vec<_>) =
            [1, 2].into_iter().partition(|&index| model.get_node(index).state == api::NodeState::Retired);
        assert_eq!(retired.len(), expected_count);
        assert!(blocked.iter().all(|&index| !model.list_blocker_reasons(index).is_empty()));
    }
}

#[test]
fn running_node_keeps_its_name_against_a_clone_that_reaches_a_new_leader_first() {
    let mut model = Model::new(3, 3);
    model.kill_node(2);
    model.nodes[0].is_cut_off = true;
    model.restart_controller();
    model.nodes[2].name = get_name(0);
    model.nodes[2].disk = Some(model.build_own_disk(0, 1, &[1, 2]));
    model.nodes[2].replication_endpoint.port = 1;
    model.start_node(2);
    model.run_for(Duration::from_secs(1));
    model.nodes[0].is_cut_off = false;
    model.run_for(Duration::from_secs(10));
    let node = model.get_node(0);
    assert_eq!((node.online, node.disks[0].generation), (true, 1));
}
