//! Faults. Each one lasts for a drawn time and is then undone, without any repair of the cluster.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use rustix::process::Signal;
use serde_json::json;
use tokio::time::{Instant, sleep, sleep_until};

use crate::api::{get_items, get_text};
use crate::catch_up::interrupt_catch_up;
use crate::cluster::{Daemon, NVME_PORT, REPLICATION_PORT};
use crate::load::{HOST_COUNT, READER_HOST_INDEX, READER_VOLUME_INDEX};
use crate::network::get_host_number;
use crate::report;
use crate::scenario::Fixture;
use crate::shell::run_command;

/// The dynamic loader expands `$LIB`.
const FAKETIME_LIBRARY: &str = "/usr/$LIB/faketime/libfaketimeMT.so.1";
/// The start of the data blocks in a replica file, as docs/storage.md lays it out.
const FIRST_DATA_OFFSET: u64 = 4096 + 128 * 64 + 32_768 * 16;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Fault {
    KillNode,
    TerminateNode,
    FreezeNode,
    KillController,
    FreezeController,
    KillEtcd,
    FreezeEtcd,
    KillAll,
    KillStoreDuringFailovers,
    IsolateNode,
    IsolateNodeWithHost,
    IsolateTargetWithReader,
    IsolateController,
    IsolateEtcd,
    RandomPartition,
    OneWayPartition,
    BlockDataPorts,
    BlockHostPath,
    HoldBytes,
    HoldBytesAcrossEpochs,
    OldDisk,
    OldDiskReturnsFirst,
    EmptyDisk,
    FullDisk,
    CorruptBlocks,
    RevertBlocks,
    InterruptRebuild,
    InterruptResync,
    SkewClock,
}

impl Fault {
    /// The system tolerates one such fault for each volume at a time.
    pub fn loses_data(self) -> bool {
        matches!(
            self,
            Self::OldDisk
                | Self::OldDiskReturnsFirst
                | Self::EmptyDisk
                | Self::CorruptBlocks
                | Self::RevertBlocks
                | Self::InterruptRebuild
        )
    }

    pub fn needs_etcd(self) -> bool {
        matches!(self, Self::KillEtcd | Self::FreezeEtcd | Self::IsolateEtcd)
    }
}

pub fn draw_duration(rng: &mut StdRng, range_ms: std::ops::Range<u64>) -> Duration {
    Duration::from_millis(rng.random_range(range_ms))
}

