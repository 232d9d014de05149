//! A rollout's record.

use voldrain_schema::define_schema;

define_schema! {
    message RolloutRecord for crate::RolloutRecord {
        1 => id: u64,
        2 => label: String,
        3 => state: enum RolloutState,
        4 => wave_size: u32,
        5 => wave: u32,
        6 => entries: Vec<RolloutEntry>,
        7 => late_node_timeout: Option<u64>,
        8 => message: Option<String>,
        9 => started_at_ms: u64,
    }

    enum RolloutState for voldrain_api::RolloutState {
        1 => Running,
        2 => Paused,
        3 => Failed,
        4 => Rebalancing,
        5 => Completed,
        6 => Aborted,
    }

    message RolloutEntry for crate::RolloutEntry {
        1 => node: u32,
        2 => wave: u32,
        3 => phase: enum RolloutNodePhase,
        4 => retired_run: u64,
        5 => message: Option<String>,
    }

    enum RolloutNodePhase for voldrain_api::RolloutNodePhase {
        1 => Pending,
        2 => Draining,
        3 => Ready,
        4 => Executing,
        5 => Restarting,
        6 => CatchingUp,
        7 => Done,
        8 => Failed,
        9 => Skipped,
    }
}
