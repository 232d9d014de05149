//! `backup volume`, `get backups`, `delete backup`, restores and schedules, with a directory as the repository.

use std::fs;
use std::os::unix::fs::FileExt;

use serde_json::{Value, json};
use voldrain_api::{ApplyRequest, Client, ClientConfig, TlsFiles};

use crate::harness::{HOST_NQN, Workspace, select_field, wait_for_outcome, wait_until};
use crate::transfer::generate_bytes;

const MIB: usize = 1 << 20;

/// `options` are those of `cluster up`.
async fn start_nodes(workspace: &Workspace, options: &str) {
    let url = format!("file://{}", workspace.get_path("my backups").display());
    workspace.run_ok(&format!("cluster up --dir cluster --nodes 3 --repository 'r={url}' {options}")).await;
}

/// The volume `v` has 64 MiB, and its target is on node-0.
async fn start_cluster(options: &str) -> Workspace {
    let workspace = Workspace::new().await;
    start_nodes(&workspace, options).await;
    workspace.run_ok("create volume v --size 64MiB --target-node node-0").await;
    workspace
}

/// Returns the contents of the volume `v`, which start with `length` random bytes if it was empty.
pub async fn import_random_bytes(workspace: &Workspace, length: usize, seed: u64) -> Vec<u8> {
    workspace.write_file("image", generate_bytes(length, seed));
    workspace.run_ok("import v image").await;
    export_source(workspace, "v").await
}

pub async fn export_source(workspace: &Workspace, source: &str) -> Vec<u8> {
    workspace.run_ok(&format!("export {source} exported")).await;
    fs::read(workspace.get_path("exported")).unwrap()
}

pub fn get_id(backup: &Value) -> &str {
    backup["id"].as_str().unwrap()
}

async fn export_backup(workspace: &Workspace, backup: &Value) -> Vec<u8> {
    export_source(workspace, &format!("--from-backup {}", get_id(backup))).await
}

async fn get_protection(workspace: &Workspace) -> Value {
    workspace.get_json("get volumes v").await[0]["protection"].take()
}

async fn wait_for_progress(workspace: &Workspace) {
    wait_until("the backup runs", async || get_protection(workspace).await["finished_bytes"].is_u64()).await;
}

#[tokio::test]
async fn backups_are_incremental_and_readable_without_the_cluster() {
    let workspace = start_cluster("").await;
    let first_contents = import_random_bytes(&workspace, 20 * MIB, 1).await;
    workspace.run_ok("create snapshot first --volume v").await;
    let first = workspace.get_json("backup volume v --repository r").await;
    let image = fs::File::create(workspace.get_path("image")).unwrap();
    image.write_all_at(&generate_bytes(MIB, 2), MIB as u64).unwrap();
    workspace.run_ok("import v image").await;
    workspace.run_ok("move v --to node-1").await;
    let second_contents = export_source(&workspace, "v").await;
    let second = workspace.get_json("backup volume v --repository r").await;
    let older = workspace.get_json("backup volume v --repository r --snapshot first").await;
    let full = workspace.get_json("backup volume v --repository r --full").await;
    let backups = json!([older, first, second, full]);
    assert_eq!(select_field(&backups, "changed_bytes"), json!([20 * MIB, 20 * MIB, MIB, 19 * MIB]));
    assert_eq!(get_protection(&workspace).await["last_backup"], full);

    workspace.run_ok("cluster down --dir cluster").await;
    assert_eq!(
        select_field(&workspace.get_json("get backups --repository r").await, "id"),
        select_field(&backups, "id")
    );
    assert!(export_backup(&workspace, &first).await == first_contents);
    for existed in [true, false] {
        assert_eq!(
            workspace.get_json(&format!("delete backup {}", get_id(&first))).await["existed"],
            existed
        );
    }
    workspace.run(&format!("export --from-backup {} x", get_id(&first))).await.expect_error("does not exist");
    assert!(export_backup(&workspace, &older).await == first_contents);
    assert!(export_backup(&workspace, &second).await == second_contents);
    let arguments = ["export", "--from-backup", get_id(&full), "-"];
    assert!(
        workspace.build_command("voldrain").args(arguments).output().await.unwrap().stdout == second_contents
    );
}

