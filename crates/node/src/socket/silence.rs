//! Reads from `TCP_INFO` whether the peer of a connection is silent.

use std::os::fd::BorrowedFd;
use std::time::Duration;

use voldrain_replication::LinkSilence;
use voldrain_tcp::read_tcp_info;

/// The index of a 32-bit word in Linux's `struct tcp_info`.
const LAST_ACK_RECV_INDEX: usize = 14;

/// Returns `None` unless the oldest unacknowledged segment has timed out. A peer whose window is full is not silent.
pub(crate) fn find_silence(socket: BorrowedFd) -> Option<LinkSilence> {
    let info = read_tcp_info(socket).ok()?;
    let [_state, _congestion_state, retransmission_count, _probe_count] = info[0].to_ne_bytes();
    let [backoff_count, ..] = info[1].to_ne_bytes();
    // Seven linear timeouts take as long as three that double.
    let timeout_count = backoff_count.max((u32::from(retransmission_count) + 1).ilog2() as u8);
    let duration = Duration::from_millis(info[LAST_ACK_RECV_INDEX].into());
    (retransmission_count > 0).then_some(LinkSilence { duration, timeout_count })
}