pub async fn inject_fault(fixture: &Fixture, fault: Fault, mut rng: StdRng) -> Result<()> {
    use Fault::*;
    let cluster = &fixture.cluster;
    sleep(draw_duration(&mut rng, 0..2000)).await;
    let range_ms = [10..300, 300..2000, 2000..4500, 2000..4500, 4500..8000].choose(&mut rng).cloned();
    let duration = draw_duration(&mut rng, range_ms.expect("the array is not empty"));
    let node_index = rng.random_range(0..cluster.nodes.len());
    let node = &cluster.nodes[node_index];
    let controller = &cluster.controllers[fixture.api.get_leader_index()];
    let etcd_member = cluster.etcd_members.choose(&mut rng).unwrap_or(controller);
    let host_index = rng.random_range(0..HOST_COUNT);
    let host_number = get_host_number(host_index);
    report::log(format!("fault {fault:?} for {duration:?}"));
    report::add_count("faults", 1);
    report::add_count(&format!("faults.{fault:?}"), 1);

    let daemon_numbers = cluster.list_daemons().map(|daemon| daemon.number);
    let all_numbers: Vec<u8> = daemon_numbers.chain((0..HOST_COUNT).map(get_host_number)).collect();
    let list_links_from = |side: &[u8]| -> Vec<(u8, u8)> {
        let others = all_numbers.iter().filter(|number| !side.contains(number));
        others.flat_map(|&other| side.iter().map(move |&number| (number, other))).collect()
    };
    let add_reverse_links = |links: Vec<(u8, u8)>| -> Vec<(u8, u8)> {
        links.into_iter().flat_map(|(sender, receiver)| [(sender, receiver), (receiver, sender)]).collect()
    };
    let isolate = async |side: &[u8]| {
        block_links(fixture, &add_reverse_links(list_links_from(side)), "", duration).await
    };
    match fault {
        KillNode => restart_daemon(node, Signal::KILL, duration).await,
        TerminateNode => restart_daemon(node, Signal::TERM, duration).await,
        KillController => restart_daemon(controller, Signal::KILL, duration).await,
        KillEtcd => restart_daemon(etcd_member, Signal::KILL, duration).await,
        FreezeNode => freeze_daemon(node, duration).await,
        FreezeController => freeze_daemon(controller, duration).await,
        FreezeEtcd => freeze_daemon(etcd_member, duration).await,
        KillAll => {
            restart_unlocked_daemons(cluster.list_daemons(), || draw_duration(&mut rng, 100..4000)).await
        }
        KillStoreDuringFailovers => {
            let nodes = cluster.nodes.iter().cycle().skip(node_index).take(rng.random_range(1..=2));
            let delay = draw_duration(&mut rng, 0..300);
            let restart_control_plane = async {
                sleep(delay).await;
                let daemons = cluster.etcd_members.iter().chain(&cluster.controllers);
                restart_unlocked_daemons(daemons, || draw_duration(&mut rng, 0..1000)).await
            };
            tokio::try_join!(restart_unlocked_daemons(nodes, || duration), restart_control_plane).map(drop)
        }
        IsolateNode => isolate(&[node.number]).await,
        IsolateNodeWithHost => isolate(&[node.number, host_number]).await,
        IsolateTargetWithReader => {
            let volume = fixture
                .api
                .get(&format!("/v1/volumes/{}", fixture.load.volume_names[READER_VOLUME_INDEX]))
                .await?;
            let target = cluster.get_node(get_text(&volume["target_node"]))?;
            isolate(&[target.number, get_host_number(READER_HOST_INDEX)]).await
        }
        IsolateController => isolate(&[controller.number]).await,
        IsolateEtcd => isolate(&[etcd_member.number]).await,
        RandomPartition => {
            let side: Vec<u8> = all_numbers.iter().copied().filter(|_| rng.random_bool(0.4)).collect();
            isolate(&side).await
        }
        OneWayPartition => {
            let mut links =
                list_links_from(&[if rng.random_bool(0.75) { node.number } else { controller.number }]);
            let (is_reversed, is_partial) = (rng.random_bool(0.5), rng.random_bool(0.5));
            links.retain(|_| !is_partial || rng.random_bool(0.5));
            links.iter_mut().filter(|_| is_reversed).for_each(|link| *link = (link.1, link.0));
            block_links(fixture, &links, "", duration).await
        }
        BlockDataPorts => {
            let ports = [
                format!("{REPLICATION_PORT}"),
                format!("{NVME_PORT}"),
                format!("{REPLICATION_PORT}, {NVME_PORT}"),
            ];
            let filter = format!(
                "meta l4proto tcp ct original proto-dst {{ {} }}",
                ports[rng.random_range(0..ports.len())]
            );
            block_links(fixture, &add_reverse_links(list_links_from(&[node.number])), &filter, duration).await
        }
        BlockHostPath => block_links(fixture, &[(host_number, node.number)], "", duration).await,
        HoldBytes => {
            let host = &fixture.load.hosts[host_index];
            host.hold_path(node_index, duration);
            sleep(draw_duration(&mut rng, 5..200).min(duration / 2)).await;
            host.abandon_path(node_index, Duration::ZERO);
            sleep(duration).await;
            Ok(())
        }
        HoldBytesAcrossEpochs => hold_bytes_across_epochs(fixture, &mut rng).await,
        OldDisk => restore_old_disk(node, duration, draw_duration(&mut rng, 0..1500), &[]).await,
        OldDiskReturnsFirst => restore_old_disk(node, duration, Duration::ZERO, &cluster.nodes).await,
        EmptyDisk => {
            let _guard = node.lock.lock().await;
            node.stop(Signal::KILL).await?;
            run_command(&["rm", "-rf", &node.get_data_directory()]).await?;
            sleep(duration).await;
            node.start()
        }
        FullDisk => fill_disk(node, duration, rng.random_bool(0.5)).await,
        CorruptBlocks => corrupt_blocks(node, duration, &mut rng).await,
        RevertBlocks => revert_blocks(node, duration).await,
        InterruptRebuild => interrupt_catch_up(fixture, node, true, &mut rng).await,
        InterruptResync => interrupt_catch_up(fixture, node, false, &mut rng).await,
        SkewClock => {
            skew_clock(if rng.random_bool(0.6) { node } else { controller }, duration, &mut rng).await
        }
    }
}

