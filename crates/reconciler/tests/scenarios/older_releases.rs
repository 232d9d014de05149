//! No daemon of an older release drops a field that it cannot read, and what it has stored stays usable.

use std::sync::Arc;
use std::time::Duration;

use uuid::Uuid;
use voldrain_api as api;
use voldrain_reconciler::{Command, Record, RecordKey};
use voldrain_types::control::NodeMessage;
use voldrain_types::{DiskClaim, DiskId, DiskKey, FEATURE_LEVEL, FoundDisk, MIN_FEATURE_LEVEL, VerifyReport};

use crate::model::{Model, ModelNode, build_disk};
use crate::operator::*;
use crate::store_rollback::{has_warning, wait_for_recovery};

type Store = std::collections::BTreeMap<RecordKey, Vec<u8>>;

pub const DISK_PATH: &str = "/mnt/a";

impl Model {
    /// Restarts the node with one additional disk, which takes all its new replicas.
    pub fn add_disk(&mut self, index: usize) {
        let claim =
            DiskClaim { id: DiskId(Uuid::from_u128(1000 + index as u128)), ..build_disk(index, None) };
        self.restart_node_with(index, |node| {
            node.additional_disks =
                vec![FoundDisk { path: DISK_PATH.into(), claim: Some(claim), error: None }];
            node.disk_space = Some(Default::default());
        });
    }

    pub fn restart_node_with(&mut self, index: usize, change: impl FnOnce(&mut ModelNode)) {
        self.kill_node(index);
        change(&mut self.nodes[index]);
        self.start_node(index);
        self.run_for(Duration::from_secs(4));
    }
}

/// Returns `store` as it was when only `upgraded_count` nodes had run a later release than 0.3.0.
pub fn convert_to_release_0_3_0(store: &Store, upgraded_count: usize) -> Store {
    let convert_record = |bytes: &Vec<u8>| {
        let mut record = Record::decode(bytes).unwrap();
        match &mut record {
            Record::Cluster(cluster) => (cluster.common_feature_level, cluster.history.witnesses) = (1, None),
            Record::Node(node) if node.id.0 as usize > upgraded_count => node.feature_level = 1,
            _ => {}
        }
        record.encode()
    };
    store.iter().map(|(key, bytes)| (*key, convert_record(bytes))).collect()
}

/// Release 0.4.0 refuses to lead if the first byte of any record is above 3.
fn can_release_0_4_0_lead(model: &Model) -> bool {
    model.store.values().all(|bytes| bytes[0] <= 3)
}

/// Restarts node 2 with `feature_level`, and returns why it is refused.
fn find_refusal(model: &mut Model, feature_level: u32) -> Option<String> {
    model.restart_node_with(2, |node| node.feature_level = Some(feature_level));
    (!model.get_node(2).online).then(|| model.nodes[2].refusal.clone().expect("the node is refused"))
}

#[test]
fn node_of_a_release_before_0_4_0_is_refused_with_the_upgrade_step() {
    let mut model = Model::new(3, 3);
    for feature_level in 0..MIN_FEATURE_LEVEL {
        let refusal = find_refusal(&mut model, feature_level).unwrap();
        assert!(refusal.contains("stop all nodes, upgrade them"), "{refusal}");
    }
}

#[test]
fn daemons_of_release_0_4_0_are_refused_only_once_a_newer_feature_is_required() {
    let mut model = Model::new(3, 3);
    model.create_volume_without_demotion(&[0, 1, 2]);
    assert_eq!(find_refusal(&mut model, MIN_FEATURE_LEVEL), None);
    assert_eq!(find_refusal(&mut model, FEATURE_LEVEL), None);
    assert!(can_release_0_4_0_lead(&model));

    let bytes = model.store.get_mut(&RecordKey::Cluster).unwrap();
    let Ok(Record::Cluster(mut cluster)) = Record::decode(bytes) else { panic!("the record is invalid") };
    cluster.required_feature_level = FEATURE_LEVEL;
    *bytes = Record::Cluster(cluster).encode();
    model.restart_controller();
    let refusal = find_refusal(&mut model, MIN_FEATURE_LEVEL).unwrap();
    assert!(refusal.contains("uses features of level 3: upgrade it"), "{refusal}");
    assert!(!can_release_0_4_0_lead(&model));
}

