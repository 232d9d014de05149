//! The load and its checks on an existing cluster.

use std::cell::Cell;
use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::prelude::*;
use tokio::time::{Instant, sleep, timeout};

use crate::api::Api;
use crate::load::Load;
use crate::operator::Operator;
use crate::recovery::{check_recovery, compare_replicas};
use crate::report;
use crate::scenario::RECOVERY_TIMEOUT;

/// Runs the load and the operator on an existing cluster while something else injects faults.
pub async fn check_external_cluster(api: Api, seed: u64, duration: Duration) -> Result<()> {
    let load = Load::start(&api, seed, |_| Ipv4Addr::UNSPECIFIED.into()).await?;
    let operator = Operator::default();
    // Rebuilds then copy long runs of blocks. The other volumes stay sparse.
    load.overwrite_volumes(&load.volumes.iter().step_by(2).map(|volume| &*volume.name).collect::<Vec<_>>())
        .await;
    check_recovery(&api, &load, &operator).await?;
    report::log("the load is running");
    let is_finished = Cell::new(false);
    let read_repeatedly = async {
        // A lost write is found only if its block is read before the next write to it.
        let deadline = Instant::now() + duration;
        while Instant::now() < deadline {
            timeout(2 * RECOVERY_TIMEOUT, load.read_all_blocks())
                .await
                .context("a read of all blocks stalled")?;
            sleep(Duration::from_secs(2)).await;
        }
        is_finished.set(true);
        Ok(())
    };
    // Likewise, a replica that differs is found only until the block is written again.
    let compare_repeatedly = async {
        while !is_finished.get() {
            compare_replicas(&api, &load).await?;
            sleep(Duration::from_secs(3)).await;
        }
        Ok(())
    };
    tokio::try_join!(
        read_repeatedly,
        compare_repeatedly,
        operator.make_changes(&api, &load, StdRng::seed_from_u64(seed), &is_finished)
    )?;
    check_recovery(&api, &load, &operator).await
}
