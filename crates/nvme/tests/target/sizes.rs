//! No node reports a size that another may have exceeded.

use std::time::Duration;

use voldrain_nvme::codec::*;
use voldrain_nvme::server::{ConnectionKey, Output};
use voldrain_types::control::{HEARTBEAT_INTERVAL, MAX_SIZE_WITHHOLDING_DURATION, SIZE_LEASE_DURATION};
use voldrain_types::*;

use crate::fixture::*;

const IDENTIFY_NAMESPACE: Operation = Operation::Identify { kind: identify_kind::NAMESPACE, nsid: NSID };

impl Fixture {
    fn send_identify(&mut self, admin: ConnectionKey) {
        self.send_command(admin, IDENTIFY_NAMESPACE, DataTransfer::Transport(4096), &[]);
    }

    /// Returns `None` if the node withholds the size, with a status on which Linux keeps the path.
    #[track_caller]
    fn receive_size(&mut self, admin: ConnectionKey) -> Option<u64> {
        match self.receive_pdu(admin) {
            Some(Pdu::ControllerData { data, .. }) => {
                assert_eq!(self.receive_completion(admin).status, Status::SUCCESS);
                Some(IdentifyNamespace::decode(&data).unwrap().size_blocks * 4096)
            }
            Some(Pdu::Response(completion)) if completion.status == Status::INVALID_NAMESPACE => None,
            other => panic!("expected the answer to Identify, received {other:?}"),
        }
    }

    #[track_caller]
    fn fetch_size(&mut self, admin: ConnectionKey) -> Option<u64> {
        self.send_identify(admin);
        self.receive_size(admin)
    }

    /// The step that every node confirms before a volume grows.
    fn withhold_former_size(&mut self) {
        let record = create_record(VOLUME, HOST, NSID);
        self.apply_update(assign_record(VolumeRecord { is_size_withheld: true, ..record }));
    }

    fn grow_volume(&mut self, is_size_withheld: bool) {
        let record = create_record(VOLUME, HOST, NSID);
        self.apply_update(assign_record(VolumeRecord {
            size_bytes: 2 * VOLUME_BYTES,
            is_size_withheld,
            ..record
        }));
    }

    fn lose_lease(&mut self) {
        self.target.renew_lease(self.now, Some(self.now));
        self.advance_time(SIZE_LEASE_DURATION);
    }

    fn send_heartbeats(&mut self, count: u32) {
        for _ in 0..count {
            self.target.renew_lease(self.now, Some(self.now));
            self.advance_time(HEARTBEAT_INTERVAL);
        }
    }
}

#[test]
fn standby_without_a_lease_withholds_the_size_until_heartbeats_are_continuous() {
    let mut fixture = Fixture::new();
    fixture.lose_lease();
    let admin = fixture.connect_host().admin;
    assert_eq!(fixture.fetch_size(admin), None);
    fixture.send_event_request(admin);
    // A thawed process reads these from its socket, before the update that follows them.
    (0..10).for_each(|_| fixture.target.renew_lease(fixture.now, None));
    assert_eq!(fixture.fetch_size(admin), None);
    fixture.send_heartbeats(4);
    assert_eq!(fixture.receive_notice(admin), Notice::NamespacesChanged);
    assert_eq!(fixture.fetch_size(admin), Some(VOLUME_BYTES));
}

/// Returns the size that a standby reports after a pause, and after the heartbeats that have waited in its socket.
fn fetch_size_after_pause(is_time_echoed: bool) -> Option<u64> {
    let mut fixture = Fixture::new();
    fixture.send_heartbeats(1);
    let lease_start = is_time_echoed.then_some(fixture.now);
    fixture.advance_time(MAX_SIZE_WITHHOLDING_DURATION);
    let admin = fixture.connect_host().admin;
    (0..10).for_each(|_| fixture.target.renew_lease(fixture.now, lease_start));
    fixture.advance_time(SIZE_LEASE_DURATION / 2);
    fixture.fetch_size(admin)
}

#[test]
fn heartbeats_that_have_waited_renew_no_lease() {
    assert_eq!(fetch_size_after_pause(true), None);
}

#[test]
fn heartbeats_that_have_waited_renew_no_lease_during_a_waiver() {
    assert_eq!(fetch_size_after_pause(false), None, "the size may be outdated");
}

impl Fixture {
    fn send_waivers(&mut self, count: u32) {
        for _ in 0..count {
            self.target.renew_lease(self.now, None);
            self.advance_time(HEARTBEAT_INTERVAL);
        }
    }
}

