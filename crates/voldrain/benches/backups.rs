//! Times the import, export, backup, restore, clone and revert of one incompressible volume. docs/benchmarks.md has the results.
//!
//! `VOLUME_MIB` is its size, `REPLICA_COUNT` is 3 by default, and `TMPDIR` decides the medium.
//! The repository is encrypted, and is a directory unless
//! `VOLDRAIN_SEAWEEDFS` is set. `S3_TLS` then selects HTTPS.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/cli/harness.rs"]
mod harness;
#[path = "../tests/cli/s3_server.rs"]
mod s3_server;

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Instant;

use bytes::Bytes;
use futures::StreamExt;
use harness::{HOST_NQN, Workspace, open_volume};
use rand::RngCore;
use serde_json::Value;

const MIB: usize = 1 << 20;
const BLOCK_BYTES: usize = 4096;

fn generate_bytes(length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    rand::rng().fill_bytes(&mut bytes);
    bytes.into()
}

/// Returns the CPU seconds of all nodes, and the highest peak of their resident memory in MiB.
fn measure_nodes(workspace: &Workspace) -> (f64, u64) {
    let statuses = workspace.open_cluster().get_status().unwrap();
    let measure_node = |pid| {
        let [stat, status] =
            ["stat", "status"].map(|name| std::fs::read_to_string(format!("/proc/{pid}/{name}")).unwrap());
        let ticks: f64 = stat.split(' ').skip(13).take(2).map(|field| field.parse::<f64>().unwrap()).sum();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next());
        (ticks / 100.0, peak.unwrap().parse::<u64>().unwrap() / 1024)
    };
    let nodes =
        statuses.iter().filter(|status| status.name.starts_with("node")).filter_map(|status| status.pid);
    nodes.map(measure_node).fold((0.0, 0), |sum, node| (sum.0 + node.0, sum.1.max(node.1)))
}

async fn time_command(workspace: &Workspace, label: &str, size_mib: usize, command: &str) -> Value {
    let (start, (previous_cpu_s, _)) = (Instant::now(), measure_nodes(workspace));
    let result = workspace.get_json(command).await;
    let (duration_s, (cpu_s, peak_mib)) = (start.elapsed().as_secs_f64(), measure_nodes(workspace));
    let (rate, cpu_s) = (size_mib as f64 / duration_s, cpu_s - previous_cpu_s);
    println!("{label}: {duration_s:.2} s, {rate:.0} MiB/s, nodes {cpu_s:.1} CPU s, peak {peak_mib} MiB");
    result
}

async fn assert_exported(workspace: &Workspace) {
    assert!(workspace.build_command("cmp").args(["image", "exported"]).status().await.unwrap().success());
    std::fs::remove_file(workspace.get_path("exported")).unwrap();
}

/// Writes 1% of the blocks of the volume and of `image` at random, and returns their size.
async fn change_blocks(workspace: &Workspace, image: &File, size_mib: usize) -> usize {
    workspace.run_ok(&format!("attach v --host {HOST_NQN}")).await;
    let (host, volume) = open_volume(&workspace.get_json("get volumes v").await[0]).await;
    let block_count = size_mib * MIB / BLOCK_BYTES;
    let blocks = rand::seq::index::sample(&mut rand::rng(), block_count, block_count / 100);
    let write_block = async |block: usize| {
        let (offset, data) = ((block * BLOCK_BYTES) as u64, generate_bytes(BLOCK_BYTES));
        image.write_all_at(&data, offset).unwrap();
        volume.write(offset, data).await.unwrap();
    };
    futures::stream::iter(blocks).for_each_concurrent(32, write_block).await;
    host.close().await;
    block_count / 100 * BLOCK_BYTES
}

#[tokio::main]
async fn main() {
    let size_mib: usize = std::env::var("VOLUME_MIB").map_or(4096, |text| text.parse().unwrap());
    let replicas = format!("--replicas {}", std::env::var("REPLICA_COUNT").unwrap_or("3".into()));
    let workspace = Workspace::new().await;
    workspace.write_file("key", "5a".repeat(32));
    let (_server, options) = if std::env::var_os("VOLDRAIN_SEAWEEDFS").is_some() {
        let server = s3_server::Server::start(&workspace, std::env::var_os("S3_TLS").is_some()).await;
        (Some(server.process), server.cluster_options)
    } else {
        (None, format!("--repository r=file://{}", workspace.get_path("backups").display()))
    };
    let key_option =
        format!("--node-setting repositories.r.key_file={}", workspace.get_path("key").display());
    workspace.run_ok(&format!("cluster up --dir cluster --nodes 3 {options} {key_option}")).await;
    workspace.run_ok(&format!("create volume v --size {size_mib}MiB {replicas}")).await;
    let image = File::create(workspace.get_path("image")).unwrap();
    (0..size_mib).for_each(|index| image.write_all_at(&generate_bytes(MIB), (index * MIB) as u64).unwrap());
    // Its writeback would otherwise share the disk with the import.
    image.sync_all().unwrap();

    time_command(&workspace, "import", size_mib, "import v image").await;
    time_command(&workspace, "export", size_mib, "export v exported").await;
    assert_exported(&workspace).await;
    time_command(&workspace, "backup", size_mib, "backup volume v --repository r").await;
    // The first writes to a new bucket wait for SeaweedFS.
    time_command(&workspace, "second full backup", size_mib, "backup volume v --repository r --full").await;
    let changed_bytes = change_blocks(&workspace, &image, size_mib).await;
    let backup =
        time_command(&workspace, "increment", changed_bytes / MIB, "backup volume v --repository r").await;
    println!(
        "increment: {:.4} times the change",
        backup["uploaded_bytes"].as_f64().unwrap() / changed_bytes as f64
    );
    let id = backup["id"].as_str().unwrap();
    time_command(
        &workspace,
        "export of the backup",
        size_mib,
        &format!("export --from-backup {id} exported"),
    )
    .await;
    assert_exported(&workspace).await;
    workspace.run_ok("delete volume v --force").await;
    time_command(
        &workspace,
        "restore",
        size_mib,
        &format!("create volume restored --from-backup {id} {replicas}"),
    )
    .await;
    workspace.run_ok("create snapshot s --volume restored").await;
    time_command(&workspace, "export of a snapshot", size_mib, "export restored@s exported").await;
    assert_exported(&workspace).await;
    let command = format!("create volume clone --from-snapshot restored@s {replicas}");
    time_command(&workspace, "clone", size_mib, &command).await;
    workspace.run_ok("export clone exported").await;
    assert_exported(&workspace).await;
    // One discard replaces every block, without the time and the space of a second import.
    File::create(workspace.get_path("zeros")).unwrap().set_len((size_mib * MIB) as u64).unwrap();
    workspace.run_ok("import restored zeros").await;
    time_command(&workspace, "revert", size_mib, "revert restored --to s").await;
    workspace.run_ok("export restored exported").await;
    assert_exported(&workspace).await;

    workspace.run_ok("create volume sparse --size 100GiB").await;
    image.set_len(0).unwrap();
    (0..20).for_each(|index| image.write_all_at(&generate_bytes(MIB), index * (5 << 30)).unwrap());
    workspace.run_ok("import sparse image").await;
    let summary = time_command(&workspace, "export of 20 MiB in 100 GiB", 20, "export sparse exported").await;
    assert_eq!(summary["copied_bytes"], 20 * MIB);
    time_command(&workspace, "its backup", 20, "backup volume sparse --repository r").await;
}
