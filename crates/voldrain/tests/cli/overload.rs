//! Load far beyond a cluster's capacity, and the rate limits of a volume.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use serde_json::{Value, json};

use crate::harness::{HOST_NQN, Workspace, open_volume, open_volumes};

const MIB: usize = 1 << 20;

fn read_peak_memory_bytes(pid: &Value) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM:")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap() << 10
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn deep_writes_of_150_hosts_cause_no_failover_and_stay_within_the_memory_bound() {
    let settings =
        ["buffer_memory=128MiB", "cache_size=16MiB", "max_log_size=32MiB"].join(" --node-setting ");
    let workspace = Workspace::with_cluster(&format!("--nodes 3 --node-setting {settings}")).await;
    let volumes = open_volumes(&workspace, 150, "8MiB", |_| None).await;
    let listed = workspace.get_json("get volumes").await;
    let blocks = Vec::from_iter((0..8).map(|index| Bytes::from(vec![index + 1; MIB])));

    let accesses = || {
        volumes
            .iter()
            .flat_map(|(_, volume)| (0..).step_by(MIB).zip(&blocks).map(move |access| (volume, access)))
    };
    join_all(
        accesses().map(async |(volume, (offset, data))| volume.write(offset, data.clone()).await.unwrap()),
    )
    .await;
    join_all(
        accesses()
            .map(async |(volume, (offset, data))| assert!(volume.read(offset, MIB).await.unwrap() == data)),
    )
    .await;

    // A failover would raise an epoch, and a dropped replica would have to catch up.
    let current = workspace.get_json("get volumes").await;
    for (before, after) in listed.as_array().unwrap().iter().zip(current.as_array().unwrap()) {
        assert_eq!((&after["epoch"], &after["health"]), (&before["epoch"], &json!("healthy")), "{after}");
    }
    assert!(
        workspace
            .get_json("get nodes")
            .await
            .as_array()
            .unwrap()
            .iter()
            .all(|node| node["catch_up_bytes"] == 0)
    );
    // Every node has 1,200 MiB of these writes pass through it.
    for process in workspace.get_json("cluster status --dir cluster").await.as_array().unwrap() {
        let peak_bytes = read_peak_memory_bytes(&process["pid"]);
        println!("{} used {} MiB", process["name"], peak_bytes / MIB);
        assert!(peak_bytes < 384 * MIB, "{} used {} MiB", process["name"], peak_bytes / MIB);
    }
}

#[tokio::test]
async fn rate_limits_are_set_kept_enforced_and_removed() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    let get_limits = |volume: &Value| json!([volume["max_iops"], volume["max_bandwidth"]]);
    let volume =
        workspace.get_json(&format!("create volume v --size 1MiB --max-iops 20 --host {HOST_NQN}")).await;
    assert_eq!(get_limits(&volume), json!([20, null]));
    let (_host, volume) = open_volume(&volume).await;
    let start = Instant::now();
    join_all((0..24).map(async |_| volume.read(0, 4096).await.unwrap())).await;
    assert!(start.elapsed() > Duration::from_secs(1), "{:?}", start.elapsed());

    assert_eq!(
        get_limits(&workspace.get_json("set volume v --max-bandwidth 2MiB").await),
        json!([20, 2 * MIB])
    );
    workspace.write_file("v.yaml", "volumes: [{name: v, size: 1MiB, max_iops: 0}]");
    workspace.run_ok("apply -f v.yaml").await;
    assert_eq!(get_limits(&workspace.get_json("get volumes v").await[0]), json!([null, 2 * MIB]));
    workspace.run("set volume v").await.expect_exit_code(2);
    workspace.run("set volume v --max-iops many").await.expect_exit_code(2);
    workspace.run("create volume v --size 1MiB --max-iops 5").await.expect_error("other settings");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn deep_large_writes_behind_a_rate_limit_do_not_time_out() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    let listed =
        workspace.get_json(&format!("create volume v --size 128MiB --max-iops 2 --host {HOST_NQN}")).await;
    let (_host, volume) = open_volume(&listed).await;
    let (start, data) = (Instant::now(), Bytes::from(vec![1; MIB]));
    join_all((0..128).map(async |index| volume.write(index << 20, data.clone()).await.unwrap())).await;
    println!("the rate-limited writes took {:?}", start.elapsed());
    assert!(start.elapsed() < Duration::from_secs(20), "the writes took {:?}", start.elapsed());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn large_write_does_not_starve_behind_small_writes_of_150_volumes() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    let volumes = open_volumes(&workspace, 151, "1MiB", |_| Some(0)).await;
    let mut writers = tokio::task::JoinSet::new();
    for (volume, block) in
        volumes[1..].iter().flat_map(|(_, volume)| (0..32).map(|block| (volume.clone(), block)))
    {
        writers.spawn(async move {
            while volume.write(block * 4096, Bytes::from_static(&[1; 4096])).await.is_ok() {}
        });
    }
    for _ in 0..8 {
        let start = Instant::now();
        let write = volumes[0].1.write(0, Bytes::from(vec![2; MIB]));
        tokio::time::timeout(Duration::from_secs(5), write).await.expect("P4 limits a pause to 5 s").unwrap();
        println!("the large write took {:?}", start.elapsed());
    }
    assert!(writers.try_join_next().is_none(), "a small write failed");
}