#[tokio::test]
async fn backup_outlasts_a_drain_a_crash_and_a_restart_of_the_controller() {
    // No backup of 8 MiB ends on node-0 or node-1 within the test's timeout.
    let workspace = start_cluster("--node-setting backup_bandwidth=1KiB").await;
    let config = workspace.read_file("cluster/node-2/config.toml").replace("1KiB", "1GiB");
    workspace.write_file("cluster/node-2/config.toml", config);
    workspace.run_ok("cluster stop --dir cluster node-2").await;
    workspace.run_ok("cluster start --dir cluster node-2").await;
    workspace.run_ok("wait").await;
    workspace.run_ok("cordon node-2 --label test").await;
    let contents = import_random_bytes(&workspace, 8 * MIB, 1).await;
    let backup = workspace.spawn("backup volume v --repository r -o json");
    wait_for_progress(&workspace).await;
    workspace.run("backup volume v --repository r --no-wait").await.expect_error("has not ended");

    workspace.run_ok("drain node-0 --label test").await;
    // The backup stays that of the moment at which it began.
    import_random_bytes(&workspace, 8 * MIB, 2).await;
    workspace.run_ok("cluster kill --dir cluster controller-0").await;
    workspace.run_ok("cluster start --dir cluster controller-0").await;
    workspace.run_ok("uncordon node-2 --label test").await;
    workspace.run_ok("cluster kill --dir cluster node-1").await;
    let backup = wait_for_outcome(backup).await.expect_exit_code(0).parse_json();
    assert!(export_backup(&workspace, &backup).await == contents);
    assert_eq!(workspace.get_json("get backups --repository r").await.as_array().unwrap().len(), 1);
}

#[tokio::test]
async fn cancelled_or_misdirected_backup_names_its_cause() {
    let workspace = start_cluster("--node-setting backup_bandwidth=1KiB").await;
    import_random_bytes(&workspace, 8 * MIB, 1).await;
    workspace
        .run("backup volume v --repository other")
        .await
        .expect_error("node-0 has no [repositories.other]");
    workspace.run("backup volume v --repository r --snapshot s").await.expect_error("has no snapshot \"s\"");
    workspace
        .run("backup volume v --repository r --snapshot v@s")
        .await
        .expect_error("has no snapshot \"s\"");
    workspace.run("backup volume absent --repository r").await.expect_error("not found");
    workspace.run("get backups --repository other").await.expect_error("has no [repositories.other]");
    workspace.run("delete backup r:v/1").await.expect_exit_code(2);
    let backup = workspace.spawn("backup volume v --repository r");
    wait_for_progress(&workspace).await;
    workspace.run_ok("backup volume v --cancel").await;
    assert!(wait_for_outcome(backup).await.expect_exit_code(1).stderr.contains("it was cancelled"));
    assert_eq!(workspace.get_json("get backups --repository r").await, json!([]));
    fs::remove_dir_all(workspace.get_path("my backups")).unwrap();
    workspace.run("backup volume v --repository r").await.expect_error("my backups does not exist");
    // No temporary snapshot is left, so the volume takes as many as ever.
    for index in 0..64 {
        workspace.run_ok(&format!("create snapshot s{index} --volume v")).await;
    }
}

