//! Reads, writes, statuses and limits.

use std::time::Duration;

use bytes::{Buf, Bytes};
use voldrain_nvme::codec::*;
use voldrain_nvme::server::*;
use voldrain_types::*;

use crate::fixture::*;

#[test]
fn read_returns_the_data_of_its_range() {
    let (mut fixture, Queues { io, .. }) = Fixture::new_serving();
    fixture.send_read(io, 5, 2);
    let request = fixture.answer_request(Ok(vec![7; 8192].into()));
    assert_eq!((request.host, request.volume), (HOST, VOLUME));
    assert_eq!(request.operation, HostOperation::Read { offset_bytes: 5 * 4096, length_bytes: 8192 });
    assert_eq!(fixture.receive_data(io), vec![7; 8192]);
}

#[test]
fn largest_write_is_assembled_from_data_pdus() {
    let (mut fixture, Queues { io, .. }) = Fixture::new_serving();
    let data: Bytes = (0..MAX_TRANSFER_BYTES).map(|index| (index % 251) as u8).collect();
    let write = Operation::Write { nsid: NSID, start_block: 1, block_count: 256 };
    fixture.send_command(io, write, DataTransfer::Transport(data.len() as u32), &[]);
    let request = fixture.receive_transfer_request(io);
    for (start, end) in [(0, 4), (4, 700_000), (700_000, data.len())] {
        let range = DataRange { offset: start as u32, length: (end - start) as u32, ..request };
        fixture
            .send_pdu(io, Pdu::HostData { range, is_last: end == data.len(), data: data.slice(start..end) });
    }
    let operation = fixture.answer_request(Ok(Bytes::new())).operation;
    assert_eq!(operation, HostOperation::Write { offset_bytes: 4096, data });
    // The store would copy data at any other address.
    assert!(matches!(operation, HostOperation::Write { data, .. } if data.as_ptr().addr() % 4096 == 0));
    let completion = fixture.receive_completion(io);
    assert_eq!((completion.command_id, completion.status), (request.command_id, Status::SUCCESS));
}

#[test]
fn deallocation_of_512_byte_blocks_completes_when_every_range_has() {
    let (mut fixture, Queues { io, .. }) = Fixture::new_serving();
    fixture.apply_update(assign_record(VolumeRecord {
        logical_block_size: 512,
        ..create_record(VOLUME, HOST, NSID)
    }));
    let ranges = [(1, 2), (5, 0), (9, 8)]
        .map(|(start_block, block_count)| BlockRange { start_block, block_count }.encode());
    let deallocate = Operation::DatasetManagement { nsid: NSID, range_count: 3, deallocate: true };
    fixture.send_capsule(io, deallocate, ranges.as_flattened());
    let first = fixture.answer_request(Err(HostError::Inaccessible));
    assert_eq!(first.operation, HostOperation::Zero { offset_bytes: 512, length_bytes: 1024 });
    assert_eq!(fixture.receive_pdu(io), None);
    let second = fixture.answer_request(Ok(Bytes::new()));
    assert_eq!(second.operation, HostOperation::Zero { offset_bytes: 9 * 512, length_bytes: 4096 });
    assert_eq!(fixture.receive_completion(io).status, Status::ANA_INACCESSIBLE);
}

#[test]
fn invalid_ranges_and_lengths_fail_without_reaching_replication() {
    let (mut fixture, Queues { io, .. }) = Fixture::new_serving();
    for (start_block, block_count, expected_status) in [
        (VOLUME_BYTES / 4096 - 1, 2, Status::LBA_OUT_OF_RANGE),
        (1 << 52, 1, Status::LBA_OUT_OF_RANGE),
        (0, 257, Status::INVALID_FIELD),
    ] {
        fixture.send_read(io, start_block, block_count);
        assert_eq!(fixture.receive_completion(io).status, expected_status.with_do_not_retry());
    }
    fixture.send_capsule(io, Operation::Write { nsid: NSID, start_block: 0, block_count: 2 }, &[0; 4096]);
    assert_eq!(fixture.receive_completion(io).status, Status::INVALID_DATA_LENGTH.with_do_not_retry());
    assert!(fixture.requests.is_empty());
}

