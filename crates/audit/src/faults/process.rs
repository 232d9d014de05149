//! Faults of processes and their clocks.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use rand::prelude::*;
use rustix::process::Signal;
use tokio::time::{Instant, sleep};

use crate::daemon::Daemon;

/// The dynamic loader expands `$LIB`.
const FAKETIME_LIBRARY: &str = "/usr/$LIB/faketime/libfaketimeMT.so.1";

pub async fn restart_daemon(daemon: &Daemon, signal: Signal, downtime: Duration) -> Result<()> {
    let _guard = daemon.lock.lock().await;
    daemon.stop(signal).await?;
    sleep(downtime).await;
    daemon.start()
}

pub async fn freeze_daemon(daemon: &Daemon, duration: Duration) -> Result<()> {
    let _guard = daemon.lock.lock().await;
    daemon.freeze().await?;
    sleep(duration).await;
    daemon.thaw()
}

/// Lets the daemon run for a tenth of every 100 ms, as a CPU quota does.
pub async fn throttle_daemon(daemon: &Daemon, duration: Duration) -> Result<()> {
    let deadline = Instant::now() + duration;
    while Instant::now() < deadline {
        freeze_daemon(daemon, Duration::from_millis(90)).await?;
        sleep(Duration::from_millis(10)).await;
    }
    Ok(())
}

/// Leaves out the daemons that another fault holds, so that the rest are killed at the same time.
pub async fn restart_unlocked_daemons(
    daemons: impl Iterator<Item = &Daemon>,
    mut get_downtime: impl FnMut() -> Duration,
) -> Result<()> {
    let daemons = daemons.filter(|daemon| daemon.lock.try_lock().is_ok());
    let restarts = daemons.map(|daemon| restart_daemon(daemon, Signal::KILL, get_downtime()));
    try_join_all(restarts).await.map(drop)
}

/// Runs the daemon with clocks that are too fast or too slow, or with a wall clock that jumps.
pub async fn skew_clock(daemon: &Daemon, duration: Duration, rng: &mut StdRng) -> Result<()> {
    let _guard = daemon.lock.lock().await;
    let offset_file = format!("{}/clock", daemon.disk.mount_point);
    fs::write(&offset_file, "+0")?;
    // A wrong clock does not alter the times that files already have.
    let mut environment = vec![("LD_PRELOAD", FAKETIME_LIBRARY), ("NO_FAKE_STAT", "1")];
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
