//! Measures round trips between monitors with UDP datagrams.
//!
//! Each tick probes the next `PEERS_PER_TICK` peers in turn. The time until the first reply is this machine's own
//! delay, because one slow peer does not lengthen it.

use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::prelude::*;
use serde::{Deserialize, Serialize};

use super::{Recorder, StallKind};

const TICK_INTERVAL: Duration = Duration::from_millis(25);
const PEERS_PER_TICK: usize = 2;
/// Lets the receiving thread notice that the monitor was dropped.
const RECEIVE_TIMEOUT: Duration = Duration::from_millis(200);

/// `sent_at` is the time since the start of the sender's probe.
#[derive(Serialize, Deserialize)]
struct Datagram {
    is_reply: bool,
    tick: u32,
    sent_at: Duration,
}

fn send_datagram(socket: &UdpSocket, datagram: &Datagram, peer: SocketAddr) {
    let bytes = postcard::to_stdvec(datagram).expect("a datagram contains only serializable types");
    // A datagram that cannot be sent counts as lost.
    let _ = socket.send_to(&bytes, peer);
}

/// Finds the delay of the oldest tick that no reply has covered. A reply covers its tick and all earlier ones.
#[derive(Default)]
struct DelayMeter {
    /// `None` until the first reply, because the peers start at different times.
    covered_tick: Option<u32>,
}

impl DelayMeter {
    fn handle_reply(&mut self, tick: u32, round_trip: Duration) -> Duration {
        let covered_tick = *self.covered_tick.get_or_insert(tick);
        let Some(lost_count) = tick.checked_sub(covered_tick).and_then(|count| count.checked_sub(1)) else {
            return Duration::ZERO;
        };
        self.covered_tick = Some(tick);
        round_trip + TICK_INTERVAL * lost_count
    }
}

pub(super) fn start_probe(recorder: &Recorder, socket: UdpSocket, mut peers: Vec<SocketAddr>) -> Result<()> {
    let own_address = socket.local_addr()?;
    if peers.len() > 1 {
        peers.retain(|peer| *peer != own_address);
    }
    peers.shuffle(&mut rand::rng());
    socket.set_read_timeout(Some(RECEIVE_TIMEOUT))?;
    let (origin, sender, known_peers) = (Instant::now(), socket.try_clone()?, peers.clone());
    recorder.spawn_probe("network-probe", move |recorder| {
        let mut next_peers = peers.iter().cycle();
        for tick in (0..).take_while(|_| recorder.is_open()) {
            for &peer in next_peers.by_ref().take(PEERS_PER_TICK.min(peers.len())) {
                send_datagram(&sender, &Datagram { is_reply: false, tick, sent_at: origin.elapsed() }, peer);
            }
            std::thread::sleep(TICK_INTERVAL);
        }
    })?;
    recorder.spawn_probe("network-echo", move |recorder| {
        let (mut buffer, mut meter) = ([0; 64], DelayMeter::default());
        while recorder.is_open() {
            let Ok((length, peer)) = socket.recv_from(&mut buffer) else { continue };
            match postcard::from_bytes(&buffer[..length]).ok().filter(|_| known_peers.contains(&peer)) {
                Some(Datagram { is_reply: true, tick, sent_at }) => {
                    let round_trip = origin.elapsed().saturating_sub(sent_at);
                    let round_trip_us = round_trip.as_micros() as u64;
                    recorder.update_record(|record| record.round_trips.record_many(round_trip_us, 1));
                    recorder.record_delay(StallKind::Network, meter.handle_reply(tick, round_trip));
                }
                Some(request) => send_datagram(&socket, &Datagram { is_reply: true, ..request }, peer),
                None => {}
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Replays `(tick, round_trip_ms)` replies and returns the delays in milliseconds.
    fn measure_delays(replies: &[(u32, u64)]) -> Vec<u128> {
        let mut meter = DelayMeter::default();
        let delays =
            replies.iter().map(|&(tick, time_ms)| meter.handle_reply(tick, Duration::from_millis(time_ms)));
        delays.map(|delay| delay.as_millis()).collect()
    }

    #[test]
    fn one_slow_peer_is_no_delay_of_this_machine() {
        assert_eq!(measure_delays(&[(0, 1), (1, 2), (2, 2), (1, 900)]), [0, 2, 2, 0]);
    }

    #[test]
    fn lost_ticks_count_until_the_next_reply() {
        assert_eq!(measure_delays(&[(7, 1), (12, 3)]), [0, 103]);
    }
}
