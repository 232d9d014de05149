//! A report's tables, and the ring of store records that holds them.
//!
//! Each write replaces one slot of the ring with the rows that have changed and with all rows of one shard. Every
//! shard is therefore rewritten before a slot is replaced, so the ring is complete without compaction, and a write
//! costs 1/256 of the report besides its changes.
//!
//! | Key | Value |
//! |---|---|
//! | `report/ID/header` | The `Header` of the rollout with this identifier |
//! | `report/ID/N` | The latest `Slot` whose sequence number is N modulo `SHARD_COUNT`. An empty one is absent |

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use bytes::Bytes;
use voldrain_api::{Event, NodeTimeline, ReportSample};
use voldrain_schema::Schema;

use super::rows::{Header, Slot, VolumeRow, schema};
use super::table::{Durability, SHARD_COUNT, TrackedTable};
use crate::store::envelope::{unwrap_payload, wrap_payload};
use crate::store::{Records, Write};

const KEY_PREFIX: &str = "report/";
const HEADER_NAME: &str = "header";

/// The records of one report, as they are in the store.
#[derive(Clone)]
pub struct StoredReport {
    id: u64,
    /// By the last part of their keys.
    values: BTreeMap<String, Bytes>,
}

#[derive(Default)]
pub struct Tables {
    pub volumes: TrackedTable<VolumeRow>,
    /// All nodes that a row refers to, by identifier.
    pub nodes: TrackedTable<NodeTimeline>,
    pub events: TrackedTable<Event>,
    pub samples: TrackedTable<ReportSample>,
    next_sequence: u64,
}

impl StoredReport {
    pub fn new(id: u64) -> Self {
        Self { id, values: BTreeMap::new() }
    }

    /// Removes the records of all reports from `records`.
    pub fn extract_all(records: &mut Records) -> BTreeMap<u64, Self> {
        let mut reports = BTreeMap::new();
        for (key, value) in records.extract_if(.., |key, _| key.starts_with(KEY_PREFIX)) {
            if let Some((id, name)) = key[KEY_PREFIX.len()..].split_once('/')
                && let Ok(id) = id.parse()
            {
                reports.entry(id).or_insert_with(|| Self::new(id)).values.insert(name.to_owned(), value);
            }
        }
        reports
    }

    pub fn decode_header(&self) -> Result<Header> {
        let value = self.values.get(HEADER_NAME).context("its header is missing")?;
        Ok(schema::Header::decode_value(unwrap_payload(value)?)?)
    }

    pub fn decode_tables(&self) -> Result<Tables> {
        let values = self.values.iter().filter(|(name, _)| name.parse::<u64>().is_ok());
        let decode_slot = |(_, value)| schema::Slot::decode_value(unwrap_payload(value)?);
        let mut slots: Vec<Slot> = values.map(decode_slot).collect::<Result<_, _>>()?;
        slots.sort_by_key(|slot| slot.sequence);
        let mut tables = Tables::default();
        for slot in slots {
            tables.volumes.load_rows(slot.volumes);
            tables.nodes.load_rows(slot.nodes);
            tables.events.load_rows(slot.events);
            tables.samples.load_rows(slot.samples);
            tables.next_sequence = slot.sequence + 1;
        }
        Ok(tables)
    }

    /// Returns `None` if the store has that header already.
    pub fn write_header(&mut self, header: &Header) -> Option<Write> {
        self.write_value(HEADER_NAME.to_owned(), Some(schema::Header::encode_value(header)))
    }

    /// Writes the next slot, and subtracts its size from `budget_bytes`. Changed rows beyond that are left to the next.
    pub fn write_slot(
        &mut self,
        tables: &mut Tables,
        durability: Durability,
        budget_bytes: &mut usize,
    ) -> Option<Write> {
        let (sequence, mut remaining_bytes) = (tables.next_sequence, *budget_bytes);
        tables.next_sequence += 1;
        let shard = sequence % SHARD_COUNT;
        let mut take_budget = |size_bytes: usize| {
            let has_budget = remaining_bytes > 0;
            remaining_bytes = remaining_bytes.saturating_sub(size_bytes);
            has_budget
        };
        let slot = Slot {
            sequence,
            nodes: (tables.nodes)
                .take_rows(shard, durability, |row| take_budget(schema::NodeTimeline::get_encoded_size(row))),
            events: (tables.events)
                .take_rows(shard, durability, |row| take_budget(schema::Event::get_encoded_size(row))),
            samples: (tables.samples)
                .take_rows(shard, durability, |row| take_budget(schema::Sample::get_encoded_size(row))),
            volumes: (tables.volumes)
                .take_rows(shard, durability, |row| take_budget(schema::VolumeRow::get_encoded_size(row))),
        };
        let payload = (!slot.is_empty()).then(|| schema::Slot::encode_value(&slot));
        *budget_bytes = budget_bytes.saturating_sub(payload.as_ref().map_or(0, Vec::len));
        self.write_value(shard.to_string(), payload)
    }

    pub fn get_size_bytes(&self) -> usize {
        self.values.values().map(Bytes::len).sum()
    }

    pub fn into_deletions(self) -> Vec<Write> {
        self.values.keys().map(|name| Write { key: self.get_key(name), value: None }).collect()
    }

    fn get_key(&self, name: &str) -> String {
        format!("{KEY_PREFIX}{:010}/{name}", self.id)
    }

    fn write_value(&mut self, name: String, payload: Option<Vec<u8>>) -> Option<Write> {
        let (key, value) = (self.get_key(&name), payload.map(|payload| wrap_payload(payload.into())));
        let previous = match value.clone() {
            Some(value) => self.values.insert(name, value),
            None => self.values.remove(&name),
        };
        (previous != value).then_some(Write { key, value })
    }
}

impl Tables {
    pub fn has_changes(&self, durability: Durability) -> bool {
        self.volumes.has_changes(durability)
            || self.nodes.has_changes(durability)
            || self.events.has_changes(durability)
            || self.samples.has_changes(durability)
    }
}
