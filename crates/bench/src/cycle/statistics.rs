//! Reduces the results of the phases to the pauses, latencies and timeline of a report.

use voldrain_api::Event;

use super::layout::Group;
use super::long_pauses::{Evidence, list_longest_pauses};
use super::phase::{Phase, PhaseData};
use super::report::{Cell, Measurement, Measurements, TimelinePoint};
use super::slow_volumes::list_slowest_volumes;
use crate::load::{LatencyHistogram, PhaseResult, Quantiles, TIMELINE_INTERVAL, TimelineBucket};
use crate::machine_usage::MachineCounters;

fn summarize_latencies<'a>(histograms: impl Iterator<Item = &'a LatencyHistogram>) -> Quantiles {
    (&histograms.collect::<LatencyHistogram>()).into()
}

fn summarize_cell(phases: &[PhaseData], name: &'static str, group: Group) -> Cell {
    let (mut pauses, mut probe_pauses, mut latencies) =
        <(LatencyHistogram, LatencyHistogram, Vec<_>)>::default();
    for (phase, result) in phases.iter().filter(|(phase, _)| phase.name == Some(name)) {
        latencies.extend([&result.read_latencies[group as usize], &result.write_latencies[group as usize]]);
        for (index, volume) in result.volumes.iter().enumerate() {
            if phase.impact.groups[index] == group && volume.pause_us > 0 {
                pauses.record_many(volume.pause_us.into(), 1);
                probe_pauses.record_many(volume.pause_us.into(), phase.impact.probes[index].into());
            }
        }
    }
    let latency = summarize_latencies(latencies.into_iter());
    Cell { phase: name, group, pause: (&pauses).into(), probe_pause: (&probe_pauses).into(), latency }
}

fn compute_pause_distribution(phases: &[PhaseData]) -> Vec<(f64, f64)> {
    let get_worst_pause =
        |index: usize| phases.iter().map(|(_, result)| result.volumes[index].pause_us).max();
    let volume_count = phases.first().map_or(0, |(_, result)| result.volumes.len());
    let mut pauses_us: Vec<u32> =
        (0..volume_count).filter_map(get_worst_pause).filter(|pause| *pause > 0).collect();
    pauses_us.sort_unstable_by(|a, b| b.cmp(a));
    // Geometric ranks keep the tail exact and the list short.
    let ranks = std::iter::successors(Some(1), |rank| Some(rank + rank / 12 + 1));
    (ranks.take_while(|rank| *rank < pauses_us.len()).chain(pauses_us.last().map(|_| pauses_us.len())))
        .map(|rank| (f64::from(pauses_us[rank - 1]) / 1000.0, rank as f64 / pauses_us.len() as f64))
        .collect()
}

fn create_point(time_s: f64, bucket: &TimelineBucket) -> TimelinePoint {
    TimelinePoint {
        time_s,
        iops: bucket.request_count as f64 / TIMELINE_INTERVAL.as_secs_f64(),
        mean_latency_ms: (bucket.latency_sum_us / bucket.request_count.max(1)) as f64 / 1000.0,
        max_latency_ms: f64::from(bucket.max_latency_us) / 1000.0,
        max_scheduling_delay_ms: f64::from(bucket.max_scheduling_delay_us) / 1000.0,
    }
}

fn summarize_measurement(phases: &[PhaseData], fault_events: &[Event], evidence: &Evidence) -> Measurement {
    let mut measurement = Measurement::default();
    for (phase, result) in phases {
        let (name, start_s) = (phase.name.unwrap_or_default(), measurement.duration_s);
        if measurement.phase_starts.iter().all(|(other, _)| *other != name) {
            let cells = Group::ALL.map(|group| summarize_cell(phases, name, group));
            measurement.cells.extend(cells.into_iter().filter(|cell| cell.pause.count > 0));
        }
        measurement.phase_starts.push((name, start_s));
        let times = (0..).map(|index| start_s + (TIMELINE_INTERVAL * index).as_secs_f64());
        measurement
            .timeline
            .extend(times.zip(&result.timeline).map(|(time_s, bucket)| create_point(time_s, bucket)));
        measurement.duration_s += phase.duration.as_secs_f64();
    }
    let results = || phases.iter().map(|(_, result)| *result);
    let bystander = Group::Bystander as usize;
    let read_latency = summarize_latencies(results().flat_map(|result| &result.read_latencies));
    let write_latency = summarize_latencies(results().flat_map(|result| &result.write_latencies));
    let pause_distribution = compute_pause_distribution(phases);
    let duration_s = measurement.duration_s.max(f64::MIN_POSITIVE);
    let counters = results()
        .fold(MachineCounters::default(), |total, result| total.add_period(&result.machine_counters));
    let (longest_pauses, longest_product_pause) = list_longest_pauses(phases, evidence);
    Measurement {
        machine_usage: counters.summarize(
            duration_s,
            read_latency.count + write_latency.count,
            results().all(|result| result.covers_nodes),
        ),
        slowest_volumes: list_slowest_volumes(phases, fault_events),
        iops: (read_latency.count + write_latency.count) as f64 / duration_s,
        bytes_per_second: results().map(|result| result.transferred_bytes).sum::<u64>() as f64 / duration_s,
        worst_pause_ms: pause_distribution.first().map_or(0.0, |(pause_ms, _)| *pause_ms),
        bystander_latency: summarize_latencies(
            results()
                .flat_map(|result| [&result.read_latencies[bystander], &result.write_latencies[bystander]]),
        ),
        scheduling_delay: summarize_latencies(results().map(|result| &result.scheduling_delays)),
        dropped_request_count: results().map(|result| result.dropped_count).sum(),
        longest_pauses,
        longest_product_pause,
        read_latency,
        write_latency,
        pause_distribution,
        ..measurement
    }
}

pub fn summarize_phases(
    phases: &[Phase],
    results: &[PhaseResult],
    fault_events: &[Event],
    evidence: &Evidence,
) -> Measurements {
    let reported = phases.iter().zip(results).filter(|(phase, _)| phase.name.is_some());
    let (control, run): (Vec<_>, Vec<_>) = reported.partition(|(phase, _)| phase.is_control);
    Measurements {
        run: summarize_measurement(&run, fault_events, evidence),
        control: (!control.is_empty()).then(|| summarize_measurement(&control, fault_events, evidence)),
    }
}
