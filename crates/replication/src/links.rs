//! Outbound links: which should exist, reconnection, and the barriers that confirm reads (I5).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use voldrain_types::control::Peer;
use voldrain_types::health::PeerDegradation;
use voldrain_types::{Backoff, DiskKey, Member, NodeDisks, NodeId, RunId, Timestamp, VolumeId};

use crate::link_silence::SilenceMonitor;
use crate::round_trips::RoundTrips;
use crate::{LinkClass, LinkKey, Output, Request};

/// Links that no request waits for open over a period of this much for each peer, within `STANDBY_SPREADS`. All
/// peers of a node lose it and regain it at the same time, and each handshake takes a core from hosts' I/O.
const STANDBY_SPREAD_PER_PEER: Duration = Duration::from_millis(20);
const STANDBY_SPREADS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(10)];
const FULL_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Replies on this many links to other peers show that this node is not the cause of a link's silence.
const MIN_ANSWERING_LINK_COUNT: usize = 8;
const BULK_IDLE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq, Eq)]
enum LinkState {
    Connecting,
    Up,
    /// `is_standby`: nothing has asked for the link, so it waits for its `standby_delay` too.
    Waiting {
        until: Timestamp,
        is_standby: bool,
    },
}

struct Link {
    state: LinkState,
    /// Reset by a reply.
    backoff: Backoff<20, 1000>,
    standby_delay: Duration,
    /// The requests of a bulk link that is connecting.
    queued_requests: Vec<Request>,
    last_used: Timestamp,
    last_reply_at: Timestamp,
    confirmed_barrier: u64,
    /// When the confirmed barrier was sent. Every earlier request has reached the peer.
    delivered_through: Timestamp,
    /// The barriers sent and not yet answered, with their times.
    sent_barriers: VecDeque<(u64, Timestamp)>,
    /// Volumes to wake when a barrier is answered.
    barrier_waiters: VecDeque<(u64, VolumeId)>,
}

struct PeerState {
    name: String,
    run: RunId,
    is_online: bool,
    disks: NodeDisks,
    shard_count: u16,
}

#[derive(Default)]
pub(crate) struct Links {
    run: RunId,
    peers: FxHashMap<NodeId, PeerState>,
    links: FxHashMap<LinkKey, Link>,
    /// The links that have a deadline.
    watched: BTreeSet<LinkKey>,
    /// The links that get a barrier at the end of this batch.
    barrier_requests: Vec<LinkKey>,
    last_barrier: u64,
    /// The links that are still to be probed in this round.
    unprobed_keys: Vec<LinkKey>,
    probed_key: Option<LinkKey>,
    degraded_peers: BTreeMap<NodeId, PeerDegradation>,
    next_full_probe_at: Timestamp,
    pub silences: SilenceMonitor,
    pub round_trips: RoundTrips,
}

impl Links {
    pub fn new(run: RunId) -> Self {
        Self { run, ..Self::default() }
    }

    pub fn get_key(&self, node: NodeId, volume: VolumeId, class: LinkClass) -> LinkKey {
        let shard_count = self.peers.get(&node).map_or(1, |peer| peer.shard_count);
        LinkKey { node, shard: volume.get_shard_index(shard_count), class }
    }

