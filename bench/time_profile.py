#!/usr/bin/env python3
"""Shows where the time of a delivery goes. docs/benchmark.md explains the output.

`record` runs `tandemfs bench --json --report-mounts`, samples the daemons' metrics and procfs
meanwhile, and prints one line of JSON. `report` reads such lines, one from each machine.
"""

import argparse
import json
import math
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

SAMPLE_INTERVAL_SECONDS = 0.5
# Of a metric without buckets: its name, its label's value, and its value.
METRIC_PATTERN = re.compile(r'^tandemfs_(\w+)(?:\{\w+="([^"]*)"\})? (\S+)$', re.MULTILINE)
# Of the kernel functions that wait for a node: in a FUSE request, or on a channel of the library.
NODE_WAIT_PATTERN = re.compile("request|futex|unix|poll|packets")
WAIT_NAMES = {"lock": "locks", "journal": "journal", "page_read": "page reads", "ping": "pings",
              "other": "other waits"}

Totals = dict[str, float]


def read_metrics(url: str) -> str:
    with urllib.request.urlopen(url, timeout=10) as response:
        return str(response.read().decode())


def parse_metrics(text: str) -> Totals:
    return {f"{name}:{label}" if label else name: float(value)
            for name, label, value in METRIC_PATTERN.findall(text)}


