//! Notices, log pages and preparation.

use voldrain_nvme::codec::*;
use voldrain_nvme::server::Output;
use voldrain_types::control::{HostEntry, Update};
use voldrain_types::*;

use crate::fixture::*;

const IDENTIFY_NAMESPACE: Operation = Operation::Identify { kind: identify_kind::NAMESPACE, nsid: NSID };
const LIST_NAMESPACES: Operation = Operation::Identify { kind: identify_kind::ACTIVE_NAMESPACES, nsid: 0 };

#[test]
fn change_before_the_log_is_read_needs_no_second_notice_and_one_after_it_does() {
    let (mut fixture, Queues { admin, .. }) = Fixture::new_serving();
    fixture.set_path_state(PathState::Inaccessible);
    fixture.send_event_request(admin);
    assert_eq!(fixture.receive_notice(admin), Notice::AnaChanged);
    fixture.send_event_request(admin);
    fixture.set_path_state(PathState::NonOptimized);
    assert_eq!(fixture.fetch_ana_state(admin), AnaState::NonOptimized);
    assert_eq!(fixture.receive_pdu(admin), None);
    fixture.set_path_state(PathState::Inaccessible);
    assert_eq!(fixture.receive_notice(admin), Notice::AnaChanged);
}

#[test]
fn host_may_send_io_until_it_has_read_that_its_path_is_inaccessible() {
    let (mut fixture, Queues { admin, .. }) = Fixture::new_serving();
    assert!(fixture.target.has_usable_path());
    fixture.set_path_state(PathState::Inaccessible);
    assert!(fixture.target.may_receive_io() && !fixture.target.has_usable_path());
    assert_eq!(fixture.fetch_ana_state(admin), AnaState::Inaccessible);
    assert!(!fixture.target.may_receive_io());
}

#[test]
fn volume_is_prepared_once_the_host_has_identified_it_and_then_read_the_log() {
    let mut fixture = Fixture::new();
    let admin = fixture.connect_host().admin;
    fixture.set_path_state(PathState::NonOptimized);
    fixture.fetch_ana_state(admin);
    fixture.fetch_page(admin, IDENTIFY_NAMESPACE);
    assert!(
        fixture.target.has_identified_namespace(HOST, NSID) && !fixture.target.is_volume_prepared(VOLUME)
    );
    fixture.fetch_ana_state(admin);
    fixture.fetch_ana_state(admin);
    assert_eq!(fixture.events[1..], [Output::VolumePrepared(VOLUME)]);
}

#[test]
fn host_that_disconnects_no_longer_delays_preparation() {
    let mut fixture = Fixture::new();
    let admin = fixture.connect_host().admin;
    fixture.set_path_state(PathState::NonOptimized);
    fixture.target.handle_connection_closed(fixture.now, admin);
    fixture.process();
    assert_eq!(fixture.events.last(), Some(&Output::VolumePrepared(VOLUME)));
}

#[test]
fn growth_raises_a_notice_and_keeps_the_identifiers() {
    let (mut fixture, Queues { admin, io }) = Fixture::new_serving();
    fixture.send_event_request(admin);
    let record = VolumeRecord { size_bytes: 2 * VOLUME_BYTES, ..create_record(VOLUME, HOST, NSID) };
    fixture.apply_update(assign_record(record.clone()));
    assert_eq!(fixture.receive_notice(admin), Notice::NamespacesChanged);
    assert_eq!(decode_namespace_list(&fixture.fetch_log(admin, log_id::CHANGED_NAMESPACES)), [NSID]);
    let namespace = IdentifyNamespace::decode(&fixture.fetch_page(admin, IDENTIFY_NAMESPACE)).unwrap();
    assert_eq!((namespace.size_blocks * 4096, namespace.volume_name), (record.size_bytes, record.name));
    let descriptors = Operation::Identify { kind: identify_kind::NAMESPACE_DESCRIPTORS, nsid: NSID };
    assert_eq!(decode_namespace_uuid(&fixture.fetch_page(admin, descriptors)), Ok(record.uuid));
    fixture.send_read(io, VOLUME_BYTES / 4096, 1);
    assert_eq!(fixture.requests.len(), 1);
}

#[test]
fn host_stays_connected_to_learn_that_its_last_namespace_is_gone() {
    let (mut fixture, Queues { admin, io }) = Fixture::new_serving();
    fixture.send_event_request(admin);
    fixture.target.handle_snapshot(fixture.now, &Update::default());
    fixture.process();
    assert_eq!(fixture.receive_notice(admin), Notice::NamespacesChanged);
    assert_eq!(decode_namespace_list(&fixture.fetch_page(admin, LIST_NAMESPACES)), []);
    fixture.send_write(io, 1);
    assert_eq!(fixture.receive_completion(io).status, Status::ANA_INACCESSIBLE);
}

#[test]
fn delta_replica_is_not_a_path() {
    let (mut fixture, Queues { admin, .. }) = Fixture::new_serving();
    let mut record = create_record(VolumeId(11), HOST, NSID + 1);
    record.members[0].kind = MemberKind::Delta { start: None };
    fixture.apply_update(assign_record(record));
    assert_eq!(decode_namespace_list(&fixture.fetch_page(admin, LIST_NAMESPACES)), [NSID]);
}

