//! The codec against fixed byte sequences from the specification, and against seeded random input.

use bytes::{Buf, Bytes, BytesMut};
use rand::prelude::*;
use voldrain_nvme::auth::{self, AuthenticationError, Secret, SecretError, Transaction};
use voldrain_nvme::codec::*;

const MAX_DATA_BYTES: usize = 8192;

fn generate_bytes(random: &mut StdRng, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    random.fill_bytes(&mut bytes);
    bytes
}

fn generate_pdu(random: &mut StdRng, sender: Sender) -> Pdu {
    let length = random.random_range(1..=MAX_DATA_BYTES);
    let data = Bytes::from(generate_bytes(random, length));
    let range =
        DataRange { length: length as u32, ..DataRange::decode(&generate_bytes(random, 16)).unwrap() };
    let command = Command::decode(&generate_bytes(random, 64)).unwrap();
    let is_last = random.random();
    match (sender, random.random_range(0..4)) {
        (Sender::Host, 0) => Pdu::Command { command, data: Bytes::new() },
        (Sender::Host, 1) => Pdu::Command { command, data },
        (Sender::Host, 2) => Pdu::HostData { range, is_last, data },
        (Sender::Host, _) => {
            Pdu::HostTermination(ProtocolError::InvalidHeaderField { offset: random.random() })
        }
        (_, 0) => Pdu::Response(Completion::decode(&generate_bytes(random, 16)).unwrap()),
        (_, 1) => Pdu::ReadyToTransfer(range),
        (_, 2) => Pdu::ControllerData { range, is_last, is_success: is_last && random.random(), data },
        (_, _) => Pdu::ControllerTermination(ProtocolError::HeaderDigest),
    }
}

fn encode_stream(parameters: ConnectionParameters, pdus: &[Pdu]) -> Vec<u8> {
    let mut queue = TransmitQueue::default();
    queue.configure(parameters);
    pdus.iter().for_each(|pdu| queue.push(pdu.clone()));
    let (expected_length, mut bytes) = (queue.remaining(), Vec::new());
    queue.write_to(&mut bytes).unwrap();
    assert_eq!(bytes.len(), expected_length);
    bytes
}

fn generate_stream(random: &mut StdRng) -> (Sender, Vec<Pdu>, Vec<u8>) {
    let digests = Digests { header: random.random(), data: random.random() };
    let parameters =
        ConnectionParameters { digests, alignment: random.random_range(0..32), limit: random.random() };
    let (sender, first_pdu) = match random.random() {
        true => (Sender::Host, Pdu::InitializeRequest(parameters)),
        false => (Sender::Controller, Pdu::InitializeResponse(parameters)),
    };
    let pdus: Vec<_> = [first_pdu].into_iter().chain((0..8).map(|_| generate_pdu(random, sender))).collect();
    let bytes = encode_stream(parameters, &pdus);
    (sender, pdus, bytes)
}

/// Decodes `bytes` in random fragments, and checks the bound on buffered bytes after each.
fn decode_stream(random: &mut StdRng, sender: Sender, mut bytes: &[u8]) -> Result<Vec<Pdu>, ProtocolError> {
    let (mut decoder, mut buffer, mut pdus) =
        (Decoder::new(sender, MAX_DATA_BYTES), BytesMut::new(), Vec::new());
    while !bytes.is_empty() {
        let max_length = 1 << random.random_range(0..14);
        buffer.extend_from_slice(&bytes.copy_to_bytes(random.random_range(1..=max_length).min(bytes.len())));
        while let Some(pdu) = decoder.decode(&mut buffer)? {
            pdus.push(pdu);
        }
        assert!(buffer.len() + decoder.get_missing_bytes() <= MAX_DATA_BYTES + 260);
    }
    Ok(pdus)
}

#[test]
fn pdus_survive_any_fragmentation_digests_and_alignment() {
    for seed in 0..500 {
        let mut random = StdRng::seed_from_u64(seed);
        let (sender, pdus, bytes) = generate_stream(&mut random);
        assert_eq!(decode_stream(&mut random, sender, &bytes), Ok(pdus), "seed {seed}");
    }
}

#[test]
fn mutated_streams_are_parsed_or_refused_in_bounded_memory() {
    let mut refused_count = 0;
    for seed in 0..3000 {
        let mut random = StdRng::seed_from_u64(seed);
        let (sender, _, mut bytes) = generate_stream(&mut random);
        for _ in 0..random.random_range(1..4) {
            bytes[random.random_range(0..160)] = random.random();
        }
        refused_count += usize::from(decode_stream(&mut random, sender, &bytes).is_err());
    }
    assert!(refused_count > 300, "only {refused_count} mutations reached a check");
}

#[test]
fn digests_detect_every_flipped_bit() {
    let parameters =
        ConnectionParameters { digests: Digests { header: true, data: true }, ..Default::default() };
    let write = Operation::Write { nsid: 1, start_block: 0, block_count: 1 };
    let command = Command::new(1, write, DataTransfer::InCapsule(64));
    let pdus = [Pdu::InitializeRequest(parameters), Pdu::Command { command, data: vec![7; 64].into() }];
    let bytes = encode_stream(parameters, &pdus);
    for bit in 128 * 8..bytes.len() * 8 {
        let mut corrupted = bytes.clone();
        corrupted[bit / 8] ^= 1 << (bit % 8);
        let result = decode_stream(&mut StdRng::seed_from_u64(0), Sender::Host, &corrupted);
        assert!(!result.is_ok_and(|decoded| decoded.len() > 1), "bit {bit}");
    }
}

