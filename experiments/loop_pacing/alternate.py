"""Switches the settings of a running cluster, and prints the rate and CPU time of each."""

import json
import os
import struct
import sys
import time
from pathlib import Path

cluster, result_path, *variants = sys.argv[1:]
roles = [
    [int(path.read_text().split()[0]) for path in Path(cluster, "run").glob(pattern)]
    for pattern in ("node-*[02468].pid", "node-*[13579].pid", "lock-*.pid", "block.pid")
]


def read_sample() -> list[float]:
    return [time.time()] + [
        sum(sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15])) for pid in pids)
        for pids in roles
    ]


time.sleep(3)
samples: dict[str, list[tuple[list[float], list[float]]]] = {name: [] for name in variants}
for variant in variants + variants[::-1]:
    *knobs, policy = map(int, variant.split(","))
    os.pwrite(os.open(os.environ["TANDEMFS_KNOBS"], os.O_WRONLY), struct.pack("4i", *knobs), 0)
    for pid in roles[0] + roles[1]:
        os.sched_setscheduler(pid, policy, os.sched_param(0))
    time.sleep(0.2)
    first_sample = read_sample()
    time.sleep(1.2)
    samples[variant].append((first_sample, read_sample()))
while not os.path.getsize(result_path):
    time.sleep(0.1)
time.sleep(0.1)
result = json.loads(Path(result_path).read_text())
start_time = result["timeline_start_unix_seconds"]
print("ok:", result["ok"], "; rate, CPU us of even nodes, odd nodes, lock servers, block server")
for variant, intervals in samples.items():
    print(variant, end=":")
    for first, last in intervals:
        indexes = slice(*(round((sample[0] - start_time) * 10) for sample in (first, last)))
        counts = [element["deliveries"] for element in result["timeline"][indexes]]
        rate = max(10 * sum(counts) / max(len(counts), 1), 1)
        scale = 1e4 / (last[0] - first[0]) / rate
        print(f" {rate:.0f}", [round((b - a) * scale) for a, b in zip(first[1:], last[1:])], end="")
    print()
