//! A disk that hangs or is full delays no volume that does not need it. No controller drops a member here.

use voldrain_storage::StoreSet;

use super::*;

const MIB: usize = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);
const FAULTY_DISK_ID: DiskId = DiskId(uuid::Uuid::max());
const FAULTY_DISK: DiskKey = DiskKey::Additional(FAULTY_DISK_ID);
/// The only volume in the data directories.
const OTHER_DISK_VOLUME: u64 = 0;
const IDLE_VOLUME: u64 = 1;
const BUSY_VOLUMES: std::ops::Range<u64> = 2..10;

/// Two nodes with two disks each. Every target is on node 0.
struct TwoDiskCluster {
    replicators: [Replicator<StoreSet<Store>>; 2],
    faulty_disks: [MemoryDisk; 2],
    records: Vec<VolumeRecord>,
    now: Timestamp,
    /// The node whose `FAULTY_DISK` completes nothing, and its requests.
    hung_index: Option<usize>,
    hung_requests: Vec<voldrain_disk_io::Request>,
    /// The volume of each request that has succeeded.
    successes: Vec<u64>,
}

impl TwoDiskCluster {
    fn start() -> Self {
        let faulty_disks = [1, 2].map(MemoryDisk::new);
        let replicators = [0, 1].map(|node| {
            let mut replicator =
                start_replicator(node, build_config(), StoreSet::new(open_store(&MemoryDisk::new(1))));
            replicator.add_disk(Timestamp::ZERO, FAULTY_DISK_ID, open_store(&faulty_disks[node as usize]));
            replicator
        });
        let records = Vec::from_iter((0..BUSY_VOLUMES.end).map(|id| {
            let mut record = VolumeRecord { replica_count: 2, min_copies: 1, ..build_record(id) };
            record.members.truncate(2);
            if id != OTHER_DISK_VOLUME {
                record.members.iter_mut().for_each(|member| member.disk = FAULTY_DISK);
            }
            record
        }));
        let (now, hung_requests, successes) = Default::default();
        let mut cluster =
            Self { replicators, faulty_disks, records, now, hung_index: None, hung_requests, successes };
        cluster.update_records(|_| {});
        cluster.run_for(SECOND / 2);
        cluster.update_records(|record| record.lifecycle.initialize());
        cluster.run_for(2 * SECOND);
        cluster
    }

    fn update_records(&mut self, change: impl Fn(&mut VolumeRecord)) {
        self.records.iter_mut().for_each(change);
        let build_assignment =
            |record: &VolumeRecord| Assignment { record: record.clone().into(), should_prepare: false };
        let update =
            Update { assignments: self.records.iter().map(build_assignment).collect(), ..Default::default() };
        self.replicators.iter_mut().for_each(|replicator| replicator.handle_update(self.now, &update));
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now += 5 * MILLISECOND;
            (0..8).for_each(|step| self.run_replicator(step % 2));
        }
    }

    fn run_replicator(&mut self, index: usize) {
        let now = self.now;
        for (disk, store) in self.replicators[index].get_store_mut().iter_stores_mut() {
            store.set_time(now);
            if (Some(index), disk) == (self.hung_index, FAULTY_DISK) {
                self.hung_requests.extend(std::iter::from_fn(|| store.poll_request()));
            } else {
                store.run_requests();
            }
        }
        self.replicators[index].process(now);
        while let Some(output) = self.replicators[index].poll_output() {
            let key = LinkKey { node: NodeId(index as u32), shard: 0, class: LinkClass::Live };
            match output {
                Output::Connect(key) => self.replicators[index].handle_link_up(now, key),
                Output::SendRequest(_, request) => {
                    self.replicators[1 - index].handle_request(now, ConnectionId(index as u64), request)
                }
                Output::SendReply(_, reply) => self.replicators[1 - index].handle_reply(now, key, reply),
                Output::HostResponse(HostResponse { tag, result: Ok(_), .. }) => self.successes.push(tag),
                _ => {}
            }
        }
    }

    fn get_store(&mut self, index: usize, disk: DiskKey) -> &mut Store {
        self.replicators[index].get_store_mut().find_store_mut(disk).unwrap()
    }

    fn submit_request(&mut self, volume: u64, operation: HostOperation) {
        self.replicators[0].handle_host_request(self.now, build_host_request(self.now, 1, volume, operation));
    }

    /// Submits `count` requests of 1 MiB to half of the busy volumes, and one of 64 KiB to the others.
    fn submit_load(&mut self, count: usize, build_operation: fn(usize, usize) -> HostOperation) {
        for volume in BUSY_VOLUMES {
            let (count, length) = if volume % 2 == 0 { (count, MIB) } else { (1, 64 << 10) };
            (0..count).for_each(|index| self.submit_request(volume, build_operation(index * MIB, length)));
        }
    }

    fn check_request(&mut self, volume: u64, operation: HostOperation) {
        self.successes.clear();
        self.submit_request(volume, operation);
        self.run_for(SECOND / 10);
        assert!(self.successes.contains(&volume), "the request to volume {volume} waits");
    }

    /// Writes to the volumes without node 1, whose replicas then start to catch up.
    fn start_catch_ups(&mut self, volume_sizes_mib: &[(u64, usize)]) {
        let set_role = |cluster: &mut Self, role| {
            cluster.update_records(|record| {
                (record.members[1].role, record.membership_version) = (role, record.membership_version.next())
            })
        };
        set_role(self, Role::Stale);
        for (volume, size_mib) in volume_sizes_mib {
            (0..*size_mib).for_each(|index| self.check_request(*volume, build_write_at(index * MIB, MIB)));
        }
        set_role(self, Role::Syncing);
    }

    fn count_copied_mib(&mut self, volume: u64) -> u64 {
        let member = self.records[volume as usize].members[1];
        let store = self.get_store(1, member.disk);
        store.request_checkpoint();
        store.run_requests();
        store.get_replica_bytes(member.replica).unwrap() / MIB as u64
    }
}

