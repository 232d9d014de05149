//! Reads Linux's `struct tcp_info`, which only grows. glibc's definition ends before some fields that are used.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

/// From `linux/tcp.h`.
const TCP_INFO: libc::c_int = 11;
/// Indexes of 32-bit words.
pub(crate) const SND_MSS_INDEX: usize = 4;
const RTT_INDEX: usize = 17;
const PACING_RATE_INDEX: usize = 26;
const MIN_RTT_INDEX: usize = 37;
const WORD_COUNT: usize = 55;
/// A longer time between two segments is a collapse of the pacing rate, unless the round trip is as long.
const MAX_PACING_INTERVAL: Duration = Duration::from_millis(50);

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
    Ok(get_excess_round_trip(&read_tcp_info(socket)?))
}

pub(crate) fn get_excess_round_trip(info: &[u32; WORD_COUNT]) -> Duration {
    Duration::from_micros(info[RTT_INDEX].saturating_sub(info[MIN_RTT_INDEX]).into())
}

/// Returns the 64-bit field that starts at the word `index`.
pub(crate) fn get_wide_field(info: &[u32; WORD_COUNT], index: usize) -> u64 {
    let words = [info[index], info[index + 1]].map(u32::to_ne_bytes);
    u64::from_ne_bytes(words.as_flattened().try_into().expect("two words have 8 bytes"))
}

/// Whether the kernel paces the connection at less than one segment in each round trip and in `MAX_PACING_INTERVAL`.
/// An algorithm whose rate follows from its congestion window, such as CUBIC or DCTCP, never does.
pub(crate) fn has_collapsed_pacing(info: &[u32; WORD_COUNT]) -> bool {
    let interval = Duration::from_micros(info[RTT_INDEX].into()).max(MAX_PACING_INTERVAL);
    (get_wide_field(info, PACING_RATE_INDEX) as f64 * interval.as_secs_f64()) < f64::from(info[SND_MSS_INDEX])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pacing_has_collapsed_only_below_a_segment_in_each_round_trip_and_in_50_ms() {
        for (bytes_per_second, round_trip_ms, is_expected) in
            [(6_000u64, 30, true), (200_000, 1, false), (12_000, 1000, false), (u64::MAX, 0, false)]
        {
            let mut info = [0; WORD_COUNT];
            (info[SND_MSS_INDEX], info[RTT_INDEX]) = (9000, round_trip_ms * 1000);
            for (word, bytes) in
                info[PACING_RATE_INDEX..].iter_mut().zip(bytes_per_second.to_ne_bytes().chunks(4))
            {
                *word = u32::from_ne_bytes(bytes.try_into().unwrap());
            }
            assert_eq!(has_collapsed_pacing(&info), is_expected, "{bytes_per_second} bytes a second");
        }
    }
}
