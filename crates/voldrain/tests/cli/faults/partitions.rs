use tokio::task::JoinHandle;

use super::network::{CONTROLLER, NODES, Network};
use super::*;

fn start_write(host: &TestHost) -> JoinHandle<bool> {
    let volume = host.volume.clone();
    tokio::spawn(async move { volume.write(0, vec![0xEE; BLOCK_BYTES as usize].into()).await.is_ok() })
}

/// Returns a host that has overwritten the volume through a target other than `node-0`.
async fn overwrite_after_failover(fixture: &Fixture) -> TestHost {
    wait_until("another target serves", async || {
        let volume = get_volume(&fixture.workspace).await;
        volume["target_node"] != "node-0" && volume["ready"] == true
    })
    .await;
    // The isolated host stays attached, so that only the failover fences it.
    fixture.workspace.run_ok("set volume v --shared").await;
    let mut host = TestHost::start(&fixture.workspace, OTHER_HOST_NQN).await;
    host.write_count = fixture.host.write_count;
    host.write(0..BLOCK_COUNT).await;
    host
}

/// Releases what the partition held between daemons, and requires `write` to stay unacknowledged while the
/// volume heals with the data of `new_host`. Its own host still reaches only `node-0`.
async fn check_write_is_lost(
    network: Network,
    mut fixture: Fixture,
    new_host: TestHost,
    write: JoinHandle<bool>,
) {
    let _old_host = std::mem::replace(&mut fixture.host, new_host);
    network.reconnect_daemons();
    fixture.wait_for_role("node-0", "in-sync").await;
    fixture.check_recovery().await;
    write.abort();
    assert!(!matches!(write.await, Ok(true)), "the old target acknowledged a write");
}

#[tokio::test]
async fn old_target_cannot_drop_the_replica_that_replaced_it() {
    let (network, fixture) = Network::start_fixture().await;
    fixture.workspace.run_ok("drain node-2 --label patch").await;
    // The new target on node-1 fences neither node-0 nor node-2, so both log the old target's write.
    network.block(&["node-0"], &[CONTROLLER, "node-1", "node-3", OTHER_HOST_NQN]);
    network.block(&["node-1"], &["node-2"]);
    network.block(&[HOST_NQN], &NODES[1..]);
    let write = start_write(&fixture.host);
    let new_host = overwrite_after_failover(&fixture).await;
    fixture.host.check_stall().await;
    check_write_is_lost(network, fixture, new_host, write).await;
}

#[tokio::test]
async fn host_isolated_with_its_target_gets_no_stale_read_and_no_acknowledgement() {
    let (network, fixture) = Network::start_fixture().await;
    network.block(&["node-0", HOST_NQN], &[CONTROLLER, "node-1", "node-2", "node-3", OTHER_HOST_NQN]);
    let new_host = overwrite_after_failover(&fixture).await;
    // The read comes first, because a stalled write would make the path inaccessible.
    fixture.host.check_stall().await;
    let write = start_write(&fixture.host);
    fixture.host.check_stall().await;
    check_write_is_lost(network, fixture, new_host, write).await;
}

#[tokio::test]
async fn target_fails_over_when_only_its_data_ports_are_blocked() {
    let (network, mut fixture) = Network::start_fixture().await;
    network.block(&["node-0"], &["node-1", "node-2", "node-3", HOST_NQN]);
    fixture.host.write(0..100).await;
    assert_ne!(get_volume(&fixture.workspace).await["target_node"], "node-0");
    network.reconnect_daemons();
    fixture.check_recovery().await;
}

#[tokio::test]
async fn members_that_only_their_host_reaches_acknowledge_no_write_after_recover_volume() {
    let (network, mut fixture) = Network::start_fixture().await;
    fixture.control("kill", "node-2").await;
    fixture.wait_for_role("node-2", "stale").await;
    fixture.host.write(0..1).await;
    network.block(&["node-0", "node-1", HOST_NQN], &[CONTROLLER, "node-2", "node-3"]);
    fixture.control("start", "node-2").await;
    wait_until("only node-0 and node-1 are offline", async || {
        let nodes = fixture.workspace.get_json("get nodes").await;
        crate::harness::select_field(&nodes, "online") == serde_json::json!([false, false, true, true])
    })
    .await;
    let command = "recover volume v --from-node node-2 --accept-data-loss";
    wait_until("the recovery is refused", async || {
        let outcome = fixture.workspace.run(command).await;
        assert_ne!(outcome.exit_code, Some(0), "the salvage has started beside a running target");
        outcome.stderr.contains("--powered-off node-0,node-1")
    })
    .await;
    // The statement is wrong, so only the expiry of its lease stops the old target.
    fixture.workspace.run_ok(&format!("{command} --powered-off node-0,node-1")).await;
    tokio::time::sleep(voldrain_types::control::TARGET_LEASE_DURATION).await;
    let write = start_write(&fixture.host);
    let new_host = overwrite_after_failover(&fixture).await;
    fixture.host.check_stall().await;
    assert!(!write.is_finished(), "the old target completed a write");
    write.abort();
    fixture.host = new_host;
    network.reconnect_daemons();
    fixture.check_recovery().await;
}
