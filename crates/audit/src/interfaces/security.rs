//! The roles, certificates and defaults of docs/security.md.

use anyhow::{Result, ensure};
use serde_json::json;

use super::local_cluster::{HOST_NQN, LocalCluster, expect_equal, expect_text, list_field, wait_until};

const TRUST_CA: &str = "--cacert cluster/tls/ca.crt";
/// The status of a call whose TLS handshake failed.
const NO_ANSWER: u16 = 0;

fn build_curl_options(identity_directory: &str) -> String {
    format!("{TRUST_CA} --cert {identity_directory}/tls.crt --key {identity_directory}/tls.key")
}

async fn wait_for_status(cluster: &LocalCluster, status: u16, identity_directory: &str) -> Result<()> {
    let options = build_curl_options(identity_directory);
    wait_until(async || cluster.expect_status(status, "/v1/status", &options).await).await.map(drop)
}

/// Lists the calls of docs/security.md that `identity` may make beyond reading. `volume` stands for one volume's path.
fn list_allowed_changes(identity: &str) -> Vec<&'static str> {
    let paths = match identity {
        "maintenance/local" => {
            "cordon uncordon drains evacuate rebalance rebalance-replicas background rollouts \
             rollouts/{label}/actions volume/move volume/move-replica volume/verify"
        }
        "volumes/local" => {
            "apply backups volumes volume volume/grow volume/attach volume/detach volume/verify \
             volume/allocation volume/backup volume/start-transfer volume/end-transfer volume/revert snapshots snapshots/{name}"
        }
        _ => "",
    };
    paths.split_whitespace().collect()
}

/// Tries every call of the OpenAPI document with every identity that is not an admin.
pub async fn check_roles(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start("--nodes 1 --tls").await?;
    let snapshot = cluster.take_snapshot().await?;
    let document = cluster.api.get("/v1/openapi.json").await?;
    let calls: Vec<_> = (document["paths"].as_object().into_iter().flatten())
        .flat_map(|(path, item)| {
            item.as_object().into_iter().flatten().map(move |(method, _)| (method.to_uppercase(), path))
        })
        .collect();
    ensure!(calls.len() >= 37, "the OpenAPI document has only the calls {calls:?}");
    cluster.run("voldrain certificate issue --dir cluster/tls maintenance/local volumes/local").await?;
    for identity in
        ["read-only/local", "maintenance/local", "volumes/local", "node/node-0", "controller", "none"]
    {
        let options = match identity {
            "none" => TRUST_CA.to_owned(),
            _ => build_curl_options(&format!("cluster/tls/{identity}")),
        };
        for (method, path) in &calls {
            let is_public = ["/healthz", "/readyz"].contains(&path.as_str());
            let is_query =
                ["/v1/drain-status", "/v1/drain-plan", "/v1/rollout-plan", "/v1/ok-to-stop", "/v1/wait"]
                    .contains(&path.as_str());
            let is_allowed = is_public
                || identity.ends_with("/local") && (method == "GET" || is_query)
                || list_allowed_changes(identity)
                    .contains(&&path.replace("/v1/", "").replace("volumes/{name}", "volume")[..]);
            // The invalid `after` ends a watch that is allowed.
            let url = format!("{}?after=x", path.replace(['{', '}'], ""));
            // Likewise, the invalid body ends a change that is allowed.
            let body = if is_allowed { "x" } else { "{}" };
            let (status, body) =
                cluster.send_request(&url, &format!("{options} -X {method} -d {body}")).await?;
            ensure!(
                status != NO_ANSWER && (status != 403) == is_allowed,
                "{method} {path} as {identity} answered {status}: {body}"
            );
        }
    }
    cluster.expect_unchanged(&snapshot).await?;

    cluster.run("voldrain certificate issue --dir other-ca admin/local").await?;
    cluster.expect_status(NO_ANSWER, "/v1/status", &build_curl_options("other-ca/admin/local")).await?;
    cluster.expect_status(NO_ANSWER, "/healthz", &format!("{TRUST_CA} --tls-max 1.2")).await?;
    cluster.run("voldrain cordon node-0 --label x").await?;
    let events = cluster.query("get events --kind cordon").await?;
    expect_equal("the actors", list_field(&events, "actor"), json!(["admin/local"]))
}

