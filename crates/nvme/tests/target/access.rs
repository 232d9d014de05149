//! Which hosts may connect, and what they reach.

use std::time::Duration;

use bytes::Bytes;
use voldrain_nvme::auth::{AuthenticationError, Secret, Transaction};
use voldrain_nvme::codec::*;
use voldrain_nvme::server::*;
use voldrain_types::control::{AcceptedSecrets, HostEntry, HostSecret, Update};
use voldrain_types::*;

use crate::fixture::*;

fn set_secret(fixture: &mut Fixture, text: String) {
    let host = HostEntry { secret: Some(HostSecret(text).into()), ..create_host(HOST) };
    fixture.apply_update(Update { hosts: vec![host.into()], ..Update::default() });
}

fn open_unauthenticated_queue(fixture: &mut Fixture, queue_id: u16) -> ConnectionKey {
    let key = fixture.open_queue(HOST_NQN, SUBSYSTEM_NQN, queue_id);
    assert_ne!(fixture.receive_completion(key).result & CONNECT_AUTHENTICATION_REQUIRED, 0);
    key
}

/// Returns the target's answer, or the status with which it refuses to send one.
fn exchange_messages(fixture: &mut Fixture, key: ConnectionKey, message: &[u8]) -> Result<Bytes, Status> {
    fixture.send_capsule(key, Operation::AuthenticationSend { length: message.len() as u32 }, message);
    assert_eq!(fixture.receive_completion(key).status, Status::SUCCESS);
    receive_message(fixture, key)
}

fn receive_message(fixture: &mut Fixture, key: ConnectionKey) -> Result<Bytes, Status> {
    let receive = Operation::AuthenticationReceive { length: 4096 };
    fixture.send_command(key, receive, DataTransfer::Transport(4096), &[]);
    match fixture.receive_pdu(key) {
        Some(Pdu::ControllerData { data, .. }) => {
            assert_eq!(fixture.receive_completion(key).status, Status::SUCCESS);
            Ok(data)
        }
        Some(Pdu::Response(completion)) => Err(completion.status),
        other => panic!("expected data or a response, received {other:?}"),
    }
}

#[derive(Debug, PartialEq)]
enum Refusal {
    Message(AuthenticationError),
    Status(Status),
}

/// The refusal after which Linux keeps its controller: no failure message, and Do Not Retry is clear.
const RETRYABLE_REFUSAL: Result<(), Refusal> = Err(Refusal::Status(Status::CONNECT_INVALID_HOST));

fn create_transaction(secret: &Secret) -> Transaction<'_> {
    Transaction { id: 9, secret, host_nqn: HOST_NQN, subsystem_nqn: SUBSYSTEM_NQN }
}

fn authenticate_queue(fixture: &mut Fixture, key: ConnectionKey, secret: &Secret) -> Result<(), Refusal> {
    let transaction = create_transaction(secret);
    let challenge =
        exchange_messages(fixture, key, &transaction.encode_negotiation()).map_err(Refusal::Status)?;
    let reply = transaction.answer_challenge(&challenge).map_err(Refusal::Message)?;
    let outcome = exchange_messages(fixture, key, &reply).map_err(Refusal::Status)?;
    transaction.check_outcome(&outcome).map_err(Refusal::Message)
}

fn connect_with_secret(fixture: &mut Fixture, secret: &Secret) -> Queues {
    let admin = open_unauthenticated_queue(fixture, 0);
    assert_eq!(authenticate_queue(fixture, admin, secret), Ok(()));
    fixture.enable_controller(admin);
    let io = open_unauthenticated_queue(fixture, 1);
    assert_eq!(authenticate_queue(fixture, io, secret), Ok(()));
    Queues { admin, io }
}

/// Creates a target that serves `VOLUME` to `HOST`, which has authenticated with `secret`.
fn start_authenticated_host(secret: &Secret) -> (Fixture, Queues) {
    let mut fixture = Fixture::new();
    fixture.optimize(1);
    set_secret(&mut fixture, secret.to_text());
    let queues = connect_with_secret(&mut fixture, secret);
    (fixture, queues)
}