#[tokio::test]
async fn schedules_keep_their_counts_across_a_move_and_log_no_event() {
    let workspace = start_cluster("").await;
    workspace.run_ok("create snapshot manual --volume v").await;
    let manual = workspace.get_json("backup volume v --repository r").await;
    for (settings, cause) in [
        ("--backup-interval 1s", "needs a repository"),
        ("--snapshot-count 2", "needs snapshot_interval"),
        ("--snapshot-interval 1s --snapshot-count 61", "limit"),
        ("--snapshot-interval 1ms", "expected 1s to 365d"),
    ] {
        workspace.run(&format!("set volume v {settings}")).await.expect_error(cause);
    }
    let settings =
        "--snapshot-interval 1s --snapshot-count 2 --backup-interval 1s --backup-count 2 --repository r";
    workspace.run_ok(&format!("set volume v {settings}")).await;
    workspace.run_ok("move v --to node-1").await;
    let wait_for_expiry = async |listing: &str, key: &str| {
        let mut expiring = None;
        wait_until("a scheduled result is replaced", async || {
            let keys = select_field(&workspace.get_json(listing).await, key).as_array().unwrap().clone();
            expiring = expiring.take().or(keys.last().filter(|_| keys.len() > 1).cloned());
            keys.len() == 3 && expiring.as_ref().is_some_and(|key| !keys.contains(key))
        })
        .await
    };
    wait_for_expiry("get snapshots", "name").await;
    let events = workspace.get_json("get events v").await;
    wait_for_expiry("get backups --repository r", "id").await;
    assert_eq!(workspace.get_json("get events v").await, events);
    assert_ne!(get_protection(&workspace).await["last_backup"], manual);

    fs::rename(workspace.get_path("my backups"), workspace.get_path("unmounted")).unwrap();
    let has_warning =
        async || workspace.get_json("status").await["warnings"].to_string().contains("volume v");
    wait_until("the failure is a warning", async || has_warning().await).await;
    workspace.run_ok("set volume v --snapshot-interval 0s --backup-interval 0s").await;
    assert!(!has_warning().await);
    assert_eq!(workspace.get_json("get snapshots").await[0]["name"], "manual");
}

#[tokio::test]
async fn scheduled_backup_has_the_volume_of_a_manifest() {
    let workspace = start_cluster("").await;
    let contents = import_random_bytes(&workspace, MIB, 1).await;
    let volume =
        json!({"name": "v", "size": "64MiB", "schedules": {"backup_interval": "1s", "repository": "r"}});
    workspace.write_file("volumes.json", json!({ "volumes": [volume] }).to_string());
    assert_eq!(workspace.get_json("apply -f volumes.json").await["updated_count"], 1);
    assert_eq!(workspace.get_json("apply -f volumes.json").await["unchanged_count"], 1);
    wait_until("a backup exists", async || get_protection(&workspace).await["last_backup"].is_object()).await;
    let backup = workspace.get_json("get backups --repository r --volume v").await[0].take();
    assert!(backup["scheduled"] == true && export_backup(&workspace, &backup).await == contents);
}

#[tokio::test]
async fn manifest_restores_several_backups_into_a_new_cluster() {
    let workspace = start_cluster("").await;
    let (mut volumes, mut contents) = (Vec::new(), Vec::new());
    for (index, length) in [40 * MIB, 4096, 3 * MIB, 0, 64 * MIB].into_iter().enumerate() {
        if length > 0 {
            import_random_bytes(&workspace, length, index as u64).await;
        }
        contents.push(export_source(&workspace, "v").await);
        let id = workspace.get_json("backup volume v --repository r").await["id"].take();
        let (name, owner) =
            (format!("v{index}"), workspace.get_json("get backups --repository r").await[0]["owner"].take());
        volumes
            .push(json!({"name": name, "owner": owner, "target_node": "node-0", "source": {"backup": id}}));
    }
    workspace.run_ok("cluster down --dir cluster --remove").await;
    start_nodes(&workspace, "").await;
    volumes[1]["size"] = json!("65MiB");
    contents[1].resize(65 * MIB, 0);
    workspace.write_file("volumes.json", json!({ "volumes": volumes }).to_string());
    assert_eq!(workspace.get_json("apply -f volumes.json").await["created_count"], 5);
    assert_eq!(workspace.get_json("apply -f volumes.json").await["unchanged_count"], 5);
    for (index, expected) in contents.iter().enumerate() {
        assert!(export_source(&workspace, &format!("v{index}")).await == *expected, "volume {index}");
    }
    workspace.run_ok("verify --all").await;
}

