//! Owners of volumes and labels, and quotas.

use serde_json::json;

use crate::harness::{HOST_NQN, Workspace, select_field, wait_until};
use crate::tls::write_client_config;

/// Returns a cluster with the client configuration `NAME.toml` for each identity `ROLE/NAME`.
async fn start_cluster(identities: &[&str]) -> Workspace {
    let workspace = Workspace::with_cluster("--nodes 3 --tls").await;
    for identity in identities {
        workspace.run_ok(&format!("certificate issue --dir cluster/tls {identity}")).await;
        let name = identity.split_once('/').unwrap().1;
        write_client_config(&workspace, &format!("{name}.toml"), &format!("cluster/tls/{identity}"));
    }
    workspace
}

#[tokio::test]
async fn volumes_identity_uses_only_its_own_volumes_until_an_admin_gives_it_another() {
    let workspace = start_cluster(&["volumes/billing", "volumes/tracking"]).await;
    workspace.run_ok("--config tracking.toml create volume db --size 1MiB").await;
    workspace.run_ok("--config tracking.toml create snapshot monday --volume db").await;
    workspace.run_ok("create volume infrastructure --size 1MiB").await;
    workspace.write_file("image", [1; 4096]);
    workspace.write_file("db.yaml", "volumes: [{name: own, size: 1MiB}, {name: db, size: 2MiB}]");
    let uuid = workspace.get_json("get volumes db").await[0]["uuid"].as_str().unwrap().to_owned();
    let changes = [
        "import db image",
        "export db copy",
        &format!("attach db --host {HOST_NQN}"),
        &format!("detach db --host {HOST_NQN}"),
        "grow db --size 2MiB",
        "apply -f db.yaml",
        "verify db",
        "create snapshot tuesday --volume db",
        "create volume first-clone --from-snapshot db@monday",
        "create volume second-clone --from-volume db",
        &format!("create volume third-clone --from-snapshot {uuid}@monday"),
        "revert db --to monday",
        &format!("delete snapshot {uuid}@tuesday"),
        "delete snapshot db@monday",
        "delete volume db --force",
    ];
    let event_count = workspace.get_json("get events db").await.as_array().unwrap().len();
    for change in changes.iter().chain(&["create volume other --size 1MiB --owner volumes/tracking"]) {
        let outcome = workspace.run(&format!("--config billing.toml {change}")).await;
        assert!(
            outcome.exit_code != Some(0) && outcome.stderr.contains("belongs to volumes/tracking"),
            "{outcome:?}"
        );
    }
    workspace
        .run("--config billing.toml delete volume infrastructure")
        .await
        .expect_error("belongs to admin/local");
    workspace.run("--config tracking.toml set owner volumes/billing db").await.expect_error("admin");
    assert_eq!(workspace.get_json("get events db").await.as_array().unwrap().len(), event_count);
    assert_eq!(workspace.get_json("get hosts").await, json!([]));
    assert_eq!(
        select_field(&workspace.get_json("get volumes --owner volumes/tracking").await, "name"),
        json!(["db"])
    );

    workspace.run("set owner billing db").await.expect_error("volumes/NAME");
    workspace.run_ok("set owner volumes/billing db").await;
    workspace.run_ok("cluster kill --dir cluster controller-0").await;
    workspace.run_ok("cluster start --dir cluster controller-0").await;
    workspace
        .run("--config tracking.toml delete volume db --force")
        .await
        .expect_error("belongs to volumes/billing");
    for change in changes {
        workspace.run_ok(&format!("--config billing.toml {change}")).await;
    }
}