#[test]
fn starting_node_refuses_without_do_not_retry() {
    let mut fixture = Fixture::new_without_snapshot();
    for subsystem_nqn in [SUBSYSTEM_NQN, DISCOVERY_NQN] {
        let key = fixture.open_queue(HOST_NQN, subsystem_nqn, 0);
        assert_eq!(fixture.receive_completion(key).status, Status::CONNECT_CONTROLLER_BUSY);
    }
}

#[test]
fn host_reaches_neither_the_subsystem_nor_the_namespaces_of_another() {
    let (mut fixture, _) = Fixture::new_serving();
    let other = create_host(HostId(2));
    fixture.apply_update(Update { hosts: vec![other.clone().into()], ..Update::default() });
    for host_nqn in [&other.host_nqn, "nqn.test:unknown"] {
        let key = fixture.open_queue(host_nqn, SUBSYSTEM_NQN, 0);
        assert_eq!(fixture.receive_completion(key).status, Status::CONNECT_INVALID_HOST);
    }
    let admin = fixture.connect_admin(&other.host_nqn, &other.subsystem_nqn);
    let page = fixture.fetch_page(admin, Operation::Identify { kind: identify_kind::NAMESPACE, nsid: NSID });
    assert!(page.iter().all(|byte| *byte == 0));
    let io = fixture.open_queue(&other.host_nqn, &other.subsystem_nqn, 1);
    fixture.receive_completion(io);
    fixture.send_read(io, 0, 1);
    assert_eq!(fixture.receive_completion(io).status, Status::ANA_INACCESSIBLE);
    assert!(fixture.requests.is_empty());
}

#[test]
fn host_without_a_secret_is_refused_on_an_untrusted_network() {
    let mut fixture = Fixture::new();
    fixture.allows_unauthenticated_host = false;
    let key = fixture.open_queue(HOST_NQN, SUBSYSTEM_NQN, 0);
    assert_eq!(fixture.receive_completion(key).status, Status::CONNECT_INVALID_HOST);
    let discovery = fixture.connect_admin(HOST_NQN, DISCOVERY_NQN);
    assert_eq!(DiscoveryLog::decode(&fixture.fetch_log(discovery, log_id::DISCOVERY)).unwrap().entries, []);
}

#[test]
fn every_queue_authenticates_before_its_first_command() {
    let (mut fixture, secret) = (Fixture::new(), Secret::from_key([1; 32]));
    fixture.optimize(1);
    set_secret(&mut fixture, secret.to_text());
    let admin = open_unauthenticated_queue(&mut fixture, 0);
    assert_eq!(authenticate_queue(&mut fixture, admin, &secret), Ok(()));
    fixture.enable_controller(admin);
    let io = open_unauthenticated_queue(&mut fixture, 1);
    fixture.send_write(io, 1);
    assert_eq!(fixture.receive_completion(io).status.get_code(), Status::AUTHENTICATION_REQUIRED);
    assert_eq!(authenticate_queue(&mut fixture, io, &secret), Ok(()));
    fixture.send_write(io, 1);
    assert_eq!(fixture.requests.len(), 1);
}

#[test]
fn wrong_secret_is_refused_and_leaves_the_working_association_alone() {
    let (mut fixture, working) = start_authenticated_host(&Secret::from_key([1; 32]));
    let key = open_unauthenticated_queue(&mut fixture, 0);
    assert_eq!(authenticate_queue(&mut fixture, key, &Secret::from_key([2; 32])), RETRYABLE_REFUSAL);
    // Linux repeats the command.
    assert_eq!(receive_message(&mut fixture, key), Err(Status::CONNECT_INVALID_HOST));
    assert_eq!(
        fixture.execute_command(key, Operation::KeepAlive).status.get_code(),
        Status::AUTHENTICATION_REQUIRED
    );
    fixture.advance_time(TRANSFER_TIMEOUT);
    assert!(fixture.is_closed(key) && !fixture.is_closed(working.io));
}

#[test]
fn working_queue_survives_a_failed_reauthentication_and_can_repeat_it() {
    let (secret, wrong_secret) = (Secret::from_key([1; 32]), Secret::from_key([2; 32]));
    let (mut fixture, Queues { io, .. }) = start_authenticated_host(&secret);
    assert_eq!(
        authenticate_queue(&mut fixture, io, &wrong_secret),
        Err(Refusal::Message(AuthenticationError::Failed))
    );
    fixture.advance_time(2 * HOLD_TIMEOUT);
    assert!(!fixture.is_closed(io));
    assert_eq!(authenticate_queue(&mut fixture, io, &secret), Ok(()));
}

