//! Ends the kernel's wait for a silent node once another node serves its volumes.
//!
//! Linux retries a command on another path only after a socket error or a Keep Alive timeout, however
//! early the failover was. The monitor causes the socket error. It aborts a node's connections only if
//!
//! 1. the node has left a Keep Alive unanswered for its `SilenceThreshold` or `MAX_ABORT_DELAY`, and
//! 2. a namespace that is optimized there is also optimized on a node that is not silent,
//!
//! and both hold in two consecutive checks. A quarter of the threshold suffices if the second holds for every such namespace,
//! because the abort then delays no other volume. A switchover meets neither for that long: the old target
//! answers, and announces its own state. A slow node that keeps its targets never meets the second.
//! A wrong abort would cost a reconnection and no data, because targets fence retried writes.
//!
//! The Keep Alives also count as traffic, so the kernel sends none of its own to a node that answers.
//! Linux 6.1 does not begin its error recovery while one of its own is in flight (journal/silent-target.md).

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::sync::watch;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, sleep_until};
use voldrain_client::machine::SilenceThreshold;
use voldrain_nvme::codec::feature;
use voldrain_types::Timestamp;

use crate::sysfs::NvmeController;
use crate::{Kernel, Sysfs};

const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(250);
/// The interval between checks of the ANA states, which are read only while a node is silent.
const CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// A node is late after this fraction of its `SilenceThreshold`. On a quiet link that, and `KEEP_ALIVE_INTERVAL`, end
/// before the controller replaces a stalled target.
const LATENESS_DIVISOR: u32 = 4;
/// A noisy link delays a report, but not the abort, for which the controller has already decided.
const MAX_ABORT_DELAY: Duration = Duration::from_millis(750);

struct KeepAlive {
    sent_at: Instant,
    silent_at: Instant,
    /// Finishes with the round-trip time when the node answers, or without if the kernel cancels the command.
    task: JoinHandle<Option<Duration>>,
    is_abort_attempted: bool,
}

impl KeepAlive {
    fn get_abort_time(&self) -> Instant {
        self.silent_at.min(self.sent_at + MAX_ABORT_DELAY)
    }

    fn get_late_time(&self) -> Instant {
        self.sent_at + (self.silent_at - self.sent_at) / LATENESS_DIVISOR
    }

    fn has_missed_deadline(&self, deadline: Instant) -> bool {
        Instant::now() >= deadline && !self.task.is_finished()
    }
}

pub(crate) struct PathMonitor<K> {
    sysfs: Sysfs,
    kernel: Arc<K>,
    /// This host's controllers as of the agent's last pass.
    controllers: watch::Receiver<Arc<[NvmeController]>>,
    /// At most one for each controller name.
    keep_alives: BTreeMap<String, KeepAlive>,
    thresholds: BTreeMap<String, SilenceThreshold>,
    started_at: Instant,
    /// The controllers that met both conditions in the last check.
    superseded_names: BTreeSet<String>,
    /// The time and the task of the latest report through each controller.
    reports: BTreeMap<String, (Instant, JoinHandle<()>)>,
}

/// Sends a Keep Alive. A failure means that the kernel is already resetting or deleting the controller.
fn measure_round_trip(kernel: &impl Kernel, name: &str) -> Option<Duration> {
    let sent_at = std::time::Instant::now();
    let result = kernel.send_keep_alive(name);
    result.inspect_err(|error| tracing::debug!("Keep Alive on {name} failed: {error}")).ok()?;
    Some(sent_at.elapsed())
}

impl<K: Kernel> PathMonitor<K> {
    pub fn new(sysfs: Sysfs, kernel: Arc<K>, controllers: watch::Receiver<Arc<[NvmeController]>>) -> Self {
        Self {
            sysfs,
            kernel,
            controllers,
            keep_alives: BTreeMap::new(),
            thresholds: BTreeMap::new(),
            started_at: Instant::now(),
            superseded_names: BTreeSet::new(),
            reports: BTreeMap::new(),
        }
    }

