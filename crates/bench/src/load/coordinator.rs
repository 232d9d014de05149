//! Splits hosts over workers, announces phases and merges the results.
//!
//! A worker that fails or disappears is left out from then on. The run continues, and its result names the loss.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future;
use tokio::time::timeout;
use voldrain_api::{Attachment, Volume};
use voldrain_history::Summary;
use voldrain_types::control::Endpoint;

use super::link::{WorkerLink, WorkerOptions};
use super::protocol::*;
use super::{PhaseResult, WorkingSet};
use crate::testbed::log_progress;

/// An association takes two descriptors, and the hard limit of a process is often about 20,000.
const MAX_ASSOCIATIONS_PER_WORKER: usize = 7000;
/// Keeps a worker at a fraction of a core, so that its scheduling delay stays small.
const IOPS_PER_WORKER: f64 = 5000.0;
/// The coordinator continues without the answer of a worker that is this late. The request stays queued.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const RESULT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
struct WorkerState {
    /// Why the worker is left out.
    failure: Option<String>,
    progress: Progress,
    connections: Connections,
}

struct Worker {
    link: WorkerLink,
    /// The index in the load of each of the worker's volumes.
    volume_indexes: Vec<usize>,
    state: Mutex<WorkerState>,
}

impl Worker {
    fn lock_state(&self) -> MutexGuard<'_, WorkerState> {
        self.state.lock().expect("no holder panics")
    }

    /// Returns `None` if the worker has failed, or has not answered within `answer_timeout`.
    async fn call(&self, request: Request, answer_timeout: Duration) -> Option<Response> {
        if self.lock_state().failure.is_some() {
            return None;
        }
        let result = timeout(answer_timeout, self.link.call(request)).await.ok()?;
        let mut state = self.lock_state();
        match &result {
            Ok(Response::Progress(progress)) => state.progress = *progress,
            Ok(Response::Connections(connections)) => state.connections = *connections,
            Err(error) if state.failure.is_none() => log_progress(state.failure.insert(format!("{error:#}"))),
            _ => {}
        }
        result.ok()
    }

    fn select_entries<T: Copy>(&self, entries: &[T]) -> Vec<T> {
        self.volume_indexes.iter().filter_map(|index| entries.get(*index).copied()).collect()
    }
}

/// The merged results of all workers.
#[derive(Debug, Default)]
pub struct LoadResult {
    /// In the order of the `begin_phase` calls.
    pub phases: Vec<PhaseResult>,
    pub summary: Summary,
    pub error_count: u64,
    pub errors: Vec<String>,
    /// The written blocks that the read-back did not check.
    pub unread_block_count: u64,
    /// One message for each worker whose volumes are missing from this result.
    pub worker_failures: Vec<String>,
}

/// Connected hosts. Clones share them, and dropping the last one stops the load of local workers.
#[derive(Clone)]
pub struct Load {
    workers: Arc<[Worker]>,
    volume_count: usize,
    phase_count: usize,
    /// Every node runs on a machine with a worker.
    pub covers_nodes: bool,
}

pub struct LoadPlan<'a> {
    /// The volumes must never have been written.
    pub volumes: &'a [Volume],
    /// The expected rate of each volume.
    pub rates: &'a [f64],
    pub host_secret: Option<&'a str>,
    pub seed: u64,
}

pub fn list_endpoints(attachment: &Attachment) -> impl Iterator<Item = Endpoint> {
    attachment.paths.iter().map(|path| Endpoint { address: path.address.clone(), port: path.port })
}

/// Groups `volumes` by their first attachment. Returns each host with the indexes of its volumes.
fn plan_hosts(volumes: &[Volume], secret: Option<&str>) -> Result<Vec<(HostPlan, Vec<usize>)>> {
    let mut hosts = BTreeMap::new();
    for (index, volume) in volumes.iter().enumerate() {
        let attachment =
            volume.attachments.first().with_context(|| format!("{} has no host", volume.name))?;
        let (host, indexes) = hosts.entry(&attachment.host_nqn).or_insert_with(|| {
            let host_nqn = attachment.host_nqn.clone();
            (
                HostPlan {
                    host_nqn,
                    secret: secret.map(str::to_owned),
                    endpoints: Vec::new(),
                    volumes: Vec::new(),
                },
                Vec::new(),
            )
        });
        for endpoint in list_endpoints(attachment) {
            if !host.endpoints.contains(&endpoint) {
                host.endpoints.push(endpoint);
            }
        }
        let key = volume.uuid.as_u64_pair().0;
        host.volumes.push(VolumePlan { key, name: volume.name.clone(), nsid: attachment.nsid });
        indexes.push(index);
    }
    Ok(hosts.into_values().collect())
}