#[test]
fn malformed_secret_admits_nobody() {
    let mut fixture = Fixture::new();
    set_secret(&mut fixture, "DHHC-1:00:broken:".into());
    let key = open_unauthenticated_queue(&mut fixture, 0);
    assert_eq!(authenticate_queue(&mut fixture, key, &Secret::from_key([0; 32])), RETRYABLE_REFUSAL);
}

#[test]
fn first_secret_ends_the_unauthenticated_association() {
    let (mut fixture, Queues { admin, io }) = Fixture::new_serving();
    set_secret(&mut fixture, Secret::from_key([1; 32]).to_text());
    assert!(fixture.is_closed(admin) && fixture.is_closed(io));
}

#[test]
fn removal_of_the_secret_ends_the_association_only_on_an_untrusted_network() {
    for is_trusted in [false, true] {
        let (mut fixture, secret) = (Fixture::new(), Secret::from_key([1; 32]));
        fixture.allows_unauthenticated_host = is_trusted;
        set_secret(&mut fixture, secret.to_text());
        let queues = connect_with_secret(&mut fixture, &secret);
        fixture.apply_update(Update { hosts: vec![create_host(HOST).into()], ..Update::default() });
        assert_eq!(fixture.is_closed(queues.io), !is_trusted);
    }
}

#[test]
fn secret_that_is_revoked_during_an_authentication_admits_no_queue() {
    let (mut fixture, secret) = (Fixture::new(), Secret::from_key([1; 32]));
    set_secret(&mut fixture, secret.to_text());
    let (key, transaction) = (open_unauthenticated_queue(&mut fixture, 0), create_transaction(&secret));
    let challenge = exchange_messages(&mut fixture, key, &transaction.encode_negotiation()).unwrap();
    let reply = transaction.answer_challenge(&challenge).unwrap();
    fixture.send_capsule(key, Operation::AuthenticationSend { length: reply.len() as u32 }, &reply);
    fixture.receive_completion(key);
    set_secret(&mut fixture, Secret::from_key([2; 32]).to_text());
    assert_eq!(receive_message(&mut fixture, key), Err(Status::CONNECT_INVALID_HOST));
}

#[test]
fn queue_that_is_refused_after_its_authentication_repeats_the_retryable_status() {
    let secret = Secret::from_key([1; 32]);
    let mut fixture = Fixture::new();
    let host = HostEntry {
        secret: Some(HostSecret(secret.to_text()).into()),
        admission: HostAdmission::Nobody,
        ..create_host(HOST)
    };
    fixture.apply_update(Update { hosts: vec![host.into()], ..Update::default() });
    let transaction = create_transaction(&secret);
    // The last one exceeds the limit on held Connects, and is refused at once.
    let keys = [(); 9].map(|()| {
        let key = open_unauthenticated_queue(&mut fixture, 0);
        let challenge = exchange_messages(&mut fixture, key, &transaction.encode_negotiation()).unwrap();
        let reply = transaction.answer_challenge(&challenge).unwrap();
        fixture.send_capsule(key, Operation::AuthenticationSend { length: reply.len() as u32 }, &reply);
        assert_eq!(fixture.receive_completion(key).status, Status::SUCCESS);
        let receive = Operation::AuthenticationReceive { length: 4096 };
        fixture.send_command(key, receive, DataTransfer::Transport(4096), &[]);
        key
    });
    fixture.advance_time(ADMISSION_TIMEOUT);
    for key in keys {
        assert_eq!(fixture.receive_completion(key).status, Status::CONNECT_CONTROLLER_BUSY);
        assert_eq!(receive_message(&mut fixture, key), Err(Status::CONNECT_CONTROLLER_BUSY));
    }
}

fn start_rotation(fixture: &mut Fixture, previous: &Secret, current: &Secret) {
    let secret = AcceptedSecrets {
        current: HostSecret(current.to_text()),
        previous: Some(HostSecret(previous.to_text())),
    };
    let host = HostEntry { secret: Some(secret), ..create_host(HOST) };
    fixture.apply_update(Update { hosts: vec![host.into()], ..Update::default() });
}

