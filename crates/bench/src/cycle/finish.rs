//! Ends a run, however its scenario has ended: reads back the data, and builds the report.
//!
//! The report must not depend on the controller, because it matters most when the cluster has collapsed.

use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::time::{sleep, timeout};

use super::args::Scenario;
use super::layout::REPLICA_COUNT;
use super::long_pauses::Evidence;
use super::machine_report::MachineReport;
use super::node_timing::{Step, StepTiming};
use super::phase::{Phase, ROLLOUT_PHASE};
use super::report::{ControllerQuantiles, Measurement, Report, Settings, Setup};
use super::run::Run;
use super::slow_volumes::add_waits;
use super::stalls::summarize_stalls;
use super::statistics::summarize_phases;
use super::time_table::{Baseline, StepReport};
use crate::testbed::{Injection, Monitors, log_progress};

const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(20);
/// The read-back of an interrupted run ends this long after its start, or after the signal.
const INTERRUPTED_READ_BACK_TIMEOUT: Duration = Duration::from_secs(10);

/// The waves of a rollout have no phases of their own, so the time of a pause or a request tells its wave.
fn number_rollout_waves(measurement: &mut Measurement, timings: &[StepTiming]) {
    let pauses = measurement.longest_pauses.iter_mut().chain(&mut measurement.longest_product_pause);
    let requests =
        measurement.slowest_volumes.iter_mut().map(|volume| (volume.end_unix_time, &mut volume.wave));
    for (end_unix_time, wave) in pauses.map(|pause| (pause.unix_period.end, &mut pause.wave)).chain(requests)
    {
        let timing = timings
            .iter()
            .rfind(|timing| timing.step == Step::DrainAndRetire && timing.start_unix_time < end_unix_time);
        *wave = timing.map_or(*wave, |timing| timing.wave_index + 1);
    }
}

impl Run<'_> {
    async fn read_final_state(&mut self) -> Result<()> {
        self.sample_settled_counts().await?;
        if self.phases.iter().any(|phase| phase.name == Some(ROLLOUT_PHASE)) {
            self.add_rollout_timings().await?;
        }
        Ok(())
    }

    fn describe_unexplained_events(&self) -> Option<String> {
        let mut stopped_nodes = self.testbed.list_stopped_nodes();
        let mut injections =
            Vec::from_iter(self.faults.iter().map(|fault| fault.get_injection(&self.phases)));
        if let Some(rollout) = &self.rollout {
            let unix_period = rollout.crash_unix_period.clone();
            injections.push(Injection {
                victims: rollout.victim.as_slice(),
                relogged_nodes: &[],
                unix_period,
            });
            stopped_nodes.extend(rollout.relogged_nodes.iter().cloned());
        }
        let is_checked = self.args.scenario.is_planned()
            || self.args.scenario == Scenario::RolloutRun
            || self.args.fault.fault.is_some();
        self.fault_log
            .describe_unexplained_events("in the run", &stopped_nodes, &injections)
            .filter(|_| is_checked)
    }

    pub async fn finish(
        mut self,
        settings: Settings,
        mut setup: Setup,
        monitors: &Monitors,
    ) -> Result<Report> {
        let testbed = self.testbed;
        self.end_phase().await?;
        self.timings.iter_mut().for_each(|timing| timing.update_unfinished_nodes());
        if let Err(error) =
            timeout(CONTROLLER_TIMEOUT, self.read_final_state()).await.map_err(Into::into).flatten()
        {
            self.failures.push(format!("cannot read the final counters and events: {error:#}"));
        }
        let counts = self.sampler.get_totals().get_increase_since(self.initial_counts);
        if counts.single_copy_write_count > 0 {
            self.failures
                .push(format!("{} writes were acknowledged on one copy", counts.single_copy_write_count));
        }
        self.failures.extend(self.describe_unexplained_events());
        let fleet = monitors.take_record().await;

        log_progress("reading back every block that was written");
        let start_time = Instant::now();
        let cancellation = async {
            testbed.interruption.wait_for_signal().await;
            sleep(INTERRUPTED_READ_BACK_TIMEOUT).await;
        };
        let result = self.load.finish(cancellation).await?;
        setup.read_back_s = start_time.elapsed().as_secs_f64();

        let events = self.fault_log.get_events();
        for fault in &mut self.faults {
            fault.complete(&self.phases, &result.phases, events);
        }
        if let Some(second_crash) = &mut self.second_crash {
            second_crash.complete(&self.phases, &result.phases);
        }
        let measured_phases = self.phases.iter().filter(|phase| phase.name.is_some() && !phase.is_control);
        let machines =
            MachineReport::new(&fleet, &Vec::from_iter(measured_phases.map(Phase::get_unix_period)));
        let store_latency = ControllerQuantiles::from(&self.sampler.summary.store_latency);
        let prefilled_bytes =
            if self.args.no_prefill { 0 } else { settings.working_set_bytes * REPLICA_COUNT as u64 };
        let baseline = Baseline {
            commit_s: store_latency.p50_ms / 1000.0,
            round_trip_s: machines.round_trip.p50_ms / 1000.0,
            prefill_rate: prefilled_bytes as f64 / settings.node_count as f64 / setup.prefill_s,
        };
        let find_host_machine =
            |index| self.load.find_worker(index).map(|worker| testbed.get_worker_machine(worker));
        let evidence = Evidence { fleet: &fleet, find_host_machine: &find_host_machine };
        let mut report = Report {
            is_interrupted: testbed.interruption.has_signal(),
            measurements: summarize_phases(&self.phases, &result.phases, events, &evidence),
            steps: self
                .timings
                .iter()
                .filter_map(|timing| StepReport::new(timing, baseline, &fleet, events))
                .collect(),
            faults: self.faults,
            rollout: self.rollout,
            stalls: summarize_stalls(&self.phases, &result.phases),
            second_crash: self.second_crash,
            copy: self.copy,
            machine: testbed.machine.clone(),
            switchover_hold: (&self.sampler.summary.switchover_pauses).into(),
            churned_volume_count: self.churned_volume_count,
            placement: self.placement,
            daemon_usage: self.daemon_usage,
            waves: self.waves,
            failures: self.failures,
            io_error_count: result.error_count,
            history: result.summary.clone(),
            counts,
            machines,
            store_latency,
            settings,
            setup,
        };
        for measurement in [&mut report.measurements.run].into_iter().chain(&mut report.measurements.control)
        {
            number_rollout_waves(measurement, &self.timings);
            if timeout(CONTROLLER_TIMEOUT, add_waits(&testbed.client, measurement)).await.is_err() {
                log_progress(format_args!("cannot list the long waits within {CONTROLLER_TIMEOUT:?}"));
            }
        }
        if let (Some(copy), Some(control)) = (&mut report.copy, &report.measurements.control) {
            copy.write_p99_ms = report.measurements.run.write_latency.p99_ms;
            copy.control_write_p99_ms = control.write_latency.p99_ms;
        }
        report.complete_waves(&self.phases, &result.phases);
        report.failures.extend(result.list_failures());
        report.check_pause_limit();
        Ok(report)
    }
}
