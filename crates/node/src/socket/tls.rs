//! The receiving half of a TLS socket.

use std::io::{self, BufRead};

use bytes::BytesMut;
use mio::net::TcpStream;

use super::receive_into;

const CIPHERTEXT_BUFFER_BYTES: usize = 128 << 10;
/// The plaintext of one read exceeds its ciphertext by less than one record.
pub(super) const MAX_RECORD_BYTES: usize = 16 << 10;

/// Reads at most `max_bytes` once, appends all plaintext to `plaintext`, and returns whether the socket may hold more.
pub(super) fn receive(
    stream: &TcpStream,
    connection: &mut rustls::Connection,
    ciphertext: &mut BytesMut,
    plaintext: &mut BytesMut,
    max_bytes: usize,
) -> io::Result<bool> {
    ciphertext.clear();
    ciphertext.reserve(CIPHERTEXT_BUFFER_BYTES);
    let result = receive_into(stream, ciphertext, max_bytes);
    let mut remaining = &ciphertext[..];
    // The first pass runs without new bytes: the handshake may have left plaintext behind.
    loop {
        let state = connection.process_new_packets().map_err(io::Error::other)?;
        let mut available_bytes = state.plaintext_bytes_to_read();
        let mut reader = connection.reader();
        while available_bytes > 0 {
            let record = reader.fill_buf()?;
            plaintext.extend_from_slice(record);
            let record_bytes = record.len();
            reader.consume(record_bytes);
            available_bytes -= record_bytes;
        }
        if remaining.is_empty() {
            return result;
        }
        if connection.read_tls(&mut remaining)? == 0 {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer closed the TLS session"));
        }
    }
}
