//! Directed procedures. Each starts on a healthy cluster under load, and checks one group of promises.

mod backup;
mod congestion;
mod copies;
mod deallocation;
mod degradation;
mod demotion;
mod disks;
mod exclusion;
mod fencing;
mod fills;
mod identity;
mod interrupted_copies;
mod leadership;
mod log_holes;
mod maintenance;
mod overrides;
mod placement;
mod rearrangement;
mod restore;
mod rollout;
mod serving_restore;
mod transfers;

use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use rustix::process::Signal;
use serde_json::json;
use tokio::time::{Instant, sleep};

use self::demotion::LagCase;
pub use self::rollout::{list_nodes_in_phase, run_rollout, upgrade_controllers, upgrade_nodes};
use crate::load::Load;
use crate::report;
use crate::scenario::{Fixture, RECOVERY_TIMEOUT};

const MAX_PLANNED_PAUSE: Duration = Duration::from_secs(5);
/// How long a volume that must wait is watched for a completed read.
const STALL_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Procedure {
    Retirement,
    Blockers,
    DegradedCopies,
    StalledEpoch,
    Rollout,
    LossBesideDelta,
    OkToStop,
    Acknowledgements,
    StoreRestore,
    ForcedDetach,
    DeposedTarget,
    RecoverVolume,
    SingleReplica,
    Evacuation,
    PartialPowerLoss,
    Deallocation,
    UnmountedDiskInRollout,
    UnmountedDisks,
    SwappedDisks,
    ClonedDisk,
    SecondHost,
    SecondRunner,
    ReplicaMoves,
    DiskReplacement,
    DegradedNode,
    DrainUnderOverload,
    ServingRestore,
    LogHoles,
    LaggingReplica,
    DeposedLeader,
    ClonesAndReverts,
    DrainBesideStalls,
    CommitLog,
    Relocation,
    InheritedLag,
    StandingDelta,
    InterruptedCopies,
    Congestion,
    Transfers,
}

