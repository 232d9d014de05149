//! The state of a running benchmark: its phases, and the control run that repeats them.

use std::collections::HashSet;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::rngs::StdRng;
use tokio::time::sleep;
use voldrain_api::{Client, Condition, Volume, VolumeQuery};
use voldrain_types::control::HEARTBEAT_INTERVAL;

use super::args::{CycleArgs, Scenario};
use super::copy::CopyReport;
use super::counters::{CounterSampler, Counts};
use super::fault_report::FaultReport;
use super::layout;
use super::node_timing::{Step, StepTiming};
use super::phase::{Phase, WaveImpact};
use super::placement_report::PlacementReport;
use super::report::WaveReport;
use super::rollout_run::RolloutRunReport;
use super::second_crash::SecondCrashReport;
use crate::load::{Load, PhasePlan, VolumePhasePlan, Workload};
use crate::monitor::get_unix_time;
use crate::testbed::{DaemonUsage, FaultLog, Testbed, log_progress};

const HEALTH_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Run<'a> {
    pub args: &'a CycleArgs,
    pub testbed: &'a Testbed,
    pub random: StdRng,
    pub sampler: CounterSampler,
    pub phases: Vec<Phase>,
    pub waves: Vec<WaveReport>,
    pub faults: Vec<FaultReport>,
    pub failures: Vec<String>,
    pub churned_volume_count: u64,
    pub placement: Option<PlacementReport>,
    pub rollout: Option<RolloutRunReport>,
    pub second_crash: Option<SecondCrashReport>,
    pub copy: Option<CopyReport>,
    pub timings: Vec<StepTiming>,
    /// Measured during the control run.
    pub daemon_usage: Option<DaemonUsage>,
    pub load: Load,
    pub initial_counts: Counts,
    pub fault_log: FaultLog,
    pub workloads: Vec<Workload>,
    pub impact: Rc<WaveImpact>,
    query: VolumeQuery,
}

impl<'a> Run<'a> {
    pub async fn start(
        args: &'a CycleArgs,
        testbed: &'a Testbed,
        load: Load,
        query: VolumeQuery,
        workloads: Vec<Workload>,
        random: StdRng,
    ) -> Result<Self> {
        let mut sampler = CounterSampler::default();
        Ok(Self {
            initial_counts: sampler.sample_counts(&testbed.client).await?,
            fault_log: FaultLog::start(&testbed.client).await?,
            args,
            testbed,
            random,
            sampler,
            phases: Vec::new(),
            waves: Vec::new(),
            faults: Vec::new(),
            failures: Vec::new(),
            churned_volume_count: 0,
            placement: None,
            rollout: None,
            second_crash: None,
            copy: None,
            timings: Vec::new(),
            daemon_usage: None,
            load,
            query,
            workloads,
            impact: Rc::default(),
        })
    }

    pub async fn list_volumes(&self) -> Result<Vec<Volume>> {
        self.testbed.call_leader(async |client| Ok(client.list_volumes(&self.query).await?)).await
    }

    pub async fn sample_counts(&mut self) -> Result<Counts> {
        let sample = async |client: &Client| {
            self.fault_log.read_new_events(client).await?;
            self.sampler.sample_counts(client).await
        };
        let counts = self.testbed.call_leader(sample).await?;
        let is_current =
            |timing: &&mut StepTiming| timing.step == Step::CatchUp && timing.wave_index == self.waves.len();
        for timing in
            self.timings.last_mut().filter(is_current).into_iter().flat_map(|timing| &mut timing.nodes)
        {
            let node = self.sampler.nodes.iter().find(|node| node.name == timing.node);
            timing.work = node.map_or(0, |node| node.catch_up_bytes).max(timing.work);
        }
        Ok(counts)
    }

    /// Samples the counters once every node has sent a heartbeat with its current ones.
    pub async fn sample_settled_counts(&mut self) -> Result<Counts> {
        sleep(2 * HEARTBEAT_INTERVAL).await;
        self.sample_counts().await
    }

    /// Groups the volumes for the absence of `nodes`, and chooses the probes.
    pub fn build_impact(&mut self, volumes: &[Volume], nodes: &[String]) -> WaveImpact {
        let absent_nodes = nodes.to_vec();
        let nodes: HashSet<&str> = nodes.iter().map(String::as_str).collect();
        let groups: Vec<_> = volumes.iter().map(|volume| layout::classify_volume(volume, &nodes)).collect();
        let overlaps: Vec<_> = volumes.iter().map(|volume| layout::count_overlap(volume, &nodes)).collect();
        let probes = layout::choose_probes(&groups, &overlaps, self.args.probes, &mut self.random);
        WaveImpact { volumes: volumes.to_vec(), absent_nodes, groups, overlaps, probes }
    }

