//! The queue of one thread for one real disk.

use std::collections::VecDeque;
use std::io;
use std::os::fd::BorrowedFd;
use std::os::unix::fs::MetadataExt;

use rustix::event::{PollFd, PollFlags};
use serde::{Deserialize, Serialize};

use super::ring::{DurableWriteMethod, Ring, RingEvent};
use super::workers::Workers;
use super::{LocalSubmitter, RealDirectory};
use crate::error::add_context;
use crate::{Completion, IoCounts, IoQueue, Request};

/// What runs reads, writes and flushes. Other operations always run on threads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Backend {
    /// The calling thread on tmpfs, and elsewhere io_uring, or threads if it is not available.
    #[default]
    Auto,
    IoUring,
    Threads,
}

enum Transfers {
    Ring(Box<Ring>),
    Threads {
        ring_error: Option<io::Error>,
    },
    /// A transfer on tmpfs is a copy in memory, which costs less than handing it to another thread.
    Inline {
        requests: Vec<Request>,
        completions: VecDeque<Completion>,
    },
}

/// Dropping it waits for the requests in flight.
pub struct DiskQueue {
    transfers: Transfers,
    workers: Workers,
    in_flight_count: usize,
    counts: IoCounts,
}

impl DiskQueue {
    /// Returns a queue for the files of `directory` and its subdirectories.
    pub fn new(directory: &RealDirectory, backend: Backend) -> io::Result<Self> {
        Self::new_with(directory, backend, DurableWriteMethod::Dsync)
    }

    pub fn new_with(
        directory: &RealDirectory,
        backend: Backend,
        method: DurableWriteMethod,
    ) -> io::Result<Self> {
        let path = directory.get_path();
        let device_number = path.metadata().map_err(add_context("stat", path.display()))?.dev();
        let transfers = match backend {
            Backend::Auto if directory.is_tmpfs() => {
                Transfers::Inline { requests: Vec::new(), completions: VecDeque::new() }
            }
            Backend::Auto => match Ring::new(method, device_number) {
                Ok(ring) => Transfers::Ring(Box::new(ring)),
                Err(error) => Transfers::Threads { ring_error: Some(error) },
            },
            Backend::IoUring => Transfers::Ring(Box::new(
                Ring::new(method, device_number).map_err(add_context("use", "io_uring"))?,
            )),
            Backend::Threads => Transfers::Threads { ring_error: None },
        };
        Ok(Self { transfers, workers: Workers::new()?, in_flight_count: 0, counts: IoCounts::default() })
    }

    /// Like `submit`, but may leave the requests to `LocalSubmitter::submit_batches`, which must follow.
    pub fn submit_with(&mut self, submitter: &mut LocalSubmitter) {
        match &mut self.transfers {
            Transfers::Ring(ring) => ring.submit_with(submitter),
            Transfers::Threads { .. } | Transfers::Inline { .. } => self.submit(),
        }
    }

    /// Returns `io_uring`, `threads` or `inline`.
    pub fn get_backend_name(&self) -> &'static str {
        match self.transfers {
            Transfers::Ring(_) => "io_uring",
            Transfers::Threads { .. } => "threads",
            Transfers::Inline { .. } => "inline",
        }
    }

    /// Returns why [`Backend::Auto`] could not use io_uring.
    pub fn get_ring_error(&self) -> Option<&io::Error> {
        match &self.transfers {
            Transfers::Threads { ring_error } => ring_error.as_ref(),
            Transfers::Ring(_) | Transfers::Inline { .. } => None,
        }
    }

    /// Returns the descriptors to register with an edge-triggered epoll for reading. After
    /// `poll_completion` has returned `None`, one of them reports the next completion, unless `submit`
    /// itself produced it: see `has_ready_completion`.
    pub fn get_wake_descriptors(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        let ring = match &self.transfers {
            Transfers::Ring(ring) => Some(ring.get_descriptors()),
            Transfers::Threads { .. } | Transfers::Inline { .. } => None,
        };
        ring.into_iter().flatten().chain([self.workers.get_event()])
    }

    /// Whether `submit` has produced a completion that no descriptor reports.
    pub fn has_ready_completion(&self) -> bool {
        matches!(&self.transfers, Transfers::Inline { completions, .. } if !completions.is_empty())
    }

    /// Returns the totals of the pushed requests.
    pub fn get_counts(&self) -> IoCounts {
        self.counts
    }

    fn poll_transfer(&mut self) -> Option<Completion> {
        match &mut self.transfers {
            Transfers::Ring(ring) => loop {
                match ring.poll_event()? {
                    RingEvent::Completed(completion) => return Some(completion),
                    RingEvent::Incomplete(request) => self.workers.start_request(request),
                }
            },
            Transfers::Threads { .. } => None,
            Transfers::Inline { completions, .. } => completions.pop_front(),
        }
    }
}

impl IoQueue for DiskQueue {
    fn push(&mut self, request: Request) {
        self.in_flight_count += 1;
        self.counts.add_operation(&request.operation);
        let is_transfer = Ring::is_supported(&request.operation);
        match &mut self.transfers {
            Transfers::Ring(ring) if is_transfer => ring.push(request),
            Transfers::Inline { requests, .. } if is_transfer => requests.push(request),
            _ => self.workers.start_request(request),
        }
    }

    fn submit(&mut self) {
        match &mut self.transfers {
            Transfers::Ring(ring) => ring.submit(),
            Transfers::Threads { .. } => {}
            Transfers::Inline { requests, completions } => {
                completions.extend(requests.drain(..).map(Request::execute))
            }
        }
    }

    fn poll_completion(&mut self) -> Option<Completion> {
        let completion = self.poll_transfer().or_else(|| self.workers.poll_completion())?;
        self.in_flight_count -= 1;
        Some(completion)
    }

    fn wait_for_completion(&mut self) -> Option<Completion> {
        while self.in_flight_count > 0 {
            self.submit();
            if let Some(completion) = self.poll_completion() {
                return Some(completion);
            }
            let mut descriptors: Vec<_> = self
                .get_wake_descriptors()
                .map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN))
                .collect();
            // After an error, such as `EINTR`, the loop looks again.
            if rustix::event::poll(&mut descriptors, None).is_ok()
                && descriptors.last().is_some_and(|event| !event.revents().is_empty())
            {
                self.workers.reset_event();
            }
        }
        None
    }

    fn get_in_flight_count(&self) -> usize {
        self.in_flight_count
    }
}

impl Drop for DiskQueue {
    fn drop(&mut self) {
        while !std::thread::panicking() && self.wait_for_completion().is_some() {}
    }
}