/// Returns the worker index of each host. The busiest host goes first, to the least busy worker. No worker gets more
/// than its share of the hosts, which bounds its descriptors.
fn assign_hosts(host_rates: &[f64], worker_count: usize) -> Vec<usize> {
    let mut host_indexes = Vec::from_iter(0..host_rates.len());
    host_indexes.sort_by(|a, b| host_rates[*b].total_cmp(&host_rates[*a]));
    // Each worker's rate, host count and index.
    let mut workers = BinaryHeap::from_iter((0..worker_count).map(|index| Reverse((0, 0, index))));
    let mut assignments = vec![0; host_rates.len()];
    for host_index in host_indexes {
        let Reverse((rate, host_count, index)) = workers.pop().expect("the shares add up to all hosts");
        assignments[host_index] = index;
        if host_count + 1 < host_rates.len().div_ceil(worker_count) {
            workers.push(Reverse((rate + host_rates[host_index] as u64, host_count + 1, index)));
        }
    }
    assignments
}

impl Load {
    /// Connects the first host of each volume, from `remote_workers`, or from new local ones if there are none.
    pub async fn connect(
        plan: LoadPlan<'_>,
        options: &WorkerOptions,
        remote_workers: &[WorkerLink],
    ) -> Result<Self> {
        let hosts = plan_hosts(plan.volumes, plan.host_secret)?;
        let mut links = remote_workers.to_vec();
        if links.is_empty() {
            let association_count: usize = hosts.iter().map(|(host, _)| host.endpoints.len() + 1).sum();
            let core_count = std::thread::available_parallelism().map_or(1, usize::from);
            let default_count = ((plan.rates.iter().sum::<f64>() / IOPS_PER_WORKER).round() as usize)
                .min(core_count.div_ceil(2))
                .max(association_count.div_ceil(MAX_ASSOCIATIONS_PER_WORKER))
                .clamp(1, hosts.len().max(1));
            let starts = (0..options.workers.map_or(default_count, usize::from))
                .map(|_| WorkerLink::start_local(options));
            links = future::try_join_all(starts).await?;
        }
        let keep_alive_interval = options.keep_alive.unwrap_or(Duration::from_secs(5));
        let create_worker = |(link, index): (WorkerLink, u64)| {
            let seed = plan.seed.wrapping_add(index);
            let worker = Worker { link, volume_indexes: Vec::new(), state: Mutex::default() };
            (worker, WorkerPlan { hosts: Vec::new(), seed, keep_alive_interval })
        };
        let (mut workers, mut plans): (Vec<_>, Vec<_>) =
            links.into_iter().zip(0..).map(create_worker).unzip();
        let host_rates =
            hosts.iter().map(|(_, indexes)| indexes.iter().map(|index| plan.rates[*index]).sum());
        let assignments = assign_hosts(&Vec::from_iter(host_rates), workers.len());
        for ((host, volume_indexes), index) in hosts.into_iter().zip(assignments) {
            plans[index].hosts.push(host);
            workers[index].volume_indexes.extend(volume_indexes);
        }
        let load = Self {
            workers: workers.into(),
            volume_count: plan.volumes.len(),
            phase_count: 0,
            covers_nodes: false,
        };
        let mut plans = plans.into_iter();
        load.broadcast_request(Duration::MAX, |_| {
            Request::Connect(plans.next().expect("each worker has a plan"))
        })
        .await?;
        match load.list_worker_failures().into_iter().next() {
            Some(failure) if remote_workers.is_empty() => bail!("{failure}"),
            _ => Ok(load),
        }
    }

    pub fn get_worker_count(&self) -> usize {
        self.workers.len()
    }

    pub fn get_volume_count(&self) -> usize {
        self.volume_count
    }

    /// Returns the index that the next phase will have in `LoadResult::phases`.
    pub fn get_phase_count(&self) -> usize {
        self.phase_count
    }

    /// Returns the worker that acts as the host of the volume at `volume_index`.
    pub fn find_worker(&self, volume_index: usize) -> Option<&WorkerLink> {
        let worker = self.workers.iter().find(|worker| worker.volume_indexes.contains(&volume_index));
        worker.map(|worker| &worker.link)
    }

    /// Returns the sum of the workers' latest answers.
    pub fn get_connections(&self) -> Connections {
        self.workers.iter().map(|worker| worker.lock_state().connections).sum()
    }

    fn list_worker_failures(&self) -> Vec<String> {
        self.workers.iter().filter_map(|worker| worker.lock_state().failure.clone()).collect()
    }

