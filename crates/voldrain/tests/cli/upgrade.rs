//! Data directories and a store written by a released version must stay readable.
//!
//! To add the fixture of a release, run this module's tests with `VOLDRAIN_WRITE_FIXTURE=1`.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde_json::json;
use voldrain_client::{Endpoint, Host, HostConfig, HostSecret, Volume};

use crate::harness::{HOST_NQN, Workspace, wait_until};

const CLUSTER_OPTIONS: &str = "--nodes 3";
const SECRET: &str = "DHHC-1:00:6mL/OJrFlFT/Q+iIkfu6Dba0Z0wcnZ+6bHp7c7z3cfFRj+zo:";
const BLOCK_SIZE: usize = 4096;
/// The byte that fills each of the first blocks of the fixture's volume. Zero was never written.
const BLOCK_VALUES: [u8; 4] = [1, 22, 0, 33];

fn get_fixture_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

async fn open_volume(workspace: &Workspace) -> (Host, Volume) {
    let client = workspace.open_cluster().create_client().unwrap();
    let attachment = client.get_volume("volume-0").await.unwrap().attachments.remove(0);
    let endpoints =
        attachment.paths.into_iter().map(|path| Endpoint { address: path.address, port: path.port });
    let mut config = HostConfig::new(HOST_NQN, endpoints.collect());
    config.secret = Some(HostSecret(SECRET.to_owned()));
    let host = Host::start(config).unwrap();
    let volume = host.open_volume(attachment.nsid).await.unwrap();
    (host, volume)
}

/// Archives a cluster with a drain label, a stale replica, and writes both in replica files and
/// only in the log.
async fn write_fixture(path: &Path) {
    let workspace = Workspace::with_cluster(CLUSTER_OPTIONS).await;
    workspace.create_volumes(1).await;
    workspace.write_file("secret", SECRET);
    workspace.run_ok(&format!("host-secret set --host {HOST_NQN} --file secret")).await;
    let (_host, volume) = open_volume(&workspace).await;
    let write_block = async |block_index: usize, value: u8| {
        volume.write((block_index * BLOCK_SIZE) as u64, Bytes::from(vec![value; BLOCK_SIZE])).await.unwrap();
    };
    write_block(0, BLOCK_VALUES[0]).await;
    write_block(1, 2).await;
    for node in ["node-0", "node-1", "node-2"] {
        workspace.run_ok(&format!("cluster stop --dir cluster {node}")).await;
        workspace.run_ok(&format!("cluster start --dir cluster {node}")).await;
        workspace.run_ok("wait").await;
        let path = workspace.get_path(&format!("cluster/{node}/data/shard-0/container-0"));
        wait_until("the container has the first block", async || {
            fs::read(&path).unwrap().chunks(BLOCK_SIZE).any(|block| block == [BLOCK_VALUES[0]; BLOCK_SIZE])
        })
        .await;
    }
    workspace.run_ok("drain node-2 --label patch --retire").await;
    workspace.run_ok("cluster stop --dir cluster node-2").await;
    write_block(1, BLOCK_VALUES[1]).await;
    write_block(3, BLOCK_VALUES[3]).await;
    workspace.run_ok("backup store backup").await;
    workspace.run_ok("cluster kill --dir cluster controller-0").await;
    // The copy of a killed node is refused as a clone, so the nodes stop cleanly and get their logs back.
    for node in ["node-0", "node-1"] {
        let paths = workspace.get_path(&format!("cluster/{node}/data/shard-0")).read_dir().unwrap();
        let paths = paths.map(|entry| entry.unwrap().path());
        let files = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
        workspace.run_ok(&format!("cluster stop --dir cluster {node}")).await;
        files.into_iter().for_each(|(contents, path)| fs::write(path, contents).unwrap());
    }
    workspace.run_ok("cluster down --dir cluster").await;

    let file = File::create_new(path).expect("the fixture of a release is never replaced");
    let mut archive = tar::Builder::new(GzEncoder::new(file, Compression::best()));
    archive.mode(tar::HeaderMode::Deterministic);
    for daemon in workspace.open_cluster().get_daemons() {
        archive.append_dir_all(format!("{}/data", daemon.name), daemon.get_data_directory()).unwrap();
    }
    archive.append_path_with_name(workspace.get_path("backup"), "backup").unwrap();
    archive.into_inner().unwrap().finish().unwrap();
}

/// Returns a stopped cluster with the files of the fixture at `path`.
async fn unpack_fixture(path: &Path) -> Workspace {
    eprintln!("starting from {}", path.display());
    let workspace = Workspace::with_cluster(CLUSTER_OPTIONS).await;
    workspace.run_ok("cluster down --dir cluster").await;
    for daemon in workspace.open_cluster().get_daemons() {
        fs::remove_dir_all(daemon.get_data_directory()).unwrap();
    }
    tar::Archive::new(GzDecoder::new(File::open(path).unwrap()))
        .unpack(workspace.get_path("cluster"))
        .unwrap();
    workspace
}

