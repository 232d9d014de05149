//! Runs a store's jobs on threads, for an event loop.
//!
//! The store bounds its concurrent jobs, so each gets a thread at once and none queues behind a slow
//! one. Threads start on demand and exit when idle, so an idle store uses no CPU.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::job::Task;
use crate::{DiskStore, Job, JobResult, StoreError};

const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    /// The threads that are not running a job.
    available_count: usize,
    is_closed: bool,
}

struct Shared {
    queue: Mutex<Queue>,
    job_added: Condvar,
    results: Mutex<Vec<JobResult>>,
    result_added: Condvar,
    wake_event_loop: Box<dyn Fn() + Send + Sync>,
}

/// The worker threads of one store.
pub struct JobRunner {
    shared: Arc<Shared>,
    start_time: Instant,
    running_count: usize,
    collected_results: Vec<JobResult>,
}

impl JobRunner {
    /// `wake_event_loop` is called from a worker thread when `collect_results` has work.
    pub fn new(wake_event_loop: impl Fn() + Send + Sync + 'static) -> Self {
        let shared = Shared {
            queue: Mutex::default(),
            job_added: Condvar::new(),
            results: Mutex::default(),
            result_added: Condvar::new(),
            wake_event_loop: Box::new(wake_event_loop),
        };
        Self {
            shared: Arc::new(shared),
            start_time: Instant::now(),
            running_count: 0,
            collected_results: Vec::new(),
        }
    }

    /// Passes the results of finished jobs to `store`. Call it before `poll_event`.
    pub fn collect_results(&mut self, store: &mut DiskStore) {
        std::mem::swap(&mut *self.shared.results.lock(), &mut self.collected_results);
        self.running_count -= self.collected_results.len();
        self.collected_results.drain(..).for_each(|result| store.handle_job_result(result));
    }

    /// Starts the jobs of `store`. Call it once per batch of events, before the event loop sleeps.
    pub fn dispatch_jobs(&mut self, store: &mut DiskStore) {
        if let Some(job) = self.dispatch_jobs_except_log_write(store) {
            self.start_job(job);
        }
    }

    /// Like `dispatch_jobs`, but returns a log write. The caller runs it and passes its result
    /// to `DiskStore::handle_job_result`. Until then no other log write is returned.
    pub fn dispatch_jobs_except_log_write(&mut self, store: &mut DiskStore) -> Option<Job> {
        store.set_time(self.start_time.elapsed());
        let mut log_write = None;
        while let Some(job) = store.poll_job() {
            match &job.task {
                Task::WriteFrame(_) => log_write = Some(job),
                _ => self.start_job(job),
            }
        }
        log_write
    }

    fn start_job(&mut self, job: Job) {
        self.running_count += 1;
        let mut queue = self.shared.queue.lock();
        queue.jobs.push_back(job);
        let needs_thread = queue.jobs.len() > queue.available_count;
        queue.available_count += usize::from(needs_thread);
        drop(queue);
        if needs_thread {
            let shared = self.shared.clone();
            let builder = std::thread::Builder::new().name("storage".to_owned());
            builder.spawn(move || run_worker(&shared)).expect("cannot start a storage thread");
        } else {
            self.shared.job_added.notify_one();
        }
    }

    /// Blocks until `store` has no job left.
    pub fn wait_until_idle(&mut self, store: &mut DiskStore) {
        loop {
            self.dispatch_jobs(store);
            if self.running_count == 0 {
                return;
            }
            self.shared
                .result_added
                .wait_while(&mut self.shared.results.lock(), |results| results.is_empty());
            self.collect_results(store);
        }
    }

    /// Blocks until every submitted change is durable and no job is running.
    pub fn shutdown(&mut self, store: &mut DiskStore) -> Result<(), StoreError> {
        store.begin_shutdown();
        self.wait_until_idle(store);
        store.get_failure().map_or(Ok(()), |reason| Err(StoreError::Failed(reason.to_owned())))
    }
}

impl Drop for JobRunner {
    fn drop(&mut self) {
        self.shared.queue.lock().is_closed = true;
        self.shared.job_added.notify_all();
    }
}

fn run_worker(shared: &Shared) {
    let mut queue = shared.queue.lock();
    while !queue.is_closed {
        let Some(job) = queue.jobs.pop_front() else {
            if shared.job_added.wait_for(&mut queue, IDLE_TIMEOUT).timed_out() && queue.jobs.is_empty() {
                break;
            }
            continue;
        };
        queue.available_count -= 1;
        let result = MutexGuard::unlocked(&mut queue, || job.run());
        // Counted before the result is visible, so that the next job starts no further thread.
        queue.available_count += 1;
        MutexGuard::unlocked(&mut queue, || publish_result(shared, result));
    }
    queue.available_count -= 1;
}

fn publish_result(shared: &Shared, result: JobResult) {
    let mut results = shared.results.lock();
    results.push(result);
    let is_first = results.len() == 1;
    drop(results);
    if is_first {
        shared.result_added.notify_one();
        (shared.wake_event_loop)();
    }
}
