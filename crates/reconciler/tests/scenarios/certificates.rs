//! Certificates that keep a machine from being restarted.

use std::time::Duration;

use voldrain_api::{Certificate, CertificateKind};
use voldrain_reconciler::{FleetMeasurements, LeaderCredentials};
use voldrain_types::control::{Authority, CredentialStatus, NodeMessage};

use crate::model::Model;

const NOW_MS: u64 = 1_000;
const LATER_MS: u64 = 1_000_000_000;

/// Returns the rejoin risks of node 0, which runs the leader, and checks that node 1 has none.
fn list_rejoin_risks(etcd_expires_at_ms: u64, measurements: FleetMeasurements) -> String {
    let mut model = Model::new(4, 4);
    let issuer = Authority { expires_at_ms: LATER_MS, ..Default::default() };
    let trusted_keys = vec![issuer.public_key.clone()];
    let status = CredentialStatus {
        expires_at_ms: LATER_MS,
        issuer: Some(issuer),
        trusted_keys,
        ..Default::default()
    };
    for index in [0, 1] {
        model.send_message(index, NodeMessage::Credentials(status.clone()));
    }
    model
        .core
        .set_measurements(FleetMeasurements { control_plane_hosts: vec!["node-0".into()], ..measurements });
    let credentials = LeaderCredentials {
        controller_name: "first".into(),
        status,
        expired_nodes: Default::default(),
        etcd_certificates: vec![Certificate::new(CertificateKind::EtcdClient, "first", etcd_expires_at_ms)],
    };
    model.core.set_leader_credentials(credentials, NOW_MS);
    model.run_for(Duration::from_secs(1));
    assert!(model.check_ok_to_stop(&[1]).ok);
    model.check_ok_to_stop(&[0]).rejoin_risks.concat()
}

#[test]
fn control_plane_machine_is_not_ok_to_stop_while_the_etcd_certificate_has_expired() {
    assert!(list_rejoin_risks(0, Default::default()).contains("etcd client certificate"));
    assert_eq!(list_rejoin_risks(LATER_MS, Default::default()), "");
}

#[test]
fn machine_of_the_leader_is_not_ok_to_stop_while_every_standby_has_a_fault() {
    let measure = |is_only_controller| FleetMeasurements {
        standby_faults: vec!["its certificate expired".into()],
        is_only_controller,
        ..Default::default()
    };
    assert!(list_rejoin_risks(LATER_MS, measure(true)).contains("no standby could lead"));
    assert_eq!(list_rejoin_risks(LATER_MS, measure(false)), "");
}
