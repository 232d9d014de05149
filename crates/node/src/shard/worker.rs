//! One thread, which runs any number of shards. It waits for their sockets, messages, timers and disk completions in
//! one system call. The only other call that may block is the submission of disk I/O, during which a standby
//! thread can take its place.
//!
//! A shard that moves leaves its sockets registered with its previous thread, so that the move takes constant time.
//! That thread forwards the next event of each socket, upon which the shard registers the socket anew.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use rustix::time::{ClockId, clock_gettime};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use voldrain_disk_io::LocalSubmitter;
use voldrain_types::Timestamp;

use super::balancer::LoadReport;
use super::event_loop::Shard;
use super::registration::decode_token;
use super::standby::Standby;
use super::threads::{SendRequest, ThreadSet};
use super::{ExitNotifier, ShardMessage, ShardSet};
use crate::socket::ReceiveBuffer;

const MAX_EVENT_COUNT: usize = 256;
const TIMER_TOKEN: mio::Token = mio::Token(usize::MAX - 1);
/// The most passes over the shards between two polls. Later passes deliver the messages between the thread's shards.
const MAX_PASS_COUNT: usize = 3;
/// The least time between two reports to the balancer.
const LOAD_WINDOW: Duration = Duration::from_millis(10);
/// After a submission that took this long, the disks' own threads submit for `SUBMISSION_PAUSE_FACTOR` times as long.
/// A device whose queue is often full therefore delays the shards for a small part of the time.
const SLOW_SUBMISSION_DURATION: Duration = Duration::from_millis(1);
const SUBMISSION_PAUSE_FACTOR: u32 = 200;
const MAX_SUBMISSION_PAUSE: Duration = Duration::from_secs(2);

pub(super) struct Worker {
    index: usize,
    shard_set: ShardSet,
    threads: Arc<ThreadSet>,
    shards: Vec<Box<Shard>>,
    poll: mio::Poll,
    busy_poll: Duration,
    /// A descriptor instead of a poll timeout, which has a resolution of one millisecond.
    timer: OwnedFd,
    timer_deadline: Timestamp,
    receive_buffer: ReceiveBuffer,
    window_start: Timestamp,
    /// The thread's CPU time at `window_start`.
    window_cpu_time: Duration,
    /// When the thread may submit disk I/O itself again.
    submission_resumes_at: Timestamp,
    /// Last, so that it is dropped after the shards.
    notifier: ExitNotifier,
}

