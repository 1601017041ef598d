#!/usr/bin/env python3
"""Usage: service_manager.py COMMAND...

A mock of systemd's notification socket and file descriptor store. Runs COMMAND again after each
failure, forwards SIGTERM, and prints each readiness notification and exit.
"""

import fcntl
import os
import select
import signal
import socket
import sys
import time

FIRST_PASSED_DESCRIPTOR = 3
RESTART_DELAY_SECONDS = 0.1

Store = list[tuple[str, int]]


def start_service(command: list[str], store: Store) -> int:
    process_id = os.fork()
    if process_id != 0:
        return process_id
    end = FIRST_PASSED_DESCRIPTOR + len(store)
    copies = [fcntl.fcntl(descriptor, fcntl.F_DUPFD_CLOEXEC, end) for _, descriptor in store]
    for target, descriptor in enumerate(copies, FIRST_PASSED_DESCRIPTOR):
        os.dup2(descriptor, target)
    if store:
        os.environ.update(LISTEN_PID=str(os.getpid()), LISTEN_FDS=str(len(store)),
                          LISTEN_FDNAMES=":".join(name for name, _ in store))
    os.execvp("setpriv", ["setpriv", "--pdeathsig", "KILL", *command])


def handle_notification(listener: socket.socket, store: Store) -> None:
    message, descriptors, _, _ = socket.recv_fds(listener, 4096, 253)
    fields = dict(line.split("=", 1) for line in message.decode().splitlines())
    if "READY" in fields:
        print("service is ready", flush=True)
    if "FDSTOREREMOVE" in fields:
        for entry in [entry for entry in store if entry[0] == fields["FDNAME"]]:
            store.remove(entry)
            os.close(entry[1])
    for descriptor in descriptors:
        os.set_inheritable(descriptor, False)
        store.insert(0, (fields["FDNAME"], descriptor))


def run_service(command: list[str], listener: socket.socket, store: Store) -> int:
    process_id = start_service(command, store)
    signal.signal(signal.SIGTERM, lambda number, _: os.kill(process_id, number))
    process = os.pidfd_open(process_id)
    while listener in select.select([listener, process], [], [])[0]:
        handle_notification(listener, store)
    os.close(process)
    return os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])


def main() -> None:
    listener = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    listener.bind("")  # An unused abstract address.
    os.environ["NOTIFY_SOCKET"] = "@" + listener.getsockname()[1:].decode()
    store: Store = []
    while True:
        exit_code = run_service(sys.argv[1:], listener, store)
        print(f"service exited with {exit_code} and {len(store)} stored files", flush=True)
        if exit_code == 0:
            return
        time.sleep(RESTART_DELAY_SECONDS)


if __name__ == "__main__":
    main()
