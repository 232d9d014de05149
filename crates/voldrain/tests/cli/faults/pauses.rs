//! `status` and the events report the whole outage of a failover.

use super::*;

/// Returns the pause of the volume's latest failover, after asserting that `status` shows the same.
async fn read_failover_pause(workspace: &Workspace) -> Duration {
    let mut pause_us = None;
    wait_until("the failover has a pause", async || {
        let events = workspace.get_json("get events --kind failover").await;
        pause_us = events.as_array().unwrap().last().and_then(|event| event["pause_us"].as_u64());
        pause_us.is_some()
    })
    .await;
    let pause_us = pause_us.unwrap();
    let max_us = workspace.get_json("status").await["failover_pauses"]["max_us"].as_u64().unwrap();
    assert!(
        max_us.abs_diff(pause_us) <= pause_us / 10,
        "status has {max_us} us, and the event {pause_us} us"
    );
    Duration::from_micros(pause_us)
}

#[tokio::test]
async fn pause_after_a_frozen_target_includes_its_detection() {
    let mut fixture = Fixture::new("--nodes 4").await;
    fixture.workspace.open_cluster().freeze(&["node-0"]).unwrap();
    fixture.host.write(0..1).await;
    let pause = read_failover_pause(&fixture.workspace).await;
    assert!(pause >= Duration::from_millis(400), "{pause:?}");
}

#[tokio::test]
#[ignore = "needs etcd"]
async fn pause_after_the_loss_of_the_leader_and_the_target_includes_the_leader_timeout() {
    let mut fixture = Fixture::new("--nodes 4 --store etcd --controllers 2").await;
    let leader = fixture.workspace.get_json("status").await["leader"].as_str().unwrap().to_owned();
    fixture.control("kill", &format!("{leader} node-0")).await;
    fixture.host.write(0..1).await;
    let pause = read_failover_pause(&fixture.workspace).await;
    assert!(pause >= Duration::from_secs(2), "{pause:?}");
}
