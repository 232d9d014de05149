//! Faults. Each one lasts for a drawn time and is then undone, without any repair of the cluster.

pub mod catch_up;
pub mod corruption;
pub mod partition;
pub mod process;
pub mod storage;

use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use rustix::process::Signal;
use tokio::time::{Instant, sleep};

use self::catch_up::interrupt_catch_up;
use self::corruption::{corrupt_replicas, damage_files, revert_blocks};
use self::partition::*;
use self::process::*;
pub use self::storage::accept_swapped_disks;
use self::storage::*;
use crate::api::get_text;
use crate::cluster::Layout;
use crate::load::{HOST_COUNT, READER_HOST_INDEX, READER_VOLUME_INDEX};
use crate::network::{get_host_number, link_both_ways};
use crate::report;
use crate::scenario::Fixture;

/// Exceeds the 5 s after which a disk counts as hung.
const HANG_DURATION: Duration = Duration::from_secs(6);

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
    SlowDisk,
    FailSyncs,
    FailWrites,
    FailDisk,
    CutPower,
    CutPowerToAll,
    CorruptBlocks,
    CorruptMetadata,
    RevertBlocks,
    DamageFiles,
    InterruptRebuild,
    InterruptResync,
    SkewClock,
    UnmountedDisk,
    HungDisk,
    PacketLoss,
    CutNodeLink,
    CutHostsFromNode,
    FlappingNetwork,
    FlappingProcess,
    SlowCpu,
    Overload,
}

impl Fault {
    /// The system tolerates one such fault for each volume at a time.
    pub fn loses_data(self) -> bool {
        matches!(
            self,
            Self::OldDisk
                | Self::OldDiskReturnsFirst
                | Self::EmptyDisk
                | Self::UnmountedDisk
                | Self::CorruptBlocks
                | Self::CorruptMetadata
                | Self::RevertBlocks
                | Self::DamageFiles
                | Self::InterruptRebuild
        )
    }

    pub fn is_possible(self, layout: &Layout) -> bool {
        match self {
            Self::KillEtcd | Self::FreezeEtcd | Self::IsolateEtcd => layout.uses_etcd,
            Self::FailDisk | Self::CutPower | Self::CutPowerToAll => layout.uses_ext4,
            Self::SlowDisk | Self::HungDisk | Self::FailSyncs | Self::FailWrites => !layout.uses_io_uring,
            _ => true,
        }
    }
}

pub fn draw_duration(rng: &mut StdRng, range_ms: std::ops::Range<u64>) -> Duration {
    Duration::from_millis(rng.random_range(range_ms))
}

/// Alternates outages and intervals of 50 to 1,500 ms each, for twice `duration`.
async fn repeat_fault(
    duration: Duration,
    rng: &mut StdRng,
    inject_outage: impl AsyncFn(Duration) -> Result<()>,
) -> Result<()> {
    let deadline = Instant::now() + 2 * duration;
    while Instant::now() < deadline {
        inject_outage(draw_duration(rng, 50..1500)).await?;
        sleep(draw_duration(rng, 50..1500)).await;
    }
    Ok(())
}

