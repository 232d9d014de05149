//! The report as words and table rows, for the terminal and the HTML page.

use bytesize::ByteSize;

use super::long_pauses::Culprit;
use super::report::{Cell, ControllerQuantiles, Measurement, Report, Setup, WaveReport};
use super::stalls::format_stall_table;
use super::time_table::format_time_table;
use crate::check_history::format_summary;
use crate::format_table;
use crate::load::Quantiles;

/// How many of the slowest volumes the text names.
const SLOW_VOLUME_COUNT: usize = 3;
const LONG_PAUSE_COUNT: usize = 5;

pub const LATENCY_HEADER: [&str; 6] = ["PHASE", "GROUP", "REQUESTS", "P99.9", "CONTROL", "RATIO"];
pub const PAUSE_HEADER: [&str; 10] =
    ["PHASE", "GROUP", "VOLUMES", "P50", "P99", "MAX", "PROBES P50", "CONTROL P50", "P99", "MAX"];

fn format_controller_quantiles(quantiles: &ControllerQuantiles) -> String {
    format!("p50 {:.2} ms, p99 {:.2} ms, max {:.1} ms", quantiles.p50_ms, quantiles.p99_ms, quantiles.max_ms)
}

fn describe_wave(wave: &WaveReport) -> String {
    let mut steps = vec![format!(
        "{} nodes, {} targets, {} volumes with two replicas inside and {} with three",
        wave.nodes.len(),
        wave.target_count,
        wave.overlapping_volume_count,
        wave.trapped_volume_count
    )];
    if let Some(drain) = &wave.drain {
        steps.push(format!(
            "drained in {:.2} s ({} store transactions, {} new host connections, {} copied)",
            drain.duration_s,
            drain.counts.store_transaction_count,
            drain.new_connection_count,
            ByteSize(drain.counts.catch_up_bytes)
        ));
        steps.extend(
            drain.leader_recovery_s.map(|time_s| format!("a leader answered {time_s:.2} s after the kill")),
        );
    }
    steps.extend(wave.retire_s.map(|time_s| format!("retired in {time_s:.2} s")));
    steps.extend(wave.victim.as_ref().map(|victim| {
        format!("{victim} killed, with the last replica of {} volumes", wave.dependent_volume_count)
    }));
    steps.push(format!(
        "in sync {:.2} s after the return ({} copied for {} missed)",
        wave.catch_up_s,
        ByteSize(wave.counts.catch_up_bytes),
        ByteSize(wave.missed_bytes)
    ));
    steps.join("; ")
}

impl Report {
    fn find_control_cell(&self, cell: &Cell) -> Option<&Cell> {
        let control = self.measurements.control.as_ref()?;
        control.cells.iter().find(|other| (other.phase, other.group) == (cell.phase, cell.group))
    }

    /// Returns the rows under `LATENCY_HEADER`, in milliseconds.
    pub(super) fn list_latency_rows(&self) -> Vec<Vec<String>> {
        let rows = self.measurements.run.cells.iter().map(|cell| {
            let Quantiles { count, p999_ms, .. } = cell.latency;
            let control_ms = self.find_control_cell(cell).map(|control| control.latency.p999_ms);
            let values = [Some(p999_ms), control_ms, control_ms.map(|control_ms| p999_ms / control_ms)];
            let values = values.map(|value| value.map_or("-".to_owned(), |value| format!("{value:.2}")));
            [cell.phase.to_owned(), cell.group.get_name().to_owned(), count.to_string()]
                .into_iter()
                .chain(values)
                .collect()
        });
        rows.collect()
    }

    /// Returns the rows under `PAUSE_HEADER`, in milliseconds.
    pub(super) fn list_pause_rows(&self) -> Vec<Vec<String>> {
        let list_values =
            |pause: Quantiles| [pause.p50_ms, pause.p99_ms, pause.max_ms].map(|value| format!("{value:.1}"));
        let rows = self.measurements.run.cells.iter().map(|cell| {
            let control = self.find_control_cell(cell);
            let mut row =
                vec![cell.phase.to_owned(), cell.group.get_name().to_owned(), cell.pause.count.to_string()];
            row.extend(list_values(cell.pause));
            row.push(format!("{:.1}", cell.probe_pause.p50_ms));
            row.extend(control.map_or(["-"; 3].map(String::from), |control| list_values(control.pause)));
            row
        });
        rows.collect()
    }

    /// Formats a figure of the run, followed by the same figure of the control.
    fn format_beside_control(&self, format_figure: impl Fn(&Measurement) -> String) -> String {
        let control = self
            .measurements
            .control
            .as_ref()
            .map(|control| format!(" (control: {})", format_figure(control)));
        format_figure(&self.measurements.run) + &control.unwrap_or_default()
    }

    pub(crate) fn format_worst_pause(&self) -> String {
        self.format_beside_control(|measurement| format!("{:.1} ms", measurement.worst_pause_ms))
    }

    pub(crate) fn format_pause_table(&self) -> String {
        format_table(&PAUSE_HEADER, 2, self.list_pause_rows())
    }

