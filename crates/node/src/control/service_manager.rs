//! State notifications for systemd's `Type=notify`.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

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
