//! The bound on the memory of all hosts' commands, and how it reaches the hosts.

use std::time::Duration;

use bytes::Bytes;
use voldrain_nvme::codec::*;
use voldrain_nvme::server::*;
use voldrain_types::control::Update;
use voldrain_types::*;

use crate::fixture::*;

const QUEUE_DEPTH: usize = 100;

/// Returns the I/O queues of `count` hosts. Host `n` has volume `n` as `NSID`.
fn connect_hosts(count: u32) -> (Fixture, Vec<ConnectionKey>) {
    let mut fixture = Fixture::new();
    let connect_host = |index: u32| {
        let (host, volume) = (create_host(HostId(100 + index)), VolumeId(100 + u64::from(index)));
        fixture.apply_update(Update {
            hosts: vec![host.clone().into()],
            ..assign_record(create_record(volume, host.id, NSID))
        });
        fixture.target.handle_path_state(fixture.now, volume, PathState::Optimized { epoch: Epoch(1) });
        fixture.connect_admin(&host.host_nqn, &host.subsystem_nqn);
        let io = fixture.open_queue(&host.host_nqn, &host.subsystem_nqn, 1);
        assert_eq!(fixture.receive_completion(io).status, Status::SUCCESS);
        io
    };
    let queues = (0..count).map(connect_host).collect();
    (fixture, queues)
}

fn send_large_writes(fixture: &mut Fixture, io: ConnectionKey, count: usize) {
    let write = Operation::Write { nsid: NSID, start_block: 0, block_count: 256 };
    (0..count).for_each(|_| fixture.send_command(io, write, DataTransfer::Transport(1 << 20), &[]));
}

fn receive_all_pdus(fixture: &mut Fixture, io: ConnectionKey) -> Vec<Pdu> {
    std::iter::from_fn(|| fixture.receive_pdu(io)).collect()
}

fn is_returned(pdu: &Pdu) -> bool {
    matches!(pdu, Pdu::Response(completion) if completion.status == Status::INTERNAL_PATH_ERROR)
}

#[test]
fn transfers_of_many_hosts_stay_within_the_bound_and_leave_room_for_another() {
    let (mut fixture, queues) = connect_hosts(41);
    for _ in 0..QUEUE_DEPTH {
        queues[1..].iter().for_each(|io| send_large_writes(&mut fixture, *io, 1));
    }
    let counts = Vec::from_iter(queues[1..].iter().map(|io| receive_all_pdus(&mut fixture, *io).len()));
    assert!(counts.iter().all(|count| (3..=4).contains(count)), "{counts:?}");
    assert!(fixture.target.get_buffered_bytes() <= BUFFER_BYTES / 2);
    send_large_writes(&mut fixture, queues[0], 1);
    fixture.receive_transfer_request(queues[0]);
    fixture.send_write(queues[1], 1);
    assert_eq!(fixture.requests.len(), 1);
}

#[test]
fn command_that_waits_for_memory_is_returned_before_10_s_and_its_path_stays_optimized() {
    let (mut fixture, Queues { admin, io }) = Fixture::new_serving();
    send_large_writes(&mut fixture, io, QUEUE_DEPTH);
    let transfer_count = receive_all_pdus(&mut fixture, io).len();
    assert_eq!(transfer_count, NAMESPACE_BUFFER_BYTES >> 20);
    fixture.advance_time(Duration::from_millis(8500));
    assert_eq!(receive_all_pdus(&mut fixture, io), []);
    fixture.advance_time(Duration::from_secs(1));
    let pdus = receive_all_pdus(&mut fixture, io);
    assert!(pdus.len() == QUEUE_DEPTH - transfer_count && pdus.iter().all(is_returned), "{pdus:?}");
    let is_recorded = |event: &&Output| matches!(event, Output::LongWait { source, .. } if source.cause == WaitCause::Memory);
    assert_eq!(fixture.events.iter().filter(is_recorded).count(), pdus.len());
    assert_eq!(fixture.fetch_ana_state(admin), AnaState::Optimized);
}

#[test]
fn capsule_writes_beyond_the_bound_are_returned_once_there_is_room_and_never_submitted() {
    let (mut fixture, queues) = connect_hosts(60);
    let write = Operation::Write { nsid: NSID, start_block: 0, block_count: 8 };
    for _ in 0..QUEUE_DEPTH {
        queues.iter().for_each(|io| fixture.send_capsule(*io, write, &[1; CAPSULE_DATA_BYTES]));
    }
    assert!((BUFFER_BYTES / 4..=BUFFER_BYTES / 2).contains(&(fixture.requests.len() * CAPSULE_DATA_BYTES)));
    assert!(queues.iter().all(|io| fixture.receive_pdu(*io).is_none()));
    let mut submitted_count = 0;
    while !fixture.requests.is_empty() {
        fixture.answer_request(Ok(Bytes::new()));
        submitted_count += 1;
    }
    let (mut completed_count, mut returned_count) = (0, 0);
    while completed_count < queues.len() * QUEUE_DEPTH {
        fixture.advance_time(Duration::ZERO);
        assert!(fixture.requests.is_empty(), "a write without data was submitted");
        let previous_count = completed_count + returned_count;
        for io in &queues {
            for pdu in receive_all_pdus(&mut fixture, *io) {
                if is_returned(&pdu) {
                    returned_count += 1;
                    fixture.send_capsule(*io, write, &[1; CAPSULE_DATA_BYTES]);
                } else {
                    completed_count += 1;
                }
            }
        }
        assert!(completed_count + returned_count > previous_count, "no command was answered");
        assert!(fixture.target.get_buffered_bytes() <= BUFFER_BYTES / 2);
        while !fixture.requests.is_empty() {
            fixture.answer_request(Ok(Bytes::new()));
        }
    }
    assert!(returned_count > 0);
    assert_eq!(returned_count, completed_count - submitted_count, "each retry must be admitted");
    assert_eq!(fixture.target.get_buffered_bytes(), 0);
}

