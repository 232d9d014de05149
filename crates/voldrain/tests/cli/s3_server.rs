//! SeaweedFS on loopback, as the S3 server of a local cluster. The repository has that endpoint and its credentials.

use std::process::Stdio;

use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::process::Child;
use voldrain_cluster::reserve_address;

use crate::harness::{Workspace, wait_until};

pub const SECRET: &str = "the/secret+of+this+test";

/// Starts the server, and returns the options of `cluster up` that make its bucket the repository `r`.
pub async fn start_server(workspace: &Workspace) -> (Child, String) {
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
        "-master.volumeSizeLimitMB=1024",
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
    write_credentials(workspace, SECRET);
    let credentials = workspace.get_path("credentials").display().to_string();
    let settings = [("endpoint", format!("http://{}", s3[0])), ("credentials_file", credentials)];
    let settings =
        settings.map(|(key, value)| format!("--node-setting repositories.r.{key}={value}")).join(" ");
    (server, format!("--repository 'r=s3://backups/site 1' {settings}"))
}

pub fn write_credentials(workspace: &Workspace, secret: &str) {
    workspace.write_file(
        "credentials",
        format!("[default]\naws_access_key_id = test\naws_secret_access_key = {secret}\n"),
    );
}
