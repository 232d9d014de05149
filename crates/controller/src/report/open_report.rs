//! The report of one rollout while it is recorded: how each observation changes its rows.

use std::time::Duration;

use voldrain_api::{Event, PhaseChange, ROLLOUT_ACTOR, ReportPeriod, ReportSample, RolloutNodePhase};
use voldrain_reconciler::{Pause, RolloutRecord};
use voldrain_types::{NodeId, VolumeId, VolumeRecord};

use super::catalog::Catalog;
use super::rows::{Header, MoveRow, VolumeRow, Wait};
use super::storage::Tables;
use super::table::Durability::{self, Immediate, Periodic};

const SAMPLE_INTERVAL_MS: u64 = 5000;
/// About 70 hours of work.
const MAX_SAMPLE_COUNT: usize = 50_000;
const MAX_PERIOD_COUNT: usize = 256;
const MAX_MOVE_COUNT: usize = 16;
const MAX_PHASE_COUNT: usize = 64;
/// Automatic events stop at half of it.
const MAX_EVENT_COUNT: usize = 8192;
/// The two measurements of one request, with and without its cause, differ by less.
const WAIT_TOLERANCE_US: u64 = 1000;
/// The timeline shows these for a node that the rollout restarts.
const ROUTINE_EVENT_KINDS: [&str; 7] = [
    "drained",
    "retired",
    "shutdown-requested",
    "shutdown-permitted",
    "node-offline",
    "node-started",
    "node-online",
];

pub struct OpenReport {
    pub header: Header,
    pub tables: Tables,
    /// The rows with `reduced_since_ms`.
    reduced_count: u64,
}

impl OpenReport {
    pub fn new(header: Header, tables: Tables) -> Self {
        let rows = tables.volumes.rows.iter_rows();
        let reduced_count = rows.filter(|(_, row)| row.reduced_since_ms.is_some()).count() as u64;
        Self { header, tables, reduced_count }
    }

    /// Returns the start of the current period.
    pub fn get_working_since_ms(&self) -> Option<u64> {
        self.header
            .periods
            .last()
            .filter(|period| period.ended_at_ms.is_none())
            .map(|period| period.started_at_ms)
    }

    /// Whether a period overlaps the time from `start_ms` to `end_ms`.
    pub fn was_working(&self, start_ms: u64, end_ms: u64) -> bool {
        (self.header.periods.iter().rev()).any(|period| {
            period.started_at_ms <= end_ms && period.ended_at_ms.is_none_or(|time| start_ms <= time)
        })
    }

    pub fn start_period(&mut self, now_ms: u64, catalog: &Catalog) {
        let periods = &mut self.header.periods;
        let started_at_ms = match periods.len() {
            MAX_PERIOD_COUNT => periods.pop().map_or(now_ms, |period| period.started_at_ms),
            _ => now_ms,
        };
        periods.push(ReportPeriod { started_at_ms, ended_at_ms: None });
        self.observe_catalog(now_ms, catalog);
    }

    pub fn end_period(&mut self, now_ms: u64) {
        self.header.periods.last_mut().into_iter().for_each(|period| period.ended_at_ms = Some(now_ms));
        let reduced = self.tables.volumes.rows.iter_rows().filter(|(_, row)| row.reduced_since_ms.is_some());
        for id in Vec::from_iter(reduced.map(|(id, _)| id)) {
            self.end_reduction(now_ms, VolumeId(id));
        }
    }

    /// Adopts the changes that this report has not observed, because it is new or was not recording.
    pub fn observe_catalog(&mut self, now_ms: u64, catalog: &Catalog) {
        catalog.volumes.values().for_each(|record| self.observe_redundancy(now_ms, record));
    }

    pub fn observe_phases(&mut self, now_ms: u64, rollout: &RolloutRecord, catalog: &Catalog) {
        for (entry, phase) in rollout.iter_phases() {
            let key = entry.node.0.into();
            let row = self.tables.nodes.rows.get_row(key);
            let last_phase = row.and_then(|row| row.phases.last()).map(|change| change.phase.as_str());
            let has_changed = last_phase != Some(phase.as_str());
            if has_changed || row.is_some_and(|row| row.wave != entry.wave) {
                self.record_node_name(entry.node, catalog);
                let row = self.tables.nodes.update_row(key, Immediate);
                row.wave = entry.wave;
                row.phases
                    .extend(has_changed.then(|| PhaseChange { phase: phase.to_string(), time_ms: now_ms }));
                if row.phases.len() > MAX_PHASE_COUNT {
                    row.phases.remove(MAX_PHASE_COUNT / 2);
                }
            }
        }
        if rollout.is_finished() {
            self.header.finished_at_ms.get_or_insert(now_ms);
        }
    }

