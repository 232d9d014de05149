//! Many volumes on disks that are slower than their load. No volume may starve, or lose a member unless the
//! disks of its other members are fast.

use std::collections::HashMap;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::*;

const MAX_PAUSE: Duration = Duration::from_secs(5);

/// A node whose disk writes in the order of submission.
struct Node {
    replicator: Replicator<Store>,
    bytes_per_second: f64,
    /// Added to each request, without occupying the disk.
    latency: Duration,
    busy_until: Timestamp,
    requests: VecDeque<(Timestamp, voldrain_disk_io::Request)>,
}

struct LoadedVolume {
    record: VolumeRecord,
    /// The node and the epoch of its optimized path.
    path: Option<(usize, Epoch)>,
    /// The writes that the host has yet to submit, or to submit again.
    unsent_writes: Vec<HostOperation>,
    write_count: usize,
    /// When a write last completed, or the volume got one while it had none.
    progress_at: Timestamp,
}

struct Fleet {
    nodes: Vec<Node>,
    volumes: Vec<LoadedVolume>,
    /// The volume and the operation of each submitted write, by tag.
    writes: HashMap<u64, (usize, HostOperation)>,
    next_tag: u64,
    /// The first volumes always have at least 128 writes.
    deep_volume_count: usize,
    data: Bytes,
    random: SmallRng,
    now: Timestamp,
    max_pause: Duration,
    failures: Vec<FailureReason>,
}

impl Fleet {
    fn start(node_count: u32, volume_count: u64) -> Self {
        Self::start_with_placement(node_count, volume_count, |_, nodes, random| nodes.shuffle(random))
    }

    /// `order_nodes` gets a volume's ID and all nodes. The first three become its members, and the first its target.
    fn start_with_placement(
        node_count: u32,
        volume_count: u64,
        order_nodes: fn(u64, &mut [NodeId], &mut SmallRng),
    ) -> Self {
        let mut random = SmallRng::seed_from_u64(0);
        let start_node = |node| {
            let root = MemoryDisk::new(1).open_root();
            let store = Store::open_or_create(root, Disk::new(), StoreConfig::default()).unwrap();
            let replicator = start_replicator_among(node_count, node, build_config(), store);
            Node {
                replicator,
                bytes_per_second: 1e9,
                latency: Duration::ZERO,
                busy_until: Timestamp::ZERO,
                requests: VecDeque::new(),
            }
        };
        let create_volume = |id| {
            let (mut record, mut nodes) = (build_record(id), Vec::from_iter((0..node_count).map(NodeId)));
            order_nodes(id, &mut nodes, &mut random);
            record.members.iter_mut().zip(&nodes).for_each(|(member, node)| member.node = *node);
            record.target_node = nodes[0];
            let progress_at = Timestamp::ZERO;
            LoadedVolume { record, path: None, unsent_writes: Vec::new(), write_count: 0, progress_at }
        };
        let volumes = (0..volume_count).map(create_volume).collect();
        let mut fleet = Self {
            nodes: (0..node_count).map(start_node).collect(),
            volumes,
            writes: Default::default(),
            next_tag: 0,
            deep_volume_count: 0,
            data: Bytes::from(vec![1; 1 << 20]),
            random,
            now: Timestamp::ZERO,
            max_pause: Duration::ZERO,
            failures: Vec::new(),
        };
        for is_initialized in [false, true] {
            for index in 0..fleet.volumes.len() {
                if is_initialized {
                    fleet.volumes[index].record.lifecycle.initialize();
                }
                fleet.send_record(index);
            }
            (0..1000).for_each(|_| fleet.run_millisecond());
        }
        fleet.failures.clear();
        fleet
    }

    fn send_record(&mut self, index: usize) {
        let record = &self.volumes[index].record;
        let assignment = Assignment { record: record.clone().into(), should_prepare: false };
        let update = Update { assignments: vec![assignment], ..Default::default() };
        for member in &record.members {
            self.nodes[member.node.0 as usize].replicator.handle_update(self.now, &update);
        }
    }

