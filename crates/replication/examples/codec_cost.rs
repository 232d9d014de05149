//! Measures the time to encode and decode the messages of the data path.

use std::hint::black_box;
use std::time::Instant;

use bytes::{Bytes, BytesMut};
use voldrain_replication::message::*;
use voldrain_replication::{PROTOCOL_VERSION, WireMessage};
use voldrain_storage::{Entry, Operation};
use voldrain_types::{BLOCK_SIZE, Epoch, Position, ReplicaId, SequenceNumber, VolumeId};

const BATCH_LENGTH: u32 = 32;
const BATCH_COUNT: u32 = 20_000;

fn measure_message<Message: WireMessage + Clone>(name: &str, message: Message) {
    let (mut encode_times, mut decode_times) = (Vec::new(), Vec::new());
    let (mut headers, mut input) = (BytesMut::new(), BytesMut::new());
    let payload = message.clone().encode(PROTOCOL_VERSION, &mut headers).unwrap();
    let frame = [&headers[..], &payload.unwrap_or_default()].concat();
    for _ in 0..BATCH_COUNT {
        let batch = vec![message.clone(); BATCH_LENGTH as usize];
        headers.clear();
        let start_time = Instant::now();
        for message in batch {
            black_box(message.encode(PROTOCOL_VERSION, &mut headers).unwrap());
        }
        encode_times.push(start_time.elapsed());
        (0..BATCH_LENGTH).for_each(|_| input.extend_from_slice(&frame));
        let start_time = Instant::now();
        while black_box(Message::decode(&mut input).unwrap()).is_some() {}
        decode_times.push(start_time.elapsed());
    }
    let [encode_ns, decode_ns] = [encode_times, decode_times].map(|mut times| {
        times.sort();
        times[times.len() / 2].as_nanos() as f64 / f64::from(BATCH_LENGTH)
    });
    let header_bytes = headers.len() / BATCH_LENGTH as usize;
    println!(
        "{name:8} {header_bytes:3} header bytes, median encode {encode_ns:5.1} ns, decode {decode_ns:5.1} ns"
    );
}

fn main() {
    let (volume, session, sequence) = (VolumeId(44_000), SessionId(900), SequenceNumber(50_000_000));
    let address = Address { volume, replica: ReplicaId(1 << 36), epoch: Epoch(200) };
    let operation = Operation::Write { first_block: 10_000_000, data: Bytes::from(vec![1; BLOCK_SIZE]) };
    let entry = Entry { position: Position { epoch: address.epoch, sequence }, operation };
    let body = SessionRequest::Append { entry, committed: sequence };
    measure_message("append", Request::Session { address, session, body });
    measure_message("commit", Request::Session { address, session, body: SessionRequest::Commit(sequence) });
    measure_message("durable", Reply::Session { volume, session, body: SessionReply::Durable(sequence) });
    measure_message("barrier", Request::Barrier(50_000_000));
}
