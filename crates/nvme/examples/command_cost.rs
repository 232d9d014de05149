//! Measures the target's CPU time for one 4 KiB command, without sockets and replication.

#[allow(dead_code, reason = "the example uses only the fixture's connection setup")]
#[path = "../tests/target/fixture.rs"]
mod fixture;

use std::time::Instant;

use bytes::{Buf, Bytes, BytesMut};
use fixture::{Fixture, NSID, encode_pdu};
use voldrain_nvme::codec::{Command, DataTransfer, Operation, Pdu};
use voldrain_nvme::server::Output;
use voldrain_types::HostResponse;

const BATCH_SIZE: u16 = 32;
const BATCH_COUNT: u32 = 100_000;

fn main() {
    let (mut fixture, queues) = Fixture::new_serving();
    let (target, now) = (&mut fixture.target, fixture.now);
    let (block, empty) = (Bytes::from(vec![7; 4096]), Bytes::new());
    let read = Operation::Read { nsid: NSID, start_block: 0, block_count: 1 };
    let write = Operation::Write { nsid: NSID, start_block: 0, block_count: 1 };
    for (name, operation, transfer, data, result) in [
        ("read", read, DataTransfer::Transport(4096), &empty, &block),
        ("write", write, DataTransfer::InCapsule(4096), &block, &empty),
    ] {
        let encode_command = |id| {
            encode_pdu(Pdu::Command { command: Command::new(id, operation, transfer), data: data.clone() })
        };
        let batch: Vec<u8> = (0..BATCH_SIZE).flat_map(encode_command).collect();
        let (mut buffer, mut request_count, start) = (BytesMut::new(), 0, Instant::now());
        for _ in 0..BATCH_COUNT {
            // Stands for the read from the socket.
            buffer.extend_from_slice(&batch);
            target.handle_received(now, queues.io, &mut buffer);
            while let Some(output) = target.poll_output() {
                if let Output::Request(request) = output {
                    target.handle_host_response(
                        now,
                        HostResponse { tag: request.tag, result: Ok(result.clone()) },
                    );
                    request_count += 1;
                }
            }
            target.process(now);
            let queue = target.get_transmit_queue(queues.io).expect("the connection is open");
            queue.advance(queue.remaining());
        }
        assert_eq!(request_count, BATCH_COUNT * u32::from(BATCH_SIZE));
        println!("{name}: {:?}", start.elapsed() / request_count);
    }
}
