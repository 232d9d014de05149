//! Runs the requests of one store on its disk, from a shard's event loop.

use std::io;
use std::time::Duration;

use anyhow::{Result, bail};
use voldrain_disk_io::{DiskQueue, IoCounts, IoQueue, LocalSubmitter};
use voldrain_engine::Store;
use voldrain_types::Timestamp;

use super::registration::{DISK_SLOT, Registrar};

/// A store without due work still runs this often in a busy shard, and so follows the other stores of its disk.
const REFRESH_INTERVAL: Duration = Duration::from_millis(1);

pub(super) struct StoreDriver {
    queue: DiskQueue,
    submitted_at: Timestamp,
}

impl StoreDriver {
    pub fn new(queue: DiskQueue, registrar: &Registrar) -> io::Result<Self> {
        queue.get_wake_descriptors().try_for_each(|descriptor| registrar.register(descriptor, DISK_SLOT))?;
        Ok(Self { queue, submitted_at: Timestamp::ZERO })
    }

    /// Moves the queue's descriptors from the thread `previous_index` to that of `registrar`.
    pub fn register_again(&self, registrar: &Registrar, previous_index: usize) -> io::Result<()> {
        self.queue.get_wake_descriptors().try_for_each(|descriptor| {
            registrar.deregister(descriptor, previous_index)?;
            registrar.register(descriptor, DISK_SLOT)
        })
    }

    /// Passes the time and the completions to `store`, and returns whether there were any. Call it before `poll_event`.
    pub fn collect_completions(&mut self, store: &mut Store, now: Timestamp) -> bool {
        store.set_time(now);
        let completions = std::iter::from_fn(|| self.queue.poll_completion());
        completions.map(|completion| store.handle_completion(completion)).count() > 0
    }

    /// Starts the requests of `store` with one system call.
    fn submit_requests(&mut self, store: &mut Store, submitter: Option<&mut LocalSubmitter>) {
        while let Some(request) = store.poll_request() {
            self.queue.push(request);
        }
        match submitter {
            Some(submitter) => self.queue.submit_with(submitter),
            None => self.queue.submit(),
        }
    }

    /// Runs `store` if it has due work. Returns when it must run again, unless a completion arrives earlier.
    pub fn run_store(
        &mut self,
        store: &mut Store,
        now: Timestamp,
        submitter: Option<&mut LocalSubmitter>,
    ) -> Option<Timestamp> {
        let mut timeout = store.get_timeout();
        if timeout == Some(Duration::ZERO) || now >= self.submitted_at + REFRESH_INTERVAL {
            self.submitted_at = now;
            self.submit_requests(store, submitter);
            timeout =
                if self.queue.has_ready_completion() { Some(Duration::ZERO) } else { store.get_timeout() };
        }
        timeout.map(|timeout| now + timeout)
    }

    pub fn is_idle(&self) -> bool {
        self.queue.get_in_flight_count() == 0
    }

    pub fn get_counts(&self) -> IoCounts {
        self.queue.get_counts()
    }

    /// Blocks until every submitted change is durable and no request is in flight.
    pub fn shut_down(mut self, store: &mut Store, get_time: impl Fn() -> Timestamp) -> Result<()> {
        store.begin_shutdown();
        loop {
            self.collect_completions(store, get_time());
            self.submit_requests(store, None);
            if let Some(completion) = self.queue.wait_for_completion() {
                store.handle_completion(completion);
            } else if let Some(reason) = store.get_failure() {
                bail!("the store has failed: {reason}");
            } else if store.is_stopped() {
                return Ok(());
            } else if let Some(timeout) = store.get_timeout() {
                std::thread::sleep(timeout);
            } else {
                bail!("the store has unfinished writes at shutdown, but no disk request or timer is pending");
            }
        }
    }
}
