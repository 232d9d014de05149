//! Runs the requests of one store on its disk, from a shard's event loop.

use std::io;

use anyhow::{Result, bail};
use voldrain_disk_io::{DiskQueue, IoCounts, IoQueue};
use voldrain_engine::Store;
use voldrain_types::Timestamp;

use super::registration::{DISK_SLOT, Registrar};

pub(super) struct StoreDriver {
    queue: DiskQueue,
}

impl StoreDriver {
    pub fn new(queue: DiskQueue, registrar: &Registrar) -> io::Result<Self> {
        queue.get_wake_descriptors().try_for_each(|descriptor| registrar.register(descriptor, DISK_SLOT))?;
        Ok(Self { queue })
    }

    /// Moves the queue's descriptors from the thread `previous_index` to that of `registrar`.
    pub fn register_again(&self, registrar: &Registrar, previous_index: usize) -> io::Result<()> {
        self.queue.get_wake_descriptors().try_for_each(|descriptor| {
            registrar.deregister(descriptor, previous_index)?;
            registrar.register(descriptor, DISK_SLOT)
        })
    }

    /// Passes the time and the completions to `store`. Call it before `poll_event`.
    pub fn collect_completions(&mut self, store: &mut Store, now: Timestamp) {
        store.set_time(now);
        while let Some(completion) = self.queue.poll_completion() {
            store.handle_completion(completion);
        }
    }

    /// Starts the requests of `store` with one system call.
    pub fn submit_requests(&mut self, store: &mut Store) {
        while let Some(request) = store.poll_request() {
            self.queue.push(request);
        }
        self.queue.submit();
    }

    /// Returns when `store` must run again, unless a completion wakes the event loop earlier.
    pub fn get_next_deadline(&self, store: &mut Store, now: Timestamp) -> Option<Timestamp> {
        if self.queue.has_ready_completion() {
            Some(now)
        } else {
            store.get_timeout().map(|timeout| now + timeout)
        }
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
            self.submit_requests(store);
            if let Some(completion) = self.queue.wait_for_completion() {
                store.handle_completion(completion);
            } else if let Some(reason) = store.get_failure() {
                bail!("the store has failed: {reason}");
            } else if store.is_stopped() {
                return Ok(());
            } else if let Some(timeout) = store.get_timeout() {
                std::thread::sleep(timeout);
            } else {
                bail!("the store cannot finish its writes");
            }
        }
    }
}
