//! Volumes, attachments and node removal.

use serde_json::json;

use crate::harness::{HOST_NQN, Workspace, select_field, wait_until};

#[tokio::test]
async fn each_volume_command_can_be_repeated() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    let run_twice = async |arguments: &str| {
        workspace.run_ok(arguments).await;
        workspace.run_ok(arguments).await;
        workspace.get_json("get volumes").await[0].clone()
    };
    let volume =
        run_twice("create volume a --size 1MiB --replica-nodes node-0,node-1 --target-node node-1").await;
    assert_eq!((&volume["size_bytes"], &volume["target_node"]), (&json!(1 << 20), &json!("node-1")));
    assert_eq!(select_field(&volume["replicas"], "role"), json!(["in-sync", "in-sync"]));

    let attachments = &run_twice(&format!("attach a --host {HOST_NQN}")).await["attachments"];
    assert_eq!(select_field(attachments, "host_nqn"), json!([HOST_NQN]));
    assert_eq!(attachments[0]["paths"].as_array().unwrap().len(), 2);

    let volume = run_twice("move a --to node-0").await;
    assert_eq!((&volume["target_node"], &volume["epoch"]), (&json!("node-0"), &json!(2)));
    assert_eq!(run_twice("grow a --size 2MiB").await["size_bytes"], 2 << 20);
    assert_eq!(run_twice(&format!("detach a --host {HOST_NQN} --force")).await["attachments"], json!([]));
    assert_eq!(run_twice("delete volume a").await, json!(null));
}

#[tokio::test]
async fn a_name_with_a_uuid_matches_no_later_volume() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    let client = workspace.open_cluster().create_client().unwrap();
    let create_volume = async || {
        workspace.run_ok("create volume a --size 1MiB").await;
        format!("a={}", client.get_volume("a").await.unwrap().uuid)
    };
    let delete_volume = async |name| client.delete_volume(name, &Default::default()).await.unwrap().existed;
    let old_reference = create_volume().await;
    assert!(delete_volume(&old_reference).await);
    let new_reference = create_volume().await;

    assert!(!delete_volume(&old_reference).await);
    let request = voldrain_api::GrowRequest { size: voldrain_api::Size(2 << 20) };
    assert!(
        client.grow_volume(&old_reference, &request).await.unwrap_err().to_string().contains("not found")
    );
    assert_eq!(client.grow_volume(&new_reference, &request).await.unwrap().size_bytes, 2 << 20);
}

#[tokio::test]
async fn attached_volume_is_deleted_only_by_force() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    workspace.run_ok(&format!("create volume a --size 1MiB --host {HOST_NQN}")).await;
    let refusal = workspace.run("delete volume a").await.expect_exit_code(3);
    assert!(refusal.stderr.contains(&format!("volume a is attached to {HOST_NQN};")), "{refusal:?}");
    assert_eq!(workspace.get_json("get volumes a").await[0]["attachments"][0]["host_nqn"], HOST_NQN);
    workspace.run_ok("delete volume a --force").await;
    assert_eq!(workspace.get_json("get volumes").await, json!([]));
}

#[tokio::test]
async fn existing_volume_is_never_shrunk() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    workspace.run_ok("create volume a --size 2MiB").await;
    workspace.run("create volume a --size 1MiB").await.expect_exit_code(1);
    workspace.run("grow a --size 1MiB").await.expect_exit_code(1);
    assert_eq!(workspace.get_json("get volumes a").await[0]["size_bytes"], 2 << 20);
}

#[tokio::test]
async fn manifest_saved_on_windows_is_applied_once() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    let manifest = include_str!("../../../../packaging/examples/volumes.yaml");
    workspace.write_file("volumes.yaml", format!("\u{feff}{}", manifest.replace('\n', "\r\n")));
    assert_eq!(workspace.get_json("apply -f volumes.yaml --dry-run").await["created_count"], 2);
    assert_eq!(workspace.get_json("apply -f volumes.yaml").await["created_count"], 2);
    assert_eq!(workspace.get_json("apply -f volumes.yaml").await["unchanged_count"], 2);
    assert_eq!(
        select_field(&workspace.get_json("get volumes").await, "size_bytes"),
        json!([1 << 30, 64 << 20])
    );
}

#[tokio::test]
async fn verify_exits_with_3_while_a_replica_cannot_be_compared() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    workspace.create_volumes(1).await;
    workspace.run_ok("cluster stop --dir cluster node-2").await;
    let outcome = workspace.run("verify volume-0 -o json").await.expect_exit_code(3);
    assert_eq!(outcome.parse_json()[0]["skipped_nodes"], json!(["node-2"]));
}

#[tokio::test]
async fn unavailable_volume_does_not_hide_the_verification_of_the_others() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    workspace.run_ok("create volume a --size 1MiB --replica-nodes node-0").await;
    workspace.run_ok("create volume b --size 1MiB --replica-nodes node-1,node-2").await;
    workspace.run_ok("cluster kill --dir cluster node-0").await;
    wait_until("node-0 is offline", async || workspace.get_node("node-0").await["online"] == false).await;
    let outcome = workspace.run("verify --all -o json").await.expect_exit_code(1);
    assert!(outcome.stderr.contains("cannot verify a"), "{outcome:?}");
    assert_eq!(select_field(&outcome.parse_json(), "volume"), json!(["b"]));
}