    fn record_node_name(&mut self, node: NodeId, catalog: &Catalog) {
        let key = node.0.into();
        if let Some(name) = catalog.node_names.get(&node)
            && self.tables.nodes.rows.get_row(key).is_none_or(|row| row.name != *name)
        {
            self.tables.nodes.update_row(key, Immediate).name.clone_from(name);
        }
    }

    pub fn observe_event(&mut self, event: &Event) {
        let is_restarting = |name: &String| {
            let idle_phases =
                [RolloutNodePhase::Pending, RolloutNodePhase::Done].map(RolloutNodePhase::as_str);
            let mut rows = self.tables.nodes.rows.iter_rows();
            let last_change = rows.find(|(_, row)| row.name == *name).and_then(|(_, row)| row.phases.last());
            last_change.is_some_and(|change| !idle_phases.contains(&change.phase.as_str()))
        };
        if event.volume.is_some()
            || (event.actor == ROLLOUT_ACTOR && event.kind != "rollout")
            || (ROUTINE_EVENT_KINDS.contains(&event.kind.as_str())
                && event.node.as_ref().is_some_and(is_restarting))
        {
            return;
        }
        let limit = if event.is_by_operator() { MAX_EVENT_COUNT } else { MAX_EVENT_COUNT / 2 };
        if self.tables.events.rows.count_rows() < limit {
            self.tables.events.update_row(event.sequence, Immediate).clone_from(event);
        } else {
            self.header.omitted_event_count += 1;
        }
    }

    pub fn observe_redundancy(&mut self, now_ms: u64, record: &VolumeRecord) {
        let in_sync_count = record.count_in_sync_members() as u8;
        let is_reduced = in_sync_count < record.replica_count;
        let volumes = &mut self.tables.volumes;
        if volumes.rows.get_row(record.id.0).is_none() {
            let row = VolumeRow {
                name: record.name.clone(),
                min_in_sync_count: in_sync_count,
                ..Default::default()
            };
            volumes.load_rows([(record.id.0, row)]);
        }
        let row = volumes.rows.get_row(record.id.0).expect("the row was just added");
        if (row.is_reduced, row.reduced_since_ms.is_some()) == (is_reduced, is_reduced)
            && row.min_in_sync_count <= in_sync_count
        {
            return;
        }
        let row = volumes.update_row(record.id.0, Immediate);
        row.min_in_sync_count = row.min_in_sync_count.min(in_sync_count);
        row.is_reduced = is_reduced;
        if !is_reduced {
            self.end_reduction(now_ms, record.id);
        } else if row.reduced_since_ms.is_none() {
            (row.reduced_since_ms, row.has_been_reduced) = (Some(now_ms), true);
            self.reduced_count += 1;
        }
    }

    pub fn observe_deletion(&mut self, now_ms: u64, volume: VolumeId) {
        if self.tables.volumes.rows.get_row(volume.0).is_some() {
            self.tables.volumes.update_row(volume.0, Immediate).is_reduced = false;
            self.end_reduction(now_ms, volume);
        }
    }

    fn end_reduction(&mut self, now_ms: u64, volume: VolumeId) {
        let row = self.tables.volumes.update_row(volume.0, Immediate);
        if let Some(since_ms) = row.reduced_since_ms.take() {
            row.reduced_ms += now_ms.saturating_sub(since_ms);
            self.reduced_count -= 1;
        }
    }

    /// `outage` is the volume's `outage_before_epoch`.
    pub fn observe_move(
        &mut self,
        now_ms: u64,
        (previous, record): (&VolumeRecord, &VolumeRecord),
        outage: Duration,
        catalog: &Catalog,
    ) {
        let (from, to) = (previous.target_node, record.target_node);
        [from, to].into_iter().for_each(|node| self.record_node_name(node, catalog));
        let row = self.tables.volumes.update_row(record.id.0, Immediate);
        let outage_us = record.handoff_node.is_none().then_some(outage.as_micros() as u64);
        *if outage_us.is_some() { &mut row.failover_count } else { &mut row.switchover_count } += 1;
        row.moves.drain(..(row.moves.len() + 1).saturating_sub(MAX_MOVE_COUNT));
        row.moves.push(MoveRow {
            time_ms: now_ms,
            epoch: record.epoch.0,
            from,
            to,
            outage_us,
            pause_us: None,
        });
        self.update_sample(now_ms, Immediate, |sample| sample.move_count += 1);
    }