pub async fn inject_fault(fixture: &Fixture, fault: Fault, mut rng: StdRng) -> Result<()> {
    use Fault::*;
    let cluster = &fixture.cluster;
    sleep(draw_duration(&mut rng, 0..2000)).await;
    let range_ms = [10..300, 300..2000, 2000..4500, 2000..4500, 4500..8000].choose(&mut rng).cloned();
    let duration = draw_duration(&mut rng, range_ms.expect("the array is not empty"));
    let node_index = rng.random_range(0..cluster.nodes.len());
    let node = &cluster.nodes[node_index];
    let disk = node.second_disk.as_ref().filter(|_| rng.random_bool(0.6)).unwrap_or(&node.disk);
    let controller = &cluster.controllers[fixture.api.get_leader_index()];
    let etcd_member = cluster.etcd_members.choose(&mut rng).unwrap_or(controller);
    let host_index = rng.random_range(0..HOST_COUNT);
    let host_number = get_host_number(host_index);
    report::log(format!("fault {fault:?} for {duration:?}"));
    report::add_count("faults", 1);
    report::add_count(&format!("faults.{fault:?}"), 1);

    let isolate = async |side: &[u8]| isolate_side(fixture, side, duration).await;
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
                let daemons = cluster.list_control_plane();
                restart_unlocked_daemons(daemons, || draw_duration(&mut rng, 0..1000)).await
            };
            tokio::try_join!(restart_unlocked_daemons(nodes, || duration), restart_control_plane).map(drop)
        }
        IsolateNode => isolate(&[node.number]).await,
        IsolateNodeWithHost => isolate(&[node.number, host_number]).await,
        IsolateTargetWithReader => {
            let volume = fixture.api.get(&fixture.load.volumes[READER_VOLUME_INDEX].get_api_path()).await?;
            let target = cluster.get_node(get_text(&volume["target_node"]))?;
            isolate(&[target.number, get_host_number(READER_HOST_INDEX)]).await
        }
        IsolateController => isolate(&[controller.number]).await,
        IsolateEtcd => isolate(&[etcd_member.number]).await,
        RandomPartition => {
            let mut side = list_other_numbers(fixture, &[]);
            side.retain(|_| rng.random_bool(0.4));
            isolate(&side).await
        }
        OneWayPartition => {
            let daemon = if rng.random_bool(0.75) { node } else { controller };
            block_one_direction(fixture, daemon.number, duration, &mut rng).await
        }
        BlockDataPorts => block_data_ports(fixture, node.number, duration, &mut rng).await,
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
        OldDisk => restore_old_disk(node, disk, duration, draw_duration(&mut rng, 0..1500), &[]).await,
        OldDiskReturnsFirst => restore_old_disk(node, disk, duration, Duration::ZERO, &cluster.nodes).await,
        EmptyDisk => erase_disk(node, disk, duration).await,
        FullDisk => fill_disk(node, disk, duration, rng.random_bool(0.5)).await,
        SlowDisk => slow_disk(node, Duration::from_millis(1 << rng.random_range(2..12)), duration).await,
        FailSyncs => fail_calls(node, SYNC_CALLS, "1+", duration).await,
        // One call of each thread fails and the later ones succeed, as after a failed writeback.
        FailWrites => {
            fail_calls(node, WRITE_AND_SYNC_CALLS, &rng.random_range(1..20).to_string(), duration).await
        }
        FailDisk => fail_disk(node, disk, duration).await,
        CutPower => {
            let nodes = cluster.nodes.iter().cycle().skip(node_index).take(rng.random_range(1..=3));
            cut_power(nodes, || duration).await
        }
        CutPowerToAll => cut_power(cluster.list_daemons(), || draw_duration(&mut rng, 100..4000)).await,
        CorruptBlocks => corrupt_replicas(node, disk, false, duration, &mut rng).await,
        CorruptMetadata => corrupt_replicas(node, disk, true, duration, &mut rng).await,
        DamageFiles => damage_files(node, disk, &mut rng).await,
        RevertBlocks => revert_blocks(node, disk, duration).await,
        InterruptRebuild => interrupt_catch_up(fixture, node, true, &mut rng).await,
        InterruptResync => interrupt_catch_up(fixture, node, false, &mut rng).await,
        UnmountedDisk => omit_disk(node, disk, duration).await,
        HungDisk => slow_disk(node, HANG_DURATION + duration, HANG_DURATION + duration).await,
        PacketLoss => {
            let number = [node.number, node.number, host_number, controller.number][rng.random_range(0..4)];
            drop_packets(fixture, number, [1, 5, 20, 50][rng.random_range(0..4)], duration).await
        }
        CutNodeLink => {
            let nodes = cluster.shuffle_nodes(&mut rng);
            block_links(fixture, &link_both_ways(&[nodes[0].number], &[nodes[1].number]), "", duration).await
        }
        CutHostsFromNode => {
            let host_numbers = Vec::from_iter((0..HOST_COUNT).map(get_host_number));
            block_links(fixture, &link_both_ways(&host_numbers, &[node.number]), "", duration).await
        }
        FlappingNetwork => {
            repeat_fault(duration, &mut rng, async |outage| {
                isolate_side(fixture, &[node.number], outage).await
            })
            .await
        }
        FlappingProcess => {
            let is_killed = rng.random_bool(0.5);
            let interrupt_node = async |outage| match is_killed {
                true => restart_daemon(node, Signal::KILL, outage).await,
                false => freeze_daemon(node, outage).await,
            };
            repeat_fault(duration, &mut rng, interrupt_node).await
        }
        SlowCpu => throttle_daemon(if rng.random_bool(0.7) { node } else { controller }, duration).await,
        Overload => fixture.load.overload_volumes(0..HOST_COUNT, duration).await,
        SkewClock => {
            skew_clock(if rng.random_bool(0.6) { node } else { controller }, duration, &mut rng).await
        }
    }
}