#[tokio::test]
async fn restore_names_a_damaged_pack_serves_no_host_and_continues_on_another_node_after_its_repair() {
    let workspace = start_cluster("").await;
    let contents = import_random_bytes(&workspace, 64 * MIB, 1).await;
    let backup = workspace.get_json("backup volume v --repository r").await;
    let (id, uuid) = (get_id(&backup), workspace.get_json("get volumes v").await[0]["uuid"].take());
    let packs = workspace.get_path(&format!("my backups/unowned/{}/packs", uuid.as_str().unwrap()));
    let path = packs.read_dir().unwrap().map(|entry| entry.unwrap().path()).max().unwrap();
    let intact = fs::read(&path).unwrap();
    fs::write(&path, &intact[..MIB]).unwrap();
    let command = format!("create volume restored --from-backup {id} --target-node node-0");
    workspace.run(&command).await.expect_error(path.file_name().unwrap().to_str().unwrap());
    workspace.run(&format!("export --from-backup {id} x")).await.expect_error("damaged or foreign");
    assert!(!workspace.get_path("x").exists());
    assert!(workspace.run("export restored x").await.expect_exit_code(1).stderr.contains("has stopped"));
    workspace.run_ok("cluster kill --dir cluster node-0").await;
    fs::write(&path, intact).unwrap();
    wait_until("the restore has ended", async || {
        workspace.get_json("get volumes restored").await[0]["fill"].is_null()
    })
    .await;
    assert!(export_source(&workspace, "restored").await == contents);
}

#[tokio::test]
async fn restore_refuses_a_smaller_volume_and_another_block_size() {
    let workspace = start_cluster("").await;
    let backup = workspace.get_json("backup volume v --repository r").await;
    let create = format!("create volume w --from-backup {}", get_id(&backup));
    workspace.run(&format!("{create}0")).await.expect_error("does not exist");
    workspace.run(&format!("{create} --size 1MiB")).await.expect_error("is below");
    assert_eq!(workspace.get_json("get volumes").await.as_array().unwrap().len(), 1);

    // For another client of the API, the node makes these checks.
    let client = Client::new(&workspace.open_cluster().get_client_config()).unwrap();
    let apply_restore = async |mut spec: Value| {
        (spec["name"], spec["source"]) = (json!("w"), json!({"backup": backup["id"]}));
        client.apply(&serde_json::from_value::<ApplyRequest>(json!({"volumes": [spec]})).unwrap()).await
    };
    assert!(apply_restore(json!({})).await.unwrap_err().to_string().contains("needs a size"));
    for (spec, cause) in [
        (json!({"size": "1MiB"}), "and the volume only 1048576"),
        (json!({"size": "64MiB", "logical_block_size": 512}), "logical_block_size 4096"),
    ] {
        apply_restore(spec).await.unwrap();
        workspace.run(&create).await.expect_error(cause);
        workspace.run_ok("delete volume w --force").await;
    }
}

/// Issues a certificate for `ROLE/NAME`, and writes `NAME.toml` without the repository and `NAME-direct.toml` with it.
pub async fn add_identity(workspace: &Workspace, identity: &str) {
    workspace.run_ok(&format!("certificate issue --dir cluster/tls {identity}")).await;
    let tls = Some(TlsFiles::in_directory(&workspace.get_path(&format!("cluster/tls/{identity}"))));
    let mut config =
        ClientConfig { tls, ..ClientConfig::load(&workspace.get_path("cluster/config.toml")).unwrap() };
    let name = identity.split_once('/').unwrap().1;
    workspace.write_file(&format!("{name}-direct.toml"), toml::to_string(&config).unwrap());
    config.repositories.clear();
    workspace.write_file(&format!("{name}.toml"), toml::to_string(&config).unwrap());
}

