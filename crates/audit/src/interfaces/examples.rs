//! Runs the shell examples of the documentation as they are written.

use anyhow::{Context, Result};
use serde_json::{Value, json};

use super::local_cluster::{HOST_NQN, LocalCluster, expect_equal, expect_text, list_field, wait_until};
use crate::api::get_items;

/// Returns the first code block of `document` that contains `text`.
fn find_block<'a>(document: &'a str, text: &str) -> Result<&'a str> {
    let mut blocks =
        document.split("```").skip(1).step_by(2).filter_map(|block| Some(block.split_once('\n')?.1));
    blocks.find(|block| block.contains(text)).with_context(|| format!("no example contains {text:?}"))
}

pub async fn check_readme(cluster: &mut LocalCluster) -> Result<()> {
    let block = find_block(include_str!("../../../../README.md"), "voldrain cluster up")?;
    let output =
        cluster.run(&format!("cargo() {{ :; }}\n{}", block.replace("/tmp/voldrain", "cluster"))).await?;
    expect_text("the rollout's result", &output, "completed")
}

pub async fn check_local_cluster_example(cluster: &mut LocalCluster) -> Result<()> {
    let document = include_str!("../../../../docs/cli.md");
    cluster.run(&find_block(document, "voldrain cluster up")?.replace("/tmp/lab", "cluster")).await?;
    expect_equal("the existence of the directory", cluster.directory.join("cluster").exists(), false)?;
    cluster.start("--nodes 3").await?;
    cluster.write_file("manifest.yaml", find_block(document, "volumes:")?)?;
    expect_equal(
        "the created count",
        &cluster.query("apply -f manifest.yaml").await?["created_count"],
        &json!(1),
    )
}

/// `ssh` stops or restarts the local daemon. Waves of 10 nodes need others for the targets and the deltas.
pub async fn check_runbook(cluster: &mut LocalCluster) -> Result<()> {
    cluster.start("--nodes 13").await?;
    let ssh = r#"#!/bin/sh -e
        voldrain cluster stop --dir cluster "${1#root@}"
        case "$*" in *disable*) ;; *) voldrain cluster start --dir cluster "${1#root@}" ;; esac"#;
    cluster.write_file("ssh", ssh)?;
    cluster
        .run("chmod +x ssh; voldrain create volume db-1 --size 1MiB --replica-nodes node-1,node-2,node-4")
        .await?;
    for text in [
        "--label kernel",
        "voldrain ok-to-stop",
        "voldrain get drains",
        "voldrain evacuate",
        "systemctl restart",
    ] {
        let block = find_block(include_str!("../../../../docs/runbook.md"), text)?;
        cluster.run(&format!("PATH=$PWD:$PATH\n{}", block.replace("store-", "node-"))).await?;
    }
    expect_equal("the node count", &cluster.query("status").await?["node_count"], &json!(12))
}

/// Each machine is a directory and an address. `scp` copies locally, and the check starts the daemons.
pub async fn check_installation_guide(cluster: &mut LocalCluster) -> Result<()> {
    let document = include_str!("../../../../docs/install.md");
    let prelude = format!(
        r#"HOME=$PWD; ssh() {{ echo {HOST_NQN}; }}; chown() {{ :; }}; systemctl() {{ :; }}
        scp() {{ target=${{!#}}; cp "${{@:1:$#-1}}" ~/"${{target/:/}}"; }}
        mkdir -p ~/root@{{store-1,store-2,store-3,host-1}}/etc/{{voldrain,default}}
        "#
    );
    cluster.run(&(prelude.clone() + find_block(document, "certificate issue")?)).await?;

    let mut daemons = Vec::new();
    for number in 1..=3 {
        let root = format!("{}/root@store-{number}", cluster.directory.display());
        let script = [find_block(document, "ETCD_NAME")?, find_block(document, ">controller.toml")?]
            .concat()
            .replace(
                "name=store-1 address=192.0.2.1",
                &format!("name=store-{number} address=192.0.2.{number}"),
            )
            .replace("/etc/", &format!("{root}/etc/"))
            .replace("/var/", &format!("{root}/var/"));
        cluster.run(&(prelude.clone() + &script)).await?;
        for command in [
            "set -a; . etc/default/etcd; exec etcd 2>etcd.log",
            "exec voldrain controller run --config-file etc/voldrain/controller.toml 2>controller.log",
            "exec voldrain node run --config-file etc/voldrain/node.toml 2>node.log",
        ] {
            daemons.push(cluster.build_command(command).current_dir(&root).spawn()?);
        }
    }

    let workstation = prelude + find_block(document, ">client.toml")?;
    wait_until(async || cluster.run(&format!("{workstation} voldrain wait store-1 store-2 store-3")).await)
        .await?;
    cluster.run(&(workstation + find_block(document, "voldrain attach")?)).await?;
    let hosts = cluster.query("--config voldrain/client.toml get hosts").await?;
    expect_equal("the host", json!([hosts[0]["has_secret"], hosts[0]["volume_count"]]), json!([true, 1]))?;

    // Only the leader answers, and a standby says so.
    let identity = "voldrain/pki/admin/operator";
    let options = format!("--cacert {identity}/ca.crt --cert {identity}/tls.crt --key {identity}/tls.key");
    let endpoints =
        list_field(&cluster.query("--config voldrain/client.toml get controllers").await?, "endpoint");
    wait_until(async || {
        let mut answers = Vec::new();
        for endpoint in get_items(&endpoints) {
            let output = cluster.run(&format!("curl --silent {options} {endpoint}/v1/nodes")).await?;
            answers.push(serde_json::from_str::<Value>(&output)?["kind"].to_string());
        }
        answers.sort();
        expect_equal("the controllers' error kinds", answers.join(" "), r#""not-leader" "not-leader" null"#)
    })
    .await
}