fn build_write_at(offset: usize, length: usize) -> HostOperation {
    HostOperation::Write { offset_bytes: offset as u64, data: vec![1; length].into() }
}

fn build_read_at(offset: usize, length: usize) -> HostOperation {
    HostOperation::Read { offset_bytes: offset as u64, length_bytes: length as u32 }
}

#[test]
fn reads_that_wait_for_a_hung_disk_delay_no_read_of_another() {
    let mut cluster = TwoDiskCluster::start();
    cluster.submit_load(8, build_write_at);
    cluster.run_for(SECOND);
    let store = cluster.get_store(0, FAULTY_DISK);
    store.request_checkpoint();
    store.run_requests();
    store.evict_caches();
    cluster.hung_index = Some(0);
    cluster.submit_load(8, build_read_at);
    cluster.run_for(SECOND);
    cluster.check_request(OTHER_DISK_VOLUME, build_read_at(0, 4096));
    cluster.check_request(OTHER_DISK_VOLUME, build_read_at(0, MIB));
}

#[test]
fn writes_that_wait_for_a_hung_disk_of_either_node_delay_no_write_to_another() {
    for index in 0..2 {
        let mut cluster = TwoDiskCluster::start();
        cluster.hung_index = Some(index);
        cluster.submit_load(8, build_write_at);
        cluster.run_for(SECOND / 10);
        cluster.check_request(OTHER_DISK_VOLUME, build_write_at(0, 4096));
        cluster.check_request(OTHER_DISK_VOLUME, build_write_at(0, MIB));
    }
}

#[test]
fn writes_that_wait_for_space_on_either_node_delay_no_overwrite_or_discard() {
    for index in 0..2 {
        let mut cluster = TwoDiskCluster::start();
        cluster.check_request(IDLE_VOLUME, build_write_at(0, MIB));
        cluster.faulty_disks[index].set_full(true);
        cluster.successes.clear();
        cluster.submit_load(8, build_write_at);
        cluster.run_for(SECOND / 2);
        cluster.submit_load(0, |_, length| build_write_at(MIB, length));
        cluster.run_for(2 * SECOND);
        assert!(cluster.successes.len() < 20, "the disk was not full");
        cluster.check_request(OTHER_DISK_VOLUME, build_write_at(0, MIB));
        cluster.check_request(IDLE_VOLUME, build_write_at(0, 128 << 10));
        cluster.check_request(IDLE_VOLUME, HostOperation::Zero { offset_bytes: 0, length_bytes: 8192 });

        cluster.faulty_disks[index].set_full(false);
        cluster.run_for(2 * SECOND);
        BUSY_VOLUMES.for_each(|volume| cluster.check_request(volume, build_write_at(0, MIB)));
    }
}

#[test]
fn catch_up_on_a_disk_that_hangs_takes_bounded_memory_and_delays_no_other_disk() {
    let mut cluster = TwoDiskCluster::start();
    cluster.start_catch_ups(&[(OTHER_DISK_VOLUME, 150), (IDLE_VOLUME, 150)]);
    while cluster.get_store(1, FAULTY_DISK).get_statistics().bypassed_bytes == 0 {
        cluster.run_replicator(0);
        cluster.run_replicator(1);
        cluster.now += MILLISECOND;
    }
    cluster.hung_index = Some(1);
    cluster.run_for(20 * SECOND);
    let backlog_mib = cluster.get_store(1, FAULTY_DISK).get_statistics().backlog_bytes / MIB as u64;
    assert!((1..=16).contains(&backlog_mib), "{backlog_mib} MiB wait for the disk");
    assert_eq!(cluster.count_copied_mib(OTHER_DISK_VOLUME), 150);

    cluster.hung_index = None;
    for request in std::mem::take(&mut cluster.hung_requests) {
        cluster.get_store(1, FAULTY_DISK).handle_completion(request.execute());
    }
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.count_copied_mib(IDLE_VOLUME), 150);
}

#[test]
fn catch_up_on_a_full_disk_takes_bounded_memory_and_delays_no_other_disk() {
    let mut cluster = TwoDiskCluster::start();
    cluster.start_catch_ups(&[(OTHER_DISK_VOLUME, 100), (IDLE_VOLUME, 100)]);
    cluster.faulty_disks[1].set_full(true);
    cluster.run_for(10 * SECOND);
    assert!(cluster.get_store(1, FAULTY_DISK).get_statistics().backlog_bytes <= 16 * MIB as u64);
    assert_eq!(cluster.count_copied_mib(OTHER_DISK_VOLUME), 100);
    cluster.faulty_disks[1].set_full(false);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.count_copied_mib(IDLE_VOLUME), 100);
}
