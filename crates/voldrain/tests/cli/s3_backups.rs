//! Backups in a bucket.

use crate::harness::Workspace;
use crate::s3_server::{SECRET, start_server, write_credentials};
use crate::volume_backups::{export_source, get_id, import_random_bytes};

#[tokio::test]
#[ignore = "needs SeaweedFS and curl"]
async fn encrypted_backups_in_a_bucket_restore_a_lost_cluster() {
    let (workspace, key) = (Workspace::new().await, "5a".repeat(32));
    let (mut server, options) = start_server(&workspace).await;
    let key_option =
        format!("--node-setting repositories.r.key_file={}", workspace.get_path("key").display());
    let start_command = format!("cluster up --dir cluster --nodes 3 {options} {key_option}");
    workspace.write_file("key", &key);
    workspace.run_ok(&start_command).await;
    workspace.run_ok("create volume v --size 64MiB").await;
    import_random_bytes(&workspace, 40 << 20, 1).await;
    write_credentials(&workspace, "another-secret");
    workspace.run("backup volume v --repository r").await.expect_error("refuses the credentials");
    write_credentials(&workspace, SECRET);
    let first = workspace.get_json("backup volume v --repository r").await;
    let contents = import_random_bytes(&workspace, 1 << 20, 2).await;
    let second = workspace.get_json("backup volume v --repository r").await;
    assert_eq!(second["changed_bytes"], 1 << 20);
    workspace.write_file("key", "a5".repeat(32));
    workspace.run("backup volume v --repository r").await.expect_error("another key");
    workspace.run("get backups --repository r").await.expect_error("another key");
    workspace.write_file("key", &key);

    let mut search = workspace.build_command("grep");
    search.args(["-rlF", "-e", SECRET, "-e", "another-secret", "-e", &key, "cluster"]);
    assert_eq!(search.output().await.unwrap().status.code(), Some(1), "a file of the cluster has a secret");
    workspace.run_ok("cluster down --dir cluster --remove").await;
    workspace.run_ok(&start_command).await;
    workspace.run_ok(&format!("delete backup {}", get_id(&first))).await;
    let backups = workspace.get_json("get backups --repository r").await;
    assert_eq!((backups.as_array().unwrap().len(), &backups[0]["id"]), (1, &second["id"]));
    workspace.run_ok(&format!("create volume v --from-backup {}", get_id(&second))).await;
    assert!(export_source(&workspace, "v").await == contents);

    server.kill().await.unwrap();
    let outcome = workspace.run("backup volume v --repository r").await.expect_exit_code(1);
    assert!(
        outcome.stderr.contains("cannot access repository r") && outcome.stderr.contains("refused"),
        "{outcome:?}"
    );
}