#[test]
fn continuous_heartbeats_renew_the_lease_during_a_waiver() {
    let mut fixture = Fixture::new();
    fixture.lose_lease();
    let admin = fixture.connect_host().admin;
    assert_eq!(fixture.fetch_size(admin), None);
    fixture.send_event_request(admin);
    fixture.send_waivers(4);
    assert_eq!(fixture.receive_notice(admin), Notice::NamespacesChanged);
    for _ in 0..16 {
        assert_eq!(fixture.fetch_size(admin), Some(VOLUME_BYTES));
        fixture.send_waivers(1);
    }
}

/// Asserts that `standby` reports no smaller size than another node, whose leader has waited for `standby` in vain.
fn assert_size_after_missed_growth(mut standby: Fixture) {
    let mut other = Fixture::new();
    other.grow_volume(true);
    other.send_heartbeats(MAX_SIZE_WITHHOLDING_DURATION.div_duration_f64(HEARTBEAT_INTERVAL) as u32);
    other.grow_volume(false);
    let (admin, standby_admin) = (other.connect_host().admin, standby.connect_host().admin);
    assert_eq!(other.fetch_size(admin), Some(2 * VOLUME_BYTES));
    assert_ne!(standby.fetch_size(standby_admin), Some(VOLUME_BYTES), "the size is outdated");
}

#[test]
fn standby_whose_clock_ran_in_a_pause_reports_no_former_size() {
    let mut standby = Fixture::new();
    standby.send_heartbeats(1);
    standby.advance_time(MAX_SIZE_WITHHOLDING_DURATION);
    assert_size_after_missed_growth(standby);
}

#[test]
fn standby_whose_clock_was_stopped_in_a_pause_reports_no_former_size() {
    let mut standby = Fixture::new();
    standby.withhold_former_size();
    standby.send_heartbeats(1);
    assert_size_after_missed_growth(standby);
}

#[test]
fn standby_whose_heartbeats_lag_by_5_seconds_reports_no_former_size_during_a_waiver() {
    let mut standby = Fixture::new();
    standby.withhold_former_size();
    // All of these were sent before the growth, which is still behind them.
    standby.send_waivers(20);
    assert_size_after_missed_growth(standby);
}

#[test]
fn heartbeats_of_a_deposed_leader_neither_end_nor_renew_the_lease() {
    let mut fixture = Fixture::new();
    fixture.send_heartbeats(40);
    let admin = fixture.connect_host().admin;
    for expected_size in [Some(VOLUME_BYTES), None] {
        for _ in 0..5 {
            fixture.target.renew_lease(fixture.now, Some(Timestamp::ZERO));
            fixture.advance_time(HEARTBEAT_INTERVAL);
        }
        assert_eq!(fixture.fetch_size(admin), expected_size);
    }
}

#[test]
fn heartbeats_that_lag_by_3_seconds_keep_the_lease() {
    let mut fixture = Fixture::new();
    fixture.send_heartbeats(40);
    let admin = fixture.connect_host().admin;
    for _ in 0..16 {
        fixture.target.renew_lease(fixture.now, Some(fixture.now - Duration::from_secs(3)));
        fixture.advance_time(HEARTBEAT_INTERVAL);
        assert_eq!(fixture.fetch_size(admin), Some(VOLUME_BYTES));
    }
}

#[test]
fn target_without_a_lease_reports_the_size_only_after_a_read() {
    let (mut fixture, Queues { admin, .. }) = Fixture::new_serving();
    fixture.lose_lease();
    for (result, expected_size) in
        [(Err(HostError::Inaccessible), None), (Ok(vec![0; 4096].into()), Some(VOLUME_BYTES))]
    {
        fixture.send_identify(admin);
        assert_eq!(fixture.receive_pdu(admin), None);
        assert!(matches!(fixture.answer_request(result).operation, HostOperation::Read { .. }));
        assert_eq!(fixture.receive_size(admin), expected_size);
    }
}

#[test]
fn target_without_a_lease_refuses_a_range_finally_only_after_a_read() {
    let (mut fixture, Queues { io, .. }) = Fixture::new_serving();
    fixture.lose_lease();
    for (result, expected_status) in [
        (Err(HostError::Inaccessible), Status::ANA_INACCESSIBLE),
        (Ok(vec![0; 4096].into()), Status::LBA_OUT_OF_RANGE.with_do_not_retry()),
    ] {
        fixture.send_read(io, VOLUME_BYTES / 4096, 1);
        assert_eq!(fixture.receive_pdu(io), None);
        fixture.answer_request(result);
        assert_eq!(fixture.receive_completion(io).status, expected_status);
    }
    assert_eq!(fixture.target.get_buffered_bytes(), 0);
}