async fn block_links(fixture: &Fixture, links: &[(u8, u8)], filter: &str, duration: Duration) -> Result<()> {
    let name = fixture.network.block_links(links, filter).await?;
    report::log(format!("{name} blocks {links:?} {filter}"));
    sleep(duration).await;
    report::log(format!("{name} ends"));
    fixture.network.unblock_links(&name).await
}

pub async fn restart_daemon(daemon: &Daemon, signal: Signal, downtime: Duration) -> Result<()> {
    let _guard = daemon.lock.lock().await;
    daemon.stop(signal).await?;
    sleep(downtime).await;
    daemon.start()
}

async fn freeze_daemon(daemon: &Daemon, duration: Duration) -> Result<()> {
    let _guard = daemon.lock.lock().await;
    daemon.freeze().await?;
    sleep(duration).await;
    daemon.send_signal(Signal::CONT)
}

/// Leaves out the daemons that another fault holds, so that the rest are killed at the same time.
pub async fn restart_unlocked_daemons(
    daemons: impl Iterator<Item = &Daemon>,
    mut get_downtime: impl FnMut() -> Duration,
) -> Result<()> {
    let daemons = daemons.filter(|daemon| daemon.lock.try_lock().is_ok());
    let restarts = daemons.map(|daemon| restart_daemon(daemon, Signal::KILL, get_downtime()));
    futures::future::try_join_all(restarts).await.map(drop)
}

/// Holds a host's writes to a target, lets another target acknowledge their retries, and releases
/// them after a failover may have returned the volume to the first one.
async fn hold_bytes_across_epochs(fixture: &Fixture, rng: &mut StdRng) -> Result<()> {
    // The volume with this index is busy, and is written by the host with the same index.
    let host_index = rng.random_range(0..HOST_COUNT);
    let path = format!("/v1/volumes/{}", fixture.load.volume_names[host_index]);
    let volume = fixture.api.get(&path).await?;
    let find_node_index =
        |name: &serde_json::Value| fixture.load.node_names.iter().position(|node_name| name == node_name);
    let mut replica_nodes = get_items(&volume["replicas"]).iter().map(|replica| &replica["node"]);
    let destination = replica_nodes.find(|&name| *name != volume["target_node"]);
    let (Some(target_index), Some(destination)) = (find_node_index(&volume["target_node"]), destination)
    else {
        return Ok(());
    };
    let duration = draw_duration(rng, 1200..2500);
    let deadline = Instant::now() + duration;
    let host = &fixture.load.hosts[host_index];
    host.hold_path(target_index, duration);
    sleep(Duration::from_millis(30)).await;
    host.abandon_path(target_index, duration + Duration::from_millis(300));
    fixture.api.send(&format!("{path}/move"), Some(&json!({"to": destination}))).await?;
    sleep(Duration::from_millis(400)).await;
    restart_daemon(fixture.cluster.get_node(get_text(destination))?, Signal::KILL, Duration::from_secs(1))
        .await?;
    sleep_until(deadline).await;
    Ok(())
}

/// Restarts the node on a crash-consistent copy of its disk that is `age` old. `other_nodes` are
/// killed with it, and return later.
async fn restore_old_disk(
    node: &Daemon,
    age: Duration,
    downtime: Duration,
    other_nodes: &[Daemon],
) -> Result<()> {
    let _guard = node.lock.lock().await;
    let (data_directory, copy_directory) = (node.get_data_directory(), format!("{}/copy", node.mount_point));
    fs::create_dir_all(&data_directory)?;
    node.freeze().await?;
    run_command(&["cp", "--archive", &data_directory, &copy_directory]).await?;
    node.send_signal(Signal::CONT)?;
    sleep(age).await;
    let restore = async {
        node.stop(Signal::KILL).await?;
        run_command(&["rm", "-rf", &data_directory]).await?;
        fs::rename(&copy_directory, &data_directory)?;
        sleep(downtime).await;
        node.start()
    };
    tokio::try_join!(restore, restart_unlocked_daemons(other_nodes.iter(), || Duration::from_secs(4)))
        .map(drop)
}

