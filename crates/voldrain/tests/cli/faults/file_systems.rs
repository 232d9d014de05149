//! Disks that fill, grow, freeze and fail, on real file systems. They need root and loop devices.

use std::process::Command;

use serde_json::json;

use super::several_disks::{add_disks, get_disk_path, set_disks, wait_for_disk};
use super::*;

const MIB: u64 = 1 << 20;
const DISK: &str = "mount/voldrain";
const OPTIONS: &str = "--node-setting shards=4 --node-setting max_log_size=32MiB";

fn run_script(script: &str) -> String {
    let output = Command::new("sh").args(["-ec", script]).output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

/// A file system of 1 GiB that holds `DISK` of `node-0`.
struct LoopDisk {
    image: String,
    device: String,
    mount_point: String,
}

impl LoopDisk {
    fn new(workspace: &Workspace, file_system: &str) -> Self {
        Self::new_at(workspace, file_system, ["image", "mount"])
    }

    /// `names` are those of the image and of the mount point.
    fn new_at(workspace: &Workspace, file_system: &str, names: [&str; 2]) -> Self {
        let [image, mount_point] =
            names.map(|name| get_disk_path(workspace, "node-0", name).display().to_string());
        let device = run_script(&format!(
            "rm -f {image}; truncate -s 1G {image}; mkfs.{file_system} -q {image} >&2; losetup --find --show {image}"
        ));
        run_script(&format!(
            "mkdir -p {mount_point}; mount {device} {mount_point}; mkdir {mount_point}/voldrain"
        ));
        Self { image, device, mount_point }
    }

    fn fill_with_other_file(&self) {
        let path = format!("{}/other", self.mount_point);
        run_script(&format!(
            "for size in 1M 4k; do dd if=/dev/zero bs=$size >> {path} || true; sync {path} || true; done"
        ));
    }
}

impl Drop for LoopDisk {
    fn drop(&mut self) {
        let Self { device, mount_point, .. } = self;
        let script = format!("fsfreeze -u {mount_point}; umount -l {mount_point}; losetup -d {device}");
        _ = Command::new("sh").args(["-c", &script]).output();
    }
}

/// Keeps a file system frozen until it is dropped.
struct FreezeGuard<'a>(&'a str);

impl<'a> FreezeGuard<'a> {
    fn new(mount_point: &'a str) -> Self {
        run_script(&format!("fsfreeze -f {mount_point}"));
        Self(mount_point)
    }
}

impl Drop for FreezeGuard<'_> {
    fn drop(&mut self) {
        _ = Command::new("fsfreeze").args(["-u", self.0]).output();
    }
}

async fn create_volume(workspace: &Workspace, name: &str, size_mib: u64) -> TestHost {
    let nqn = format!("{HOST_NQN}-{name}");
    workspace.run_ok(&format!("create volume {name} --size {size_mib}MiB --replicas 1")).await;
    workspace.run_ok(&format!("attach {name} --host {nqn}")).await;
    TestHost::open(&workspace.get_json(&format!("get volumes {name}")).await[0], &nqn).await
}

async fn write_bytes(host: &TestHost, offset: u64, length: u64, byte: u8) {
    host.volume.write(offset, vec![byte; length as usize].into()).await.unwrap();
}

async fn check_bytes(host: &TestHost, size_mib: u64, expected: u8) {
    for index in 0..size_mib {
        let data = host.volume.read(index * MIB, MIB as usize).await.unwrap();
        assert!(data.iter().all(|byte| *byte == expected), "MiB {index} differs");
    }
}

async fn get_disk_mib(workspace: &Workspace, field: &str) -> u64 {
    wait_for_disk(workspace, "node-0", DISK, "working").await[field].as_u64().unwrap() / MIB
}

/// Starts one node, whose only disk has the default capacity.
async fn start_node(file_system: &str, extra_config: &str) -> (Workspace, LoopDisk) {
    let workspace = Workspace::with_cluster(&format!("{OPTIONS} --nodes 1")).await;
    workspace.run_ok("cluster kill --dir cluster node-0").await;
    let config = workspace.read_file("cluster/node-0/config.toml");
    let lines = config.split_inclusive('\n').filter(|line| !line.starts_with("capacity"));
    workspace
        .write_file("cluster/node-0/config.toml", String::from_iter([extra_config].into_iter().chain(lines)));
    workspace.run_ok("cluster start --dir cluster node-0").await;
    let disk = LoopDisk::new(&workspace, file_system);
    add_disks(&workspace, &["node-0"], &[DISK]).await;
    (workspace, disk)
}

