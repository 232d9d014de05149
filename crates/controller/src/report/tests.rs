//! The recorder on a store in memory, with a new leader at chosen points.

use std::time::Duration;

use uuid::Uuid;
use voldrain_api::{self as api, LongWait, ReportQuery, RolloutReport, RolloutState, WaitCause};
use voldrain_reconciler::*;
use voldrain_types::*;

use super::recorder::{MAX_FINAL_REPORT_COUNT, Recorder};
use super::storage::StoredReport;
use super::table::{Durability, SHARD_COUNT};
use crate::store::{Records, Write, count_value_bytes};

struct Fixture {
    now_ms: u64,
    recorder: Recorder,
    records: std::collections::BTreeMap<RecordKey, Record>,
    store: Records,
    max_commit_bytes: usize,
}

fn build_volume(id: u64) -> Record {
    let build_member = |node| Member {
        disk: Default::default(),
        replica: ReplicaId(id * 3 + u64::from(node)),
        node: NodeId(node),
        role: Role::InSync,
        kind: MemberKind::Full,
    };
    Record::Volume(StoredVolume::new(VolumeRecord {
        id: VolumeId(id),
        name: format!("volume-{id}"),
        uuid: Uuid::nil(),
        size_bytes: 4096,
        logical_block_size: 4096,
        replica_count: 3,
        min_copies: 2,
        epoch: Epoch(1),
        target_node: NodeId(1),
        target_run: RunId(1),
        handoff_node: None,
        membership_version: MembershipVersion(1),
        members: (1..=3).map(build_member).collect(),
        attachments: Vec::new(),
        is_shared: false,
        rate_limits: RateLimits::default(),
        protection: None,
        lifecycle: Lifecycle::Active,
        deferrable_replica: None,
        fill: None,
        snapshot_use: Default::default(),
        allows_demotion: false,
        lagging_nodes: Vec::new(),
        is_size_withheld: false,
        is_size_withheld_by_standbys: false,
        history_epoch: Epoch(0),
        min_position: Default::default(),
        revision: StoreRevision(1),
    }))
}

/// Decodes an empty record with the state `running`, so that a new field needs no change here.
fn build_rollout(id: u64, state: RolloutState, step: RolloutStep) -> Record {
    let Ok(Record::Rollout(empty)) = Record::decode(&[2, 0x2a, 4, 0x0a, 2, 0x18, 1]) else {
        panic!("expected a rollout")
    };
    let entries = vec![RolloutEntry::new(NodeId(1), 1, step)];
    Record::Rollout(RolloutRecord { id, label: format!("label-{id}"), state, entries, ..empty })
}

impl Fixture {
    fn new(volume_count: u64) -> Self {
        let recorder = Recorder::load(0, Default::default(), &[]);
        let mut fixture = Self {
            now_ms: 1_000_000,
            recorder,
            records: Default::default(),
            store: Records::new(),
            max_commit_bytes: 0,
        };
        let build_node = |id| {
            Record::Node(
                NodeRecord { id: NodeId(id), name: format!("node-{id}"), ..Default::default() }.into(),
            )
        };
        fixture.commit((1..=3).map(build_node).chain((0..volume_count).map(build_volume)).collect());
        fixture
    }

    fn apply_writes(&mut self, writes: Vec<Write>) {
        let size_bytes = count_value_bytes(&writes);
        self.max_commit_bytes = self.max_commit_bytes.max(size_bytes);
        for Write { key, value } in writes {
            match value {
                Some(value) => self.store.insert(key, value),
                None => self.store.remove(&key),
            };
        }
    }

    fn commit(&mut self, puts: Vec<Record>) {
        self.records.extend(puts.iter().map(|record| (record.get_key(), record.clone())));
        self.recorder.observe_transaction(self.now_ms, &Transaction { puts, ..Default::default() });
        let writes = self.recorder.take_writes(self.now_ms, Durability::Immediate);
        self.apply_writes(writes);
    }

