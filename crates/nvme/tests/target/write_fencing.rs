//! A write that its host has abandoned never lands after the retry.

use bytes::Bytes;
use voldrain_nvme::codec::*;
use voldrain_nvme::server::HOLD_TIMEOUT;
use voldrain_types::{Epoch, HostOperation, PathState};

use crate::fixture::*;

#[test]
fn new_association_discards_the_unread_and_held_writes_of_the_older_one() {
    let mut fixture = Fixture::new();
    fixture.set_path_state(PathState::NonOptimized);
    let older = fixture.connect_host();
    fixture.send_write(older.io, 1);
    fixture.connect_host();
    assert!(fixture.is_closed(older.admin) && fixture.is_closed(older.io));
    fixture.optimize(1);
    fixture.send_write(older.io, 2);
    fixture.send_event_request(older.admin);
    assert!(fixture.requests.is_empty());
}

#[test]
fn new_io_queue_waits_for_the_submitted_writes_of_the_older_association() {
    let (mut fixture, older) = Fixture::new_serving();
    fixture.send_write(older.io, 1);
    fixture.send_read(older.io, 0, 1);
    fixture.connect_admin(HOST_NQN, SUBSYSTEM_NQN);
    let io = fixture.open_queue(HOST_NQN, SUBSYSTEM_NQN, 1);
    assert_eq!(fixture.receive_pdu(io), None);
    fixture.answer_request(Ok(Bytes::new()));
    assert_eq!(fixture.receive_completion(io).status, Status::SUCCESS);
    fixture.answer_request(Ok(vec![0; 4096].into()));
    assert_eq!(fixture.receive_pdu(io), None);
}

#[test]
fn held_write_is_submitted_only_after_the_optimized_notice_is_answered() {
    let mut fixture = Fixture::new();
    let Queues { admin, io } = fixture.connect_host();
    fixture.send_event_request(admin);
    fixture.set_path_state(PathState::NonOptimized);
    assert_eq!(fixture.receive_notice(admin), Notice::AnaChanged);
    fixture.send_write(io, 1);
    fixture.optimize(2);
    // This request answers the notice that preceded the epoch.
    fixture.send_event_request(admin);
    assert!(fixture.requests.is_empty());
    assert_eq!(fixture.receive_notice(admin), Notice::AnaChanged);
    fixture.send_event_request(admin);
    assert_eq!(fixture.answer_request(Ok(Bytes::new())).epoch, Epoch(2));
    assert_eq!(fixture.receive_completion(io).status, Status::SUCCESS);
}

#[test]
fn first_event_request_is_not_a_round_trip() {
    let (mut fixture, Queues { admin, io }) = Fixture::new_serving();
    fixture.optimize(2);
    fixture.send_write(io, 1);
    fixture.send_event_request(admin);
    assert!(fixture.requests.is_empty());
}

#[test]
fn read_needs_no_round_trip_but_zeroing_does() {
    let (mut fixture, Queues { io, .. }) = Fixture::new_serving();
    fixture.optimize(2);
    fixture.send_capsule(io, Operation::WriteZeroes { nsid: NSID, start_block: 0, block_count: 1 }, &[]);
    fixture.send_read(io, 0, 1);
    assert_eq!(fixture.requests.len(), 1);
    assert!(matches!(fixture.requests[0].operation, HostOperation::Read { .. }));
}

#[test]
fn r2t_is_a_round_trip_only_if_it_was_sent_in_the_epoch() {
    let (mut fixture, Queues { io, .. }) = Fixture::new_serving();
    let write = Operation::Write { nsid: NSID, start_block: 0, block_count: 1 };
    fixture.send_command(io, write, DataTransfer::Transport(4096), &[]);
    fixture.optimize(2);
    fixture.send_command(io, write, DataTransfer::Transport(4096), &[]);
    for expected_request_count in [0, 2] {
        let range = fixture.receive_transfer_request(io);
        fixture.send_pdu(io, Pdu::HostData { range, is_last: true, data: vec![1; 4096].into() });
        assert_eq!(fixture.requests.len(), expected_request_count);
    }
}

#[test]
fn host_without_event_requests_writes_after_it_reconnects() {
    let (mut fixture, Queues { admin, io }) = Fixture::new_serving();
    fixture.optimize(2);
    fixture.send_write(io, 1);
    fixture.advance_time(HOLD_TIMEOUT);
    assert!(fixture.is_closed(admin) && fixture.is_closed(io) && fixture.requests.is_empty());
    let io = fixture.connect_host().io;
    fixture.send_write(io, 1);
    assert_eq!(fixture.requests.len(), 1);
}

#[test]
fn closed_io_queue_discards_held_writes_and_leaves_the_admin_queue_for_shutdown() {
    let (mut fixture, Queues { admin, io }) = Fixture::new_serving();
    fixture.send_event_request(admin);
    fixture.optimize(2);
    fixture.receive_notice(admin);
    fixture.send_write(io, 1);
    fixture.target.handle_connection_closed(fixture.now, io);
    fixture.send_event_request(admin);
    assert!(fixture.requests.is_empty());
    fixture.execute_command(
        admin,
        Operation::SetProperty { offset: property::CONFIGURATION, value: 1 | 1 << 14 },
    );
    let status = fixture.execute_command(admin, Operation::GetProperty { offset: property::STATUS }).result;
    assert_ne!(status & property::STATUS_SHUTDOWN_COMPLETE, 0);
    let io = fixture.open_queue(HOST_NQN, SUBSYSTEM_NQN, 1);
    assert_eq!(fixture.receive_completion(io).status, Status::CONNECT_CONTROLLER_BUSY);
}
