"""Switches the settings of a running cluster, and prints the rate and CPU time of each.

A variant is a comma-separated list of NAME=VALUE. The names are KNOB_NAMES, and these:
node_policy and server_policy (numbers of sched(7)), server_cpus (their count; 0 lets servers and
nodes use all CPUs), and node_cpus (the size of each node's set; 0 for all of the nodes' CPUs).
"""

import mmap
import os
import struct
import sys
import time
from pathlib import Path

KNOB_NAMES = (
    "no_hold send_interval send_yields block_yields node_poll server_poll lock_pause block_pause "
    "node_pause unused"
).split()
cluster, *variants = sys.argv[1:]
knobs = mmap.mmap(os.open(os.environ["TANDEMFS_KNOBS"], os.O_RDWR), 4096)
nodes, locks, blocks = (
    [int(path.read_text()) for path in sorted(Path(cluster, "run").glob(pattern))]
    for pattern in ("node-*.pid", "lock-*.pid", "block.pid")
)
default_cpus = {pid: os.sched_getaffinity(pid) for pid in nodes + locks + blocks}
default_policies = {pid: os.sched_getscheduler(pid) for pid in default_cpus}


def read_sample() -> list[float]:
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    return [
        time.time(),
        struct.unpack_from("q", knobs, 256)[0],
        struct.unpack_from("q", knobs, 512)[0],
        *(
            sum(sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) for pid in pids)
            for pids in (nodes, locks, blocks)
        ),
        ticks[3] + ticks[4],
        ticks[7],
    ]


def configure_process(pid: int, cpus: set[int], policy: int) -> None:
    for thread_id in map(int, os.listdir(f"/proc/{pid}/task")):
        try:
            os.sched_setaffinity(thread_id, cpus)
            os.sched_setscheduler(thread_id, policy, os.sched_param(int(policy == os.SCHED_RR)))
        except OSError:
            pass  # The thread has ended.


def apply_variant(variant: str) -> None:
    pairs = (item.split("=") for item in variant.split(",") if "=" in item)
    values = {name: int(value) for name, value in pairs}
    struct.pack_into("10i", knobs, 0, *(values.get(name, 0) for name in KNOB_NAMES))
    all_cpus = list(range(os.cpu_count() or 1))
    server_count = values.get("server_cpus")
    for pid in locks + blocks:
        cpus = default_cpus[pid] if server_count is None else set(all_cpus[: server_count or None])
        configure_process(pid, cpus, values.get("server_policy", default_policies[pid]))
    for index, pid in enumerate(nodes):
        cpus = default_cpus[pid]
        if server_count is not None:
            node_cpus = all_cpus[server_count:]
            size = values.get("node_cpus", 1) or len(node_cpus)
            cpus = {node_cpus[(index * size + offset) % len(node_cpus)] for offset in range(size)}
        configure_process(pid, cpus, values.get("node_policy", default_policies[pid]))


time.sleep(5)
results: dict[str, list[list[float]]] = {variant: [] for variant in variants}
for variant in variants + variants[::-1]:
    apply_variant(variant)
    time.sleep(0.25)
    first_sample = read_sample()
    time.sleep(float(os.environ.get("INTERVAL", "1")))
    results[variant].append([last - first for first, last in zip(first_sample, read_sample())])
apply_variant("")
print("variant: k/s twice; sends; CPU us node, lock, block, idle, steal")
for variant, intervals in results.items():
    _, count, sends, *cpu_ticks = map(sum, zip(*intervals))
    rates = [f"{interval[1] / interval[0] / 1000:.1f}" for interval in intervals]
    cpu_times = [round(ticks * 1e4 / max(count, 1)) for ticks in cpu_ticks]
    print(variant[-34:], *rates, f"{sends / max(count, 1):.1f}", *cpu_times)
