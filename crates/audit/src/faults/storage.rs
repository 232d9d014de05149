//! Disks that are old, empty, full, slow or failing, and power loss.

use std::convert::Infallible;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use tokio::time::sleep;

use super::process::restart_unlocked_daemons;
use crate::api::{Api, get_items};
use crate::daemon::{Daemon, kill_daemons};
use crate::disk::Disk;
use crate::report;
use crate::scenario::Fixture;

pub const SYNC_CALLS: &str = "fsync,fdatasync";
pub const WRITE_AND_SYNC_CALLS: &str = "pwrite64,pwritev,pwritev2,fsync,fdatasync";

/// Restarts the node on a crash-consistent copy of its disk that is `age` old. `other_nodes` are
/// killed with it, and return later.
pub async fn restore_old_disk(
    node: &Daemon,
    disk: &Disk,
    age: Duration,
    downtime: Duration,
    other_nodes: &[Daemon],
) -> Result<()> {
    let _guard = node.lock.lock().await;
    node.freeze().await?;
    disk.back_up_data().await?;
    node.thaw()?;
    sleep(age).await;
    let restore = async {
        node.stop(Signal::KILL).await?;
        disk.restore_data().await?;
        sleep(downtime).await;
        node.start()
    };
    tokio::try_join!(restore, restart_unlocked_daemons(other_nodes.iter(), || Duration::from_secs(4)))
        .map(drop)
}

pub async fn erase_disk(node: &Daemon, disk: &Disk, downtime: Duration) -> Result<()> {
    let _guard = node.lock.lock().await;
    node.stop(Signal::KILL).await?;
    disk.erase_data().await?;
    sleep(downtime).await;
    node.start()
}

/// Restarts the node without one of its disks, and then with it.
pub async fn omit_disk(node: &Daemon, disk: &Disk, duration: Duration) -> Result<()> {
    let _guard = node.lock.lock().await;
    node.stop(Signal::KILL).await?;
    disk.hide_data().await?;
    node.start()?;
    sleep(duration).await;
    node.stop(Signal::KILL).await?;
    disk.unmount().await?;
    node.start()
}

/// Returns the entry of `disk` in the API's description of its node, if it has `state`.
pub fn find_disk_status<'a>(node: &'a Value, disk: &Disk, state: &str) -> Option<&'a Value> {
    let mut statuses = get_items(&node["disk_statuses"]).iter();
    statuses.find(|status| status["path"] == disk.get_data_directory() && status["state"] == state)
}

pub async fn send_disk_action(api: &Api, node: &Daemon, disk: &Disk, action: &str) -> Result<()> {
    let request = json!({"disk": disk.get_data_directory(), "action": action});
    report::log(format!("{}: {request}", node.name));
    api.post(&format!("/v1/nodes/{}/disks", node.name), request).await.map(drop)
}

/// Runs `replace node` or `replace disk` whenever a disk that the check has swapped is refused, and never
/// accepts a loss of data. No other refusal gets a remedy, so it ends as a cluster that does not recover.
pub async fn accept_swapped_disks(fixture: &Fixture) -> Infallible {
    loop {
        sleep(Duration::from_millis(100)).await;
        for node in &fixture.cluster.nodes {
            if let Some(disk) = node.second_disk.as_ref().filter(|disk| disk.is_swapped.get())
                && let Ok(view) = fixture.api.get(&format!("/v1/nodes/{}", node.name)).await
                && find_disk_status(&view, disk, "refused").is_some()
            {
                if !disk.is_outdated.get() {
                    let result = send_disk_action(&fixture.api, node, disk, "replace").await;
                    report::add_count("replaced_second_disks", u64::from(result.is_ok()));
                } else if let Ok(_guard) = node.lock.try_lock() {
                    // `replace disk` accepts an empty disk. A disk that the check has not restored is never erased.
                    report::log(format!("erase {}: {:?}", disk.mount_point, disk.erase_data().await));
                }
            }
        }
        for node in
            fixture.cluster.nodes.iter().filter(|node| node.disk.is_swapped.get() && node.is_running())
        {
            let started_at = node.started_at.get();
            let path = format!("/v1/nodes/{}", node.name);
            if node.fetch_metric("voldrain_node_controller_connected").await.is_ok_and(|value| value > 0.0) {
                node.disk.is_swapped.set(!node.is_running() || node.started_at.get() != started_at);
            } else if fixture
                .api
                .get(&path)
                .await
                .is_ok_and(|view| !get_items(&view["refused_disks"]).is_empty())
            {
                // It may be refused while a fault hides other replicas from the controller.
                let result = fixture.api.post(&format!("{path}/replace"), json!({})).await;
                report::add_count("replaced_disks", u64::from(result.is_ok()));
            }
        }
    }
}

