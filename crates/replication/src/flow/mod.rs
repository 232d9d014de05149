//! Flow control: what may be in flight to each link and disk, and whose turn it is.
//!
//! A target takes credit for each entry from the [`Window`] of every member that it waits for, and returns it
//! when that member has the entry on disk. A read takes credit from the window of the local disk. So the queues
//! that volumes share stay short, and the backlog of an overloaded volume stays in that volume's own queue.
//! Each disk has its own windows, so a member that stalls holds no credit of another disk. One that waits for
//! space holds none at all.
//!
//! All that leaves the node also passes one [`EgressWindow`]. Volumes that wait for credit are served by the length of their wait and by their recent [`Usage`].

mod egress;
mod grants;
mod link_congestion;
mod rate_limit;
mod usage;
mod window;

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use voldrain_types::{DiskKey, NodeDisks, NodeId, Timestamp, VolumeId};

pub(crate) use self::egress::EgressWindow;
pub use self::egress::NodeEgress;
use self::grants::MIN_GRANT_BYTES;
pub(crate) use self::grants::{DEFAULT_GRANT_BYTES, Grants};
pub(crate) use self::link_congestion::CongestionSignal;
pub(crate) use self::rate_limit::RateLimiter;
pub(crate) use self::usage::{Intensity, Usage};
pub(crate) use self::window::{Charge, Class, Turn, Window};
use crate::{LinkKey, ReplicationConfig};

/// How long after a light request the windows that it passed through keep their queues short.
pub(crate) const CONTENTION_DURATION: Duration = Duration::from_millis(500);
const QUANTUM_BYTES: usize = 64 << 10;
/// If more than one disk in this many is late, the cause is their load.
const LATE_DISK_DIVISOR: usize = 4;
/// Late disks on fewer nodes may be independent faults, although they are a large share of a small cluster.
const MIN_LATE_NODE_COUNT: usize = 3;

/// A queue that several volumes share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Resource {
    /// The link to a peer's shard, and one of that shard's disks.
    Link(LinkKey, DiskKey),
    LocalWrites(DiskKey),
    LocalReads(DiskKey),
    /// The node's network queue. It has an `EgressWindow` instead of a `Window`.
    Egress,
}

