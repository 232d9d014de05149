//! The reports of lagging members, and the leader's answers.

use voldrain_schema::define_schema;

define_schema! {
    message LagReport for crate::LagReport {
        1 => volume: u64,
        2 => epoch: u64,
        3 => membership_version: u64,
        4 => counter: u64,
        5 => lagging_nodes: Vec<u32>,
        6 => requested_node: Option<u32>,
    }

    message DemotionVerdict for crate::DemotionVerdict {
        1 => volume: u64,
        2 => epoch: u64,
        3 => counter: u64,
        4 => is_granted: bool,
    }
}