impl Worker {
    pub fn new(
        index: usize,
        shard_set: ShardSet,
        shards: Vec<Box<Shard>>,
        poll: mio::Poll,
        busy_poll: Duration,
        notifier: ExitNotifier,
    ) -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        poll.registry().register(&mut SourceFd(&timer.as_raw_fd()), TIMER_TOKEN, mio::Interest::READABLE)?;
        Ok(Self {
            index,
            threads: shard_set.get_threads().clone(),
            window_start: shard_set.get_time(),
            shard_set,
            shards,
            poll,
            busy_poll,
            timer,
            timer_deadline: Timestamp::ZERO,
            receive_buffer: ReceiveBuffer::default(),
            window_cpu_time: Duration::ZERO,
            submission_resumes_at: Timestamp::ZERO,
            notifier,
        })
    }

    /// The body of both of a worker's threads. The one without `worker` starts as the standby.
    pub fn run_thread(mut worker: Option<Box<Self>>, standby: &Standby<Box<Self>>) {
        let mut submitter = LocalSubmitter::default();
        while let Some(current) = worker.take().or_else(|| standby.wait_for_takeover().map(Self::take_over)) {
            if let Some((mut current, result)) = current.run(standby, &mut submitter) {
                standby.close();
                current.notifier.has_left_loop = result.is_ok();
                let mut shards = std::mem::take(&mut current.shards).into_iter();
                let result =
                    result.map_err(Into::into).and_then(move |()| shards.try_for_each(|shard| shard.close()));
                _ = current.notifier.result_sender.send(result);
            }
        }
    }

    fn take_over(mut self: Box<Self>) -> Box<Self> {
        tracing::debug!(
            thread_index = self.index,
            "a submission of disk I/O blocks, so the standby runs the shards"
        );
        self.submission_resumes_at = self.shard_set.get_time() + MAX_SUBMISSION_PAUSE;
        self.window_cpu_time = get_thread_cpu_time();
        self
    }

    /// Runs until the shard with the worker's index has stopped, or a worker has failed. Returns `None` if the standby
    /// has taken over.
    fn run(
        mut self: Box<Self>,
        standby: &Standby<Box<Self>>,
        submitter: &mut LocalSubmitter,
    ) -> Option<(Box<Self>, io::Result<()>)> {
        let (mut events, mut has_standby) = (mio::Events::with_capacity(MAX_EVENT_COUNT), false);
        while !self.is_finished() {
            has_standby = has_standby || standby.is_present();
            let mut now = match self.run_round(&mut events, has_standby.then_some(submitter)) {
                Ok(now) => now,
                Err(error) => {
                    submitter.submit_batches();
                    return Some((self, Err(error)));
                }
            };
            if submitter.has_batches() {
                self = standby.lend_during(self, || submitter.submit_batches())?;
                now = self.record_submission(now);
            }
            if now >= self.window_start + LOAD_WINDOW {
                self.finish_load_window(now);
            }
        }
        Some((self, Ok(())))
    }

    /// Waits for events, and returns the time at which it has handled them.
    fn run_round(
        &mut self,
        events: &mut mio::Events,
        submitter: Option<&mut LocalSubmitter>,
    ) -> io::Result<Timestamp> {
        self.wait_for_events(events)?;
        let polled_at = self.shard_set.get_time();
        self.threads.set_busy_since(self.index, polled_at);
        self.threads.signals[self.index].take_notification();
        if self.threads.is_exchange_due(self.index) {
            self.exchange_shards(polled_at)?;
        }
        events.iter().for_each(|event| self.dispatch_event(event));
        let now =
            self.run_shards(polled_at, submitter.filter(|_| polled_at >= self.submission_resumes_at))?;
        self.set_timer(now)?;
        self.threads.set_busy_since(self.index, Timestamp::ZERO);
        Ok(now)
    }

    /// Accounts for the submission that began at `start`, and returns the time.
    fn record_submission(&mut self, start: Timestamp) -> Timestamp {
        let now = self.shard_set.get_time();
        let duration = now - start;
        if duration >= SLOW_SUBMISSION_DURATION {
            self.submission_resumes_at = now + MAX_SUBMISSION_PAUSE.min(duration * SUBMISSION_PAUSE_FACTOR);
        }
        let share = duration / self.shards.len() as u32;
        self.shards.iter_mut().for_each(|shard| shard.busy_time += share);
        now
    }

    fn is_finished(&self) -> bool {
        matches!(&self.shards[..], [shard] if shard.is_stopping && usize::from(shard.core.index) == self.index)
            || self.threads.has_failed()
    }

    fn wait_for_events(&mut self, events: &mut mio::Events) -> io::Result<()> {
        let signal = &self.threads.signals[self.index];
        let mut poll_events = |events: &mut _, timeout| loop {
            match self.poll.poll(events, timeout) {
                // Linux interrupts the wait after SIGCONT, and for io_uring's task work.
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => return result,
            }
        };
        if !self.busy_poll.is_zero() && !self.shards.is_empty() {
            let start = Instant::now();
            while !signal.is_notified() && start.elapsed() < self.busy_poll {
                poll_events(events, Some(Duration::ZERO))?;
                if !events.is_empty() {
                    return Ok(());
                }
                std::thread::yield_now();
            }
        }
        poll_events(events, (!signal.prepare_to_block()).then_some(Duration::ZERO))
    }

    fn exchange_shards(&mut self, now: Timestamp) -> io::Result<()> {
        if self.shards.is_empty() {
            (self.window_start, self.window_cpu_time) = (now, get_thread_cpu_time());
        }
        self.threads.exchange_shards(self.index, &mut self.shards);
        self.shard_set.get_metrics().shard_threads.set(self.threads.count_used_threads() as i64);
        self.shards.iter_mut().try_for_each(|shard| shard.attach_to_thread(self.index))
    }

    fn dispatch_event(&mut self, event: &mio::event::Event) {
        let (shard_index, slot) = decode_token(event.token());
        // The others are the tokens of the waker and the timer.
        if shard_index < self.shard_set.get_shard_count().into() {
            match self.shards.iter_mut().find(|shard| usize::from(shard.core.index) == shard_index) {
                Some(shard) => shard.handle_event(slot, event),
                None => {
                    self.shard_set.get_shard(shard_index as u16).send(ShardMessage::ForwardedEvent { slot })
                }
            }
        }
    }

    fn send_for_other_threads(&self) {
        for SendRequest { handover, shard_index, slot } in self.threads.take_send_requests(self.index) {
            handover.send_output();
            self.shard_set.get_shard(shard_index).send(ShardMessage::HandoverFinished { slot });
        }
    }

    /// Runs each shard that has work, and returns the time afterwards.
    fn run_shards(
        &mut self,
        polled_at: Timestamp,
        mut submitter: Option<&mut LocalSubmitter>,
    ) -> io::Result<Timestamp> {
        let mut now = polled_at;
        for pass_index in 0..MAX_PASS_COUNT {
            self.send_for_other_threads();
            for shard in &mut self.shards {
                // A shard that is due again at once has more input of its own, which must not delay the next poll.
                let is_due = pass_index == 0 && shard.deadline <= now;
                if is_due || self.shard_set.get_shard(shard.core.index).is_notified() {
                    shard.run_iteration(polled_at, &mut self.receive_buffer, submitter.as_deref_mut())?;
                    let start = std::mem::replace(&mut now, self.shard_set.get_time());
                    shard.busy_time += now - start;
                }
            }
            let signal = &self.threads.signals[self.index];
            if pass_index + 1 == MAX_PASS_COUNT || !signal.is_notified() {
                break;
            }
            signal.take_notification();
        }
        Ok(now)
    }

    /// Divides the thread's CPU time among its shards, and reports their loads.
    fn finish_load_window(&mut self, now: Timestamp) {
        let duration = now - std::mem::replace(&mut self.window_start, now);
        let previous_cpu_time = std::mem::replace(&mut self.window_cpu_time, get_thread_cpu_time());
        let busy_time: Duration = self.shards.iter().map(|shard| shard.busy_time).sum();
        if busy_time.is_zero() {
            return;
        }
        let cpu_time = self.window_cpu_time.saturating_sub(previous_cpu_time);
        let (cpu_ratio, stall_time) =
            (cpu_time.div_duration_f64(busy_time), busy_time.saturating_sub(cpu_time));
        let busy_times = self.shards.iter().map(|shard| (shard.core.index.into(), shard.busy_time));
        let sending_thread_index =
            self.threads.report_load(now, self.index, LoadReport { duration, stall_time, busy_times });
        for shard in &mut self.shards {
            shard.sending_thread_index = sending_thread_index;
            shard.unsampled_cpu_time += std::mem::take(&mut shard.busy_time).mul_f64(cpu_ratio);
        }
    }

    fn set_timer(&mut self, now: Timestamp) -> io::Result<()> {
        let deadline = self.shards.iter().map(|shard| shard.deadline).min().unwrap_or(Timestamp::MAX);
        if deadline <= now || self.threads.is_exchange_due(self.index) {
            self.threads.signals[self.index].notify();
        } else if deadline != Timestamp::MAX && (deadline < self.timer_deadline || self.timer_deadline <= now)
        {
            self.timer_deadline = deadline;
            let it_value = (deadline - now).try_into().map_err(io::Error::other)?;
            let setting = Itimerspec { it_value, it_interval: Default::default() };
            timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)?;
        }
        Ok(())
    }
}

fn get_thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}
