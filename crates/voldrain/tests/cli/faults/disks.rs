use std::os::unix::fs::{FileExt, MetadataExt};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::*;

/// Every read goes to the disk.
const UNCACHED_OPTIONS: &str = "--nodes 3 --node-setting cache_size=0";

/// Inverts a byte in each of the first `count` blocks that hold the first write's data.
fn corrupt_blocks(fixture: &Fixture, name: &str, count: usize) {
    let path = fixture.get_container_path(name);
    let contents = std::fs::read(&path).unwrap();
    let file = std::fs::File::options().write(true).open(path).unwrap();
    let blocks = contents
        .chunks(BLOCK_BYTES as usize)
        .enumerate()
        .filter(|(_, block)| block.iter().all(|byte| *byte == 1));
    let write_count = blocks
        .take(count)
        .map(|(index, _)| file.write_all_at(&[0xFE], index as u64 * BLOCK_BYTES + 7).unwrap())
        .count();
    assert_eq!(write_count, count);
}

#[tokio::test]
async fn empty_disk_is_rebuilt() {
    let mut fixture = Fixture::new("--nodes 4").await;
    fixture.control("kill", "node-0").await;
    fixture.erase_disk("node-0");
    fixture.start_replaced_node("node-0").await;
    fixture.host.write(5..6).await;
    fixture.check_recovery().await;
    fixture.workspace.run_ok("move v --to node-0").await;
    fixture.host.check_contents().await;
}

#[tokio::test]
async fn old_disk_that_starts_first_is_not_served() {
    let mut fixture = Fixture::new("--nodes 4").await;
    fixture.control("kill", "node-0").await;
    fixture.save_disk("node-0");
    fixture.control("start", "node-0").await;
    fixture.host.write(0..300).await;
    fixture.check_recovery().await;
    fixture.control("kill", "controller-0 node-0 node-1 node-2").await;
    // With the current identity, only the comparison of the replicas exposes the old data.
    for name in ["identity.json", "identity.copy.json"] {
        std::fs::copy(
            fixture.get_data_directory("node-0").join(name),
            fixture.workspace.get_path("saved").join(name),
        )
        .unwrap();
    }
    fixture.restore_disk("node-0");
    fixture.control("start", "controller-0 node-0").await;
    fixture.host.check_stall().await;
    fixture.control("start", "node-1").await;
    fixture.host.check_stall().await;
    fixture.control("start", "node-2").await;
    fixture.host.check_contents().await;
    fixture.check_recovery().await;
}

#[tokio::test]
async fn corrupt_blocks_of_the_target_are_repaired_and_never_returned() {
    let fixture = Fixture::new(UNCACHED_OPTIONS).await;
    corrupt_blocks(&fixture, "node-0", 5);
    fixture.host.check_contents().await;
    fixture.check_recovery().await;
}

#[tokio::test]
async fn verify_finds_and_repairs_corrupt_blocks_that_no_host_reads() {
    let fixture = Fixture::new("--nodes 3").await;
    corrupt_blocks(&fixture, "node-2", 3);
    let report = fixture.workspace.run("verify v -o json").await.expect_exit_code(3).parse_json();
    assert_eq!(report[0]["corrupt_block_count"], 3);
    wait_until("the blocks are repaired", async || {
        fixture.workspace.run("verify v").await.exit_code == Some(0)
    })
    .await;
    fixture.workspace.run_ok("move v --to node-2").await;
    fixture.host.check_contents().await;
}