/// Ends with the documented remedy: free some space. The node must resume without a restart.
pub async fn fill_disk(
    node: &Daemon,
    disk: &Disk,
    duration: Duration,
    restarts_while_full: bool,
) -> Result<()> {
    let _guard = node.lock.lock().await;
    node.freeze().await?;
    disk.fill().await?;
    if restarts_while_full {
        node.stop(Signal::KILL).await?;
        node.start()?;
    }
    node.thaw()?;
    sleep(duration).await;
    disk.undo_fill().await
}

/// Kills the daemons that no other fault holds, all at once, and discards their unsynced writes.
pub async fn cut_power(
    daemons: impl Iterator<Item = &Daemon>,
    mut get_downtime: impl FnMut() -> Duration,
) -> Result<()> {
    let locked: Vec<_> = daemons.filter_map(|daemon| Some((daemon, daemon.lock.try_lock().ok()?))).collect();
    kill_daemons(locked.iter().map(|&(daemon, _)| daemon)).await?;
    report::add_count("disks_without_power", locked.len() as u64);
    let restarts = locked.into_iter().map(|(daemon, guard)| {
        let downtime = get_downtime();
        async move {
            let _guard = guard;
            for disk in daemon.list_disks() {
                disk.shut_down().await?;
                disk.remount().await?;
            }
            sleep(downtime).await;
            daemon.start()
        }
    });
    try_join_all(restarts).await.map(drop)
}

/// A node may fail to start on a failing disk, but one that has started must keep running.
async fn kill_after_disk_failure(node: &Daemon, failure: impl Future<Output = Result<()>>) -> Result<()> {
    let has_started = node.fetch_metric("voldrain_node_connections").await? > 0.0;
    failure.await?;
    if has_started { node.stop(Signal::KILL).await } else { node.kill_if_running().await }
}

/// Fails all I/O under the running node, then reboots it with what had been synced.
pub async fn fail_disk(node: &Daemon, disk: &Disk, duration: Duration) -> Result<()> {
    let _guard = node.lock.lock().await;
    let fail_io = async {
        disk.shut_down().await?;
        sleep(duration).await;
        Ok(())
    };
    kill_after_disk_failure(node, fail_io).await?;
    disk.remount().await?;
    node.start()
}

/// Ends with the documented remedy: restart the node. `selection` is strace's `when` expression.
pub async fn fail_calls(node: &Daemon, calls: &str, selection: &str, duration: Duration) -> Result<()> {
    let _guard = node.lock.lock().await;
    let action = format!("error=EIO:when={selection}");
    kill_after_disk_failure(node, run_with_injection(node, calls, &action, sleep(duration))).await?;
    node.start()
}

pub async fn slow_disk(node: &Daemon, delay: Duration, duration: Duration) -> Result<()> {
    let _guard = node.lock.lock().await;
    let action = format!("delay_enter={}", delay.as_micros());
    run_with_injection(node, WRITE_AND_SYNC_CALLS, &action, sleep(duration)).await
}

/// Runs `operation` while strace applies `action` to the system `calls` of all the node's threads.
pub async fn run_with_injection<T>(
    node: &Daemon,
    calls: &str,
    action: &str,
    operation: impl Future<Output = T>,
) -> Result<T> {
    report::log(format!("inject {action} into {calls} of {}", node.name));
    let pid = node.get_pid().with_context(|| format!("{} is not running", node.name))?;
    let mut strace = Command::new("strace");
    strace.args(["--follow-forks", "--output=/dev/null", &format!("--attach={pid}")]);
    strace.args([format!("--trace={calls}"), format!("--inject={calls}:{action}")]);
    let mut strace = strace.stderr(Stdio::piped()).kill_on_drop(true).spawn().context("cannot run strace")?;
    let mut messages = BufReader::new(strace.stderr.take().expect("stderr is piped")).lines();
    let message = messages.next_line().await?.unwrap_or_default();
    ensure!(message.contains("attached"), "strace did not attach to {}: {message}", node.name);
    let output = operation.await;
    // SIGINT lets strace finish a call that it has altered before it detaches.
    if let Some(pid) = strace.id().and_then(|pid| rustix::process::Pid::from_raw(pid as i32)) {
        rustix::process::kill_process(pid, Signal::INT)?;
    }
    strace.wait().await?;
    Ok(output)
}
