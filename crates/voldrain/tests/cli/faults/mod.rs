//! Crashes, freezes, bad disks and restored stores, on real processes.

mod clones;
mod control_plane;
mod controller_files;
mod deltas;
mod demotion;
mod disk_loss;
mod disks;
mod file_systems;
mod hosts;
mod identity;
mod network;
mod newer_release;
mod nodes;
mod orphans;
mod partitions;
mod pauses;
mod read_errors;
mod rollback_upgrade;
mod secrets;
mod several_disks;
mod store_rollback;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use serde_json::Value;
use voldrain_client::{Endpoint, Host, HostConfig, Volume};

use crate::harness::{HOST_NQN, TIMEOUT, Workspace, wait_until};

const OTHER_HOST_NQN: &str = "nqn.2014-08.org.example:host-2";
const BLOCK_BYTES: u64 = 4096;
const BLOCK_COUNT: u64 = 4096;

/// A cluster with the volume `v` on `node-0` (its target), `node-1` and `node-2`, and a host.
struct Fixture {
    workspace: Workspace,
    host: TestHost,
}

/// A host that remembers what it has written to the volume.
struct TestHost {
    host: Host,
    volume: Volume,
    /// The byte that fills each block.
    expected_bytes: Vec<u8>,
    write_count: u8,
}

impl TestHost {
    async fn connect(workspace: &Workspace, nqn: &str) -> Self {
        let test_host = Self::start(workspace, nqn).await;
        test_host.host.wait_until_connected().await.unwrap();
        test_host
    }

    /// Like `connect`, but does not wait for every path.
    async fn start(workspace: &Workspace, nqn: &str) -> Self {
        workspace.run_ok(&format!("attach v --host {nqn}")).await;
        Self::open(&get_volume(workspace).await, nqn).await
    }

    /// `volume` is an item of `get volumes`.
    async fn open(volume: &Value, nqn: &str) -> Self {
        let attachments = volume["attachments"].as_array().unwrap();
        let attachment = attachments.iter().find(|attachment| attachment["host_nqn"] == nqn).unwrap();
        let get_endpoint = |path: &Value| Endpoint {
            address: path["address"].as_str().unwrap().to_owned(),
            port: path["port"].as_u64().unwrap() as u16,
        };
        let mut config =
            HostConfig::new(nqn, attachment["paths"].as_array().unwrap().iter().map(get_endpoint).collect());
        config.io_timeout = TIMEOUT;
        let host = Host::start(config).unwrap();
        let volume = host.open_volume(attachment["nsid"].as_u64().unwrap() as u32).await.unwrap();
        Self { host, volume, expected_bytes: vec![0; BLOCK_COUNT as usize], write_count: 0 }
    }

    /// Fills `blocks` with a byte that no earlier write used.
    async fn write(&mut self, blocks: Range<u64>) {
        self.write_count += 1;
        let data = vec![self.write_count; ((blocks.end - blocks.start) * BLOCK_BYTES) as usize];
        self.volume.write(blocks.start * BLOCK_BYTES, Bytes::from(data)).await.unwrap();
        self.expected_bytes[blocks.start as usize..blocks.end as usize].fill(self.write_count);
    }

    async fn check_contents(&self) {
        let data = self.volume.read(0, (BLOCK_COUNT * BLOCK_BYTES) as usize).await.unwrap();
        for (index, (block, expected)) in
            data.chunks(BLOCK_BYTES as usize).zip(&self.expected_bytes).enumerate()
        {
            assert!(
                block.iter().all(|byte| byte == expected),
                "block {index} has {}, expected {expected}",
                block[0]
            );
        }
    }

    /// Requires a read to go unanswered for a while.
    async fn check_stall(&self) {
        let result =
            tokio::time::timeout(Duration::from_secs(4), self.volume.read(0, BLOCK_BYTES as usize)).await;
        assert!(result.is_err(), "the read returned {:?}", result.map(|result| result.map(|data| data[0])));
    }
}

async fn get_volume(workspace: &Workspace) -> Value {
    workspace.get_json("get volumes v").await[0].take()
}

fn copy_directory(source: &Path, destination: &Path) {
    let status = std::process::Command::new("cp").arg("-aT").args([source, destination]).status().unwrap();
    assert!(status.success());
}

impl Fixture {
    /// `options` are those of `cluster up`. Every block is written once.
    async fn new(options: &str) -> Self {
        Self::with_workspace(Workspace::with_cluster(options).await).await
    }

    async fn with_workspace(workspace: Workspace) -> Self {
        workspace
            .run_ok("create volume v --size 16MiB --replica-nodes node-0,node-1,node-2 --target-node node-0")
            .await;
        let mut host = TestHost::connect(&workspace, HOST_NQN).await;
        host.write(0..BLOCK_COUNT).await;
        workspace.run_ok("wait").await;
        // A replica that the write has left lagging could not continue alone.
        wait_until("no replica lags", async || get_volume(&workspace).await["lag"].is_null()).await;
        Self { workspace, host }
    }

    /// Runs `cluster stop`, `kill` or `start`.
    async fn control(&self, verb: &str, names: &str) {
        self.workspace.run_ok(&format!("cluster {verb} --dir cluster {names}")).await;
    }

    fn get_data_directory(&self, name: &str) -> PathBuf {
        self.workspace.open_cluster().get_daemon(name).unwrap().get_data_directory()
    }

    fn get_container_path(&self, name: &str) -> PathBuf {
        self.get_data_directory(name).join("shard-0/container-0")
    }

    fn erase_disk(&self, name: &str) {
        std::fs::remove_dir_all(self.get_data_directory(name)).unwrap();
    }

    /// Starts a node on another disk than its recorded one, and accepts that disk.
    async fn start_replaced_node(&self, name: &str) {
        self.control("start", name).await;
        assert_eq!(self.workspace.get_json(&format!("replace node {name}")).await["outcome"], "accepted");
    }

    fn save_disk(&self, name: &str) {
        copy_directory(&self.get_data_directory(name), &self.workspace.get_path("saved"));
    }

    fn restore_disk(&self, name: &str) {
        self.erase_disk(name);
        copy_directory(&self.workspace.get_path("saved"), &self.get_data_directory(name));
    }

    async fn list_nodes_with_role(&self, role: &str) -> Vec<String> {
        let volume = get_volume(&self.workspace).await;
        let replicas =
            volume["replicas"].as_array().unwrap().iter().filter(|replica| replica["role"] == role);
        replicas.map(|replica| replica["node"].as_str().unwrap().to_owned()).collect()
    }

    async fn wait_for_role(&self, node: &str, role: &str) {
        let description = format!("{node} is {role}");
        wait_until(&description, async || {
            self.list_nodes_with_role(role).await.iter().any(|name| name == node)
        })
        .await;
    }

    /// Waits until the volume has exactly three in-sync replicas, then checks them and its contents.
    async fn check_recovery(&self) {
        wait_until("the volume has three replicas, all in sync", async || {
            let volume = get_volume(&self.workspace).await;
            volume["health"] == "healthy"
                && volume["ready"] == true
                && volume["replicas"].as_array().unwrap().len() == 3
        })
        .await;
        self.host.check_contents().await;
        self.workspace.run_ok("verify v").await;
        assert_eq!(self.workspace.get_json("status").await["counters"]["single_copy_write_count"], 0);
    }
}
