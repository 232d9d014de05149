//! Backups in a bucket of SeaweedFS, which runs on loopback. Every repository here has that endpoint and its credentials.

use std::net::SocketAddr;
use std::process::Stdio;

use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::process::Child;
use voldrain_cluster::reserve_address;

use crate::harness::{Workspace, wait_until};
use crate::volume_backups::{export_source, get_id, import_random_bytes};

const SECRET: &str = "the/secret+of+this+test";

/// Starts the server, with the bucket `backups`, and returns its endpoint.
async fn start_server(workspace: &Workspace) -> (Child, SocketAddr) {
    let default_directory = || format!("{}/.cache/voldrain/seaweedfs", std::env::var("HOME").unwrap());
    let program = std::env::var("VOLDRAIN_SEAWEEDFS").unwrap_or_else(|_| default_directory()) + "/bin/weed";
    let credentials = [json!({"accessKey": "test", "secretKey": SECRET})];
    let identity = json!({"name": "test", "credentials": credentials, "actions": ["Admin"]});
    workspace.write_file("s3.json", json!({"identities": [identity]}).to_string());
    let [master, volume, filer, s3] = [(); 4].map(|()| [(); 2].map(|()| reserve_address().unwrap()));
    let mut command = workspace.build_command(&program);
    command.args([
        "server",
        "-dir=.",
        "-ip=127.0.0.1",
        "-master.telemetry=false",
        "-master.volumeSizeLimitMB=64",
    ]);
    command.args([
        "-s3",
        "-s3.config=s3.json",
        "-s3.port.iceberg=0",
        "-volume.max=32",
        "-volume.minFreeSpace=0",
    ]);
    command.args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]);
    for (name, [http, grpc]) in [("master", master), ("volume", volume), ("filer", filer), ("s3", s3)] {
        command.args([format!("-{name}.port={}", http.port()), format!("-{name}.port.grpc={}", grpc.port())]);
    }
    let log = std::fs::File::create(workspace.get_path("weed.log")).unwrap();
    let server =
        command.stdout(log.try_clone().unwrap()).stderr(log).spawn().expect("SeaweedFS is installed");
    let url = format!("http://{}/backups", s3[0]);
    wait_until("the bucket exists", async || {
        let mut curl = workspace.build_command("curl");
        curl.args([
            "--fail",
            "--noproxy",
            "*",
            "--aws-sigv4",
            "aws:amz:us-east-1:s3",
            "--config",
            "-",
            "-X",
            "PUT",
            &url,
        ]);
        curl.args(["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]);
        let mut curl = curl.stdin(Stdio::piped()).spawn().unwrap();
        curl.stdin.take().unwrap().write_all(format!("user = \"test:{SECRET}\"").as_bytes()).await.unwrap();
        curl.wait().await.unwrap().success()
    })
    .await;
    (server, s3[0])
}

fn write_credentials(workspace: &Workspace, secret: &str) {
    workspace.write_file(
        "credentials",
        format!("[default]\naws_access_key_id = test\naws_secret_access_key = {secret}\n"),
    );
}

async fn start_cluster(workspace: &Workspace, endpoint: SocketAddr) {
    let [credentials, key] =
        ["credentials", "key"].map(|name| workspace.get_path(name).display().to_string());
    let settings =
        [("endpoint", format!("http://{endpoint}")), ("credentials_file", credentials), ("key_file", key)];
    let settings =
        settings.map(|(key, value)| format!("--node-setting repositories.r.{key}={value}")).join(" ");
    workspace
        .run_ok(&format!(
            "cluster up --dir cluster --nodes 3 --repository 'r=s3://backups/site 1' {settings}"
        ))
        .await;
}

#[tokio::test]
#[ignore = "needs SeaweedFS and curl"]
async fn encrypted_backups_in_a_bucket_restore_a_lost_cluster() {
    let (workspace, key) = (Workspace::new().await, "5a".repeat(32));
    let (mut server, endpoint) = start_server(&workspace).await;
    workspace.write_file("key", &key);
    start_cluster(&workspace, endpoint).await;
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
    start_cluster(&workspace, endpoint).await;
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
