# Alert rules for voldrain. They expect the scrape jobs voldrain-controller and voldrain-node, and
# one cluster. With several clusters, add `by (cluster)` to each aggregation.
groups:
  - name: voldrain
    rules:
      - alert: VoldrainNoLeader
        expr: (max(voldrain_controller_is_leader) or vector(0)) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No controller leads, so no volume can fail over. Run `voldrain get controllers`.
      - alert: VoldrainControllerNotReady
        expr: voldrain_controller_is_ready == 0 or up{job="voldrain-controller"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Controller {{ $labels.instance }} is down or cannot use the store. Run `voldrain get controllers`."
      - alert: VoldrainStoreRolledBack
        expr: max(voldrain_store_rolled_back) > 0
        labels: {severity: critical}
        annotations:
          summary: The store is older than what nodes have seen. Run `voldrain status`.
      - alert: VoldrainStoreSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(voldrain_store_commit_seconds_bucket[10m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Store transactions take more than 500 ms, which delays failovers.
      - alert: VoldrainStoreNearQuota
        expr: max(voldrain_store_size_bytes / voldrain_store_quota_bytes) >= 0.7
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "etcd uses {{ $value | humanizePercentage }} of its quota, at which no volume can fail over. Run `voldrain status`."
      - alert: VoldrainScheduleOverdue
        expr: max(voldrain_volumes_overdue) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} volumes have missed their scheduled snapshot or backup twice. Run `voldrain status`."
      - alert: VoldrainCertificateExpiring
        expr: min by (kind) (voldrain_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate of kind {{ $labels.kind }} expires within 30 days. `voldrain status` names it."
      - alert: VoldrainCertificateExpiryImminent
        expr: min by (kind) (voldrain_certificate_expiry_timestamp_seconds) - time() < 3 * 86400
        labels: {severity: critical}
        annotations:
          summary: "A certificate of kind {{ $labels.kind }} expires within 3 days, or has expired. `voldrain status` names it."
      - alert: VoldrainVolumesUnavailable
        expr: max(voldrain_volumes{health="unavailable"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes serve no I/O. Run `voldrain get volumes --health unavailable`."
      - alert: VoldrainCatchUpStalled
        expr: >-
          max(voldrain_replicas_out_of_sync) > 0
          and on () sum(increase(voldrain_node_catch_up_bytes_total[10m])) == 0
        for: 45m
        labels: {severity: warning}
        annotations:
          summary: Replicas are out of sync and none is catching up. Run `voldrain get volumes --health degraded`.
      - alert: VoldrainDrainBlocked
        expr: max by (reason) (voldrain_drain_blockers) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} volumes block a drain ({{ $labels.reason }}). Run `voldrain get drains`."
      - alert: VoldrainRolloutFailed
        expr: max(voldrain_rollouts{state="failed"}) > 0
        labels: {severity: warning}
        annotations:
          summary: A rollout has stopped, and its wave may still be retired. Run `voldrain rollout status`.
      - alert: VoldrainNodeUnpatched
        expr: max(voldrain_nodes_unpatched) > 0
        labels: {severity: warning}
        annotations:
          summary: "A rollout has left {{ $value }} nodes unpatched. Run `voldrain status`."
      - alert: VoldrainRolloutHeld
        expr: max(voldrain_rollouts_held{reason=~"unhealthy-node|redundancy|pause|latency|blocked"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The fleet's health holds a rollout. Run `voldrain rollout status`.
      - alert: VoldrainSwitchoversSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(voldrain_switchover_pause_seconds_bucket[30m]))) > 0.05
        labels: {severity: warning}
        annotations:
          summary: Switchovers hold I/O for more than 50 ms.
      - alert: VoldrainNodeSlowsVolumes
        expr: max by (node) (voldrain_slow_volumes_by_node) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} slows {{ $value }} volumes down. Run `voldrain top volumes --sort wait --node {{ $labels.node }}`."
      - alert: VoldrainRequestsStalled
        # The requests of the last 5 minutes that took more than the bucket bound of 1.024 s.
        expr: >-
          sum by (instance) (
            increase(voldrain_node_host_read_latency_seconds_count[5m])
            - ignoring (le) increase(voldrain_node_host_read_latency_seconds_bucket{le="1.024"}[5m])
            + increase(voldrain_node_host_write_latency_seconds_count[5m])
            - ignoring (le) increase(voldrain_node_host_write_latency_seconds_bucket{le="1.024"}[5m])
          ) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Host requests on node {{ $labels.instance }} keep taking more than 1 s. Run `voldrain top volumes --sort wait`."
      - alert: VoldrainDiskSlow
        expr: >-
          quantile_over_time(0.5, voldrain_node_disk_write_latency_seconds[10m]) > 0.02
          and increase(voldrain_node_disk_flushes_total[10m]) > 100
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Durable writes on node {{ $labels.instance }} take {{ $value | humanizeDuration }}. Check its disk."
      - alert: VoldrainDiskFaulty
        expr: max(voldrain_disks_faulty) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} disks are missing, refused, hung or failed. Run `voldrain get disks`."
      - alert: VoldrainDiskFillingUp
        expr: max by (node) (voldrain_disk_used_percent) >= 85
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of node {{ $labels.node }} is {{ $value }}% full. Run `voldrain get capacity`."
      - alert: VoldrainDiskFull
        expr: max by (node) (voldrain_disk_used_percent) >= 97
        labels: {severity: critical}
        annotations:
          summary: "Writes to new blocks on node {{ $labels.node }} are about to stall. Free space there, or run `voldrain move-replica`."
      - alert: VoldrainCapacityLow
        expr: max(voldrain_capacity_bytes{kind="allocated"}) / max(voldrain_capacity_bytes{kind="total"}) >= 0.85
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the capacity is allocated. Add nodes."
      - alert: VoldrainReplicasShareFailureDomain
        expr: max(voldrain_volumes_sharing_failure_domain) > 0
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} volumes keep two replicas in one failure domain. Run `voldrain background status`."
      - alert: VoldrainNodeDown
        expr: up{job="voldrain-node"} == 0 or voldrain_node_controller_connected == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} is down or cannot reach a controller."
      - alert: VoldrainNodeStorageFailed
        expr: voldrain_node_failed_stores > 0
        labels: {severity: critical}
        annotations:
          summary: "The disk of node {{ $labels.instance }} is full or has failed."
      - alert: VoldrainNodeDegraded
        expr: voldrain_degraded_nodes > 0
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} is degraded. voldrain status shows the evidence."
      - alert: VoldrainNodeDiskHung
        expr: voldrain_node_hung_stores > 0
        labels: {severity: critical}
        annotations:
          summary: "The disk of node {{ $labels.instance }} has not finished a request for over 5 s."
      - alert: VoldrainBlocksRepaired
        expr: increase(voldrain_node_repaired_blocks_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Blocks on node {{ $labels.instance }} failed their checksum. Check its disk."
      - alert: VoldrainSingleCopyWrites
        expr: increase(voldrain_node_single_copy_writes_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} acknowledged writes of a replicated volume on one copy."
