"""Runs all variants at once, each on the nodes of some CPUs, and rotates them over the CPUs.

A variant is YIELD_COUNT,STOP_RULE,SKIPS_READ. With the rule 1, a poll without events ends the
yields. A larger value is the duration in microseconds below which a yield ends them.
"""

import mmap
import os
import struct
import sys
import time
from pathlib import Path

cluster, *variants = sys.argv[1:]
knobs_file = os.open(os.environ["TANDEMFS_KNOBS"], os.O_RDWR)
knobs = mmap.mmap(knobs_file, 0)
nodes = [int(path.read_text()) for path in Path(cluster, "run").glob("node-*.pid")]


def read_sample(pid: int) -> list[float]:
    cpu_ns, _, switch_count = map(int, Path(f"/proc/{pid}/schedstat").read_text().split())
    counts = struct.unpack_from("3q", knobs, 64 * pid + 24)
    return [time.time(), *counts, switch_count, cpu_ns / 1e3]


time.sleep(5)
for _ in range(3):
    samples: dict[str, list[list[float]]] = {variant: [] for variant in variants}
    for phase in range(len(variants)):
        assigned = {
            pid: variants[(min(os.sched_getaffinity(pid)) + phase) % len(variants)] for pid in nodes
        }
        for pid, variant in assigned.items():
            struct.pack_into("3q", knobs, 64 * pid, *map(int, variant.split(",")))
        time.sleep(0.1)
        first_samples = {pid: read_sample(pid) for pid in nodes}
        time.sleep(1.2)
        for pid, variant in assigned.items():
            samples[variant].append([b - a for a, b in zip(first_samples[pid], read_sample(pid))])
    for variant, differences in samples.items():
        seconds, count, *totals = map(sum, zip(*differences))
        print(variant, f"{count / seconds:.0f}/s for each node; sends, polls, switches, CPU us:",
              *(f"{total / count:.1f}" for total in totals))