#[test]
fn working_queues_authenticate_again_with_a_rotated_secret() {
    let (previous, current) = (Secret::from_key([1; 32]), Secret::from_key([2; 32]));
    let (mut fixture, Queues { admin, io }) = start_authenticated_host(&previous);
    start_rotation(&mut fixture, &previous, &current);
    assert_eq!(fixture.get_host_status().used_secrets, [previous.get_fingerprint()]);
    assert_eq!(authenticate_queue(&mut fixture, admin, &current), Ok(()));
    assert_eq!(fixture.get_host_status().used_secrets.len(), 2);
    assert_eq!(authenticate_queue(&mut fixture, io, &current), Ok(()));
    assert_eq!(fixture.get_host_status().used_secrets, [current.get_fingerprint()]);
    set_secret(&mut fixture, current.to_text());
    fixture.send_write(io, 1);
    assert_eq!(fixture.requests.len(), 1);
}

#[test]
fn association_ends_once_a_secret_arrives_that_its_reauthentication_has_used_too_early() {
    let [previous, unrelated, current] = [1, 2, 3].map(|byte| Secret::from_key([byte; 32]));
    let (mut fixture, Queues { admin, io }) = start_authenticated_host(&previous);
    assert!(authenticate_queue(&mut fixture, admin, &current).is_err());
    start_rotation(&mut fixture, &previous, &unrelated);
    assert!(!fixture.is_closed(io));
    start_rotation(&mut fixture, &previous, &current);
    assert!(fixture.is_closed(admin) && fixture.is_closed(io), "the queues keep the previous secret in use");
    connect_with_secret(&mut fixture, &current);
    assert_eq!(fixture.get_host_status().used_secrets, [current.get_fingerprint()]);
}

#[test]
fn previous_secret_admits_a_host_until_it_is_dropped() {
    let (previous, current) = (Secret::from_key([1; 32]), Secret::from_key([2; 32]));
    let mut fixture = Fixture::new();
    start_rotation(&mut fixture, &previous, &current);
    let Queues { admin, io } = connect_with_secret(&mut fixture, &previous);
    // One queue with the dropped secret is enough to end the association.
    assert_eq!(authenticate_queue(&mut fixture, admin, &current), Ok(()));
    set_secret(&mut fixture, current.to_text());
    assert!(fixture.is_closed(admin) && fixture.is_closed(io));
    assert!(fixture.get_host_status().is_empty());
    let key = open_unauthenticated_queue(&mut fixture, 0);
    assert_eq!(authenticate_queue(&mut fixture, key, &previous), RETRYABLE_REFUSAL);
}

#[test]
fn clone_with_the_same_identifier_is_refused_and_reported_until_it_stops() {
    let mut fixture = Fixture::new();
    fixture.source_address = [192, 0, 2, 1].into();
    let Queues { admin, io } = fixture.connect_host();
    fixture.send_event_request(admin);
    fixture.source_address = [192, 0, 2, 2].into();
    let clone = fixture.open_queue(HOST_NQN, SUBSYSTEM_NQN, 0);
    fixture.receive_notice(admin);
    fixture.send_event_request(admin);
    fixture.advance_time(Duration::from_millis(100));
    assert_eq!(fixture.receive_completion(clone).status, Status::CONNECT_CONTROLLER_BUSY);
    assert!(!fixture.is_closed(io));
    assert_eq!(fixture.get_host_status().conflicting_addresses, ["192.0.2.1", "192.0.2.2"]);

    // A new leader must hear of it too.
    fixture.events.clear();
    let snapshot =
        Update { hosts: vec![create_host(HOST).into()], ..assign_record(create_record(VOLUME, HOST, NSID)) };
    fixture.target.handle_snapshot(fixture.now, &snapshot);
    fixture.process();
    assert_eq!(fixture.get_host_status().conflicting_addresses.len(), 2);

    fixture.advance_time(CONFLICT_LIFETIME);
    assert!(fixture.get_host_status().is_empty());
}

