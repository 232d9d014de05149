//! Which machines of the control plane `ok-to-stop` lets go.

use std::time::Duration;

use tempfile::TempDir;
use tokio::net::TcpListener;
use voldrain_api::*;
use voldrain_controller::store::{Backend, EtcdBackend, EtcdConfig};
use voldrain_controller::{Settings, StoreKind};

use crate::store_quota::serve_restricted_etcd;
use crate::support::etcd::EtcdCluster;
use crate::support::*;

async fn wait_for_risk(client: &Client, nodes: &[&str], expected: Option<&str>) {
    let request = OkToStopRequest { nodes: nodes.iter().map(|name| name.to_string()).collect() };
    wait_until(&format!("the risk of stopping {nodes:?} is {expected:?}"), async || {
        let risk = client.check_ok_to_stop(&request).await.ok()?.control_plane_risk;
        expected.map_or(risk.is_none(), |text| risk.is_some_and(|risk| risk.contains(text))).then_some(())
    })
    .await;
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn leader_is_the_only_controller_exactly_while_no_standby_is_alive() {
    let (etcd, unused_directory) = (EtcdCluster::start(1), TempDir::new().unwrap());
    let start_controller = |name: &str| {
        TestController::start(Settings {
            name: Some(name.to_owned()),
            store: Some(StoreKind::Etcd),
            etcd_endpoints: Some(etcd.endpoints.clone()),
            // Long enough that the standby does not take over on a loaded machine.
            leader_timeout: Some(Duration::from_secs(6)),
            ..build_settings(unused_directory.path())
        })
        .unwrap()
    };
    let leader = start_controller("node-0");
    let client = build_client(&[leader.api_address], None);
    let _nodes = start_nodes(&client, &[leader.node_address], 5).await;
    create_volumes(&client, 10).await;
    wait_for_risk(&client, &["node-0"], Some("node-0 runs the only controller")).await;

    let standby = start_controller("node-1");
    wait_for_risk(&client, &["node-0", "node-1"], Some("stop one at a time")).await;
    wait_for_risk(&client, &["node-0"], None).await;
    wait_for_risk(&client, &["node-1"], None).await;

    drop(standby);
    wait_for_risk(&client, &["node-0"], Some("node-0 runs the only controller")).await;
}

#[tokio::test]
async fn etcd_member_that_denies_its_status_counts_for_the_quorum() {
    let (mut endpoints, mut members) = (Vec::new(), Vec::new());
    for _ in 0..3 {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        endpoints.push(format!("http://{}", listener.local_addr().unwrap()));
        members.push(listener);
    }
    // The last member accepts connections, and answers no call until it is served.
    let silent_member = members.pop().unwrap();
    members.into_iter().for_each(|listener| _ = tokio::spawn(serve_restricted_etcd(listener, true)));
    let backend = EtcdBackend::new(EtcdConfig { endpoints, ..EtcdConfig::default() }).unwrap();
    assert!(backend.is_quorum_at_risk().await);
    tokio::spawn(serve_restricted_etcd(silent_member, true));
    wait_until("all members answer", async || (!backend.is_quorum_at_risk().await).then_some(())).await;
}
