//! `rollout report`: a summary, JSON, CSV or an HTML page.

use std::time::{Duration, Instant};

use anyhow::Result;
use serde::Serialize;
use voldrain_api::{Client, NodeTimeline, ReportQuery, RolloutNodePhase, RolloutReport, VolumeReport};

use crate::context::Context;
use crate::describe::format_distribution;
use crate::output::{OutputFormat, format_fields, format_list, format_section, format_time, write_stdout};
use crate::tables::define_table;
use crate::top::format_latency;

const SUMMARY_VOLUME_COUNT: usize = 10;
const SUMMARY_NODE_COUNT: usize = 10;
const SUMMARY_EVENT_COUNT: usize = 40;
/// Bounds the wait for the last measurements of a rollout that has just ended.
const FINAL_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum ReportFormat {
    /// The totals, the operators' actions, and the slowest nodes and volumes
    Summary,
    /// Everything, as with -o json
    Json,
    /// One row for each volume
    Csv,
    /// Everything, as one page with plots that needs no server
    Html,
}

#[derive(clap::Args)]
#[command(after_help = "Examples:\n  voldrain rollout report --label kernel-6.12\n  \
    voldrain rollout report --label kernel-6.12 --format html > kernel-6.12.html")]
pub struct ReportArgs {
    /// The rollout's label
    #[arg(long)]
    label: String,
    /// What to write to stdout [default: summary]
    #[arg(long, value_enum)]
    format: Option<ReportFormat>,
    /// List only the volumes with this text in their name
    #[arg(long, value_name = "TEXT")]
    search: Option<String>,
}

impl ReportArgs {
    pub async fn run(self, context: &Context, client: &Client) -> Result<()> {
        let default_format =
            if context.output == OutputFormat::Json { ReportFormat::Json } else { ReportFormat::Summary };
        let format = self.format.unwrap_or(default_format);
        let limit = (format == ReportFormat::Summary).then_some(SUMMARY_VOLUME_COUNT);
        let report = fetch_report(
            client,
            &self.label,
            &ReportQuery { search: self.search, limit, ..Default::default() },
        )
        .await?;
        match format {
            ReportFormat::Summary => OutputFormat::Table.print(&report, || format_summary(&report)),
            ReportFormat::Json => OutputFormat::Json.print(&report, String::new),
            ReportFormat::Csv => write_stdout(&format_csv(&report.volumes)?).map(drop),
            ReportFormat::Html => write_stdout(&voldrain_controller::render_report_page(&report)).map(drop),
        }
    }
}