#[tokio::test]
async fn node_is_removed_only_after_its_evacuation() {
    let workspace = Workspace::with_cluster("--nodes 4").await;
    workspace.create_volumes(8).await;
    let load = workspace.start_load().await;
    assert_ne!(workspace.run("delete node node-0").await.exit_code, Some(0));
    assert_eq!(workspace.get_json("evacuate node-0").await[0]["replica_count"], 0);
    workspace.run_ok("cluster stop --dir cluster node-0").await;
    wait_until("node-0 is offline", async || workspace.get_node("node-0").await["online"] == false).await;
    workspace.run_ok("delete node node-0").await;
    assert_eq!(
        select_field(&workspace.get_json("get nodes").await, "name"),
        json!(["node-1", "node-2", "node-3"])
    );
    workspace.finish_load(load).await;
}

#[tokio::test]
async fn recovery_from_the_last_replica_needs_explicit_consent() {
    let workspace = Workspace::with_cluster("--nodes 4").await;
    workspace.run_ok("create volume a --size 1MiB --replica-nodes node-0,node-1").await;
    workspace.run_ok("cluster kill --dir cluster controller-0 node-0 node-1").await;
    workspace.run_ok("cluster start --dir cluster controller-0 node-0").await;
    workspace.run("wait --timeout 1s").await.expect_exit_code(3);

    let refusal = workspace.run("recover volume a --from-node node-0").await;
    assert!(refusal.exit_code != Some(0) && refusal.stderr.contains("--accept-data-loss"), "{refusal:?}");
    workspace.run_ok("recover volume a --from-node node-0 --accept-data-loss").await;
    workspace.run_ok("wait").await;
}

#[tokio::test]
async fn store_restored_from_a_backup_recovers_under_load() {
    let workspace = Workspace::with_cluster("--nodes 4").await;
    workspace.create_volumes(8).await;
    let load = workspace.start_load().await;
    let store_path = workspace.get_path("cluster/controller-0/data/store.redb");
    workspace.run_ok("cluster stop --dir cluster controller-0").await;
    let backup = std::fs::read(&store_path).unwrap();
    workspace.run_ok("cluster start --dir cluster controller-0").await;
    workspace.run_ok("drain node-0 --label patch").await;

    workspace.run_ok("cluster stop --dir cluster controller-0").await;
    std::fs::write(&store_path, backup).unwrap();
    workspace.run_ok("cluster start --dir cluster controller-0").await;
    workspace.run("recover store").await.expect_exit_code(3);
    workspace.run_ok("recover store --accept-rollback").await;
    workspace.finish_load(load).await;
    let events = workspace.run_ok("get events").await.stdout;
    assert_eq!(events.matches("store-rollback").count(), 1, "{events}");
}

#[tokio::test]
async fn host_secret_is_set_and_never_printed_or_logged() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    workspace.create_volumes(1).await;
    let mut printed_text = workspace
        .run_ok(&format!("host-secret set --host {HOST_NQN} --file secret --generate -o json"))
        .await
        .stdout;
    assert_eq!(workspace.get_json("get hosts").await[0]["has_secret"], true);
    for listing in ["get hosts", "get events", "get volumes"] {
        printed_text += &workspace.get_json(listing).await.to_string();
    }
    printed_text +=
        &(workspace.read_file("cluster/controller-0/log") + &workspace.read_file("cluster/node-0/log"));
    let secret = workspace.read_file("secret");
    assert!(!printed_text.contains(secret.split(':').nth(2).unwrap()));
    assert_eq!(
        workspace.get_json(&format!("host-secret delete --host {HOST_NQN}")).await["has_secret"],
        false
    );
}

#[tokio::test]
async fn host_is_deleted_once_it_has_no_volume_and_with_its_secret_only_by_force() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    let [attached, unused, authenticated] =
        ["attached", "un/used%", "secret"].map(|name| format!("nqn.{name}"));
    workspace
        .run_ok(&format!("create volume a --size 1MiB --shared --host {attached} --host {unused}"))
        .await;
    workspace.run_ok(&format!("detach a --host {unused}")).await;
    workspace.run_ok(&format!("host-secret set --host {authenticated} --file secret --generate")).await;
    assert_eq!(workspace.get_json("delete host --unused").await, serde_json::json!([unused]));
    workspace.run(&format!("delete host {attached} --force")).await.expect_exit_code(3);
    workspace.run(&format!("delete host {authenticated}")).await.expect_exit_code(3);
    assert_eq!(workspace.get_json(&format!("delete host {authenticated} --force")).await["existed"], true);
    assert_eq!(workspace.get_json("status").await["host_count"], 1);
}

#[tokio::test]
async fn create_changes_no_existing_volume() {
    let workspace = Workspace::with_cluster("--nodes 3").await;
    let expected = workspace.get_json("create volume a --size 1MiB --host nqn.first").await;
    for options in ["--size 2MiB", "--size 1MiB --shared", "--size 1MiB --host nqn.other"] {
        workspace.run(&format!("create volume a {options}")).await.expect_error("exists with another size");
    }
    let actual = workspace.get_json("create volume a --size 1MiB").await;
    assert_eq!(
        (&actual["size_bytes"], &actual["attachments"]),
        (&expected["size_bytes"], &expected["attachments"])
    );
}
