#!/usr/bin/env bash
# CephFS: 1 monitor, 1 MDS, 1 BlueStore OSD on a file, and 1 ceph-fuse process for each mount.
# No manager runs, so its telemetry module does not either.
# shellcheck disable=SC2154 # The variables belong to measure-system.

write_ceph_config() {
  cat >"$CEPH_CONF" <<CONFIG
[global]
fsid = $(</proc/sys/kernel/random/uuid)
mon_host = v2:127.0.0.1:3300
public_addr = 127.0.0.1
cluster_addr = 127.0.0.1
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
admin_socket = ""
run_dir = $data_directory
crash_dir = $log_directory
log_file = $log_directory/\$name.log
mon_cluster_log_file = $log_directory/cluster.log
mon_data = $data_directory/mon
mds_data = $data_directory/mds
osd_data = $data_directory/osd
# A lookup can wait for the MDS to flush its journal, which an idle MDS does once a tick. With the
# default of 5 s, the verification of the spread layout takes minutes.
mds_tick_interval = 0.1
osd_objectstore = bluestore
bluestore_block_create = true
bluestore_block_size = 64G
osd_pool_default_size = 1
osd_pool_default_pg_autoscale_mode = off
osd_crush_chooseleaf_type = 0
CONFIG
}

run_ceph() { timeout "$setup_timeout_seconds" ceph "$@"; }

start_system() {
  local osd_uuid mount
  export CEPH_CONF=$data_directory/ceph.conf
  write_ceph_config
  mkdir -p "$data_directory"/{mon,mds,osd} "${mounts[@]}"

  ceph-mon --id a --mkfs
  ceph-mon --id a --foreground &

  osd_uuid=$(</proc/sys/kernel/random/uuid)
  run_ceph osd new "$osd_uuid" 0
  ceph-osd --id 0 --mkfs --osd-uuid "$osd_uuid"
  ceph-osd --id 0 --foreground &

  run_ceph osd pool create metadata 16
  run_ceph osd pool create data 32
  run_ceph fs new cephfs metadata data
  ceph-mds --id a --foreground &
  wait_until sh -c 'ceph mds stat | grep up:active'

  for mount in "${mounts[@]}"; do
    ceph-fuse -f "$mount" &
  done
  wait_until_mounted
}
