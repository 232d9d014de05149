//! A rollout's record.

use voldrain_schema::define_schema;
use voldrain_types::{DiskKey, NodeId};

define_schema! {
    message RolloutRecord for crate::RolloutRecord {
        1 => id: u64,
        51 => revision: u64,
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
        12 => settings: OrDefault<RolloutSettings>,
        13 => baseline: OrDefault<HealthBaseline>,
        14 => wave_started_at_ms: Option<u64>,
        15 => wave_durations: Vec<u64>,
        16 => excessive_pauses: Vec<SlowVolume>,
        100 => is_aborting: bool,
    }

    message SlowVolume for crate::SlowVolume {
        1 => name: String,
        2 => mean_latency: u64,
        3 => longest_wait: u64,
        4 => node: String,
        5 => message: String,
    }

    message RolloutSettings for voldrain_api::RolloutSettings {
        1 => command: Option<String>,
        2 => check_command: Option<String>,
        3 => command_timeout_ms: Option<u64>,
        4 => check_timeout_ms: Option<u64>,
        5 => canary: bool,
        6 => wave_time_ms: Option<u64>,
        7 => settle_time_ms: Option<u64>,
        8 => max_pause_ms: Option<u64>,
        9 => max_latency_ms: Option<u64>,
        10 => max_degraded_volumes: Option<u64>,
        270 => max_exposed_volumes: Option<u64>,
        271 => max_unhealthy_nodes: Option<u64>,
        11 => health_gate_disabled: bool,
        12 => control_plane_hosts: Vec<String>,
        13 => daemon_only: bool,
    }

    message HealthBaseline for crate::HealthBaseline {
        1 => unhealthy_nodes: Vec<u32>,
        3 => degraded_volumes: Vec<u64>,
        4 => pausing_volumes: Vec<u64>,
        5 => latency: u64,
        100 => unavailable_volumes: Vec<u64>,
        101 => faulty_disks: Vec<NodeDisk>,
        102 => controller_names: Vec<String>,
    }

    entry NodeDisk for (NodeId, DiskKey) {
        1 => node: u32,
        2 => disk: Bytes,
    }

    message RunnerClaim for crate::RunnerClaim {
        1 => runner_id: String,
        2 => description: String,
        3 => actor: String,
        4 => timeout: u64,
        5 => window_ends_at_ms: Option<u64>,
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
        100 => intermediate_run: Option<u64>,
        101 => is_repeated: bool,
        102 => is_deferred: bool,
        103 => is_result_unknown: bool,
        104 => has_crashed: bool,
        260 => unpatched_release: Option<String>,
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
        10 => Checking,
    }
}