#[tokio::test]
async fn verify_finds_and_repairs_corrupt_map_pages_that_are_cached() {
    let fixture = Fixture::new("--nodes 3").await;
    fixture.control("stop", "node-2").await;
    fixture.control("start", "node-2").await;
    let read_from_node = async || {
        fixture.check_recovery().await;
        fixture.workspace.run_ok("wait").await;
        fixture.workspace.run_ok("move v --to node-2").await;
        fixture.host.check_contents().await;
    };
    read_from_node().await;
    let path = fixture.get_container_path("node-2");
    let (contents, file) =
        (std::fs::read(&path).unwrap(), std::fs::File::options().write(true).open(path).unwrap());
    // Apart from the header, only map pages have bytes that differ.
    for (index, block) in contents.chunks(BLOCK_BYTES as usize).enumerate().skip(1) {
        if block.iter().any(|byte| *byte != block[0]) {
            file.write_all_at(&[0xFE; 64], index as u64 * BLOCK_BYTES).unwrap();
        }
    }
    let corrupted = std::fs::read(fixture.get_container_path("node-2")).unwrap();
    assert!(corrupted != contents);
    fixture.host.check_contents().await;
    fixture.workspace.run("verify v").await.expect_exit_code(3);
    wait_until("the pages are repaired", async || {
        fixture.workspace.run("verify v").await.exit_code == Some(0)
    })
    .await;
    fixture.control("stop", "node-2").await;
    fixture.control("start", "node-2").await;
    read_from_node().await;
}

#[tokio::test]
async fn block_that_is_corrupt_everywhere_fails_its_read_until_it_is_rewritten() {
    let mut fixture = Fixture::new(UNCACHED_OPTIONS).await;
    for name in ["node-0", "node-1", "node-2"] {
        corrupt_blocks(&fixture, name, 1);
    }
    let result = fixture.host.volume.read(0, (BLOCK_COUNT * BLOCK_BYTES) as usize).await;
    assert!(matches!(result, Err(voldrain_client::Error::Status(_))), "{:?}", result.map(|data| data.len()));
    fixture.host.write(0..BLOCK_COUNT).await;
    fixture.check_recovery().await;
}

fn run_program(program: &str, arguments: &[&str], path: &Path) {
    let status = std::process::Command::new(program).args(arguments).arg(path).status();
    assert!(status.unwrap().success(), "{program} {arguments:?} {} failed", path.display());
}

/// A file system of its own as a node's data directory.
struct Mount(PathBuf);