#[test]
fn held_command_fails_at_the_timeout_and_the_ana_log_agrees() {
    let (mut fixture, Queues { admin, io }) = Fixture::new_serving();
    fixture.set_path_state(PathState::NonOptimized);
    fixture.advance_time(Duration::from_millis(123));
    fixture.send_read(io, 0, 1);
    fixture.advance_time(HOLD_TIMEOUT - Duration::from_millis(1));
    assert_eq!(fixture.receive_pdu(io), None);
    assert_eq!(fixture.fetch_ana_state(admin), AnaState::NonOptimized);
    fixture.advance_time(Duration::from_millis(1));
    assert_eq!(fixture.receive_completion(io).status, Status::ANA_INACCESSIBLE);
    assert_eq!(fixture.fetch_ana_state(admin), AnaState::Inaccessible);
    fixture.optimize(2);
    assert_eq!(fixture.fetch_ana_state(admin), AnaState::Optimized);
}

#[test]
fn abandoned_preparation_releases_held_commands_at_once() {
    let (mut fixture, Queues { io, .. }) = Fixture::new_serving();
    fixture.set_path_state(PathState::NonOptimized);
    fixture.send_write(io, 1);
    fixture.set_path_state(PathState::Inaccessible);
    assert_eq!(fixture.receive_completion(io).status, Status::ANA_INACCESSIBLE);
}

#[test]
fn reads_wait_while_the_host_leaves_their_data_unread() {
    let (mut fixture, Queues { io, .. }) = Fixture::new_serving();
    fixture.is_reading = false;
    (0..40).for_each(|_| fixture.send_read(io, 0, 256));
    let data = Bytes::from(vec![0; MAX_TRANSFER_BYTES]);
    while !fixture.requests.is_empty() {
        fixture.answer_request(Ok(data.clone()));
    }
    let unsent_bytes = fixture.target.get_transmit_queue(io).unwrap().remaining();
    assert_eq!(unsent_bytes / MAX_TRANSFER_BYTES, NAMESPACE_BUFFER_BYTES / MAX_TRANSFER_BYTES);
    fixture.read_socket(io);
    fixture.advance_time(Duration::ZERO);
    assert_eq!(fixture.requests.len(), 8);
}

#[test]
fn small_read_overtakes_the_rest_of_a_large_one() {
    let (mut fixture, Queues { io, .. }) = Fixture::new_serving();
    fixture.is_reading = false;
    for block_count in [256, 1] {
        fixture.send_read(io, 0, block_count);
        fixture.answer_request(Ok(Bytes::from(vec![0; block_count as usize * 4096])));
    }
    fixture.read_socket(io);
    let (mut parts, mut queue_heads) = (Vec::new(), Vec::new());
    while let Some(pdu) = fixture.receive_pdu(io) {
        match pdu {
            Pdu::ControllerData { range, is_last, .. } => {
                parts.push((range.offset >> 10, range.length >> 10, is_last))
            }
            Pdu::Response(completion) => queue_heads.push(completion.queue_head),
            other => panic!("unexpected {other:?}"),
        }
    }
    assert_eq!(
        parts,
        [(0, 256, false), (0, 4, true), (256, 256, false), (512, 256, false), (768, 256, true)]
    );
    assert!(queue_heads.len() == 2 && queue_heads.is_sorted(), "{queue_heads:?}");
}

#[test]
fn reads_whose_data_waits_for_the_network_are_returned_within_11_s() {
    for (block_count, read_count, expected_sent_count) in [(256, 4, 1), (16, 40, 16)] {
        let (mut fixture, Queues { admin, io }) = Fixture::new_serving();
        fixture.is_reading = false;
        for _ in 0..read_count {
            fixture.send_read(io, 0, block_count);
            fixture.answer_request(Ok(Bytes::from(vec![0; block_count as usize * 4096])));
        }
        for _ in 0..11 {
            fixture.send_capsule(admin, Operation::KeepAlive, &[]);
            fixture.advance_time(Duration::from_secs(1));
        }
        fixture.read_socket(io);
        let (mut data_bytes, mut statuses) = (0, Vec::new());
        while let Some(pdu) = fixture.receive_pdu(io) {
            match pdu {
                Pdu::ControllerData { data, .. } => data_bytes += data.len(),
                Pdu::Response(completion) => statuses.push(completion.status),
                other => panic!("unexpected {other:?}"),
            }
        }
        let count_status = |expected| statuses.iter().filter(|status| **status == expected).count();
        assert_eq!(
            [Status::SUCCESS, Status::INTERNAL_PATH_ERROR].map(count_status),
            [expected_sent_count, read_count - expected_sent_count]
        );
        assert_eq!(data_bytes, expected_sent_count * block_count as usize * 4096);
    }
}

