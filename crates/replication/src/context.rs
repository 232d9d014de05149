//! The state that all volumes of a shard share.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use voldrain_storage::ReplicaStore;
use voldrain_types::{Epoch, HostError, HostResponse, Member, NodeId, SequenceNumber, Timestamp, VolumeId};

use crate::links::Links;
use crate::message::{Address, ScanRequest};
use crate::{ConnectionId, EngineConfig, EngineStatistics, LinkClass, LinkKey, Output, Reply, Request};

/// How long a light request keeps other volumes to `EngineConfig::contended_window_bytes`.
pub(crate) const CONTENTION_DURATION: Duration = Duration::from_millis(100);
/// A request is light if it fills at most a quarter of the contended window and has at most this many of
/// its volume's requests ahead of it. Others are heavy.
const MAX_LIGHT_REQUEST_DEPTH: usize = 8;

/// A scan that this shard runs for another replica.
pub(crate) struct ServedScan {
    pub volume: VolumeId,
    pub connection: ConnectionId,
    pub request_tag: u64,
    pub covered_through: SequenceNumber,
}

/// A scan that this shard has requested.
pub(crate) struct RequestedScan {
    pub volume: VolumeId,
    /// `None` for the local replica.
    pub link: Option<LinkKey>,
    pub sent_at: Timestamp,
}

/// `store` is the last field so that a reference to the engine's concrete context coerces to the
/// default one, which keeps the state machines free of type parameters.
pub(crate) struct Context<S: ?Sized = dyn ReplicaStore> {
    pub config: EngineConfig,
    pub node: NodeId,
    pub now: Timestamp,
    /// When this process last ran again after a pause. Time before it counts toward no timeout.
    pub resumed_at: Timestamp,
    /// When a host request or an appended write last arrived.
    pub last_foreground_at: Timestamp,
    /// The last two volumes with a light read or appended write, and its time, newest first. A burst
    /// starts with light requests, which must not hide those of another volume.
    light_requests: [Option<(VolumeId, Timestamp)>; 2],
    pub links: Links,
    pub outputs: VecDeque<Output>,
    /// Requests and replies between this shard's own targets and replicas.
    pub local_requests: VecDeque<Request>,
    pub local_replies: VecDeque<Reply>,
    pub reads: FxHashMap<u64, VolumeId>,
    /// Set during `Engine::process_without_reads`.
    pub defers_reads: bool,
    /// Volumes whose reads start in the next `Engine::process`.
    pub deferred_readers: Vec<VolumeId>,
    pub served_scans: BTreeMap<u64, ServedScan>,
    pub requested_scans: BTreeMap<u64, RequestedScan>,
    pub statistics: EngineStatistics,
    last_tag: u64,
    pub store: S,
}

impl<S> Context<S> {
    pub fn new(config: EngineConfig, store: S) -> Self {
        Self {
            links: Links::new(config.run),
            config,
            node: NodeId::default(),
            now: Timestamp::ZERO,
            resumed_at: Timestamp::ZERO,
            last_foreground_at: Timestamp::ZERO,
            light_requests: [None; 2],
            outputs: VecDeque::new(),
            local_requests: VecDeque::new(),
            local_replies: VecDeque::new(),
            reads: FxHashMap::default(),
            defers_reads: false,
            deferred_readers: Vec::new(),
            served_scans: BTreeMap::new(),
            requested_scans: BTreeMap::new(),
            statistics: EngineStatistics::default(),
            last_tag: 0,
            store,
        }
    }
}

impl<S: ?Sized> Context<S> {
    /// Returns a number above all that it returned before.
    pub fn allocate_tag(&mut self) -> u64 {
        self.last_tag += 1;
        self.last_tag
    }

    /// Returns how long this process has been running since `start`.
    pub fn get_age(&self, start: Timestamp) -> Duration {
        self.now.saturating_sub(start.max(self.resumed_at))
    }

    /// Records a request that arrived behind `depth` others of its volume. Returns whether it is a heavy
    /// one that delays another volume's light ones.
    pub fn note_request(&mut self, volume: VolumeId, length_bytes: usize, depth: usize) -> bool {
        if length_bytes <= self.config.contended_window_bytes / 4 && depth <= MAX_LIGHT_REQUEST_DEPTH {
            let previous = self.light_requests[0].replace((volume, self.now));
            self.light_requests[1] =
                previous.filter(|(other, _)| *other != volume).or(self.light_requests[1]);
            return false;
        }
        let mut light_requests = self.light_requests.into_iter().flatten();
        light_requests.any(|(other, time)| other != volume && self.now < time + CONTENTION_DURATION)
    }

    pub fn send_reply(&mut self, connection: ConnectionId, reply: Reply) {
        if connection == ConnectionId::LOCAL {
            self.local_replies.push_back(reply);
        } else {
            self.outputs.push_back(Output::SendReply(connection, reply));
        }
    }

    pub fn respond_to_host(&mut self, tag: u64, result: Result<Bytes, HostError>) {
        self.outputs.push_back(Output::HostResponse(HostResponse { tag, result }));
    }

    /// Asks `source` for a scan, and returns the tag of the reply, which is certain to arrive.
    pub fn request_scan(
        &mut self,
        volume: VolumeId,
        epoch: Epoch,
        source: &Member,
        scan: ScanRequest,
    ) -> u64 {
        let tag = self.allocate_tag();
        let request =
            Request::Scan { address: Address { volume, replica: source.replica, epoch }, tag, scan };
        let link =
            (source.node != self.node).then(|| self.links.get_key(source.node, volume, LinkClass::Bulk));
        self.requested_scans.insert(tag, RequestedScan { volume, link, sent_at: self.now });
        match link {
            None => self.local_requests.push_back(request),
            Some(key) if self.links.send_bulk(self.now, key, request, &mut self.outputs) => {}
            Some(_) => self.local_replies.push_back(Reply::Scan { tag, result: None }),
        }
        tag
    }
}
