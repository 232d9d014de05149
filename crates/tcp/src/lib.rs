//! Latency options of data and control connections.
//!
//! A lost segment with nothing behind it waits for the retransmission timeout (RTO), which is at least
//! 200 ms by default. With a lower minimum, the RTO still follows the measured round-trip time.
//! Each further loss of that segment doubles the RTO, by default up to 120 s, so the maximum is lowered too.

mod info;
mod pacing;
mod segments;

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

pub use info::{read_excess_round_trip, read_tcp_info};
pub use pacing::{SendPacer, compute_send_interval};
pub use segments::{SegmentCounter, SegmentSample};

/// From `linux/tcp.h`.
const TCP_QUICKACK: libc::c_int = 12;
const TCP_THIN_LINEAR_TIMEOUTS: libc::c_int = 16;
/// Likewise, since Linux 6.15.
const TCP_RTO_MAX_MS: libc::c_int = 44;
const TCP_RTO_MIN_US: libc::c_int = 45;
/// The lowest that Linux accepts. It also shortens the time for which `tcp_retries2` retransmits, from 15 minutes to 14 s.
const MAXIMUM_RTO_MS: libc::c_int = 1000;
/// In order of preference. Linux refuses a value that rounds up to less than two timer ticks.
const MINIMUM_RTOS_US: [libc::c_int; 2] = [5_000, 20_000];

/// Sets `TCP_NODELAY`, and lowers the minimum and the maximum RTO if the kernel has `TCP_RTO_MIN_US`.
pub fn set_latency_options(socket: &impl AsFd) -> io::Result<()> {
    // The RTO then does not double while under four segments are in flight, for the first six timeouts.
    if lower_minimum_rto(socket.as_fd()) {
        set_option(socket.as_fd(), TCP_THIN_LINEAR_TIMEOUTS, 1)?;
        set_option(socket.as_fd(), TCP_RTO_MAX_MS, MAXIMUM_RTO_MS)?;
    }
    socket2::SockRef::from(socket).set_tcp_nodelay(true)
}

/// Whether the kernel has `TCP_RTO_MIN_US`. Without it, only a route lowers the minimum RTO.
pub fn has_minimum_rto_option() -> io::Result<bool> {
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None)?;
    Ok(lower_minimum_rto(socket.as_fd()))
}

/// Returns whether the kernel took one of `MINIMUM_RTOS_US`.
fn lower_minimum_rto(socket: BorrowedFd) -> bool {
    cfg!(target_os = "linux")
        && MINIMUM_RTOS_US
            .into_iter()
            .any(|timeout_us| set_option(socket, TCP_RTO_MIN_US, timeout_us).is_ok())
}

#[allow(unsafe_code)]
fn set_option(socket: BorrowedFd, option: libc::c_int, value: libc::c_int) -> io::Result<()> {
    let (value, length) = (std::ptr::from_ref(&value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: `socket` is open, and `value` points to `length` readable bytes during the call.
    match unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, option, value, length) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
