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

export interface StorageNode {
  name: string;
  online: boolean;
  state: string;
  cordon_labels: string[];
  drain_labels: string[];
  target_count: number;
  replica_count: number;
  out_of_sync_replica_count: number;
  failure_domain: string;
  capacity_bytes: number;
  allocated_bytes: number;
  load_iops: number;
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
  remaining_count: number;
  blockers: Blocker[];
}

export interface Rollout {
  label: string;
  state: string;
  wave: number;
  nodes: { name: string; phase: string; message: string | null }[];
  blockers: Blocker[];
  message: string | null;
  started_at_ms: number;
}

export interface Volume {
  name: string;
  size_bytes: number;
  health: string;
  target_node: string;
  moving_to?: string;
  replicas: { node: string; role: string }[];
  load_iops: number;
  message?: string;
}

export interface ClusterEvent {
  time_ms: number;
  actor: string;
  node: string | null;
  volume: string | null;
  message: string;
}

export interface Page<Item> {
  items: Item[];
  next: string | null;
}