    fn switch_over(&mut self, index: usize) {
        let record = &mut self.volumes[index].record;
        (record.epoch, record.handoff_node) = (record.epoch.next(), Some(record.target_node));
        record.target_node = record.members[1].node;
        self.send_record(index);
    }

    fn add_write(&mut self, index: usize, block_count: usize) {
        let offset_bytes = self.random.random_range(0..=256 - block_count as u64) * BLOCK_SIZE as u64;
        let volume = &mut self.volumes[index];
        if volume.write_count == 0 {
            volume.progress_at = self.now;
        }
        volume.write_count += 1;
        let data = self.data.slice(..block_count * BLOCK_SIZE);
        volume.unsent_writes.push(HostOperation::Write { offset_bytes, data });
    }

    fn run_millisecond(&mut self) {
        self.now += MILLISECOND;
        for (index, volume) in self.volumes.iter_mut().enumerate() {
            if volume.write_count > 0 {
                self.max_pause = self.max_pause.max(self.now - volume.progress_at);
            }
            let Some((node, epoch)) = volume.path else { continue };
            for operation in volume.unsent_writes.drain(..) {
                self.next_tag += 1;
                self.writes.insert(self.next_tag, (index, operation.clone()));
                let request = build_host_request(self.now, epoch.0, index as u64, operation);
                let request = HostRequest { tag: self.next_tag, ..request };
                self.nodes[node].replicator.handle_host_request(self.now, request);
            }
        }
        (0..self.nodes.len()).for_each(|index| self.run_node(index));
    }

    fn run_node(&mut self, index: usize) {
        let (now, node) = (self.now, &mut self.nodes[index]);
        node.replicator.get_store_mut().set_time(now);
        while let Some((_, request)) = node.requests.pop_front_if(|(time, _)| *time <= now) {
            node.replicator.get_store_mut().handle_completion(request.execute());
        }
        node.replicator.process(now);
        while let Some(request) = node.replicator.get_store_mut().poll_request() {
            use voldrain_disk_io::Operation::{Write, WriteDurably};
            let size_bytes = match &request.operation {
                Write { data, .. } | WriteDurably { data, .. } => data.iter().map(|part| part.len()).sum(),
                _ => 0,
            };
            node.busy_until =
                node.busy_until.max(now) + Duration::from_secs_f64(size_bytes as f64 / node.bytes_per_second);
            node.requests.push_back((node.busy_until + node.latency, request));
        }
        while let Some(output) = self.nodes[index].replicator.poll_output() {
            self.handle_output(index, output);
        }
    }

    fn handle_output(&mut self, index: usize, output: Output) {
        let now = self.now;
        match output {
            Output::Connect(key) => self.nodes[index].replicator.handle_link_up(now, key),
            Output::SendRequest(key, request) => {
                let replicator = &mut self.nodes[key.node.0 as usize].replicator;
                replicator.handle_request(now, ConnectionId(index as u64), request);
            }
            Output::SendReply(connection, reply) => {
                let key = LinkKey { node: NodeId(index as u32), shard: 0, class: LinkClass::Live };
                self.nodes[connection.0 as usize].replicator.handle_reply(now, key, reply);
            }
            Output::PathState { volume, state } => {
                let path = &mut self.volumes[volume.0 as usize].path;
                match state {
                    PathState::Optimized { epoch } => *path = Some((index, epoch)),
                    _ => _ = path.take_if(|(node, _)| *node == index),
                }
            }
            Output::HostResponse(response) => {
                let (index, operation) = self.writes.remove(&response.tag).unwrap();
                let volume = &mut self.volumes[index];
                match response.result {
                    Ok(_) => (volume.write_count, volume.progress_at) = (volume.write_count - 1, now),
                    Err(_) => volume.unsent_writes.push(operation),
                }
            }
            Output::TargetStatus(status) => {
                self.failures.extend(status.members.iter().filter_map(|member| match member.health {
                    MemberHealth::Failed(reason) => Some(reason),
                    _ => None,
                }))
            }
            _ => {}
        }
    }