#[test]
fn standby_announces_a_growth_only_when_the_controller_releases_it() {
    let mut fixture = Fixture::new();
    let admin = fixture.connect_host().admin;
    fixture.send_event_request(admin);
    fixture.grow_volume(true);
    fixture.send_heartbeats(80);
    assert_eq!((fixture.receive_pdu(admin), fixture.fetch_size(admin)), (None, None));
    fixture.grow_volume(false);
    assert_eq!(fixture.receive_notice(admin), Notice::NamespacesChanged);
    assert_eq!(fixture.fetch_size(admin), Some(2 * VOLUME_BYTES));
}

#[test]
fn target_that_misses_the_release_announces_the_growth_by_itself() {
    let (mut fixture, Queues { admin, .. }) = Fixture::new_serving();
    fixture.send_event_request(admin);
    fixture.grow_volume(true);
    fixture.advance_time(MAX_SIZE_WITHHOLDING_DURATION - Duration::from_millis(1));
    assert_eq!((fixture.receive_pdu(admin), fixture.fetch_size(admin)), (None, None));
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(fixture.receive_notice(admin), Notice::NamespacesChanged);
    fixture.send_identify(admin);
    fixture.answer_request(Ok(vec![0; 4096].into()));
    assert_eq!(fixture.receive_size(admin), Some(2 * VOLUME_BYTES));
}

#[test]
fn target_requests_two_more_scans_after_a_growth() {
    let (mut fixture, Queues { admin, .. }) = Fixture::new_serving();
    fixture.fetch_size(admin);
    fixture.fetch_ana_state(admin);
    fixture.send_event_request(admin);
    fixture.grow_volume(false);
    let scan_times = fixture.list_scan_times(admin, 40, |_| {});
    assert_eq!(scan_times, [0, 2, 16]);
}

#[test]
fn status_lists_a_grown_volume_until_the_host_has_identified_its_size() {
    let mut fixture = Fixture::new();
    let admin = fixture.connect_host().admin;
    assert_eq!(fixture.fetch_size(admin), Some(VOLUME_BYTES));
    assert_eq!(fixture.unidentified_volumes, []);
    fixture.grow_volume(false);
    fixture.send_heartbeats(4);
    assert_eq!(
        fixture.unidentified_volumes,
        [VOLUME],
        "the status reports a path that has not identified the new size"
    );
    assert_eq!(fixture.fetch_size(admin), Some(2 * VOLUME_BYTES));
    fixture.send_heartbeats(4);
    assert_eq!(fixture.unidentified_volumes, []);
}

#[test]
fn only_the_target_reports_a_size_that_standbys_withhold() {
    let mut fixture = Fixture::new();
    let admin = fixture.connect_host().admin;
    fixture.send_event_request(admin);
    fixture.apply_update(assign_record(VolumeRecord {
        size_bytes: 2 * VOLUME_BYTES,
        is_size_withheld_by_standbys: true,
        ..create_record(VOLUME, HOST, NSID)
    }));
    fixture.send_heartbeats(80);
    assert_eq!((fixture.receive_pdu(admin), fixture.fetch_size(admin)), (None, None));
    fixture.optimize(2);
    assert_eq!(fixture.receive_notice(admin), Notice::AnaChanged);
    fixture.fetch_ana_state(admin);
    fixture.send_event_request(admin);
    assert_eq!(fixture.receive_notice(admin), Notice::NamespacesChanged);
    assert_eq!(fixture.fetch_size(admin), Some(2 * VOLUME_BYTES));
}

#[test]
fn destination_is_prepared_only_once_the_host_has_identified_its_new_size() {
    let mut fixture = Fixture::new();
    let admin = fixture.connect_host().admin;
    fixture.fetch_size(admin);
    fixture.set_path_state(PathState::NonOptimized);
    fixture.grow_volume(false);
    fixture.fetch_ana_state(admin);
    assert!(!fixture.events.contains(&Output::VolumePrepared(VOLUME)));
    fixture.fetch_size(admin);
    assert!(fixture.events.contains(&Output::VolumePrepared(VOLUME)));
}