async fn check_capacity(file_system: &str) {
    let (workspace, _disk) = start_node(file_system, "").await;
    let size_mib = get_disk_mib(&workspace, "placeable_bytes").await / 16;
    let mut hosts = Vec::new();
    for index in 0..16 {
        hosts.push(create_volume(&workspace, &format!("v{index}"), size_mib).await);
    }
    // The four volumes of each shard share every extent.
    for offset in (0..size_mib * MIB).step_by(256 << 10) {
        for host in &hosts {
            write_bytes(host, offset, 256 << 10, 1).await;
        }
    }
    hosts.truncate(4);
    for index in 4..16 {
        workspace.run_ok(&format!("delete volume v{index} --force")).await;
    }
    let large_mib = get_disk_mib(&workspace, "placeable_bytes").await;
    assert!(large_mib >= 12 * size_mib);
    let large = create_volume(&workspace, "large", large_mib).await;
    for index in 0..large_mib {
        write_bytes(&large, index * MIB, MIB, 2).await;
    }
    workspace.run_ok("cluster kill --dir cluster node-0").await;
    workspace.run_ok("cluster start --dir cluster node-0").await;
    check_bytes(&large, large_mib, 2).await;
    for host in &hosts {
        check_bytes(host, size_mib, 1).await;
    }
}

#[tokio::test]
#[ignore = "needs root"]
async fn privileged_capacity_follows_a_file_system_that_grows() {
    let (workspace, disk) = start_node("xfs", "").await;
    let capacity_mib = get_disk_mib(&workspace, "capacity_bytes").await;
    let LoopDisk { image, device, mount_point } = &disk;
    run_script(&format!("truncate -s 2G {image}; losetup -c {device}; xfs_growfs {mount_point}"));
    wait_until("the capacity follows", async || {
        get_disk_mib(&workspace, "capacity_bytes").await > capacity_mib + 700
    })
    .await;
}

#[tokio::test]
#[ignore = "needs root"]
async fn privileged_overcommitted_disk_fills_and_resumes_after_a_discard() {
    let (workspace, _disk) = start_node("ext4", "overcommit = 3\n").await;
    let first = create_volume(&workspace, "first", 700).await;
    let second = create_volume(&workspace, "second", 400).await;
    for index in 0..700 {
        write_bytes(&first, index * MIB, MIB, 1).await;
    }
    let written_mib = std::cell::Cell::new(0);
    let fill_disk = async {
        for index in 0..400 {
            write_bytes(&second, index * MIB, MIB, 2).await;
            written_mib.set(index + 1);
        }
    };
    let free_space = async {
        wait_until("the disk is full", async || get_disk_mib(&workspace, "free_bytes").await < 2).await;
        write_bytes(&first, 0, BLOCK_BYTES, 1).await;
        assert!(written_mib.get() < 400);
        first.volume.deallocate(100 * MIB, 600 * MIB).await.unwrap();
    };
    tokio::join!(fill_disk, free_space);
    check_bytes(&first, 100, 1).await;
    check_bytes(&second, 400, 2).await;
}

async fn check_full_disk(file_system: &str) {
    let (workspace, disk) = start_node(file_system, "").await;
    let host = create_volume(&workspace, "v", 256).await;
    for index in 0..128 {
        write_bytes(&host, index * MIB, MIB, 1).await;
    }
    disk.fill_with_other_file();
    wait_until("status names the full disk", async || {
        let warnings = workspace.get_json("status").await["warnings"].to_string();
        warnings.contains(DISK) && warnings.contains("% full")
    })
    .await;
    for byte in [2, 3] {
        for offset in (0..128 * MIB).step_by(128 << 10) {
            write_bytes(&host, offset, 128 << 10, byte).await;
        }
        workspace.run_ok("cluster kill --dir cluster node-0").await;
        disk.fill_with_other_file();
        workspace.run_ok("cluster start --dir cluster node-0").await;
        check_bytes(&host, 128, byte).await;
    }
    for index in 0..128 {
        host.volume.deallocate(index * MIB + BLOCK_BYTES, 254 * BLOCK_BYTES).await.unwrap();
    }
    for index in 128..192 {
        write_bytes(&host, index * MIB, MIB, 4).await;
    }
}

#[tokio::test]
#[ignore = "needs root"]
async fn privileged_ext4_stores_all_that_placement_accepts() {
    check_capacity("ext4").await;
}

#[tokio::test]
#[ignore = "needs root"]
async fn privileged_xfs_stores_all_that_placement_accepts() {
    check_capacity("xfs").await;
}

#[tokio::test]
#[ignore = "needs root"]
async fn privileged_full_ext4_takes_overwrites_and_discards() {
    check_full_disk("ext4").await;
}

#[tokio::test]
#[ignore = "needs root"]
async fn privileged_full_xfs_takes_overwrites_and_discards() {
    check_full_disk("xfs").await;
}

#[tokio::test]
#[ignore = "needs root"]
async fn privileged_full_btrfs_takes_overwrites_and_discards() {
    check_full_disk("btrfs").await;
}

