//! What the probes outside voldrain measured over all machines.

use std::ops::Range;
use std::time::Duration;

use bytesize::ByteSize;
use serde::Serialize;

use crate::load::{LatencyHistogram, Quantiles};
use crate::monitor::{StallKind, Usage};
use crate::testbed::FleetRecord;

/// The text omits a program that uses fewer cores.
const MIN_PROGRAM_CORES: f32 = 0.02;
const STALL_KINDS: [StallKind; 4] =
    [StallKind::Processor, StallKind::RunQueue, StallKind::Network, StallKind::Disk];

#[derive(Clone, Debug, Serialize)]
pub struct LongestStall {
    pub kind: StallKind,
    /// Over the longest stall of each machine.
    pub median_ms: f64,
    pub max_ms: f64,
    pub max_machine: String,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct MachineReport {
    pub machine_count: usize,
    /// Of datagrams between the machines, or over loopback on one. It includes the warm-up and the control.
    pub round_trip: Quantiles,
    /// In the scenario's measured phases, like the fields below.
    pub longest_stalls: Vec<LongestStall>,
    /// The mean over the machines.
    pub usage: Option<Usage>,
    pub max_steal_percent: f32,
    pub max_steal_machine: Option<String>,
}

impl MachineReport {
    pub fn new(fleet: &FleetRecord, unix_periods: &[Range<Duration>]) -> Self {
        let round_trips =
            LatencyHistogram::from_iter(fleet.machines.values().map(|record| &record.round_trips));
        let summarize_stalls = |kind: StallKind| {
            let mut longest = Vec::from_iter(fleet.machines.iter().map(|(name, record)| {
                let stalls = record.stalls.iter().filter(|stall| {
                    stall.kind == kind
                        && unix_periods.iter().any(|period| !stall.get_overlap(period).is_zero())
                });
                (stalls.map(|stall| stall.duration).max().unwrap_or_default(), name)
            }));
            longest.sort();
            let (max, max_machine) = longest.last().filter(|(duration, _)| !duration.is_zero())?;
            let [median_ms, max_ms] =
                [longest[longest.len() / 2].0, *max].map(|time| time.as_secs_f64() * 1000.0);
            Some(LongestStall { kind, median_ms, max_ms, max_machine: max_machine.to_string() })
        };
        let usages = Vec::from_iter(
            fleet
                .machines
                .iter()
                .filter_map(|(name, record)| Some((name, record.compute_mean_usage(unix_periods)?))),
        );
        let steals = usages.iter().map(|(name, usage)| (usage.convert_to_percent(usage.steal_cores), *name));
        let max_steal = steals.max_by(|a, b| a.0.total_cmp(&b.0));
        Self {
            machine_count: fleet.machines.len(),
            round_trip: (&round_trips).into(),
            longest_stalls: STALL_KINDS.into_iter().filter_map(summarize_stalls).collect(),
            usage: Usage::compute_mean(usages.iter().map(|(_, usage)| (usage, 1.0))),
            max_steal_percent: max_steal.map_or(0.0, |(percent, _)| percent),
            max_steal_machine: max_steal.map(|(_, name)| name.clone()),
        }
    }

    pub fn list_facts(&self) -> Vec<(&'static str, String)> {
        let (count, round_trip) = (self.machine_count, &self.round_trip);
        let request_limit_ms = 2.0 * round_trip.p50_ms;
        let stalls =
            self.longest_stalls.iter().map(|LongestStall { kind, median_ms, max_ms, max_machine }| {
                let median = if count > 1 {
                    format!(" on {max_machine} (median machine: {median_ms:.0} ms)")
                } else {
                    String::new()
                };
                format!("{} {max_ms:.0} ms{median}", kind.get_name())
            });
        let stalls = Some(Vec::from_iter(stalls).join(", ")).filter(|text| !text.is_empty());
        let mut facts = vec![
            (
                "Round trip",
                format!("{round_trip} on {count} machines; a request's limit is {request_limit_ms:.2} ms"),
            ),
            ("Longest stalls", stalls.unwrap_or_else(|| "none".to_owned())),
        ];
        let Some(usage) = &self.usage else { return facts };
        let mut programs =
            Vec::from_iter(usage.program_cores.iter().filter(|(_, cores)| **cores >= MIN_PROGRAM_CORES));
        programs.sort_by(|a, b| b.1.total_cmp(a.1));
        let programs =
            Vec::from_iter(programs.into_iter().take(6).map(|(name, cores)| format!("{name} {cores:.2}")));
        let Usage { computing_cores, kernel_cores, disk_wait_cores, idle_cores, steal_cores, .. } = usage;
        let cores = format!(
            "computing {computing_cores:.2}, sending {kernel_cores:.2}, disk {disk_wait_cores:.2}, waiting \
             {idle_cores:.2}, steal {steal_cores:.2} (up to {:.0}%, on {}); {:.0} packets/s and {}/s sent",
            self.max_steal_percent,
            self.max_steal_machine.as_deref().unwrap_or_default(),
            usage.sent_packets,
            ByteSize(usage.sent_bytes as u64)
        );
        facts.extend([("Cores a machine", cores), ("By program", programs.join(", "))]);
        facts
    }
}