    pub(super) fn list_facts(&self) -> Vec<(String, String)> {
        let Self { settings, setup, counts, .. } = self;
        let format_rate = |measurement: &Measurement| {
            let rate =
                format!("{:.0} IOPS, {}/s", measurement.iops, ByteSize(measurement.bytes_per_second as u64));
            match measurement.dropped_request_count {
                0 => rate,
                count => format!("{rate}, {count} requests dropped from backlogs"),
            }
        };
        let cluster = format!(
            "{} nodes, {} volumes of {} with {} of data, {} hosts on {} workers, {:?} layout, seed {}",
            settings.node_count,
            settings.volume_count,
            ByteSize(settings.volume_size_bytes),
            ByteSize(settings.working_set_bytes),
            settings.host_count,
            settings.worker_count,
            settings.layout,
            settings.seed
        );
        let Setup {
            create_s,
            list_s,
            connect_s,
            prefill_s,
            read_back_s,
            replaced_replica_count,
            missing_association_count,
        } = setup;
        let mut setup = format!(
            "create {create_s:.1} s, list {list_s:.2} s, connect {connect_s:.1} s, prefill {prefill_s:.1} s, \
             read-back {read_back_s:.1} s"
        );
        if replaced_replica_count + missing_association_count > 0 {
            setup += &format!(
                "; {replaced_replica_count} replicas placed on other nodes, {missing_association_count} host paths missing"
            );
        }
        let changes = format!(
            "{} switchovers, {} failovers, {} deltas, {} rebuilds, {} copied, {} writes on one copy",
            counts.switchover_count,
            counts.failover_count,
            counts.delta_count,
            counts.rebuild_count,
            ByteSize(counts.catch_up_bytes),
            counts.single_copy_write_count
        );
        let mut facts = vec![
            ("Worst pause", self.format_worst_pause()),
            ("Checked", format!("{}, {} I/O errors", format_summary(&self.history), self.io_error_count)),
            ("Cluster", cluster),
            ("Machine", self.machine.to_string()),
            ("Setup", setup),
            ("Load", self.format_beside_control(format_rate)),
            ("Read latency", self.format_beside_control(|run| run.read_latency.to_string())),
            ("Write latency", self.format_beside_control(|run| run.write_latency.to_string())),
            (
                "Bystander p99",
                self.format_beside_control(|run| format!("{:.2} ms", run.bystander_latency.p99_ms)),
            ),
            ("Generator delay", self.format_beside_control(|run| run.scheduling_delay.to_string())),
            ("Switchover hold", format_controller_quantiles(&self.switchover_hold)),
            ("Store latency", format_controller_quantiles(&self.store_latency)),
            ("Changes", changes),
            ("Busiest machine", self.format_beside_control(|run| run.machine_usage.format_utilization())),
            ("Disks a request", self.format_beside_control(|run| run.machine_usage.format_device_work())),
        ];
        facts.extend(self.machines.list_facts());
        let Measurement { longest_pauses, longest_product_pause, .. } = &self.measurements.run;
        facts.extend(
            longest_pauses.iter().take(LONG_PAUSE_COUNT).map(|pause| ("Long pause", pause.to_string())),
        );
        let is_listed =
            longest_pauses.iter().take(LONG_PAUSE_COUNT).any(|pause| pause.culprit != Culprit::Machine);
        facts.extend(
            longest_product_pause
                .iter()
                .filter(|_| !is_listed)
                .map(|pause| ("Product's worst", pause.to_string())),
        );
        let slowest_volumes = self.measurements.run.slowest_volumes.iter().take(SLOW_VOLUME_COUNT);
        facts.extend(slowest_volumes.map(|volume| ("Slow volume", volume.to_string())));
        facts.extend(self.faults.iter().map(|fault| ("Fault", fault.to_string())));
        facts.extend(self.rollout.iter().map(|rollout| ("Rollout", rollout.to_string())));
        facts.extend(self.second_crash.iter().map(|crash| ("Second crash", crash.to_string())));
        facts.extend(self.copy.iter().map(|copy| ("Copy", copy.to_string())));
        facts.extend(self.placement.iter().map(|placement| ("Placement", placement.to_string())));
        facts.extend(self.daemon_usage.map(|usage| ("Daemons", usage.to_string())));
        if self.churned_volume_count > 0 {
            facts.push((
                "Churn",
                format!("{} volumes created, verified and deleted", self.churned_volume_count),
            ));
        }
        let waves =
            self.waves.iter().zip(1..).map(|(wave, number)| (format!("Wave {number}"), describe_wave(wave)));
        facts.into_iter().map(|(name, value)| (name.to_owned(), value)).chain(waves).collect()
    }

    pub fn format_text(&self) -> String {
        let facts: String =
            self.list_facts().iter().map(|(name, value)| format!("{name:<17}{value}\n")).collect();
        format!(
            "Pause of each volume, in milliseconds\n{}\n\nLatency of the requests, in milliseconds\n{}\n\n{}{facts}",
            self.format_pause_table(),
            format_table(&LATENCY_HEADER, 2, self.list_latency_rows()),
            format_time_table(&self.steps) + &format_stall_table(&self.stalls)
        )
    }
}