#[tokio::test]
async fn identity_lists_restores_and_deletes_only_its_own_backups() {
    let workspace = start_cluster("--tls").await;
    for identity in ["volumes/billing", "volumes/tracking", "read-only/monitor"] {
        add_identity(&workspace, identity).await;
    }
    let contents = import_random_bytes(&workspace, MIB, 1).await;
    let mut backups = Vec::new();
    for owner in ["admin/local", "volumes/tracking", "volumes/billing"] {
        workspace.run_ok(&format!("set owner {owner} v")).await;
        backups.push(workspace.get_json("backup volume v --repository r").await);
    }
    let (ids, own_id) = (select_field(&json!(backups), "id"), get_id(&backups[2]));
    let list_ids = async |name: &str| {
        select_field(
            &workspace.get_json(&format!("--config {name}.toml get backups --repository r")).await,
            "id",
        )
    };
    let unowned_id = own_id.replace("volumes/billing/", "");
    for name in ["billing", "billing-direct"] {
        assert_eq!(list_ids(name).await, json!([own_id]));
        for (id, cause) in [
            (get_id(&backups[0]), "belongs to admin/local"),
            (get_id(&backups[1]), "belongs to volumes/tracking"),
            (&unowned_id, "has no owner"),
        ] {
            for command in ["delete backup", "create volume w --from-backup"] {
                workspace.run(&format!("--config {name}.toml {command} {id}")).await.expect_error(cause);
            }
            workspace
                .run(&format!("--config billing-direct.toml export x --from-backup {id}"))
                .await
                .expect_error(cause);
        }
    }
    let client = Client::new(&ClientConfig::load(&workspace.get_path("billing.toml")).unwrap()).unwrap();
    let request = json!({"volumes": [{"name": "w", "size": "64MiB", "source": {"backup": ids[1]}}]});
    let error = client.apply(&serde_json::from_value(request).unwrap()).await.unwrap_err();
    assert!(error.to_string().contains("belongs to volumes/tracking"), "{error}");
    workspace
        .run("--config tracking.toml backup volume v --repository r")
        .await
        .expect_error("may not use volume v");
    for name in ["monitor", "monitor-direct"] {
        workspace.run(&format!("--config {name}.toml delete backup {own_id}")).await.expect_error("may not");
        assert_eq!(list_ids(name).await, ids);
    }
    assert_eq!(select_field(&workspace.get_json("get volumes").await, "name"), json!(["v"]));

    workspace.run_ok(&format!("--config billing.toml create volume w --from-backup {own_id}")).await;
    assert!(export_source(&workspace, "w").await == contents);
    workspace.run_ok("cluster kill --dir cluster node-1").await;
    for existed in [true, false] {
        let deletion = workspace.get_json(&format!("--config billing.toml delete backup {own_id}")).await;
        assert_eq!(deletion["existed"], existed);
    }
    assert_eq!(list_ids("monitor").await, json!([ids[0], ids[1]]));
    assert!(workspace.get_json("get events --kind backup").await.to_string().contains("deleted the backup"));
}

#[tokio::test]
async fn snapshot_of_an_attached_volume_is_exported_and_leaves_no_clone() {
    let workspace = start_cluster("").await;
    let contents = import_random_bytes(&workspace, 3 * MIB, 1).await;
    workspace.run_ok("create snapshot s --volume v").await;
    import_random_bytes(&workspace, 4 * MIB, 2).await;
    workspace.run_ok(&format!("attach v --host {HOST_NQN}")).await;
    assert!(export_source(&workspace, "v@s").await == contents);
    workspace.run("export v@absent x").await.expect_error("has no snapshot");
    workspace.run("export v@s absent/x").await.expect_error("cannot create");
    assert_eq!(select_field(&workspace.get_json("get volumes").await, "name"), json!(["v"]));
}

#[tokio::test]
async fn schedule_keeps_the_snapshot_of_a_running_backup_and_ends_with_its_volume() {
    let workspace = start_cluster("--node-setting backup_bandwidth=1KiB").await;
    import_random_bytes(&workspace, 8 * MIB, 1).await;
    let list_names = async || {
        let names = select_field(&workspace.get_json("get snapshots").await, "name");
        serde_json::from_value::<Vec<String>>(names).unwrap()
    };
    workspace.run_ok("set volume v --snapshot-interval 1s --snapshot-count 60").await;
    wait_until("a snapshot exists", async || !list_names().await.is_empty()).await;
    let source = list_names().await.pop().unwrap();
    workspace.run_ok(&format!("backup volume v --repository r --snapshot {source} --no-wait")).await;
    wait_until("a later snapshot exists", async || list_names().await.last() != Some(&source)).await;
    let later = list_names().await.pop().unwrap();
    workspace.run_ok("set volume v --snapshot-count 1").await;
    wait_until("the later snapshot has expired", async || !list_names().await.contains(&later)).await;
    assert_eq!(list_names().await[0], source);

    workspace.run_ok("create snapshot manual --volume v").await;
    workspace.run_ok("delete volume v --keep-snapshots").await;
    let hidden = workspace.get_json("get snapshots manual").await[0]["volume"].take();
    let volumes = workspace.get_json(&format!("get volumes {}", hidden.as_str().unwrap())).await;
    assert_eq!(volumes[0]["protection"], Value::Null);
}