    fn update_volumes(&mut self, ids: impl Iterator<Item = u64>, update: impl Fn(&mut VolumeRecord)) {
        let mut puts = Vec::from_iter(ids.map(|id| self.records[&RecordKey::Volume(VolumeId(id))].clone()));
        for put in &mut puts {
            let Record::Volume(volume) = put else { unreachable!() };
            update(std::sync::Arc::make_mut(&mut volume.record));
        }
        self.commit(puts);
    }

    fn move_targets(&mut self, ids: impl Iterator<Item = u64>, is_planned: bool) {
        self.update_volumes(ids, |record| {
            record.handoff_node = is_planned.then_some(record.target_node);
            (record.epoch, record.target_node) = (record.epoch.next(), NodeId(record.target_node.0 % 3 + 1));
        });
    }

    fn report_pause(&mut self, id: u64, epoch: u64, duration_ms: u64) {
        let (volume, epoch, duration) = (VolumeId(id), Epoch(epoch), Duration::from_millis(duration_ms));
        let pause = Pause { volume, volume_name: String::new(), epoch, kind: PauseKind::Inherited, duration };
        self.recorder.observe_pauses(&[pause]);
    }

    fn advance_time(&mut self, duration_ms: u64) {
        self.now_ms += duration_ms;
        while let writes = self.recorder.take_writes(self.now_ms, Durability::Periodic)
            && !writes.is_empty()
        {
            self.apply_writes(writes);
        }
    }

    fn replace_leader(&mut self) {
        let reports = StoredReport::extract_all(&mut self.store.clone());
        self.recorder = Recorder::load(self.now_ms, reports, &Vec::from_iter(self.records.values().cloned()));
    }

    fn find_report(&self, id: u64) -> Option<RolloutReport> {
        let rollout: api::Rollout = serde_json::from_value(serde_json::json!({
            "label": "", "state": "running", "wave_size": 1, "wave": 1, "nodes": [], "blockers": [], "started_at_ms": 0,
        }))
        .unwrap();
        let source = self.recorder.find_report(&format!("label-{id}"), 0)?;
        Some(source.build_report(self.now_ms, rollout, &ReportQuery::default()).unwrap())
    }
}

/// Moves all volumes, 300 in a transaction, and takes one replica from each for 100 ms.
fn run_rollout(volume_count: u64, is_leader_replaced: impl Fn(u64) -> bool) -> (Fixture, RolloutReport) {
    let mut fixture = Fixture::new(volume_count);
    fixture.commit(vec![build_rollout(1, RolloutState::Running, RolloutStep::Draining)]);
    for (batch_index, first_id) in (0..).zip((0..volume_count).step_by(300)) {
        let ids = first_id..volume_count.min(first_id + 300);
        fixture.move_targets(ids.clone(), true);
        fixture.update_volumes(ids.clone(), |record| record.members[0].role = Role::Stale);
        if is_leader_replaced(batch_index) {
            fixture.replace_leader();
        }
        ids.clone().for_each(|id| fixture.report_pause(id, 2, 1 + id % 7));
        fixture.now_ms += 100;
        fixture.update_volumes(ids, |record| record.members[0].role = Role::InSync);
    }
    fixture.commit(vec![build_rollout(1, RolloutState::Completed, RolloutStep::Done)]);
    fixture.advance_time(10_000);
    let report = fixture.find_report(1).unwrap();
    (fixture, report)
}

#[test]
fn report_of_45000_volumes_is_complete_and_the_same_under_any_leaders() {
    let (fixture, report) = run_rollout(45_000, |_| false);
    assert!(report.is_final);
    assert_eq!(
        (report.volumes.len(), report.totals.switchover_count, report.move_pauses.count),
        (45_000, 45_000, 45_000)
    );
    for volume in &report.volumes {
        let pause_us = 1000 * (1 + volume.name["volume-".len()..].parse::<u64>().unwrap() % 7);
        assert_eq!((volume.longest_wait_us, volume.moves[0].pause_us), (Some(pause_us), Some(pause_us)));
        assert_eq!(
            (volume.reduced_redundancy_ms, volume.min_in_sync_count, volume.is_still_reduced),
            (100, 2, false)
        );
    }
    assert!(fixture.max_commit_bytes < 192 << 10, "{}", fixture.max_commit_bytes);
    assert_eq!(fixture.store.len() as u64, SHARD_COUNT + 1);
    assert!(fixture.store.values().map(|value| value.len()).sum::<usize>() < 45_000 * 130);

    let (mut fixture, other_report) = run_rollout(45_000, |batch_index| batch_index % 29 == 0);
    assert!(other_report == report);
    fixture.replace_leader();
    assert!(fixture.find_report(1).unwrap() == report);
}

