//! Backups in a bucket.

use serde_json::json;

use crate::harness::{Workspace, select_field, wait_until};
use crate::s3_server::{SECRET, Server, write_certificate, write_credentials};
use crate::volume_backups::{add_identity, export_source, get_id, import_random_bytes};

#[tokio::test]
#[ignore = "needs SeaweedFS, curl and openssl"]
async fn encrypted_backups_in_a_bucket_restore_a_lost_cluster() {
    let (workspace, key) = (Workspace::new().await, "5a".repeat(32));
    let mut server = Server::start(&workspace, true).await;
    let key_option =
        format!("--node-setting repositories.r.key_file={}", workspace.get_path("key").display());
    let start_command = format!("cluster up --dir cluster --nodes 3 {} {key_option}", server.cluster_options);
    workspace.write_file("key", &key);
    workspace.run_ok(&start_command).await;
    workspace.run_ok("create volume v --size 64MiB").await;
    import_random_bytes(&workspace, 40 << 20, 1).await;
    write_credentials(&workspace, "credentials", "test", "another-secret");
    workspace.run("backup volume v --repository r").await.expect_error("refuses the credentials");
    write_credentials(&workspace, "credentials", "test", SECRET);
    let first = workspace.get_json("backup volume v --repository r").await;
    let contents = import_random_bytes(&workspace, 1 << 20, 2).await;
    let second = workspace.get_json("backup volume v --repository r").await;
    assert_eq!(second["changed_bytes"], 1 << 20);
    workspace.write_file("key", "a5".repeat(32));
    workspace.run("backup volume v --repository r").await.expect_error("another key");
    workspace.run("get backups --repository r").await.expect_error("another key");
    workspace.write_file("key", &key);
    let certificate = workspace.read_file("s3.crt");
    write_certificate(&workspace, "other").await;
    workspace.write_file("s3.crt", workspace.read_file("other.crt"));
    workspace.run("get backups --repository r").await.expect_error("invalid peer certificate");
    workspace.write_file("s3.crt", certificate);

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

    server.process.kill().await.unwrap();
    let outcome = workspace.run("backup volume v --repository r").await.expect_exit_code(1);
    assert!(
        outcome.stderr.contains("cannot access repository r") && outcome.stderr.contains("refused"),
        "{outcome:?}"
    );
}

/// The policy is that of docs/backups.md, with the principal in the form that SeaweedFS takes.
#[tokio::test]
#[ignore = "needs SeaweedFS, curl and openssl"]
async fn bucket_policy_confines_a_client_to_its_owner_whatever_its_certificate() {
    let workspace = Workspace::new().await;
    let server = Server::start(&workspace, true).await;
    workspace.run_ok(&format!("cluster up --dir cluster --nodes 3 --tls {}", server.cluster_options)).await;
    workspace.run_ok("create volume v --size 64MiB --owner volumes/billing-2").await;
    let contents = import_random_bytes(&workspace, 1 << 20, 1).await;
    let foreign = workspace.get_json("backup volume v --repository r").await;
    workspace.run_ok("set owner volumes/billing v").await;
    let own = workspace.get_json("backup volume v --repository r").await;

    let (bucket, prefix) = ("arn:aws:s3:::backups", "site 1/volumes/billing/*");
    let mut statements = [
        json!({"Action": "s3:GetObject", "Resource": format!("{bucket}/site 1/voldrain-repository")}),
        json!({"Action": ["s3:GetObject", "s3:PutObject", "s3:DeleteObject"], "Resource": format!("{bucket}/{prefix}")}),
        json!({"Action": "s3:ListBucket", "Resource": [bucket, format!("{bucket}/*")], "Condition": {"StringLike": {"s3:prefix": prefix}}}),
    ];
    for statement in &mut statements {
        (statement["Effect"], statement["Principal"]) =
            (json!("Allow"), json!("arn:aws:iam::000000000000:user/tenant"));
    }
    let policy = json!({"Version": "2012-10-17", "Statement": statements});
    assert!(server.put_bucket(&workspace, "?policy=", &policy.to_string()).await);
    write_credentials(&workspace, "tenant-credentials", "tenant", SECRET);
    add_identity(&workspace, "volumes/billing").await;
    add_identity(&workspace, "admin/unchecked").await;
    for name in ["billing-direct.toml", "unchecked-direct.toml"] {
        workspace.write_file(name, workspace.read_file(name).replace("/credentials", "/tenant-credentials"));
    }
    workspace.run_ok("cluster down --dir cluster").await;

    let list_command = "--config billing-direct.toml get backups --repository r";
    wait_until("the policy applies", async || workspace.run(list_command).await.exit_code == Some(0)).await;
    assert_eq!(select_field(&workspace.get_json(list_command).await, "id"), json!([own["id"]]));
    let [own_id, foreign_id] = [&own, &foreign].map(get_id);
    for command in [
        "get backups --repository r".to_owned(),
        format!("export --from-backup {foreign_id} x"),
        format!("delete backup {foreign_id}"),
    ] {
        workspace
            .run(&format!("--config unchecked-direct.toml {command}"))
            .await
            .expect_error("AccessDenied");
    }
    assert!(
        export_source(&workspace, &format!("--config billing-direct.toml --from-backup {own_id}")).await
            == contents
    );
    workspace.run_ok(&format!("--config billing-direct.toml delete backup {own_id}")).await;
    assert_eq!(
        select_field(&workspace.get_json("get backups --repository r").await, "id"),
        json!([foreign_id])
    );
}
