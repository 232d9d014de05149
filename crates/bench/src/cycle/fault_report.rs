//! What hosts felt of an injected fault, and what the cluster concluded.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use voldrain_api::{Event, Replica, Volume};

use super::layout::is_storage_node;
use super::phase::Phase;
use crate::load::{LatencyHistogram, PhaseResult};
use crate::testbed::{Fault, Injection};

pub const FAULT_PHASE: &str = "fault";
pub const RECOVERY_PHASE: &str = "recovery";
/// A p99 latency of up to this multiple of the control's is normal.
const NORMAL_RATIO: f64 = 1.25;

#[derive(Clone, Debug, Serialize)]
pub struct EventCount {
    pub count: usize,
    /// From the start of the fault.
    pub first_s: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct FaultReport {
    pub fault: Fault,
    pub victims: Vec<String>,
    /// The volumes with no replica outside the victims and the wave. They may have to wait.
    pub dependent_volumes: Vec<String>,
    /// In the fault and the recovery, without the dependent volumes.
    pub slowest_request_ms: f64,
    pub control_slowest_request_ms: f64,
    pub p99_ms: f64,
    pub control_p99_ms: f64,
    /// Of each second of the fault.
    pub p99_timeline_ms: Vec<f64>,
    /// The first second whose p99 is normal, both by itself and with the rest of the fault.
    pub time_to_normal_s: Option<usize>,
    /// The verdicts and failovers in the fault and the recovery, by kind.
    pub events: BTreeMap<String, EventCount>,
    /// The control precedes this phase, and the recovery follows it.
    #[serde(skip)]
    phase_index: usize,
    #[serde(skip)]
    start_unix_time: Duration,
    #[serde(skip)]
    relogged_nodes: Vec<String>,
}

fn get_p99_ms<'a>(histograms: impl IntoIterator<Item = &'a LatencyHistogram>) -> f64 {
    LatencyHistogram::from_iter(histograms).get_quantile_ms(0.99)
}

/// A second in which no request completed is not normal.
fn find_normal_second(seconds: &[LatencyHistogram], control_p99_ms: f64) -> Option<usize> {
    let is_normal = |histograms: &[LatencyHistogram]| {
        histograms.iter().all(|histogram| histogram.get_count() > 0)
            && get_p99_ms(histograms) <= NORMAL_RATIO * control_p99_ms
    };
    (0..seconds.len()).find(|&index| is_normal(&seconds[index..=index]) && is_normal(&seconds[index..]))
}

impl FaultReport {
    pub fn new(
        fault: Fault,
        victims: Vec<String>,
        wave: &[String],
        volumes: &[Volume],
        phase_index: usize,
        start_unix_time: Duration,
    ) -> Self {
        let is_dependent = |volume: &&Volume| {
            let is_present = |replica: &&Replica| !replica.is_delta && !wave.contains(&replica.node);
            let nodes: Vec<_> =
                volume.replicas.iter().filter(is_present).map(|replica| &replica.node).collect();
            // Each side of a cut still works.
            nodes.iter().all(|node| victims.contains(node)) && (fault != Fault::NodeCut || nodes.len() == 1)
        };
        let is_node = |name: &String| is_storage_node(volumes, name);
        Self {
            relogged_nodes: if victims.iter().all(is_node) { Vec::new() } else { wave.to_vec() },
            dependent_volumes: volumes
                .iter()
                .filter(is_dependent)
                .map(|volume| volume.name.clone())
                .collect(),
            fault,
            victims,
            slowest_request_ms: 0.0,
            control_slowest_request_ms: 0.0,
            p99_ms: 0.0,
            control_p99_ms: 0.0,
            p99_timeline_ms: Vec::new(),
            time_to_normal_s: None,
            events: BTreeMap::new(),
            phase_index,
            start_unix_time,
        }
    }

