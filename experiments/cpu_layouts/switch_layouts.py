#!/usr/bin/env python3
"""Moves the processes of a cluster and of its generator between CPUs. See `compare`."""

import os
import re
import sys
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from time_profile import parse_metrics, read_machine_ticks, read_metrics

CPU_COUNT = len(os.sched_getaffinity(0))
# The count of CPUs that only the servers use, and the servers' nice value.
LAYOUTS = [(8, 0), (0, 0), (0, -10), (6, 0), (0, -19)]


def list_descendants(pid: int) -> Iterator[int]:
    for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
        yield int(child)
        yield from list_descendants(int(child))


def place_process(pid: int, cpus: Iterable[int], nice: int) -> None:
    for thread_id in map(int, os.listdir(f"/proc/{pid}/task")):
        try:
            os.sched_setaffinity(thread_id, cpus)
            os.setpriority(os.PRIO_PROCESS, thread_id, nice)
        except ProcessLookupError:
            pass


def count_renames(urls: list[str]) -> list[float]:
    return [parse_metrics(read_metrics(url))["fs_operation_seconds_count:rename"] for url in urls]


def main() -> None:
    cluster = Path(sys.argv[1])
    pids = {path.stem: int(path.read_text()) for path in cluster.glob("run/*.pid")}
    node_ids = {pid: int(name[5:]) for name, pid in pids.items() if name.startswith("node")}
    urls = [re.findall(r"metrics are at (\S+)", (cluster / f"log/node-{node}.log").read_text())[-1]
            for node in node_ids.values()]
    for pid in list_descendants(int(sys.argv[2])):
        if match := re.search(r"/mnt/(\d+)", os.readlink(f"/proc/{pid}/cwd")):
            node_ids[pid] = int(match[1])
    for server_cpu_count, nice in 2 * LAYOUTS:
        for name, pid in pids.items():
            if name.startswith(("block", "lock")):
                place_process(pid, range(server_cpu_count or CPU_COUNT), nice)
        for pid, node in node_ids.items():
            place_process(pid, [server_cpu_count + node % (CPU_COUNT - server_cpu_count)], 0)
        time.sleep(0.2)
        start_time, start_ticks, counts = time.time(), read_machine_ticks(), count_renames(urls)
        time.sleep(1.8)
        seconds, ticks = time.time() - start_time, read_machine_ticks()
        rates = [(end - start) / seconds for start, end in zip(counts, count_renames(urls))]
        idle, steal = ((ticks[name] - start_ticks[name]) / (ticks["all"] - start_ticks["all"])
                       for name in ("idle", "steal"))
        print(f"{server_cpu_count} {nice} total {sum(rates):.0f} slowest "
              f"{min(rates) * len(rates):.0f} idle {idle:.0%} steal {steal:.0%}")


if __name__ == "__main__":
    main()
