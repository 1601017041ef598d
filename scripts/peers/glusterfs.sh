#!/usr/bin/env bash
# GlusterFS: 1 brick, and 1 FUSE client for each mount. The lookup caches are off, because with
# them one mount does not see the renames of another at once.
# shellcheck disable=SC2154 # The variables belong to measure-system.

run_gluster() { timeout "$setup_timeout_seconds" gluster --mode=script "$@"; }

start_system() {
  local address=127.0.1.1 mount
  # GlusterFS resolves with AI_ADDRCONFIG, which needs an IPv4 address other than 127.0.0.1.
  ip address add "$address/8" dev lo
  mkdir -p "$data_directory"/{brick,glusterd,run} "${mounts[@]}"
  # These paths are compiled into GlusterFS.
  mount --bind "$data_directory/glusterd" /var/lib/glusterd
  mount --bind "$data_directory/run" /run
  mount --bind "$log_directory" /var/log/glusterfs

  glusterd --no-daemon --xlator-option "management.transport.socket.bind-address=$address" &
  wait_until gluster --mode=script volume list
  # Without `force`, a brick cannot be on the root filesystem.
  run_gluster volume create mail "$address:$data_directory/brick" force
  run_gluster volume set mail performance.stat-prefetch off performance.quick-read off
  run_gluster volume start mail

  for mount in "${mounts[@]}"; do
    glusterfs --no-daemon --volfile-server "$address" --volfile-id mail \
      --entry-timeout 0 --attribute-timeout 0 --negative-timeout 0 "$mount" &
  done
  wait_until_mounted
}