impl Resource {
    /// Returns `None` for a resource of this node.
    fn get_peer(self) -> Option<NodeId> {
        match self {
            Self::Link(key, _) => Some(key.node),
            Self::LocalWrites(_) | Self::LocalReads(_) | Self::Egress => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Direction {
    Read,
    Write,
}

/// What a volume did with its turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TurnOutcome {
    /// Nothing of it waits for credit any longer.
    Finished,
    /// It has used its quantum and has more to send.
    Yielded,
    Blocked,
}

/// The windows of a link share its grant equally.
#[derive(Default)]
struct LinkGrant {
    /// `None` until the peer has sent one.
    byte_count: Option<usize>,
    disks: Vec<DiskKey>,
}

/// The windows of one shard, and the volumes that wait for them.
pub(crate) struct Credits {
    min_window_bytes: usize,
    /// The limit on `unawaited_bytes`.
    max_unawaited_bytes: usize,
    /// The bytes in flight to members that no target waits for.
    unawaited_bytes: usize,
    windows: FxHashMap<Resource, Window>,
    pub egress: EgressWindow,
    /// The windows of links that have entries in flight.
    busy_link_count: usize,
    links: FxHashMap<LinkKey, LinkGrant>,
    /// The links whose congestion window has a `resumes_at`.
    paused_resources: Vec<Resource>,
    /// By `Direction`.
    waiting_volumes: [Vec<VolumeId>; 2],
    /// The least usage among the waiting volumes, or else that of the last heavy one, by `Direction`.
    pub busy_usage: [Usage; 2],
    /// Whether a waiting volume may be able to proceed, by `Direction`.
    is_schedule_due: [bool; 2],
    /// The last two volumes with a light request on this shard, and its time, newest first. A burst starts
    /// with light requests, which must not hide those of another volume.
    light_requests: [Option<(VolumeId, Timestamp)>; 2],
}

impl Credits {
    pub fn new(config: &ReplicationConfig) -> Self {
        Self {
            min_window_bytes: config.min_window_bytes,
            max_unawaited_bytes: config.buffer_bytes / 2,
            unawaited_bytes: 0,
            windows: FxHashMap::default(),
            egress: EgressWindow::new(config),
            busy_link_count: 0,
            links: FxHashMap::default(),
            paused_resources: Vec::new(),
            waiting_volumes: Default::default(),
            busy_usage: Default::default(),
            is_schedule_due: [false; 2],
            light_requests: [None; 2],
        }
    }

    pub fn get_window(&mut self, resource: Resource) -> &mut Window {
        if let Resource::Link(key, disk) = resource
            && !self.windows.contains_key(&resource)
        {
            self.windows.insert(resource, Window::new(self.min_window_bytes, true));
            self.links.entry(key).or_default().disks.push(disk);
            self.divide_grant(key);
        }
        let window =
            self.windows.entry(resource).or_insert_with(|| Window::new(self.min_window_bytes, false));
        window.egress_limit_bytes = self.egress.get_link_limit(self.busy_link_count);
        window
    }

    /// Removes the idle windows of the disks that `peer` no longer has, and gives their shares to the others.
    pub fn remove_former_disks(&mut self, peer: NodeId, disks: &NodeDisks) {
        for key in Vec::from_iter(self.links.keys().copied().filter(|key| key.node == peer)) {
            self.links.entry(key).or_default().disks.retain(|&disk| {
                let resource = Resource::Link(key, disk);
                let is_kept = disk == DiskKey::DataDirectory
                    || disks.find_additional(disk).is_some()
                    || self.windows[&resource].get_stall_start().is_some();
                if !is_kept {
                    self.windows.remove(&resource);
                }
                is_kept
            });
            self.divide_grant(key);
        }
    }

    fn divide_grant(&mut self, key: LinkKey) {
        let LinkGrant { byte_count, disks } = &self.links[&key];
        for disk in disks {
            let share_bytes = (byte_count.unwrap_or(DEFAULT_GRANT_BYTES) / disks.len()).max(MIN_GRANT_BYTES);
            let window = self.windows.get_mut(&Resource::Link(key, *disk));
            window.expect("each listed disk has a window").granted_bytes = Some(share_bytes);
        }
    }

    /// Returns since when the resource has had work in flight without finishing any.
    pub fn get_stall_start(&self, resource: Resource) -> Option<Timestamp> {
        self.windows.get(&resource)?.get_stall_start()
    }

    pub fn is_recovering_from_stall(&self, now: Timestamp, resource: Resource) -> bool {
        self.windows.get(&resource).is_some_and(|window| now < window.recovery_end)
    }

    /// Returns the mean latencies of the resource's last two rounds, oldest first.
    pub fn get_round_latencies(&self, resource: Resource) -> [Duration; 2] {
        self.windows.get(&resource).map_or_else(Default::default, |window| window.round_latencies)
    }

    /// Whether writes have been late after `start` on a large share of the disks outside the node of `resource`. They
    /// must include one of `member_resources`, or span `MIN_LATE_NODE_COUNT` nodes.
    pub fn are_other_disks_late(
        &self,
        resource: Resource,
        mut member_resources: impl Iterator<Item = Resource>,
        start: Timestamp,
    ) -> bool {
        let others = (self.windows.iter()).filter(|(other, _)| {
            other.get_peer() != resource.get_peer() && !matches!(other, Resource::LocalReads(_))
        });
        let results = others.filter_map(|(other, window)| Some((*other, window.was_late_since(start)?)));
        let late_disks: FxHashSet<_> =
            results.clone().filter_map(|(other, is_late)| is_late.then_some(other)).collect();
        let late_nodes: FxHashSet<_> = late_disks.iter().map(|disk| disk.get_peer()).collect();
        late_disks.len() * LATE_DISK_DIVISOR > results.count()
            && (late_nodes.len() >= MIN_LATE_NODE_COUNT
                || member_resources.any(|other| late_disks.contains(&other)))
    }

    /// See `Window::get_standing_latency`.
    pub fn get_standing_latency(&self, now: Timestamp, resource: Resource) -> Duration {
        self.windows.get(&resource).map_or(Duration::ZERO, |window| window.get_standing_latency(now))
    }

    pub fn charge(
        &mut self,
        now: Timestamp,
        resource: Resource,
        class: Class,
        length_bytes: usize,
    ) -> Charge {
        let charge = Charge::new(now, class, length_bytes);
        if class == Class::Unawaited {
            self.unawaited_bytes += charge.cost_bytes;
        }
        if !matches!(resource, Resource::LocalWrites(_)) {
            self.egress.add_bytes(now, length_bytes);
        }
        let is_over_limit = self.unawaited_bytes > self.max_unawaited_bytes;
        let window = self.get_window(resource);
        let was_idle = window.get_stall_start().is_none();
        window.add_charge(charge, is_over_limit);
        self.busy_link_count += usize::from(was_idle && resource.get_peer().is_some());
        charge
    }

    /// Returns the credit of `charge`. `finished_at` is `None` if its request was abandoned.
    pub fn release(&mut self, resource: Resource, charge: Charge, finished_at: Option<Timestamp>) {
        if charge.class == Class::Unawaited {
            self.unawaited_bytes -= charge.cost_bytes;
        }
        let window = self.get_window(resource);
        let was_paused = window.congestion.resumes_at.is_some();
        window.remove_charge(charge, finished_at);
        let is_idle = window.get_stall_start().is_none();
        if window.congestion.resumes_at.is_some() && !was_paused {
            self.paused_resources.push(resource);
        }
        self.busy_link_count -= usize::from(is_idle && resource.get_peer().is_some());
        self.request_schedule(if matches!(resource, Resource::LocalReads(_)) {
            Direction::Read
        } else {
            Direction::Write
        });
    }

    /// Ends the pauses of congested links that are over, and releases the confirmed part of the egress window.
    pub fn advance(&mut self, now: Timestamp) {
        self.egress.advance(now);
        let paused_count = self.paused_resources.len();
        self.paused_resources.retain(|resource| {
            let Some(window) = self.windows.get_mut(resource) else { return false };
            window.congestion.resumes_at.take_if(|time| *time <= now).is_none()
        });
        if self.paused_resources.len() < paused_count {
            self.request_schedule(Direction::Write);
        }
    }

    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        let times = self
            .paused_resources
            .iter()
            .filter_map(|resource| self.windows.get(resource)?.congestion.resumes_at);
        times.chain(self.egress.get_next_deadline()).min()
    }

    pub fn record_congestion(&mut self, now: Timestamp, key: LinkKey, signal: CongestionSignal) {
        for disk in self.links.get(&key).into_iter().flat_map(|link| &link.disks) {
            let window = self.windows.get_mut(&Resource::Link(key, *disk));
            window.expect("each listed disk has a window").record_congestion(now, signal);
        }
    }

    pub fn set_grant(&mut self, key: LinkKey, byte_count: usize) {
        self.links.entry(key).or_default().byte_count = Some(byte_count);
        self.divide_grant(key);
        self.request_schedule(Direction::Write);
    }

    /// Returns what a volume may send in one turn. It always finishes a write that it has begun.
    pub fn get_quantum_bytes(&self) -> u64 {
        QUANTUM_BYTES.min(self.egress.get_turn_limit()) as u64
    }

    pub fn request_schedule(&mut self, direction: Direction) {
        self.is_schedule_due[direction as usize] = true;
    }

    pub fn is_schedule_due(&self) -> bool {
        self.is_schedule_due.contains(&true)
    }

    pub fn has_waiting_volumes(&self, direction: Direction) -> bool {
        !self.waiting_volumes[direction as usize].is_empty()
    }

    pub fn add_waiting_volume(&mut self, direction: Direction, volume: VolumeId) {
        self.waiting_volumes[direction as usize].push(volume);
    }

    /// Returns whether the egress window has room again. If so, all waiting volumes are due. If not, none is.
    pub fn reopen_egress(&mut self) -> bool {
        self.egress.waiting_count = self.waiting_volumes.iter().map(Vec::len).sum();
        let has_room = self.egress.has_room();
        (self.egress.has_waiters, self.is_schedule_due) = (!has_room, [has_room; 2]);
        has_room
    }

    /// Returns the waiting volumes of each direction in which any may be able to proceed.
    pub fn take_due_volumes(&mut self) -> Vec<(VolumeId, Direction)> {
        let is_due = std::mem::take(&mut self.is_schedule_due);
        let mut volumes = Vec::new();
        for direction in
            [Direction::Read, Direction::Write].into_iter().filter(|direction| is_due[*direction as usize])
        {
            volumes.extend(self.waiting_volumes[direction as usize].drain(..).map(|id| (id, direction)));
        }
        volumes
    }

    /// Records a request to this shard's disk. Returns whether it is a heavy one beside another volume's light ones.
    pub fn record_request(&mut self, now: Timestamp, volume: VolumeId, class: Class) -> bool {
        if class == Class::Light {
            let previous = self.light_requests[0].replace((volume, now));
            self.light_requests[1] =
                previous.filter(|(other, _)| *other != volume).or(self.light_requests[1]);
            return false;
        }
        let mut light_requests = self.light_requests.into_iter().flatten();
        light_requests.any(|(other, time)| other != volume && now < time + CONTENTION_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use voldrain_types::{DiskId, RunId};

    use super::*;
    use crate::LinkClass;

    #[test]
    fn late_disk_counts_as_load_only_for_members_on_other_nodes() {
        let mut credits = Credits::new(&ReplicationConfig::new(RunId(1), 0, 1));
        let build_resource = |node, disk| {
            Resource::Link(LinkKey { node: NodeId(node), shard: 0, class: LinkClass::Live }, disk)
        };
        let late_disk = build_resource(1, DiskKey::Additional(DiskId(Default::default())));
        let charge = credits.charge(Timestamp::ZERO, late_disk, Class::Light, 1);
        credits.release(late_disk, charge, Some(Timestamp::ZERO + Duration::from_secs(2)));
        let is_load = |node| {
            credits.are_other_disks_late(
                build_resource(node, DiskKey::DataDirectory),
                [late_disk].into_iter(),
                Timestamp::ZERO,
            )
        };
        assert_eq!([1, 2].map(is_load), [false, true]);
    }

    #[test]
    fn removed_disk_returns_its_share_of_the_grant_once_it_is_idle() {
        let mut credits = Credits::new(&ReplicationConfig::new(RunId(1), 0, 1));
        let key = LinkKey { node: NodeId(1), shard: 0, class: LinkClass::Live };
        let [remaining, removed] = [DiskKey::DataDirectory, DiskKey::Additional(DiskId(Default::default()))]
            .map(|disk| Resource::Link(key, disk));
        let charge = credits.charge(Timestamp::ZERO, removed, Class::Light, 1);
        credits.remove_former_disks(key.node, &NodeDisks::default());
        assert_eq!(credits.get_window(remaining).granted_bytes, Some(DEFAULT_GRANT_BYTES / 2));
        credits.release(removed, charge, None);
        credits.remove_former_disks(key.node, &NodeDisks::default());
        assert_eq!(credits.get_window(remaining).granted_bytes, Some(DEFAULT_GRANT_BYTES));
    }
}
