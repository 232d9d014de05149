//! One writer for each volume, and the rotation of host secrets.

use std::time::Duration;

use voldrain_api::{self as api, ErrorKind, VolumeSpec};
use voldrain_nvme::auth::Secret;
use voldrain_reconciler::Command;
use voldrain_types::control::{NodeMessage, Report};
use voldrain_types::{HostId, HostStatus};

use crate::model::Model;
use crate::operator::*;

fn build_spec_with_hosts(host_indexes: &[usize], shared: Option<bool>) -> Vec<VolumeSpec> {
    let hosts = host_indexes.iter().copied().map(get_host_nqn).collect();
    vec![VolumeSpec { hosts, shared, ..build_spec("volume", &[]) }]
}

fn create_attached_volume(nodes: &[usize]) -> Model {
    let mut model = Model::new(3, 3);
    model.create_volume(nodes);
    model
}

#[test]
fn next_host_never_gets_the_epoch_of_the_former_even_if_the_target_is_cut_off() {
    for is_cut_off in [false, true] {
        let mut model = create_attached_volume(&[0]);
        model.change_node(0, |node| node.is_cut_off = is_cut_off);
        model.wait_until("the verdict on node 0", |model| model.get_node(0).online != is_cut_off);
        model.run_for(Duration::from_secs(60));
        let former_epoch = model.get_volume().epoch;
        // Both changes are in one transaction.
        model.submit(build_detach(false));
        model.apply(build_spec_with_hosts(&[1], None)).unwrap();
        model.restart_controller();
        let volume = model.get_volume();
        assert_eq!((volume.epoch, volume.attachments.len()), (former_epoch + 1, 1));
    }
}

#[test]
fn repeated_detach_of_the_former_host_does_not_disturb_the_next() {
    let mut model = create_attached_volume(&[0, 1, 2]);
    model.execute(build_detach(false)).unwrap();
    model.apply(build_spec_with_hosts(&[1], None)).unwrap();
    let epoch = model.get_volume().epoch;
    model.execute(build_detach(true)).unwrap();
    assert_eq!(model.get_volume().epoch, epoch);
}

#[test]
fn end_of_sharing_fences_the_hosts_that_were_detached_without_force() {
    let mut model = create_attached_volume(&[0, 1, 2]);
    model.apply(build_spec_with_hosts(&[1], Some(true))).unwrap();
    assert_eq!(model.apply(build_spec_with_hosts(&[1], Some(false))).unwrap_err().kind, ErrorKind::Unsafe);
    let epoch = model.get_volume().epoch;
    model.execute(build_detach(false)).unwrap();
    assert_eq!(model.get_volume().epoch, epoch);
    model.apply(build_spec_with_hosts(&[1], Some(false))).unwrap();
    assert_eq!((model.get_volume().epoch, model.get_volume().shared), (epoch + 1, false));
}

#[test]
fn forced_detach_fences_a_shared_volume_after_the_host_was_deleted() {
    let mut model = create_attached_volume(&[0, 1, 2]);
    model.apply(build_spec_with_hosts(&[1], Some(true))).unwrap();
    model.execute(build_detach(false)).unwrap();
    model.execute(Command::DeleteHost { host_nqn: get_host_nqn(0), force: false }).unwrap();
    let epoch = model.get_volume().epoch;
    model.execute(build_detach(true)).unwrap();
    assert_eq!(model.get_volume().epoch, epoch + 1);
}

fn set_secret(model: &mut Model, key: u8) {
    let secret = Some(api::HostSecret(Secret::from_key([key; 32]).to_text()));
    let request = api::HostSecretRequest { host_nqn: get_host_nqn(0), secret, revoke_previous: false };
    model.execute(Command::SetHostSecret(request)).unwrap();
}

fn report_used_secret(model: &mut Model, node_index: usize, key: u8) {
    let used_secrets = vec![Secret::from_key([key; 32]).get_fingerprint()];
    let hosts = vec![HostStatus { host: HostId(1), used_secrets, ..Default::default() }];
    model.send_message(node_index, NodeMessage::Report(Report { hosts, ..Default::default() }));
    model.run_for(Duration::from_secs(1));
}

fn has_previous_secret(model: &Model) -> bool {
    model.core.iter_hosts(&Default::default()).next().unwrap().has_previous_secret
}

#[test]
fn previous_secret_is_dropped_once_the_new_one_has_replaced_it_on_every_association() {
    let mut model = create_attached_volume(&[0, 1, 2]);
    set_secret(&mut model, 1);
    set_secret(&mut model, 2);
    model.restart_controller();
    model.wait_until_healthy();
    model.run_for(Duration::from_secs(1));
    assert!(has_previous_secret(&model), "no association has used the new secret");
    report_used_secret(&mut model, 0, 1);
    report_used_secret(&mut model, 1, 2);
    assert!(has_previous_secret(&model), "an association still uses the previous secret");
    report_used_secret(&mut model, 0, 2);
    model.restart_controller();
    assert!(!has_previous_secret(&model));
}

#[test]
fn repeated_secret_logs_no_event() {
    let mut model = create_attached_volume(&[0, 1, 2]);
    for key in [1, 1, 2, 2] {
        set_secret(&mut model, key);
    }
    assert_eq!(model.events.iter().filter(|event| event.kind == "host-secret").count(), 2);
}

#[test]
fn clone_that_one_node_detects_makes_the_initiator_ambiguous_on_all_nodes() {
    let mut model = create_attached_volume(&[0, 1, 2]);
    let addresses = vec!["192.0.2.1".to_owned()];
    let initiator = voldrain_types::Initiator { id: uuid::Uuid::from_u128(7), addresses: addresses.clone() };
    let empty = HostStatus { host: HostId(1), ..Default::default() };
    let connected =
        HostStatus { contested_path: Some(voldrain_types::ContestedPath::Established), ..empty.clone() };
    for (status, expected) in [
        (HostStatus { candidates: vec![initiator], ..empty.clone() }, false),
        (HostStatus { conflicting_addresses: addresses, ..connected.clone() }, true),
        (empty, true),
        (connected, false),
    ] {
        let applied_revision = model.nodes[0].inventory.revision;
        model.send_message(
            0,
            NodeMessage::Report(Report { hosts: vec![status], applied_revision, ..Default::default() }),
        );
        model.run_for(Duration::from_secs(1));
        assert_eq!(model.nodes[1].inventory.hosts.values().next().unwrap().is_initiator_ambiguous, expected);
    }
}
