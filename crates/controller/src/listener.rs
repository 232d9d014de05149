//! The accept loop of both listeners.

use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The kernel closes a connection whose peer acknowledges or reads nothing for this long.
const SEND_TIMEOUT_MS: u32 = 30_000;

/// Serves each connection in its own task, and closes those beyond `max_connection_count` at once.
pub async fn accept_connections<F>(
    listener: TcpListener,
    max_connection_count: usize,
    serve: impl Fn(TcpStream) -> F,
) where
    F: Future<Output = ()> + Send + 'static,
{
    let permits = Arc::new(Semaphore::new(max_connection_count));
    let mut is_full = false;
    loop {
        let socket = listener.accept().await.and_then(|(socket, _)| {
            voldrain_tcp::set_latency_options(&socket)?;
            rustix::net::sockopt::set_tcp_user_timeout(&socket, SEND_TIMEOUT_MS)?;
            Ok(socket)
        });
        match (socket, permits.clone().try_acquire_owned()) {
            (Ok(socket), Ok(permit)) => {
                is_full = false;
                let connection = serve(socket);
                tokio::spawn(async move {
                    connection.await;
                    drop(permit);
                });
            }
            (Ok(_), Err(_)) => {
                if !std::mem::replace(&mut is_full, true) {
                    tracing::warn!(max_connection_count, "refusing connections beyond the limit");
                }
            }
            (Err(error), _) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            }
        }
    }
}