    fn set_disk_bandwidth(&mut self, bytes_per_second: f64) {
        self.nodes.iter_mut().for_each(|node| node.bytes_per_second = bytes_per_second);
    }

    /// Adds `write_count` writes of 4 to 256 KiB in each millisecond of `duration`, unevenly over the volumes.
    fn run_load(&mut self, write_count: usize, duration: Duration) {
        for _ in 0..duration.as_millis() {
            for index in 0..self.deep_volume_count {
                (self.volumes[index].write_count..128).for_each(|_| self.add_write(index, 1));
            }
            for _ in 0..write_count {
                let index = (self.random.random::<f64>().powi(3) * self.volumes.len() as f64) as usize;
                let block_count = match self.random.random_range(0..100) {
                    0..2 => 64,
                    2..10 => 16,
                    10..40 => 4,
                    _ => 1,
                };
                self.add_write(index, block_count);
            }
            self.run_millisecond();
        }
    }

    /// Slows all disks down under the load, and drains node 0 once the backlog has outlasted the request timeout.
    fn check_drain_on_slow_disks(&mut self, write_count: usize, bytes_per_second: f64) {
        self.run_load(write_count, Duration::from_secs(1));
        self.set_disk_bandwidth(bytes_per_second);
        self.run_load(write_count, Duration::from_secs(11));
        for index in 0..self.volumes.len() {
            if self.volumes[index].record.target_node == NodeId(0) {
                self.switch_over(index);
                self.run_load(write_count, 30 * MILLISECOND);
            }
        }
        self.run_load(write_count, Duration::from_secs(8));
        assert!(self.max_pause < MAX_PAUSE, "a volume paused for {:?}", self.max_pause);
        assert_eq!(self.failures, [], "working members were reported as failed");
    }
}

/// Each disk would need about 45 MB/s.
#[test]
fn drain_pauses_no_volume_for_5_s_on_disks_with_a_quarter_of_the_bandwidth() {
    Fleet::start(8, 480).check_drain_on_slow_disks(3, 12e6);
}

/// Each volume has windows of its own, so only the stores decide whose turn it is.
#[test]
fn many_busy_links_to_slow_disks_starve_no_deep_volume_and_fail_no_member() {
    let mut fleet = Fleet::start(20, 300);
    fleet.deep_volume_count = 10;
    fleet.check_drain_on_slow_disks(4, 6e6);
}

#[test]
fn deep_writer_that_starts_on_overloaded_disks_does_not_starve() {
    let mut fleet = Fleet::start(16, 600);
    fleet.set_disk_bandwidth(6e6);
    fleet.run_load(3, Duration::from_secs(6));
    for index in 594..600 {
        (0..128).for_each(|_| fleet.add_write(index, 1));
    }
    fleet.run_load(3, Duration::from_secs(17));
    assert!(fleet.max_pause < MAX_PAUSE, "a volume paused for {:?}", fleet.max_pause);
}

/// Each volume has its target on node 0, a member on node 1, and one on node 2 or 3.
#[test]
fn slow_member_fails_although_a_disk_of_other_volumes_is_slow_too() {
    let mut fleet = Fleet::start_with_placement(4, 2, |id, nodes, _| nodes.swap(2, 2 + id as usize));
    // A gradual increase keeps replies arriving, so that the verdict cannot be `Stalled`.
    for step in 0..100 {
        fleet.nodes[2..].iter_mut().for_each(|node| node.latency = step.min(70) * 10 * MILLISECOND);
        (0..2).for_each(|index| fleet.add_write(index, 1));
        fleet.run_load(0, 200 * MILLISECOND);
    }
    assert!(fleet.failures.contains(&FailureReason::Slow), "no member failed as slow: {:?}", fleet.failures);
}

/// See docs/known-issues.md.
#[test]
#[should_panic(expected = "a volume paused for")]
fn drain_pauses_no_volume_for_5_s_on_disks_with_a_tenth_of_the_bandwidth() {
    Fleet::start(4, 300).check_drain_on_slow_disks(1, 3e6);
}
