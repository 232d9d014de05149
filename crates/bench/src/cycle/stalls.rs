//! The stall scenarios: one node's process or disk stops briefly and repeatedly, alone or while a wave is away.

use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use tokio::time::sleep;

use super::layout::Group;
use super::phase::Phase;
use super::run::Run;
use crate::format_table;
use crate::load::{LatencyHistogram, PhasePlan, PhaseResult};
use crate::testbed::{DiskGate, Outage, log_progress};

const STALL_PHASE: &str = "stall";
/// A request that takes longer counts as delayed.
const DELAY_THRESHOLD: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum StallKind {
    /// SIGSTOP and SIGCONT
    #[default]
    Process,
    /// A cgroup holds every request to the disk. Implies --isolate
    Disk,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Scenarios stalls and stalls-mid-wave")]
pub struct StallOptions {
    /// What stalls on the victim
    #[arg(long, value_enum, default_value_t)]
    pub stall: StallKind,

    /// The length of each stall
    #[arg(long, value_name = "DURATION", default_value = "300ms", value_parser = humantime::parse_duration)]
    stall_time: Duration,

    /// The time after each stall, and before it. The control is as long as a stall, and precedes it
    #[arg(long, value_name = "DURATION", default_value = "1200ms", value_parser = humantime::parse_duration)]
    stall_gap: Duration,

    #[arg(long, value_name = "COUNT", default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    stall_count: u32,
}

/// The requests that were due in the stalls, or in their controls.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Delays {
    pub request_count: u64,
    /// The share that took over 10 ms.
    pub delayed_percent: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct StallRow {
    pub group: Group,
    /// `all`, `reads` or `writes`.
    pub requests: &'static str,
    #[serde(flatten)]
    pub delays: Delays,
    pub control: Delays,
}

impl From<LatencyHistogram> for Delays {
    fn from(latencies: LatencyHistogram) -> Self {
        let request_count = latencies.get_count();
        Self {
            request_count,
            delayed_percent: 100.0 * latencies.count_above(DELAY_THRESHOLD) as f64
                / request_count.max(1) as f64,
            p99_ms: latencies.get_quantile_ms(0.99),
            max_ms: latencies.get_quantile_ms(1.0),
        }
    }
}

/// Returns a row for each group and kind of request that occurred in a stall.
pub fn summarize_stalls(phases: &[Phase], results: &[PhaseResult]) -> Vec<StallRow> {
    let kinds = [("all", 0..2), ("reads", 1..2), ("writes", 0..1)];
    let rows = Group::ALL.into_iter().flat_map(|group| {
        kinds.clone().map(|(requests, kind_range)| {
            let summarize = |is_control| {
                let selected = (phases.iter().zip(results))
                    .filter(|(phase, _)| phase.name == Some(STALL_PHASE) && phase.is_control == is_control);
                let histograms = selected
                    .flat_map(|(_, result)| &result.due_latencies[group as usize][kind_range.clone()]);
                Delays::from(LatencyHistogram::from_iter(histograms))
            };
            StallRow { group, requests, delays: summarize(false), control: summarize(true) }
        })
    });
    rows.filter(|row| row.delays.request_count > 0).collect()
}

pub const STALL_TITLE: &str = "Requests that were due in a stall, with latencies in milliseconds";
pub const STALL_HEADER: [&str; 9] =
    ["GROUP", "REQUESTS", "COUNT", "OVER 10 MS", "P99", "MAX", "CONTROL OVER 10 MS", "P99", "MAX"];

/// Returns the rows under `STALL_HEADER`.
pub fn list_stall_rows(rows: &[StallRow]) -> Vec<Vec<String>> {
    let list_values = |Delays { delayed_percent, p99_ms, max_ms, .. }| {
        [format!("{delayed_percent:.1}%"), format!("{p99_ms:.1}"), format!("{max_ms:.1}")]
    };
    let format_row = |row: &StallRow| {
        let names =
            [row.group.get_name().to_owned(), row.requests.to_owned(), row.delays.request_count.to_string()];
        [names, list_values(row.delays), list_values(row.control)].concat()
    };
    rows.iter().map(format_row).collect()
}

/// Returns the table, followed by an empty line, or nothing if there is no row.
pub fn format_stall_table(rows: &[StallRow]) -> String {
    if rows.is_empty() {
        return String::new();
    }
    format!("{STALL_TITLE}\n{}\n\n", format_table(&STALL_HEADER, 2, list_stall_rows(rows)))
}

impl Run<'_> {
    pub async fn run_stalls_alone(&mut self) -> Result<()> {
        let volumes = self.list_volumes().await?;
        let victims = self.choose_victims(&volumes, &[], &[], 1).await?;
        self.run_warm_up(&volumes, &victims).await?;
        self.run_stalls(&victims, &[]).await
    }

    /// Leaves the volumes grouped as they were.
    pub async fn run_stalls(&mut self, victims: &[String], wave: &[String]) -> Result<()> {
        let (testbed, restart) = (self.testbed, &self.args.restart);
        let StallOptions { stall, stall_time, stall_gap, stall_count } = self.args.stalls;
        let mut gates = Vec::new();
        for victim in victims.iter().filter(|_| stall == StallKind::Disk) {
            gates.push(DiskGate::create(
                testbed.local.as_ref().context("--stall disk needs a local cluster")?,
                victim,
            )?);
        }
        let plan = PhasePlan { records_due_requests: true, ..PhasePlan::default() };
        let former_impact = self.impact.clone();
        log_progress(format_args!("{stall_count} stalls of {stall_time:?} on {}", victims.join(", ")));
        for _ in 0..stall_count {
            // A stall may have moved targets.
            let mut impact = self.build_impact(&self.list_volumes().await?, victims);
            impact.regroup_for_victims(wave, victims);
            self.set_impact(impact.into()).await?;
            sleep(stall_gap).await;
            self.push_phase(Some(STALL_PHASE), true, plan.clone()).await?;
            sleep(stall_time).await;
            self.end_phase().await?;
            // A request of the control that is still in flight would be delayed by the stall.
            sleep(DELAY_THRESHOLD * 5).await;

            gates.iter().try_for_each(|gate| gate.set_closed(true))?;
            let frozen_nodes = if stall == StallKind::Process { victims } else { &[] };
            let outage = testbed.begin_outage(frozen_nodes, Outage::Freeze, restart).await?;
            self.push_phase(Some(STALL_PHASE), false, plan.clone()).await?;
            sleep(stall_time).await;
            self.begin_phase("recovery").await?;
            gates.iter().try_for_each(|gate| gate.set_closed(false))?;
            testbed.end_outage(outage, restart).await?;
            self.sample_during(stall_gap).await;
        }
        self.set_impact(former_impact).await
    }
}
