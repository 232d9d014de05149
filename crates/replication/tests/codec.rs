use bytes::{Bytes, BytesMut};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use voldrain_replication::message::*;
use voldrain_replication::{CodecError, MAX_FRAME_BYTES, PROTOCOL_VERSION, WireMessage};
use voldrain_storage::{Entry, Extent, ExtentContent, Operation, ScanMode, ScanResult};
use voldrain_types::{BLOCK_SIZE, Epoch, Position, ReplicaId, SequenceNumber, VolumeId};

const ADDRESS: Address = Address { volume: VolumeId(7), replica: ReplicaId(1 << 40), epoch: Epoch(3) };
const POSITION: Position = Position { epoch: Epoch(3), sequence: SequenceNumber(u64::MAX) };

fn create_entry(length: usize) -> Entry {
    Entry {
        position: POSITION,
        operation: Operation::Write { first_block: 9, data: Bytes::from(vec![5; length]) },
    }
}

fn create_append(length: usize) -> Request {
    let body = SessionRequest::Append { entry: create_entry(length), committed: SequenceNumber(1) };
    Request::Session { address: ADDRESS, session: SessionId(2), body }
}

fn create_requests() -> Vec<Request> {
    let skip = SessionRequest::Skip {
        fill_progress: Default::default(),
        snapshots: Default::default(),
        lineage: voldrain_storage::Lineage { epoch_ends: vec![POSITION] },
        to: POSITION,
        delta_start: Some(POSITION),
        known_committed: vec![POSITION; 2],
        complete_at: SequenceNumber(4),
    };
    let scan = ScanRequest {
        blocks: 0..u64::MAX,
        mode: ScanMode::Contents,
        known_committed: POSITION,
        max_bytes: 1,
        prefers_hashes: false,
        is_deferrable: false,
        is_immediate: true,
        accepts_holes: false,
    };
    vec![
        Request::Barrier(1),
        create_append(BLOCK_SIZE),
        Request::Session { address: ADDRESS, session: SessionId(2), body: skip },
        Request::Scan { address: ADDRESS, tag: 1, scan },
    ]
}

fn create_replies() -> Vec<Reply> {
    let summary = LogSummary {
        snapshots: Default::default(),
        lineage: voldrain_storage::Lineage { epoch_ends: vec![POSITION] },
        committed: POSITION,
        tail_positions: vec![POSITION],
        tail_entries: vec![create_entry(BLOCK_SIZE)],
        is_supported_release: true,
        has_gaps: false,
        is_trusted: true,
        is_resumed: false,
        needs_comparison: true,
        damaged_positions: vec![Position::default()],
        salvage_bounds: Some(voldrain_storage::SalvageBounds {
            covered_through: SequenceNumber(1),
            max_stamp: SequenceNumber(2),
        }),
    };
    let extent =
        Extent { blocks: 1..3, stamp: SequenceNumber(1), content: ExtentContent::Checksums(vec![1, 2]) };
    let result = ScanResult { extents: vec![extent], next_block: 3, ..ScanResult::default() };
    vec![
        Reply::Session {
            volume: VolumeId(7),
            session: SessionId(2),
            body: SessionReply::Opened(Box::new(summary)),
        },
        Reply::Scan {
            tag: 1,
            result: Some(ScanReply {
                snapshots: Default::default(),
                result,
                covered_through: SequenceNumber(1),
                committed: None,
                source_positions: vec![Position::default()],
            }),
        },
    ]
}

fn encode_all(messages: Vec<impl WireMessage>) -> BytesMut {
    let mut stream = BytesMut::new();
    for message in messages {
        let payload = message.encode(PROTOCOL_VERSION, &mut stream).unwrap();
        stream.extend_from_slice(&payload.unwrap_or_default());
    }
    stream
}

fn decode_in_chunks<Message: WireMessage>(
    stream: &[u8],
    chunk_length: usize,
) -> Result<Vec<Message>, CodecError> {
    let (mut input, mut messages) = (BytesMut::new(), Vec::new());
    for chunk in stream.chunks(chunk_length) {
        input.extend_from_slice(chunk);
        while let Some(message) = Message::decode(&mut input)? {
            messages.push(message);
        }
    }
    Ok(messages)
}

#[test]
fn messages_round_trip_however_the_stream_is_split() {
    for chunk_length in [1, 7, 4096, usize::MAX] {
        assert_eq!(
            decode_in_chunks::<Request>(&encode_all(create_requests()), chunk_length).unwrap(),
            create_requests()
        );
        assert_eq!(
            decode_in_chunks::<Reply>(&encode_all(create_replies()), chunk_length).unwrap(),
            create_replies()
        );
    }
}

#[test]
fn oversized_frame_is_refused_from_its_prefix() {
    let prefix = [(MAX_FRAME_BYTES as u32).to_le_bytes(), [0; 4]].concat();
    assert!(matches!(decode_in_chunks::<Request>(&prefix, 8), Err(CodecError::Oversized(_))));
}

#[test]
fn write_of_a_partial_block_is_refused() {
    for length in [0, BLOCK_SIZE - 1] {
        let result = decode_in_chunks::<Request>(&encode_all(vec![create_append(length)]), usize::MAX);
        assert!(matches!(result, Err(CodecError::InvalidPayload(_))), "{result:?}");
    }
}