async fn fetch_report(client: &Client, label: &str, query: &ReportQuery) -> Result<RolloutReport> {
    let deadline = Instant::now() + FINAL_TIMEOUT;
    loop {
        let report = client.get_rollout_report(label, query).await?;
        let has_ended = report.rollout.state.is_finished();
        if report.is_final || !has_ended || Instant::now() >= deadline {
            return Ok(report);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn format_time_span(duration_ms: u64) -> String {
    match duration_ms {
        ..60_000 => format!("{:.1}s", duration_ms as f64 / 1e3),
        _ => humantime::format_duration(Duration::from_secs(duration_ms / 1000)).to_string(),
    }
}

/// Returns the total duration of `node`'s completed phases that `is_counted` accepts.
fn sum_phase_times_ms(node: &NodeTimeline, is_counted: impl Fn(RolloutNodePhase) -> bool) -> u64 {
    let intervals = node.phases.windows(2).filter(|pair| pair[0].phase.parse().is_ok_and(&is_counted));
    intervals.map(|pair| pair[1].time_ms.saturating_sub(pair[0].time_ms)).sum()
}

fn is_out_of_service(phase: RolloutNodePhase) -> bool {
    !matches!(phase, RolloutNodePhase::Pending | RolloutNodePhase::Done | RolloutNodePhase::Skipped)
}

define_table!(NodeTimeline, |node| {
    "NODE" => node.name,
    "WAVE" => node.wave,
    "PHASE" => format_list(node.phases.last().map(|change| &change.phase)),
    "DRAINING" => format_time_span(sum_phase_times_ms(node, |phase| phase == RolloutNodePhase::Draining)),
    "CATCHING-UP" => format_time_span(sum_phase_times_ms(node, |phase| phase == RolloutNodePhase::CatchingUp)),
    "TOTAL" => format_time_span(sum_phase_times_ms(node, is_out_of_service)),
});

define_table!(VolumeReport, |volume| {
    "VOLUME" => volume.name,
    "LONGEST-WAIT" => format_latency(volume.longest_wait_us),
    "AT" => format_list(volume.longest_wait_at_ms.map(format_time)),
    "FOR" => format_list(&volume.longest_wait_detail),
    "MOVES" => volume.switchover_count + volume.failover_count,
    "REDUCED" => format_time_span(volume.reduced_redundancy_ms),
});

fn format_summary(report: &RolloutReport) -> String {
    let RolloutReport { rollout, totals, .. } = report;
    let list_nodes = |phase| crate::tables::get_rollout_nodes(rollout, phase);
    let periods = report.periods.iter().map(|period| {
        let end = period.ended_at_ms.map_or("now".to_owned(), format_time);
        ("At work", format!("{} to {end}", format_time(period.started_at_ms)))
    });
    let state =
        format!("{}{}", rollout.state, if report.is_final { "" } else { " (the report is not final)" });
    let fields = [("Rollout", rollout.label.clone()), ("State", state)].into_iter().chain(periods).chain([
        ("Command", format_list(&rollout.settings.command)),
        ("Check", format_list(&rollout.settings.check_command)),
        ("Time at work", format_time_span(totals.working_time_ms)),
        ("Nodes done", format!("{} of {}", list_nodes(RolloutNodePhase::Done).count(), rollout.nodes.len())),
        ("Left behind", format_list(list_nodes(RolloutNodePhase::Skipped))),
        ("Volumes moved", format!("{} of {}", totals.moved_volume_count, totals.volume_count)),
        ("Moves", format!("{} switchovers, {} failovers", totals.switchover_count, totals.failover_count)),
        ("Pauses of moves", format_distribution(&report.move_pauses)),
        ("Volumes with a wait", format_distribution(&report.longest_waits)),
        (
            "Reduced redundancy",
            format!(
                "{} volumes, for at most {}; {} were down to one replica, {} were still reduced when last measured",
                totals.reduced_volume_count,
                format_time_span(totals.longest_reduced_redundancy_ms),
                totals.single_replica_volume_count,
                totals.still_reduced_volume_count
            ),
        ),
    ]);
    let mut nodes = report.nodes.clone();
    nodes.sort_by_key(|node| std::cmp::Reverse(sum_phase_times_ms(node, is_out_of_service)));
    nodes.truncate(SUMMARY_NODE_COUNT);
    // The timelines have the start of each node's command.
    let mut events = report.events.clone();
    events.retain(|event| !(event.kind == "rollout" && event.message.contains("starts the command")));
    let mut event_title = "Events".to_owned();
    if events.len() > SUMMARY_EVENT_COUNT {
        events.sort_by_key(|event| !event.is_by_operator());
        event_title = format!("Events ({SUMMARY_EVENT_COUNT} of {}; --format html has all)", events.len());
        events.truncate(SUMMARY_EVENT_COUNT);
        events.sort_by_key(|event| event.sequence);
    }
    format_fields(fields)
        + &format_section("Longest waits", &report.volumes)
        + &format_section("Slowest nodes", &nodes)
        + &format_section(&event_title, &events)
}

const CSV_HEADER: [&str; 13] = [
    "volume",
    "longest_wait_us",
    "longest_wait_at",
    "longest_wait_cause",
    "longest_wait_detail",
    "is_rate_limited",
    "switchover_count",
    "failover_count",
    "longest_pause_us",
    "targets",
    "reduced_redundancy_ms",
    "min_in_sync_count",
    "is_still_reduced",
];

/// A spreadsheet would evaluate a cell that starts like a formula.
fn quote_formula(text: &str) -> String {
    if text.starts_with(['=', '+', '-', '@', '\t', '\r']) { format!("'{text}") } else { text.to_owned() }
}

fn build_csv_row(volume: &VolumeReport) -> impl Serialize {
    let first_target = volume.moves.first().map(|first| first.from.as_str());
    let targets =
        Vec::from_iter(first_target.into_iter().chain(volume.moves.iter().map(|later| later.to.as_str())));
    (
        quote_formula(&volume.name),
        volume.longest_wait_us,
        volume.longest_wait_at_ms.map(format_time),
        volume.longest_wait_cause.clone(),
        volume.longest_wait_detail.as_deref().map(quote_formula),
        volume.is_rate_limited,
        volume.switchover_count,
        volume.failover_count,
        volume.moves.iter().filter_map(|measured| measured.pause_us).max(),
        quote_formula(&targets.join(" ")),
        volume.reduced_redundancy_ms,
        volume.min_in_sync_count,
        volume.is_still_reduced,
    )
}

fn format_csv(volumes: &[VolumeReport]) -> Result<String> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(CSV_HEADER)?;
    volumes.iter().try_for_each(|volume| writer.serialize(build_csv_row(volume)))?;
    Ok(String::from_utf8(writer.into_inner()?)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_stays_text_in_a_spreadsheet() {
        let volume = serde_json::from_value(serde_json::json!({
            "name": "-db", "switchover_count": 0, "failover_count": 0, "moves": [], "longest_wait_detail": "=a,\"b\"",
            "is_rate_limited": false, "reduced_redundancy_ms": 7, "min_in_sync_count": 2, "is_still_reduced": false,
        }));
        let text = format_csv(&[volume.unwrap()]).unwrap();
        assert_eq!(text.lines().nth(1), Some(r#"'-db,,,,"'=a,""b""",false,0,0,,,7,2,false"#));
    }
}