#[test]
fn delayed_connect_that_its_host_has_abandoned_is_no_conflict() {
    check_abandoned_connect(Duration::from_millis(10));
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "the host counts as its own clone")]
fn delayed_connect_whose_close_is_delayed_further_is_no_conflict() {
    check_abandoned_connect(Duration::from_millis(500));
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "the host counts as its own clone")]
fn delayed_bytes_of_an_abandoned_association_are_no_conflict() {
    let mut fixture = Fixture::new();
    let Queues { admin, io } = fixture.connect_host();
    fixture.send_event_request(admin);
    let successor = fixture.open_queue(HOST_NQN, SUBSYSTEM_NQN, 0);
    fixture.receive_notice(admin);
    // The host sent this command before it abandoned the association.
    fixture.send_event_request(admin);
    fixture.advance_time(Duration::from_millis(500));
    [io, admin].into_iter().for_each(|key| fixture.target.handle_connection_closed(fixture.now, key));
    fixture.advance_time(REPLACEMENT_PROBE_TIMEOUT);
    assert!(fixture.get_host_status().conflicting_addresses.is_empty(), "the host counts as its own clone");
    assert_eq!(fixture.receive_completion(successor).status, Status::SUCCESS);
}

fn check_abandoned_connect(close_delay: Duration) {
    let mut fixture = Fixture::new();
    let Queues { admin, io } = fixture.connect_host();
    fixture.send_event_request(admin);
    let abandoned = fixture.open_queue(HOST_NQN, SUBSYSTEM_NQN, 0);
    fixture.receive_notice(admin);
    fixture.send_event_request(admin);
    fixture.advance_time(close_delay);
    fixture.target.handle_connection_closed(fixture.now, abandoned);
    fixture.advance_time(REPLACEMENT_PROBE_TIMEOUT);
    assert!(fixture.get_host_status().conflicting_addresses.is_empty(), "the host counts as its own clone");
    assert!(!fixture.is_closed(io));
}

#[test]
fn reboots_and_reconnects_are_no_conflict() {
    let mut fixture = Fixture::new();
    // A reboot closes no connection, and may change the address.
    for index in 0..10 {
        fixture.source_address = [192, 0, 2, index].into();
        let admin = fixture.open_queue(HOST_NQN, SUBSYSTEM_NQN, 0);
        fixture.advance_time(REPLACEMENT_PROBE_TIMEOUT);
        assert_eq!(fixture.receive_completion(admin).status, Status::SUCCESS);
        fixture.connect_host();
    }
    // Rapid reconnects, of which every second one overtakes the closing of its predecessor.
    for _ in 0..10 {
        fixture.connect_host();
        let queues = fixture.connect_host();
        fixture.target.handle_connection_closed(fixture.now, queues.io);
    }
    // Attempts that the host gave up while the node was stalled.
    for _ in 0..10 {
        fixture.connect_admin(HOST_NQN, SUBSYSTEM_NQN);
    }
    assert!(!fixture.events.iter().any(|event| matches!(event, Output::HostStatus(_))));
}

#[test]
fn connections_that_are_never_admitted_are_limited_and_displace_no_queue() {
    let (mut fixture, working) = Fixture::new_serving();
    let keys: Vec<_> = (0..MAX_CONNECTING_COUNT + 10)
        .map(|_| fixture.open_queue("nqn.test:unknown", SUBSYSTEM_NQN, 0))
        .collect();
    assert_eq!(keys.iter().filter(|key| !fixture.is_closed(**key)).count() as u64, MAX_CONNECTING_COUNT);
    assert!(!fixture.is_closed(working.admin) && !fixture.is_closed(working.io));
}

#[test]
fn discovery_associations_of_unknown_hosts_are_limited() {
    let mut fixture = Fixture::new();
    let keys: Vec<_> = (0..MAX_DISCOVERY_ASSOCIATION_COUNT)
        .map(|index| fixture.connect_admin(&format!("nqn.test:unknown-{}", index / 16), DISCOVERY_NQN))
        .collect();
    let refused = fixture.open_queue("nqn.test:unknown", DISCOVERY_NQN, 0);
    assert_eq!(fixture.receive_completion(refused).status, Status::CONNECT_CONTROLLER_BUSY);
    let known = fixture.connect_admin(HOST_NQN, DISCOVERY_NQN);
    for key in [known, keys[0]] {
        fixture.target.handle_connection_closed(fixture.now, key);
    }
    fixture.connect_admin("nqn.test:unknown", DISCOVERY_NQN);
}

