//! Seeded random event sequences, checked against a model of the write fence.

use std::time::Duration;

use bytes::Bytes;
use rand::prelude::*;
use voldrain_nvme::codec::*;
use voldrain_nvme::server::TRANSFER_TIMEOUT;
use voldrain_types::control::Update;
use voldrain_types::*;

use crate::fixture::*;

fn answer_successfully(fixture: &mut Fixture) -> HostRequest {
    let length_bytes = match fixture.requests[0].operation {
        HostOperation::Read { length_bytes, .. } => length_bytes as usize,
        _ => 0,
    };
    fixture.answer_request(Ok(Bytes::from(vec![0; length_bytes])))
}

/// Each write carries the number of its association. After a host abandons an association, that
/// association still delivers writes but answers no notice, as when its packets are delayed.
#[test]
fn abandoned_write_is_never_submitted_in_a_later_epoch_or_beside_a_newer_association() {
    let mut submitted_count = 0;
    for seed in 0..400 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut fixture, first_queues) = Fixture::new_serving();
        fixture.send_event_request(first_queues.admin);
        let mut associations = vec![first_queues];
        // The newest epoch that had begun when each association was abandoned.
        let mut abandonment_epochs: Vec<u64> = Vec::new();
        let (mut epoch, mut checked_count) = (1, 0);
        for _ in 0..200 {
            let is_connected = abandonment_epochs.len() < associations.len();
            let admin = associations.last().unwrap().admin;
            match random.random_range(0..12) {
                0 if is_connected => abandonment_epochs.push(epoch),
                1 if !is_connected => {
                    let admin = fixture.connect_admin(HOST_NQN, SUBSYSTEM_NQN);
                    let io = fixture.open_queue(HOST_NQN, SUBSYSTEM_NQN, 1);
                    assert_eq!(fixture.requests.len(), checked_count, "seed {seed}");
                    while fixture.receive_pdu(io).is_none() {
                        answer_successfully(&mut fixture);
                    }
                    assert!(fixture.requests.is_empty(), "seed {seed}: connected beside an older write");
                    checked_count = 0;
                    fixture.send_event_request(admin);
                    associations.push(Queues { admin, io });
                }
                2 => {
                    epoch += 1;
                    fixture.optimize(epoch);
                }
                3 => fixture.set_path_state(
                    *[PathState::NonOptimized, PathState::Inaccessible].choose(&mut random).unwrap(),
                ),
                4 | 5 if is_connected && fixture.receive_pdu(admin).is_some() => {
                    fixture.send_event_request(admin)
                }
                6 if checked_count > 0 => {
                    answer_successfully(&mut fixture);
                    checked_count -= 1;
                }
                7 => fixture.advance_time(Duration::from_millis(random.random_range(0..700))),
                _ => {
                    let index = associations.len().saturating_sub(random.random_range(1..=2));
                    fixture.send_write(associations[index].io, index as u8);
                }
            }
            for request in fixture.requests.range(checked_count..) {
                let HostOperation::Write { data, .. } = &request.operation else {
                    panic!("expected a write")
                };
                let index = usize::from(data[0]);
                assert_eq!((index + 1, request.epoch.0), (associations.len(), epoch), "seed {seed}");
                assert!(
                    abandonment_epochs.get(index).is_none_or(|last_epoch| epoch <= *last_epoch),
                    "seed {seed}"
                );
                submitted_count += 1;
            }
            checked_count = fixture.requests.len();
        }
    }
    assert!(submitted_count > 1000, "only {submitted_count} writes were submitted");
}

fn generate_value(random: &mut StdRng) -> u32 {
    let arbitrary_value = random.random();
    *[0, 0, 1, 2, 3, 4, 0x0C, 0x14, 1023, 0x03FF_000C, 0xE901_0100, u32::MAX, arbitrary_value]
        .choose(random)
        .unwrap()
}

