//! Reads from `TCP_INFO` how many segments a connection has sent and lost, and whether its peer is silent.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

use voldrain_replication::LinkSilence;
use voldrain_types::NodeId;
use voldrain_types::health::LinkSample;

/// Indexes of 32-bit words in Linux's `struct tcp_info`, which only grows. glibc's definition ends before
/// the last two.
const LAST_ACK_RECV_INDEX: usize = 14;
const TOTAL_RETRANS_INDEX: usize = 25;
const DATA_SEGS_OUT_INDEX: usize = 39;
const DSACK_DUPS_INDEX: usize = 54;

/// The kernel's counters at the previous sample. They wrap around.
#[derive(Default)]
pub(crate) struct SegmentCounter {
    sent_count: u32,
    retransmitted_count: u32,
    duplicate_count: u32,
}

impl SegmentCounter {
    /// Returns the counts since the previous call.
    pub fn take_sample(&mut self, socket: BorrowedFd, peer: NodeId) -> io::Result<LinkSample> {
        let info = read_tcp_info(socket)?;
        let advance =
            |count: &mut u32, index: usize| info[index].wrapping_sub(std::mem::replace(count, info[index]));
        Ok(LinkSample {
            peer,
            segment_count: advance(&mut self.sent_count, DATA_SEGS_OUT_INDEX),
            lost_segment_count: advance(&mut self.retransmitted_count, TOTAL_RETRANS_INDEX)
                .saturating_sub(advance(&mut self.duplicate_count, DSACK_DUPS_INDEX)),
            ..LinkSample::default()
        })
    }
}

/// Returns `None` unless the oldest unacknowledged segment has timed out. A peer whose window is full is not silent.
pub(crate) fn find_silence(socket: BorrowedFd) -> Option<LinkSilence> {
    let info = read_tcp_info(socket).ok()?;
    let [_state, _congestion_state, timeout_count, _probe_count] = info[0].to_ne_bytes();
    let duration = Duration::from_millis(info[LAST_ACK_RECV_INDEX].into());
    (timeout_count > 0).then_some(LinkSilence { duration, timeout_count })
}

#[allow(unsafe_code)]
fn read_tcp_info(socket: BorrowedFd) -> io::Result<[u32; DSACK_DUPS_INDEX + 1]> {
    let mut info = [0; DSACK_DUPS_INDEX + 1];
    let mut size_bytes = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the kernel writes at most `size_bytes` to `info`, for which every bit pattern is valid.
    let result = unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            info.as_mut_ptr().cast(),
            &raw mut size_bytes,
        )
    };
    if result == 0 { Ok(info) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsFd;

    use super::*;

    #[test]
    fn each_sample_counts_the_segments_since_the_previous_one() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut receiver, mut counter) = (listener.accept().unwrap().0, SegmentCounter::default());
        for expected_count in [5, 0, 3] {
            for _ in 0..expected_count {
                sender.write_all(&[0; 100]).unwrap();
                receiver.read_exact(&mut [0; 100]).unwrap();
            }
            let sample = counter.take_sample(sender.as_fd(), NodeId(1)).unwrap();
            assert_eq!((sample.segment_count, sample.lost_segment_count), (expected_count, 0));
        }
    }
}