/// A node joins only under the name in its certificate, and only with the cluster's CA.
pub async fn check_node_identity(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start("--nodes 1 --tls").await?;
    cluster
        .run("for ca in cluster/tls other-ca; do voldrain certificate issue --dir $ca node/new; done")
        .await?;
    cluster.run("cp cluster/tls/ca.crt other-ca/node/new/").await?;
    let build_node = |identity_directory| {
        cluster.build_node_command(&format!("--name new --tls-dir {identity_directory}"), 2)
    };
    expect_equal("the exit code", build_node("cluster/tls/node/node-0")?.status().await?.code(), Some(1))?;
    expect_text("the node's log", &cluster.read_file("log")?, "node/node-0")?;

    let mut node = build_node("other-ca/node/new")?.spawn()?;
    wait_until(async || expect_text("the node's log", &cluster.read_file("log")?, "UnknownCA")).await?;
    cluster.expect_exit(1, "voldrain get nodes new").await?;
    node.kill().await?;

    let _node = build_node("cluster/tls/node/new")?.spawn()?;
    wait_until(async || cluster.run("voldrain wait new").await).await.map(drop)
}

pub async fn check_certificate_renewal(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start("--nodes 1 --tls").await?;
    cluster.run("voldrain certificate issue --dir cluster/tls admin/short --valid-for 1s").await?;
    wait_for_status(cluster, NO_ANSWER, "cluster/tls/admin/short").await?;
    cluster.run("voldrain certificate issue --dir cluster/tls admin/short --renew").await?;
    wait_for_status(cluster, 200, "cluster/tls/admin/short").await?;

    // The running controller presents its new certificate, and ignores one of another identity.
    let options = format!("{TRUST_CA} --connect-to ::127.0.0.1:");
    let script = format!(
        "curl --silent --fail {options} {}/healthz",
        cluster.endpoint.replace("127.0.0.1", "new.example")
    );
    cluster.expect_exit(60, &script).await?;
    cluster
        .run("voldrain certificate issue --dir cluster/tls controller --renew --host-name new.example")
        .await?;
    wait_until(async || cluster.run(&script).await).await?;
    cluster.run("cp cluster/tls/node/node-0/tls.* cluster/tls/controller/").await?;
    wait_until(async || {
        expect_text("the log", &cluster.read_file("cluster/controller-0/log")?, "node/node-0")
    })
    .await?;
    cluster.run(&script).await.map(drop)
}

/// Clients and nodes connect after every step, and a deleted identity is refused after the last.
pub async fn check_ca_rotation(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start("--nodes 3 --tls").await?;
    cluster.create_volumes(1, json!({})).await?;
    cluster
        .run("voldrain certificate issue --dir cluster/tls admin/revoked; mv cluster/tls/admin/revoked .")
        .await?;
    cluster.expect_exit(1, "voldrain certificate rotate-ca --dir cluster/tls activate").await?;
    for (step, revoked_status) in [("prepare", 200), ("activate", 200), ("finish", NO_ANSWER)] {
        cluster.run(&format!("voldrain certificate rotate-ca --dir cluster/tls {step}")).await?;
        wait_for_status(cluster, 200, "cluster/tls/admin/local").await?;
        cluster.run("for verb in kill start; do voldrain cluster $verb --dir cluster node-0; done").await?;
        cluster.run("voldrain wait node-0; voldrain wait").await?;
        wait_for_status(cluster, revoked_status, "revoked").await?;
    }
    Ok(())
}

/// No daemon listens beyond loopback without TLS, and no secret or key is readable by others.
pub async fn check_safe_defaults(cluster: &mut LocalCluster) -> Result<()> {
    let node = "node run --controllers 127.0.0.1:1 --advertise-address 127.0.0.1";
    for listener in [
        "controller run --api-listen",
        "controller run --node-listen",
        &format!("{node} --nvme-listen"),
        &format!("{node} --replication-listen"),
    ] {
        for address in ["0.0.0.0:7000", "192.0.2.1:7000"] {
            let output =
                cluster.expect_exit(1, &format!("voldrain {listener} {address} --data-dir data")).await?;
            expect_text(listener, &output.stderr, "tls_dir")?;
        }
    }

    cluster.start("--nodes 1 --tls").await?;
    cluster.run(&format!("voldrain host-secret set --host {HOST_NQN} --file secret --generate")).await?;
    cluster.create_volumes(1, json!({"replicas": 1, "hosts": [HOST_NQN]})).await?;
    cluster
        .run("for listing in hosts volumes events; do voldrain get $listing -o json; done >listings")
        .await?;
    let patterns = r#"-e "$(cut -d: -f3 secret)" -e 'PRIVATE KEY'"#;
    let files = cluster.run(&format!("grep -rlF {patterns} . | xargs stat --format '%a %n'")).await?;
    expect_text("the files with secrets", &files, "600 ./secret")?;
    ensure!(files.lines().all(|line| line.starts_with("600 ")), "others can read secrets: {files}");
    Ok(())
}
