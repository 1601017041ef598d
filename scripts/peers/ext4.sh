#!/usr/bin/env bash
# Journaled ext4 on a loop device. It is local, so every path in `mounts` is the same mount.
# shellcheck disable=SC2154 # The variables belong to measure-system.

start_system() {
  local image=$data_directory/ext4.img mount
  truncate --size 64G "$image"
  # Lazy initialization would write inode tables during the measurement.
  mkfs.ext4 -q -O has_journal -i 8192 -E lazy_itable_init=0,lazy_journal_init=0 "$image"
  mkdir -p "${mounts[@]}"
  # mount sets the autoclear flag, so the kernel detaches the device after the last unmount.
  mount -o loop "$image" "${mounts[0]}"
  for mount in "${mounts[@]:1}"; do
    mount --bind "${mounts[0]}" "$mount"
  done
}
