//! Runs requests on threads, which start on demand and exit when idle. The first of each pool always exists,
//! so that a limit on threads can delay a request but not fail it.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::event::EventfdFlags;

use crate::error::add_context;
use crate::{Completion, Priority, Request};

const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// For each priority. Further requests wait in order.
const MAX_THREAD_COUNT: usize = 64;

static POOL_SIZE_LIMIT: AtomicUsize = AtomicUsize::new(usize::MAX);

/// Limits the threads of each priority, and the kernel's workers of each io_uring that is created later.
pub fn limit_pool_size(thread_count: usize) {
    POOL_SIZE_LIMIT.store(thread_count, Ordering::Relaxed);
}

/// Returns the limit if it is below `MAX_THREAD_COUNT`.
pub(super) fn get_pool_size_limit() -> Option<usize> {
    Some(POOL_SIZE_LIMIT.load(Ordering::Relaxed)).filter(|count| *count < MAX_THREAD_COUNT)
}

#[derive(Default)]
struct PoolState {
    requests: VecDeque<Request>,
    thread_count: usize,
    /// The threads that are not running a request.
    available_count: usize,
    is_closed: bool,
}

/// The threads of one priority.
struct Pool {
    state: Mutex<PoolState>,
    request_added: Condvar,
    outbox: Arc<Outbox>,
}

struct Outbox {
    completions: Mutex<VecDeque<Completion>>,
    /// Signalled when `completions` stops being empty.
    event: OwnedFd,
}

impl Outbox {
    fn signal_event(&self) {
        rustix::io::write(&self.event, &1u64.to_ne_bytes()).expect("an eventfd's counter does not overflow");
    }

    fn publish_completion(&self, completion: Completion) {
        let mut completions = self.completions.lock();
        completions.push_back(completion);
        let is_first = completions.len() == 1;
        drop(completions);
        if is_first {
            self.signal_event();
        }
    }
}

pub(super) struct Workers {
    foreground: Arc<Pool>,
    background: Arc<Pool>,
    outbox: Arc<Outbox>,
    in_flight_count: usize,
}

impl Workers {
    pub fn new() -> io::Result<Self> {
        let event = rustix::event::eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let outbox = Arc::new(Outbox { completions: Mutex::default(), event });
        let create_pool = || {
            Arc::new(Pool { state: Mutex::default(), request_added: Condvar::new(), outbox: outbox.clone() })
        };
        let workers =
            Self { foreground: create_pool(), background: create_pool(), outbox, in_flight_count: 0 };
        for pool in [&workers.foreground, &workers.background] {
            pool.start_thread(&mut pool.state.lock()).map_err(add_context("start", "a disk I/O thread"))?;
        }
        Ok(workers)
    }

    pub fn start_request(&mut self, request: Request) {
        self.in_flight_count += 1;
        let pool = match request.priority {
            Priority::Foreground => &self.foreground,
            Priority::Background => &self.background,
        };
        let mut state = pool.state.lock();
        state.requests.push_back(request);
        if state.requests.len() > state.available_count
            && state.thread_count < get_pool_size_limit().unwrap_or(MAX_THREAD_COUNT)
        {
            // At a limit on threads, the existing ones do the work.
            let _ = pool.start_thread(&mut state);
        }
        drop(state);
        pool.request_added.notify_one();
    }

    pub fn poll_completion(&mut self) -> Option<Completion> {
        if self.in_flight_count == 0 {
            return None;
        }
        let completion = self.outbox.completions.lock().pop_front()?;
        self.in_flight_count -= 1;
        Some(completion)
    }

    /// Returns the eventfd that is signalled when a completion arrives after `poll_completion` found none.
    pub fn get_event(&self) -> BorrowedFd<'_> {
        self.outbox.event.as_fd()
    }

    pub fn reset_event(&self) {
        // It fails only if the event was not signalled.
        let _ = rustix::io::read(&self.outbox.event, &mut [0; 8]);
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        for pool in [&self.foreground, &self.background] {
            pool.state.lock().is_closed = true;
            pool.request_added.notify_all();
        }
    }
}

impl Pool {
    fn start_thread(self: &Arc<Self>, state: &mut PoolState) -> io::Result<()> {
        let pool = self.clone();
        std::thread::Builder::new().name("disk-io".to_owned()).spawn(move || pool.run_thread())?;
        state.thread_count += 1;
        state.available_count += 1;
        Ok(())
    }

    fn run_thread(&self) {
        let mut state = self.state.lock();
        while !state.is_closed {
            let Some(request) = state.requests.pop_front() else {
                if self.request_added.wait_for(&mut state, IDLE_TIMEOUT).timed_out()
                    && state.requests.is_empty()
                    && state.thread_count > 1
                {
                    break;
                }
                continue;
            };
            state.available_count -= 1;
            let completion = MutexGuard::unlocked(&mut state, || request.execute());
            // Counted before the completion is visible, so that the next request starts no further thread.
            state.available_count += 1;
            MutexGuard::unlocked(&mut state, || self.outbox.publish_completion(completion));
        }
        state.available_count -= 1;
        state.thread_count -= 1;
    }
}