async fn check_cluster(workspace: &Workspace) {
    workspace.run_ok(&format!("cluster up --dir cluster {CLUSTER_OPTIONS}")).await;
    assert_eq!(workspace.get_node("node-2").await["retire_labels"], json!(["patch"]));
    workspace.run_ok("uncordon node-2 --label patch").await;
    workspace.run_ok("wait --timeout 2m").await;

    let (_host, volume) = open_volume(workspace).await;
    let expected: Vec<u8> = BLOCK_VALUES.iter().flat_map(|&value| [value; BLOCK_SIZE]).collect();
    assert!(volume.read(0, expected.len()).await.unwrap() == expected, "the volume's data differs");
    workspace.run_ok("verify --all").await;
    let store_path = workspace.get_path("cluster/controller-0/data/store.redb");
    wait_until("the store has no secret in clear text", async || {
        !fs::read(&store_path).unwrap().windows(SECRET.len()).any(|window| window == SECRET.as_bytes())
    })
    .await;
}

#[tokio::test]
async fn cluster_resumes_from_the_files_of_each_release() {
    let current_path = get_fixture_directory().join(format!("cluster-{}.tar.gz", env!("CARGO_PKG_VERSION")));
    if std::env::var_os("VOLDRAIN_WRITE_FIXTURE").is_some() {
        write_fixture(&current_path).await;
    }
    let paths: Vec<PathBuf> =
        get_fixture_directory().read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(!paths.is_empty());
    for path in paths {
        check_cluster(&unpack_fixture(&path).await).await;
    }
}

#[tokio::test]
#[ignore = "needs strace"]
async fn disk_of_release_0_1_0_is_unchanged_without_fallocate_or_without_a_controller() {
    let workspace = unpack_fixture(&get_fixture_directory().join("cluster-8422b84.tar.gz")).await;
    let run_tool = |program: &str, option: &str| {
        let paths = ["cluster/node-1/data", "original"].map(|name| workspace.get_path(name));
        assert!(std::process::Command::new(program).arg(option).args(paths).status().unwrap().success());
    };
    let wait_for_log = async |text: &str| {
        wait_until(text, async || workspace.read_file("cluster/node-1/log").contains(text)).await;
        workspace.run_ok("cluster kill --dir cluster node-1").await;
    };
    run_tool("cp", "-a");
    workspace.open_cluster().spawn(&["node-1"]).unwrap();
    wait_for_log("waits for an upgraded controller").await;
    run_tool("diff", "-r");
    workspace.run_ok("cluster start --dir cluster controller-0").await;
    workspace.spawn_with_faults("node-1", "fallocate:error=EOPNOTSUPP", &[]);
    wait_for_log("must support fallocate").await;
    run_tool("diff", "-r");
    check_cluster(&workspace).await;
}

#[tokio::test]
async fn store_of_release_0_2_0_is_unchanged_until_its_disk_is_admitted() {
    let workspace = unpack_fixture(&get_fixture_directory().join("cluster-0.2.0.tar.gz")).await;
    let read_store = || {
        let entries = workspace.get_path("cluster/node-1/data/shard-0").read_dir().unwrap();
        let paths = entries.map(|entry| entry.unwrap().path());
        std::collections::BTreeMap::from_iter(paths.map(|path| (path.clone(), fs::read(path).unwrap())))
    };
    let count_starts = || workspace.read_file("cluster/node-1/log").matches("node started").count();
    let (original, start_count) = (read_store(), count_starts());
    workspace.open_cluster().spawn(&["node-1"]).unwrap();
    wait_until("the node has opened its store", async || count_starts() > start_count).await;
    workspace.run_ok("cluster stop --dir cluster node-1").await;
    assert!(read_store() == original, "the store has changed");
    check_cluster(&workspace).await;
    assert!(read_store() != original);
}

#[tokio::test]
async fn empty_mount_point_at_the_first_start_after_the_upgrade_is_refused() {
    let workspace = unpack_fixture(&get_fixture_directory().join("cluster-8422b84.tar.gz")).await;
    let (mount_point, disk) = (workspace.get_path("cluster/node-1/data"), workspace.get_path("disk"));
    fs::rename(&mount_point, &disk).unwrap();
    workspace.run_ok(&format!("cluster up --dir cluster {CLUSTER_OPTIONS}")).await;
    assert_eq!(workspace.get_node("node-1").await["refused_disks"][0]["reason"], "empty");
    workspace.run_ok("cluster kill --dir cluster node-1").await;
    fs::remove_dir_all(&mount_point).unwrap();
    fs::rename(disk, mount_point).unwrap();
    check_cluster(&workspace).await;
}

#[tokio::test]
async fn cluster_resumes_from_a_backup_of_release_0_2_0() {
    let workspace = unpack_fixture(&get_fixture_directory().join("cluster-0.2.0.tar.gz")).await;
    fs::remove_dir_all(workspace.get_path("cluster/controller-0/data")).unwrap();
    workspace
        .run_ok("controller restore cluster/backup --config-file cluster/controller-0/config.toml")
        .await;
    check_cluster(&workspace).await;
}
