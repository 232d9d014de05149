//! Runs a shape as a sequence of measured steps.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::rngs::StdRng;
use tokio::time::sleep;
use voldrain_api::Condition;

use super::IoArgs;
use super::discard::ScatteredVolume;
use super::shape::{SMALL_REQUESTS, Shape, create_even_workloads};
use crate::load::{Load, PhasePlan, VolumePhasePlan, Workload};
use crate::testbed::{DaemonUsage, FaultLog, Outage, RestartOptions, Testbed, log_progress};

const WARM_UP_DURATION: Duration = Duration::from_millis(500);
const OVERLOAD_FACTOR: f64 = 10.0;
const LIGHT_VOLUME_IOPS: f64 = 200.0;
/// The time after an overload by which latency is expected to be normal.
const RECOVERY_DURATION: Duration = Duration::from_secs(2);
const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MEASURED_GROUP: u8 = 0;
const COMPETITOR_GROUP: u8 = 1;

pub struct Step {
    pub shape: Shape,
    pub name: Option<&'static str>,
    pub phase_index: usize,
    pub duration: Duration,
    pub daemon_usage: Option<DaemonUsage>,
}

/// The load's volumes are the `--volumes` main ones, followed by the extra ones of some shapes.
pub struct Run<'a> {
    pub args: &'a IoArgs,
    pub testbed: &'a Testbed,
    pub load: Load,
    pub random: StdRng,
    /// The main volumes' workloads in the open-loop shape, by which their working sets were divided.
    pub skewed_workloads: Vec<Workload>,
    /// The nodes of the first volume, target first.
    pub first_nodes: Vec<String>,
    pub steps: Vec<Step>,
    pub failures: Vec<String>,
}