#[test]
fn data_digest_matches_the_rfc_3720_vector() {
    let parameters =
        ConnectionParameters { digests: Digests { header: false, data: true }, ..Default::default() };
    let range = DataRange { command_id: 0x1234, transfer_tag: 5, offset: 0x100, length: 32 };
    let bytes =
        encode_stream(parameters, &[Pdu::HostData { range, is_last: true, data: vec![0; 32].into() }]);
    assert_eq!(bytes[..20], [6, 6, 24, 24, 60, 0, 0, 0, 0x34, 0x12, 5, 0, 0, 1, 0, 0, 32, 0, 0, 0]);
    assert_eq!(bytes[56..], [0xAA, 0x36, 0x91, 0x8A]);
}

#[test]
fn oversized_pdu_is_refused_from_its_common_header() {
    let mut bytes = encode_stream(Default::default(), &[Pdu::InitializeRequest(Default::default())]);
    bytes.extend([4, 0, 72, 72, 0xFF, 0xFF, 0xFF, 0xFF]);
    let result = decode_stream(&mut StdRng::seed_from_u64(0), Sender::Host, &bytes);
    assert_eq!(result, Err(ProtocolError::DataLimitExceeded));
}

#[test]
fn every_parsed_operation_encodes_to_an_equivalent_command() {
    let mut random = StdRng::seed_from_u64(0);
    let mut parsed_count = 0;
    for _ in 0..20_000 {
        let mut command = Command::decode(&generate_bytes(&mut random, 64)).unwrap();
        command.flags = 0x40;
        command.opcode = *[0, 1, 2, 6, 8, 9, 0xA, 0xC, 0x18, 0x7F].choose(&mut random).unwrap();
        command.nsid %= 8;
        command.dwords[0] = *[command.dwords[0], 0x3_0000, 0xE901_0100].choose(&mut random).unwrap();
        for kind in [QueueKind::Admin, QueueKind::Io] {
            let Some(operation) = command.parse(kind) else { continue };
            let encoded = Command::new(1, operation, DataTransfer::None).encode();
            assert_eq!(Command::decode(&encoded).unwrap().parse(kind), Some(operation));
            parsed_count += 1;
        }
    }
    assert!(parsed_count > 10_000);
}

#[test]
fn log_pages_round_trip_and_refuse_truncation() {
    let entries = [(1, AnaState::Optimized), (9, AnaState::NonOptimized), (70_000, AnaState::Inaccessible)]
        .map(|(nsid, state)| AnaEntry { nsid, group_id: nsid, state });
    let ana_log = encode_ana_log(3, entries.into_iter());
    assert_eq!(decode_ana_log(&ana_log).unwrap(), entries);
    assert!((0..ana_log.len()).all(|length| decode_ana_log(&ana_log[..length]).is_err()));

    let entry = DiscoveryEntry { service: "4420".into(), address: "::1".into(), ..Default::default() };
    let discovery_log = DiscoveryLog { generation: 4, entries: vec![entry; 2] };
    let bytes = discovery_log.encode();
    assert_eq!(DiscoveryLog::decode(&bytes).unwrap(), discovery_log);
    assert!((0..bytes.len()).all(|length| DiscoveryLog::decode(&bytes[..length]).is_err()));
}

#[test]
fn secret_text_round_trips_and_is_checked() {
    let secret = Secret::from_key([9; 32]);
    let text = secret.to_text();
    assert_eq!(Secret::parse(&format!("\u{feff}{text}\r\n")), Ok(secret.clone()));
    assert_eq!(Secret::parse(&text.replacen("CQkJ", "CQkK", 1)), Err(SecretError::Checksum));
    assert_eq!(Secret::parse("DHHC-1:00:AAAAAAAA:"), Err(SecretError::KeyLength(2)));
    assert_eq!(Secret::parse("password"), Err(SecretError::Format));
    assert_eq!(format!("{secret:?}"), "Secret(<redacted>)");
}

#[test]
fn reply_is_valid_only_for_its_secret_names_and_challenge() {
    let (secret, other_secret) = (Secret::from_key([1; 32]), Secret::from_key([2; 32]));
    let transaction =
        Transaction { id: 7, secret: &secret, host_nqn: "nqn.host", subsystem_nqn: "nqn.subsystem" };
    let negotiation = transaction.encode_negotiation();
    let challenge = auth::create_challenge(&negotiation, &[3; 64], 1).unwrap();
    let reply = transaction.answer_challenge(&challenge).unwrap();
    assert_eq!(transaction.check_outcome(&transaction.verify_reply(&challenge, &reply).unwrap()), Ok(()));

    let other_challenge = auth::create_challenge(&negotiation, &[4; 64], 1).unwrap();
    for (verifier, challenge) in [
        (transaction, &other_challenge),
        (Transaction { secret: &other_secret, ..transaction }, &challenge),
        (Transaction { host_nqn: "nqn.other", ..transaction }, &challenge),
        (Transaction { subsystem_nqn: "nqn.other", ..transaction }, &challenge),
    ] {
        assert_eq!(verifier.verify_reply(challenge, &reply), Err(AuthenticationError::Failed));
    }
    assert!((0..48).all(|length| transaction.verify_reply(&challenge, &reply[..length]).is_err()));
    assert!((0..48).all(|length| transaction.answer_challenge(&challenge[..length]).is_err()));
    assert!((0..72).all(|length| auth::create_challenge(&negotiation[..length], &[3; 64], 1).is_err()));
}
