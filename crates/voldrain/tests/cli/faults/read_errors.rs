//! Reads that fail with `EIO` for a while. The volume has one replica, so nothing else could repair a loss.

use super::several_disks::{add_disks, get_disk_path, wait_for_disk};
use super::*;

const NODE: &str = "node-0";
const FAILED_READS: &str = "pread64:error=EIO";

async fn create_single_replica_fixture() -> Fixture {
    // strace cannot fail what a node does through io_uring.
    let workspace =
        Workspace::with_cluster("--nodes 1 --node-setting io_backend=threads --node-setting shards=1").await;
    workspace.run_ok("create volume v --size 16MiB --replicas 1").await;
    let mut host = TestHost::connect(&workspace, HOST_NQN).await;
    host.write(0..BLOCK_COUNT).await;
    let fixture = Fixture { workspace, host };
    restart_node(&fixture, "stop").await;
    fixture
}

/// `verb` is `stop` or `kill`.
async fn restart_node(fixture: &Fixture, verb: &str) {
    fixture.control(verb, NODE).await;
    fixture.control("start", NODE).await;
    fixture.workspace.run_ok("wait").await;
}

async fn wait_for_failed_reads(fixture: &Fixture, min_count: usize) {
    wait_until(&format!("{min_count} reads have failed"), async || {
        fixture.workspace.count_injected_faults() >= min_count
    })
    .await;
}

#[tokio::test]
#[ignore = "needs strace"]
async fn read_errors_at_a_start_lose_no_write() {
    let mut fixture = create_single_replica_fixture().await;
    let log_names = ["journal-0", "journal-1"];
    // The second item selects the failing reads by their number.
    let cases = [
        (&log_names[..], "1+2"),
        (&log_names, "1+"),
        (&log_names, "6+"),
        (&["container-0"], "1"),
        (&["container-0"], "1+"),
    ];
    for (names, selection) in cases {
        eprintln!("reads {selection} of {names:?} fail");
        for block in 0..20 {
            fixture.host.write(block..block + 1).await;
        }
        fixture.control("kill", NODE).await;
        let directory = fixture.get_data_directory(NODE).join("shard-0");
        let paths = Vec::from_iter(names.iter().map(|name| directory.join(name)));
        let count_joins =
            || fixture.workspace.read_file("cluster/node-0/log").matches("following a controller").count();
        let join_count = count_joins();
        fixture.workspace.spawn_with_faults(NODE, &format!("{FAILED_READS}:when={selection}"), &paths);
        wait_until("the node has joined", async || count_joins() > join_count).await;
        wait_for_failed_reads(&fixture, 1).await;
        let read = fixture.host.volume.read(19 * BLOCK_BYTES, BLOCK_BYTES as usize);
        if let Ok(Ok(data)) = tokio::time::timeout(Duration::from_secs(2), read).await {
            assert_eq!(data[0], fixture.host.write_count);
        }
        restart_node(&fixture, "kill").await;
        fixture.host.check_contents().await;
    }
}

#[tokio::test]
#[ignore = "needs strace"]
async fn read_errors_in_writeback_lose_no_neighbouring_block() {
    let mut fixture = create_single_replica_fixture().await;
    fixture.control("stop", NODE).await;
    // strace counts the reads of each thread by themselves.
    let fault = format!("{FAILED_READS}:when=1..3");
    fixture.workspace.spawn_with_faults(NODE, &fault, &[fixture.get_container_path(NODE)]);
    fixture.host.write(5..6).await;
    // Three are of the container's header. Only writeback reads the block's leaf.
    wait_for_failed_reads(&fixture, 6).await;
    restart_node(&fixture, "stop").await;
    fixture.host.check_contents().await;
}

#[tokio::test]
#[ignore = "needs strace"]
async fn read_errors_at_a_start_leave_the_identity_of_a_disk_unchanged() {
    let workspace = Workspace::with_cluster("--nodes 1 --node-setting shards=2").await;
    add_disks(&workspace, &[NODE], &["a"]).await;
    workspace.run_ok("create volume v --size 16MiB --replicas 1").await;
    let mut host = TestHost::connect(&workspace, HOST_NQN).await;
    host.write(0..BLOCK_COUNT).await;
    let fixture = Fixture { workspace, host };
    fixture.control("stop", NODE).await;
    let directory = get_disk_path(&fixture.workspace, NODE, "a");
    let paths = ["identity.json", "identity.copy.json"].map(|name| directory.join(name));
    fixture.workspace.spawn_with_faults(NODE, "read:error=EIO:when=1..4", &paths);
    wait_for_failed_reads(&fixture, 4).await;
    wait_for_disk(&fixture.workspace, NODE, "a", "working").await;
    fixture.host.check_contents().await;
}