    pub fn is_peer_online(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.is_online)
    }

    pub fn is_peer_degraded(&self, node: NodeId, disk: DiskKey) -> bool {
        self.degraded_peers.get(&node).is_some_and(|degradation| degradation.covers_disk(disk))
    }

    pub fn is_peer_disk_lost(&self, member: &Member) -> bool {
        self.peers.get(&member.node).is_some_and(|peer| peer.disks.is_disk_lost(member.disk))
    }

    /// Returns the live link to one shard of each of the `count` online peers whose identifiers follow `node` cyclically.
    pub fn list_successor_links(&self, node: NodeId, shard_index: u16, count: usize) -> Vec<LinkKey> {
        let peers = self.peers.iter().filter(|(id, peer)| **id != node && peer.is_online);
        let mut keys = Vec::from_iter(peers.map(|(&node, peer)| LinkKey {
            node,
            shard: shard_index % peer.shard_count.max(1),
            class: LinkClass::Live,
        }));
        keys.sort_unstable_by_key(|key| (key.node < node, key.node));
        keys.truncate(count);
        keys
    }

    pub fn get_peer_disks(&self, node: NodeId) -> Option<&NodeDisks> {
        self.peers.get(&node).map(|peer| &peer.disks)
    }

    /// Whether the link is open or opening.
    pub fn has_link(&self, key: LinkKey) -> bool {
        self.links.contains_key(&key)
    }

    pub fn is_up(&self, key: LinkKey) -> bool {
        self.links.get(&key).is_some_and(|link| link.state == LinkState::Up)
    }

    /// Returns the keys of the live links that may exist to `node`.
    pub fn iter_live_links(&self, node: NodeId) -> impl Iterator<Item = LinkKey> + use<> {
        let shard_count = self.peers.get(&node).map_or(0, |peer| peer.shard_count);
        (0..shard_count).map(move |shard| LinkKey { node, shard, class: LinkClass::Live })
    }

    pub fn iter_open_live_links(&self) -> impl Iterator<Item = LinkKey> {
        self.links.keys().copied().filter(|key| key.class == LinkClass::Live && self.is_up(*key))
    }

    /// Whether the link is down after a failure, as opposed to opening for the first time.
    pub fn has_failed(&self, key: LinkKey) -> bool {
        self.links
            .get(&key)
            .is_some_and(|link| link.state != LinkState::Up && !link.backoff.get_delay().is_zero())
    }

    pub fn has_deadlines(&self) -> bool {
        !self.watched.is_empty()
    }

    pub fn get_node_name(&self, node: NodeId) -> &str {
        self.peers.get(&node).map_or("(unknown node)", |peer| &peer.name)
    }

    /// Records `peer`, and returns the links to close: all of an earlier run, and those that are
    /// backing off from a peer that has come online.
    pub fn update_peer(&mut self, peer: &Peer) -> Vec<LinkKey> {
        let state = PeerState {
            name: peer.name.clone(),
            run: peer.run,
            is_online: peer.is_online,
            disks: peer.disks.clone(),
            shard_count: peer.shard_count,
        };
        let previous = self.peers.insert(peer.id, state);
        match peer.degradation {
            Some(degradation) => self.degraded_peers.insert(peer.id, degradation),
            None => self.degraded_peers.remove(&peer.id),
        };
        let is_new_run = previous.as_ref().is_none_or(|previous| previous.run != peer.run);
        let has_come_online = peer.is_online && previous.is_some_and(|previous| !previous.is_online);
        if is_new_run {
            self.silences.forget_peer(peer.id);
            self.round_trips.forget_peer(peer.id);
        } else if !has_come_online {
            return Vec::new();
        }
        let keys = self.links.keys().copied().filter(|key| key.node == peer.id);
        keys.filter(|key| is_new_run || !self.is_up(*key)).collect()
    }

    pub fn remove_peer(&mut self, node: NodeId) {
        self.peers.remove(&node);
        self.silences.forget_peer(node);
        self.round_trips.forget_peer(node);
        self.degraded_peers.remove(&node);
    }

    /// Schedules the opening of the live links in `keys`, and returns the live links to close.
    pub fn set_persistent_links(&mut self, now: Timestamp, keys: &FxHashSet<LinkKey>) -> Vec<LinkKey> {
        for key in keys {
            self.add_link(*key, now);
        }
        self.links
            .keys()
            .copied()
            .filter(|key| {
                key.class == LinkClass::Live && !(keys.contains(key) && self.peers.contains_key(&key.node))
            })
            .collect()
    }

    fn add_link(&mut self, key: LinkKey, now: Timestamp) {
        if self.peers.contains_key(&key.node) && !self.links.contains_key(&key) {
            let fraction = FxBuildHasher.hash_one((key, self.run)) as f64 / u64::MAX as f64;
            let [min_spread, max_spread] = STANDBY_SPREADS;
            let spread = (STANDBY_SPREAD_PER_PEER * self.peers.len() as u32).clamp(min_spread, max_spread);
            let link = Link {
                state: LinkState::Waiting { until: now, is_standby: true },
                backoff: Backoff::default(),
                standby_delay: spread.mul_f64(fraction),
                queued_requests: Vec::new(),
                last_used: Timestamp::ZERO,
                last_reply_at: Timestamp::ZERO,
                confirmed_barrier: 0,
                delivered_through: Timestamp::ZERO,
                sent_barriers: VecDeque::new(),
                barrier_waiters: VecDeque::new(),
            };
            self.links.insert(key, link);
            self.watched.insert(key);
        }
    }

    /// Opens a link that a request waits for: now, or else at the end of its backoff.
    pub fn open(&mut self, now: Timestamp, key: LinkKey, outputs: &mut VecDeque<Output>) {
        self.add_link(key, now);
        let Some(link) = self.links.get_mut(&key) else { return };
        match &mut link.state {
            LinkState::Waiting { until, is_standby } if now < *until => *is_standby = false,
            LinkState::Waiting { .. } => {
                link.state = LinkState::Connecting;
                outputs.push_back(Output::Connect(key));
            }
            LinkState::Connecting | LinkState::Up => {}
        }
    }

    pub fn close(&mut self, key: LinkKey, outputs: &mut VecDeque<Output>) {
        self.links.remove(&key);
        self.watched.remove(&key);
        outputs.push_back(Output::Disconnect(key));
    }

    /// Sends `request` on a bulk link, opening it first if necessary. Returns false for an unknown peer.
    pub fn send_bulk(
        &mut self,
        now: Timestamp,
        key: LinkKey,
        request: Request,
        outputs: &mut VecDeque<Output>,
    ) -> bool {
        self.open(now, key, outputs);
        let Some(link) = self.links.get_mut(&key) else { return false };
        link.last_used = now;
        self.watched.insert(key);
        match link.state {
            LinkState::Up => outputs.push_back(Output::SendRequest(key, request)),
            _ => link.queued_requests.push(request),
        }
        true
    }

    pub fn handle_up(&mut self, key: LinkKey, outputs: &mut VecDeque<Output>) {
        if let Some(link) = self.links.get_mut(&key) {
            link.state = LinkState::Up;
            outputs.extend(link.queued_requests.drain(..).map(|request| Output::SendRequest(key, request)));
        }
    }

    pub fn handle_down(&mut self, now: Timestamp, key: LinkKey) {
        if key.class == LinkClass::Bulk {
            self.links.remove(&key);
            self.watched.remove(&key);
        } else if let Some(link) = self.links.get_mut(&key) {
            link.state = LinkState::Waiting { until: now + link.backoff.record_failure(), is_standby: true };
            link.sent_barriers.clear();
            link.barrier_waiters.clear();
            self.watched.insert(key);
        }
    }

    /// Returns the identifier of the next barrier. Any barrier with this identifier or a higher one
    /// is sent after this call.
    pub fn get_next_barrier(&self) -> u64 {
        self.last_barrier + 1
    }

    pub fn record_reply(&mut self, now: Timestamp, key: LinkKey) {
        if let Some(link) = self.links.get_mut(&key) {
            link.last_reply_at = now;
        }
        self.silences.end_silence(now, key);
    }

    pub fn get_last_reply_time(&self, key: LinkKey) -> Timestamp {
        self.links.get(&key).map_or(Timestamp::ZERO, |link| link.last_reply_at)
    }

    /// Whether the requests that were sent up to `time` are known to have reached the peer.
    pub fn is_delivered(&self, key: LinkKey, time: Timestamp) -> bool {
        self.links.get(&key).is_some_and(|link| link.delivered_through > time)
    }

    pub fn get_confirmed_barrier(&self, key: LinkKey) -> u64 {
        self.links.get(&key).map_or(0, |link| link.confirmed_barrier)
    }

    /// Returns when the oldest unanswered barrier of the link was sent.
    pub fn get_oldest_barrier_time(&self, key: LinkKey) -> Option<Timestamp> {
        Some(self.links.get(&key)?.sent_barriers.front()?.1)
    }

    /// Returns since when the link has owed a barrier and delivered nothing.
    pub fn get_wait_start(&self, key: LinkKey) -> Option<Timestamp> {
        Some(self.get_oldest_barrier_time(key)?.max(self.get_last_reply_time(key)))
    }

    pub fn iter_wait_starts(&self) -> impl Iterator<Item = (LinkKey, Timestamp)> {
        self.watched.iter().filter_map(|key| Some((*key, self.get_wait_start(*key)?)))
    }

    /// Asks for the next barrier on `key`, if it is up, and for `volume` to be woken by its reply.
    pub fn request_barrier(&mut self, key: LinkKey, volume: VolumeId) {
        let barrier = self.get_next_barrier();
        let Some(link) = self.links.get_mut(&key).filter(|link| link.state == LinkState::Up) else { return };
        if link.barrier_waiters.back().is_none_or(|(requested, _)| *requested < barrier) {
            self.barrier_requests.push(key);
        }
        link.barrier_waiters.push_back((barrier, volume));
    }

    /// Sends a barrier on the next live link, so that blocked ports are found without traffic. If the
    /// previous probe is unanswered, the fault may be this node's, so every link gets one.
    pub fn probe_links(&mut self) {
        let is_unanswered =
            self.probed_key.take().is_some_and(|key| self.get_oldest_barrier_time(key).is_some());
        if is_unanswered {
            self.unprobed_keys.clear();
            self.list_live_links().into_iter().for_each(|key| _ = self.probe_link(key));
        } else {
            self.probed_key = self.probe_next_link();
        }
    }

    fn list_live_links(&self) -> Vec<LinkKey> {
        self.links.keys().copied().filter(|key| key.class == LinkClass::Live).collect()
    }

    /// Asks for a barrier on the next live link of this round that can take one, and returns that link.
    pub fn probe_next_link(&mut self) -> Option<LinkKey> {
        if self.unprobed_keys.is_empty() {
            self.unprobed_keys = self.list_live_links();
        }
        while let Some(key) = self.unprobed_keys.pop() {
            if self.probe_link(key) {
                return Some(key);
            }
        }
        None
    }

    /// Finds out whether the silence of a link to `node` is this node's own. Returns false if it has done so recently,
    /// or if the replies since `silent_at` show that. Among hundreds of peers, some link is silent most of the time.
    pub fn probe_all_links(&mut self, now: Timestamp, node: NodeId, silent_at: Timestamp) -> bool {
        let mut answering_links =
            self.links.iter().filter(|(key, link)| key.node != node && link.last_reply_at > silent_at);
        let is_due =
            now >= self.next_full_probe_at && answering_links.nth(MIN_ANSWERING_LINK_COUNT - 1).is_none();
        if is_due {
            self.next_full_probe_at = now + FULL_PROBE_INTERVAL;
            self.list_live_links().into_iter().for_each(|key| _ = self.probe_link(key));
        }
        is_due
    }

    /// Asks for a barrier on `key`, unless it is down or has an unanswered one. Returns whether it did.
    pub fn probe_link(&mut self, key: LinkKey) -> bool {
        let is_possible =
            self.is_up(key) && self.is_peer_online(key.node) && self.get_oldest_barrier_time(key).is_none();
        if is_possible && !self.barrier_requests.contains(&key) {
            self.barrier_requests.push(key);
        }
        is_possible
    }

    pub fn send_barriers(&mut self, now: Timestamp, outputs: &mut VecDeque<Output>) {
        if self.barrier_requests.is_empty() {
            return;
        }
        self.last_barrier += 1;
        for key in self.barrier_requests.drain(..) {
            // A probe and a read may both have asked for it.
            if let Some(link) = self.links.get_mut(&key).filter(|link| link.state == LinkState::Up)
                && link.sent_barriers.back().is_none_or(|(sent, _)| *sent < self.last_barrier)
            {
                link.sent_barriers.push_back((self.last_barrier, now));
                self.watched.insert(key);
                outputs.push_back(Output::SendRequest(key, Request::Barrier(self.last_barrier)));
            }
        }
    }

    pub fn handle_barrier_reply(&mut self, key: LinkKey, barrier: u64, mut wake: impl FnMut(VolumeId)) {
        let Some(link) = self.links.get_mut(&key) else { return };
        let Some((_, sent_at)) = link.sent_barriers.pop_front_if(|(sent, _)| *sent == barrier) else {
            return;
        };
        link.delivered_through = sent_at;
        link.confirmed_barrier = barrier;
        link.backoff.reset();
        while let Some((_, volume)) =
            link.barrier_waiters.pop_front_if(|(requested, _)| *requested <= barrier)
        {
            wake(volume);
        }
    }

    /// Starts the reconnections that are due. Returns the links to drop: bulk links that are idle,
    /// and live links with an unanswered barrier, if `is_overdue` holds for both it and their last reply,
    /// with the extension of their timeout.
    pub fn handle_tick(
        &mut self,
        now: Timestamp,
        is_overdue: impl Fn(Timestamp, Duration) -> bool,
        outputs: &mut VecDeque<Output>,
    ) -> Vec<LinkKey> {
        let mut expired_keys = Vec::new();
        self.watched.retain(|key| {
            let Some(link) = self.links.get_mut(key) else { return false };
            match (link.state, key.class) {
                (LinkState::Waiting { until, is_standby: false }, _) if now < until => true,
                (LinkState::Waiting { until, is_standby: true }, _) if now < until + link.standby_delay => {
                    true
                }
                (LinkState::Waiting { .. }, _) => {
                    link.state = LinkState::Connecting;
                    outputs.push_back(Output::Connect(*key));
                    false
                }
                (_, LinkClass::Bulk) => {
                    expired_keys.extend((now > link.last_used + BULK_IDLE_TIMEOUT).then_some(*key));
                    true
                }
                (_, LinkClass::Live) => link.sent_barriers.front().is_some_and(|(_, sent_at)| {
                    let extension = self.round_trips.get_timeout_extension(now, key.node);
                    expired_keys
                        .extend(is_overdue(link.last_reply_at.max(*sent_at), extension).then_some(*key));
                    true
                }),
            }
        });
        expired_keys
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns links to 300 peers, which are not open yet.
    fn create_links() -> (Links, FxHashSet<LinkKey>) {
        let mut links = Links::new(RunId(1));
        let keys = FxHashSet::from_iter((1..=300).map(|id| LinkKey {
            node: NodeId(id),
            shard: 0,
            class: LinkClass::Live,
        }));
        for key in &keys {
            let peer = PeerState {
                name: String::new(),
                run: RunId(2),
                is_online: true,
                disks: NodeDisks::default(),
                shard_count: 1,
            };
            links.peers.insert(key.node, peer);
        }
        links.set_persistent_links(Timestamp::ZERO, &keys);
        (links, keys)
    }

    #[test]
    fn silent_link_causes_probes_only_while_few_others_answer() {
        let count_probes = |answering_count, replied_at_ms| {
            let ((mut links, keys), mut outputs) = (create_links(), VecDeque::new());
            keys.iter().for_each(|key| links.handle_up(*key, &mut outputs));
            for key in keys.iter().filter(|key| key.node != NodeId(1)).take(answering_count) {
                links.record_reply(Duration::from_millis(replied_at_ms), *key);
            }
            let now = Duration::from_millis(300);
            links.probe_all_links(now, NodeId(1), Duration::from_millis(200));
            links.send_barriers(now, &mut outputs);
            outputs.len()
        };
        assert_eq!(count_probes(MIN_ANSWERING_LINK_COUNT, 250), 0);
        assert_eq!(count_probes(MIN_ANSWERING_LINK_COUNT - 1, 250), 300);
        assert_eq!(count_probes(299, 150), 300);
    }

    #[test]
    fn returning_node_opens_few_standby_links_at_once() {
        let ((mut links, keys), mut outputs) = (create_links(), VecDeque::new());
        let counts = Vec::from_iter((1..=10).map(|second| {
            links.handle_tick(Duration::from_secs(second), |_, _| false, &mut outputs);
            outputs.drain(..).count()
        }));
        assert_eq!(counts.iter().sum::<usize>(), keys.len());
        assert!(counts.iter().all(|count| *count <= 80), "{counts:?} links a second");
    }
}