    /// Begins a phase that is not reported, from which on the load has the groups and probes of `impact`.
    pub async fn set_impact(&mut self, impact: Rc<WaveImpact>) -> Result<()> {
        let volumes = (self.workloads.iter().zip(&impact.groups).zip(&impact.probes))
            .map(|((&workload, &group), &is_probed)| VolumePhasePlan {
                workload,
                group: group as u8,
                is_probed,
            })
            .collect();
        self.impact = impact;
        let max_backlog = Some(self.args.max_backlog);
        self.push_phase(None, false, PhasePlan { volumes, max_backlog, ..PhasePlan::default() }).await
    }

    /// Groups the volumes for the absence of `nodes`, moves the probes, and runs the warm-up.
    pub async fn run_warm_up(&mut self, volumes: &[Volume], nodes: &[String]) -> Result<()> {
        let impact = self.build_impact(volumes, nodes);
        self.set_impact(impact.into()).await?;
        sleep(self.args.warm_up).await;
        Ok(())
    }

    pub async fn begin_phase(&mut self, name: &'static str) -> Result<()> {
        self.push_phase(Some(name), false, PhasePlan::default()).await
    }

    /// Begins the phase in which replicas start to miss writes.
    pub async fn begin_absence(&mut self, name: &'static str) -> Result<()> {
        self.push_phase(Some(name), false, PhasePlan { resets_distinct_blocks: true, ..PhasePlan::default() })
            .await
    }

    /// Begins a phase whose latencies are also recorded for each second.
    pub async fn begin_timed_phase(&mut self, name: &'static str, is_control: bool) -> Result<()> {
        self.push_phase(Some(name), is_control, PhasePlan { records_seconds: true, ..PhasePlan::default() })
            .await
    }

    pub async fn end_phase(&mut self) -> Result<()> {
        self.push_phase(None, false, PhasePlan::default()).await
    }

    pub async fn push_phase(
        &mut self,
        name: Option<&'static str>,
        is_control: bool,
        plan: PhasePlan,
    ) -> Result<()> {
        let start_time = Instant::now();
        if let Some(previous) = self.phases.last_mut() {
            previous.duration = start_time - previous.start_time;
        }
        // An interruption must not leave the load with more phases than the run.
        let (wave_index, impact, duration) = (self.waves.len(), self.impact.clone(), Duration::ZERO);
        let (start_unix_time, connection_count) = (get_unix_time(), 0);
        self.phases.push(Phase {
            name,
            is_control,
            wave_index,
            impact,
            start_time,
            start_unix_time,
            duration,
            connection_count,
        });
        self.load.begin_phase(&plan).await?;
        let index = self.phases.len() - 1;
        self.phases[index].connection_count = self.load.get_connections().established_count;
        Ok(())
    }

    /// Repeats the current wave's phases, with the same load, probes and lengths, on a quiet cluster.
    pub async fn run_control(&mut self) -> Result<()> {
        self.end_phase().await?;
        self.testbed.wait_until(Condition::MovesFinished).await?;
        // The wave's own replicas are in sync. Others may have been dropped as slow, on any node.
        let health = self.testbed.check_condition(&Condition::VolumesHealthy, HEALTH_TIMEOUT).await?;
        if !health.satisfied {
            log_progress(format_args!("{} volumes are still degraded", health.remaining_count));
        }
        if self.args.no_control
            || self.args.fault.fault.is_some()
            || self.args.scenario == Scenario::StallsMidWave
        {
            return Ok(());
        }
        let phases = self.phases.iter().filter(|phase| phase.wave_index == self.waves.len());
        let schedule: Vec<_> = phases.filter_map(|phase| Some((phase.name?, phase.duration))).collect();
        let total_duration: Duration = schedule.iter().map(|(_, duration)| *duration).sum();
        log_progress(format_args!("control: the same load for {total_duration:.1?} with no maintenance"));
        sleep(self.args.warm_up).await;
        let usage_meter = self.testbed.start_usage_meter();
        for (name, duration) in schedule {
            self.push_phase(Some(name), true, PhasePlan::default()).await?;
            sleep(duration).await;
        }
        self.end_phase().await?;
        self.daemon_usage = usage_meter.map(|meter| meter.read_usage());
        Ok(())
    }

    pub async fn run_steady_load(&mut self) -> Result<()> {
        self.run_warm_up(&self.list_volumes().await?, &[]).await?;
        log_progress(format_args!("measuring for {:?}", self.args.get_duration()));
        let usage_meter = self.testbed.start_usage_meter();
        self.begin_phase("steady").await?;
        self.sample_during(self.args.get_duration()).await;
        self.end_phase().await?;
        self.daemon_usage = usage_meter.map(|meter| meter.read_usage());
        self.testbed.wait_until(Condition::VolumesHealthy).await
    }
}
