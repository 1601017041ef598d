"""Run as root with the path of tandemfs. Prints the cost of a node that is paused repeatedly."""

import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

PHASE_SECONDS = 10


def measure_phase(directory: Path, stopped_seconds: float, running_seconds: float) -> None:
    name = f"{stopped_seconds}-{running_seconds}"
    slow_path, healthy_path = (directory / f"mnt/{index}" / name for index in (0, 1))
    (slow_path / "a/b/c").mkdir(parents=True)
    holder = subprocess.Popen(["flock", "-F", str(slow_path / "lock"), "sleep", "60"])
    time.sleep(1)
    waiter = subprocess.Popen(["flock", str(healthy_path / "lock"), "true"])
    deadline = time.monotonic() + PHASE_SECONDS
    durations: list[float] = []

    def write_files(path: Path, results: list[float]) -> None:
        while time.monotonic() < deadline:
            start_time = time.monotonic()
            descriptor = os.open(path / "a/b/c/file", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
            results.append(time.monotonic() - start_time)
            os.write(descriptor, b"data")
            os.close(descriptor)

    threads = [
        threading.Thread(target=write_files, args=(slow_path, [])),
        threading.Thread(target=write_files, args=(healthy_path, durations)),
    ]
    for thread in threads:
        thread.start()
    process_id = int((directory / "run/node-0.pid").read_text().split()[0])
    while time.monotonic() < deadline:
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(stopped_seconds)
        os.kill(process_id, signal.SIGCONT)
        time.sleep(running_seconds)
    for thread in threads:
        thread.join()
    slow_path.stat()
    time.sleep(1)
    print(
        f"stopped {stopped_seconds} s, running {running_seconds} s: "
        f"longest open {max(durations):.1f} s, lock holder killed: {holder.poll() is not None}",
        flush=True,
    )
    holder.kill()
    holder.wait()
    waiter.wait()


def run_phases(program: str) -> None:
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        subprocess.run([program, "cluster", "up", directory, "--nodes", "2"], check=True)
        try:
            for phase in ((0.4, 0.0002), (0.8, 0.0002), (0.8, 0.05), (1.5, 0.05)):
                measure_phase(Path(directory), *phase)
        finally:
            subprocess.run([program, "cluster", "down", directory], check=True)


if __name__ == "__main__":
    run_phases(sys.argv[1])
