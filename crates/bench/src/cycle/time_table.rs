//! Where the time of each wave went: its limit, its long tail, what the machines did, and why the last were last.

use std::ops::Range;
use std::time::Duration;

use bytesize::ByteSize;
use serde::Serialize;
use voldrain_api::Event;

use super::node_timing::{NodeTiming, Step, StepTiming};
use crate::format_table;
use crate::monitor::Usage;
use crate::testbed::FleetRecord;

/// A node is not late if it takes at most this multiple of the median, or this much longer.
const LATE_RATIO: f64 = 1.5;
const MIN_LATENESS_S: f64 = 0.1;
/// A machine is slower if its steal exceeds that of the step's median node by this many percentage points.
const STEAL_MARGIN_PERCENT: f32 = 15.0;
const LAST_NODE_COUNT: usize = 3;

/// What the run has shown its machines to be capable of, from which the limits follow.
#[derive(Clone, Copy, Debug)]
pub struct Baseline {
    /// The median, like `round_trip_s`.
    pub commit_s: f64,
    pub round_trip_s: f64,
    /// The bytes a second that the mean node took in the prefill. 0 without one.
    pub prefill_rate: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum TailCause {
    NotLate,
    Fault,
    SlowerMachine,
    MoreWork,
    WaitingForOthers,
    Unknown,
}

#[derive(Clone, Debug, Serialize)]
pub struct LastNode {
    pub node: String,
    pub cause: TailCause,
    pub evidence: String,
}

#[derive(Clone, Debug, Serialize)]
pub struct StepReport {
    pub wave: usize,
    pub step: Step,
    pub limit_s: f64,
    pub limit_basis: String,
    /// When half of the nodes had finished, when 90% had, and when the last had.
    pub half_s: f64,
    pub p90_s: f64,
    pub last_s: f64,
    /// Otherwise the times are lower bounds.
    pub is_finished: bool,
    /// The mean of the nodes' machines, each until its node had finished or until `p90_s`.
    pub usage: Option<Usage>,
    /// The last node, and those beyond `p90_s`.
    pub last_nodes: Vec<LastNode>,
    /// The fastest first.
    pub nodes: Vec<NodeTiming>,
}

/// Returns the smallest entry that at least `percent` of `sorted` do not exceed.
fn get_percentile<T>(sorted: &[T], percent: usize) -> &T {
    &sorted[(sorted.len() * percent).div_ceil(100).max(1) - 1]
}

fn format_work(step: Step, work: u64) -> String {
    match step {
        Step::Drain => format!("{work} targets"),
        Step::Retire | Step::DrainAndRetire => format!("{work} replicas"),
        Step::CatchUp => ByteSize(work).to_string(),
    }
}

fn compute_limit(step: Step, nodes: &[NodeTiming], base: Baseline) -> (f64, String) {
    let (commit_count, round_trip_count) = match step {
        Step::Drain => (1, 5),
        Step::Retire | Step::CatchUp => (2, 4),
        Step::DrainAndRetire => (3, 9),
    };
    let mut limit_s =
        f64::from(commit_count) * base.commit_s + f64::from(round_trip_count) * base.round_trip_s;
    let (commit_ms, round_trip_ms) = (base.commit_s * 1000.0, base.round_trip_s * 1000.0);
    let mut basis = format!(
        "{commit_count} x {commit_ms:.1} ms of commit and {round_trip_count} x {round_trip_ms:.2} ms of round trip"
    );
    let rates = nodes.iter().filter(|node| node.is_finished).map(|node| node.work as f64 / node.duration_s);
    let best_rate = rates.fold(base.prefill_rate, f64::max);
    let source = if best_rate > base.prefill_rate { "fastest node" } else { "prefill" };
    if step == Step::CatchUp && best_rate > 0.0 {
        let mean_bytes = nodes.iter().map(|node| node.work).sum::<u64>() / nodes.len() as u64;
        limit_s = limit_s.max(mean_bytes as f64 / best_rate);
        basis = format!("{} a node at the {source}'s {}/s", ByteSize(mean_bytes), ByteSize(best_rate as u64));
    }
    (limit_s, basis)
}

fn explain_node(
    timing: &StepTiming,
    node: &NodeTiming,
    median: &NodeTiming,
    fleet: &FleetRecord,
    fault_events: &[Event],
) -> LastNode {
    let period = timing.get_unix_period(node.duration_s);
    let get_steal_percent = |node: &NodeTiming| {
        let usage =
            fleet.find_node_machine(&node.node)?.1.compute_mean_usage(std::slice::from_ref(&period))?;
        Some(usage.convert_to_percent(usage.steal_cores))
    };
    let (steal_percent, median_steal_percent) = (get_steal_percent(node), get_steal_percent(median));
    let stall =
        fleet.find_node_machine(&node.node).and_then(|(_, record)| record.find_longest_stall(&period));
    let events = Vec::from_iter(fault_events.iter().filter(|event| {
        event.node.as_ref() == Some(&node.node) && period.contains(&Duration::from_millis(event.time_ms))
    }));
    let lateness_s = node.duration_s - median.duration_s;
    let cause = if node.is_finished
        && (node.duration_s <= LATE_RATIO * median.duration_s || lateness_s < MIN_LATENESS_S)
    {
        TailCause::NotLate
    } else if !events.is_empty() || node.relapse_count > 0 {
        TailCause::Fault
    } else if steal_percent
        .zip(median_steal_percent)
        .is_some_and(|(own, other)| own > other + STEAL_MARGIN_PERCENT)
        || stall.is_some_and(|(_, duration)| duration.as_secs_f64() * 2.0 >= lateness_s.max(MIN_LATENESS_S))
    {
        TailCause::SlowerMachine
    } else if node.work as f64 * LATE_RATIO
        >= median.work as f64 * (node.duration_s / median.duration_s).max(2.0)
        && node.work > median.work
    {
        TailCause::MoreWork
    } else if node.blocker.is_some() {
        TailCause::WaitingForOthers
    } else {
        TailCause::Unknown
    };
    let [work, median_work] = [node, median].map(|node| format_work(timing.step, node.work));
    let evidence = [
        Some(format!("{work}, against {median_work} of the median node")),
        steal_percent
            .zip(median_steal_percent)
            .map(|(own, other)| format!("{own:.0}% steal, against {other:.0}%")),
        stall.map(|(kind, duration)| {
            format!("its longest stall was {} ms ({})", duration.as_millis(), kind.get_name())
        }),
        events
            .first()
            .map(|event| format!("{} events, first {}: {}", events.len(), event.kind, event.message)),
        (node.relapse_count > 0).then(|| format!("it had finished {} times before", node.relapse_count)),
        node.blocker.clone(),
    ];
    let evidence = Vec::from_iter(evidence.into_iter().flatten()).join("; ");
    LastNode { node: node.node.clone(), cause, evidence }
}

impl StepReport {
    /// Returns `None` for a step without nodes.
    pub fn new(
        timing: &StepTiming,
        base: Baseline,
        fleet: &FleetRecord,
        fault_events: &[Event],
    ) -> Option<Self> {
        let mut nodes = timing.nodes.clone();
        nodes.sort_by(|a, b| a.duration_s.total_cmp(&b.duration_s));
        let (last_s, median, p90_s) =
            (nodes.last()?.duration_s, get_percentile(&nodes, 50), get_percentile(&nodes, 90).duration_s);
        let usages = Vec::from_iter(nodes.iter().filter_map(|node| {
            let duration_s = node.duration_s.min(p90_s);
            let period: Range<Duration> = timing.get_unix_period(duration_s);
            Some((fleet.find_node_machine(&node.node)?.1.compute_mean_usage(&[period])?, duration_s as f32))
        }));
        let tail_count =
            nodes.iter().filter(|node| node.duration_s > p90_s).count().clamp(1, LAST_NODE_COUNT);
        let last_nodes = nodes.iter().rev().take(tail_count);
        let (limit_s, limit_basis) = compute_limit(timing.step, &nodes, base);
        Some(Self {
            wave: timing.wave_index + 1,
            step: timing.step,
            limit_s,
            limit_basis,
            half_s: median.duration_s,
            p90_s,
            last_s,
            is_finished: nodes.iter().all(|node| node.is_finished),
            usage: Usage::compute_mean(usages.iter().map(|(usage, weight)| (usage, *weight))),
            last_nodes: last_nodes
                .map(|node| explain_node(timing, node, median, fleet, fault_events))
                .collect(),
            nodes,
        })
    }

