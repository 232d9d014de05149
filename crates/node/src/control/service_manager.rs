//! State notifications for systemd's `Type=notify`.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

const EXTENSION_INTERVAL: Duration = Duration::from_secs(10);

/// Sends newline-separated `KEY=VALUE` assignments to `NOTIFY_SOCKET`, if it is set.
pub(super) fn notify(assignments: &str) {
    let Some(path) = std::env::var_os("NOTIFY_SOCKET") else { return };
    let address = match path.as_bytes().strip_prefix(b"@") {
        Some(name) => SocketAddr::from_abstract_name(name),
        None => SocketAddr::from_pathname(&path),
    };
    let result = address.and_then(|address| {
        let socket = UnixDatagram::unbound()?;
        socket.set_nonblocking(true)?;
        socket.send_to_addr(assignments.as_bytes(), &address)
    });
    if let Err(error) = result {
        tracing::warn!(%error, "cannot notify the service manager");
    }
}

/// Calls `function`, and meanwhile shows `status` and keeps the start of the service from timing out.
pub(crate) fn extend_start_during<T>(status: &str, function: impl FnOnce() -> T) -> T {
    let message = format!("STATUS={status}\nEXTEND_TIMEOUT_USEC={}", (6 * EXTENSION_INTERVAL).as_micros());
    std::thread::scope(|scope| {
        let (_sender, receiver) = mpsc::channel::<()>();
        scope.spawn(move || {
            notify(&message);
            while receiver.recv_timeout(EXTENSION_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                notify(&message);
            }
        });
        function()
    })
}
