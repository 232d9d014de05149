//! All reports of one leader: it passes each observation to the open ones, and decides what to write.
//! It owns no clock and no store.

use std::collections::BTreeMap;
use std::time::Duration;

use voldrain_api::{LongWait, WaitCause};
use voldrain_reconciler::{Pause, Record, RecordKey, RolloutRecord, Transaction};
use voldrain_types::{ACTIVITY_INTERVAL, ACTIVITY_WINDOW, LONG_WAIT_THRESHOLD, TargetActivity};

use super::catalog::Catalog;
use super::open_report::OpenReport;
use super::rows::{Header, Wait};
use super::storage::StoredReport;
use super::table::{Durability, SHARD_COUNT};
use super::view::ReportSource;
use crate::store::Write;

pub const MAX_FINAL_REPORT_COUNT: usize = 8;
/// Every controller loads the reports when it starts, and every backup has them.
const MAX_FINAL_REPORT_BYTES: usize = 48 << 20;
/// How long a finished rollout's report waits for the nodes' last measurements.
const SETTLING_TIME_MS: u64 = ACTIVITY_INTERVAL.as_millis() as u64 + 1500;
/// The most that reports add to one of the reconciler's transactions, besides one shard. A failover waits for at
/// most one periodic write, so that is smaller.
const MAX_IMMEDIATE_BYTES: usize = 256 << 10;
pub const MAX_PERIODIC_BYTES: usize = 128 << 10;

struct Entry {
    stored: StoredReport,
    state: State,
}

enum State {
    /// `final_slot_count` counts the writes of the last pass, which stores every row exactly once.
    Open {
        report: Box<OpenReport>,
        final_slot_count: u64,
    },
    Final(Header),
}

pub struct Recorder {
    pub catalog: Catalog,
    /// By the rollout's identifier.
    entries: BTreeMap<u64, Entry>,
    deletions: Vec<Write>,
    loaded_at_ms: u64,
}

fn iter_open_reports(entries: &mut BTreeMap<u64, Entry>) -> impl Iterator<Item = &mut OpenReport> {
    entries.values_mut().filter_map(|entry| match &mut entry.state {
        State::Open { report, .. } => Some(&mut **report),
        State::Final(_) => None,
    })
}

fn iter_working_reports(entries: &mut BTreeMap<u64, Entry>) -> impl Iterator<Item = &mut OpenReport> {
    iter_open_reports(entries).filter(|report| report.get_working_since_ms().is_some())
}

fn load_state(stored: &StoredReport) -> anyhow::Result<State> {
    let header = stored.decode_header()?;
    Ok(match header.is_final {
        true => State::Final(header),
        false => State::Open {
            report: OpenReport::new(header, stored.decode_tables()?).into(),
            final_slot_count: 0,
        },
    })
}

impl Recorder {
    /// An unreadable report is deleted, because it must not keep a controller from leading.
    pub fn load(now_ms: u64, reports: BTreeMap<u64, StoredReport>, records: &[Record]) -> Self {
        let (catalog, entries) = Default::default();
        let mut recorder = Self { catalog, entries, deletions: Vec::new(), loaded_at_ms: now_ms };
        records.iter().for_each(|record| _ = recorder.catalog.apply_put(record));
        let rollouts = BTreeMap::from_iter(records.iter().filter_map(|record| match record {
            Record::Rollout(rollout) => Some((rollout.id, rollout)),
            _ => None,
        }));
        for (id, stored) in reports {
            match load_state(&stored)
                .inspect_err(|error| tracing::error!(id, %error, "cannot read a rollout's report"))
            {
                Ok(state) if rollouts.contains_key(&id) => {
                    _ = recorder.entries.insert(id, Entry { stored, state })
                }
                _ => recorder.deletions.extend(stored.into_deletions()),
            }
        }
        iter_working_reports(&mut recorder.entries)
            .for_each(|report| report.observe_catalog(now_ms, &recorder.catalog));
        for rollout in rollouts.values() {
            recorder.observe_rollout(now_ms, rollout);
            recorder.end_idle_period(now_ms, rollout);
        }
        recorder
    }

    pub fn has_open_report(&self) -> bool {
        self.entries.values().any(|entry| matches!(entry.state, State::Open { .. }))
    }