    pub fn observe_pause(&mut self, pause: &Pause) {
        let is_unmeasured = |planned: &MoveRow| planned.epoch == pause.epoch.0 && planned.pause_us.is_none();
        let row = self.tables.volumes.rows.get_row(pause.volume.0);
        let Some(index) = row.and_then(|row| row.moves.iter().position(is_unmeasured)) else { return };
        let measured = &mut self.tables.volumes.update_row(pause.volume.0, Immediate).moves[index];
        let duration_us = pause.duration.as_micros() as u64;
        measured.pause_us = Some(duration_us);
        let time_ms = measured.time_ms;
        let cause = if measured.outage_us.is_some() { "failover" } else { "switchover" };
        self.observe_wait(
            pause.volume,
            Wait { duration_us, time_ms, cause: Some(cause.to_owned()), detail: None },
        );
        self.plot_wait(time_ms, duration_us);
    }

    /// Whether `volume` failed over from `node` at or after `time_ms`. A node that resumes after that reports requests
    /// that their hosts had long since sent to the new target.
    pub fn has_failed_over(&self, volume: VolumeId, node: &str, time_ms: u64) -> bool {
        let is_from_node =
            |id: NodeId| self.tables.nodes.rows.get_row(id.0.into()).is_some_and(|row| row.name == node);
        let mut moves = self.tables.volumes.rows.get_row(volume.0).into_iter().flat_map(|row| &row.moves);
        moves.any(|other| other.outage_us.is_some() && other.time_ms >= time_ms && is_from_node(other.from))
    }

    /// A repeated observation changes nothing, except that it may add or refine the cause.
    pub fn observe_wait(&mut self, volume: VolumeId, mut wait: Wait) {
        let Some(row) = self.tables.volumes.rows.get_row(volume.0) else { return };
        if let Some(longest) = &row.longest_wait {
            let is_explained = wait.cause.is_some()
                && (wait.duration_us == longest.duration_us
                    || (longest.cause.is_none()
                        && wait.duration_us + WAIT_TOLERANCE_US > longest.duration_us));
            let is_longer = wait.duration_us > longest.duration_us;
            wait.duration_us = wait.duration_us.max(longest.duration_us);
            if !(is_longer || is_explained) || wait == *longest {
                return;
            }
        }
        self.tables.volumes.update_row(volume.0, Periodic).longest_wait = Some(wait);
    }

    pub fn observe_rate_limit(&mut self, volume: VolumeId) {
        if self.tables.volumes.rows.get_row(volume.0).is_some_and(|row| !row.is_rate_limited) {
            self.tables.volumes.update_row(volume.0, Periodic).is_rate_limited = true;
        }
    }

    pub fn plot_wait(&mut self, time_ms: u64, duration_us: u64) {
        self.update_sample(time_ms, Periodic, |sample| {
            sample.longest_wait_us = sample.longest_wait_us.max(duration_us)
        });
    }

    pub fn plot_redundancy(&mut self, now_ms: u64) {
        let count = self.reduced_count;
        self.update_sample(now_ms, Periodic, |sample| {
            sample.reduced_volume_count = sample.reduced_volume_count.max(count)
        });
    }

    fn update_sample(
        &mut self,
        time_ms: u64,
        durability: Durability,
        update: impl FnOnce(&mut ReportSample),
    ) {
        let (samples, index) = (&mut self.tables.samples, time_ms / SAMPLE_INTERVAL_MS);
        let previous = samples.rows.get_row(index);
        let mut sample = previous.cloned().unwrap_or_default();
        sample.time_ms = index * SAMPLE_INTERVAL_MS;
        update(&mut sample);
        if previous
            .map_or_else(|| samples.rows.count_rows() < MAX_SAMPLE_COUNT, |previous| *previous != sample)
        {
            *samples.update_row(index, durability) = sample;
        }
    }
}
