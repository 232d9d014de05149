//! What the shard threads of a node share: their epoll instances, and the shards that are between two of them.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use voldrain_types::Timestamp;

use super::balancer::{Balancer, LoadReport};
use super::event_loop::Shard;
use super::mailbox::ThreadSignal;
use crate::socket::Handover;

const WAKER_TOKEN: mio::Token = mio::Token(usize::MAX);

/// Output of the connection in `slot` of a busy shard.
pub(super) struct SendRequest {
    pub handover: Handover,
    pub shard_index: u16,
    pub slot: usize,
}

/// Aligned so that threads share no cache line.
#[repr(align(128))]
struct ThreadState {
    registry: mio::Registry,
    /// When the thread's wait for events ended, in microseconds. 0 while it waits.
    busy_since: AtomicU64,
    /// The thread has to call `exchange_shards`.
    is_exchange_due: AtomicBool,
    send_requests: Mutex<Vec<SendRequest>>,
}

struct Assignments {
    balancer: Balancer,
    /// The shards that no thread holds.
    released_shards: Vec<Box<Shard>>,
}

pub(super) struct ThreadSet {
    states: Vec<ThreadState>,
    pub signals: Arc<[ThreadSignal]>,
    assignments: Mutex<Assignments>,
    has_failed: AtomicBool,
}

impl ThreadSet {
    /// Also returns the epoll instance of each thread.
    pub fn new(thread_count: usize) -> io::Result<(Self, Vec<mio::Poll>)> {
        let (mut polls, mut states, mut signals) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..thread_count {
            let poll = mio::Poll::new()?;
            signals.push(ThreadSignal::new(mio::Waker::new(poll.registry(), WAKER_TOKEN)?));
            let registry = poll.registry().try_clone()?;
            states.push(ThreadState {
                registry,
                busy_since: 0.into(),
                is_exchange_due: true.into(),
                send_requests: Mutex::default(),
            });
            polls.push(poll);
        }
        let assignments = Assignments { balancer: Balancer::new(thread_count), released_shards: Vec::new() };
        let threads = Self {
            states,
            signals: signals.into(),
            assignments: assignments.into(),
            has_failed: false.into(),
        };
        Ok((threads, polls))
    }

    pub fn get_registry(&self, thread_index: usize) -> &mio::Registry {
        &self.states[thread_index].registry
    }

    pub fn set_busy_since(&self, thread_index: usize, start: Timestamp) {
        let start_us = start.as_secs() * 1_000_000 + u64::from(start.subsec_micros());
        self.states[thread_index].busy_since.store(start_us, Ordering::Relaxed);
    }

    /// Whether a thread has not waited for events since `time`.
    pub fn has_thread_busy_since(&self, time: Timestamp) -> bool {
        let mut start_times = self.states.iter().map(|state| state.busy_since.load(Ordering::Relaxed));
        start_times.any(|start_us| start_us != 0 && u128::from(start_us) < time.as_micros())
    }

    pub fn count_used_threads(&self) -> usize {
        self.assignments.lock().balancer.count_used_threads()
    }

    /// Returns the thread that should send the large outputs of this one.
    pub fn report_load(
        &self,
        now: Timestamp,
        thread_index: usize,
        report: LoadReport<impl Iterator<Item = (usize, Duration)>>,
    ) -> Option<usize> {
        // A thread must not wait for a preempted one. The balancer tolerates a missing report.
        let mut assignments = self.assignments.try_lock()?;
        if assignments.balancer.handle_report(now, thread_index, report) {
            drop(assignments);
            self.request_exchanges();
            return None;
        }
        assignments.balancer.find_sending_thread(thread_index)
    }

    pub fn request_send(&self, thread_index: usize, request: SendRequest) {
        self.states[thread_index].send_requests.lock().push(request);
        self.signals[thread_index].notify();
    }

    pub fn take_send_requests(&self, thread_index: usize) -> Vec<SendRequest> {
        std::mem::take(&mut self.states[thread_index].send_requests.lock())
    }

    /// Sends each shard to the thread with its index for good.
    pub fn stop_balancing(&self) {
        self.assignments.lock().balancer.stop();
        self.request_exchanges();
    }

