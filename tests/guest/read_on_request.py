"""Usage: read_on_request.py MOUNT_COMMAND...

Runs in the guest of GuestNode. Mounts a node, and makes the calls in READS for each line on
/dev/ttyS2. Answers with two JSON objects: the results within EARLY_TIMEOUT_SECONDS, and then all.
"""

import json
import mmap
import os
import resource
import subprocess
import sys
import time
import tty
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from threading import Thread

MOUNT_POINT = Path("/run/tandemfs")
EARLY_TIMEOUT_SECONDS = 2
READS = {
    "pread": lambda descriptor: os.pread(descriptor, 100, 0).decode(),
    "fstat": lambda descriptor: os.fstat(descriptor).st_size,
    "open": lambda _: (MOUNT_POINT / "replaced").read_text(),
    "lookup_created": lambda _: (MOUNT_POINT / "created").exists(),
    "lookup_removed": lambda _: (MOUNT_POINT / "removed").exists(),
    "directory_mode": lambda _: oct((MOUNT_POINT / "directory").stat().st_mode),
    "open_moved": lambda _: can_open(MOUNT_POINT / "directory/moved"),
    "readdir": lambda _: sorted(os.listdir(MOUNT_POINT)),
}


def can_open(path):
    """Sends no request for `path` itself if the kernel has cached its entry."""
    try:
        os.close(os.open(path, os.O_PATH))
    except FileNotFoundError:
        return False
    return True


def mount_node(command):
    subprocess.run(["ip", "address", "add", "10.0.2.15/24", "dev", "eth0"], check=True)
    subprocess.run(["ip", "link", "set", "eth0", "up"], check=True)
    MOUNT_POINT.mkdir()
    node = subprocess.Popen([*command, MOUNT_POINT])
    while not MOUNT_POINT.is_mount():
        if node.poll() is not None:
            sys.exit(f"the node exited with status {node.returncode}")
        time.sleep(0.1)


def wait_until_entries_are_cached():
    """The thread sleeps in each request: four for an open, and at most two with cached entries."""
    open_count = 20
    while True:
        initial_count = resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw
        for _ in range(open_count):
            can_open(MOUNT_POINT / "directory/moved")
        if resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw - initial_count < 2.5 * open_count:
            return


def keep_directory_cached():
    while True:
        (MOUNT_POINT / "directory").stat()
        can_open(MOUNT_POINT / "directory/moved")
        time.sleep(0.002)


def read_mapping(mapping):
    """Copies in a system call, so that a blocked page fault does not hold the interpreter lock."""
    reader, writer = os.pipe()
    return os.read(reader, os.write(writer, mapping)).decode()


def serve_requests(port):
    wait_until_entries_are_cached()
    Thread(target=keep_directory_cached, daemon=True).start()
    descriptor = os.open(MOUNT_POINT / "overwritten", os.O_RDONLY)
    if "user.is_mapped" in os.listxattr(descriptor):
        mapping = mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
        READS["mapping"] = lambda _: read_mapping(mapping)
    port.write(b"ready\n")
    # Concurrent, so that no call starts only after another has waited for the node's rejoin.
    with ThreadPoolExecutor(len(READS)) as executor:
        while port.readline():
            calls = {executor.submit(read, descriptor): name for name, read in READS.items()}
            for timeout in (EARLY_TIMEOUT_SECONDS, None):
                results = {calls[call]: call.result() for call in wait(calls, timeout).done}
                port.write(json.dumps(results).encode() + b"\n")


if __name__ == "__main__":
    mount_node(sys.argv[1:])
    with open("/dev/ttyS2", "r+b", buffering=0) as serial_port:
        tty.setraw(serial_port)
        serve_requests(serial_port)
