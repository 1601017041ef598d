"""Temporary filesystems for the mail servers: a tandemfs cluster, or ext4.

TANDEMFS is the program (default: build/tandemfs), and TMPDIR where the image goes.
CLUSTER_OPTIONS are added to `cluster up`.
"""

import collections
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
TANDEMFS = os.environ.get("TANDEMFS", SCRIPT_DIRECTORY / "../../build/tandemfs")
COMMAND_TIMEOUT_SECONDS = 600


def run_command(*command: str | Path) -> bytes:
    return subprocess.run(
        command, check=True, stdout=subprocess.PIPE, timeout=COMMAND_TIMEOUT_SECONDS).stdout


def wait_until(condition: Callable[[], bool], description: str,
               timeout_seconds: float = 60) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within {timeout_seconds} s")
        time.sleep(0.005)


@contextlib.contextmanager
def create_temporary_directory(parent_directory: str) -> Iterator[Path]:
    # SIGTERM, as from timeout(1), must unwind the stack, or it would leave mounts behind.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(128 + signal.SIGTERM))
    directory = Path(tempfile.mkdtemp(prefix="tandemfs-mail.", dir=parent_directory))
    directory.chmod(0o755)
    try:
        yield directory
    finally:
        run_command("rm", "-rf", "--one-file-system", directory)


class Cluster:
    def __init__(self, directory: Path, node_count: int) -> None:
        self.directory = directory
        self.mounts = [directory / "mnt" / str(node) for node in range(node_count)]

    def restart_dead_processes(self) -> None:
        run_command(TANDEMFS, "cluster", "up", self.directory)

    def send_signal(self, process_name: str, signal_number: int) -> None:
        os.kill(self._read_pid(process_name), signal_number)

    def read_counters(self) -> collections.Counter[str]:
        """Returns each counter's sum over the nodes, and their CPU time as `cpu_us`."""
        counters: collections.Counter[str] = collections.Counter()
        for node in range(len(self.mounts)):
            name = f"node-{node}"
            line_count = len(self._read_counter_lines(name))
            self.send_signal(name, signal.SIGUSR1)
            wait_until(lambda: len(self._read_counter_lines(name)) > line_count, "counter line")
            for field in self._read_counter_lines(name)[-1].split():
                counter_name, _, value = field.partition("=")
                if value.isdigit():
                    counters[counter_name] += int(value)
            schedstat = Path(f"/proc/{self._read_pid(name)}/schedstat").read_text()
            counters["cpu_us"] += int(schedstat.split()[0]) // 1000
        return counters

    def _read_pid(self, process_name: str) -> int:
        return int((self.directory / "run" / f"{process_name}.pid").read_text())

    def _read_counter_lines(self, process_name: str) -> list[str]:
        log = (self.directory / "log" / f"{process_name}.log").read_text(errors="replace")
        return [line for line in log.split("\n")[:-1] if "counters:" in line]


class LocalVolume:
    """One mount that stands for every node's."""

    def __init__(self, mount: Path, node_count: int) -> None:
        self.mounts = [mount] * node_count

    def read_counters(self) -> collections.Counter[str]:
        return collections.Counter()


Volume = Cluster | LocalVolume


@contextlib.contextmanager
def start_cluster(node_count: int, flush_latency_ms: float,
                  log_directory: Path | None = None) -> Iterator[Cluster]:
    with create_temporary_directory(os.environ.get("TMPDIR", "/var/tmp")) as directory:
        cluster = Cluster(directory / "cluster", node_count)
        try:
            run_command(
                TANDEMFS, "cluster", "up", cluster.directory, f"--nodes={node_count}",
                f"--flush-latency={flush_latency_ms * 1000:.0f}us", "--metrics-address=off",
                *os.environ.get("CLUSTER_OPTIONS", "").split())
            yield cluster
        finally:
            run_command(TANDEMFS, "cluster", "down", cluster.directory)
            if log_directory:
                shutil.copytree(cluster.directory / "log", log_directory, dirs_exist_ok=True)


@contextlib.contextmanager
def mount_ext4(node_count: int, flush_latency_ms: float) -> Iterator[LocalVolume]:
    """Mounts ext4 on a loop device, whose file is served by nbdkit if a flush has added latency."""
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(
            create_temporary_directory(os.environ.get("TMPDIR", "/var/tmp")))
        image, export, mount = directory / "image", directory / "export", directory / "mount"
        run_command("truncate", "--size=16G", image)
        # Lazy initialization would write inode tables during the measurement.
        run_command("mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0", image)
        if flush_latency_ms:
            export.mkdir()
            server = subprocess.Popen([
                "nbdfuse", export, "--command", "nbdkit", "--single", "--exit-with-parent",
                "python", SCRIPT_DIRECTORY / "flush_latency_plugin.py", f"file={image}",
                f"flush_latency_ms={flush_latency_ms}"], start_new_session=True)
            stack.callback(server.wait, COMMAND_TIMEOUT_SECONDS)
            image = export / "nbd"
            wait_until(image.exists, "file of nbdfuse")
            # The kernel detaches the loop device some time after its filesystem's unmount.
            stack.callback(run_command, "umount", "--lazy", export)
        mount.mkdir()
        run_command("mount", "-o", "loop", image, mount)
        stack.callback(run_command, "umount", mount)
        yield LocalVolume(mount, node_count)


def start_volume(system: str, node_count: int, flush_latency_ms: float,
                 log_directory: Path | None = None) -> contextlib.AbstractContextManager[Volume]:
    if system == "ext4":
        return mount_ext4(node_count, flush_latency_ms)
    return start_cluster(node_count, flush_latency_ms, log_directory)