    /// Makes every thread exit. The shards of a failed thread would never reach theirs.
    pub fn record_failure(&self) {
        self.has_failed.store(true, Ordering::SeqCst);
        self.request_exchanges();
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Ordering::SeqCst)
    }

    pub fn is_exchange_due(&self, thread_index: usize) -> bool {
        self.states[thread_index].is_exchange_due.load(Ordering::SeqCst)
    }

    /// Releases those of `shards` that are assigned to another thread, and adds the released shards of this one.
    pub fn exchange_shards(&self, thread_index: usize, shards: &mut Vec<Box<Shard>>) {
        self.states[thread_index].is_exchange_due.store(false, Ordering::SeqCst);
        let mut assignments = self.assignments.lock();
        let Assignments { balancer, released_shards } = &mut *assignments;
        let get_thread_index = |shard: &Shard| balancer.get_thread_index(shard.core.index.into());
        shards.extend(released_shards.extract_if(.., |shard| get_thread_index(shard) == thread_index));
        for shard in shards.extract_if(.., |shard| get_thread_index(shard) != thread_index) {
            self.request_exchange(get_thread_index(&shard));
            released_shards.push(shard);
        }
    }

    fn request_exchanges(&self) {
        (0..self.states.len()).for_each(|thread_index| self.request_exchange(thread_index));
    }

    fn request_exchange(&self, thread_index: usize) {
        self.states[thread_index].is_exchange_due.store(true, Ordering::SeqCst);
        self.signals[thread_index].notify();
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use bytes::BytesMut;
    use rand::{Rng, SeedableRng};
    use voldrain_replication::{PROTOCOL_VERSION, Reply, Request, WireMessage};
    use voldrain_types::{NodeId, RunId};

    use super::*;
    use crate::config::{NodeArgs, NodeConfig};
    use crate::data_directory::DataDirectory;
    use crate::shard::{ShardMessage, ShardSet, start_shards, stop_shards};
    use crate::socket::Socket;

    const SHARD_COUNT: u16 = 3;

    fn open_link(shards: &ShardSet, shard_index: u16) -> TcpStream {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let peer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        peer.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        let stream = listener.accept().unwrap().0;
        stream.set_nonblocking(true).unwrap();
        let stream = tokio_util::either::Either::Left(tokio::net::TcpStream::from_std(stream).unwrap());
        let mut socket = Box::new(Socket::from_stream(stream).unwrap());
        socket.link_version = Some(PROTOCOL_VERSION);
        shards.get_shard(shard_index).send(ShardMessage::InboundLink { source: NodeId(1), socket });
        peer
    }

    fn encode_message(message: impl WireMessage) -> BytesMut {
        let mut bytes = BytesMut::new();
        message.encode(PROTOCOL_VERSION, &mut bytes).unwrap();
        bytes
    }

    #[tokio::test]
    async fn every_request_is_answered_while_the_shards_change_threads() {
        let root = tempfile::tempdir().unwrap();
        let (config_file, data_path) = (root.path().join("node.toml"), root.path().join("data"));
        std::fs::write(
            &config_file,
            format!("name = 'a'\ndata_dir = {data_path:?}\ncontrollers = ['localhost:1']"),
        )
        .unwrap();
        let config =
            NodeConfig::load(NodeArgs { config_file: Some(config_file), ..Default::default() }).unwrap();
        let directory =
            DataDirectory::open(&data_path, "a", Some(SHARD_COUNT), "localhost:2".into()).unwrap();
        let (events, _receiver) = tokio::sync::mpsc::unbounded_channel();
        let (shards, handles) = start_shards(&config, &directory, RunId(1), events).unwrap();
        let mut links =
            Vec::from_iter((0..4 * SHARD_COUNT).map(|index| open_link(&shards, index % SHARD_COUNT)));
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        for number in 0..500 {
            let link_count = random.random_range(1..=links.len());
            for link in &mut links[..link_count] {
                link.write_all(&encode_message(Request::Barrier(number))).unwrap();
                let [shard_index, thread_index] =
                    [(); 2].map(|()| random.random_range(0..SHARD_COUNT.into()));
                shards.get_threads().assignments.lock().balancer.assign_shard(shard_index, thread_index);
                shards.get_threads().request_exchanges();
            }
            let expected_reply = encode_message(Reply::Barrier(number));
            for link in &mut links[..link_count] {
                let mut reply = vec![0; expected_reply.len()];
                link.read_exact(&mut reply).expect("an event was lost");
                assert_eq!(reply, expected_reply);
            }
        }
        stop_shards(&shards, handles).unwrap();
    }
}