pub async fn run_procedure(fixture: &Fixture, procedure: Procedure, rng: &mut StdRng) -> Result<()> {
    use Procedure::*;
    let has_second_disks = fixture.cluster.nodes[0].second_disk.is_some();
    let procedure = match procedure {
        DiskReplacement if !has_second_disks => StoreRestore,
        DeposedLeader if fixture.cluster.etcd_members.is_empty() => DeposedTarget,
        LaggingReplica | InheritedLag | ClonesAndReverts | DrainBesideStalls | Relocation | StandingDelta
        | Transfers
            if !fixture.is_upgraded() =>
        {
            Acknowledgements
        }
        _ => procedure,
    };
    // A balancing of an earlier episode would move the replicas that a procedure places on certain nodes.
    fixture.api.require(json!({"condition": "replicas-balanced"})).await?;
    report::log(format!("procedure {procedure:?}"));
    report::add_count(&format!("procedures.{procedure:?}"), 1);
    match procedure {
        Retirement => check_pause(fixture, "retirement", maintenance::check_retirement(fixture, rng)).await,
        Blockers => check_pause(fixture, "blockers", maintenance::check_blockers(fixture, rng)).await,
        Evacuation => check_pause(fixture, "evacuation", maintenance::check_evacuation(fixture, rng)).await,
        Rollout => {
            let rollout = run_rollout(fixture, &fixture.load.node_names, Signal::KILL, rng.random());
            check_pause(fixture, "rollout", rollout).await
        }
        OkToStop => maintenance::check_ok_to_stop(fixture, rng).await,
        Acknowledgements => copies::check_acknowledgements(fixture, rng).await,
        DegradedCopies => copies::check_degraded_copies(fixture, rng).await,
        LossBesideDelta => copies::check_loss_beside_delta(fixture, rng).await,
        ServingRestore => serving_restore::check_serving_restore(fixture, rng).await,
        ClonesAndReverts => fills::check_clones_and_reverts(fixture, rng).await,
        DrainBesideStalls => demotion::check_drain_beside_stalls(fixture, rng).await,
        CommitLog => rearrangement::check_commit_log(fixture, rng).await,
        Relocation => rearrangement::check_relocation(fixture, rng).await,
        DeposedLeader => leadership::check_deposed_leader(fixture, rng).await,
        LaggingReplica => demotion::check_lagging_replica(fixture, rng, LagCase::Plain).await,
        InheritedLag => demotion::check_lagging_replica(fixture, rng, LagCase::MovedTarget).await,
        StandingDelta => demotion::check_lagging_replica(fixture, rng, LagCase::StandingDelta).await,
        InterruptedCopies => interrupted_copies::check_interrupted_copies(fixture, rng).await,
        Congestion => congestion::check_congestion(fixture, rng).await,
        Transfers => transfers::check_transfers(fixture, rng).await,
        LogHoles => log_holes::check_log_holes(fixture, rng).await,
        SingleReplica => copies::check_single_replica(fixture, rng).await,
        DeposedTarget => fencing::check_deposed_target(fixture, true, rng).await,
        StalledEpoch => fencing::check_deposed_target(fixture, false, rng).await,
        ForcedDetach => fencing::check_forced_detach(fixture).await,
        Deallocation => deallocation::check_freed_space(fixture).await,
        UnmountedDiskInRollout => identity::check_unmounted_disk_in_rollout(fixture, rng).await,
        UnmountedDisks | SwappedDisks if has_second_disks => {
            disks::check_unmounted_second_disks(fixture, rng).await
        }
        DiskReplacement => {
            check_pause(fixture, "disk-replacement", disks::check_disk_replacement(fixture, rng)).await
        }
        ReplicaMoves => {
            check_pause(fixture, "replica-moves", placement::check_replica_moves(fixture, rng)).await
        }
        DegradedNode => degradation::check_lossy_node(fixture, rng).await,
        DrainUnderOverload => {
            check_pause(fixture, "overload", degradation::check_drain_under_overload(fixture, rng)).await
        }
        UnmountedDisks => identity::check_wrong_disks(fixture, false, rng).await,
        SwappedDisks => identity::check_wrong_disks(fixture, true, rng).await,
        ClonedDisk => identity::check_cloned_disk(fixture, rng).await,
        SecondHost => exclusion::check_second_host(fixture, rng).await,
        SecondRunner => exclusion::check_second_runner(fixture, rng).await,
        StoreRestore => restore::check_store_restore(fixture, rng).await,
        RecoverVolume => overrides::check_volume_recovery(fixture, rng).await,
        PartialPowerLoss => overrides::check_partial_power_loss(fixture, rng).await,
    }
}

/// No request may take longer than `MAX_PLANNED_PAUSE` during `operation` or the catch-up after it.
async fn check_pause(
    fixture: &Fixture,
    name: &str,
    operation: impl Future<Output = Result<()>>,
) -> Result<()> {
    fixture.load.take_max_latency();
    operation.await?;
    fixture.operator.remove_all_labels(&fixture.api).await?;
    fixture.api.require(json!({"condition": "volumes-healthy"})).await?;
    fixture.load.wait_for_progress(RECOVERY_TIMEOUT).await?;
    check_max_latency(&fixture.load, name);
    Ok(())
}

/// Reports a request above `MAX_PLANNED_PAUSE` since the last `Load::take_max_latency`.
pub fn check_max_latency(load: &Load, name: &str) {
    let (latency, volume) = load.take_max_latency();
    report::log(format!("planned {name}: the longest request took {latency:?} on {volume}"));
    report::raise_maximum(&format!("planned_latency_ms.{name}"), latency.as_millis() as u64);
    if latency > MAX_PLANNED_PAUSE {
        report::add_violation(
            "planned-pause",
            format!("a request on {volume} took {latency:?} during a planned {name}"),
        );
    }
}

/// Returns the last error of `attempt` after `RECOVERY_TIMEOUT`.
async fn retry_until_ok<T>(attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => sleep(Duration::from_millis(200)).await,
            result => return result,
        }
    }
}
