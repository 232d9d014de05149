use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_api::limits::MAX_HOST_COUNT;
use voldrain_api::{self as api, ErrorKind, VolumeSpec};
use voldrain_nvme::auth::Secret;
use voldrain_reconciler::{Command, HostRecord, Record, RecordKey, Reply};
use voldrain_types::HostId;

use crate::model::Model;
use crate::operator::*;

fn build_deletion(host_index: usize, force: bool) -> Command {
    Command::DeleteHost { host_nqn: get_host_nqn(host_index), force }
}

fn build_secret_change() -> Command {
    let secret = Some(api::HostSecret(Secret::from_key([1; 32]).to_text()));
    Command::SetHostSecret(api::HostSecretRequest {
        host_nqn: get_host_nqn(0),
        secret,
        revoke_previous: false,
    })
}

fn list_hosts(model: &Model) -> Vec<api::Host> {
    model.core.iter_hosts(&Default::default()).collect()
}

/// Returns a cluster with `volume`, from which host 0 was detached.
fn create_detached_host() -> Model {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    model.execute(build_detach(false)).unwrap();
    model
}

#[test]
fn malformed_host_secret_is_refused_without_being_repeated() {
    let mut model = Model::new(1, 1);
    let request = api::HostSecretRequest {
        host_nqn: get_host_nqn(0),
        secret: Some(api::HostSecret("hunter2".into())),
        revoke_previous: false,
    };
    let error = model.execute(Command::SetHostSecret(request)).unwrap_err();
    assert!(error.kind == ErrorKind::InvalidArgument && !error.message.contains("hunter2"));
}

#[test]
fn attached_host_is_not_deleted_even_by_force() {
    let mut model = Model::new(3, 3);
    model.create_volume(&[0, 1, 2]);
    let error = model.execute(build_deletion(0, true)).unwrap_err();
    assert!(error.kind == ErrorKind::Unsafe && error.message.contains("volume volume"), "{error}");
}

#[test]
fn host_with_a_secret_is_deleted_only_by_force() {
    let mut model = Model::new(1, 1);
    model.execute(build_secret_change()).unwrap();
    assert_eq!(model.execute(build_deletion(0, false)).unwrap_err().kind, ErrorKind::Unsafe);
    assert!(list_hosts(&model)[0].has_secret);
    for expected in [true, false] {
        let reply = model.execute(build_deletion(0, true));
        assert!(matches!(reply, Ok(Reply::Deleted(api::Deletion { existed, .. })) if existed == expected));
    }
    model.restart_controller();
    assert_eq!(list_hosts(&model), []);
}

#[test]
fn host_that_is_attached_again_after_its_deletion_gets_a_new_subsystem() {
    let mut model = create_detached_host();
    let former = list_hosts(&model).remove(0);
    model.submit(build_deletion(0, false));
    model.execute(build_attach()).unwrap();
    model.restart_controller();
    model.wait_until_healthy();
    assert_eq!(model.core.get_summary().host_count, 1);
    assert_ne!(model.get_volume().attachments[0].subsystem_nqn, former.subsystem_nqn);
}

#[test]
fn host_is_not_deleted_while_the_store_may_refer_to_it() {
    let mut model = create_detached_host();
    model.store_latency = Duration::from_millis(100);
    model.run_for(Duration::from_secs(1));
    model.submit(build_attach());
    model.step();
    model.submit(build_detach(false));
    // The attach is in flight at first, and then committed while the detach is in flight.
    for _ in 0..2 {
        assert_eq!(model.execute(build_deletion(0, false)).unwrap_err().kind, ErrorKind::Unavailable);
        model.run_for(model.store_latency);
    }
    model.execute(build_deletion(0, false)).unwrap();
}

#[test]
fn secret_change_that_a_deletion_overtakes_reports_the_missing_host() {
    let mut model = Model::new(1, 1);
    let id = model.submit(build_secret_change());
    model.execute(build_deletion(0, true)).unwrap();
    assert_eq!(model.results[&id].as_ref().unwrap_err().kind, ErrorKind::NotFound);
}

#[test]
fn deletion_makes_room_at_the_host_limit() {
    let mut model = create_detached_host();
    for index in 1..MAX_HOST_COUNT {
        let (id, host_nqn) = (HostId(1_000_000 + index as u32), get_host_nqn(index));
        let record = HostRecord::new(id, host_nqn.clone(), host_nqn);
        model.store.insert(RecordKey::Host(id), Record::Host(record).encode());
    }
    model.restart_controller();
    model.wait_until_healthy();
    assert!(model.core.get_summary().warnings[0].contains("100000 of at most 100000 hosts"));
    let spec = VolumeSpec { hosts: vec![get_host_nqn(MAX_HOST_COUNT)], ..build_spec("volume", &[]) };
    let error = model.apply(vec![spec.clone()]).unwrap_err();
    assert!(error.kind == ErrorKind::LimitExceeded && error.message.contains("delete host"), "{error}");
    model.execute(build_deletion(7, false)).unwrap();
    model.apply(vec![spec]).unwrap();
}

fn recover_from_backup(model: &mut Model, backup: BTreeMap<RecordKey, Vec<u8>>) {
    model.store = backup;
    model.restart_controller();
    model.run_for(Duration::from_secs(2));
}

#[test]
fn store_recovery_adopts_a_host_that_was_deleted_and_attached_again() {
    let mut model = create_detached_host();
    model.execute(build_secret_change()).unwrap();
    let backup = model.store.clone();
    model.execute(build_deletion(0, true)).unwrap();
    model.execute(build_attach()).unwrap();
    let expected = model.get_volume().attachments;
    recover_from_backup(&mut model, backup);
    model.restart_controller();
    assert_eq!(model.get_volume().attachments, expected);
    let hosts = Vec::from_iter(list_hosts(&model).into_iter().map(|host| (host.host_nqn, host.has_secret)));
    assert_eq!(hosts, [(get_host_nqn(0), false)]);
}

#[test]
fn removing_the_secret_of_an_unknown_host_registers_nothing() {
    let mut model = Model::new(1, 1);
    let request = api::HostSecretRequest { host_nqn: get_host_nqn(0), secret: None, revoke_previous: false };
    assert!(
        matches!(model.execute(Command::SetHostSecret(request)), Ok(Reply::Host(host)) if !host.has_secret)
    );
    assert_eq!(list_hosts(&model), []);
}

#[test]
fn store_recovery_gives_a_reused_namespace_identifier_to_the_reported_volume() {
    let mut model = Model::new(3, 3);
    let unattached = VolumeSpec { hosts: Vec::new(), ..build_spec("volume", &[]) };
    model.create_volumes(vec![unattached, build_spec("former", &[])]);
    // An earlier release has let the host's identifiers wrap around.
    let bytes = model.store.get_mut(&RecordKey::Host(HostId(1))).unwrap();
    let Ok(Record::Host(host)) = Record::decode(bytes) else { panic!("the host's record is invalid") };
    *bytes = Record::Host(HostRecord { last_nsid: 0, ..host }).encode();
    model.restart_controller();
    model.wait_until_healthy();
    let backup = model.store.clone();
    let request = api::DetachRequest { host_nqn: get_host_nqn(0), force: false };
    model.execute(Command::Detach { volume: "former".into(), request }).unwrap();
    model.execute(build_attach()).unwrap();
    recover_from_backup(&mut model, backup);
    assert_eq!((model.get_volume().attachments[0].nsid, list_hosts(&model)[0].volume_count), (1, 1));
}
