//! History files round-trip, and damaged ones are refused.

use std::time::Duration;

use voldrain_history::*;

fn create_events() -> Vec<(Duration, Event)> {
    let create_request =
        |id| Request { volume: 3, id, operation: Operation::Write, first_block: id, block_count: 2 };
    (1..100_000).map(|id| (Duration::from_micros(id * 7), Event::Begin(create_request(id)))).collect()
}

fn encode_history() -> Vec<u8> {
    let mut writer = HistoryWriter::new(Vec::new()).unwrap();
    for (time, event) in create_events() {
        writer.append_event(time, &event).unwrap();
    }
    writer.finish().unwrap()
}

fn decode_history(bytes: &[u8]) -> Result<Vec<(Duration, Event)>, HistoryError> {
    let mut reader = HistoryReader::new(bytes)?;
    std::iter::from_fn(|| reader.read_event().transpose()).collect()
}

#[test]
fn events_round_trip_across_chunks() {
    assert_eq!(decode_history(&encode_history()).unwrap(), create_events());
}

#[test]
fn a_file_without_its_end_marker_is_truncated() {
    let bytes = encode_history();
    assert!(matches!(decode_history(&bytes[..bytes.len() - 8]), Err(HistoryError::Truncated)));
}

#[test]
fn zeros_in_place_of_the_chunks_are_not_an_end_marker() {
    let mut bytes = encode_history();
    bytes[12..].fill(0);
    assert!(matches!(decode_history(&bytes), Err(HistoryError::TrailingData(12))));
}

#[test]
fn concatenated_files_are_refused() {
    assert!(matches!(decode_history(&encode_history().repeat(2)), Err(HistoryError::TrailingData(_))));
}

#[test]
fn a_flipped_bit_is_a_corrupt_chunk() {
    let mut bytes = encode_history();
    bytes[100] ^= 1;
    assert!(matches!(decode_history(&bytes), Err(HistoryError::CorruptChunk(12))));
}

#[test]
fn an_unknown_version_or_file_type_is_refused() {
    let mut bytes = encode_history();
    bytes[8] = 2;
    assert!(matches!(decode_history(&bytes), Err(HistoryError::UnsupportedVersion(2))));
    assert!(matches!(decode_history(b"text"), Err(HistoryError::WrongMagic)));
}
