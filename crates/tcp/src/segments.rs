//! Reads from `TCP_INFO` how many segments a connection has sent and lost.

use std::io;
use std::os::fd::BorrowedFd;

use crate::info::{SND_MSS_INDEX, get_wide_field, read_tcp_info};

/// Indexes of 32-bit words in Linux's `struct tcp_info`.
const UNACKED_INDEX: usize = 6;
const TOTAL_RETRANS_INDEX: usize = 25;
const BYTES_ACKED_INDEX: usize = 30;
const DATA_SEGS_OUT_INDEX: usize = 39;
const BYTES_SENT_INDEX: usize = 50;
const BYTES_RETRANS_INDEX: usize = 52;
const DSACK_DUPS_INDEX: usize = 54;

/// The data segments of one connection between two samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SegmentSample {
    /// Includes the other two.
    pub sent_count: u32,
    /// Retransmitted segments, without those that the peer received twice.
    pub lost_count: u32,
    /// Segments that a queue of this machine refused. TCP sends them again without counting a retransmission.
    pub refused_count: u32,
}

/// The kernel's counters of data segments. They wrap around.
#[derive(Clone, Copy, Default)]
struct SegmentCounts {
    /// Includes retransmissions.
    sent: u32,
    retransmitted: u32,
    /// Reported by the peer with D-SACK.
    duplicated: u32,
    unacknowledged: u32,
}

/// Counts a retransmission as a loss unless the peer reports it as a duplicate. With a low retransmission
/// timeout, most retransmissions on a network with jitter are duplicates. The report can take as long as the
/// delay that caused it, but it precedes the acknowledgement of any later segment.
#[derive(Default)]
pub struct SegmentCounter {
    sampled_sent_count: u32,
    /// Its retransmissions are judged once a later segment is acknowledged.
    checkpoint: SegmentCounts,
    reported_loss_count: u32,
    reported_refused_bytes: u64,
}

impl SegmentCounter {
    /// Returns the counts since the previous call.
    pub fn take_sample(&mut self, socket: BorrowedFd) -> io::Result<SegmentSample> {
        let info = read_tcp_info(socket)?;
        let counts = SegmentCounts {
            sent: info[DATA_SEGS_OUT_INDEX],
            retransmitted: info[TOTAL_RETRANS_INDEX],
            duplicated: info[DSACK_DUPS_INDEX],
            unacknowledged: info[UNACKED_INDEX],
        };
        let read_bytes = |index| get_wide_field(&info, index);
        let unacknowledged_bytes = read_bytes(BYTES_SENT_INDEX)
            .saturating_sub(read_bytes(BYTES_RETRANS_INDEX) + read_bytes(BYTES_ACKED_INDEX));
        Ok(SegmentSample {
            sent_count: counts
                .sent
                .wrapping_sub(std::mem::replace(&mut self.sampled_sent_count, counts.sent)),
            lost_count: self.count_new_losses(counts),
            refused_count: self.count_new_refusals(
                unacknowledged_bytes,
                counts.unacknowledged,
                info[SND_MSS_INDEX],
            ),
        })
    }

    /// Linux counts a segment as sent before it offers it to the interface's queue. So the refused bytes are the
    /// `unacknowledged_bytes` that `flight_count` segments of `segment_bytes` cannot hold.
    fn count_new_refusals(
        &mut self,
        unacknowledged_bytes: u64,
        flight_count: u32,
        segment_bytes: u32,
    ) -> u32 {
        let segment_bytes = u64::from(segment_bytes.max(1));
        let new_bytes = unacknowledged_bytes
            .saturating_sub(u64::from(flight_count) * segment_bytes + self.reported_refused_bytes);
        self.reported_refused_bytes += new_bytes;
        new_bytes.div_ceil(segment_bytes) as u32
    }

    fn count_new_losses(&mut self, counts: SegmentCounts) -> u32 {
        let later_retransmission_count = counts.retransmitted.wrapping_sub(self.checkpoint.retransmitted);
        let later_sent_count = counts.sent.wrapping_sub(self.checkpoint.sent);
        if later_sent_count.saturating_sub(later_retransmission_count) <= counts.unacknowledged {
            return 0;
        }
        let checkpoint = std::mem::replace(&mut self.checkpoint, counts);
        let loss_count = checkpoint.retransmitted.wrapping_sub(counts.duplicated);
        let increase = loss_count.wrapping_sub(self.reported_loss_count).cast_signed();
        // Duplicates that no retransmission explains are the network's, and must not hide later losses.
        if increase > 0 || later_retransmission_count == 0 {
            self.reported_loss_count = loss_count;
        }
        increase.max(0).cast_unsigned()
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsFd;

    use super::*;

    /// Each sample is `[sent, retransmitted, duplicated, unacknowledged]`.
    fn count_losses(samples: &[[u32; 4]]) -> u32 {
        let mut counter = SegmentCounter::default();
        let count_sample = |&[sent, retransmitted, duplicated, unacknowledged]: &[u32; 4]| {
            counter.count_new_losses(SegmentCounts { sent, retransmitted, duplicated, unacknowledged })
        };
        samples.iter().map(count_sample).sum()
    }

    #[test]
    fn retransmission_that_a_later_sample_reports_as_a_duplicate_is_no_loss() {
        let delay = [[10, 0, 0, 0], [15, 2, 0, 1], [17, 3, 0, 2], [19, 3, 3, 1], [30, 3, 3, 0]];
        assert_eq!(count_losses(&delay), 0);
        let loss = [[10, 0, 0, 0], [15, 2, 0, 1], [17, 3, 0, 2], [19, 3, 1, 1], [30, 3, 1, 0]];
        assert_eq!(count_losses(&loss), 2);
    }

    #[test]
    fn duplicates_from_the_network_hide_no_later_loss() {
        assert_eq!(count_losses(&[[10, 0, 5, 0], [20, 2, 5, 0], [30, 2, 5, 0]]), 2);
    }

    #[test]
    fn bytes_in_flight_are_not_refused_and_refused_ones_count_once() {
        let mut counter = SegmentCounter::default();
        let counts = [(3000, 3), (2000, 0), (2500, 1), (2100, 0)]
            .map(|(byte_count, flight_count)| counter.count_new_refusals(byte_count, flight_count, 1000));
        assert_eq!(counts, [0, 2, 0, 1]);
    }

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
            let sample = counter.take_sample(sender.as_fd()).unwrap();
            assert_eq!(sample, SegmentSample { sent_count: expected_count, ..SegmentSample::default() });
        }
    }
}