#[tokio::test]
#[ignore = "needs root"]
async fn privileged_btrfs_regains_the_space_of_a_volume_that_was_written_beside_another() {
    let (workspace, disk) = start_node("btrfs", "").await;
    let mut hosts = Vec::new();
    // The first and the last share a shard.
    for index in 0..5 {
        hosts.push(
            create_volume(&workspace, &format!("v{index}"), if index % 4 == 0 { 192 } else { 1 }).await,
        );
    }
    // At any alignment, 4 MiB fill three whole extents. Only those can return on btrfs.
    for start in (0..192).step_by(4) {
        for (host, byte) in [(&hosts[0], 1), (&hosts[4], 2)] {
            for index in start..start + 4 {
                write_bytes(host, index * MIB, MIB, byte).await;
            }
        }
    }
    // btrfs counts freed space once its transaction is committed.
    let script = format!("sync -f {0}; df -m --output=avail {0} | tail -1", disk.mount_point);
    let measure_free_mib = || run_script(&script).parse::<u64>().unwrap();
    let free_mib = measure_free_mib();
    hosts[0].volume.deallocate(0, 192 * MIB).await.unwrap();
    wait_until("the space returns", async || measure_free_mib() > free_mib + 96).await;
    check_bytes(&hosts[4], 192, 2).await;
}

#[tokio::test]
#[ignore = "needs root"]
async fn privileged_disk_that_freezes_and_fails_is_replaced_online_and_costs_no_other_replica() {
    let workspace = Workspace::with_cluster(&format!("{OPTIONS} --nodes 3")).await;
    let disk = LoopDisk::new(&workspace, "xfs");
    add_disks(&workspace, &["node-0"], &[DISK]).await;
    let mut fixture = Fixture::with_workspace(workspace).await;
    add_disks(&fixture.workspace, &["node-0"], &[DISK, "b"]).await;
    // One for each shard.
    for index in 0..4 {
        fixture.workspace.run_ok(&format!("create volume other-{index} --size 4MiB")).await;
    }
    fixture.wait_for_replica_counts("node-0", json!([0, 4, 1])).await;

    run_script(&format!("fsfreeze -f {}", disk.mount_point));
    fixture.host.write(0..300).await;
    wait_for_disk(&fixture.workspace, "node-0", DISK, "hung").await;
    wait_until("only the volume on the hung disk is degraded", async || {
        fixture.workspace.get_json("status").await["volumes"]["healthy"] == 4
    })
    .await;
    run_script(&format!("fsfreeze -u {}", disk.mount_point));
    fixture.check_recovery().await;

    fixture.workspace.run_ok("move v --to node-0").await;
    run_script(&format!("xfs_io -x -c shutdown {}", disk.mount_point));
    fixture.host.write(100..400).await;
    wait_for_disk(&fixture.workspace, "node-0", DISK, "failed").await;
    fixture.wait_for_replica_counts("node-0", json!([0, 5, 0])).await;
    fixture.check_recovery().await;

    fixture.run_disk_command("delete disk", "node-0", DISK).await.expect_exit_code(0);
    let unmount_disk =
        async || Command::new("umount").arg(&disk.mount_point).output().unwrap().status.success();
    wait_until("the node has closed the disk", unmount_disk).await;
    drop(disk);
    let _successor = LoopDisk::new(&fixture.workspace, "ext4");
    fixture.run_disk_command("replace disk", "node-0", DISK).await.expect_exit_code(0);
    fixture.workspace.run_ok("wait").await;
}

#[tokio::test]
#[ignore = "needs root"]
async fn privileged_hung_device_whose_queue_another_program_has_filled_blocks_no_other_disk() {
    let workspace = Workspace::with_cluster(&format!("{OPTIONS} --nodes 1")).await;
    // `DISK` is on a loop device whose image is on `backing`, so it hangs at its first write after a freeze.
    let backing = LoopDisk::new_at(&workspace, "ext4", ["backing-image", "backing"]);
    let disk = LoopDisk::new_at(&workspace, "ext4", ["backing/image", "mount"]);
    add_disks(&workspace, &["node-0"], &[DISK]).await;
    let hung_host = create_volume(&workspace, "hung", 4).await;
    write_bytes(&hung_host, 0, 4096, 1).await;
    add_disks(&workspace, &["node-0"], &[DISK, "b"]).await;
    let other_host = create_volume(&workspace, "other", 4).await;

    let LoopDisk { device, mount_point, .. } = &disk;
    run_script(&format!("dd if=/dev/zero of={mount_point}/other bs=4k count=1 conv=fsync"));
    let freeze = FreezeGuard::new(&backing.mount_point);
    run_script(&format!(
        "wait_for_requests() {{
             until [ $(awk '{{ print $1 + $2 }}' /sys/block/$(basename {device})/inflight) -ge $1 ]; do sleep 0.1; done
         }}
         exec > /dev/null 2>&1
         dd if=/dev/zero of={mount_point}/other bs=4k count=1 oflag=direct conv=notrunc &
         wait_for_requests 1
         for index in $(seq 300); do dd if={device} bs=4k count=1 skip=$((index * 2)) iflag=direct & done
         wait_for_requests 128"
    ));
    let use_other_disk = async {
        for byte in 0..100 {
            write_bytes(&other_host, 0, 4096, byte).await;
        }
        wait_for_disk(&workspace, "node-0", DISK, "hung").await;
        write_bytes(&other_host, 0, MIB, 2).await;
        check_bytes(&other_host, 1, 2).await;
        drop(freeze);
    };
    tokio::join!(write_bytes(&hung_host, 0, 4096, 2), use_other_disk);
}

