//! The result of a run, as it is written to JSON.

use std::collections::HashSet;

use serde::Serialize;
use voldrain_api::{Distribution, Volume};
use voldrain_history::Summary;
use voldrain_types::BLOCK_SIZE;

use super::args::{Layout, Scenario};
use super::copy::CopyReport;
use super::counters::Counts;
use super::fault_report::FaultReport;
use super::layout::{Group, count_overlap};
use super::long_pauses::LongPause;
use super::machine_report::MachineReport;
use super::phase::{Phase, ROLLOUT_PHASE};
use super::placement_report::PlacementReport;
use super::rollout_run::RolloutRunReport;
use super::second_crash::SecondCrashReport;
use super::slow_volumes::SlowVolume;
use super::stalls::StallRow;
use super::time_table::StepReport;
use crate::load::{Mix, PhaseResult, Quantiles};
use crate::machine::Machine;
use crate::machine_usage::MachineUsage;
use crate::testbed::DaemonUsage;

/// The promised limit on a pause in planned maintenance.
const PAUSE_LIMIT_MS: f64 = 5000.0;

#[derive(Clone, Debug, Serialize)]
pub struct Settings {
    pub scenario: Scenario,
    pub layout: Layout,
    pub mix: Mix,
    pub seed: u64,
    pub node_count: usize,
    pub volume_count: usize,
    pub volume_size_bytes: u64,
    pub working_set_bytes: u64,
    pub host_count: usize,
    pub worker_count: usize,
    pub requested_iops: u32,
    pub probes_per_group: usize,
}

#[derive(Clone, Debug, Serialize)]
pub struct Setup {
    pub create_s: f64,
    pub list_s: f64,
    pub connect_s: f64,
    pub prefill_s: f64,
    pub read_back_s: f64,
    /// The replicas that are not on their planned node, because that took none.
    pub replaced_replica_count: u64,
    /// The associations that hosts lacked when the load started.
    pub missing_association_count: u64,
}

/// A distribution that the controller measured.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ControllerQuantiles {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

