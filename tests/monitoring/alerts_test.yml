rule_files: [../../packaging/monitoring/alerts.yml]
tests:
  - name: a healthy cluster raises no alert
    interval: 1m
    input_series:
      - {series: 'tandemfs_membership_is_cluster_available{instance="lock-0"}', values: 1x20}
      - {series: 'tandemfs_membership_is_cluster_available{instance="lock-1"}', values: 0x20}
      - {series: 'tandemfs_block_storage_commits_total{instance="block"}', values: 0+60x20}
      - {series: 'tandemfs_block_storage_commits_total{instance="node-0"}', values: 0x20}
      - {series: tandemfs_membership_recovering_nodes, values: 0x20}
      - {series: tandemfs_membership_is_standby_missing, values: 0x20}
      - {series: tandemfs_membership_lease_expiries_total, values: 3x20}
      - {series: tandemfs_membership_power_fence_failures_total, values: 3x20}
      - {series: tandemfs_fs_data_checksum_errors_total, values: 0x20}
      - {series: tandemfs_block_server_failed_reads_total, values: 0x20}
      - {series: tandemfs_fs_corrupt_pages_total, values: 0x20}
      - {series: tandemfs_volume_quarantine_bytes, values: 0x20}
      - {series: 'tandemfs_node_is_admitted{job="any", instance="node-0"}', values: 1x20}
      - {series: 'up{job="any", instance="node-0"}', values: 1x20}
      - {series: 'tandemfs_fs_rejoins_total{job="any", instance="node-0"}', values: 0x20}
      - {series: 'up{job="any", instance="another-program"}', values: 0x20}
      - {series: tandemfs_block_storage_is_filesystem_full, values: 0x20}
      - {series: tandemfs_node_oldest_call_age_seconds, values: 3x20}
      - {series: 'node_systemd_unit_state{name="tandemfs-snapshot.service", state="failed"}', values: 0x20}
      - {series: 'node_systemd_unit_state{name="tandemfs-snapshot.service", state="inactive"}', values: 1x20}
      - {series: 'tandemfs_fs_operation_seconds_bucket{operation="rename",le="0.01"}', values: 0+60x20}
      - {series: 'tandemfs_fs_operation_seconds_bucket{operation="rename",le="+Inf"}', values: 0+60x20}
      - {series: 'node_filesystem_avail_bytes{fstype="fuse.tandemfs"}', values: 11x20}
      - {series: 'node_filesystem_size_bytes{fstype="fuse.tandemfs"}', values: 100x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
  - name: each fault raises its alert
    interval: 1m
    input_series:
      - {series: tandemfs_membership_is_cluster_available, values: 0x20}
      - {series: tandemfs_block_storage_commits_total, values: 60x20}
      - {series: tandemfs_membership_recovering_nodes, values: 1x20}
      - {series: tandemfs_membership_is_standby_missing, values: 1x20}
      - {series: tandemfs_membership_lease_expiries_total, values: 0+1x20}
      - {series: tandemfs_membership_power_fence_failures_total, values: 0+1x20}
      - {series: tandemfs_fs_data_checksum_errors_total, values: 0+1x20}
      - {series: tandemfs_block_server_failed_reads_total, values: 0+1x20}
      - {series: tandemfs_fs_corrupt_pages_total, values: 1x20}
      - {series: 'tandemfs_node_is_admitted{job="any", instance="node-0"}', values: 0x20}
      - {series: 'up{job="any", instance="node-0"}', values: 1 0x19}
      - {series: 'tandemfs_fs_rejoins_total{job="any", instance="node-0"}', values: 0 stale}
      - {series: tandemfs_block_storage_is_filesystem_full, values: 1x20}
      - {series: tandemfs_node_oldest_call_age_seconds, values: 0+60x20}
      - {series: 'node_systemd_unit_state{name="tandemfs-snapshot.service", state="failed"}', values: 1x20}
      - {series: 'tandemfs_fs_operation_seconds_bucket{operation="rename",le="0.01"}', values: 0+50x20}
      - {series: 'tandemfs_fs_operation_seconds_bucket{operation="rename",le="1"}', values: 0+60x20}
      - {series: 'tandemfs_fs_operation_seconds_bucket{operation="rename",le="+Inf"}', values: 0+60x20}
      - {series: 'node_filesystem_avail_bytes{fstype="fuse.tandemfs"}', values: 9x20}
      - {series: 'node_filesystem_size_bytes{fstype="fuse.tandemfs"}', values: 100x20}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{}', value: 16}]
  - name: a dead daemon raises its alert until it returns
    interval: 1m
    input_series:
      - {series: 'up{job="any", instance="node-0"}', values: 1 0x300 1x10}
      - {series: 'tandemfs_fs_rejoins_total{job="any", instance="node-0"}', values: 0 stale _x300 0x10}
    promql_expr_test:
      - expr: count(ALERTS{alertname="TandemfsDaemonDown", alertstate="firing"})
        eval_time: 300m
        exp_samples: [{labels: '{}', value: 1}]
      - {expr: 'ALERTS{alertname="TandemfsDaemonDown"}', eval_time: 305m, exp_samples: []}
  - name: a node whose processes are refused raises an alert
    interval: 1m
    input_series:
      - {series: 'up{job="any", instance="node-0"}', values: 1 0 1 0 1 0 1 0}
      - {series: 'tandemfs_node_is_admitted{job="any", instance="node-0"}', values: 1 stale 0 stale 0 stale 0 stale}
    promql_expr_test:
      - expr: count(ALERTS{alertname="TandemfsNodeStalled", alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{}', value: 1}]
  - name: a quarantine raises an alert before any page is read
    interval: 1m
    input_series:
      - {series: tandemfs_fs_corrupt_pages_total, values: 0x5}
      - {series: tandemfs_volume_quarantine_bytes, values: 512x5}
    promql_expr_test:
      - expr: count(ALERTS{alertname="TandemfsDamagedMetadata"})
        eval_time: 5m
        exp_samples: [{labels: '{}', value: 1}]
  - name: processes that cannot be scraped raise the two alerts of an outage
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="TandemfsUnavailable"}', value: 1}
          - {labels: '{alertname="TandemfsCommitsStopped"}', value: 1}