fn list_member_disks(model: &Model) -> Vec<DiskKey> {
    let (_, bytes) = model.store.iter().find(|(key, _)| matches!(key, RecordKey::Volume(_))).unwrap();
    let Ok(Record::Volume(stored)) = Record::decode(bytes) else { panic!("the record is invalid") };
    stored.record.members.iter().map(|member| member.disk).collect()
}

#[test]
fn inventory_of_release_0_2_0_erases_no_disk_of_a_member() {
    for (is_in_backup, is_old_inventory_first) in [(true, false), (false, false), (false, true)] {
        let mut model = Model::new(3, 3);
        (0..2).for_each(|index| model.add_disk(index));
        let early_backup = model.store.clone();
        model.create_volume(&[0, 1, 2]);
        let backup = if is_in_backup { model.store.clone() } else { early_backup };
        let expected = list_member_disks(&model);
        assert_ne!(expected[0], DiskKey::DataDirectory);
        // The first inventory has a newer record than the others.
        if is_old_inventory_first {
            (0..2).for_each(|index| model.nodes[index].is_cut_off = true);
            model.submit(build_detach(true));
            model.run_for(Duration::from_millis(50));
        }
        let inventory = &mut model.nodes[2].inventory;
        inventory.records.clear();
        for record in inventory.volumes.values_mut() {
            Arc::make_mut(record).members.iter_mut().for_each(|member| member.disk = DiskKey::DataDirectory);
        }
        model.nodes[2].is_cut_off = !is_old_inventory_first;
        model.restore_store(&backup);
        model.run_for(Duration::from_millis(500));
        model.nodes.iter_mut().for_each(|node| node.is_cut_off = false);
        wait_for_recovery(&mut model);
        assert_eq!(list_member_disks(&model), expected, "{is_in_backup} {is_old_inventory_first}");
    }
}

#[test]
fn unverified_volume_of_release_0_2_0_is_warned_of_until_the_nodes_are_upgraded() {
    let mut model = Model::new(0, 1);
    for index in 0..3 {
        model.nodes.push(ModelNode::default());
        model.nodes[index].name = get_name(index);
        model.restart_node_with(index, |node| node.feature_level = Some(MIN_FEATURE_LEVEL));
    }
    model.create_volume(&[0, 1, 2]);
    assert!(!has_warning(&model, "verify --all"));
    for bytes in model.store.values_mut() {
        if let Ok(Record::Volume(mut volume)) = Record::decode(bytes) {
            volume.verified_at_ms = 0;
            *bytes = Record::Volume(volume).encode();
        }
    }
    model.restart_controller();
    for index in 0..3 {
        assert!(has_warning(&model, "verify --all"), "{index} nodes are upgraded");
        model.restart_node_with(index, |node| node.feature_level = None);
    }
    assert!(!has_warning(&model, "verify --all"));
}

#[test]
fn volume_of_an_earlier_release_gets_no_snapshot_until_a_complete_verification_finds_no_weak_checksum() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    for bytes in model.store.values_mut() {
        if let Ok(Record::Volume(mut volume)) = Record::decode(bytes) {
            volume.has_strong_checksums = false;
            *bytes = Record::Volume(volume).encode();
        }
    }
    model.restart_controller();
    model.run_for(Duration::from_secs(8));
    let replicas = Vec::from_iter(model.nodes.iter().flat_map(|node| node.replicas.keys().copied()));
    let request = api::SnapshotRequest { name: "snapshot".into(), volume: "volume".into() };
    for (replica_count, corrupt_block_count, has_strong_checksums) in
        [(3, 0, false), (2, 0, true), (3, 1, true), (3, 0, true)]
    {
        let error = model.execute(Command::CreateSnapshot(request.clone())).unwrap_err();
        assert!(error.message.contains("voldrain verify volume"), "{error}");
        model.submit(Command::Verify { volume: "volume".into() });
        model.wait_until("a comparison", |model| !model.verify_requests.is_empty());
        let (_, request_id) = model.verify_requests.pop().unwrap();
        let compared_replicas = replicas[..replica_count].to_vec();
        let report = VerifyReport {
            compared_replicas,
            corrupt_block_count,
            has_strong_checksums,
            ..Default::default()
        };
        model.send_message(0, NodeMessage::VerifyFinished { request_id, result: Ok(report) });
        model.run_for(Duration::from_secs(1));
    }
    model.submit(Command::CreateSnapshot(request));
    model.wait_until("the request to the target", |model| model.snapshot_request_count > 0);
}
