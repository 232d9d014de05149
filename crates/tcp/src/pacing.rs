//! Lets small messages and acknowledgements share packets while the network has a queue.
//!
//! A connection then sends at most one small packet in each *send interval*, which is no longer than the time that its
//! messages wait in that queue anyway. The first message after a pause is never held. journal/packets.md has the
//! measurements.

use std::os::fd::AsFd;
use std::time::Duration;

use crate::info::{get_excess_round_trip, read_tcp_info};

/// A shorter interval would add more timer wake-ups than it saves packets.
const MIN_SEND_INTERVAL: Duration = Duration::from_millis(1);
const MAX_SEND_INTERVAL: Duration = Duration::from_millis(128);
/// This much output is worth a packet of its own.
const MAX_HELD_BYTES: usize = 64 << 10;
/// Linux delays an acknowledgement for less than the socket's minimum RTO, and for 40 ms at most. So that minimum is
/// raised to this multiple of the send interval, within `RAISED_RTOS`.
const RTO_FACTOR: u32 = 16;
const RAISED_RTOS: [Duration; 2] = [Duration::from_millis(12), Duration::from_millis(56)];
/// How often a connection that sends compares its maximum RTO with its round trip. Each time is a system call.
const MAX_RTO_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The maximum RTO is at least this multiple of the queueing delay, and doubles at most `MAX_RTO_DOUBLING_COUNT` times.
const MAX_RTO_FACTOR: u32 = 3;
const MAX_RTO_DOUBLING_COUNT: u32 = 4;

/// Returns how often the maximum RTO of `set_latency_options` must double behind a queue of `queue_delay`. Otherwise each
/// connection would repeat a segment several times in a round trip, and hundreds of them would keep the queue full.
fn count_max_rto_doublings(queue_delay: Duration) -> u32 {
    let max_rto = Duration::from_millis(crate::MAXIMUM_RTO_MS as u64);
    (0..MAX_RTO_DOUBLING_COUNT)
        .take_while(|count| max_rto * (1 << count) < queue_delay * MAX_RTO_FACTOR)
        .count() as u32
}

/// Returns the send interval for a queueing delay. Zero means that nothing is held.
pub fn compute_send_interval(queue_delay: Duration) -> Duration {
    if queue_delay < MIN_SEND_INTERVAL { Duration::ZERO } else { queue_delay.min(MAX_SEND_INTERVAL) }
}

/// The pacing state of one connection. Its times count from any fixed origin.
#[derive(Debug, Default)]
pub struct SendPacer {
    /// When the connection last sent all its output, if that was small. The rest of a large message is never held.
    small_send_at: Option<Duration>,
    /// `None` while the socket has the minimum RTO of `set_latency_options`.
    raised_rto: Option<Duration>,
    sent_at: Duration,
    next_max_rto_check_at: Duration,
    max_rto_doubling_count: u32,
}

impl SendPacer {
    /// Returns until when `pending_bytes` of output should wait for more, or `None` if it is due.
    pub fn get_release_time(
        &self,
        now: Duration,
        interval: Duration,
        pending_bytes: usize,
    ) -> Option<Duration> {
        let release_at = self.small_send_at? + interval;
        // Output that is nearly due goes at once, so that one wake-up releases several connections.
        (now + interval / 8 < release_at && (1..MAX_HELD_BYTES).contains(&pending_bytes))
            .then_some(release_at)
    }

    /// Records that the socket was offered `offered_bytes`, of which it left `remaining_bytes`.
    pub fn record_send(&mut self, now: Duration, offered_bytes: usize, remaining_bytes: usize) {
        self.sent_at = now;
        self.small_send_at = (offered_bytes < MAX_HELD_BYTES && remaining_bytes == 0).then_some(now);
    }

    /// Lets the acknowledgements of `socket` wait for its next send, in proportion to `interval`, keeps its
    /// maximum RTO above its round trip, and ends a collapse of its pacing rate.
    ///
    /// A kernel without `TCP_RTO_MIN_US` refuses this, and then only sends more packets.
    pub fn adjust_ack_delay(&mut self, socket: &impl AsFd, interval: Duration) {
        let rto = self.select_rto(interval);
        let previous_rto = std::mem::replace(&mut self.raised_rto, rto);
        if previous_rto != rto {
            match rto {
                Some(rto) => {
                    _ = crate::set_option(socket.as_fd(), crate::TCP_RTO_MIN_US, rto.as_micros() as i32)
                }
                None => (_, self.max_rto_doubling_count) = (crate::set_latency_options(socket), 0),
            }
            if previous_rto.is_none() {
                // An idle socket's RTO predates the queue. Linear timeouts would send its next segment seven times.
                _ = crate::set_option(socket.as_fd(), crate::TCP_THIN_LINEAR_TIMEOUTS, 0);
            }
        }
        if self.sent_at >= self.next_max_rto_check_at {
            self.next_max_rto_check_at = self.sent_at + MAX_RTO_CHECK_INTERVAL;
            let Ok(info) = read_tcp_info(socket.as_fd()) else { return };
            self.adjust_max_rto(socket, get_excess_round_trip(&info));
            // BBR takes heavy loss for a policer, and then keeps the rate of that time for 48 round trips. At a few
            // KB/s that outlasts the congestion and the hosts' timeout. Every process may select Reno.
            #[cfg(target_os = "linux")]
            if crate::info::has_collapsed_pacing(&info) {
                _ = socket2::SockRef::from(socket).set_tcp_congestion(b"reno");
            }
        }
    }