impl From<&Distribution> for ControllerQuantiles {
    fn from(distribution: &Distribution) -> Self {
        let values_us = [distribution.p50_us, distribution.p99_us, distribution.max_us];
        let [p50_ms, p99_ms, max_ms] = values_us.map(|value_us| value_us as f64 / 1000.0);
        Self { count: distribution.count, p50_ms, p99_ms, max_ms }
    }
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct DrainReport {
    /// From the first drain command until no target remains.
    pub duration_s: f64,
    pub counts: Counts,
    pub new_connection_count: u64,
    /// From the kill of the leader until a leader answers.
    pub leader_recovery_s: Option<f64>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct WaveReport {
    pub nodes: Vec<String>,
    pub victim: Option<String>,
    pub target_count: usize,
    /// Volumes with two replicas in the wave.
    pub overlapping_volume_count: usize,
    /// Volumes with all replicas in the wave.
    pub trapped_volume_count: usize,
    /// Volumes whose only full replica outside the wave is on the victim.
    pub dependent_volume_count: usize,
    pub drain: Option<DrainReport>,
    pub retire_s: Option<f64>,
    /// From the return of the last node until all its replicas are in sync.
    pub catch_up_s: f64,
    /// The distinct blocks written until the restart began, once for each replica that missed them.
    pub missed_bytes: u64,
    /// Over the whole wave.
    pub counts: Counts,
}

impl WaveReport {
    pub fn new(nodes: &[String], victim: Option<String>, volumes: &[Volume]) -> Self {
        let wave: HashSet<&str> = nodes.iter().map(String::as_str).collect();
        let count_volumes =
            |overlap| volumes.iter().filter(|volume| count_overlap(volume, &wave) == overlap).count();
        Self {
            nodes: nodes.to_vec(),
            victim,
            target_count: volumes.iter().filter(|volume| wave.contains(&*volume.target_node)).count(),
            overlapping_volume_count: count_volumes(2),
            trapped_volume_count: count_volumes(3),
            ..Self::default()
        }
    }
}

/// One phase and group, over all waves.
#[derive(Clone, Debug, Serialize)]
pub struct Cell {
    pub phase: &'static str,
    pub group: Group,
    /// Over the volumes that had a request.
    pub pause: Quantiles,
    /// Over the volumes that carry a probe.
    pub probe_pause: Quantiles,
    /// Over all requests.
    pub latency: Quantiles,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct TimelinePoint {
    pub time_s: f64,
    pub iops: f64,
    pub mean_latency_ms: f64,
    pub max_latency_ms: f64,
    pub max_scheduling_delay_ms: f64,
}

/// The measured phases of the scenario, or those of its control.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Measurement {
    pub duration_s: f64,
    /// Completed requests a second, probes included.
    pub iops: f64,
    pub bytes_per_second: f64,
    pub worst_pause_ms: f64,
    pub longest_pauses: Vec<LongPause>,
    /// The longest pause that no machine caused.
    pub longest_product_pause: Option<LongPause>,
    /// The requests that exceeded `--max-backlog`. They are not in the latencies.
    pub dropped_request_count: u64,
    pub slowest_volumes: Vec<SlowVolume>,
    pub machine_usage: MachineUsage,
    pub cells: Vec<Cell>,
    pub read_latency: Quantiles,
    pub write_latency: Quantiles,
    pub bystander_latency: Quantiles,
    /// How late the load generator ran. A pause of about this length may be the machine's.
    pub scheduling_delay: Quantiles,
    /// Pairs of a pause and the fraction of volumes whose longest pause is at least that long.
    pub pause_distribution: Vec<(f64, f64)>,
    /// The name and start time of each phase on the timeline.
    pub phase_starts: Vec<(&'static str, f64)>,
    pub timeline: Vec<TimelinePoint>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Measurements {
    pub run: Measurement,
    pub control: Option<Measurement>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// Empty if the run passed.
    pub failures: Vec<String>,
    pub is_interrupted: bool,
    pub settings: Settings,
    pub machine: Machine,
    pub setup: Setup,
    pub io_error_count: u64,
    pub history: Summary,
    pub counts: Counts,
    /// How long switchovers held I/O, as the nodes measured it, since the leader was elected.
    pub switchover_hold: ControllerQuantiles,
    pub store_latency: ControllerQuantiles,
    pub churned_volume_count: u64,
    pub placement: Option<PlacementReport>,
    pub daemon_usage: Option<DaemonUsage>,
    pub waves: Vec<WaveReport>,
    pub steps: Vec<StepReport>,
    pub machines: MachineReport,
    pub faults: Vec<FaultReport>,
    pub rollout: Option<RolloutRunReport>,
    pub stalls: Vec<StallRow>,
    pub second_crash: Option<SecondCrashReport>,
    pub copy: Option<CopyReport>,
    #[serde(flatten)]
    pub measurements: Measurements,
}

impl Report {
    /// Fills in the fields of each wave that only the load generators know.
    pub(super) fn complete_waves(&mut self, phases: &[Phase], results: &[PhaseResult]) {
        for (pair, result) in phases.windows(2).zip(results).filter(|(pair, _)| !pair[1].is_control) {
            let (phase, next_phase) = (&pair[0], &pair[1]);
            let Some(wave) = self.waves.get_mut(phase.wave_index).filter(|_| !phase.is_control) else {
                continue;
            };
            if let (Some("move"), Some(drain)) = (phase.name, &mut wave.drain) {
                drain.new_connection_count = next_phase.connection_count - phase.connection_count;
            }
            if next_phase.name == Some("catch-up") {
                let block_counts = result.volumes.iter().map(|volume| volume.distinct_block_count as usize);
                let missed_counts =
                    block_counts.zip(&phase.impact.overlaps).map(|(count, overlap)| count * overlap);
                wave.missed_bytes = (missed_counts.sum::<usize>() * BLOCK_SIZE) as u64;
            }
        }
    }

    pub(super) fn check_pause_limit(&mut self) {
        let run = &self.measurements.run;
        let pause_ms = match self.settings.scenario {
            Scenario::RolloutRun => {
                let cells = run.cells.iter().filter(|cell| cell.phase == ROLLOUT_PHASE);
                cells.map(|cell| cell.pause.max_ms).fold(0.0, f64::max)
            }
            scenario if scenario.is_planned() => run.worst_pause_ms,
            _ => return,
        };
        if pause_ms > PAUSE_LIMIT_MS {
            self.failures
                .push(format!("a volume paused for {pause_ms:.0} ms, more than {PAUSE_LIMIT_MS} ms"));
        }
    }
}
