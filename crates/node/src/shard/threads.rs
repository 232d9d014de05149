//! The thread of a shard. It waits for sockets, messages, timers and disk completions in one place, and
//! blocks nowhere else.

use std::io;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::ShardMessage;
use super::event_loop::Shard;
use super::mailbox::Mailbox;

const MAX_EVENT_COUNT: usize = 256;

/// Runs `shard` on this thread until it stops.
pub(super) fn run_shard(mut shard: Shard, mut poll: mio::Poll, busy_poll: Duration) -> Result<()> {
    let mut events = mio::Events::with_capacity(MAX_EVENT_COUNT);
    while !shard.is_stopping {
        wait_for_events(shard.shards.get_shard(shard.core.index), &mut poll, &mut events, busy_poll)?;
        shard.run_iteration(&events)?;
    }
    shard.close()
}

fn wait_for_events(
    mailbox: &Mailbox<ShardMessage>,
    poll: &mut mio::Poll,
    events: &mut mio::Events,
    busy_poll: Duration,
) -> io::Result<()> {
    // io_uring interrupts the wait to post a completion.
    let mut poll_events = |events: &mut _, timeout| match poll.poll(events, timeout) {
        Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
        result => result,
    };
    if !busy_poll.is_zero() {
        let start = Instant::now();
        while !mailbox.is_notified() && start.elapsed() < busy_poll {
            poll_events(events, Some(Duration::ZERO))?;
            if !events.is_empty() {
                return Ok(());
            }
            std::thread::yield_now();
        }
    }
    poll_events(events, (!mailbox.prepare_to_block()).then_some(Duration::ZERO))
}
