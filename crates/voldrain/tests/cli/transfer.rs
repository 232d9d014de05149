//! `import` and `export`.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::Stdio;

use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use serde_json::json;
use tokio::io::AsyncWriteExt;

use crate::harness::{HOST_NQN, Workspace, wait_for_outcome, wait_until};

const MIB: usize = 1 << 20;
const BINARY: &str = env!("CARGO_BIN_EXE_voldrain");

pub fn generate_bytes(length: usize, seed: u64) -> Vec<u8> {
    let mut bytes = vec![0; length];
    StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

async fn start_cluster(options: &str, size: &str) -> Workspace {
    let workspace = Workspace::with_cluster(&format!("--nodes 3 {options}")).await;
    workspace.run_ok(&format!("create volume v --size {size}")).await;
    workspace
}

async fn export_volume(workspace: &Workspace) -> Vec<u8> {
    workspace.run_ok("export v exported").await;
    fs::read(workspace.get_path("exported")).unwrap()
}

async fn wait_until_disconnected(workspace: &Workspace) {
    wait_until("the temporary host is disconnected", async || {
        workspace.get_json("get hosts").await[0]["connected_nodes"] == json!([])
    })
    .await;
}

#[tokio::test]
async fn sparse_image_replaces_former_data_and_is_exported_sparse() {
    let workspace = start_cluster("--tls", "8MiB").await;
    let mut expected = generate_bytes(8 * MIB, 1);
    workspace.write_file("former", &expected);
    workspace.run_ok("import v former").await;
    let (image, size) = (File::create(workspace.get_path("image")).unwrap(), 7 * MIB + 100);
    image.set_len(size as u64).unwrap();
    expected[..size.next_multiple_of(4096)].fill(0);
    for (offset, length) in [(4096, 4096), (MIB - 10, 20), (4 * MIB + 512, MIB), (size - 3, 3)] {
        let data = generate_bytes(length, offset as u64);
        image.write_all_at(&data, offset as u64).unwrap();
        expected[offset..offset + length].copy_from_slice(&data);
    }
    assert_eq!(workspace.get_json("import v image").await["copied_bytes"], MIB + 5 * 4096);
    assert!(export_volume(&workspace).await == expected);
    assert!(fs::metadata(workspace.get_path("exported")).unwrap().blocks() * 512 < 3 * MIB as u64);
    assert!(
        !workspace.get_path("exported.partial").exists() && !workspace.get_path("exported.progress").exists()
    );
    assert_eq!(workspace.get_json("get hosts").await, json!([]));
    let output = workspace.build_command(BINARY).args(["export", "v", "-"]).output().await.unwrap();
    assert!(output.status.success() && output.stdout == expected);
}

#[tokio::test]
async fn killed_import_keeps_other_hosts_out_and_resumes() {
    let workspace = start_cluster("", "128MiB").await;
    let image = generate_bytes(128 * MIB, 2);
    let mut child =
        workspace.build_command(BINARY).args(["import", "v", "-"]).stdin(Stdio::piped()).spawn().unwrap();
    // The import holds at most 66 MiB, so it has written the rest.
    child.stdin.as_mut().unwrap().write_all(&image[..120 * MIB]).await.unwrap();
    workspace.write_file("image", &image);
    wait_until("the import is connected", async || {
        workspace.get_json("get hosts").await[0]["connected_nodes"] != json!([])
    })
    .await;
    assert!(workspace.run("import v image").await.expect_exit_code(3).stderr.contains("another import"));
    child.kill().await.unwrap();
    wait_until_disconnected(&workspace).await;
    workspace.run(&format!("attach v --host {HOST_NQN}")).await.expect_exit_code(3);
    workspace.run("export v exported").await.expect_exit_code(3);
    let copied_bytes = workspace.get_json("import v image").await["copied_bytes"].as_u64().unwrap() as usize;
    assert!((8 * MIB..=80 * MIB).contains(&copied_bytes), "{copied_bytes}");
    assert!(export_volume(&workspace).await == image);
}

#[tokio::test]
async fn killed_export_resumes_only_if_the_volume_was_not_detached_meanwhile() {
    let workspace = start_cluster("", "768MiB").await;
    // The export is killed while it reads this data, which follows a checkpoint.
    let (tail, tail_offset) = (generate_bytes(64 * MIB, 5), 512 * MIB as u64);
    File::create(workspace.get_path("image")).unwrap().write_all_at(&tail, tail_offset).unwrap();
    workspace.run_ok("import v image").await;
    for (seed, is_detached) in [(3, false), (4, true)] {
        let mut image = generate_bytes(MIB, seed);
        workspace.write_file("image", &image);
        workspace.run_ok("import v image").await;
        workspace.run_ok("set volume v --max-bandwidth 2MiB").await;
        let mut child = workspace.spawn("export v exported");
        wait_until("the export has a checkpoint", async || {
            let text = fs::read_to_string(workspace.get_path("exported.progress"));
            text.is_ok_and(|text| !text.contains("\"durable_bytes\":0"))
        })
        .await;
        child.kill().await.unwrap();
        wait_until_disconnected(&workspace).await;
        workspace.run_ok("set volume v --max-bandwidth 0").await;
        if is_detached {
            let host_nqn = workspace.get_json("get hosts").await[0]["host_nqn"].take();
            workspace.run_ok(&format!("detach v --host {}", host_nqn.as_str().unwrap())).await;
            image[..4096].fill(0);
            workspace.write_file("image", &image);
            workspace.run_ok("import v image").await;
        }
        let summary = workspace.get_json("export v exported").await;
        assert_eq!(summary["copied_bytes"], tail.len() + if is_detached { MIB - 4096 } else { 0 });
        let (file, mut start) = (File::open(workspace.get_path("exported")).unwrap(), vec![0; MIB]);
        file.read_exact_at(&mut start, 0).unwrap();
        assert!(start == image && file.metadata().unwrap().len() == 768 * MIB as u64);
        let mut end = vec![0; tail.len()];
        file.read_exact_at(&mut end, tail_offset).unwrap();
        assert!(end == tail);
    }
}

#[tokio::test]
async fn bad_input_is_refused_and_changes_nothing() {
    let workspace = start_cluster("", "1MiB").await;
    let image = generate_bytes(MIB, 5);
    workspace.write_file("image", &image);
    workspace.run_ok("import v image").await;
    workspace.write_file("large", generate_bytes(MIB + 1, 6));
    workspace.write_file("disk.qcow2", b"QFI\xfb\0\0\0\x03");
    workspace.write_file("empty", "");
    for (arguments, message) in [
        ("import v large", "voldrain grow"),
        ("import v disk.qcow2", "is a qcow2 image"),
        ("import v empty", "empty is empty"),
        ("import v missing", "cannot open missing"),
        ("import v cluster", "cannot read cluster"),
        ("import other image", "not found"),
        ("export v cluster", "neither a regular file nor a block device"),
        ("export v missing/", "ends with a slash"),
        ("export v missing/image", "cannot create"),
    ] {
        workspace.run(arguments).await.expect_error(message);
    }
    assert!(export_volume(&workspace).await == image);
    workspace.run_ok(&format!("attach v --host {HOST_NQN}")).await;
    for arguments in ["import v image", "export v second"] {
        assert!(workspace.run(arguments).await.expect_exit_code(3).stderr.contains(HOST_NQN));
    }
    assert!(!workspace.get_path("second.partial").exists());
}

#[tokio::test]
async fn stream_that_exceeds_the_volume_fails() {
    let workspace = start_cluster("", "1MiB").await;
    let mut child =
        workspace.build_command(BINARY).args(["import", "v", "-"]).stdin(Stdio::piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(&generate_bytes(MIB + 4096, 7)).await.unwrap();
    let outcome = wait_for_outcome(child).await.expect_exit_code(1);
    assert!(outcome.stderr.contains("voldrain grow"), "{}", outcome.stderr);
}

#[tokio::test]
async fn interrupted_import_keeps_other_hosts_out_of_a_shared_volume() {
    let workspace = start_cluster("", "1MiB --shared").await;
    let mut child =
        workspace.build_command(BINARY).args(["import", "v", "-"]).stdin(Stdio::piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(&generate_bytes(MIB + 4096, 8)).await.unwrap();
    wait_for_outcome(child).await.expect_exit_code(1);
    let outcome = workspace.run(&format!("attach v --host {HOST_NQN}")).await.expect_exit_code(3);
    assert!(outcome.stderr.contains("during an import"), "{}", outcome.stderr);
}

#[tokio::test]
async fn import_starts_at_the_file_offset_of_stdin() {
    let workspace = start_cluster("", "2MiB").await;
    let contents = generate_bytes(2 * MIB + 512, 9);
    workspace.write_file("image", &contents);
    let mut file = File::open(workspace.get_path("image")).unwrap();
    file.seek(SeekFrom::Start(512)).unwrap();
    let child = workspace.build_command(BINARY).args(["import", "v", "-"]).stdin(file).spawn().unwrap();
    wait_for_outcome(child).await.expect_exit_code(0);
    assert!(export_volume(&workspace).await == contents[512..]);
}

#[tokio::test]
async fn export_of_a_snapshot_copies_nothing_in_the_cluster_and_skips_what_the_snapshot_lacks() {
    // Reading the zeros would exceed the timeout.
    let workspace = start_cluster("", "200GiB --logical-block-size 512").await;
    let image = File::create(workspace.get_path("image")).unwrap();
    let offsets =
        Vec::from_iter((0..40).flat_map(|index| [0, 4096, 12_288].map(|offset| index * (5 << 30) + offset)));
    offsets.iter().for_each(|&offset| image.write_all_at(&generate_bytes(4096, offset), offset).unwrap());
    workspace.run_ok("import v image").await;
    workspace.run_ok("create snapshot s --volume v").await;
    workspace.write_file("image", generate_bytes(1 << 20, 1));
    workspace.run_ok("import v image").await;
    workspace
        .write_file("view.json", r#"{"volumes": [{"name": "view", "source": {"snapshot_view": "v@s"}}]}"#);
    workspace.run_ok("apply -f view.json").await;
    workspace.run(&format!("attach view --host {HOST_NQN}")).await.expect_error("only an export");
    workspace.run("grow view --size 300GiB").await.expect_error("cannot grow");
    workspace.run("import view image").await.expect_error("only an export");
    workspace.run("create volume clone --from-volume view").await.expect_error("is a view");
    workspace.run("create snapshot t --volume view").await.expect_error("is a view");
    workspace.run("delete snapshot v@s").await.expect_exit_code(3);
    workspace.run_ok("cluster stop --dir cluster node-0").await;
    assert_eq!(workspace.get_json("export view exported").await["copied_bytes"], offsets.len() * 4096);
    let (exported, mut block) = (File::open(workspace.get_path("exported")).unwrap(), [0; 4096]);
    for offset in offsets {
        exported.read_exact_at(&mut block, offset).unwrap();
        assert!(block[..] == generate_bytes(4096, offset), "offset {offset}");
    }
    workspace.run_ok("delete volume view").await;
    workspace.run_ok("delete snapshot v@s").await;
}

#[tokio::test]
async fn export_reads_only_what_is_allocated_before_and_after_a_restart() {
    // At this rate, reading the zeros would exceed the timeout.
    let workspace = start_cluster("", "64GiB --max-bandwidth 100MiB").await;
    let image = File::create(workspace.get_path("image")).unwrap();
    let offsets =
        Vec::from_iter((0..70).map(|index| index * ((900 << 20) + 8192)).chain([(64 << 30) - 4096]));
    offsets.iter().for_each(|&offset| image.write_all_at(&generate_bytes(4096, offset), offset).unwrap());
    workspace.run_ok("import v image").await;
    for _ in 0..2 {
        assert_eq!(workspace.get_json("export v exported").await["copied_bytes"], offsets.len() * 4096);
        let (exported, mut block) = (File::open(workspace.get_path("exported")).unwrap(), [0; 4096]);
        for &offset in &offsets {
            exported.read_exact_at(&mut block, offset).unwrap();
            assert!(block[..] == generate_bytes(4096, offset), "offset {offset}");
        }
        workspace.run_ok("cluster down --dir cluster").await;
        workspace.run_ok("cluster up --dir cluster --nodes 3").await;
        workspace.run_ok("wait").await;
    }
}