def read_machine_ticks() -> Totals:
    ticks = [float(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    return {"all": sum(ticks), "idle": ticks[3] + ticks[4], "steal": ticks[7]}


def read_disk_counters(path: Path | None) -> Totals:
    if path is None or not path.exists():  # tmpfs has no disk.
        return {}
    fields = [float(field) for field in path.read_text().split()]
    return {"reads": fields[0], "read_ms": fields[3], "writes": fields[4],
            "written_bytes": 512 * fields[6], "write_ms": fields[7]}


def read_wait_channels(pid: int) -> Iterator[str]:
    """Yields the kernel function in which each descendant's delivering threads sleep."""
    try:
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            if int(thread_id) != pid:
                yield Path(f"/proc/{pid}/task/{thread_id}/wchan").read_text()
        child_pids = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    except (FileNotFoundError, ProcessLookupError):
        return
    for child_pid in child_pids:
        yield from read_wait_channels(int(child_pid))


def subtract_totals(first: Totals, last: Totals) -> Totals:
    return {name: value - first.get(name, 0) for name, value in last.items()
            if value != first.get(name, 0)}


def record_profile(urls: dict[str, str], disk_path: Path | None, command: list[str]) -> None:
    samples: list[dict[str, Any]] = []
    for url in urls.values():  # An unreachable daemon must not leave the generator running.
        read_metrics(url)
    with tempfile.TemporaryFile() as output:
        generator = subprocess.Popen(command, stdout=output)
        while generator.poll() is None:
            start_time = time.time()
            samples.append({"time": start_time, "machine": read_machine_ticks(),
                            "disk": read_disk_counters(disk_path),
                            "channels": Counter(read_wait_channels(generator.pid)),
                            "metrics": {name: read_metrics(url) for name, url in urls.items()}})
            time.sleep(max(start_time + SAMPLE_INTERVAL_SECONDS - time.time(), 0))
        output.seek(0)
        text = output.read().decode()
    if generator.returncode != 0:
        sys.exit(f"the benchmark exited with {generator.returncode}: {text[:1000]}")
    result = json.loads(text)
    start_time = result["timeline_start_unix_seconds"]
    samples = [sample for sample in samples
               if -SAMPLE_INTERVAL_SECONDS / 2 <= sample["time"] - start_time <= result["seconds"]]
    if len(samples) < 2:
        sys.exit(f"a load of {result['seconds']:.1f} s is too short for two samples")
    first, last = samples[0], samples[-1]
    print(json.dumps({
        "result": result,
        "seconds": last["time"] - first["time"],
        "machine": subtract_totals(first["machine"], last["machine"]),
        "disk": subtract_totals(first["disk"], last["disk"]),
        "channels": sum((sample["channels"] for sample in samples), Counter[str]()),
        "daemons": {name: subtract_totals(parse_metrics(first["metrics"][name]),
                                          parse_metrics(last["metrics"][name])) for name in urls}}))


def sum_totals(all_totals: Iterable[Totals]) -> Totals:
    result: Totals = defaultdict(float)
    for totals in all_totals:
        for name, value in totals.items():
            result[name] += value
    return result


def count_sampled_deliveries(totals: Totals) -> float:
    return max(totals["fs_operation_seconds_count:rename"] +
               totals["fs_operation_seconds_count:put"], 1)


def get_mean_ms(totals: Totals, name: str, label: str = "") -> float:
    return 1000 * totals[f"{name}_sum{label}"] / max(totals[f"{name}_count{label}"], 1)


def collect_nodes(profiles: list[dict[str, Any]]) -> list[Totals]:
    """Returns each node's metrics and the sums of its mounts, in the order of finishing."""
    nodes = []
    for profile in profiles:
        node_ids = sorted(int(name.removeprefix("node-")) for name in profile["daemons"]
                          if name.startswith("node-"))
        mount_count = len(profile["result"]["mounts"]) // len(node_ids)
        for index, node_id in enumerate(node_ids):
            mounts = profile["result"]["mounts"][index * mount_count:(index + 1) * mount_count]
            node = sum_totals([*mounts, profile["daemons"][f"node-{node_id}"], profile["machine"]])
            node.update(id=node_id, seconds=profile["seconds"],
                        finish_seconds=max(mount["finish_seconds"] for mount in mounts))
            nodes.append(node)
    return sorted(nodes, key=lambda node: node["finish_seconds"])


def split_latency(totals: Totals, kernel_lock_share: float) -> Totals:
    """Returns milliseconds for each delivery, which add up to the mean latency."""
    scale = 1000 / totals["deliveries"]
    sampled_scale = 1000 / count_sampled_deliveries(totals)
    sleep_seconds = totals["call_seconds"] - totals["cpu_seconds"] - totals["run_queue_seconds"]
    terms = {"late start": (totals["latency_seconds"] - totals["call_seconds"]) * scale,
             "generator CPU": totals["cpu_seconds"] * scale,
             "generator runnable": totals["run_queue_seconds"] * scale,
             "kernel locks": sleep_seconds * kernel_lock_share * scale,
             "node CPU": totals["thread_cpu_seconds_total:main"] * sampled_scale}
    for label, name in WAIT_NAMES.items():
        terms[name] = totals[f"fs_wait_seconds_sum:{label}"] * sampled_scale
    return terms | {"node queue": totals["latency_seconds"] * scale - sum(terms.values())}


def format_terms(terms: Totals, minimum: float = 0) -> str:
    return ", ".join(f"{name} {value:.2f}" for name, value in terms.items()
                     if abs(value) >= minimum)


def print_waits(total: Totals, servers: Totals, terms: Totals) -> None:
    delivery_count = count_sampled_deliveries(total)
    wait_count = total["fs_wait_seconds_count:journal"] / delivery_count
    write_ms = wait_count * get_mean_ms(total, "journal_write_seconds")
    array_ms = wait_count * get_mean_ms(servers, "block_server_request_seconds",
                                        ":durable_write_or_flush")
    commit_ms = 1000 * servers["block_storage_commit_seconds_total"] / max(
        servers["block_storage_commits_total"], 1)
    print(f"journal: {wait_count:.1f} waits = array {array_ms:.2f} (a disk commit takes "
          f"{commit_ms:.2f}), network {write_ms - array_ms:.2f}, "
          f"order {terms['journal'] - write_ms:.2f}; "
          f"held packets {1000 * total['net_send_hold_seconds_sum'] / delivery_count:.2f}")
    print(f"locks: {total['fs_wait_seconds_count:lock'] / delivery_count:.2f} waits, revocation "
          f"{1000 * servers['lock_server_queue_seconds_sum'] / delivery_count:.2f} ms; counts: " +
          format_terms({name: total[f"{metric}_total"] / delivery_count for name, metric in {
              "requests": "lock_client_requests", "revocations": "lock_client_revocations",
              "page reads": "fs_page_reads", "records": "journal_records",
              "sends": "net_send_calls", "FUSE": "fuse_requests"}.items()}))


def print_disk(disk: Totals, delivery_count: float) -> None:
    print(f"disk: {disk['writes'] / delivery_count:.2f} writes of "
          f"{disk['write_ms'] / max(disk['writes'], 1):.2f} ms, "
          f"{disk['written_bytes'] / delivery_count / 1000:.1f} kB, "
          f"{disk['reads'] / delivery_count:.2f} reads of "
          f"{disk['read_ms'] / max(disk['reads'], 1):.2f} ms")


def print_tail(nodes: list[Totals], kernel_lock_share: float) -> None:
    print("finished, s: " + format_terms(
        {f"{percent}%": nodes[math.ceil(len(nodes) * percent / 100) - 1]["finish_seconds"]
         for percent in (10, 50, 90, 100)}))
    size = math.ceil(len(nodes) / 10)
    for name, start in {"first": 0, "middle": (len(nodes) - size) // 2,
                        "last": len(nodes) - size}.items():
        group = nodes[start:start + size]
        totals = sum_totals(group)
        node_ids = ",".join(f"{node['id']:.0f}" for node in group[-7:])
        runnable_ms = 1000 * totals["thread_run_queue_seconds_total:main"] / \
            count_sampled_deliveries(totals)
        print(f"{name} ({node_ids}): {format_terms(split_latency(totals, kernel_lock_share), 0.1)};"
              f" node runnable {runnable_ms:.2f}, steal {totals['steal'] / totals['all']:.0%}")


def format_thread_shares(totals: Totals, thread: str, seconds: float) -> str:
    return "/".join(f"{100 * totals.get(f'thread_{kind}_seconds_total:{thread}', 0) / seconds:.0f}"
                    for kind in ("cpu", "run_queue"))


def print_threads(profile: dict[str, Any], total: Totals) -> None:
    shares = defaultdict(list, nodes=[format_thread_shares(total, "main", total["seconds"])])
    for daemon, totals in profile["daemons"].items():
        for name in totals:
            metric, _, thread = name.partition(":")
            if metric == "thread_cpu_seconds_total" and not daemon.startswith("node"):
                shares[(daemon if thread == "main" else thread).rstrip("-0123456789")].append(
                    format_thread_shares(totals, thread, profile["seconds"]))
    print("busy/runnable, %: " + "; ".join(f"{name} {' '.join(values)}"
                                           for name, values in shares.items()) +
          f"; CPUs idle {100 * total['idle'] / total['all']:.0f}")


def print_report(profiles: list[dict[str, Any]]) -> None:
    """The profile that has the servers' metrics is the first."""
    result = profiles[0]["result"]
    nodes = collect_nodes(profiles)
    total = sum_totals(nodes)
    servers = sum_totals(totals for name, totals in profiles[0]["daemons"].items()
                         if not name.startswith("node"))
    channels = sum_totals(profile["channels"] for profile in profiles)
    # A running thread shows 0. One that waits for a lock shows the lock's caller.
    sleeps = {name: count for name, count in channels.items()
              if name != "0" and "nanosleep" not in name}
    kernel_lock_share = sum(count for name, count in sleeps.items()
                            if not NODE_WAIT_PATTERN.search(name)) / max(sum(sleeps.values()), 1)
    print(f"profile: {result['rate']:.0f}/s, {result['deliveries']} in {result['seconds']:.2f} s, "
          f"{result['verified']} of {result['acknowledged']} verified")
    print(f"p50/p99, ms: delivery {result['p50_ms']:.1f}/{result['p99_ms']:.1f}, " + ", ".join(
        f"{step} {result['step_p50_ms'][step]:.2f}/{p99_ms:.2f}"
        for step, p99_ms in result["step_p99_ms"].items() if p99_ms > 0))
    terms = split_latency(total, kernel_lock_share)
    print(f"mean {sum(terms.values()):.2f} ms = {format_terms(terms)}")
    print_waits(total, servers, terms)
    if profiles[0]["disk"]:
        print_disk(sum_totals([profiles[0]["disk"]]), count_sampled_deliveries(total))
    print_tail(nodes, kernel_lock_share)
    print_threads(profiles[0], total)
    if os.environ.get("ALL_COUNTERS") == "1":
        print(format_terms({name.removesuffix("_total"): value / count_sampled_deliveries(total)
                            for name, value in sorted(sum_totals([total, servers]).items())
                            if name.endswith("_total") and "bytes" not in name}, 0.005))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    actions = parser.add_subparsers(dest="action", required=True)
    record = actions.add_parser("record")
    record.add_argument("--daemon", nargs=2, action="append", metavar=("NAME", "URL"),
                        required=True, help="block, lock-K or node-N, and its metrics")
    record.add_argument("--disk", type=Path, help="the file `stat` of the volume's disk, in sysfs")
    record.add_argument("command", nargs="+")
    actions.add_parser("report")
    arguments = parser.parse_args()
    if arguments.action == "record":
        record_profile(dict(arguments.daemon), arguments.disk, arguments.command)
    elif profiles := [json.loads(line) for line in sys.stdin]:
        print_report(sorted(profiles, key=lambda profile: "block" not in profile["daemons"]))
    else:
        sys.exit("no profile on standard input")


if __name__ == "__main__":
    main()
