// The fields of the HTTP API that the page reads. crates/api defines them.

export interface Distribution {
  count: number;
  p50_us: number;
  p99_us: number;
  max_us: number;
  buckets: { upper_bound_us: number | null; count: number }[];
}

export interface ClusterSummary {
  leader: string;
  software_version: string;
  node_count: number;
  online_node_count: number;
  volumes: { total: number; degraded: number; unavailable: number };
  out_of_sync_replica_count: number;
  pending_move_count: number;
  blocker_count: number;
  switchover_pauses: Distribution;
  failover_pauses: Distribution;
  store_rollback: string | null;
  warnings: string[];
}

export interface ControllerStatus {
  name: string;
  leader_name: string | null;
  leader_url: string | null;
}

export interface StorageNode {
  name: string;
  online: boolean;
  state: string;
  disk_fault: string | null;
  degradation: string | null;
  shedding: string | null;
  drain_labels: string[];
  retire_labels: string[];
  labels: { name: string; owner: string | null; reason: string | null; created_at_ms: number | null }[];
  evacuating: boolean;
  disk_statuses: {
    path: string;
    state: string;
    evacuating: boolean;
    replica_count: number;
    capacity_bytes: number;
    allocated_bytes: number;
    message: string | null;
  }[];
  target_count: number;
  replica_count: number;
  out_of_sync_replica_count: number;
  failure_domain: string;
  capacity_bytes: number;
  allocated_bytes: number;
  load_iops: number;
  software_version: string;
  nvme_endpoint: string;
  certificate_expires_at_ms: number | null;
}

export interface Blocker {
  volume: string;
  reason: string;
  message: string;
}

export interface Drain {
  node: string;
  labels: string[];
  state: string;
  retire: boolean;
  evacuate: boolean;
  remaining_count: number;
  blockers: Blocker[];
}

export interface Rollout {
  label: string;
  state: string;
  wave: number;
  nodes: { name: string; phase: string; wave: number | null; message: string | null }[];
  blockers: Blocker[];
  message: string | null;
  started_at_ms: number;
  runner: { description: string; actor: string; window_ends_at_ms: number | null } | null;
  settings: { command: string | null; check_command: string | null };
  hold: { volume_count: number; volumes: Blocker[] } | null;
}

export interface Volume {
  name: string;
  size_bytes: number;
  health: string;
  target_node: string;
  moving_to?: string;
  owner?: string;
  claim?: string;
  replicas: { node: string; role: string }[];
  lag?: { nodes: string[] };
  attachments: { host_nqn: string }[];
  load_iops: number;
  max_iops?: number;
  protection?: Protection;
  message?: string;
}

export interface Protection {
  schedules: {
    snapshot_interval?: string;
    snapshot_count?: number;
    backup_interval?: string;
    backup_count?: number;
    repository?: string;
  };
  last_backup?: { id: string; created_at_ms: number };
  finished_bytes?: number;
  overdue: boolean;
  message?: string;
}

export interface Snapshot {
  name: string;
  created_at_ms: number;
  used_bytes: number;
}

export interface RequestActivity {
  read_latency_us: number | null;
  write_latency_us: number | null;
  longest_wait_us: number;
}

export interface ReplicaLatency {
  node: string;
  write_latency_us: number | null;
}

export interface VolumeActivity extends RequestActivity {
  replicas: ReplicaLatency[];
  slowness: { message: string } | null;
  used_bytes?: number;
}

export interface NodeActivity extends RequestActivity {
  replicas: ReplicaLatency;
}

export interface LongWait {
  ended_at_ms: number;
  duration_us: number;
  message: string;
}

export interface ClusterEvent {
  sequence: number;
  time_ms: number;
  kind: string;
  actor: string;
  node: string | null;
  volume: string | null;
  message: string;
  pause_us: number | null;
}

export interface ReportPeriod {
  started_at_ms: number;
  ended_at_ms: number | null;
}

export interface NodeTimeline {
  name: string;
  wave: number;
  phases: { phase: string; time_ms: number }[];
}

export interface VolumeReport {
  name: string;
  switchover_count: number;
  failover_count: number;
  moves: { time_ms: number; from: string; to: string; is_failover: boolean; pause_us: number | null }[];
  longest_wait_us: number | null;
  longest_wait_at_ms: number | null;
  longest_wait_detail: string | null;
  is_rate_limited: boolean;
  reduced_redundancy_ms: number;
  min_in_sync_count: number;
  is_still_reduced: boolean;
}

export interface RolloutReport {
  rollout: Rollout;
  is_final: boolean;
  periods: ReportPeriod[];
  totals: {
    working_time_ms: number;
    volume_count: number;
    moved_volume_count: number;
    switchover_count: number;
    failover_count: number;
    single_replica_volume_count: number;
    still_reduced_volume_count: number;
    longest_reduced_redundancy_ms: number;
    omitted_event_count: number;
  };
  longest_waits: Distribution;
  move_pauses: Distribution;
  events: ClusterEvent[];
  nodes: NodeTimeline[];
  samples: { time_ms: number; longest_wait_us: number; move_count: number; reduced_volume_count: number }[];
  volumes: VolumeReport[];
}

export interface Page<Item> {
  items: Item[];
  next: string | null;
}