#[test]
fn retry_reservation_ends_with_a_partial_retry_a_timeout_or_its_association() {
    let (mut fixture, queues) = connect_hosts(60);
    let build_write = |block_count| Operation::Write { nsid: NSID, start_block: 0, block_count };
    for _ in 0..QUEUE_DEPTH {
        queues.iter().for_each(|io| fixture.send_capsule(*io, build_write(8), &[1; CAPSULE_DATA_BYTES]));
    }
    while !fixture.requests.is_empty() {
        fixture.answer_request(Ok(Bytes::new()));
    }
    fixture.advance_time(Duration::ZERO);
    let reserved_bytes = fixture.target.get_buffered_bytes();
    fixture.send_capsule(queues[0], build_write(1), &[1; 4096]);
    fixture.answer_request(Ok(Bytes::new()));
    assert_eq!(fixture.target.get_buffered_bytes(), reserved_bytes - CAPSULE_DATA_BYTES);
    for io in &queues[1..] {
        fixture.target.handle_connection_closed(fixture.now, *io);
    }
    assert!((1..=QUEUE_DEPTH * CAPSULE_DATA_BYTES).contains(&fixture.target.get_buffered_bytes()));
    (0..3).for_each(|_| fixture.advance_time(Duration::from_secs(1)));
    assert_eq!(fixture.target.get_buffered_bytes(), 0);
}

#[test]
fn memory_of_a_closed_association_returns_when_its_requests_are_answered() {
    let (mut fixture, Queues { io, .. }) = Fixture::new_serving();
    fixture.send_write(io, 1);
    send_large_writes(&mut fixture, io, QUEUE_DEPTH);
    fixture.target.handle_connection_closed(fixture.now, io);
    assert_eq!(fixture.target.get_buffered_bytes(), 4096);
    fixture.answer_request(Ok(Bytes::new()));
    assert_eq!(fixture.target.get_buffered_bytes(), 0);
}

#[test]
fn queue_size_follows_the_memory() {
    let (mut fixture, Queues { admin, .. }) = Fixture::new_serving();
    let capabilities =
        fixture.execute_command(admin, Operation::GetProperty { offset: property::CAPABILITIES });
    // Four queues of 512 capsules of 32 KiB are a quarter of `BUFFER_BYTES`.
    assert_eq!(capabilities.result as u16, 511);
}

#[test]
fn closed_association_cancels_its_submitted_requests() {
    let (mut fixture, Queues { io, .. }) = Fixture::new_serving();
    fixture.send_write(io, 1);
    fixture.target.handle_connection_closed(fixture.now, io);
    fixture.process();
    assert!(fixture.events.contains(&Output::CancelRequests { host: HOST, volume: VOLUME }));
}

#[test]
fn hosts_that_leave_their_reads_unread_stop_no_other_host() {
    let data = Bytes::from(vec![1; 1 << 20]);
    let answer_reads = |fixture: &mut Fixture| {
        while !fixture.requests.is_empty() {
            fixture.answer_request(Ok(data.clone()));
        }
    };
    for host_count in [4, 40] {
        let (mut fixture, queues) = connect_hosts(host_count + 1);
        fixture.is_reading = false;
        for io in &queues[1..] {
            (0..QUEUE_DEPTH).for_each(|_| fixture.send_read(*io, 0, 256));
            answer_reads(&mut fixture);
        }
        assert!(fixture.target.get_buffered_bytes() <= BUFFER_BYTES / 2 + ((host_count as usize) << 20));
        fixture.is_reading = true;
        fixture.send_read(queues[0], 0, 256);
        fixture.send_read(queues[0], 0, 1);
        fixture.send_write(queues[0], 1);
        assert_eq!(fixture.requests.len(), 3, "beside {host_count} hosts");
        send_large_writes(&mut fixture, queues[0], 1);
        fixture.receive_transfer_request(queues[0]);
    }
}

#[test]
fn short_reads_do_not_each_wait_for_a_round_of_long_writes() {
    let (mut fixture, queues) = connect_hosts(201);
    let write = |fixture: &mut Fixture, io| send_large_writes(fixture, io, 4);
    queues[1..].iter().for_each(|io| write(&mut fixture, *io));
    (0..8).for_each(|_| fixture.send_read(queues[0], 0, 16));
    assert!(fixture.requests.is_empty(), "the writes have left room");
    // Each closed association releases the memory of at least one write.
    let mut writers = queues[1..].iter();
    while fixture.requests.is_empty() {
        fixture.target.handle_connection_closed(fixture.now, *writers.next().unwrap());
        fixture.process();
    }
    assert_eq!(fixture.requests.len(), 8);
}

#[test]
fn queue_has_128_entries_with_the_least_memory() {
    let mut fixture = Fixture::new_without_snapshot();
    let (shard_index, shard_count, buffer_bytes) = (0, 1, 8 << 20);
    fixture.target = NvmeServer::new(ServerConfig {
        node: NODE,
        shard_index,
        shard_count,
        random_seed: [0; 32],
        buffer_bytes,
    });
    fixture.apply_snapshot(create_host(HOST));
    let admin = fixture.connect_host().admin;
    let capabilities =
        fixture.execute_command(admin, Operation::GetProperty { offset: property::CAPABILITIES });
    assert_eq!(capabilities.result as u16, 127);
}
