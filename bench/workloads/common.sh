# shellcheck shell=bash
# Sourced by the scripts of this directory: a temporary cluster, timing and counters.
#
# TANDEMFS is the program (default: build/tandemfs), and TMPDIR where the image goes. BENCH_TIMEOUT
# limits each run of the benchmark, with its preparation and verification (default: 300 s).
# CLUSTER_OPTIONS are added to every `cluster up`, such as `--clock-mode stoppable`.
# GENERATOR is the program that runs the benchmark, so that two builds can get the same load.
# With PRELOAD=1, it renames through the preload library. storage.sh has the choices of storage.
#
# Two settings model separate machines. With SERVER_CPU_COUNT, the servers get that many CPUs, and
# each node is bound to one of the others, together with the generator's threads for its mounts.
# CPU_CGROUP is the directory of a CPU cgroup for all processes. Outside one, the scheduler gives
# each daemon's session, and the whole generator, equal shares.

set -euo pipefail

tandemfs=${TANDEMFS:-$(dirname "${BASH_SOURCE[0]}")/../../build/tandemfs}
work_directory=$(mktemp -d "${TMPDIR:-/var/tmp}/tandemfs-bench.XXXXXX")
cluster=$work_directory/cluster
generator_wrapper=()
chmod 755 "$work_directory"
if [[ -n ${CPU_CGROUP:-} ]]; then echo $$ >"$CPU_CGROUP/cgroup.procs"; fi
cp "${GENERATOR:-$tandemfs}" "$work_directory/generator"
common_options=${CLUSTER_OPTIONS:-}
# A release without that option always behaves as with `stoppable`.
if [[ $("$tandemfs" cluster up --help) != *--clock-mode* ]]; then
  common_options=$(sed -E 's/--clock-mode[ =]+[a-z]+//' <<<"$common_options")
fi
read -ra common_cluster_options <<<"$common_options"
# shellcheck source=bench/workloads/storage.sh
source "$(dirname "${BASH_SOURCE[0]}")/storage.sh"

stop_daemons() {
  "$tandemfs" cluster down "$cluster" >/dev/null
  stop_standby
}

stop_cluster() {
  if [[ -d $cluster ]]; then
    stop_daemons
    if mountpoint -q "$cluster/ext4"; then umount "$cluster/ext4"; fi
    rm -rf --one-file-system "$cluster"
  fi
}
trap 'reset_loop_devices; stop_cluster; rm -rf --one-file-system "$work_directory"' EXIT

