//! Lets the commands of one connection share packets while the network has a queue.

use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep};
use voldrain_tcp::{SendPacer, compute_send_interval, read_excess_round_trip};
use voldrain_types::Timestamp;

/// Each reading of the round-trip time is a system call.
const SEND_INTERVAL_LIFETIME: Duration = Duration::from_millis(50);
/// A node acknowledges a command with its response, or after this time. So this part of a round trip may be its disk.
const NODE_ACK_DELAY: Duration = Duration::from_millis(8);

#[derive(Default)]
pub(crate) struct CommandPacer {
    pub pacer: SendPacer,
    send_interval: Duration,
    interval_expires_at: Timestamp,
    release_timer: Option<Pin<Box<Sleep>>>,
}

impl CommandPacer {
    /// Returns `Pending` while `holdable_bytes` should wait for more commands. `now` counts from `origin`.
    pub fn poll_release(
        &mut self,
        context: &mut Context,
        stream: &TcpStream,
        (origin, now): (Instant, Timestamp),
        holdable_bytes: usize,
    ) -> Poll<()> {
        if now >= self.interval_expires_at {
            self.interval_expires_at = now + SEND_INTERVAL_LIFETIME;
            let excess = read_excess_round_trip(stream.as_fd()).unwrap_or_default();
            self.send_interval = compute_send_interval(excess.saturating_sub(NODE_ACK_DELAY));
            self.pacer.adjust_ack_delay(stream, self.send_interval);
        }
        match self.pacer.get_release_time(now, self.send_interval, holdable_bytes) {
            Some(release_at) => {
                let sleep = || Box::pin(tokio::time::sleep_until(origin + release_at));
                let timer = self.release_timer.get_or_insert_with(sleep);
                timer.as_mut().reset(origin + release_at);
                timer.as_mut().poll(context)
            }
            None => {
                self.release_timer = None;
                Poll::Ready(())
            }
        }
    }
}