/// Lists the node's replica files that hold data blocks, with their lengths.
fn list_replica_files(node: &Daemon) -> Result<Vec<(PathBuf, u64)>> {
    let list_entries = |directory: PathBuf| fs::read_dir(directory).into_iter().flatten().flatten();
    let mut files = Vec::new();
    for entry in list_entries(node.get_data_directory().into()).flat_map(|shard| list_entries(shard.path())) {
        let length = entry.metadata()?.len();
        if entry.file_name().to_string_lossy().starts_with("replica-") && length > FIRST_DATA_OFFSET {
            files.push((entry.path(), length));
        }
    }
    Ok(files)
}

/// Flips bits in data blocks under a running node.
async fn corrupt_blocks(node: &Daemon, duration: Duration, rng: &mut StdRng) -> Result<()> {
    let _guard = node.lock.lock().await;
    node.freeze().await?;
    for (path, length) in list_replica_files(node)? {
        let file = File::options().read(true).write(true).open(path)?;
        for _ in 0..20 {
            let (offset, mut byte) = (rng.random_range(FIRST_DATA_OFFSET..length), [0]);
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[byte[0] ^ 1], offset)?;
            report::add_count("flipped_bits", 1);
        }
    }
    node.send_signal(Signal::CONT)?;
    sleep(duration).await;
    Ok(())
}

/// Returns the first data blocks of each replica file to their contents of `age` ago, under a running
/// node. The metadata stays current, so only an outdated cached checksum would accept them.
async fn revert_blocks(node: &Daemon, age: Duration) -> Result<()> {
    const REVERTED_LENGTH: u64 = 128 * 4096;
    let _guard = node.lock.lock().await;
    node.freeze().await?;
    let mut copies = Vec::new();
    for (path, length) in list_replica_files(node)? {
        let mut data = vec![0; REVERTED_LENGTH.min(length - FIRST_DATA_OFFSET) as usize];
        File::open(&path)?.read_exact_at(&mut data, FIRST_DATA_OFFSET)?;
        copies.push((path, data));
    }
    node.send_signal(Signal::CONT)?;
    sleep(age).await;
    node.freeze().await?;
    for (path, data) in copies.iter().filter(|(path, _)| path.exists()) {
        File::options().write(true).open(path)?.write_all_at(data, FIRST_DATA_OFFSET)?;
        report::add_count("reverted_files", 1);
    }
    node.send_signal(Signal::CONT)?;
    sleep(Duration::from_secs(1)).await;
    Ok(())
}

/// Ends with the documented remedy: free some space and restart the node.
async fn fill_disk(node: &Daemon, duration: Duration, restarts_while_full: bool) -> Result<()> {
    let _guard = node.lock.lock().await;
    let resize =
        async |size| run_command(&["mount", "-o", &format!("remount,size={size}"), &node.mount_point]).await;
    // tmpfs refuses a size below its usage, which changes until the node is stopped.
    node.freeze().await?;
    let usage = rustix::fs::statvfs(&node.mount_point)?;
    resize((usage.f_blocks - usage.f_bfree).max(1) * usage.f_frsize).await?;
    if restarts_while_full {
        node.stop(Signal::KILL).await?;
        node.start()?;
    }
    node.send_signal(Signal::CONT)?;
    sleep(duration).await;
    if node.is_running() {
        node.stop(Signal::KILL).await?;
    }
    resize(4 << 30).await?;
    node.start()
}

/// Runs the daemon with clocks that are too fast or too slow, or with a wall clock that jumps.
async fn skew_clock(daemon: &Daemon, duration: Duration, rng: &mut StdRng) -> Result<()> {
    let _guard = daemon.lock.lock().await;
    let offset_file = format!("{}/clock", daemon.mount_point);
    fs::write(&offset_file, "+0")?;
    let mut environment = vec![("LD_PRELOAD", FAKETIME_LIBRARY)];
    match ["+0 x0.2", "+0 x5"].get(rng.random_range(0..4)) {
        Some(rate) => environment.push(("FAKETIME", rate)),
        None => environment.extend([
            ("FAKETIME_TIMESTAMP_FILE", offset_file.as_str()),
            ("FAKETIME_CACHE_DURATION", "1"),
            ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
        ]),
    }
    daemon.stop(Signal::KILL).await?;
    daemon.start_with_environment(&environment)?;
    for _ in 0..2 {
        fs::write(format!("{offset_file}.new"), format!("{:+}", rng.random_range(-200_000..200_000)))?;
        fs::rename(format!("{offset_file}.new"), &offset_file)?;
        sleep(Duration::from_secs(1) + duration / 2).await;
    }
    daemon.stop(Signal::KILL).await?;
    daemon.start()
}