    /// Returns how the limit was counted, and why the last nodes were last.
    pub fn describe_tail(&self) -> String {
        let last_nodes = self.last_nodes.iter().map(|LastNode { node, cause, evidence }| {
            let cause = match cause {
                TailCause::NotLate => return format!(" Last was {node}, close behind the median."),
                TailCause::Fault => "after a fault",
                TailCause::SlowerMachine => "on a slower machine",
                TailCause::MoreWork => "with more work",
                TailCause::WaitingForOthers => "waiting for others",
                TailCause::Unknown => "for no known cause",
            };
            format!(" Last was {node}, {cause}: {evidence}.")
        });
        let (wave, step, basis) = (self.wave, self.step.get_name(), &self.limit_basis);
        let shedding_nodes = (self.nodes.iter().filter(|timing| timing.has_shed_replicas))
            .map(|timing| format!(" The replicas that {} had shed stayed out of sync.", timing.node));
        format!(
            "Wave {wave}, {step}: the limit is {basis}.{}",
            String::from_iter(last_nodes.chain(shedding_nodes))
        )
    }
}

pub const TIME_HEADER: [&str; 12] = [
    "WAVE",
    "PHASE",
    "LIMIT",
    "HALF",
    "90%",
    "LAST",
    "COMPUTING",
    "SENDING",
    "DISK",
    "WAITING",
    "STEAL",
    "DISK BUSY",
];
pub const TIME_TITLE: &str =
    "Seconds until the wave's nodes had finished, and their machines' processors until the 90%";

/// Returns the rows under `TIME_HEADER`: the steps of each wave, and their sum.
pub fn list_time_rows(steps: &[StepReport]) -> Vec<Vec<String>> {
    let build_row = |name: &str, steps: &[StepReport], usage: Option<&Usage>| {
        let sum =
            |get_time: fn(&StepReport) -> f64| format!("{:.2}", steps.iter().map(get_time).sum::<f64>());
        let bound = if steps.iter().all(|step| step.is_finished) { "" } else { "over " };
        let mut row = vec![steps[0].wave.to_string(), name.to_owned(), sum(|step| step.limit_s)];
        row.extend([
            sum(|step| step.half_s),
            sum(|step| step.p90_s),
            bound.to_owned() + &sum(|step| step.last_s),
        ]);
        let percents = usage.map(|usage| {
            let cores = [
                usage.computing_cores,
                usage.kernel_cores,
                usage.disk_wait_cores,
                usage.idle_cores,
                usage.steal_cores,
            ];
            let percents = cores.map(|cores| usage.convert_to_percent(cores));
            Vec::from_iter(
                percents
                    .into_iter()
                    .chain([usage.disk_busy_share * 100.0])
                    .map(|value| format!("{value:.0}%")),
            )
        });
        row.extend(percents.unwrap_or_else(|| vec!["-".to_owned(); TIME_HEADER.len() - row.len()]));
        row
    };
    let list_wave_rows = |steps: &[StepReport]| {
        let rows = steps
            .iter()
            .map(|step| build_row(step.step.get_name(), std::slice::from_ref(step), step.usage.as_ref()));
        Vec::from_iter(rows.chain((steps.len() > 1).then(|| build_row("sum", steps, None))))
    };
    steps.chunk_by(|a, b| a.wave == b.wave).flat_map(list_wave_rows).collect()
}

/// Returns the table and its notes, followed by an empty line, or nothing if there is no step.
pub fn format_time_table(steps: &[StepReport]) -> String {
    if steps.is_empty() {
        return String::new();
    }
    let notes = String::from_iter(steps.iter().map(|step| step.describe_tail() + "\n"));
    format!("{TIME_TITLE}\n{}\n{notes}\n", format_table(&TIME_HEADER, 2, list_time_rows(steps)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::monitor::{MachineRecord, Stall, StallKind};

    const BASE: Baseline = Baseline { commit_s: 0.004, round_trip_s: 0.02, prefill_rate: 50.0 };

    /// Nodes 1 to 9 copy 100 bytes in as many seconds. Node 10 takes 50 s, and is changed by `update_last`.
    fn build_report(
        update_last: impl FnOnce(&mut NodeTiming, &mut MachineRecord, &mut Vec<Event>),
    ) -> StepReport {
        let build_node = |time_s: u32| NodeTiming {
            node: format!("node-{time_s}"),
            duration_s: time_s.into(),
            is_finished: true,
            work: 100,
            ..NodeTiming::default()
        };
        let (mut last, mut record, mut events) = (build_node(50), MachineRecord::default(), Vec::new());
        update_last(&mut last, &mut record, &mut events);
        let fleet = FleetRecord {
            machines: [("machine".to_owned(), record)].into(),
            node_machines: [(last.node.clone(), "machine".to_owned())].into(),
        };
        let nodes = [last].into_iter().chain((1..=9).map(build_node)).collect();
        let timing =
            StepTiming { wave_index: 0, step: Step::CatchUp, start_unix_time: Duration::ZERO, nodes };
        StepReport::new(&timing, BASE, &fleet, &events).unwrap()
    }

    #[test]
    fn the_times_are_those_of_the_fifth_ninth_and_tenth_of_ten_nodes() {
        let report = build_report(|_, _, _| {});
        assert_eq!([report.limit_s, report.half_s, report.p90_s, report.last_s], [1.0, 5.0, 9.0, 50.0]);
        assert_eq!(report.last_nodes[0].cause, TailCause::Unknown);
    }

    #[test]
    fn a_catch_up_in_which_every_node_is_slow_gets_its_limit_from_the_prefill() {
        let node = NodeTiming { duration_s: 20.0, is_finished: true, work: 100, ..NodeTiming::default() };
        assert_eq!(compute_limit(Step::CatchUp, &[node], BASE).0, 2.0);
    }

    #[test]
    fn the_last_node_gets_the_cause_that_its_evidence_shows() {
        let get_cause = |report: StepReport| report.last_nodes[0].cause;
        assert_eq!(get_cause(build_report(|node, _, _| node.work = 900)), TailCause::MoreWork);
        assert_eq!(get_cause(build_report(|node, _, _| node.work = 200)), TailCause::Unknown);
        let report = build_report(|node, _, _| node.blocker = Some("a member is slow".to_owned()));
        assert_eq!(get_cause(report), TailCause::WaitingForOthers);
        let report = build_report(|_, record, _| {
            let duration = Duration::from_secs(30);
            record.stalls.push(Stall { kind: StallKind::Processor, end_unix_time: duration, duration });
        });
        assert_eq!(get_cause(report), TailCause::SlowerMachine);
        let report = build_report(|node, _, events| {
            events.push(Event { node: Some(node.node.clone()), ..Event::default() })
        });
        assert_eq!(get_cause(report), TailCause::Fault);
    }

    #[test]
    fn the_time_of_an_unfinished_step_is_marked_as_a_lower_bound() {
        assert_eq!(
            list_time_rows(&[build_report(|node, _, _| node.is_finished = false)])[0][5],
            "over 50.00"
        );
    }
}