    /// Fails only if no worker is left.
    async fn broadcast_request(
        &self,
        answer_timeout: Duration,
        mut create_request: impl FnMut(&Worker) -> Request,
    ) -> Result<Vec<Option<Response>>> {
        let calls = self.workers.iter().map(|worker| worker.call(create_request(worker), answer_timeout));
        let responses = future::join_all(Vec::from_iter(calls)).await;
        match &self.list_worker_failures()[..] {
            failures @ [first, ..] if failures.len() == self.workers.len() => bail!("{first}"),
            _ => Ok(responses),
        }
    }

    pub async fn set_working_sets(&self, sets: &[WorkingSet]) -> Result<()> {
        let create_request = |worker: &Worker| Request::SetWorkingSets(worker.select_entries(sets));
        self.broadcast_request(ANSWER_TIMEOUT, create_request).await.map(drop)
    }

    /// Writes every block of `sets`, which has one entry for each volume. I/O errors appear in the result.
    pub async fn write_blocks(&self, sets: impl IntoIterator<Item = Option<WorkingSet>>) -> Result<()> {
        let sets = Vec::from_iter(sets);
        let create_request = |worker: &Worker| Request::WriteBlocks(worker.select_entries(&sets));
        self.broadcast_request(Duration::MAX, create_request).await.map(drop)
    }

    /// Returns the sum of the workers' latest answers, and the number of workers that have not answered.
    pub async fn get_progress(&self) -> Result<(Progress, usize)> {
        let responses = self.broadcast_request(ANSWER_TIMEOUT, |_| Request::GetProgress).await?;
        let progress = self.workers.iter().map(|worker| worker.lock_state().progress).sum();
        Ok((progress, responses.iter().filter(|response| response.is_none()).count()))
    }

    /// Returns once every worker is in the new phase, or is late by `ANSWER_TIMEOUT`.
    pub async fn begin_phase(&mut self, plan: &PhasePlan) -> Result<()> {
        self.phase_count += 1;
        let create_request = |worker: &Worker| {
            Request::BeginPhase(PhasePlan { volumes: worker.select_entries(&plan.volumes), ..*plan })
        };
        self.broadcast_request(ANSWER_TIMEOUT, create_request).await.map(drop)
    }

    /// Stops the load and reads back every block that was written, until `cancellation` completes.
    pub async fn finish(&self, cancellation: impl Future<Output = ()>) -> Result<LoadResult> {
        tokio::select! {
            biased;
            result = self.broadcast_request(Duration::MAX, |_| Request::ReadBack) => drop(result?),
            () = cancellation => {}
        }
        let responses = self.broadcast_request(RESULT_TIMEOUT, |_| Request::TakeResult).await?;
        let empty_phase = PhaseResult {
            volumes: vec![Default::default(); self.volume_count],
            covers_nodes: self.covers_nodes,
            ..PhaseResult::default()
        };
        let mut total = LoadResult { phases: vec![empty_phase; self.phase_count], ..LoadResult::default() };
        for (worker, response) in self.workers.iter().zip(responses) {
            let Some(Response::Finished(result)) = response else {
                let name = worker.link.get_name();
                let timeout_message =
                    format!("the load worker on {name} sent no result in {RESULT_TIMEOUT:?}");
                total.worker_failures.push(worker.lock_state().failure.clone().unwrap_or(timeout_message));
                continue;
            };
            for (phase, other) in total.phases.iter_mut().zip(&result.phases) {
                phase.merge(other, &worker.volume_indexes);
            }
            total.summary.merge(result.summary);
            total.error_count += result.error_count;
            total.errors.extend(result.errors);
            total.unread_block_count += result.unread_block_count;
        }
        total.errors.truncate(MAX_KEPT_ERRORS);
        Ok(total)
    }
}

impl LoadResult {
    /// Describes the I/O errors, the checker's violations, and whatever was not checked.
    pub fn list_failures(&self) -> Vec<String> {
        let errors =
            self.errors.first().map(|first| format!("{} I/O errors, first: {first}", self.error_count));
        let violations = (self.summary.violations.first())
            .map(|first| format!("{} checker violations, first: {first}", self.summary.violation_count));
        let unread_blocks = (self.unread_block_count > 0)
            .then(|| format!("{} written blocks were not read back", self.unread_block_count));
        let lost_workers = self.worker_failures.first().map(|first| {
            format!(
                "the volumes of {} workers are not in the result, first: {first}",
                self.worker_failures.len()
            )
        });
        errors.into_iter().chain(violations).chain(unread_blocks).chain(lost_workers).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_hosts_go_to_different_workers_and_host_counts_stay_even() {
        assert_eq!(assign_hosts(&[900.0, 1.0, 800.0, 2.0, 3.0, 4.0], 2), [0, 0, 1, 0, 1, 1]);
        assert_eq!(assign_hosts(&[0.0, 0.0], 3), [0, 1]);
    }
}
