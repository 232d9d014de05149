//! The two threads of a shard, which take turns at its event loop.
//!
//! A log write blocks, and handing it to another thread and back costs two wake-ups, which take about as
//! long as the write. So the thread that finds a write runs it, and sends the acknowledgements
//! afterwards. The other thread is the standby: the kernel wakes it only if an event arrives meanwhile,
//! and it then takes over the polling. A store has one log write at a time, so one thread is always free
//! and a stalled disk never stalls the sockets. journal/shard-threads.md has the measurements.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::{Mutex, MutexGuard};
use rustix::event::epoll;
use voldrain_storage::{Job, JobResult};

use super::event_loop::Shard;
use super::{ShardMessage, ShardSet, convert_panic};

const MAX_EVENT_COUNT: usize = 256;

/// The thread that holds this waits for the shard's events.
struct Poller {
    poll: mio::Poll,
    events: mio::Events,
}

/// Wakes the standby when the shard has an event, but only while it is armed.
struct StandbyTrigger {
    epoll: OwnedFd,
    shard_epoll: mio::Registry,
    stop_event: OwnedFd,
}

impl StandbyTrigger {
    const DATA: epoll::EventData = epoll::EventData::new_u64(0);

    fn new(poll: &mio::Poll) -> io::Result<Self> {
        let trigger = Self {
            epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?,
            shard_epoll: poll.registry().try_clone()?,
            stop_event: rustix::event::eventfd(0, rustix::event::EventfdFlags::CLOEXEC)?,
        };
        epoll::add(&trigger.epoll, trigger.shard_epoll.as_fd(), Self::DATA, epoll::EventFlags::ONESHOT)?;
        epoll::add(&trigger.epoll, &trigger.stop_event, Self::DATA, epoll::EventFlags::IN)?;
        Ok(trigger)
    }

    fn set_armed(&self, is_armed: bool) -> io::Result<()> {
        let mut flags = epoll::EventFlags::ONESHOT;
        flags.set(epoll::EventFlags::IN, is_armed);
        Ok(epoll::modify(&self.epoll, self.shard_epoll.as_fd(), Self::DATA, flags)?)
    }

    fn wait_for_event(&self) -> io::Result<()> {
        let mut events = [std::mem::MaybeUninit::uninit(); 2];
        rustix::io::retry_on_intr(|| epoll::wait(&self.epoll, &mut events, None).map(drop))?;
        Ok(())
    }
}

pub(super) struct ShardThreads {
    index: u16,
    shards: ShardSet,
    shard: Mutex<Shard>,
    poller: Mutex<Poller>,
    trigger: StandbyTrigger,
    busy_poll: Duration,
    is_stopped: AtomicBool,
}

/// Stops both threads when one ends, also by an error or a panic.
struct StopGuard<'a>(&'a ShardThreads);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.is_stopped.store(true, Ordering::Release);
        self.0.shards.get_shard(self.0.index).notify();
        let _ = rustix::io::write(&self.0.trigger.stop_event, &1u64.to_ne_bytes());
    }
}

impl ShardThreads {
    /// Runs `shard` on this thread and a second one until it stops.
    pub fn run(shard: Shard, poll: mio::Poll, busy_poll: Duration) -> Result<()> {
        let threads = Self {
            index: shard.index,
            shards: shard.shards.clone(),
            shard: Mutex::new(shard),
            trigger: StandbyTrigger::new(&poll)?,
            poller: Mutex::new(Poller { poll, events: mio::Events::with_capacity(MAX_EVENT_COUNT) }),
            busy_poll,
            is_stopped: AtomicBool::new(false),
        };
        std::thread::scope(|scope| {
            let builder = std::thread::Builder::new().name(format!("shard-{}", threads.index));
            let second_thread = builder.spawn_scoped(scope, || threads.run_thread())?;
            threads.run_thread().and(convert_panic(second_thread.join()))
        })?;
        threads.shard.into_inner().close()
    }

    fn run_thread(&self) -> Result<()> {
        let _guard = StopGuard(self);
        let mut poller = self.poller.try_lock();
        while !self.is_stopped.load(Ordering::Acquire) {
            poller = match poller {
                Some(poller) => self.run_as_poller(poller)?,
                None => {
                    self.trigger.wait_for_event()?;
                    self.poller.try_lock()
                }
            };
        }
        Ok(())
    }

    /// Runs one iteration and the log writes that follow. Returns `None` if the standby took over.
    fn run_as_poller<'a>(
        &'a self,
        mut poller: MutexGuard<'a, Poller>,
    ) -> Result<Option<MutexGuard<'a, Poller>>> {
        self.wait_for_events(&mut poller)?;
        let mut write = self.run_iteration(self.shard.lock(), Some(&poller.events), None)?;
        let mut poller = Some(poller);
        while let Some(job) = write {
            if poller.take().is_some() {
                self.shards.get_shard(self.index).prepare_to_leave();
                self.trigger.set_armed(true)?;
            }
            let result = job.run();
            poller = self.poller.try_lock();
            if poller.is_some() {
                self.trigger.set_armed(false)?;
                self.shards.get_shard(self.index).resume_running();
            }
            write = match self.shard.try_lock() {
                Some(shard) => self.run_iteration(shard, None, Some(result))?,
                None => {
                    self.shards.get_shard(self.index).send(ShardMessage::LogWritten(Box::new(result)));
                    None
                }
            };
        }
        Ok(poller)
    }

    fn wait_for_events(&self, poller: &mut Poller) -> io::Result<()> {
        let mailbox = self.shards.get_shard(self.index);
        let Poller { poll, events } = poller;
        let mut poll_events = |events: &mut _, timeout| match poll.poll(events, timeout) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
            result => result,
        };
        if !self.busy_poll.is_zero() {
            let start = Instant::now();
            while !mailbox.is_notified() && start.elapsed() < self.busy_poll {
                poll_events(events, Some(Duration::ZERO))?;
                if !events.is_empty() {
                    return Ok(());
                }
                std::thread::yield_now();
            }
        }
        poll_events(events, (!mailbox.prepare_to_block()).then_some(Duration::ZERO))
    }

    fn run_iteration(
        &self,
        mut shard: MutexGuard<Shard>,
        events: Option<&mio::Events>,
        write_result: Option<JobResult>,
    ) -> Result<Option<Job>> {
        let write = shard.run_iteration(events, write_result)?;
        if shard.is_stopping {
            self.is_stopped.store(true, Ordering::Release);
        }
        Ok(write)
    }
}