    /// The fault may cause events until the warm-up or the end that follows the catch-up.
    pub fn get_injection(&self, phases: &[Phase]) -> Injection<'_> {
        let end = phases[self.phase_index..].iter().find(|phase| phase.name.is_none());
        let unix_period = self.start_unix_time..end.map_or(Duration::MAX, |phase| phase.start_unix_time);
        Injection { victims: &self.victims, relogged_nodes: &self.relogged_nodes, unix_period }
    }

    /// Fills in the measured fields.
    pub fn complete(&mut self, phases: &[Phase], results: &[PhaseResult], events: &[Event]) {
        let index = self.phase_index;
        let (control, fault, recovery) = (&results[index - 1], &results[index], &results[index + 1]);
        let get_slowest_ms = |result: &PhaseResult| {
            let volumes = result.volumes.iter().zip(&phases[index].impact.volumes);
            let volumes = volumes.filter(|(_, volume)| !self.dependent_volumes.contains(&volume.name));
            let latency_us = volumes.map(|(volume, _)| volume.slowest_request.get_latency_us()).max();
            f64::from(latency_us.unwrap_or_default()) / 1000.0
        };
        (self.slowest_request_ms, self.control_slowest_request_ms) =
            (get_slowest_ms(fault).max(get_slowest_ms(recovery)), get_slowest_ms(control));
        (self.p99_ms, self.control_p99_ms) =
            (get_p99_ms(fault.iter_latencies()), get_p99_ms(control.iter_latencies()));
        let mut seconds = fault.latencies_by_second.clone();
        seconds.resize(phases[index].duration.as_secs() as usize, LatencyHistogram::default());
        self.p99_timeline_ms = seconds.iter().map(|second| get_p99_ms([second])).collect();
        self.time_to_normal_s = find_normal_second(&seconds, self.control_p99_ms);

        let end_unix_time = phases[index + 1].start_unix_time + phases[index + 1].duration;
        for event in events {
            let time = Duration::from_millis(event.time_ms);
            if (self.start_unix_time..end_unix_time).contains(&time) {
                let first_s = (time - self.start_unix_time).as_secs_f64();
                self.events.entry(event.kind.clone()).or_insert(EventCount { count: 0, first_s }).count += 1;
            }
        }
    }
}

impl std::fmt::Display for FaultReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let victims = if self.victims.is_empty() { "all".to_owned() } else { self.victims.join(", ") };
        write!(
            formatter,
            "{} of {victims}: slowest request {:.0} ms (control: {:.0} ms); p99 {:.2} ms (control: {:.2} ms), ",
            self.fault,
            self.slowest_request_ms,
            self.control_slowest_request_ms,
            self.p99_ms,
            self.control_p99_ms
        )?;
        match self.time_to_normal_s {
            Some(time_s) => write!(formatter, "normal after {time_s} s")?,
            None => write!(formatter, "not normal by the end of the fault")?,
        }
        if self.events.is_empty() {
            write!(formatter, "; no verdict or failover")?;
        }
        for (kind, EventCount { count, first_s }) in &self.events {
            write!(formatter, "; {count} {kind} from {first_s:.2} s")?;
        }
        if !self.dependent_volumes.is_empty() {
            write!(
                formatter,
                "; without {}, which have no other replica",
                self.dependent_volumes.join(", ")
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each second has 1,000 requests of 1 ms and the given number of 100 ms, or else none at all.
    fn find_second(slow_counts: &[Option<u64>]) -> Option<usize> {
        let build_second = |count: &Option<u64>| {
            LatencyHistogram::from(count.map_or(Vec::new(), |count| vec![(1000, 1000), (100_000, count)]))
        };
        find_normal_second(&slow_counts.iter().map(build_second).collect::<Vec<_>>(), 1.0)
    }

    #[test]
    fn latency_is_normal_once_it_stays_normal() {
        assert_eq!(find_second(&[Some(0), Some(0)]), Some(0));
        assert_eq!(find_second(&[Some(20), Some(0), Some(0), Some(0)]), Some(1));
        assert_eq!(find_second(&[Some(0), Some(500), Some(0)]), Some(2));
        assert_eq!(find_second(&[Some(0), None, Some(0)]), Some(2));
        assert_eq!(find_second(&[Some(0), Some(500)]), None);
    }
}
