//! Clusters of format 1 that were stopped while they recovered from a store rollback.
//!
//! The backup lists a volume on nodes 0 to 2. It was then rebuilt on nodes 3 to 5 and written, while node 2
//! was down. `VOLDRAIN_FIXTURE_BINARY` names the executable with which a missing fixture is written.

use std::fs::File;

use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;

use super::*;

const WRITTEN_BLOCKS: [Range<u64>; 2] = [0..20, 10..30];

/// Without `should_recover` the store is only marked. With it, the volume is quarantined.
async fn write_fixture(path: &Path, should_recover: bool) {
    let (workspace, binary) = (Workspace::new().await, std::env::var("VOLDRAIN_FIXTURE_BINARY").unwrap());
    let run_script = async |script: &str| {
        let mut command = tokio::process::Command::new("bash");
        command.args(["-ec", &script.replace("voldrain", &binary)]).current_dir(workspace.get_path(""));
        assert!(command.env("VOLDRAIN_CONFIG", "cluster/config.toml").status().await.unwrap().success());
    };
    run_script(&format!(
        "voldrain cluster up --dir cluster --nodes 6
        voldrain create volume v --size 16MiB --replica-nodes node-0,node-1,node-2
        voldrain attach v --host {HOST_NQN}
        voldrain get volumes v -o json > volumes.json"
    ))
    .await;
    let volumes: Value = serde_json::from_str(&workspace.read_file("volumes.json")).unwrap();
    let mut host = TestHost::open(&volumes[0], HOST_NQN).await;
    host.write(WRITTEN_BLOCKS[0].clone()).await;
    run_script(
        "sleep 2
        voldrain cluster stop --dir cluster controller-0
        cp -r cluster/controller-0/data backup
        voldrain cluster start --dir cluster controller-0
        voldrain cluster kill --dir cluster node-2
        voldrain evacuate node-0 node-1 node-2",
    )
    .await;
    host.write(WRITTEN_BLOCKS[1].clone()).await;
    run_script(
        "sleep 2
        voldrain cluster kill --dir cluster controller-0 node-3 node-4 node-5
        cp backup/* cluster/controller-0/data
        voldrain controller mark-restored --config-file cluster/controller-0/config.toml",
    )
    .await;
    if should_recover {
        run_script(
            "voldrain cluster start --dir cluster controller-0
            voldrain recover store --accept-rollback
            sleep 2
            voldrain describe volume v | grep 'a newer replica may be on'",
        )
        .await;
    }
    run_script("voldrain cluster down --dir cluster").await;
    let mut archive = tar::Builder::new(GzEncoder::new(File::create_new(path).unwrap(), Compression::best()));
    archive.mode(tar::HeaderMode::Deterministic);
    for daemon in workspace.open_cluster().get_daemons() {
        archive.append_dir_all(format!("{}/data", daemon.name), daemon.get_data_directory()).unwrap();
    }
    archive.into_inner().unwrap().finish().unwrap();
}

async fn check_upgrade(name: &str, should_recover: bool) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures-rollback").join(name);
    if !path.exists() {
        write_fixture(&path, should_recover).await;
    }
    let workspace = Workspace::with_cluster("--nodes 6").await;
    workspace.run_ok("cluster down --dir cluster").await;
    let cluster = workspace.open_cluster();
    cluster
        .get_daemons()
        .iter()
        .for_each(|daemon| std::fs::remove_dir_all(daemon.get_data_directory()).unwrap());
    tar::Archive::new(GzDecoder::new(File::open(path).unwrap()))
        .unpack(workspace.get_path("cluster"))
        .unwrap();
    cluster.spawn(&["controller-0", "node-0", "node-1", "node-2"]).unwrap();
    wait_until("the volume waits for the nodes of its newer replicas", async || {
        workspace.run("status").await.stdout.contains("may be on node-3, node-4, node-5;")
    })
    .await;
    cluster.spawn(&["node-3", "node-4", "node-5"]).unwrap();
    workspace.run_ok("wait").await;
    let mut host = TestHost::connect(&workspace, HOST_NQN).await;
    for (blocks, byte) in WRITTEN_BLOCKS.into_iter().zip(1..) {
        host.expected_bytes[blocks.start as usize..blocks.end as usize].fill(byte);
    }
    let fixture = Fixture { workspace, host };
    fixture.check_recovery().await;
    assert!(
        ["inventory", "seen-revision"]
            .iter()
            .all(|name| !fixture.get_data_directory("node-3").join(name).exists())
    );
}

#[tokio::test]
async fn marked_store_of_format_1_recovers_after_the_upgrade() {
    check_upgrade("marked.tar.gz", false).await;
}

#[tokio::test]
async fn quarantined_volume_of_format_1_recovers_after_the_upgrade() {
    check_upgrade("quarantined.tar.gz", true).await;
}
