//! Reads Linux's `struct tcp_info`, which only grows. glibc's definition ends before some fields that are used.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

/// From `linux/tcp.h`.
const TCP_INFO: libc::c_int = 11;
/// Indexes of 32-bit words.
const RTT_INDEX: usize = 17;
const MIN_RTT_INDEX: usize = 37;
const WORD_COUNT: usize = 55;

/// Returns the words of the structure, up to `tcpi_dsack_dups`. Those that the kernel lacks are zero.
#[allow(unsafe_code)]
pub fn read_tcp_info(socket: BorrowedFd) -> io::Result<[u32; WORD_COUNT]> {
    if !cfg!(target_os = "linux") {
        return Err(io::ErrorKind::Unsupported.into());
    }
    let mut info = [0; WORD_COUNT];
    let mut size_bytes = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the kernel writes at most `size_bytes` to `info`, for which every bit pattern is valid.
    let result = unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            TCP_INFO,
            info.as_mut_ptr().cast(),
            &raw mut size_bytes,
        )
    };
    if result == 0 { Ok(info) } else { Err(io::Error::last_os_error()) }
}

/// Returns by how much the smoothed round-trip time exceeds its minimum. That includes the peer's delay of
/// acknowledgements.
pub fn read_excess_round_trip(socket: BorrowedFd) -> io::Result<Duration> {
    let info = read_tcp_info(socket)?;
    Ok(Duration::from_micros(info[RTT_INDEX].saturating_sub(info[MIN_RTT_INDEX]).into()))
}