#[test]
fn ana_log_fits_the_buffer_of_a_host_that_connected_with_fewer_namespaces() {
    let (mut fixture, Queues { admin, .. }) = Fixture::new_serving();
    let page = fixture.fetch_page(admin, Operation::Identify { kind: identify_kind::CONTROLLER, nsid: 0 });
    let controller = IdentifyController::decode(&page).unwrap();
    let length = controller.get_ana_log_bytes();
    assert!(controller.get_ana_log_bytes() <= controller.get_max_transfer_bytes().unwrap());
    let records = (100..100 + 16_383).map(|nsid| create_record(VolumeId(nsid.into()), HOST, nsid));
    let assignments = records.flat_map(|record| assign_record(record).assignments).collect();
    fixture.apply_update(Update { assignments, ..Update::default() });
    assert!(!fixture.is_closed(admin));

    let read_log = Operation::GetLogPage { log_id: log_id::ANA, retain_event: false, offset: 0, length };
    fixture.send_command(admin, read_log, DataTransfer::Transport(length as u32), &[]);
    let entries = decode_ana_log(&fixture.receive_data(admin)).unwrap();
    let optimized = Vec::from_iter(entries.iter().filter(|entry| entry.state == AnaState::Optimized));
    assert_eq!((entries.len(), optimized.len(), optimized[0].nsid), (16_384, 1, NSID));
    let namespace = IdentifyNamespace::decode(&fixture.fetch_page(admin, IDENTIFY_NAMESPACE)).unwrap();
    assert_eq!(namespace.ana_group_id, optimized[0].group_id);
}

#[test]
fn host_that_connects_with_many_namespaces_gets_one_group_for_each_state() {
    let (mut fixture, _) = Fixture::new_serving();
    let records = (100..100 + 1024).map(|nsid| create_record(VolumeId(nsid.into()), HOST, nsid));
    let assignments = records.flat_map(|record| assign_record(record).assignments).collect();
    fixture.apply_update(Update { assignments, ..Update::default() });
    let admin = fixture.connect_admin(HOST_NQN, SUBSYSTEM_NQN);
    let read_log =
        Operation::GetLogPage { log_id: log_id::ANA, retain_event: false, offset: 0, length: 8192 };
    fixture.send_command(admin, read_log, DataTransfer::Transport(8192), &[]);
    let entries = decode_ana_log(&fixture.receive_data(admin)).unwrap();
    let group_ids = std::collections::BTreeSet::from_iter(entries.iter().map(|entry| entry.group_id));
    assert_eq!((entries.len(), group_ids.len()), (1025, 2));
}

#[test]
fn long_scan_gets_one_notice_when_it_pauses_and_one_when_it_is_complete() {
    let (mut fixture, _) = Fixture::new_serving();
    let records = (100..300).map(|nsid| create_record(VolumeId(nsid.into()), HOST, nsid));
    let assignments = records.flat_map(|record| assign_record(record).assignments).collect();
    fixture.apply_update(Update { assignments, ..Update::default() });
    let admin = fixture.connect_admin(HOST_NQN, SUBSYSTEM_NQN);
    let identify_namespaces = |fixture: &mut Fixture, nsids: std::ops::Range<u32>| {
        for nsid in nsids {
            fixture.fetch_page(admin, Operation::Identify { kind: identify_kind::NAMESPACE, nsid });
        }
    };
    let read_log =
        Operation::GetLogPage { log_id: log_id::ANA, retain_event: false, offset: 0, length: 4096 };
    identify_namespaces(&mut fixture, 100..250);
    fixture.fetch_page(admin, read_log);
    fixture.send_event_request(admin);
    identify_namespaces(&mut fixture, 250..260);
    assert_eq!(fixture.receive_pdu(admin), None);
    fixture.advance_time(std::time::Duration::from_secs(2));
    assert_eq!(fixture.receive_notice(admin), Notice::AnaChanged);

    fixture.fetch_page(admin, read_log);
    identify_namespaces(&mut fixture, 260..300);
    fixture.fetch_page(admin, IDENTIFY_NAMESPACE);
    fixture.send_event_request(admin);
    assert_eq!(fixture.receive_notice(admin), Notice::AnaChanged);
}

#[test]
fn persistent_discovery_connection_learns_of_a_new_node() {
    let (mut fixture, queues) = Fixture::new_serving();
    let discovery = fixture.connect_admin(HOST_NQN, DISCOVERY_NQN);
    assert!(!fixture.is_closed(queues.admin));
    let first_log = DiscoveryLog::decode(&fixture.fetch_log(discovery, log_id::DISCOVERY)).unwrap();
    fixture.send_event_request(discovery);
    fixture.apply_update(Update {
        peers: vec![create_peer(NodeId(8)).into(), create_peer(NodeId(9)).into()],
        ..Update::default()
    });
    assert_eq!(fixture.receive_pdu(discovery), None);
    let host = HostEntry { path_nodes: vec![NODE, NodeId(9)], ..create_host(HOST) };
    fixture.apply_update(Update { hosts: vec![host.into()], ..Update::default() });
    assert_eq!(fixture.receive_notice(discovery), Notice::DiscoveryChanged);
    let log = DiscoveryLog::decode(&fixture.fetch_log(discovery, log_id::DISCOVERY)).unwrap();
    assert_ne!(log.generation, first_log.generation);
    let addresses: Vec<_> =
        log.entries.iter().map(|entry| format!("{}:{}", entry.address, entry.service)).collect();
    assert_eq!(addresses, ["192.0.2.4:4420", "192.0.2.9:4420"]);
}