    fn adjust_max_rto(&mut self, socket: &impl AsFd, queue_delay: Duration) {
        let count = count_max_rto_doublings(queue_delay);
        if std::mem::replace(&mut self.max_rto_doubling_count, count) != count {
            _ = crate::set_option(socket.as_fd(), crate::TCP_RTO_MAX_MS, crate::MAXIMUM_RTO_MS << count);
        }
    }

    /// Lets the acknowledgement of the next message on `socket` wait too. Call it after each send.
    ///
    /// Once a delayed acknowledgement has found no message to ride on, Linux sends the following ones at once.
    pub fn delay_next_ack(&self, socket: &impl AsFd) {
        if self.raised_rto.is_some() {
            _ = crate::set_option(socket.as_fd(), crate::TCP_QUICKACK, 0);
        }
    }

    /// Keeps the present value while it is near the ideal one, because each change is a system call.
    fn select_rto(&self, interval: Duration) -> Option<Duration> {
        let [min_rto, max_rto] = RAISED_RTOS;
        let ideal = (interval * RTO_FACTOR).min(max_rto);
        let is_near = |rto: &Duration| (*rto / 2..*rto * 3 / 2).contains(&ideal);
        self.raised_rto.filter(is_near).or((ideal >= min_rto).then_some(ideal))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn from_ms(duration_ms: u64) -> Duration {
        Duration::from_millis(duration_ms)
    }

    #[test]
    fn maximum_rto_stays_above_three_round_trips_up_to_16_s() {
        let counts =
            [0, 300, 400, 1000, 3000, 60_000].map(|delay_ms| count_max_rto_doublings(from_ms(delay_ms)));
        assert_eq!(counts, [0, 0, 1, 2, 4, 4]);
    }

    #[test]
    fn small_output_waits_for_the_end_of_the_interval_after_a_small_send() {
        let mut pacer = SendPacer::default();
        assert_eq!(pacer.get_release_time(from_ms(100), from_ms(8), 100), None);
        pacer.record_send(from_ms(100), 100, 0);
        assert_eq!(pacer.get_release_time(from_ms(101), from_ms(8), 100), Some(from_ms(108)));
        assert_eq!(pacer.get_release_time(from_ms(108), from_ms(8), 100), None);
        assert_eq!(pacer.get_release_time(from_ms(100), Duration::ZERO, 100), None);
        assert_eq!(pacer.get_release_time(from_ms(101), from_ms(8), MAX_HELD_BYTES), None);
    }

    #[test]
    fn nothing_waits_after_a_large_or_partial_send() {
        for (offered_bytes, remaining_bytes) in [(MAX_HELD_BYTES, 0), (100, 1)] {
            let mut pacer = SendPacer::default();
            pacer.record_send(from_ms(100), offered_bytes, remaining_bytes);
            assert_eq!(pacer.get_release_time(from_ms(101), from_ms(8), 1), None);
        }
    }

    #[test]
    fn minimum_rto_follows_large_changes_of_the_interval_and_ends_with_it() {
        let (mut pacer, socket) = (SendPacer::default(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let rtos_ms = [0, 1, 2, 3, 32, 1, 0].map(|interval_ms| {
            pacer.adjust_ack_delay(&socket, from_ms(interval_ms));
            pacer.raised_rto.map_or(0, |rto| rto.as_millis())
        });
        assert_eq!(rtos_ms, [0, 16, 32, 48, 48, 16, 0]);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn next_acknowledgement_is_delayed_only_while_the_socket_is_paced() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut pacer = SendPacer::default();
        let quick_ack_states = [0, 4].map(|interval_ms| {
            pacer.adjust_ack_delay(&socket, from_ms(interval_ms));
            pacer.delay_next_ack(&socket);
            socket2::SockRef::from(&socket).tcp_quickack().unwrap()
        });
        assert_eq!(quick_ack_states, [true, false]);
    }
}
