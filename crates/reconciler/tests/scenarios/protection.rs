//! Requests for backups, and what the leader makes of the results of schedules.

use std::time::Duration;

use uuid::Uuid;
use voldrain_api::{self as api, ErrorKind};
use voldrain_reconciler::Command;
use voldrain_types::control::NodeMessage;
use voldrain_types::{BackupSummary, ProtectionStatus, RequestOutcome};

use crate::model::Model;

fn build_request(number: u128) -> Command {
    let request_id = Some(Uuid::from_u128(number));
    let request = api::BackupVolumeRequest { repository: "r".into(), request_id, ..Default::default() };
    Command::RequestBackup { volume: "volume".into(), request }
}

fn report_status(model: &mut Model, index: usize, status: ProtectionStatus) {
    let volume = *model.nodes[index].assignments.keys().next().unwrap();
    model.send_message(
        index,
        NodeMessage::ProtectionStatuses { statuses: vec![ProtectionStatus { volume, ..status }] },
    );
    model.run_for(Duration::from_secs(1));
}

fn list_requests(model: &Model) -> Vec<(u128, bool)> {
    let requests = model.get_volume().protection.unwrap().requests.into_iter();
    requests.map(|request| (request.request_id.as_u128(), request.backup.is_some())).collect()
}

#[test]
fn request_outlasts_its_leader_and_ends_only_with_its_own_outcome_from_the_target() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    model.execute(build_request(1)).unwrap();
    model.restart_controller();
    model.wait_until_healthy();
    assert_eq!(model.execute(build_request(2)).unwrap_err().kind, ErrorKind::Conflict);
    for (index, number, has_ended) in [(1, 1, false), (0, 2, false), (0, 1, true)] {
        let outcome =
            RequestOutcome { uuid: Uuid::from_u128(number), backup: Some(Default::default()), error: None };
        report_status(&mut model, index, ProtectionStatus { outcome: Some(outcome), ..Default::default() });
        model.execute(build_request(1)).unwrap();
        assert_eq!(list_requests(&model), [(1, has_ended)]);
    }
    model.restart_controller();
    model.wait_until_healthy();
    model.execute(build_request(2)).unwrap();
    assert_eq!(list_requests(&model), [(1, true), (2, false)]);
}

#[test]
fn scheduled_backups_cause_no_transaction_and_their_absence_is_overdue() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    let backup_interval = Some(api::Interval(Duration::from_secs(5)));
    let schedules = api::Schedules { backup_interval, repository: Some("r".into()), ..Default::default() };
    let request = api::SetVolumeRequest { schedules, ..Default::default() };
    model.execute(Command::SetVolume { volume: "volume".into(), request }).unwrap();
    model.run_for(Duration::from_secs(5));
    let transaction_count = model.transaction_count;
    let report_backup = |model: &mut Model| {
        let created_at_ms = model.config.unix_time_at_origin_ms + model.now.as_millis() as u64;
        let scheduled_backup = Some(BackupSummary { created_at_ms, ..Default::default() });
        report_status(model, 0, ProtectionStatus { scheduled_backup, ..Default::default() });
    };
    (0..5).for_each(|_| report_backup(&mut model));
    for (delay_s, overdue_count) in [(60, 0), (15, 1)] {
        model.run_for(Duration::from_secs(delay_s));
        assert_eq!(model.core.get_summary().overdue_volume_count, overdue_count);
    }
    assert!(model.core.get_summary().warnings.iter().any(|warning| warning.contains("volume volume")));
    report_backup(&mut model);
    assert!(!model.get_volume().protection.unwrap().overdue);
    assert_eq!(model.transaction_count, transaction_count);
}

#[test]
fn schedule_reserves_its_snapshot_space_before_its_first_snapshot() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    let snapshot_interval = Some(api::Interval(Duration::from_secs(3600)));
    let schedules = api::Schedules { snapshot_interval, ..Default::default() };
    let request = api::SetVolumeRequest { schedules, ..Default::default() };
    model.execute(Command::SetVolume { volume: "volume".into(), request }).unwrap();
    model.run_for(Duration::from_secs(5));
    let record = &model.nodes[0].assignments.values().next().unwrap().record;
    assert_eq!(record.snapshot_use.reserved_bytes, record.size_bytes / 5);
}
