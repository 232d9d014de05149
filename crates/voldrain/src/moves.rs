//! Waits for the moves of `move` and `rebalance`, and checks that they happened.
//!
//! A move also ends when it is abandoned, or when a new leader does not know of it. So its end proves
//! nothing, and only the volume's target does.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use voldrain_api::{Blocker, Client, Condition, PlannedMove};

use crate::Incomplete;
use crate::context::WaitOptions;
use crate::output::print_blockers;

/// How many of a rebalance's missing moves are explained, with a request each.
const MAX_EXPLAINED_MOVE_COUNT: usize = 10;

fn build_moved_condition(volume: &str, destination: &str) -> Condition {
    Condition::VolumeMoved { volume: volume.to_owned(), node: destination.to_owned() }
}

async fn explain_missing_move(client: &Client, volume: &str, destination: &str) -> Result<Vec<Blocker>> {
    Ok(client.wait_until(&build_moved_condition(volume, destination), Duration::ZERO).await?.blockers)
}

pub async fn wait_for_move(
    client: &Client,
    wait: &WaitOptions,
    volume: &str,
    destination: &str,
) -> Result<()> {
    if wait.no_wait {
        return Ok(());
    }
    let (goal, start_time) = (format!("volume {volume} to move to {destination}"), Instant::now());
    wait.wait_until(client, Condition::MoveEnded { volume: volume.to_owned() }, &goal).await?;
    let target_node = client.get_volume(volume).await?.target_node;
    if target_node != destination {
        print_blockers(&explain_missing_move(client, volume, destination).await?);
        bail!(Incomplete(format!(
            "volume {volume} did not move to {destination}: its target is on {target_node}"
        )));
    }
    let remaining =
        WaitOptions { no_wait: false, timeout: wait.timeout.saturating_sub(start_time.elapsed()) };
    remaining.wait_until(client, build_moved_condition(volume, destination), &goal).await
}

pub async fn wait_for_rebalance(client: &Client, wait: &WaitOptions, moves: &[PlannedMove]) -> Result<()> {
    wait.wait_until(client, Condition::MovesFinished, "the moves to finish").await?;
    if wait.no_wait || moves.is_empty() {
        return Ok(());
    }
    let volumes = client.list_volumes(&Default::default()).await?;
    let targets: HashMap<&str, &str> =
        volumes.iter().map(|volume| (volume.name.as_str(), volume.target_node.as_str())).collect();
    // A volume that was deleted meanwhile needs no move.
    let missing: Vec<&PlannedMove> = (moves.iter())
        .filter(|planned| targets.get(planned.volume.as_str()).is_some_and(|target| *target != planned.to))
        .collect();
    for planned in missing.iter().take(MAX_EXPLAINED_MOVE_COUNT) {
        print_blockers(&explain_missing_move(client, &planned.volume, &planned.to).await?);
    }
    ensure!(
        missing.is_empty(),
        Incomplete(format!(
            "{} of {} planned moves did not happen; run `rebalance` again",
            missing.len(),
            moves.len()
        ))
    );
    Ok(())
}
