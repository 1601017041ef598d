# Each process exports the counters of all roles, and those of the other roles stay 0. A rule that
# tests a counter for 0 must therefore sum it first.
groups:
  - name: tandemfs
    rules:
      - alert: TandemfsUnavailable
        expr: (max(tandemfs_membership_is_cluster_available) or vector(0)) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No lock server coordinates the volume, so calls wait. Run tandemfs status.
      - alert: TandemfsCommitsStopped
        expr: (sum(increase(tandemfs_block_storage_commits_total[2m])) or vector(0)) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The block server has made no write durable for 2 minutes.
      # It applies to each target that has exported a counter of tandemfs, whatever its job's name.
      # The alert's own series keeps it firing after that hour.
      - alert: TandemfsDaemonDown
        expr: >-
          up == 0 and on (job, instance) (last_over_time(tandemfs_fs_rejoins_total[1h]) or
            on (job, instance) last_over_time(ALERTS{alertname="TandemfsDaemonDown"}[1h]))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: This daemon has ended, hangs or is unreachable. Remove its target if it is retired.
      - alert: TandemfsImageFilesystemFull
        expr: tandemfs_block_storage_is_filesystem_full > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The filesystem under the image is full, so calls get ENOSPC or wait.
      # It needs the node exporter's systemd collector, and lasts until the unit's next run.
      - alert: TandemfsSnapshotFailed
        expr: node_systemd_unit_state{name="tandemfs-snapshot.service", state="failed"} == 1
        labels: {severity: warning}
        annotations:
          summary: The timer's snapshot has failed. journalctl --unit tandemfs-snapshot says why.
      - alert: TandemfsRecoveryStalled
        expr: max(tandemfs_membership_recovering_nodes) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A failed node still holds its locks. Run tandemfs status.
      # Most scrapes fail while a supervisor replaces one refused process after another.
      - alert: TandemfsNodeStalled
        expr: last_over_time(tandemfs_node_is_admitted[1h]) == 0 and on (job, instance) up
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: This node has no admission, so its calls wait. Its log has the cause.
      - alert: TandemfsCallStalled
        expr: tandemfs_node_oldest_call_age_seconds >= 60
        labels: {severity: critical}
        annotations:
          summary: A call on this node has waited for a minute. Run tandemfs status, and read its log.
      - alert: TandemfsStandbyMissing
        expr: max(tandemfs_membership_is_standby_missing) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: No standby can replace the block server. tandemfs status says why.
      - alert: TandemfsNodeFenced
        expr: >-
          sum(increase(tandemfs_membership_lease_expiries_total[10m])) > 0 or
          sum(increase(tandemfs_membership_replaced_processes_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: A node has crashed, or its lease has expired. tandemfs status names the node.
      - alert: TandemfsPowerFenceFailed
        expr: sum(increase(tandemfs_membership_power_fence_failures_total[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: power_fence_command has failed. The coordinator's log has the cause.
      - alert: TandemfsDamagedData
        expr: increase(tandemfs_fs_data_checksum_errors_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: A read has failed its checksum. The node's log names the inode.
      - alert: TandemfsDamagedStorage
        expr: increase(tandemfs_block_server_failed_reads_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: A read of the image has failed, so a call may have got EIO. Run tandemfs scrub.
      # It lasts until the node's process ends, which a repair requires.
      - alert: TandemfsDamagedMetadata
        expr: tandemfs_fs_corrupt_pages_total > 0 or tandemfs_volume_quarantine_bytes > 0
        labels: {severity: critical}
        annotations:
          summary: A metadata page is corrupt or quarantined. Repair the volume with tandemfs fsck.
      - alert: TandemfsSlowRenames
        expr: >-
          histogram_quantile(0.99,
            sum by (le) (rate(tandemfs_fs_operation_seconds_bucket{operation="rename"}[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 of renames exceeds 100 ms.
      - alert: TandemfsSpaceLow
        expr: >-
          min(node_filesystem_avail_bytes{fstype="fuse.tandemfs"}
            / node_filesystem_size_bytes{fstype="fuse.tandemfs"}) < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Less than 10% of the volume is free. Run tandemfs grow, or remove files.
