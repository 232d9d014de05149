//! The state that all volumes of a shard share.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use voldrain_storage::{ReplicaStore, ScanMode};
use voldrain_types::{
    Epoch, HostError, HostResponse, Member, NodeId, Position, ReplicaId, SequenceNumber, Timestamp, VolumeId,
};

use crate::disk_monitor::DiskMonitors;
use crate::flow::{Charge, Credits, Grants, Resource};
use crate::health_meter::HealthMeter;
use crate::late_sources::LateSources;
use crate::lease::Lease;
use crate::links::Links;
use crate::masking::Masking;
use crate::message::{Address, ScanRequest};
use crate::wait_log::WaitLog;
use crate::{
    ConnectionId, LinkClass, LinkKey, Output, ReplicationConfig, ReplicationStatistics, Reply, Request,
};

/// A scan that this shard runs for another replica.
pub(crate) struct ServedScan {
    pub mode: ScanMode,
    pub volume: VolumeId,
    pub connection: ConnectionId,
    pub request_tag: u64,
    pub covered_through: SequenceNumber,
    pub known_committed: Position,
}

/// The tags that no `HostRequest` has, because the writes of fills have them.
pub(crate) const FILL_TAGS: std::ops::Range<u64> = 1 << 62..1 << 63;

#[derive(Default)]
pub(crate) struct FillWrites {
    /// The writes that were acknowledged before the first failure. They are the oldest ones.
    pub acknowledged_count: usize,
    pub has_failure: bool,
}

/// A scan that this shard has requested.
pub(crate) struct RequestedScan {
    pub volume: VolumeId,
    /// `None` for the local replica.
    pub link: Option<LinkKey>,
    pub sent_at: Timestamp,
    /// `None` once `Conversion` has checked the reply.
    pub source: Option<ReplicaId>,
}

/// `store` is the last field so that a reference to the replicator's concrete context coerces to the
/// default one, which keeps the state machines free of type parameters.
pub(crate) struct Context<S: ?Sized = dyn ReplicaStore> {
    pub config: ReplicationConfig,
    pub node: NodeId,
    pub now: Timestamp,
    /// When this process last ran again after a pause. Time before it counts toward no timeout.
    pub resumed_at: Timestamp,
    /// When a host request or an appended write last arrived.
    pub last_foreground_at: Timestamp,
    pub credits: Credits,
    pub grants: Grants,
    pub links: Links,
    pub lease: Lease,
    pub masking: Masking,
    pub waits: WaitLog,
    pub disk_monitors: DiskMonitors,
    pub health_meter: HealthMeter,
    pub outputs: VecDeque<Output>,
    /// Requests and replies between this shard's own targets and replicas.
    pub local_requests: VecDeque<Request>,
    pub local_replies: VecDeque<Reply>,
    /// The volume and the credit of each read that the store has not finished, by its tag.
    pub reads: FxHashMap<u64, (VolumeId, Resource, Charge)>,
    /// Set during `Replicator::process_without_reads`.
    pub defers_reads: bool,
    /// Volumes whose reads start in the next `Replicator::process`.
    pub deferred_readers: Vec<VolumeId>,
    pub served_scans: BTreeMap<u64, ServedScan>,
    pub requested_scans: BTreeMap<u64, RequestedScan>,
    pub late_sources: LateSources,
    /// The answers to the writes of each running fill, by the tag that they share.
    pub fill_writes: FxHashMap<u64, FillWrites>,
    pub statistics: ReplicationStatistics,
    last_tag: u64,
    pub store: S,
}

impl<S> Context<S> {
    pub fn new(config: ReplicationConfig, store: S) -> Self {
        Self {
            links: Links::new(config.run),
            lease: Lease::default(),
            masking: Masking::default(),
            credits: Credits::new(&config),
            grants: Grants::default(),
            waits: WaitLog::default(),
            disk_monitors: DiskMonitors::default(),
            health_meter: HealthMeter::default(),
            config,
            node: NodeId::default(),
            now: Timestamp::ZERO,
            resumed_at: Timestamp::ZERO,
            last_foreground_at: Timestamp::ZERO,
            outputs: VecDeque::new(),
            local_requests: VecDeque::new(),
            local_replies: VecDeque::new(),
            reads: FxHashMap::default(),
            defers_reads: false,
            deferred_readers: Vec::new(),
            served_scans: BTreeMap::new(),
            requested_scans: BTreeMap::new(),
            late_sources: LateSources::default(),
            fill_writes: FxHashMap::default(),
            statistics: ReplicationStatistics::default(),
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

    pub fn send_reply(&mut self, connection: ConnectionId, reply: Reply) {
        if connection == ConnectionId::LOCAL {
            self.local_replies.push_back(reply);
        } else {
            self.outputs.push_back(Output::SendReply(connection, reply));
        }
    }

    pub fn respond_to_host(&mut self, tag: u64, result: Result<Bytes, HostError>) {
        if !FILL_TAGS.contains(&tag) {
            self.outputs.push_back(Output::HostResponse(HostResponse { tag, result }));
        } else if let Some(writes) = self.fill_writes.get_mut(&tag) {
            writes.has_failure |= result.is_err();
            writes.acknowledged_count += usize::from(!writes.has_failure);
        }
    }

    /// Whether `member` of `volume` is offline, degraded or behind a failed link.
    pub fn is_member_faulty(&self, volume: VolumeId, member: &Member) -> bool {
        !self.links.is_peer_online(member.node)
            || self.links.is_peer_degraded(member.node, member.disk)
            || self.links.has_failed(self.links.get_key(member.node, volume, LinkClass::Live))
    }

    /// Asks `source` for a scan, and returns the tag of the reply, which is certain to arrive.
    pub fn request_scan(
        &mut self,
        volume: VolumeId,
        epoch: Epoch,
        source: &Member,
        scan: ScanRequest,
    ) -> u64 {
        self.request_scan_at(volume, source.node, Address { volume, replica: source.replica, epoch }, scan)
    }

    /// The same for a replica on `node` that may be of another volume than `volume`, which gets the reply.
    pub fn request_scan_at(
        &mut self,
        volume: VolumeId,
        node: NodeId,
        address: Address,
        scan: ScanRequest,
    ) -> u64 {
        let tag = self.allocate_tag();
        let request = Request::Scan { address, tag, scan };
        let is_local = node == self.node
            && (address.volume == volume
                || address.volume.get_shard_index(self.config.shard_count) == self.config.shard_index);
        let link = (!is_local).then(|| self.links.get_key(node, address.volume, LinkClass::Bulk));
        self.requested_scans
            .insert(tag, RequestedScan { volume, link, sent_at: self.now, source: Some(address.replica) });
        match link {
            None => self.local_requests.push_back(request),
            Some(key) if self.links.send_bulk(self.now, key, request, &mut self.outputs) => {}
            Some(_) => self.local_replies.push_back(Reply::Scan { tag, result: None }),
        }
        tag
    }
}