#[test]
fn identifier_from_a_file_is_admitted_only_from_a_recorded_address() {
    use voldrain_types::{HostAdmission, Initiator};

    let mut fixture = Fixture::new();
    let id = uuid::Uuid::from_u128(7);
    let create_initiator = |address: &str| Initiator { id, addresses: vec![address.into()] };
    let host =
        HostEntry { admission: HostAdmission::Only(create_initiator("192.0.2.1")), ..create_host(HOST) };
    fixture.target.handle_update(fixture.now, &Update { hosts: vec![host.into()], ..Update::default() });
    (fixture.host_identifier, fixture.source_address) = (id, [192, 0, 2, 2].into());
    let clone = fixture.open_queue(HOST_NQN, SUBSYSTEM_NQN, 0);
    assert_eq!(fixture.get_host_status().candidates, [create_initiator("192.0.2.2")]);
    fixture.source_address = [192, 0, 2, 1].into();
    fixture.connect_host();
    fixture.advance_time(ADMISSION_TIMEOUT + Duration::from_millis(1));
    assert_eq!(fixture.receive_completion(clone).status, Status::CONNECT_CONTROLLER_BUSY);
    assert!(fixture.get_host_status().is_empty());
}

#[test]
fn ambiguous_initiator_keeps_its_association_and_gets_no_new_one() {
    let mut fixture = Fixture::new();
    let set_ambiguous = |fixture: &mut Fixture, is_initiator_ambiguous| {
        let hosts = vec![HostEntry { is_initiator_ambiguous, ..create_host(HOST) }.into()];
        fixture.target.handle_update(fixture.now, &Update { hosts, ..Update::default() });
        fixture.process();
    };
    let Queues { admin, io } = fixture.connect_host();
    set_ambiguous(&mut fixture, true);
    assert!(!fixture.is_closed(admin) && !fixture.is_closed(io));
    fixture.target.handle_connection_closed(fixture.now, admin);
    let refused = fixture.open_queue(HOST_NQN, SUBSYSTEM_NQN, 0);
    assert_eq!(fixture.receive_completion(refused).status, Status::CONNECT_CONTROLLER_BUSY);
    set_ambiguous(&mut fixture, false);
    fixture.connect_host();
}

/// Returns the entry that admits only the fixture's default initiator.
fn create_owned_host(probe_number: Option<u64>) -> Update {
    let incumbent =
        voldrain_types::Initiator { id: voldrain_types::create_instance_id([1; 16]), addresses: Vec::new() };
    let admission = voldrain_types::HostAdmission::Only(incumbent);
    Update {
        hosts: vec![HostEntry { admission, probe_number, ..create_host(HOST) }.into()],
        ..Update::default()
    }
}

#[test]
fn newcomer_is_refused_within_200_ms_beside_a_busy_incumbent_that_answers_no_notice() {
    let (mut fixture, Queues { admin, .. }) = Fixture::new_serving();
    fixture.target.handle_update(fixture.now, &create_owned_host(Some(1)));
    fixture.host_identifier = uuid::Uuid::from_u128(7);
    let newcomer = fixture.open_queue(HOST_NQN, SUBSYSTEM_NQN, 0);
    for _ in 0..3 {
        fixture.advance_time(Duration::from_millis(60));
        fixture.execute_command(admin, Operation::KeepAlive);
    }
    assert!(fixture.get_host_status().probe_result.unwrap().is_answered);
    fixture.target.handle_update(fixture.now, &create_owned_host(None));
    fixture.process();
    assert_eq!(fixture.receive_completion(newcomer).status, Status::CONNECT_CONTROLLER_BUSY);
}

#[test]
fn probe_waits_for_a_reconnection_after_a_reset_and_not_after_a_shutdown() {
    for (value, expected) in [(0, None), (property::CONFIGURATION_ENABLE | 1 << 14, Some(false))] {
        let (mut fixture, Queues { admin, .. }) = Fixture::new_serving();
        fixture.execute_command(admin, Operation::SetProperty { offset: property::CONFIGURATION, value });
        fixture.target.handle_update(fixture.now, &create_owned_host(Some(1)));
        fixture.process();
        assert_eq!(fixture.get_host_status().probe_result.map(|result| result.is_answered), expected);
    }
}