impl Mount {
    async fn replace_disk(fixture: &Fixture, name: &str, mount_arguments: &[&str]) -> Self {
        fixture.control("kill", name).await;
        fixture.erase_disk(name);
        let directory = fixture.get_data_directory(name);
        std::fs::create_dir(&directory).unwrap();
        run_program("mount", mount_arguments, &directory);
        let mount = Self(directory);
        fixture.start_replaced_node(name).await;
        mount
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        // A process that waits for a frozen file system cannot be killed.
        _ = std::process::Command::new("fsfreeze").arg("--unfreeze").arg(&self.0).output();
        _ = std::process::Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

async fn is_node_healthy(fixture: &Fixture, name: &str) -> bool {
    let address = fixture.workspace.open_cluster().get_daemon(name).unwrap().get_http_address();
    let (mut socket, mut response) = (TcpStream::connect(address).await.unwrap(), String::new());
    socket.write_all(b"GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n").await.unwrap();
    socket.read_to_string(&mut response).await.unwrap();
    response.starts_with("HTTP/1.1 200")
}

#[tokio::test]
#[ignore = "mounts a file system, which needs root"]
async fn hung_disk_is_named_and_its_replica_is_rebuilt_elsewhere() {
    let mut fixture = Fixture::new("--nodes 4 --controller-setting rebuild_after=8s").await;
    let image = fixture.workspace.get_path("disk.img");
    std::fs::File::create(&image).unwrap().set_len(2 << 30).unwrap();
    run_program("mkfs.ext4", &["-q"], &image);
    let mount = Mount::replace_disk(&fixture, "node-0", &["-o", "loop", image.to_str().unwrap()]).await;
    fixture.host.write(0..1).await;
    fixture.check_recovery().await;
    fixture.workspace.run_ok("move v --to node-0").await;
    assert!(is_node_healthy(&fixture, "node-0").await);

    run_program("fsfreeze", &["--freeze"], &mount.0);
    fixture.host.write(0..BLOCK_COUNT).await;
    wait_until("status names the disk", async || {
        let status = fixture.workspace.run("status -o json").await.parse_json();
        status["warnings"].to_string().contains("the disk of node node-0 hangs")
    })
    .await;
    assert!(!is_node_healthy(&fixture, "node-0").await);
    let node = fixture.workspace.get_node("node-0").await;
    assert_eq!((node["online"].as_bool(), node["disk_fault"].as_str()), (Some(true), Some("hung")));
    fixture.wait_for_role("node-3", "in-sync").await;

    run_program("fsfreeze", &["--unfreeze"], &mount.0);
    wait_until("the node is healthy", async || is_node_healthy(&fixture, "node-0").await).await;
    fixture.check_recovery().await;
}

/// Fills the disk of node-0 until the volume has left it.
async fn fill_disk_of_target(fixture: &mut Fixture) -> Mount {
    let mount = Mount::replace_disk(fixture, "node-0", &["-t", "tmpfs", "-o", "size=96m", "tmpfs"]).await;
    fixture.host.write(0..1).await;
    fixture.check_recovery().await;
    fixture.workspace.run_ok("move v --to node-0").await;
    fixture.host.volume.deallocate(0, BLOCK_COUNT * BLOCK_BYTES).await.unwrap();
    fixture.host.expected_bytes.fill(0);
    wait_until("node-0 holds too little space for the volume", async || {
        let metadata = std::fs::metadata(fixture.get_container_path("node-0")).unwrap();
        metadata.blocks() * 512 < BLOCK_COUNT * BLOCK_BYTES * 3 / 4
    })
    .await;
    while get_volume(&fixture.workspace).await["target_node"] == "node-0" {
        let mut filler =
            std::fs::File::options().create(true).append(true).open(mount.0.join("filler")).unwrap();
        std::io::copy(&mut std::io::repeat(1), &mut filler).unwrap_err();
        fixture.host.write(0..BLOCK_COUNT).await;
    }
    mount
}

#[tokio::test]
#[ignore = "mounts a file system, which needs root"]
async fn replica_on_a_disk_that_stays_full_is_rebuilt_elsewhere() {
    let mut fixture = Fixture::new("--nodes 4 --controller-setting rebuild_after=8s").await;
    let _mount = fill_disk_of_target(&mut fixture).await;
    fixture.wait_for_role("node-3", "in-sync").await;
    fixture.check_recovery().await;
}

#[tokio::test]
#[ignore = "mounts a file system, which needs root"]
async fn full_disk_takes_its_replica_out_until_it_has_space_and_loses_nothing() {
    let mut fixture = Fixture::new("--nodes 4").await;
    let mount = fill_disk_of_target(&mut fixture).await;
    fixture.wait_for_role("node-0", "stale").await;
    fixture.host.write(0..BLOCK_COUNT).await;
    fixture.host.check_contents().await;
    std::fs::remove_file(mount.0.join("filler")).unwrap();
    fixture.wait_for_role("node-0", "in-sync").await;
    fixture.check_recovery().await;
    fixture.workspace.run_ok("move v --to node-0").await;
    fixture.host.check_contents().await;
}

#[tokio::test]
async fn repair_ends_when_every_replica_is_corrupt() {
    let fixture = Fixture::new(UNCACHED_OPTIONS).await;
    let names = ["node-0", "node-1", "node-2"];
    names.iter().for_each(|name| corrupt_blocks(&fixture, name, 16));
    fixture.workspace.run("verify v").await.expect_exit_code(3);
    let count_failed_repairs = || {
        let cluster = fixture.workspace.open_cluster();
        let logs = names
            .map(|name| std::fs::read_to_string(cluster.get_daemon(name).unwrap().get_log_path()).unwrap());
        logs.concat().matches("block is corrupt on every replica").count()
    };
    wait_until("a repair has failed", async || count_failed_repairs() > 0).await;
    wait_until("no repair fails for a second", async || {
        let previous_count = count_failed_repairs();
        tokio::time::sleep(Duration::from_secs(1)).await;
        count_failed_repairs() == previous_count
    })
    .await;
}