/// Waits until `other` serves from `node`, whose save of the new epoch precedes that.
async fn move_other_volume(fixture: &Fixture, host: &mut TestHost, node: &str) {
    fixture.workspace.run_ok(&format!("move other --to {node}")).await;
    host.write(0..300).await;
    host.check_contents().await;
    let volume = fixture.workspace.get_json("get volumes other").await[0].take();
    assert_eq!([&volume["health"], &volume["target_node"]], ["healthy", node]);
}

#[tokio::test]
#[ignore = "needs root"]
async fn privileged_data_directory_that_freezes_and_fails_costs_no_other_replica() {
    let workspace = Workspace::with_cluster(&format!("{OPTIONS} --nodes 3")).await;
    let (disk, data_directory) =
        (LoopDisk::new(&workspace, "xfs"), get_disk_path(&workspace, "node-0", DISK));
    let original_directory = workspace.open_cluster().get_daemon("node-0").unwrap().get_data_directory();
    let set_data_directory = |workspace: &Workspace, path: &Path| {
        let settings = [("data_dir".to_owned(), toml::Value::try_from(path).unwrap())];
        workspace.open_cluster().update_settings("node-0", settings.into_iter().collect()).unwrap();
    };
    workspace.run_ok("cluster stop --dir cluster node-0").await;
    copy_directory(&original_directory, &data_directory);
    set_data_directory(&workspace, &data_directory);
    workspace.run_ok("cluster start --dir cluster node-0").await;
    workspace.run_ok("wait").await;
    let mut fixture = Fixture::with_workspace(workspace).await;
    set_disks(&fixture.workspace, "node-0", &[DISK, "b"]);
    wait_for_disk(&fixture.workspace, "node-0", "b", "working").await;
    fixture.workspace.run_ok("create volume other --size 16MiB --target-node node-0").await;
    fixture.workspace.run_ok(&format!("attach other --host {OTHER_HOST_NQN}")).await;
    let volume = fixture.workspace.get_json("get volumes other").await[0].take();
    let mut other_host = TestHost::open(&volume, OTHER_HOST_NQN).await;
    fixture.wait_for_replica_counts("node-0", json!([1, 1])).await;
    let wait_for_state = async |workspace: &Workspace, state: &str| {
        wait_until(&format!("data_dir is {state}"), async || {
            workspace.get_json("get disks node-0").await[0]["state"] == state
        })
        .await
    };

    run_script(&format!("fsfreeze -f {}", disk.mount_point));
    fixture.host.write(0..300).await;
    wait_for_state(&fixture.workspace, "hung").await;
    for node in ["node-1", "node-0"] {
        move_other_volume(&fixture, &mut other_host, node).await;
    }
    assert_eq!(fixture.workspace.get_json("status").await["counters"]["failover_count"], 1);
    run_script(&format!("fsfreeze -u {}", disk.mount_point));
    fixture.check_recovery().await;

    run_script(&format!("xfs_io -x -c shutdown {}", disk.mount_point));
    fixture.host.write(100..400).await;
    wait_for_state(&fixture.workspace, "failed").await;
    for node in ["node-1", "node-0"] {
        move_other_volume(&fixture, &mut other_host, node).await;
    }
    fixture.wait_for_replica_counts("node-0", json!([0, 2])).await;
    fixture.check_recovery().await;
    let warnings = fixture.workspace.get_json("status").await["warnings"].to_string();
    assert!(warnings.contains("data_dir of node node-0 has failed"), "{warnings}");

    fixture.control("kill", "node-0").await;
    std::fs::remove_dir_all(&original_directory).unwrap();
    set_data_directory(&fixture.workspace, &original_directory);
    set_disks(&fixture.workspace, "node-0", &["b"]);
    fixture.start_replaced_node("node-0").await;
    fixture.check_recovery().await;
    fixture.wait_for_replica_counts("node-0", json!([0, 2])).await;
    other_host.check_contents().await;
}