#[test]
fn nothing_is_counted_between_two_windows() {
    let mut fixture = Fixture::new(2);
    fixture.commit(vec![build_rollout(1, RolloutState::Running, RolloutStep::Draining)]);
    fixture.update_volumes(0..1, |record| record.members[0].role = Role::Stale);
    fixture.advance_time(1000);
    fixture.commit(vec![build_rollout(1, RolloutState::Paused, RolloutStep::Pending)]);
    fixture.advance_time(86_400_000);
    fixture.move_targets(0..2, true);
    fixture.replace_leader();
    fixture.commit(vec![build_rollout(1, RolloutState::Running, RolloutStep::Draining)]);
    fixture.advance_time(500);
    fixture.commit(vec![build_rollout(1, RolloutState::Aborted, RolloutStep::Draining)]);
    fixture.advance_time(10_000);
    let report = fixture.find_report(1).unwrap();
    let totals = &report.totals;
    assert_eq!((report.periods.len(), totals.working_time_ms, totals.switchover_count), (2, 1500, 0));
    assert_eq!(
        (totals.longest_reduced_redundancy_ms, totals.still_reduced_volume_count, totals.volume_count),
        (1500, 1, 2)
    );
    let phases = report.nodes[0].phases.iter().map(|change| change.phase.as_str());
    assert_eq!(Vec::from_iter(phases), ["draining", "pending", "draining"]);
}

#[test]
fn outage_of_two_failovers_is_the_pause_of_the_one_that_served() {
    let mut fixture = Fixture::new(1);
    fixture.commit(vec![build_rollout(1, RolloutState::Running, RolloutStep::Draining)]);
    fixture.move_targets(0..1, false);
    fixture.advance_time(2000);
    fixture.move_targets(0..1, false);
    fixture.report_pause(0, 3, 2305);
    let volume = &fixture.find_report(1).unwrap().volumes[0];
    assert_eq!((volume.failover_count, volume.longest_wait_us), (2, Some(2_305_000)));
    assert_eq!(volume.longest_wait_detail.as_deref(), Some("the move from node-2 to node-3"));
}

fn build_activity(id: u64, window_wait_ms: u64, latest_wait_ms: u64) -> TargetActivity {
    TargetActivity {
        volume_name: format!("volume-{id}"),
        reads: LatencySummary { longest: Duration::from_millis(window_wait_ms), ..Default::default() },
        latest_wait: Duration::from_millis(latest_wait_ms),
        ..Default::default()
    }
}

fn build_long_wait(ended_at_ms: u64, duration_us: u64, cause: WaitCause) -> LongWait {
    LongWait {
        volume: "volume-0".into(),
        target_node: "node-1".into(),
        ended_at_ms,
        duration_us,
        is_read: true,
        request_count: 1,
        cause,
        node: "node-2".into(),
        message: "the disk of node-2".into(),
    }
}

impl Fixture {
    fn report_activity(&mut self, activity: TargetActivity) {
        self.recorder.observe_activity(self.now_ms, [("node-1", &activity)].into_iter());
    }

    fn get_longest_wait_us(&self) -> Option<u64> {
        self.find_report(1).unwrap().volumes[0].longest_wait_us
    }
}

