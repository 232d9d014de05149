//! What the store keeps of a report, and its encoding.

use std::collections::BTreeMap;

use voldrain_api::{Event, NodeTimeline, ReportPeriod, ReportSample};
use voldrain_types::NodeId;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Header {
    pub label: String,
    /// The start time of the rollout's record.
    pub started_at_ms: u64,
    pub periods: Vec<ReportPeriod>,
    /// When the rollout completed or was aborted.
    pub finished_at_ms: Option<u64>,
    /// Every row is in the store, and none will change.
    pub is_final: bool,
    pub omitted_event_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VolumeRow {
    pub name: String,
    pub switchover_count: u32,
    pub failover_count: u32,
    pub moves: Vec<MoveRow>,
    pub longest_wait: Option<Wait>,
    pub is_rate_limited: bool,
    /// Without the time since `reduced_since_ms`.
    pub reduced_ms: u64,
    pub reduced_since_ms: Option<u64>,
    /// The volume's redundancy was reduced when it was last observed.
    pub is_reduced: bool,
    pub has_been_reduced: bool,
    pub min_in_sync_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MoveRow {
    pub time_ms: u64,
    pub epoch: u64,
    pub from: NodeId,
    pub to: NodeId,
    /// For a failover, how long no target had served when its epoch began. `None` for a switchover.
    pub outage_us: Option<u64>,
    pub pause_us: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wait {
    pub duration_us: u64,
    pub time_ms: u64,
    pub cause: Option<String>,
    /// `None` for the pause of a move, which the move with the same time describes.
    pub detail: Option<String>,
}

/// One store record: all rows of shard `sequence % SHARD_COUNT`, and the rows that changed since the previous slot.
#[derive(Default)]
pub struct Slot {
    pub sequence: u64,
    pub volumes: BTreeMap<u64, VolumeRow>,
    pub nodes: BTreeMap<u64, NodeTimeline>,
    pub events: BTreeMap<u64, Event>,
    pub samples: BTreeMap<u64, ReportSample>,
}

impl Slot {
    pub fn is_empty(&self) -> bool {
        self.volumes.is_empty() && self.nodes.is_empty() && self.events.is_empty() && self.samples.is_empty()
    }
}

pub mod schema {
    use voldrain_api as api;

    pub use crate::store::events::Event;

    voldrain_schema::define_schema! {
        message Header for super::Header {
            1 => label: String,
            2 => started_at_ms: u64,
            3 => periods: Vec<Period>,
            4 => finished_at_ms: Option<u64>,
            5 => is_final: bool,
            6 => omitted_event_count: u64,
        }

        message Period for api::ReportPeriod {
            1 => started_at_ms: u64,
            2 => ended_at_ms: Option<u64>,
        }

        message Slot for super::Slot {
            1 => sequence: u64,
            2 => volumes: Vec<VolumeEntry>,
            3 => nodes: Vec<NodeEntry>,
            4 => events: Vec<EventEntry>,
            5 => samples: Vec<SampleEntry>,
        }

        entry VolumeEntry for (u64, super::VolumeRow) {
            1 => id: u64,
            2 => row: VolumeRow,
        }

        entry NodeEntry for (u64, api::NodeTimeline) {
            1 => id: u64,
            2 => row: NodeTimeline,
        }

        entry EventEntry for (u64, api::Event) {
            1 => sequence: u64,
            2 => row: Event,
        }

        entry SampleEntry for (u64, api::ReportSample) {
            1 => index: u64,
            2 => row: Sample,
        }

        message VolumeRow for super::VolumeRow {
            1 => name: String,
            2 => switchover_count: u32,
            3 => failover_count: u32,
            4 => moves: Vec<MoveRow>,
            5 => longest_wait: Option<Wait>,
            6 => is_rate_limited: bool,
            7 => reduced_ms: u64,
            8 => reduced_since_ms: Option<u64>,
            9 => is_reduced: bool,
            10 => has_been_reduced: bool,
            11 => min_in_sync_count: u32,
        }

        message MoveRow for super::MoveRow {
            1 => time_ms: u64,
            2 => epoch: u64,
            3 => from: u32,
            4 => to: u32,
            5 => outage_us: Option<u64>,
            6 => pause_us: Option<u64>,
        }

        message Wait for super::Wait {
            1 => duration_us: u64,
            2 => time_ms: u64,
            3 => cause: Option<String>,
            4 => detail: Option<String>,
        }

        message NodeTimeline for api::NodeTimeline {
            1 => name: String,
            2 => wave: u32,
            3 => phases: Vec<PhaseChange>,
        }

        message PhaseChange for api::PhaseChange {
            1 => phase: String,
            2 => time_ms: u64,
        }

        message Sample for api::ReportSample {
            1 => time_ms: u64,
            2 => longest_wait_us: u64,
            3 => move_count: u64,
            4 => reduced_volume_count: u64,
        }
    }
}