#[test]
fn only_a_command_beyond_the_largest_queue_size_terminates_the_association() {
    // The queue has 128 entries, but Linux keeps the depth of its first connection.
    let (mut fixture, Queues { admin, io }) = Fixture::new_serving();
    (0..1025).for_each(|_| fixture.send_write(io, 1));
    assert_eq!(fixture.requests.len(), 1024);
    assert_eq!(fixture.receive_pdu(io), Some(Pdu::ControllerTermination(ProtocolError::Sequence)));
    assert!(fixture.is_closed(io) && fixture.is_closed(admin));
}

#[test]
fn data_outside_the_r2t_terminates_the_connection() {
    let (mut fixture, Queues { io, .. }) = Fixture::new_serving();
    let write = Operation::Write { nsid: NSID, start_block: 0, block_count: 1 };
    fixture.send_command(io, write, DataTransfer::Transport(4096), &[]);
    let range = DataRange { offset: 4, ..fixture.receive_transfer_request(io) };
    fixture.send_pdu(io, Pdu::HostData { range, is_last: true, data: vec![0; 4096].into() });
    assert_eq!(fixture.receive_pdu(io), Some(Pdu::ControllerTermination(ProtocolError::DataOutOfRange)));
    assert!(fixture.requests.is_empty());
}

#[test]
fn half_sent_pdu_ends_only_its_own_association() {
    let (mut fixture, Queues { io, .. }) = Fixture::new_serving();
    let discovery = fixture.connect_admin(HOST_NQN, DISCOVERY_NQN);
    fixture.send_bytes(io, &[4, 0, 72, 0, 72, 0, 0, 0, 2]);
    fixture.advance_time(TRANSFER_TIMEOUT - Duration::from_secs(1));
    assert!(!fixture.is_closed(io));
    fixture.advance_time(Duration::from_secs(2));
    assert!(fixture.is_closed(io) && !fixture.is_closed(discovery));
}

#[test]
fn silent_host_is_disconnected_after_its_keep_alive_timeout() {
    let (mut fixture, Queues { admin, io }) = Fixture::new_serving();
    fixture.advance_time(Duration::from_secs(59));
    fixture.execute_command(admin, Operation::KeepAlive);
    fixture.advance_time(Duration::from_secs(60));
    assert!(!fixture.is_closed(io));
    fixture.advance_time(Duration::from_secs(2));
    assert!(fixture.is_closed(admin) && fixture.is_closed(io));
    assert_eq!(
        fixture.events,
        [true, false].map(|is_connected| Output::HostConnection { host: HOST, is_connected })
    );
}

#[test]
fn io_restarts_the_keep_alive_timer_as_identify_announces() {
    let (mut fixture, Queues { admin, io }) = Fixture::new_serving();
    let page = fixture.fetch_page(admin, Operation::Identify { kind: identify_kind::CONTROLLER, nsid: 0 });
    assert_ne!(IdentifyController::decode(&page).unwrap().attributes & 1 << 6, 0);
    for _ in 0..3 {
        fixture.advance_time(Duration::from_secs(59));
        fixture.execute_command(io, Operation::Flush { nsid: NSID });
    }
    assert!(!fixture.is_closed(admin) && !fixture.is_closed(io));
}

#[test]
fn further_ranges_of_a_discard_are_continuations() {
    let (mut fixture, Queues { io, .. }) = Fixture::new_serving();
    let ranges = [0, 8, 16].map(|start_block| BlockRange { start_block, block_count: 1 }.encode());
    let discard = Operation::DatasetManagement { nsid: NSID, range_count: 3, deallocate: true };
    fixture.send_capsule(io, discard, ranges.as_flattened());
    assert_eq!(
        Vec::from_iter(fixture.requests.iter().map(|request| request.is_continuation)),
        [false, true, true]
    );
}
