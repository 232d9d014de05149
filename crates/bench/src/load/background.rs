//! Verified background load for tests that inject faults into a running cluster.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::prelude::*;
use voldrain_api::Volume;

use super::{
    Load, LoadPlan, Mix, PhasePlan, VolumePhasePlan, WorkerOptions, Workload, create_skewed_workloads,
};

/// The first this many volumes also carry a probe.
const PROBED_VOLUME_COUNT: usize = 2;

/// The settings of a [`VerifiedLoad`].
#[derive(Clone, Debug)]
pub struct LoadOptions {
    /// The open-loop rate over all volumes, skewed as in `bench patch-cycle`.
    pub iops: f64,
    pub seed: u64,
    /// The DH-HMAC-CHAP secret of all hosts.
    pub host_secret: Option<String>,
}

impl Default for LoadOptions {
    fn default() -> Self {
        Self { iops: 500.0, seed: 1, host_secret: None }
    }
}

/// Reads and writes volumes from threads of its own, and checks every answer.
///
/// ```no_run
/// # async fn example(client: voldrain_api::Client) -> anyhow::Result<()> {
/// use voldrain_bench::{LoadOptions, VerifiedLoad};
///
/// let volumes = client.list_volumes(&Default::default()).await?;
/// let mut load = VerifiedLoad::start(&volumes, LoadOptions::default()).await?;
/// // Stop, kill or drain nodes here.
/// load.wait_for_requests(1000, std::time::Duration::from_secs(60)).await?;
/// load.finish().await
/// # }
/// ```
pub struct VerifiedLoad {
    load: Load,
}

impl VerifiedLoad {
    /// Acts as the first attached host of each volume. The volumes must never have been written, and
    /// no other process may use those hosts' NQNs.
    pub async fn start(volumes: &[Volume], options: LoadOptions) -> Result<Self> {
        let worker_options = WorkerOptions { is_in_process: true, ..WorkerOptions::default() };
        let mut random = StdRng::seed_from_u64(options.seed);
        let workloads = create_skewed_workloads(volumes.len(), options.iops, Mix::Applications, &mut random);
        let rates = Vec::from_iter(workloads.iter().map(Workload::get_iops));
        let host_secret = options.host_secret.as_deref();
        let plan = LoadPlan { volumes, rates: &rates, host_secret, seed: options.seed };
        let mut load = Load::connect(plan, &worker_options, &[]).await?;
        let volumes = (workloads.into_iter().enumerate())
            .map(|(index, workload)| VolumePhasePlan {
                workload,
                group: 0,
                is_probed: index < PROBED_VOLUME_COUNT,
            })
            .collect();
        load.begin_phase(&PhasePlan { volumes, ..PhasePlan::default() }).await?;
        Ok(Self { load })
    }

    /// Waits until `request_count` further requests have succeeded.
    pub async fn wait_for_requests(&mut self, request_count: u64, timeout: Duration) -> Result<()> {
        let deadline = Instant::now() + timeout;
        let mut initial_count = None;
        loop {
            let (progress, silent_worker_count) = self.load.get_progress().await?;
            // The count of a silent worker is outdated.
            initial_count = initial_count.or((silent_worker_count == 0).then_some(progress.succeeded_count));
            let completed_count = initial_count.map_or(0, |count| progress.succeeded_count - count);
            if completed_count >= request_count {
                return Ok(());
            }
            ensure!(
                Instant::now() < deadline,
                "{completed_count} of {request_count} requests succeeded in {timeout:?}"
            );
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }

    /// Stops the load, waits for its requests, and reads back every block that was written.
    /// Fails if there was an I/O error or a violation, or if no read was checked.
    pub async fn finish(self) -> Result<()> {
        let result = self.load.finish(std::future::pending()).await?;
        let failures = result.list_failures();
        ensure!(failures.is_empty(), "{}", failures.join("; "));
        ensure!(result.summary.read_count > 0, "the load completed no read");
        Ok(())
    }
}
