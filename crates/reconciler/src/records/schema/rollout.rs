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
        10 => claim: Option<RunnerClaim>,
        11 => requires_claim: bool,
    }

    message RunnerClaim for crate::RunnerClaim {
        1 => runner_id: String,
        2 => description: String,
        3 => actor: String,
        4 => timeout: u64,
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
        3 => step: RolloutStep,
        4 => message: Option<String>,
    }

    oneof RolloutStep for crate::RolloutStep {
        1 => Pending,
        2 => Draining,
        3 => Ready,
        4 => Started {
            1 => run: u64,
            2 => runner_id: Option<String>,
        },
        5 => Failed {
            1 => run: u64,
        },
        6 => Restarting {
            1 => run: u64,
        },
        7 => CatchingUp,
        8 => Done,
        9 => Skipped,
    }
}