impl Run<'_> {
    pub async fn run_shape(&mut self, shape: Shape) -> Result<()> {
        log_progress(shape.get_name());
        let (args, client) = (self.args, &self.testbed.client);
        self.set_workloads(&[], &[], MEASURED_GROUP).await?;
        self.testbed.evict_cache().await?;
        let mut fault_log = FaultLog::start(client).await?;
        let workloads = match shape {
            Shape::OpenLoop | Shape::Restart | Shape::CrashRestart => self.skewed_workloads.clone(),
            _ => shape.create_workloads(args, args.volumes),
        };
        match shape {
            Shape::Discard => self.run_discard(&workloads).await?,
            Shape::Restart => self.run_restart(shape, &workloads, Outage::Stop).await?,
            // Its failovers follow from an injected fault.
            Shape::CrashRestart => return self.run_restart(shape, &workloads, Outage::Kill).await,
            Shape::OverloadSmall | Shape::OverloadLarge => self.run_overload(shape, &workloads).await?,
            _ => {
                let competitors =
                    [Shape::SequentialWrite, Shape::Mixed].map(|shape| shape.create_workloads(args, 1)[0]);
                self.set_workloads(
                    &workloads,
                    &competitors[..shape.get_extra_volume_count()],
                    MEASURED_GROUP,
                )
                .await?;
                self.measure_steady_step(shape, None).await?;
            }
        }
        fault_log.read_new_events(client).await?;
        let stopped_nodes = &self.first_nodes[..usize::from(shape == Shape::Restart)];
        self.failures
            .extend(fault_log.describe_false_failures(&format!("in {}", shape.get_name()), stopped_nodes));
        Ok(())
    }

    /// Gives the main volumes `main_group`, and the extra ones the other group. Volumes without a
    /// workload are idle. The requests that are due but not yet sent are discarded.
    async fn set_workloads(&mut self, main: &[Workload], extra: &[Workload], main_group: u8) -> Result<()> {
        let main_count = self.args.volumes as usize;
        let create_plan = |index: usize| {
            let (workload, group) = match index.checked_sub(main_count) {
                None => (main.get(index), main_group),
                Some(index) => (extra.get(index), MEASURED_GROUP + COMPETITOR_GROUP - main_group),
            };
            VolumePhasePlan { workload: workload.copied().unwrap_or_default(), group, is_probed: false }
        };
        let volumes = (0..self.load.get_volume_count()).map(create_plan).collect();
        self.load.begin_phase(&PhasePlan { volumes, ..PhasePlan::default() }).await
    }

    /// Measures the load while `action` runs, and returns the rate of all volumes with its result.
    async fn measure_step<T>(
        &mut self,
        shape: Shape,
        name: Option<&'static str>,
        action: impl Future<Output = Result<T>>,
    ) -> Result<(f64, T)> {
        let usage_meter = self.testbed.start_usage_meter();
        let phase_index = self.load.get_phase_count();
        let initial_count = self.load.get_progress().await?.0.succeeded_count;
        self.load.begin_phase(&PhasePlan::default()).await?;
        let start_time = Instant::now();
        let output = action.await?;
        self.load.begin_phase(&PhasePlan::default()).await?;
        let (duration, daemon_usage) = (start_time.elapsed(), usage_meter.map(|meter| meter.read_usage()));
        let final_count = self.load.get_progress().await?.0.succeeded_count;
        self.steps.push(Step { shape, name, phase_index, duration, daemon_usage });
        Ok(((final_count - initial_count) as f64 / duration.as_secs_f64(), output))
    }

    /// Measures for `--duration` after a warm-up, and returns the rate of all volumes.
    async fn measure_steady_step(&mut self, shape: Shape, name: Option<&'static str>) -> Result<f64> {
        sleep(WARM_UP_DURATION).await;
        self.measure_period(shape, name).await
    }

    async fn measure_period(&mut self, shape: Shape, name: Option<&'static str>) -> Result<f64> {
        let duration = self.args.duration;
        let wait = async {
            sleep(duration).await;
            Ok(())
        };
        Ok(self.measure_step(shape, name, wait).await?.0)
    }

    async fn run_discard(&mut self, workloads: &[Workload]) -> Result<()> {
        let volume =
            ScatteredVolume::create(self.args, self.testbed, self.first_nodes.clone(), &mut self.random)
                .await?;
        self.set_workloads(workloads, &[], MEASURED_GROUP).await?;
        self.measure_steady_step(Shape::Discard, Some("control")).await?;
        let duration = self.args.duration;
        // Nodes may free the space long after they have answered.
        let discard = async {
            volume.discard_all_blocks().await?;
            sleep(duration).await;
            Ok(())
        };
        self.measure_step(Shape::Discard, Some("discard"), discard).await?;
        self.set_workloads(&[], &[], MEASURED_GROUP).await?;
        volume.check_discarded_blocks().await
    }

    async fn run_restart(&mut self, shape: Shape, workloads: &[Workload], outage: Outage) -> Result<()> {
        let (testbed, nodes, duration) = (self.testbed, self.first_nodes[..1].to_vec(), self.args.duration);
        let options = RestartOptions { closed_ports: true, ..RestartOptions::default() };
        self.set_workloads(workloads, &[], MEASURED_GROUP).await?;
        self.measure_steady_step(shape, Some("control")).await?;
        let take_away = async {
            let active_outage = testbed.begin_outage(&nodes, outage, &options).await?;
            sleep(duration).await;
            Ok(active_outage)
        };
        let (_, active_outage) = self.measure_step(shape, Some("away"), take_away).await?;
        self.measure_step(shape, Some("start"), testbed.end_outage(active_outage, &options)).await?;
        self.measure_step(shape, Some("catch-up"), testbed.wait_until(Condition::NodesInSync { nodes }))
            .await?;
        // Requests that were sent during the outage would set the p99. The node's caches stay almost cold.
        self.set_workloads(&[], &[], MEASURED_GROUP).await?;
        while self.load.get_progress().await?.0.in_flight_count > 0 {
            sleep(PROGRESS_POLL_INTERVAL).await;
        }
        self.set_workloads(workloads, &[], MEASURED_GROUP).await?;
        self.measure_period(shape, Some("afterwards")).await.map(drop)
    }

    /// The measured volume is the first extra one, and the main volumes are its competitors.
    async fn run_overload(&mut self, shape: Shape, peak_workloads: &[Workload]) -> Result<()> {
        let light = create_even_workloads(SMALL_REQUESTS, LIGHT_VOLUME_IOPS, 1);
        self.set_workloads(&[], &light, COMPETITOR_GROUP).await?;
        self.measure_steady_step(shape, Some("alone")).await?;
        self.set_workloads(peak_workloads, &light, COMPETITOR_GROUP).await?;
        let peak_iops = (self.measure_steady_step(shape, Some("peak")).await? - LIGHT_VOLUME_IOPS).max(1.0);
        let (pattern, _) = shape.get_closed_loop(self.args).context("the peak is a closed loop")?;
        let overload = create_even_workloads(pattern, OVERLOAD_FACTOR * peak_iops, self.args.volumes);
        self.set_workloads(&overload, &light, COMPETITOR_GROUP).await?;
        self.measure_steady_step(shape, Some("overload")).await?;
        self.set_workloads(&[], &light, COMPETITOR_GROUP).await?;
        sleep(RECOVERY_DURATION - WARM_UP_DURATION).await;
        self.measure_steady_step(shape, Some("afterwards")).await.map(drop)
    }
}
