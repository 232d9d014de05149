//! SeaweedFS on loopback, as the S3 server of a local cluster. The repository has that endpoint and its credentials.

use std::net::SocketAddr;
use std::process::Stdio;

use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::process::Child;
use voldrain_cluster::reserve_address;

use crate::harness::{Workspace, wait_until};

/// That of the user `test`, who may do everything, and of the user `tenant`, who may do nothing without a policy.
pub const SECRET: &str = "the/secret+of+this+test";

pub struct Server {
    pub process: Child,
    plain_address: SocketAddr,
    /// The options of `cluster up` that make its bucket the repository `r`.
    pub cluster_options: String,
}

/// Writes a self-signed certificate for the loopback address to `NAME.crt`, and its key to `NAME.key`.
pub async fn write_certificate(workspace: &Workspace, name: &str) {
    let options = format!(
        "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name} -out {name}.crt -keyout {name}.key \
         -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    );
    assert!(
        workspace.build_command("openssl").args(options.split(' ')).output().await.unwrap().status.success()
    );
}

impl Server {
    /// With `has_tls`, the repository trusts the file `s3.crt`.
    pub async fn start(workspace: &Workspace, has_tls: bool) -> Self {
        let default_directory = || format!("{}/.cache/voldrain/seaweedfs", std::env::var("HOME").unwrap());
        let program =
            std::env::var("VOLDRAIN_SEAWEEDFS").unwrap_or_else(|_| default_directory()) + "/bin/weed";
        let identities = [("test", json!(["Admin"])), ("tenant", json!([]))].map(|(name, actions)| {
            json!({"name": name, "credentials": [{"accessKey": name, "secretKey": SECRET}], "actions": actions})
        });
        workspace.write_file("s3.json", json!({ "identities": identities }).to_string());
        write_certificate(workspace, "s3").await;
        let [master, volume, filer, s3] = [(); 4].map(|()| [(); 2].map(|()| reserve_address().unwrap()));
        let (plain_address, tls_address) = (s3[0], reserve_address().unwrap());
        let options = "server -dir=. -ip=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=1024 -volume.max=32 \
                       -volume.minFreeSpace=0 -filer.localSocket=filer.sock -s3 -s3.config=s3.json -s3.port.iceberg=0 \
                       -s3.localSocket=s3.sock -s3.cert.file=s3.crt -s3.key.file=s3.key";
        let mut command = workspace.build_command(&program);
        command.args(options.split(' ')).arg(format!("-s3.port.https={}", tls_address.port()));
        for (name, [http, grpc]) in [("master", master), ("volume", volume), ("filer", filer), ("s3", s3)] {
            command.args([
                format!("-{name}.port={}", http.port()),
                format!("-{name}.port.grpc={}", grpc.port()),
            ]);
        }
        let log = std::fs::File::create(workspace.get_path("weed.log")).unwrap();
        let process =
            command.stdout(log.try_clone().unwrap()).stderr(log).spawn().expect("SeaweedFS is installed");

        write_credentials(workspace, "credentials", "test", SECRET);
        let format_path = |name| workspace.get_path(name).display().to_string();
        let mut settings = vec![("credentials_file", format_path("credentials"))];
        match has_tls {
            true => settings
                .extend([("endpoint", format!("https://{tls_address}")), ("ca_file", format_path("s3.crt"))]),
            false => settings.push(("endpoint", format!("http://{plain_address}"))),
        }
        let options =
            settings.iter().map(|(key, value)| format!(" --node-setting repositories.r.{key}={value}"));
        let cluster_options = format!("--repository 'r=s3://backups/site 1'{}", String::from_iter(options));
        let server = Self { process, plain_address, cluster_options };
        wait_until("the bucket exists", async || server.put_bucket(workspace, "", "").await).await;
        server
    }

    /// Returns whether the server has accepted the request.
    pub async fn put_bucket(&self, workspace: &Workspace, query: &str, body: &str) -> bool {
        let mut curl = workspace.build_command("curl");
        curl.args("--fail --noproxy * --aws-sigv4 aws:amz:us-east-1:s3 --config - -X PUT".split(' '));
        curl.args(["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--data-binary", body]);
        let mut curl = curl
            .arg(format!("http://{}/backups{query}", self.plain_address))
            .stdin(Stdio::piped())
            .spawn()
            .unwrap();
        curl.stdin.take().unwrap().write_all(format!("user = \"test:{SECRET}\"").as_bytes()).await.unwrap();
        curl.wait().await.unwrap().success()
    }
}

pub fn write_credentials(workspace: &Workspace, file_name: &str, user: &str, secret: &str) {
    workspace.write_file(
        file_name,
        format!("[default]\naws_access_key_id = {user}\naws_secret_access_key = {secret}\n"),
    );
}