#[test]
fn wait_counts_only_inside_a_period_and_gets_its_cause() {
    let mut fixture = Fixture::new(2);
    fixture.commit(vec![build_rollout(1, RolloutState::Running, RolloutStep::Draining)]);
    let started_at_ms = fixture.now_ms;
    fixture.advance_time(1000);
    fixture.report_activity(build_activity(0, 9000, 9000));
    fixture.recorder.observe_long_waits(&[build_long_wait(started_at_ms - 1, 9_000_000, WaitCause::Link)]);
    fixture.advance_time(2000);
    fixture.report_activity(build_activity(0, 9000, 20));
    assert_eq!(fixture.get_longest_wait_us(), Some(20_000));

    fixture.advance_time(20_000);
    fixture.report_activity(build_activity(0, 200, 1));
    fixture.report_activity(TargetActivity { is_rate_limited: true, ..build_activity(1, 5000, 5000) });
    fixture.recorder.observe_long_waits(&[build_long_wait(fixture.now_ms - 5000, 199_900, WaitCause::Disk)]);
    fixture.advance_time(1000);
    fixture.replace_leader();
    let [slow, limited] = &fixture.find_report(1).unwrap().volumes[..] else {
        panic!("expected two volumes")
    };
    assert_eq!((slow.longest_wait_us, slow.longest_wait_cause.as_deref()), (Some(200_000), Some("disk")));
    assert_eq!((limited.longest_wait_us, limited.is_rate_limited), (None, true));
}

#[test]
fn requests_that_a_replaced_target_still_held_are_not_counted() {
    let mut fixture = Fixture::new(1);
    fixture.commit(vec![build_rollout(1, RolloutState::Running, RolloutStep::Draining)]);
    fixture.advance_time(20_000);
    fixture.move_targets(0..1, false);
    fixture.report_pause(0, 2, 305);
    fixture.advance_time(60_000);
    fixture.report_activity(build_activity(0, 60_300, 60_300));
    fixture.recorder.observe_long_waits(&[build_long_wait(fixture.now_ms, 60_300_000, WaitCause::Process)]);
    assert_eq!(fixture.get_longest_wait_us(), Some(305_000));
}

#[test]
fn oldest_and_unreadable_reports_leave_the_store() {
    let mut fixture = Fixture::new(3);
    let last_id = MAX_FINAL_REPORT_COUNT as u64 + 1;
    for id in 1..=last_id {
        fixture.commit(vec![build_rollout(id, RolloutState::Running, RolloutStep::Draining)]);
        fixture.commit(vec![build_rollout(id, RolloutState::Completed, RolloutStep::Done)]);
        fixture.advance_time(10_000);
    }
    fixture.store.insert("report/0000000002/header".into(), "unreadable".into());
    fixture.replace_leader();
    fixture.advance_time(1000);
    assert!((1..=last_id).all(|id| fixture.find_report(id).is_some() == (id > 2)));
    assert!(StoredReport::extract_all(&mut fixture.store).into_keys().eq(3..=last_id));
}

#[test]
fn fuzzed_report_is_shown_or_started_again() {
    let mut fixture = Fixture::new(2);
    fixture.commit(vec![build_rollout(1, RolloutState::Running, RolloutStep::Draining)]);
    fixture.move_targets(0..2, true);
    fixture.report_pause(0, 2, 5);
    fixture.report_activity(build_activity(1, 200, 200));
    fixture.advance_time(60_000);
    let (intact, now_ms) = (fixture.store.clone(), fixture.now_ms);
    assert!(intact.len() >= 2, "the report has no slot");
    for (key, value) in &intact {
        voldrain_fuzz::fuzz_parser(2000, vec![value.to_vec()], voldrain_fuzz::mutate_message, |input| {
            (fixture.store, fixture.now_ms) = (intact.clone(), now_ms);
            fixture.store.insert(key.clone(), input.to_vec().into());
            let stored = &StoredReport::extract_all(&mut fixture.store.clone())[&1];
            let is_readable = stored.decode_header().is_ok() && stored.decode_tables().is_ok();
            fixture.replace_leader();
            fixture.advance_time(60_000);
            (fixture.find_report(1).is_some() && is_readable).then(|| input.to_vec())
        });
    }
}