    /// Takes a transaction whose events have their sequence numbers.
    pub fn observe_transaction(&mut self, now_ms: u64, transaction: &Transaction) {
        let rollouts = transaction.puts.iter().filter_map(|record| match record {
            Record::Rollout(rollout) => Some(rollout),
            _ => None,
        });
        rollouts.clone().for_each(|rollout| self.observe_rollout(now_ms, rollout));
        for record in &transaction.puts {
            let previous = self.catalog.apply_put(record);
            let Record::Volume(volume) = record else { continue };
            let record = &*volume.record;
            // A detachment starts an epoch too, in the same process.
            let previous = previous.filter(|previous| {
                previous.is_initialized()
                    && (previous.target_node, previous.target_run) != (record.target_node, record.target_run)
            });
            for report in iter_working_reports(&mut self.entries) {
                report.observe_redundancy(now_ms, record);
                if let Some(previous) = &previous {
                    report.observe_move(
                        now_ms,
                        (previous, record),
                        volume.outage_before_epoch.unwrap_or_default(),
                        &self.catalog,
                    );
                }
            }
        }
        for &key in &transaction.deletes {
            self.catalog.apply_delete(key);
            match key {
                RecordKey::Volume(id) => iter_working_reports(&mut self.entries)
                    .for_each(|report| report.observe_deletion(now_ms, id)),
                RecordKey::Rollout(id) => self.delete_report(id),
                _ => {}
            }
        }
        for report in iter_open_reports(&mut self.entries) {
            // The event of the rollout's end may follow in a later transaction.
            let is_finished = report.header.finished_at_ms.is_some_and(|time_ms| time_ms < now_ms);
            let events = transaction.events.iter();
            let ends_rollout =
                |kind: &str, message: &str| kind == "rollout" && message.contains(&report.header.label);
            let events = Vec::from_iter(
                events.filter(|event| !is_finished || ends_rollout(&event.kind, &event.message)),
            );
            events.into_iter().for_each(|event| report.observe_event(event));
        }
        iter_working_reports(&mut self.entries).for_each(|report| report.plot_redundancy(now_ms));
        rollouts.for_each(|rollout| self.end_idle_period(now_ms, rollout));
    }

    fn find_open_report(&mut self, id: u64) -> Option<(&mut OpenReport, &Catalog)> {
        match &mut self.entries.get_mut(&id)?.state {
            State::Open { report, .. } => Some((report, &self.catalog)),
            State::Final(_) => None,
        }
    }

    fn observe_rollout(&mut self, now_ms: u64, rollout: &RolloutRecord) {
        if !rollout.is_finished() {
            self.entries.entry(rollout.id).or_insert_with(|| {
                let header = Header {
                    label: rollout.label.clone(),
                    started_at_ms: rollout.started_at_ms,
                    ..Default::default()
                };
                let report = OpenReport::new(header, Default::default()).into();
                Entry {
                    stored: StoredReport::new(rollout.id),
                    state: State::Open { report, final_slot_count: 0 },
                }
            });
        }
        let Some((report, catalog)) = self.find_open_report(rollout.id) else { return };
        if rollout.is_working() && report.get_working_since_ms().is_none() {
            report.start_period(now_ms, catalog);
        }
        report.observe_phases(now_ms, rollout, catalog);
    }

    fn end_idle_period(&mut self, now_ms: u64, rollout: &RolloutRecord) {
        if let Some((report, _)) = self.find_open_report(rollout.id)
            && !rollout.is_working()
            && report.get_working_since_ms().is_some()
        {
            report.end_period(now_ms);
        }
    }

    fn delete_report(&mut self, id: u64) {
        self.deletions
            .extend(self.entries.remove(&id).into_iter().flat_map(|entry| entry.stored.into_deletions()));
    }

    pub fn observe_pauses(&mut self, pauses: &[Pause]) {
        for report in iter_open_reports(&mut self.entries) {
            pauses.iter().for_each(|pause| report.observe_pause(pause));
        }
    }

