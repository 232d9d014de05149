//! The daemons of a local cluster.

use std::path::Path;

use anyhow::{Context, Result};
use rand::prelude::*;

use crate::daemon::Daemon;
use crate::disk::Disk;
use crate::network::get_address;
use crate::shell::run_command;

pub const REPLICATION_PORT: u16 = 7422;
pub const NVME_PORT: u16 = 4420;
pub const METRICS_PORT: u16 = 7423;
/// All nodes read it at each start. It is empty at first.
pub const NODE_CONFIG_FILE: &str = "/dev/shm/node.toml";
const NODE_COUNT: u8 = 6;

pub struct Layout {
    /// Three controllers and three etcd members instead of one controller with the embedded store.
    pub uses_etcd: bool,
    /// ext4 on loop devices instead of tmpfs.
    pub uses_ext4: bool,
    pub has_second_disks: bool,
    pub shard_count: u64,
    pub rebuild_after: &'static str,
    /// strace can neither delay nor fail what a node does through io_uring.
    pub uses_io_uring: bool,
    /// Options of the nodes' logs and caches.
    pub storage_flags: &'static str,
    pub move_bandwidth: Option<String>,
}

pub struct Cluster {
    pub nodes: Vec<Daemon>,
    pub controllers: Vec<Daemon>,
    pub etcd_members: Vec<Daemon>,
}

fn join_endpoints(numbers: std::ops::Range<u8>, format_endpoint: impl Fn(u8) -> String) -> String {
    numbers.map(format_endpoint).collect::<Vec<_>>().join(",")
}

impl Cluster {
    /// Must run in private mount and network namespaces.
    pub async fn start(binary: &Path, log_directory: &Path, layout: &Layout) -> Result<Self> {
        let &Layout {
            uses_etcd, uses_ext4, uses_io_uring, shard_count, rebuild_after, storage_flags, ..
        } = layout;
        let create_daemon = |name: String, number, program: &Path, arguments| {
            let disk = Disk::new(format!("/dev/shm/{name}"), uses_ext4);
            Daemon::new(name, number, disk, program, arguments, log_directory)
        };
        let (controller_numbers, etcd_numbers) = if uses_etcd { (20..23, 30..33) } else { (20..21, 30..30) };
        let peers = join_endpoints(etcd_numbers.clone(), |n| {
            format!("etcd-{}=http://{}:2380", n - 30, get_address(n))
        });
        let etcd_members = etcd_numbers.clone().map(|number| {
            let url = format!("http://{}", get_address(number));
            let arguments = format!(
                "--initial-cluster {peers} --listen-client-urls {url}:2379 --advertise-client-urls {url}:2379 \
                 --listen-peer-urls {url}:2380 --initial-advertise-peer-urls {url}:2380"
            );
            create_daemon(format!("etcd-{}", number - 30), number, Path::new("etcd"), arguments)
        });
        let etcd_urls = join_endpoints(etcd_numbers, |number| format!("http://{}:2379", get_address(number)));
        let store =
            if uses_etcd { format!("etcd --etcd-endpoints {etcd_urls}") } else { "embedded".to_owned() };
        let controllers = controller_numbers.clone().map(|number| {
            let address = get_address(number);
            let arguments = format!(
                "controller run --api-listen {address}:7400 --node-listen {address}:7401 --store {store} \
                 --rebuild-after {rebuild_after}"
            );
            create_daemon(format!("controller-{}", number - 20), number, binary, arguments)
        });
        let control_endpoints =
            join_endpoints(controller_numbers, |number| format!("{}:7401", get_address(number)));
        let io_backend = if uses_io_uring { "io_uring" } else { "threads" };
        let nodes = (1..=NODE_COUNT).map(|number| {
            let address = get_address(number);
            let mut arguments = format!(
                "node run --controllers {control_endpoints} --shards {shard_count} --capacity 1TiB \
                 --replication-listen {address}:{REPLICATION_PORT} --nvme-listen {address}:{NVME_PORT} \
                 --metrics-listen {address}:{METRICS_PORT} --io-backend {io_backend} {storage_flags} \
                 --config-file {NODE_CONFIG_FILE}"
            );
            arguments.extend(layout.move_bandwidth.iter().map(|rate| format!(" --move-bandwidth {rate}")));
            let mut node = create_daemon(format!("node-{}", number - 1), number, binary, arguments);
            let second_disk = Disk::new(format!("{}-second", node.disk.mount_point), uses_ext4);
            node.second_disk = layout.has_second_disks.then_some(second_disk);
            node
        });
        let cluster = Self {
            nodes: nodes.collect(),
            controllers: controllers.collect(),
            etcd_members: etcd_members.collect(),
        };

        // It holds the ext4 images, which all fail together once it is full.
        run_command(&["mount", "-t", "tmpfs", "-o", "size=80%", "tmpfs", "/dev/shm"]).await?;
        std::fs::write(NODE_CONFIG_FILE, "")?;
        for daemon in cluster.list_daemons() {
            for disk in daemon.list_disks() {
                disk.create().await?;
            }
            daemon.start()?;
        }
        Ok(cluster)
    }

    pub fn list_daemons(&self) -> impl Iterator<Item = &Daemon> {
        self.list_control_plane().chain(&self.nodes)
    }

    pub fn list_control_plane(&self) -> impl Iterator<Item = &Daemon> {
        self.etcd_members.iter().chain(&self.controllers)
    }

    pub fn shuffle_nodes(&self, rng: &mut StdRng) -> Vec<&Daemon> {
        let mut nodes: Vec<_> = self.nodes.iter().collect();
        nodes.shuffle(rng);
        nodes
    }

    pub fn get_node(&self, name: &str) -> Result<&Daemon> {
        self.nodes.iter().find(|node| node.name == name).with_context(|| format!("unknown node {name}"))
    }

    pub fn get_api_endpoints(&self) -> Vec<String> {
        self.controllers
            .iter()
            .map(|controller| format!("http://{}:7400", get_address(controller.number)))
            .collect()
    }
}