fn generate_pdu(random: &mut StdRng) -> Pdu {
    let length = *[0, 16, 72, 1024, 4096, 4096, 8192].choose(random).unwrap();
    let data: Bytes = (0..length / 4).flat_map(|_| generate_value(random).to_le_bytes()).collect();
    let command_id = random.random_range(0..2);
    if random.random() {
        // Valid lengths, so that the range checks are reached.
        let block_count = (length / 4096).max(1);
        let start_block = u64::from(generate_value(random)) << (random.random_range(0..8) * 4);
        let (operation, transfer) = match length {
            0 => (Operation::WriteZeroes { nsid: NSID, start_block, block_count }, DataTransfer::None),
            16 => {
                let deallocate =
                    Operation::DatasetManagement { nsid: NSID, range_count: 1, deallocate: true };
                (deallocate, DataTransfer::InCapsule(length))
            }
            _ => (Operation::Write { nsid: NSID, start_block, block_count }, DataTransfer::InCapsule(length)),
        };
        return Pdu::Command { command: Command::new(command_id, operation, transfer), data };
    }
    if random.random_ratio(1, 30) {
        return Pdu::HostData {
            range: DataRange { command_id, length, ..Default::default() },
            is_last: true,
            data,
        };
    }
    let is_in_capsule = random.random();
    let command = Command {
        opcode: *[0, 1, 2, 6, 8, 9, 0xA, 0xC, 0x18, 0x7F, 0xEE].choose(random).unwrap(),
        id: command_id,
        nsid: if random.random() { NSID } else { random.random_range(0..7) },
        data_length: if random.random_ratio(1, 10) { generate_value(random) } else { length },
        data_descriptor_type: if is_in_capsule { 0x01 } else { 0x5A },
        dwords: std::array::from_fn(|_| if random.random() { 0 } else { generate_value(random) }),
        ..Default::default()
    };
    Pdu::Command { command, data: if is_in_capsule { data } else { Bytes::new() } }
}

#[test]
fn arbitrary_commands_stay_inside_the_volume_and_leave_the_target_working() {
    let mut submitted_count = 0;
    for seed in 0..300 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut fixture, queues) = Fixture::new_serving();
        let mut keys = vec![queues.io, queues.io, queues.admin];
        for _ in 0..200 {
            match random.random_range(0..100) {
                0 => {
                    let subsystem_nqn = [SUBSYSTEM_NQN, DISCOVERY_NQN].choose(&mut random).unwrap();
                    keys.push(fixture.open_queue(HOST_NQN, subsystem_nqn, random.random_range(0..6)));
                }
                1 if random.random() => fixture.target.handle_snapshot(fixture.now, &Update::default()),
                2 => fixture.advance_time(Duration::from_secs(3)),
                _ => fixture.send_pdu(*keys.choose(&mut random).unwrap(), generate_pdu(&mut random)),
            }
            while !fixture.requests.is_empty() && random.random_ratio(1, 4) {
                let end_bytes = match answer_successfully(&mut fixture).operation {
                    HostOperation::Read { offset_bytes, length_bytes } => {
                        offset_bytes + u64::from(length_bytes)
                    }
                    HostOperation::Write { offset_bytes, data } => offset_bytes + data.len() as u64,
                    HostOperation::Zero { offset_bytes, length_bytes } => offset_bytes + length_bytes,
                };
                assert!(end_bytes <= VOLUME_BYTES && end_bytes % 4096 == 0, "seed {seed}");
                submitted_count += 1;
            }
        }
        while !fixture.requests.is_empty() {
            answer_successfully(&mut fixture);
        }
        fixture.advance_time(TRANSFER_TIMEOUT);
        fixture.apply_update(Update {
            hosts: vec![create_host(HOST).into()],
            ..assign_record(create_record(VOLUME, HOST, NSID))
        });
        let io = fixture.connect_host().io;
        fixture.send_write(io, 1);
        answer_successfully(&mut fixture);
        assert_eq!(fixture.receive_completion(io).status, Status::SUCCESS, "seed {seed}");
    }
    assert!(submitted_count > 300, "only {submitted_count} commands were submitted");
}