#[test]
fn data_of_a_write_is_copied_by_neither_side() {
    let get_address = |request: &Request| match request {
        Request::Session {
            body: SessionRequest::Append { entry: Entry { operation: Operation::Write { data, .. }, .. }, .. },
            ..
        } => data.as_ptr(),
        _ => panic!("{request:?} is not a write"),
    };
    let (request, mut stream) = (create_append(BLOCK_SIZE), BytesMut::new());
    let payload = request.clone().encode(PROTOCOL_VERSION, &mut stream).unwrap().unwrap();
    assert_eq!(payload.as_ptr(), get_address(&request));
    stream.extend_from_slice(&payload);
    let expected = stream[stream.len() - BLOCK_SIZE..].as_ptr();
    assert_eq!(get_address(&Request::decode(&mut stream).unwrap().unwrap()), expected);
}

/// Field 1000 with the value 1, and field 1000 with an empty message.
const UNKNOWN_FIELD: [u8; 3] = [0xc0, 0x3e, 1];
const UNKNOWN_VARIANT: [u8; 3] = [0xc2, 0x3e, 0];

fn build_frame(header: &[u8], payload: &[u8]) -> Vec<u8> {
    [&(header.len() as u32).to_le_bytes(), &(payload.len() as u32).to_le_bytes(), header, payload].concat()
}

/// Encodes `messages` as a later release might: with longer headers, and between frames of new kinds.
fn encode_as_newer_release(messages: Vec<impl WireMessage>) -> Vec<u8> {
    let mut stream = Vec::new();
    for message in messages {
        let mut frame = BytesMut::new();
        let payload = message.encode(PROTOCOL_VERSION, &mut frame).unwrap().unwrap_or_default();
        stream.extend(build_frame(&[200, 1, 2], &[3; 100]));
        stream.extend(build_frame(&[&[0][..], &UNKNOWN_VARIANT].concat(), &[]));
        // `Session`, whose body is field 3.
        stream.extend(build_frame(&[&[0, 0x12, 5, 0x1a, 3][..], &UNKNOWN_VARIANT].concat(), &[]));
        stream.extend(build_frame(&[&frame[8..], &UNKNOWN_FIELD].concat(), &payload));
    }
    stream
}

#[test]
fn unknown_fields_and_messages_are_skipped() {
    for chunk_length in [1, usize::MAX] {
        let requests = decode_in_chunks::<Request>(&encode_as_newer_release(create_requests()), chunk_length);
        assert_eq!(requests.unwrap(), create_requests());
        let replies = decode_in_chunks::<Reply>(&encode_as_newer_release(create_replies()), chunk_length);
        assert_eq!(replies.unwrap(), create_replies());
    }
}

#[test]
fn message_is_not_sent_to_a_peer_whose_version_is_too_old() {
    let (request, mut stream) = (Request::Barrier(1), BytesMut::new());
    let result = request.clone().encode(request.get_min_version() - 1, &mut stream);
    assert!(matches!(result, Err(CodecError::UnsupportedByPeer { .. })) && stream.is_empty(), "{result:?}");
}

#[test]
fn mutated_streams_decode_or_fail_without_a_panic() {
    let streams = [encode_all(create_requests()), encode_all(create_replies())];
    let mut error_count = 0;
    for seed in 0..50_000 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut stream = streams[seed as usize % 2].clone();
        for _ in 0..random.random_range(1..4) {
            // The structure is at the two ends, and the middle is block data.
            let index = (stream.len() + random.random_range(0..160) - 80) % stream.len();
            stream[index] = random.random();
        }
        error_count += u32::from(decode_in_chunks::<Request>(&stream, usize::MAX).is_err());
        error_count += u32::from(decode_in_chunks::<Reply>(&stream, usize::MAX).is_err());
    }
    assert!((50_000..100_000).contains(&error_count), "error_count {error_count} covers one outcome only");
}

fn fuzz_headers<Message: WireMessage + Clone + PartialEq + std::fmt::Debug>(messages: Vec<Message>) {
    let encode_header = |message: Message| {
        let mut frame = BytesMut::new();
        message.encode(PROTOCOL_VERSION, &mut frame).unwrap();
        // The kind goes last, so that the rest is a message of its own.
        [&frame[9..], &frame[8..9]].concat()
    };
    let mutate_header: voldrain_fuzz::Mutation = |input, random| {
        let kind = input.pop();
        voldrain_fuzz::mutate_message(input, random);
        input.extend(kind);
    };
    voldrain_fuzz::fuzz_parser(
        10_000,
        messages.into_iter().map(encode_header).collect(),
        mutate_header,
        |input| {
            let (header, kind) = input.split_at(input.len() - 1);
            let decode_frame = |payload: &[u8]| {
                decode_in_chunks::<Message>(&build_frame(&[kind, header].concat(), payload), usize::MAX)
                    .ok()?
                    .pop()
            };
            let message = decode_frame(&[]).or_else(|| decode_frame(&[7; BLOCK_SIZE]))?;
            let messages = vec![message.clone()];
            assert_eq!(
                decode_in_chunks::<Message>(&encode_all(messages.clone()), usize::MAX).unwrap(),
                messages
            );
            Some(encode_header(message))
        },
    );
}

#[test]
fn fuzzed_header_round_trips_or_is_rejected() {
    fuzz_headers(create_requests());
    fuzz_headers(create_replies());
}