#[tokio::test]
async fn quota_limits_creation_and_growth_as_a_whole_request() {
    let workspace = start_cluster(&["volumes/billing"]).await;
    workspace
        .run("--config billing.toml set quota volumes/billing --max-volumes 9")
        .await
        .expect_error("admin");
    workspace.run_ok("set quota volumes/billing --max-volumes 2 --max-size 8MiB").await;
    let run = async |arguments: &str| workspace.run(&format!("--config billing.toml {arguments}")).await;
    run("create volume huge --size 900GiB").await.expect_error("quota of 8.0 MiB");
    workspace.write_file(
        "three.yaml",
        "volumes: [{name: a, size: 1MiB}, {name: b, size: 1MiB}, {name: c, size: 1MiB}]",
    );
    run("apply -f three.yaml").await.expect_error("quota of 2 volumes");
    run("create volume a --size 4MiB --snapshot-space 5MiB").await.expect_error("above its size of 4.0 MiB");
    assert_eq!(workspace.get_json("get volumes").await, json!([]));
    run("create volume a --size 4MiB --snapshot-space 4MiB").await.expect_exit_code(0);
    workspace.run_ok("create volume b --size 2MiB --owner volumes/billing").await;
    run("grow a --size 7MiB").await.expect_error("its volumes have 6.0 MiB, and the request adds 3.0 MiB");
    run("grow a --size 6MiB").await.expect_exit_code(0);

    // An owner above its quota keeps the use of its volumes.
    workspace.run_ok("set quota volumes/billing --max-size 1MiB").await;
    workspace.run_ok("cluster kill --dir cluster controller-0").await;
    workspace.run_ok("cluster start --dir cluster controller-0").await;
    run(&format!("attach a --host {HOST_NQN}")).await.expect_exit_code(0);
    run("create volume c --size 4KiB").await.expect_error("quota");
    let expected = json!({"owner": "volumes/billing", "volume_count": 2, "max_volumes": null, "size_bytes": 8 << 20, "snapshot_bytes": 0, "max_size_bytes": 1 << 20});
    assert_eq!(workspace.get_json("get quotas").await, json!([expected]));
    workspace.run_ok("set quota volumes/billing").await;
    run("create volume c --size 1MiB").await.expect_exit_code(0);
}

#[tokio::test]
async fn quota_counts_the_snapshot_space_of_snapshots_and_schedules() {
    let workspace = start_cluster(&["volumes/billing"]).await;
    workspace.run_ok("set quota volumes/billing --max-size 23MiB").await;
    let run = async |arguments: &str| workspace.run(&format!("--config billing.toml {arguments}")).await;
    let get_snapshot_bytes =
        async || workspace.get_json("get quotas").await[0]["snapshot_bytes"].as_u64().unwrap();
    run("create volume a --size 10MiB").await.expect_exit_code(0);
    run("create volume b --size 10MiB --snapshot-space 4MiB --snapshot-interval 365d")
        .await
        .expect_error("adds 14.0 MiB");
    run("create volume b --size 10MiB").await.expect_exit_code(0);
    let (first, second) =
        tokio::join!(run("create snapshot s --volume a"), run("create snapshot s --volume b"));
    let (refusal, accepted, refused) =
        if first.exit_code == Some(0) { (second, "a", "b") } else { (first, "b", "a") };
    refusal.expect_error("quota of 23.0 MiB");
    assert_eq!(get_snapshot_bytes().await, 2 << 20);
    run("create volume c --size 2MiB").await.expect_error("have 20.0 MiB and 2.0 MiB of snapshot space");
    run(&format!("grow {accepted} --size 11MiB")).await.expect_error("adds 1.2 MiB");
    workspace
        .run(&format!("set volume {refused} --snapshot-interval 365d"))
        .await
        .expect_error("adds 2.0 MiB");
    run(&format!("create snapshot t --volume {accepted}")).await.expect_exit_code(0);

    // Above its quota, an owner gets no new snapshot, and can repeat a request or delete one.
    workspace.run_ok("set quota volumes/billing --max-size 21MiB").await;
    run(&format!("create snapshot u --volume {accepted}")).await.expect_error("quota of 21.0 MiB");
    for command in ["create snapshot t --volume V", "delete snapshot V@s", "delete snapshot V@t"] {
        run(&command.replace('V', accepted)).await.expect_exit_code(0);
    }
    wait_until("the snapshot space is free", async || get_snapshot_bytes().await == 0).await;
}

#[tokio::test]
async fn label_of_another_identity_is_removed_only_by_force() {
    let workspace = start_cluster(&["maintenance/kernel", "maintenance/network"]).await;
    workspace.run_ok("--config kernel.toml cordon node-0 --label swap").await;
    workspace.run_ok("--config network.toml drain node-1 --label swap --reason ticket-7").await;
    let refusal =
        workspace.run("--config kernel.toml uncordon node-0 node-1 --label swap").await.expect_exit_code(3);
    assert!(["maintenance/network", "ticket-7", "--force"].iter().all(|text| refusal.stderr.contains(text)));
    assert_eq!(workspace.get_node("node-0").await["state"], "cordoned");
    workspace.run_ok("--config kernel.toml uncordon node-0 node-2 --label swap").await;
    workspace.run_ok("--config kernel.toml uncordon node-1 --label swap --force").await;
    assert_eq!(workspace.get_node("node-1").await["state"], "schedulable");
}
