//! Which hosts may connect, and what they reach.

use voldrain_nvme::auth::{AuthenticationError, Secret, Transaction};
use voldrain_nvme::codec::*;
use voldrain_nvme::target::{ConnectionKey, HOLD_TIMEOUT, TRANSFER_TIMEOUT};
use voldrain_types::control::{HostEntry, HostSecret, Update};
use voldrain_types::*;

use crate::fixture::*;

fn set_secret(fixture: &mut Fixture, text: String) {
    let host = HostEntry { secret: Some(HostSecret(text)), ..create_host(HOST) };
    fixture.apply_update(Update { hosts: vec![host], ..Update::default() });
}

fn open_unauthenticated_queue(fixture: &mut Fixture, queue_id: u16) -> ConnectionKey {
    let key = fixture.open_queue(HOST_NQN, SUBSYSTEM_NQN, queue_id);
    assert_ne!(fixture.receive_completion(key).result & CONNECT_AUTHENTICATION_REQUIRED, 0);
    key
}

fn authenticate_queue(
    fixture: &mut Fixture,
    key: ConnectionKey,
    secret: &Secret,
) -> Result<(), AuthenticationError> {
    let transaction = Transaction { id: 9, secret, host_nqn: HOST_NQN, subsystem_nqn: SUBSYSTEM_NQN };
    let mut exchange_messages = |message: Vec<u8>| {
        fixture.send_capsule(key, Operation::AuthenticationSend { length: message.len() as u32 }, &message);
        assert_eq!(fixture.receive_completion(key).status, Status::SUCCESS);
        fixture.fetch_page(key, Operation::AuthenticationReceive { length: 4096 })
    };
    let challenge = exchange_messages(transaction.encode_negotiation());
    transaction.check_outcome(&exchange_messages(transaction.answer_challenge(&challenge)?))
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
    fixture.apply_update(Update { hosts: vec![other.clone()], ..Update::default() });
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
    let (mut fixture, working) = Fixture::new_serving();
    set_secret(&mut fixture, Secret::from_key([1; 32]).to_text());
    let key = open_unauthenticated_queue(&mut fixture, 0);
    assert_eq!(
        authenticate_queue(&mut fixture, key, &Secret::from_key([2; 32])),
        Err(AuthenticationError::Failed)
    );
    assert_eq!(
        fixture.execute_command(key, Operation::KeepAlive).status.get_code(),
        Status::AUTHENTICATION_REQUIRED
    );
    fixture.advance_time(TRANSFER_TIMEOUT);
    assert!(fixture.is_closed(key) && !fixture.is_closed(working.io));
}

#[test]
fn working_queue_authenticates_again_with_a_rotated_secret() {
    let (mut fixture, Queues { io, .. }) = Fixture::new_serving();
    let secret = Secret::from_key([1; 32]);
    set_secret(&mut fixture, secret.to_text());
    assert_eq!(authenticate_queue(&mut fixture, io, &secret), Ok(()));
    fixture.send_write(io, 1);
    assert_eq!(fixture.requests.len(), 1);
}

#[test]
fn working_queue_survives_a_failed_reauthentication_and_can_repeat_it() {
    let (mut fixture, Queues { io, .. }) = Fixture::new_serving();
    let (secret, wrong_secret) = (Secret::from_key([1; 32]), Secret::from_key([2; 32]));
    set_secret(&mut fixture, secret.to_text());
    assert_eq!(authenticate_queue(&mut fixture, io, &wrong_secret), Err(AuthenticationError::Failed));
    fixture.advance_time(2 * HOLD_TIMEOUT);
    assert!(!fixture.is_closed(io));
    assert_eq!(authenticate_queue(&mut fixture, io, &secret), Ok(()));
}

#[test]
fn malformed_secret_admits_nobody() {
    let mut fixture = Fixture::new();
    set_secret(&mut fixture, "DHHC-1:00:broken:".into());
    let key = open_unauthenticated_queue(&mut fixture, 0);
    assert_eq!(
        authenticate_queue(&mut fixture, key, &Secret::from_key([0; 32])),
        Err(AuthenticationError::Failed)
    );
}
