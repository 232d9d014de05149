//! Every message of protocol version 2, against the bytes that release 0.2.0 sends. Later releases must
//! decode them to the same values. `VOLDRAIN_WRITE_FIXTURE=1` writes a fixture that does not exist yet.

use std::fmt::Debug;
use std::fs;
use std::path::Path;

use bytes::{Bytes, BytesMut};
use voldrain_replication::message::*;
use voldrain_replication::{PROTOCOL_VERSION, WireMessage};
use voldrain_storage::{Entry, Extent, ExtentContent, Operation, ScanMode, ScanResult};
use voldrain_types::{BLOCK_SIZE, Epoch, Position, ReplicaId, SequenceNumber, VolumeId};

const ADDRESS: Address = Address { volume: VolumeId(1), replica: ReplicaId(1 << 40), epoch: Epoch(3) };

fn build_position(sequence: u64) -> Position {
    Position { epoch: Epoch(4), sequence: SequenceNumber(sequence) }
}

fn build_entries() -> [Entry; 3] {
    let operations = [
        Operation::StartEpoch,
        Operation::Write { first_block: 5, data: Bytes::from(vec![6; BLOCK_SIZE]) },
        Operation::Zero { first_block: 7, block_count: 8 },
    ];
    operations.map(|operation| Entry { position: build_position(9), operation })
}

fn build_requests() -> Vec<Request> {
    let mut bodies = vec![
        SessionRequest::Open(OpenMode::Describe),
        SessionRequest::Open(OpenMode::ReturnTail),
        SessionRequest::Open(OpenMode::ResumeAt(build_position(10))),
        SessionRequest::Resume { keep_through: SequenceNumber(11), complete_at: SequenceNumber(12) },
        SessionRequest::Skip {
            fill_progress: Default::default(),
            snapshots: Default::default(),
            to: build_position(13),
            delta_start: Some(build_position(14)),
            known_committed: vec![build_position(15)],
            complete_at: SequenceNumber(16),
            lineage: Default::default(),
        },
        SessionRequest::Commit(SequenceNumber(17)),
        SessionRequest::Close,
    ];
    bodies
        .extend(build_entries().map(|entry| SessionRequest::Append { entry, committed: SequenceNumber(18) }));
    let changes = ScanMode::Changes { after: SequenceNumber(19), through: SequenceNumber(20) };
    let scans = [changes, ScanMode::Contents, ScanMode::Checksums].map(|mode| Request::Scan {
        address: ADDRESS,
        tag: 21,
        scan: ScanRequest {
            blocks: 22..u64::MAX,
            mode,
            known_committed: build_position(23),
            max_bytes: 24,
            prefers_hashes: false,
            is_deferrable: false,
            is_immediate: false,
            accepts_holes: false,
        },
    });
    (bodies.into_iter().map(|body| Request::Session { address: ADDRESS, session: SessionId(25), body }))
        .chain(scans)
        .chain([Request::Barrier(26), Request::Handoff { volume: VolumeId(27), epoch: Epoch(28) }])
        .collect()
}

fn build_replies() -> Vec<Reply> {
    let summaries = [0, 1, 2].map(|flag_index| LogSummary {
        snapshots: Default::default(),
        committed: build_position(10),
        tail_positions: vec![build_position(11)],
        tail_entries: vec![build_entries()[flag_index].clone()],
        is_supported_release: false,
        has_gaps: flag_index == 0,
        is_trusted: flag_index == 1,
        is_resumed: flag_index == 2,
        needs_comparison: false,
        salvage_bounds: None,
        damaged_positions: Vec::new(),
        lineage: Default::default(),
    });
    let revocations =
        [Revocation::Fenced, Revocation::UnknownReplica, Revocation::StorageFailed, Revocation::Superseded];
    let mut bodies = vec![
        SessionReply::Durable(SequenceNumber(12)),
        SessionReply::Complete { delta_start: Some(build_position(13)) },
        SessionReply::Contended,
    ];
    bodies.extend(summaries.map(|summary| SessionReply::Opened(Box::new(summary))));
    bodies.extend(revocations.map(SessionReply::Revoked));
    let contents = [
        ExtentContent::Data(Bytes::from(vec![14; BLOCK_SIZE])),
        ExtentContent::Zeros,
        ExtentContent::Checksums(vec![u32::MAX]),
        ExtentContent::Corrupt,
    ];
    let extents =
        contents.map(|content| Extent { blocks: 15..16, stamp: SequenceNumber(17), content }).into();
    let scan = ScanReply {
        snapshots: Default::default(),
        source_positions: Vec::new(),
        result: ScanResult { extents, next_block: 18, ..ScanResult::default() },
        covered_through: SequenceNumber(19),
        committed: None,
    };
    (bodies.into_iter().map(|body| Reply::Session { volume: VolumeId(20), session: SessionId(21), body }))
        .chain([Some(scan), None].map(|result| Reply::Scan { tag: 22, result }))
        .chain([Reply::Barrier(23)])
        .chain([Reply::HandoffFinished {
            volume: VolumeId(25),
            epoch: Epoch(26),
            backlog: Default::default(),
        }])
        .collect()
}

fn check_encoding<Message: WireMessage + Clone + Debug + PartialEq>(messages: Vec<Message>, name: &str) {
    let mut current_bytes = BytesMut::new();
    for message in messages.clone() {
        let payload = message.encode(PROTOCOL_VERSION, &mut current_bytes).unwrap();
        current_bytes.extend_from_slice(&payload.unwrap_or_default());
    }
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/version-2-{name}.bin"));
    if std::env::var_os("VOLDRAIN_WRITE_FIXTURE").is_some() && !path.exists() {
        fs::write(&path, &current_bytes).unwrap();
    }
    for mut input in [current_bytes, BytesMut::from(&fs::read(path).unwrap()[..])] {
        let decoded = Vec::from_iter(std::iter::from_fn(|| Message::decode(&mut input).unwrap()));
        assert_eq!(decoded, messages);
    }
}

#[test]
fn requests_of_version_2_are_decoded() {
    check_encoding(build_requests(), "requests");
}

#[test]
fn replies_of_version_2_are_decoded() {
    check_encoding(build_replies(), "replies");
}
