//! A report in the API's types. It takes time in proportion to the number of volumes, and holds no lock.

use std::cmp::Reverse;
use std::time::Duration;

use voldrain_api::{
    Event, NodeTimeline, ReportQuery, ReportSample, ReportTotals, Rollout, RolloutReport, VolumeMove,
    VolumeReport, contains_search_text,
};
use voldrain_types::NodeId;

use super::open_report::OpenReport;
use super::rows::{Header, VolumeRow};
use super::storage::{StoredReport, Tables};
use super::table::Table;
use crate::leader::DurationRecorder;

pub enum ReportSource {
    Open(Snapshot),
    Stored(StoredReport),
}

pub struct Snapshot {
    header: Header,
    volumes: Table<VolumeRow>,
    nodes: Table<NodeTimeline>,
    events: Table<Event>,
    samples: Table<ReportSample>,
}

impl ReportSource {
    pub fn from_open_report(report: &OpenReport) -> Self {
        Self::Open(Snapshot::new(report.header.clone(), &report.tables))
    }

    pub fn build_report(
        self,
        now_ms: u64,
        rollout: Rollout,
        query: &ReportQuery,
    ) -> anyhow::Result<RolloutReport> {
        let snapshot = match self {
            Self::Open(snapshot) => snapshot,
            Self::Stored(stored) => Snapshot::new(stored.decode_header()?, &stored.decode_tables()?),
        };
        Ok(snapshot.build_report(now_ms, rollout, query))
    }
}

fn list_rows_by_key<Row: Clone>(table: &Table<Row>) -> Vec<Row> {
    let mut rows = Vec::from_iter(table.iter_rows());
    rows.sort_unstable_by_key(|(key, _)| *key);
    rows.into_iter().map(|(_, row)| row.clone()).collect()
}

fn get_reduced_ms(now_ms: u64, row: &VolumeRow) -> u64 {
    row.reduced_ms + row.reduced_since_ms.map_or(0, |since_ms| now_ms.saturating_sub(since_ms))
}

impl Snapshot {
    fn new(header: Header, tables: &Tables) -> Self {
        Self {
            header,
            volumes: tables.volumes.rows.clone(),
            nodes: tables.nodes.rows.clone(),
            events: tables.events.rows.clone(),
            samples: tables.samples.rows.clone(),
        }
    }

    fn build_report(self, now_ms: u64, rollout: Rollout, query: &ReportQuery) -> RolloutReport {
        let periods = self.header.periods.clone();
        let durations = periods
            .iter()
            .map(|period| period.ended_at_ms.unwrap_or(now_ms).saturating_sub(period.started_at_ms));
        let mut totals = ReportTotals {
            working_time_ms: durations.sum(),
            omitted_event_count: self.header.omitted_event_count,
            ..Default::default()
        };
        let [mut waits, mut pauses] = <[DurationRecorder; 2]>::default();
        for (_, row) in self.volumes.iter_rows() {
            totals.volume_count += 1;
            totals.moved_volume_count += u64::from(!row.moves.is_empty());
            totals.switchover_count += u64::from(row.switchover_count);
            totals.failover_count += u64::from(row.failover_count);
            totals.reduced_volume_count += u64::from(row.has_been_reduced);
            totals.single_replica_volume_count +=
                u64::from(row.has_been_reduced && row.min_in_sync_count <= 1);
            totals.still_reduced_volume_count += u64::from(row.is_reduced);
            totals.longest_reduced_redundancy_ms =
                totals.longest_reduced_redundancy_ms.max(get_reduced_ms(now_ms, row));
            row.longest_wait.iter().for_each(|wait| waits.record(Duration::from_micros(wait.duration_us)));
            let pauses_us = row.moves.iter().filter_map(|measured| measured.pause_us);
            pauses_us.for_each(|pause_us| pauses.record(Duration::from_micros(pause_us)));
        }
        let mut nodes = list_rows_by_key(&self.nodes);
        nodes.retain(|node| !node.phases.is_empty());
        nodes.sort_by_key(|node| node.wave);
        RolloutReport {
            rollout,
            is_final: self.header.is_final,
            periods,
            totals,
            longest_waits: waits.build_distribution(),
            move_pauses: pauses.build_distribution(),
            events: list_rows_by_key(&self.events),
            nodes,
            samples: list_rows_by_key(&self.samples),
            volumes: self.list_volumes(now_ms, query),
        }
    }

    fn list_volumes(&self, now_ms: u64, query: &ReportQuery) -> Vec<VolumeReport> {
        let mut rows = Vec::from_iter(self.volumes.iter_rows().map(|(_, row)| row).filter(|row| {
            query.volume.as_ref().is_none_or(|name| *name == row.name)
                && query.search.as_ref().is_none_or(|text| contains_search_text(&row.name, text))
        }));
        rows.sort_unstable_by_key(|row| {
            (Reverse(row.longest_wait.as_ref().map(|wait| wait.duration_us)), &row.name)
        });
        rows.truncate(query.limit.unwrap_or(usize::MAX));
        let get_name =
            |id: NodeId| self.nodes.get_row(id.0.into()).map_or("(removed node)", |row| &row.name).to_owned();
        let describe_wait = |row: &VolumeRow| {
            let wait = row.longest_wait.as_ref().filter(|wait| wait.cause.is_some())?;
            wait.detail.clone().or_else(|| {
                let measured = row.moves.iter().rfind(|measured| measured.time_ms == wait.time_ms)?;
                Some(format!("the move from {} to {}", get_name(measured.from), get_name(measured.to)))
            })
        };
        let describe_volume = |row: &VolumeRow| VolumeReport {
            name: row.name.clone(),
            switchover_count: row.switchover_count,
            failover_count: row.failover_count,
            moves: Vec::from_iter(row.moves.iter().map(|measured| VolumeMove {
                time_ms: measured.time_ms,
                from: get_name(measured.from),
                to: get_name(measured.to),
                is_failover: measured.outage_us.is_some(),
                pause_us: measured.pause_us,
            })),
            longest_wait_us: row.longest_wait.as_ref().map(|wait| wait.duration_us),
            longest_wait_at_ms: row.longest_wait.as_ref().map(|wait| wait.time_ms),
            longest_wait_cause: row.longest_wait.as_ref().and_then(|wait| wait.cause.clone()),
            longest_wait_detail: describe_wait(row),
            is_rate_limited: row.is_rate_limited,
            reduced_redundancy_ms: get_reduced_ms(now_ms, row),
            min_in_sync_count: row.min_in_sync_count,
            is_still_reduced: row.is_reduced,
        };
        rows.into_iter().map(describe_volume).collect()
    }
}