    /// Runs until the future is dropped.
    pub async fn run(mut self) {
        let mut next_send_at = Instant::now();
        loop {
            let controllers = self.controllers.borrow().clone();
            self.collect_answers(&controllers);
            self.abort_superseded_controllers(&controllers);
            self.report_silent_paths(&controllers);
            let now = Instant::now();
            if now >= next_send_at {
                next_send_at = now + KEEP_ALIVE_INTERVAL;
                self.send_keep_alives(&controllers);
            }
            let check_times = (self.keep_alives.values())
                .filter(|keep_alive| !keep_alive.is_abort_attempted)
                .map(|keep_alive| keep_alive.get_late_time().max(now + CHECK_INTERVAL));
            sleep_until(check_times.fold(next_send_at, Instant::min)).await;
        }
    }

    fn get_time(&self) -> Timestamp {
        Timestamp::ZERO + self.started_at.elapsed()
    }

    fn collect_answers(&mut self, controllers: &[NvmeController]) {
        let now = self.get_time();
        for (name, keep_alive) in
            self.keep_alives.extract_if(.., |_, keep_alive| keep_alive.task.is_finished())
        {
            if let Some(Ok(Some(round_trip))) = tokio::task::unconstrained(keep_alive.task).now_or_never() {
                self.thresholds.entry(name).or_default().record_round_trip(now, round_trip);
            }
        }
        if self.thresholds.len() > controllers.len() {
            self.thresholds.retain(|name, _| controllers.iter().any(|controller| controller.name == *name));
        }
    }

    fn get_threshold(&self, controller: &NvmeController) -> Duration {
        self.thresholds.get(&controller.name).copied().unwrap_or_default().get_duration(self.get_time())
    }

    /// Only controllers with an optimized path carry I/O, so the others are left to the kernel.
    fn send_keep_alives(&mut self, controllers: &[NvmeController]) {
        for controller in
            controllers.iter().filter(|controller| controller.iter_served_paths().next().is_some())
        {
            let threshold = self.get_threshold(controller);
            self.keep_alives.entry(controller.name.clone()).or_insert_with_key(|name| {
                let (kernel, name, sent_at) = (self.kernel.clone(), name.clone(), Instant::now());
                let task = spawn_blocking(move || measure_round_trip(&*kernel, &name));
                KeepAlive { sent_at, silent_at: sent_at + threshold, task, is_abort_attempted: false }
            });
        }
    }

    fn is_overdue(&self, controller: &NvmeController) -> bool {
        self.keep_alives
            .get(&controller.name)
            .is_some_and(|keep_alive| keep_alive.has_missed_deadline(keep_alive.get_abort_time()))
    }

    fn is_late(&self, controller: &NvmeController) -> bool {
        self.keep_alives
            .get(&controller.name)
            .is_some_and(|keep_alive| keep_alive.has_missed_deadline(keep_alive.get_late_time()))
    }

    fn is_silent(&self, controller: &NvmeController) -> bool {
        self.keep_alives
            .get(&controller.name)
            .is_some_and(|keep_alive| keep_alive.has_missed_deadline(keep_alive.silent_at))
    }

