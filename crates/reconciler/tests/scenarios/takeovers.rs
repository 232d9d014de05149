//! Which initiator gets a host's NQN.

use std::time::Duration;

use uuid::Uuid;
use voldrain_reconciler::{HostRecord, Record, RecordKey};
use voldrain_types::control::{NodeMessage, Report};
use voldrain_types::{HostId, HostProbeResult, HostStatus, Initiator, create_instance_id, create_process_id};

use crate::model::Model;

const HOST: HostId = HostId(1);

fn create_id(create: fn([u8; 16]) -> Uuid, index: u32) -> Uuid {
    create(u128::from(index).to_be_bytes())
}

fn load_host(model: &Model) -> HostRecord {
    let Ok(Record::Host(host)) = Record::decode(&model.store[&RecordKey::Host(HOST)]) else {
        panic!("the host's record is invalid")
    };
    host
}

fn report_status(model: &mut Model, node_index: usize, status: HostStatus) {
    let (hosts, applied_revision) =
        (vec![HostStatus { host: HOST, ..status }], model.nodes[node_index].inventory.revision);
    model.send_message(
        node_index,
        NodeMessage::Report(Report { hosts, applied_revision, ..Default::default() }),
    );
}

/// Connects `id` to the first `node_count` nodes for 10 s, while the incumbent answers no probe. Returns whether it was admitted.
fn try_takeover(model: &mut Model, node_count: usize, id: Uuid, was_admitted: bool) -> bool {
    let is_admitted = |model: &Model| load_host(model).initiator.is_some_and(|incumbent| incumbent.id == id);
    let deadline = model.now + Duration::from_secs(10);
    while !is_admitted(model) && model.now < deadline {
        for index in 0..node_count {
            let node = &model.nodes[index];
            let number = node.inventory.hosts[&HOST].probe_number.filter(|_| !node.is_inventory_stalled);
            let status = HostStatus {
                candidates: vec![Initiator { id, addresses: vec!["192.0.2.1".into()] }],
                returning_candidates: Vec::from_iter(was_admitted.then_some(id)),
                probe_result: number.map(|number| HostProbeResult { number, is_answered: false }),
                ..Default::default()
            };
            report_status(model, index, status);
        }
        model.run_for(Duration::from_millis(50));
    }
    (0..node_count).for_each(|index| report_status(model, index, HostStatus::default()));
    is_admitted(model)
}

/// Returns a cluster whose volume is on the first `node_count` nodes, and whose host `id` owns.
fn create_owned_host(node_count: usize, id: Uuid) -> Model {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2][..node_count]);
    assert!(try_takeover(&mut model, node_count, id, false));
    model
}

fn restart_controller(model: &mut Model) {
    model.restart_controller();
    model.run_for(Duration::from_secs(2));
}

#[test]
fn fenced_initiator_is_refused_after_40_later_takeovers() {
    for (create, says_admitted, expected_count) in
        [(create_process_id as fn(_) -> _, true, 16), (create_instance_id, false, 17)]
    {
        let fenced_id = create_id(create, 0);
        let mut model = create_owned_host(3, fenced_id);
        for index in 1..=40 {
            assert!(try_takeover(&mut model, 3, create_id(create_process_id, index), false));
        }
        restart_controller(&mut model);
        assert!(!try_takeover(&mut model, 3, fenced_id, says_admitted), "the fenced initiator is admitted");
        assert!(model.core.get_summary().warnings.iter().any(|warning| warning.contains("was fenced")));
        assert_eq!(load_host(&model).fenced_initiators.len(), expected_count);
    }
}

#[test]
fn record_that_is_full_of_fenced_boots_admits_only_a_program_that_needs_no_entry() {
    let mut model = create_owned_host(3, create_id(create_instance_id, 0));
    let fenced_initiators = Vec::from_iter((1..=4096).map(|index| create_id(create_instance_id, index)));
    let record = HostRecord { fenced_initiators: fenced_initiators.clone(), ..load_host(&model) };
    model.store.insert(RecordKey::Host(HOST), Record::Host(record).encode());
    restart_controller(&mut model);
    assert!(!try_takeover(&mut model, 3, create_id(create_instance_id, 5000), false));
    assert!(model.core.get_summary().warnings.iter().any(|warning| warning.contains("voldrain delete host")));
    assert!(try_takeover(&mut model, 3, create_id(create_process_id, 5000), false));
    assert!(load_host(&model).fenced_initiators.starts_with(&fenced_initiators));
}

fn set_stalled_connections(model: &mut Model, node_index: usize, hosts: Option<Vec<HostId>>) {
    model.nodes[node_index].is_inventory_stalled = hosts.is_some();
    model.nodes[node_index].stalled_connections = hosts.unwrap_or_default();
    model.run_for(Duration::from_secs(1));
}

#[test]
fn incumbent_that_is_connected_to_a_stalled_node_is_not_fenced() {
    let mut model = create_owned_host(3, create_id(create_process_id, 0));
    let newcomer = create_id(create_process_id, 1);
    set_stalled_connections(&mut model, 2, Some(vec![HOST]));
    assert!(!try_takeover(&mut model, 3, newcomer, false), "the connected incumbent is fenced");
    set_stalled_connections(&mut model, 2, Some(Vec::new()));
    assert!(try_takeover(&mut model, 3, newcomer, false));
}

#[test]
fn incumbent_is_not_fenced_before_some_node_has_probed_it() {
    let mut model = create_owned_host(1, create_id(create_process_id, 0));
    let newcomer = create_id(create_process_id, 1);
    set_stalled_connections(&mut model, 0, Some(Vec::new()));
    assert!(!try_takeover(&mut model, 1, newcomer, false), "the incumbent is fenced without a probe");
    set_stalled_connections(&mut model, 0, None);
    assert!(try_takeover(&mut model, 1, newcomer, false));
}
