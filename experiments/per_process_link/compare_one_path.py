#!/usr/bin/env python3
"""Runs bench/mail/measure.py with the servers of node 0 on one path.

Usage: compare_one_path.py plain|preload|link [OPTION of measure.py...]

With `link`, that path leads each process to one of 8 mounts. A bind mount of the symbolic link
/proc/self resolves to the name PID in its own directory, where another link leads to mount PID % 8.
A product would serve those links by FUSE, with permanent timeouts. Here they are on tmpfs, which
costs a path walk the same, and needs a small kernel.pid_max. See journal/one-path.md.
"""

import contextlib
import ctypes
import importlib
import os
import shutil
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
MOUNT_COUNT = 8
MAX_LINK_COUNT = 1 << 22
AT_FDCWD, AT_SYMLINK_NOFOLLOW, OPEN_TREE_CLONE, MOVE_MOUNT_F_EMPTY_PATH = -100, 0x100, 1, 4
UMOUNT_NOFOLLOW = 8

sys.path.insert(0, str(REPOSITORY / "bench/mail"))
measure: Any = importlib.import_module("measure")
volumes: Any = importlib.import_module("volumes")
libc = ctypes.CDLL(None, use_errno=True)


def check_result(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


@contextlib.contextmanager
def create_per_process_link(directory: Path, mounts: list[Path]) -> Iterator[Path]:
    pid_max = int(Path("/proc/sys/kernel/pid_max").read_text())
    if pid_max >= MAX_LINK_COUNT:
        raise ValueError(f"kernel.pid_max is {pid_max}, expected less than {MAX_LINK_COUNT}")
    for pid in range(pid_max):
        (directory / str(pid)).symlink_to(mounts[pid % len(mounts)])
    link = directory / "self"
    link.symlink_to("unmounted")
    source = check_result(
        libc.open_tree(AT_FDCWD, b"/proc/self", OPEN_TREE_CLONE | AT_SYMLINK_NOFOLLOW))
    check_result(libc.move_mount(source, b"", AT_FDCWD, bytes(link), MOVE_MOUNT_F_EMPTY_PATH))
    os.close(source)
    try:
        yield link
    finally:
        check_result(libc.umount2(bytes(link), UMOUNT_NOFOLLOW))


def main() -> None:
    method = sys.argv.pop(1)
    options = measure.parse_options()
    if method == "link":
        os.environ["CLUSTER_OPTIONS"] = (
            f"{os.environ.get('CLUSTER_OPTIONS', '')} --mounts-per-node={MOUNT_COUNT}")
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(volumes.start_volume("tandemfs", 2, options.flush_latency_ms))
        server_directory = stack.enter_context(volumes.create_temporary_directory("/dev/shm"))
        if method == "link":
            (server_directory / "links").mkdir()
            cluster.mounts[0] = stack.enter_context(create_per_process_link(
                server_directory / "links", sorted(cluster.mounts[0].parent.glob("0*"))))
        elif method == "preload":
            library = shutil.copy(Path(volumes.TANDEMFS).with_name("libtandemfs-preload.so"),
                                  server_directory)
            options.postfix.append(f"import_environment = MAIL_CONFIG TZ LD_PRELOAD={library}")
            options.dovecot.append(f"import_environment = $import_environment LD_PRELOAD={library}")
        benchmark = measure.Benchmark(options, cluster, server_directory, stack)
        for step in options.steps:
            getattr(benchmark, f"measure_{step}")()
        benchmark.verify_mailboxes()


if __name__ == "__main__":
    main()