# Sets `cpu_options` for run_bench.
bind_processes() {
  local pid mount node cpus=()
  for pid in $(cat "$cluster"/run/{block,lock-*}.pid) $standby_pid; do
    taskset --all-tasks --cpu-list --pid "0-$((SERVER_CPU_COUNT - 1))" "$pid"
  done
  for mount in ${mounts//,/ }; do
    node=${mount##*/} node=${node%.*}
    cpus+=($((SERVER_CPU_COUNT + node % ($(nproc) - SERVER_CPU_COUNT))))
    if [[ ${mount##*/} == "$node" ]]; then
      taskset --all-tasks --cpu-list --pid "${cpus[-1]}" "$(<"$cluster/run/node-$node.pid")"
    fi
  done
  cpu_options=(--cpus "${cpus[@]}")
}

# restart_cluster NODE_COUNT [OPTION...] keeps the volume, if there is one, and sets `mounts`.
restart_cluster() {
  if [[ -d $cluster/mnt ]]; then
    stop_daemons
    rm -rf --one-file-system "${cluster:?}/mnt"
  fi
  "$tandemfs" cluster up "$cluster" --nodes "$@" "${common_cluster_options[@]}" >/dev/null
  start_standby
  chown nobody "$cluster/mnt/0"
  mounts=$(printf '%s\n' "$cluster"/mnt/* | sort -V | paste -sd,)
  if [[ -n ${SERVER_CPU_COUNT:-} ]]; then bind_processes >/dev/null; fi
}

# start_cluster NODE_COUNT [OPTION...] formats a new volume.
start_cluster() {
  stop_cluster
  format_storage "$1"
  restart_cluster "$@"
}

# select_rename_method METHOD MOUNT_COUNT sets `method_options` for `cluster up`, `mount_count` for
# each node, and `preload_library` for run_bench.
# shellcheck disable=SC2034 # Used by the scripts.
select_rename_method() {
  mount_count=1 preload_library=''
  case $1 in
    plain) ;;
    mounts) mount_count=$2 ;;
    ioctl)
      preload_library=$work_directory/libtandemfs-preload.so
      cp "$(dirname "$tandemfs")/libtandemfs-preload.so" "$preload_library"
      ;;
    *) echo "unknown method $1" >&2 && exit 2 ;;
  esac
  method_options=(--mounts-per-node "$mount_count" ${preload_library:+--rename-ioctl=on})
}
if [[ ${PRELOAD:-} == 1 ]]; then select_rename_method ioctl 1; fi

# Prints the sum of each counter over the nodes, or over the daemons whose names start with
# COUNTER_ROLE, and their CPU time, as lines of NAME=VALUE.
read_counters() {
  local pid_file log
  local -A line_counts
  # All daemons are signalled before any is awaited, so that their counters are of one moment.
  for pid_file in "$cluster/run/${COUNTER_ROLE-node}"*.pid; do
    [[ ${pid_file##*/} != supervisor-* ]] || continue # A supervisor has no counters.
    line_counts[$pid_file]=$(grep -c counters: "$cluster/log/$(basename "$pid_file" .pid).log" || true)
  done
  cat "${!line_counts[@]}" | xargs kill -USR1
  for pid_file in "${!line_counts[@]}"; do
    log=$cluster/log/$(basename "$pid_file" .pid).log
    until (($(grep -c counters: "$log") > ${line_counts[$pid_file]})); do sleep 0.01; done
    grep counters: "$log" | tail -n 1 | tr ' ' '\n'
    awk '{print "cpu_us=" int($1 / 1000)}' "/proc/$(<"$pid_file")/schedstat"
  done | awk -F= 'NF == 2 {sum[$1] += $2} END {for (name in sum) printf "%s=%.0f\n", name, sum[name]}'
}

# print_counts BEFORE ITEM_COUNT prints the work for each item since BEFORE=$(read_counters).
# With ALL_COUNTERS=1 it prints every counter.
print_counts() {
  awk -F= -v item_count="$2" -v prints_all="${ALL_COUNTERS:-0}" '
    NR == FNR {before[$1] = $2; next}
    {count[$1] = ($2 - before[$1]) / item_count}
    END {
      printf "fuse %.2f, lock %.2f, block %.2f, durable %.2f, receives %.2f, node CPU %.1f us\n",
        count["fuse.requests"],
        count["lock.client.requests"] + count["lock.client.snapshot_reads"] \
          + count["lock.client.length_queries"],
        count["block.client.requests"], count["journal.durable_writes"], count["net.recv_calls"],
        count["cpu_us"]
      if (prints_all) {
        for (name in count) if (count[name] >= 0.001) printf "%s=%.3f\n", name, count[name] | "sort | xargs"
      }
    }' <(echo "$1") <(read_counters)
}

# Prints the seconds that a command takes, and discards its output.
measure_seconds() {
  local start_time=$EPOCHREALTIME
  "$@" >/dev/null || return
  awk -v start="$start_time" -v end="$EPOCHREALTIME" 'BEGIN {printf "%.3f", end - start}'
}

# Root passes every permission check without work, so it generates no load. The array
# `generator_wrapper` is a command that runs the generator.
run_as_generator() {
  if ((EUID == 0)); then set -- setpriv --reuid nobody --regid nogroup --clear-groups "$@"; fi
  "${generator_wrapper[@]}" "$@"
}

# run_bench OPTION... prints the JSON result of the delivery benchmark.
run_bench() {
  run_as_generator timeout --verbose --signal=KILL "${BENCH_TIMEOUT:-300}" \
    env LD_PRELOAD="${preload_library:-}" "$work_directory/generator" bench --mounts "$mounts" \
    "${cpu_options[@]}" --quiet --json "$@"
}

# report_deliveries LABEL OPTION... prints the rate, the latency and the work for each delivery. The
# work includes the warm-up and the final verification.
report_deliveries() {
  local before result
  before=$(read_counters)
  result=$(run_bench "${@:2}")
  jq -j --arg name "$1" \
    '"\($name): \(.rate | round)/s, p99 \(.p99_ms * 10 | round / 10) ms, " +
     "p99.9 \(.p999_ms | round) ms, backlog \(.consumer_backlog); "' \
    <<<"$result"
  print_counts "$before" "$(jq .acknowledged <<<"$result")"
}
