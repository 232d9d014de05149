//! Closes a host's connection without a reset.
//!
//! Linux sends a command in the application's thread, without `MSG_NOSIGNAL`. A send after a reset therefore
//! raises SIGPIPE in the application. After a FIN alone, sends succeed until the host has stopped its queues.

use std::io;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;

const LINGER_TIMEOUT: Duration = Duration::from_secs(5);
/// The same for a node that stops.
const EXIT_LINGER_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_DISCARDED_BYTES: u64 = 16 << 20;
/// Further connections are closed at once.
static LINGER_PERMITS: Semaphore = Semaphore::const_new(1024);

/// Sends a FIN, and discards the input of `stream` until the peer closes its side.
pub(super) async fn close_connection(stream: std::net::TcpStream) -> io::Result<()> {
    let _permit = LINGER_PERMITS.try_acquire().map_err(io::Error::other)?;
    let mut stream = TcpStream::from_std(stream)?;
    stream.shutdown().await?;
    let (mut input, mut sink) = (stream.take(MAX_DISCARDED_BYTES), tokio::io::sink());
    tokio::time::timeout(LINGER_TIMEOUT, tokio::io::copy(&mut input, &mut sink)).await??;
    Ok(())
}

/// Like `close_connection`, on a thread without a runtime. It blocks for up to `EXIT_LINGER_TIMEOUT`.
pub(crate) fn close_connections(streams: Vec<std::net::TcpStream>) -> io::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let closings = futures::future::join_all(streams.into_iter().map(close_connection));
        tokio::time::timeout(EXIT_LINGER_TIMEOUT, closings).await?;
        Ok(())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn peer_sees_the_end_of_the_stream_and_its_sends_succeed() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut host = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let stream = listener.accept().await.unwrap().0.into_std().unwrap();
        host.write_all(b"an unread command").await.unwrap();
        let closing = tokio::spawn(close_connection(stream));
        assert_eq!(host.read(&mut [0]).await.unwrap(), 0);
        host.write_all(&vec![0; 8 << 20]).await.unwrap();
        drop(host);
        closing.await.unwrap().unwrap();
    }
}
