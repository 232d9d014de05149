# Run with `promtool test rules`.
rule_files: [alerts.yml]
tests:
  - name: a standby that takes over raises no alert, and the loss of all controllers does
    interval: 1m
    input_series:
      - {series: 'voldrain_controller_is_leader{instance="a"}', values: 1x4 stale}
      - {series: 'voldrain_controller_is_leader{instance="b"}', values: 0x4 1x4 stale}
    alert_rule_test:
      - {eval_time: 8m, alertname: VoldrainNoLeader}
      - eval_time: 12m
        alertname: VoldrainNoLeader
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No controller leads, so no volume can fail over. Run `voldrain get controllers`.
  - name: a store alerts before it reaches its quota
    interval: 1m
    input_series:
      - {series: 'voldrain_store_size_bytes{instance="a"}', values: 600x9 750x9}
      - {series: 'voldrain_store_quota_bytes{instance="a"}', values: 1000x19}
    alert_rule_test:
      - {eval_time: 9m, alertname: VoldrainStoreNearQuota}
      - eval_time: 16m
        alertname: VoldrainStoreNearQuota
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: etcd uses 75% of its quota, at which no volume can fail over. Run `voldrain status`.
  - name: an overdue schedule alerts only once it persists
    interval: 1m
    input_series:
      - {series: voldrain_volumes_overdue, values: 2x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: VoldrainScheduleOverdue}
      - eval_time: 16m
        alertname: VoldrainScheduleOverdue
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: 2 volumes have missed their scheduled snapshot or backup twice. Run `voldrain status`.
  - name: a blocker alerts only once it persists
    interval: 1m
    input_series:
      - {series: 'voldrain_drain_blockers{reason="no-destination"}', values: 3x15}
    alert_rule_test:
      - {eval_time: 5m, alertname: VoldrainDrainBlocked}
      - eval_time: 11m
        alertname: VoldrainDrainBlocked
        exp_alerts:
          - exp_labels: {severity: warning, reason: no-destination}
            exp_annotations:
              summary: 3 volumes block a drain (no-destination). Run `voldrain get drains`.
  - name: a backlog alerts only once no bytes arrive
    interval: 1m
    input_series:
      - {series: voldrain_replicas_out_of_sync, values: 9x200}
      - {series: voldrain_node_catch_up_bytes_total, values: 0+10x100 1000x99}
    alert_rule_test:
      - {eval_time: 100m, alertname: VoldrainCatchUpStalled}
      - eval_time: 195m
        alertname: VoldrainCatchUpStalled
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Replicas are out of sync and none is catching up. Run `voldrain get volumes --health degraded`.
  - name: a certificate alerts 30 days before it expires, and again 3 days before, until it is renewed
    interval: 1h
    input_series:
      # 30 days and 90 minutes, then 3 days and 150 minutes, then a year.
      - {series: 'voldrain_certificate_expiry_timestamp_seconds{kind="node"}', values: 2597400x2 268200 31536000}
      - {series: 'voldrain_certificate_expiry_timestamp_seconds{kind="ca"}', values: 31536000x4}
    alert_rule_test:
      - {eval_time: 1h, alertname: VoldrainCertificateExpiring}
      - eval_time: 2h
        alertname: VoldrainCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, kind: node}
            exp_annotations:
              summary: A certificate of kind node expires within 30 days. `voldrain status` names it.
      - {eval_time: 2h, alertname: VoldrainCertificateExpiryImminent}
      - eval_time: 3h
        alertname: VoldrainCertificateExpiryImminent
        exp_alerts:
          - exp_labels: {severity: critical, kind: node}
            exp_annotations:
              summary: A certificate of kind node expires within 3 days, or has expired. `voldrain status` names it.
      - {eval_time: 4h, alertname: VoldrainCertificateExpiring}
  - name: a node that slows volumes down alerts only once that persists
    interval: 1m
    input_series:
      - {series: 'voldrain_slow_volumes_by_node{node="store-3"}', values: 40x10}
      - {series: 'voldrain_slow_volumes_by_node{node="store-4"}', values: 9x2 stale}
    alert_rule_test:
      - {eval_time: 2m, alertname: VoldrainNodeSlowsVolumes}
      - eval_time: 6m
        alertname: VoldrainNodeSlowsVolumes
        exp_alerts:
          - exp_labels: {severity: warning, node: store-3}
            exp_annotations:
              summary: Node store-3 slows 40 volumes down. Run `voldrain top volumes --sort wait --node store-3`.
  - name: repeated stalls alert, and a single one does not
    interval: 1m
    input_series:
      - {series: 'voldrain_node_host_read_latency_seconds_count{instance="a"}', values: 0+100x20}
      - {series: 'voldrain_node_host_read_latency_seconds_bucket{instance="a", le="1.024"}', values: 0+100x20}
      - {series: 'voldrain_node_host_write_latency_seconds_count{instance="a"}', values: 0+100x20}
      - {series: 'voldrain_node_host_write_latency_seconds_bucket{instance="a", le="1.024"}', values: 0+99x20}
      - {series: 'voldrain_node_host_read_latency_seconds_count{instance="b"}', values: 0+100x20}
      - {series: 'voldrain_node_host_read_latency_seconds_bucket{instance="b", le="1.024"}', values: 0+100x9 950+100x10}
      - {series: 'voldrain_node_host_write_latency_seconds_count{instance="b"}', values: 0x20}
      - {series: 'voldrain_node_host_write_latency_seconds_bucket{instance="b", le="1.024"}', values: 0x20}
    alert_rule_test:
      - eval_time: 12m
        alertname: VoldrainRequestsStalled
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: Host requests on node a keep taking more than 1 s. Run `voldrain top volumes --sort wait`.
  - name: a slow disk alerts, unless its last measurement is old
    interval: 1m
    input_series:
      - {series: 'voldrain_node_disk_write_latency_seconds{instance="slow"}', values: 0.05x20}
      - {series: 'voldrain_node_disk_flushes_total{instance="slow"}', values: 0+1000x20}
      - {series: 'voldrain_node_disk_write_latency_seconds{instance="idle"}', values: 0.05x20}
      - {series: 'voldrain_node_disk_flushes_total{instance="idle"}', values: 7x20}
      - {series: 'voldrain_node_disk_write_latency_seconds{instance="fast"}', values: 0.001x20}
      - {series: 'voldrain_node_disk_flushes_total{instance="fast"}', values: 0+1000x20}
    alert_rule_test:
      - eval_time: 15m
        alertname: VoldrainDiskSlow
        exp_alerts:
          - exp_labels: {severity: warning, instance: slow}
            exp_annotations:
              summary: Durable writes on node slow take 50ms. Check its disk.
  - name: space alerts before a disk is full
    interval: 1m
    input_series:
      - {series: voldrain_disks_faulty, values: 2x40}
      - {series: 'voldrain_disk_used_percent{node="a"}', values: 90x40}
      - {series: 'voldrain_disk_used_percent{node="b"}', values: 84x40}
      - {series: 'voldrain_capacity_bytes{kind="allocated"}', values: 90x40}
      - {series: 'voldrain_capacity_bytes{kind="total"}', values: 100x40}
    alert_rule_test:
      - eval_time: 35m
        alertname: VoldrainDiskFillingUp
        exp_alerts:
          - exp_labels: {severity: warning, node: a}
            exp_annotations:
              summary: The disk of node a is 90% full. Run `voldrain get capacity`.
      - eval_time: 35m
        alertname: VoldrainDiskFaulty
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: 2 disks are missing, refused, hung or failed. Run `voldrain get disks`.
      - {eval_time: 35m, alertname: VoldrainDiskFull, exp_alerts: []}
      - eval_time: 35m
        alertname: VoldrainCapacityLow
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: 90% of the capacity is allocated. Add nodes.
  - name: a node that a rollout left behind alerts until it is patched
    interval: 1m
    input_series:
      - {series: voldrain_nodes_unpatched, values: 2x10 0x10}
    alert_rule_test:
      - eval_time: 5m
        alertname: VoldrainNodeUnpatched
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A rollout has left 2 nodes unpatched. Run `voldrain status`.
      - {eval_time: 15m, alertname: VoldrainNodeUnpatched, exp_alerts: []}
