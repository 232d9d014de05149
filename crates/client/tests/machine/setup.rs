//! A target that fails the setup of an association.

use std::io::IoSlice;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use voldrain_client::machine::{Event, HostMachine};
use voldrain_client::{Endpoint, HostConfig};
use voldrain_nvme::codec::{Completion, ConnectionParameters, Decoder, Pdu, Sender, Status, TransmitQueue};
use voldrain_nvme_fixture::HOST_NQN;

/// Accepts the Connect, completes each later command with `status` and a result of 0, and returns the
/// host's error once it sends nothing more.
fn run_setup(status: Status) -> String {
    let now = Duration::ZERO;
    let mut host = HostMachine::new(HostConfig::new(HOST_NQN, vec![Endpoint::default()]), 1, now).unwrap();
    let Some(Event::Connect { connection, .. }) = host.poll_event() else { panic!("no connection") };
    host.handle_connected(now, connection);
    let mut decoder = Decoder::new(Sender::Host, 4096);
    while host.has_transmit(connection) {
        let mut slices = [IoSlice::new(&[]); 16];
        let slice_count = host.fill_transmit(connection, &mut slices);
        let mut input: BytesMut = slices[..slice_count].iter().flat_map(|slice| slice.iter()).collect();
        host.advance_transmit(connection, input.len());
        let mut output = TransmitQueue::default();
        output.push(match decoder.decode(&mut input).unwrap().unwrap() {
            // Only the Connect carries data.
            Pdu::Command { command, data } => Pdu::Response(Completion {
                command_id: command.id,
                status: if data.is_empty() { status } else { Status::SUCCESS },
                ..Completion::default()
            }),
            _ => Pdu::InitializeResponse(ConnectionParameters { limit: 4096, ..Default::default() }),
        });
        host.handle_data(now, connection, &output.copy_to_bytes(output.remaining()));
    }
    host.get_status().last_error.unwrap()
}

#[test]
fn refused_property_ends_the_association_and_names_the_step() {
    let error = run_setup(Status::INVALID_FIELD);
    assert!(error.contains("GetCapabilities failed: invalid field"), "{error}");
}

#[test]
fn controller_that_never_becomes_ready_ends_the_association() {
    let error = run_setup(Status::SUCCESS);
    assert!(error.contains("did not become ready"), "{error}");
}