    /// Names each silent node to the other nodes of the volumes that it serves, so that these switch over.
    fn report_silent_paths(&mut self, controllers: &[NvmeController]) {
        self.reports
            .retain(|_, (sent_at, task)| sent_at.elapsed() < KEEP_ALIVE_INTERVAL || !task.is_finished());
        let (silent_controllers, others): (Vec<_>, Vec<_>) =
            controllers.iter().partition(|controller| self.is_silent(controller));
        let silent_ids_by_device: HashMap<_, _> = (silent_controllers.iter())
            .filter_map(|silent| Some((silent, silent.controller_id?)))
            .flat_map(|(silent, id)| silent.iter_served_paths().map(move |path| (&path.device, id)))
            .fold(HashMap::<_, Vec<_>>::new(), |mut ids, (device, id)| {
                ids.entry(device).or_default().push(id);
                ids
            });
        for other in others.into_iter().filter(|other| other.is_live()) {
            if silent_ids_by_device.is_empty() || self.reports.contains_key(&other.name) {
                continue;
            }
            let silent_ids = other.paths.iter().filter_map(|path| silent_ids_by_device.get(&path.device));
            let silent_ids = BTreeSet::from_iter(silent_ids.flatten().copied());
            if silent_ids.is_empty() {
                continue;
            }
            let (kernel, name) = (self.kernel.clone(), other.name.clone());
            let threshold = self.get_threshold(other);
            let task = spawn_blocking(move || {
                // A host that is cut off from all its nodes must not report them when it is connected again.
                if measure_round_trip(&*kernel, &name).is_none_or(|round_trip| round_trip >= threshold) {
                    return;
                }
                for id in silent_ids {
                    if let Err(error) =
                        kernel.set_feature(&name, [feature::SILENT_PATH.into(), id.into(), 0, 0, 0, 0])
                    {
                        tracing::debug!("cannot report a silent path on {name}: {error}");
                    }
                }
            });
            self.reports.insert(other.name.clone(), (Instant::now(), task));
        }
    }

    /// Returns a device of `silent` that another of `controllers` serves too, and that controller. Until `silent` is
    /// overdue, each of its devices needs such a controller.
    fn find_successor<'a>(
        &self,
        silent: &NvmeController,
        controllers: &'a [NvmeController],
    ) -> Option<(String, &'a NvmeController)> {
        let silent = &self.sysfs.refresh_controller(silent)?;
        let mut successors = silent.iter_served_paths().map(|silent_path| {
            let mut others =
                controllers.iter().filter(|other| other.name != silent.name && !self.is_late(other));
            let successor = others.find(|other| {
                (other.paths.iter()).any(|path| {
                    path.device == silent_path.device && self.sysfs.is_path_served(&other.name, path)
                })
            })?;
            Some((silent_path.device.clone(), successor))
        });
        match self.is_overdue(silent) {
            true => successors.find_map(|successor| successor),
            false => successors.collect::<Option<Vec<_>>>()?.pop(),
        }
    }

    fn abort_superseded_controllers(&mut self, controllers: &[NvmeController]) {
        let previous_names = std::mem::take(&mut self.superseded_names);
        for controller in controllers {
            let NvmeController { name, address, .. } = controller;
            if !self.is_late(controller) || self.keep_alives[name].is_abort_attempted {
                continue;
            }
            let Some((device, successor)) = self.find_successor(controller, controllers) else { continue };
            if !previous_names.contains(name) {
                self.superseded_names.insert(name.clone());
                continue;
            }
            let keep_alive = self.keep_alives.get_mut(name).expect("a silent controller has a Keep Alive");
            keep_alive.is_abort_attempted = true;
            let reason = format!(
                "it has not answered for {} ms, and {} now serves /dev/{device}",
                keep_alive.sent_at.elapsed().as_millis(),
                successor.address
            );
            match self.kernel.abort_connections(*address) {
                Ok(count) => {
                    tracing::warn!("aborted {count} connections of {name} to node {address}: {reason}")
                }
                Err(error) => tracing::warn!(
                    "cannot abort the connections of {name} to node {address}, although {reason}: {error}; \
                     this needs CAP_NET_ADMIN, the tcp_diag module and CONFIG_INET_DIAG_DESTROY"
                ),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn long_silence_threshold_does_not_delay_the_abort() {
        for (threshold_ms, expected_ms) in [(400, 400), (2000, 750)] {
            let (sent_at, task) = (Instant::now(), tokio::spawn(std::future::pending()));
            let silent_at = sent_at + Duration::from_millis(threshold_ms);
            let keep_alive = KeepAlive { sent_at, silent_at, task, is_abort_attempted: false };
            assert_eq!((keep_alive.get_abort_time() - sent_at).as_millis(), expected_ms);
        }
    }
}
