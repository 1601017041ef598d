# shellcheck shell=bash
# Sourced by common.sh: the storage under a cluster, which docs/benchmark.md describes.
#
# STORAGE is `image` (default), `device` or `image-on-device`. The last two need root.
# DEVICE_FILE backs the loop devices, and is overwritten. Unless it exists, it is written in full
# with DEVICE_SIZE (default: 16G). DEVICE_CACHE is `write through` (default) or `write back`.

# shellcheck disable=SC2154 # common.sh sets `tandemfs`, `work_directory` and `cluster`.
storage=${STORAGE:-image}
loop_devices=()
standby_pid=''

# attach_loop_device FILE CACHE_MODE appends to `loop_devices`. The device ends with this script.
attach_loop_device() {
  local device descriptor
  device=$(losetup --find --show --direct-io=on "$1")
  # shellcheck disable=SC2034
  exec {descriptor}<"$device"
  losetup --detach "$device"
  loop_devices+=("$device")
  echo "$2" >"/sys/block/${device##*/}/queue/write_cache"
}

# The cache mode would otherwise apply to the next user of each device.
reset_loop_devices() {
  local device
  for device in "${loop_devices[@]}"; do
    echo 'write back' >"/sys/block/${device##*/}/queue/write_cache"
  done
}

# Sets `device_file`, and attaches it twice, as two hosts see one LUN. A write to a hole would cost
# an allocation, and the next flush a commit of the host's filesystem. A virtual disk may store zeros
# as holes, so the content is random.
attach_written_device() {
  ((${#loop_devices[@]} == 0)) || return 0
  device_file=${DEVICE_FILE:-$work_directory/lun}
  if [[ ! -e $device_file ]]; then
    fio --name fill --filename "$device_file" --size "${DEVICE_SIZE:-16G}" --rw write --bs 16m \
      --direct 1 --end_fsync 1 >/dev/null
  fi
  for _ in 0 1; do attach_loop_device "$device_file" "${DEVICE_CACHE:-write through}"; done
}

# Makes the next `cluster up` serve one of the last two `loop_devices`, and leaves the other to a
# standby.
configure_device_pair() {
  local host=127.$((RANDOM % 254 + 1)).$((RANDOM % 254 + 1)).$((RANDOM % 254 + 1))
  ln -s "${loop_devices[-2]}" "$cluster/disk.img"
  echo "block_server = [\"$host:7000\", \"$host:7001\"]" >>"$cluster/cluster.toml"
}

# format_storage NODE_COUNT. With `image`, `cluster up` does that.
format_storage() {
  [[ $storage != image ]] || return 0
  attach_written_device
  local device=${loop_devices[0]} options=(--nodes "$1")
  mkdir "$cluster"
  # With a file of settings, `cluster up` keeps the default clock mode. A discard would make a hole.
  printf '%s\n' 'rename_ioctl = "on"' 'discard_delay = "off"' >"$cluster/cluster.toml"
  case $storage in
    device)
      "$tandemfs" mkfs "$device" --force "${options[@]}" >/dev/null
      configure_device_pair
      ;;
    image-on-device)
      UNIX_IO_NOZEROOUT=1 mkfs.ext4 -qF -m 0 -N 64 -E nodiscard,lazy_itable_init=0 "$device"
      mkdir "$cluster/ext4"
      mount "$device" "$cluster/ext4"
      "$tandemfs" mkfs "$cluster/ext4/disk.img" --size "$(blockdev --getsize64 "$device")" \
        "${options[@]}" >/dev/null
      ln -s ext4/disk.img "$cluster/disk.img"
      ;;
    *) echo "unknown STORAGE $storage" >&2 && exit 2 ;;
  esac
}

# Does nothing unless the volume is a device. A fault has already ended the owner or stopped it, so
# the fence takes no time.
start_standby() {
  [[ -b $cluster/disk.img ]] || return 0
  setpriv --pdeathsig KILL "$tandemfs" block-server "${loop_devices[-1]}" --standby \
    --standby-fence-command /bin/true --config "$cluster/cluster.toml" --metrics-address off \
    &>"$cluster/log/standby.log" &
  standby_pid=$!
}

stop_standby() {
  if [[ -n $standby_pid ]]; then
    kill "$standby_pid"
    wait "$standby_pid"
    standby_pid=''
  fi
}

# Prints the path of the kernel's I/O statistics for the disk that holds the volume.
get_disk_statistics_path() {
  local format=%Hd:%Ld
  if [[ -b $cluster/disk.img ]]; then format=%Hr:%Lr; fi
  stat --dereference --format "/sys/dev/block/$format/stat" "$cluster/disk.img"
}