    /// Takes the targets, with their nodes' names, of the reports that have arrived since the previous call.
    pub fn observe_activity<'a>(
        &mut self,
        now_ms: u64,
        targets: impl Iterator<Item = (&'a str, &'a TargetActivity)> + Clone,
    ) {
        let window_start_ms = now_ms.saturating_sub((ACTIVITY_WINDOW + ACTIVITY_INTERVAL).as_millis() as u64);
        for report in iter_open_reports(&mut self.entries) {
            if !report.was_working(now_ms.saturating_sub(SETTLING_TIME_MS), now_ms) {
                continue;
            }
            // The whole window covers a change of leader, but must not reach back before the period.
            let is_window_covered =
                report.get_working_since_ms().is_some_and(|time_ms| time_ms <= window_start_ms);
            let mut longest_wait = Duration::ZERO;
            for (node, target) in targets.clone() {
                let Some(&volume) = self.catalog.volume_ids.get(&target.volume_name) else { continue };
                let wait = if is_window_covered {
                    target.reads.longest.max(target.writes.longest)
                } else {
                    target.latest_wait
                };
                let earliest_start_ms = window_start_ms.saturating_sub(wait.as_millis() as u64);
                // A long wait is also reported with its time, which tells whether it was inside the period.
                let is_uncertain = !is_window_covered && wait >= LONG_WAIT_THRESHOLD;
                if target.is_rate_limited {
                    report.observe_rate_limit(volume);
                } else if !(wait.is_zero()
                    || is_uncertain
                    || report.has_failed_over(volume, node, earliest_start_ms))
                {
                    longest_wait = longest_wait.max(target.latest_wait);
                    let duration_us = wait.as_micros() as u64;
                    report.observe_wait(
                        volume,
                        Wait { duration_us, time_ms: now_ms, cause: None, detail: None },
                    );
                }
            }
            report.plot_wait(now_ms, longest_wait.as_micros() as u64);
            report.plot_redundancy(now_ms);
        }
    }

    /// The same wait may be passed again.
    pub fn observe_long_waits(&mut self, waits: &[LongWait]) {
        for report in iter_open_reports(&mut self.entries) {
            for wait in waits {
                let &LongWait { duration_us, ended_at_ms: time_ms, cause, .. } = wait;
                let start_ms = time_ms.saturating_sub(duration_us / 1000);
                let Some(&volume) = self.catalog.volume_ids.get(&wait.volume) else { continue };
                if !report.was_working(start_ms, time_ms)
                    || report.has_failed_over(volume, &wait.target_node, start_ms)
                {
                    continue;
                }
                if cause == WaitCause::RateLimit {
                    report.observe_rate_limit(volume);
                } else {
                    let (cause, detail) = (Some(cause.to_string()), Some(wait.message.clone()));
                    report.observe_wait(volume, Wait { duration_us, time_ms, cause, detail });
                    report.plot_wait(time_ms, duration_us);
                }
            }
        }
    }

    /// Returns writes to distinct keys, which the caller must commit before the next call. A periodic write is
    /// repeated until nothing is left.
    pub fn take_writes(&mut self, now_ms: u64, durability: Durability) -> Vec<Write> {
        let is_periodic = durability == Durability::Periodic;
        let mut budget_bytes = if is_periodic { MAX_PERIODIC_BYTES } else { MAX_IMMEDIATE_BYTES };
        // A report that replaces an unreadable one has the same keys.
        let mut writes =
            BTreeMap::from_iter(self.deletions.drain(..).map(|write| (write.key.clone(), write)));
        let mut add_write =
            |write: Option<Write>| writes.extend(write.map(|write| (write.key.clone(), write)));
        for Entry { stored, state } in self.entries.values_mut() {
            let State::Open { report, final_slot_count } = state else { continue };
            let settled_at_ms =
                report.header.finished_at_ms.map(|time| time.max(self.loaded_at_ms) + SETTLING_TIME_MS);
            let is_closing = is_periodic && settled_at_ms.is_some_and(|time_ms| time_ms < now_ms);
            while budget_bytes > 0
                && (report.tables.has_changes(durability) || (is_closing && *final_slot_count < SHARD_COUNT))
            {
                *final_slot_count += u64::from(is_closing);
                add_write(stored.write_slot(&mut report.tables, durability, &mut budget_bytes));
            }
            report.header.is_final =
                *final_slot_count >= SHARD_COUNT && !report.tables.has_changes(Durability::Periodic);
            add_write(stored.write_header(&report.header));
            if report.header.is_final {
                *state = State::Final(report.header.clone());
            }
        }
        if is_periodic {
            self.delete_oldest_reports();
        }
        writes.into_values().collect()
    }

    fn delete_oldest_reports(&mut self) {
        let newest_first =
            self.entries.iter().rev().filter(|(_, entry)| matches!(entry.state, State::Final(_)));
        let mut size_bytes = 0;
        let excess = newest_first.enumerate().filter(|(index, (_, entry))| {
            size_bytes += entry.stored.get_size_bytes();
            *index >= MAX_FINAL_REPORT_COUNT || (*index > 0 && size_bytes > MAX_FINAL_REPORT_BYTES)
        });
        for id in Vec::from_iter(excess.map(|(_, (id, _))| *id)) {
            self.delete_report(id);
        }
    }

    /// Returns the report of the rollout with this label and start time.
    pub fn find_report(&self, label: &str, started_at_ms: u64) -> Option<ReportSource> {
        self.entries.values().rev().find_map(|entry| {
            let is_match = |header: &Header| header.label == label && header.started_at_ms == started_at_ms;
            match &entry.state {
                State::Open { report, .. } => {
                    is_match(&report.header).then(|| ReportSource::from_open_report(report))
                }
                State::Final(header) => is_match(header).then(|| ReportSource::Stored(entry.stored.clone())),
            }
        })
    }
}
