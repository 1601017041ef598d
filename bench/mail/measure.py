#!/usr/bin/env python3
"""Times Postfix, Dovecot and the tree commands on two servers, or on ext4, with mail sizes.

Server 0 delivers. Server 1 reads, and verifies every message. Counts are sums over all nodes for
each item. The servers' own files, Postfix's queue included, are in /dev/shm. Needs root, and the
packages of packages.txt. volumes.py lists the environment variables.
"""

import argparse
import collections
import contextlib
import itertools
import math
import os
import random
import statistics
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from messages import (LARGE_KEY_PREFIX, create_message, fetch_keys, read_maildir_keys, require_ok,
                      verify_message)
from sender_pool import SenderPool
from servers import MAIL_USER_ID, Dovecot, Postfix, create_maildir
from volumes import Volume, create_temporary_directory, run_command, start_volume, wait_until

DELIVERY_TIMEOUT_SECONDS = 300
DEFAULT_STEPS = ["flush", "large", "postfix", "lmtp", "single", "imap", "tree"]
COLUMNS = {"FUSE": "fuse.requests", "commits": "journal.transactions",
           "flushes": "journal.durable_writes", "locks": "lock.client.requests",
           "block": "block.client.requests", "CPU us": "cpu_us"}


def require_equal_keys(actual_keys: Iterable[str | int],
                       expected_keys: Iterable[str | int]) -> None:
    actual, expected = collections.Counter(actual_keys), collections.Counter(expected_keys)
    if actual != expected:
        raise AssertionError(f"missing {list(expected - actual)}, extra {list(actual - expected)}")


class Benchmark:
    def __init__(self, options: argparse.Namespace, volume: Volume, server_directory: Path,
                 stack: contextlib.ExitStack) -> None:
        self.options, self.volume, self.server_directory = options, volume, server_directory
        self.users = [f"user{index}" for index in range(options.mailboxes)]
        self.expected_keys: dict[str, list[str]] = collections.defaultdict(list)
        self.mail_directory, self.maildir_name = ("", "") if options.flat else ("mail", "Maildir")
        self.roots = [volume.mounts[node] / self.mail_directory for node in (0, -1)]
        self.roots[0].mkdir(exist_ok=True)
        for path in (volume.mounts[0], self.roots[0]):
            path.chmod(options.ancestor_mode)
            if options.ancestor_owner == "mail":
                os.chown(path, MAIL_USER_ID, MAIL_USER_ID)
        all_users = [*self.users, "reader", "idler", "locked"]
        with ThreadPoolExecutor(options.sessions) as executor:
            list(executor.map(
                lambda user: create_maildir(self.roots[0], user, self.maildir_name), all_users))
        mount_parent = volume.mounts[0].parent
        delivery_mounts = dict(zip(all_users, itertools.cycle(volume.mounts[:-1])))
        self.postfix = stack.enter_context(Postfix(
            server_directory / "postfix", "host0", mount_parent, all_users, options.postfix,
            lambda user: self.get_maildir(delivery_mounts[user], user).relative_to(mount_parent)))
        # %NNn is a hash of the user name modulo N, and the name of a mount is its node's index.
        hashed_mount = (mount_parent / f"%{options.server_nodes}Nn" if options.server_nodes > 1
                        else volume.mounts[0])
        self.dovecots = [
            stack.enter_context(Dovecot(
                server_directory / f"dovecot{index}", f"host{index}", self.roots[index],
                [f"mail_location = maildir:{self.get_maildir(mount, '%n')}", *options.dovecot]))
            for index, mount in enumerate((hashed_mount, volume.mounts[-1]))]

    def get_maildir(self, mount: Path, user: str) -> Path:
        return mount / self.mail_directory / user / self.maildir_name

    @contextlib.contextmanager
    def measure_step(self, label: str, item_count: int) -> Iterator[None]:
        counters_before = self.volume.read_counters()
        start_time = time.monotonic()
        yield
        seconds = time.monotonic() - start_time
        counts = self.volume.read_counters() - counters_before
        print(f"{label:34}{item_count / seconds:10.1f}{seconds * 1000 / item_count:10.2f}",
              *(f"{counts[name] / item_count:8.1f}" for name in COLUMNS.values() if counts),
              flush=True)
        if os.environ.get("ALL_COUNTERS") == "1":
            print(*(f"{name}={count / item_count:.2f}" for name, count in sorted(counts.items())
                    if count >= item_count / 100))

    def deliver_messages(self, server: Postfix | Dovecot, key_prefix: str, recipients: list[str],
                         session_count: int, label: str | None = None) -> None:
        """Returns when each recipient's message is in its Maildir. Without `label`, is untimed."""
        messages = []
        for index, user in enumerate(recipients):
            key = f"{key_prefix}-{self.options.seed}-{index}"
            self.expected_keys[user].append(key)
            messages.append((user, create_message(key)))
        initial_count = self.postfix.count_deliveries()
        # The few largest messages can take longer than all others together.
        bulk_count = math.ceil(len(recipients) * 0.95)
        with SenderPool(server.connect_sender, messages, session_count) as senders:

            def has_delivered(count: int) -> bool:
                accepted_count = senders.get_accepted_count()
                if server is self.postfix:
                    return self.postfix.count_deliveries() - initial_count >= count
                return accepted_count >= count

            with self.measure_step(label, len(recipients)) if label else contextlib.nullcontext():
                start_time = time.monotonic()
                senders.start_sending()
                wait_until(lambda: has_delivered(bulk_count), "delivery", DELIVERY_TIMEOUT_SECONDS)
                bulk_rate = bulk_count / (time.monotonic() - start_time)
                wait_until(lambda: has_delivered(len(recipients)), "delivery",
                           DELIVERY_TIMEOUT_SECONDS)
        if label and session_count > 1:
            print(f"{'  the first 95%':34}{bulk_rate:10.1f}")

    def draw_recipients(self, count: int, zipf_exponent: float) -> list[str]:
        weights = [(rank + 1) ** -zipf_exponent for rank in range(len(self.users))]
        return random.Random(self.options.seed).choices(self.users, weights, k=count)

    def measure_deliveries(self, name: str, server: Postfix | Dovecot) -> None:
        count, session_count = self.options.messages, self.options.sessions
        # It starts the server's processes, and lets Dovecot create each mailbox's index.
        self.deliver_messages(server, f"{name}-warmup", self.users, session_count)
        self.deliver_messages(server, "uniform", self.draw_recipients(count, 0), session_count,
                              f"{name}, uniform")
        self.deliver_messages(server, "zipf", self.draw_recipients(count, 1), session_count,
                              f"{name}, Zipf")

    def measure_flush(self) -> None:
        with open(self.volume.mounts[0] / "flush", "wb", buffering=0) as file:
            with self.measure_step("append of 4 KiB and fsync", 200):
                for _ in range(200):
                    file.write(bytes(4096))
                    os.fsync(file.fileno())

    def measure_large(self) -> None:
        content, file_count = random.Random(self.options.seed).randbytes(10 << 20), 3
        with self.measure_step("10 MiB in writes of 4 KiB, fsync", file_count):
            for index in range(file_count):
                with open(self.volume.mounts[0] / f"large{index}", "xb", buffering=0) as file:
                    for offset in range(0, len(content), 4096):
                        file.write(content[offset:offset + 4096])
                    os.fsync(file.fileno())
        for index in range(file_count):
            if (self.volume.mounts[-1] / f"large{index}").read_bytes() != content:
                raise AssertionError(f"file large{index} differs from what was written")

    def measure_postfix(self) -> None:
        self.measure_deliveries("Postfix", self.postfix)

    def measure_lmtp(self) -> None:
        self.measure_deliveries("LMTP", self.dovecots[0])

    def measure_single(self) -> None:
        self.deliver_messages(self.dovecots[0], "first", self.users[:1], 1)
        self.deliver_messages(self.dovecots[0], "serial", self.users[:1] * 100, 1,
                              "LMTP, one session")
        self.deliver_messages(self.dovecots[0], LARGE_KEY_PREFIX, self.users[:1], 1, "LMTP, 10 MiB")
        self.deliver_messages(self.postfix, LARGE_KEY_PREFIX, self.users[:1], 1, "Postfix, 10 MiB")

    def measure_imap(self) -> None:
        count, command_count = 400, 50
        self.deliver_messages(self.postfix, "imap", ["reader"] * count, self.options.sessions)
        with self.dovecots[1].connect_reader("reader") as client:
            with self.measure_step("SELECT, for each new message", count):
                require_ok(client.select())
            for label in ("FETCH 1:*", "FETCH 1:* again"):
                with self.measure_step(label, count):
                    parts = require_ok(client.fetch("1:*", "(BODY.PEEK[])"))
                keys = [verify_message(part[1]) for part in parts if isinstance(part, tuple)]
                require_equal_keys(keys, self.expected_keys["reader"])
            with self.measure_step("STORE, one message at a time", command_count):
                for index in range(command_count):
                    require_ok(client.store(str(count - index), "+FLAGS", "\\Seen"))
            require_ok(client.store(f"1:{count // 2}", "+FLAGS", "\\Deleted"))
            with self.measure_step("EXPUNGE, for each message", count // 2):
                require_ok(client.expunge())
        self.expected_keys["reader"] = keys[count // 2:]
        with self.dovecots[0].connect_reader("reader") as client:
            require_ok(client.select())
            require_equal_keys(fetch_keys(client).values(), self.expected_keys["reader"])
            seen_uids = require_ok(client.uid("SEARCH", "SEEN"))[0].split()
            require_equal_keys(map(int, seen_uids), range(count - command_count + 1, count + 1))

    def measure_idle(self) -> None:
        with contextlib.ExitStack() as stack:
            clients = [self.dovecots[1].connect_reader(user) for user in self.users[:20]]
            clients.append(self.dovecots[1].connect_reader("idler"))
            for client in clients:
                stack.callback(client.shutdown)
                require_ok(client.select())
                client.start_idle()
            time.sleep(3)
            with self.measure_step("IDLE, for each session and second", 5 * len(clients)):
                time.sleep(5)
            delays = []
            for index in range(self.options.idle_messages):
                time.sleep(random.uniform(0, 1.5))
                self.deliver_messages(self.postfix, f"idle{index}", ["idler"], 1)
                start_time = time.monotonic()
                clients[-1].read_until(f"* {index + 1} EXISTS".encode())
                delays.append(time.monotonic() - start_time)
        print(f"IDLE sees a message after {statistics.median(delays):.2f} s (median), "
              f"at most {max(delays):.2f} s")

    def measure_stale_lock(self) -> None:
        """Times a SELECT with new mail, after a machine has died with the mailbox's lock file."""
        self.deliver_messages(self.dovecots[0], "before", ["locked"], 1)
        maildir = self.get_maildir(self.volume.mounts[0], "locked")
        (maildir / "dovecot-uidlist.lock").write_text("999999:deadhost")
        self.deliver_messages(self.postfix, "after", ["locked"], 1)
        with self.dovecots[1].connect_reader("locked") as client:
            with self.measure_step("SELECT with a stale lock file", 1):
                response = client.select()
        print(f"SELECT of 2 messages returns {response}")

    def measure_tree(self) -> None:
        source = self.server_directory / "tree"
        source.mkdir()
        file_count = self.options.tree_files
        for index in range(file_count):
            user = f"user{index // 100}"
            if index % 100 == 0:
                create_maildir(source, user)
            path = source / user / f"Maildir/cur/{1700000000 + index}.M{index}P1.host{index % 8}:2,"
            path.write_bytes(create_message(f"tree-{self.options.seed}-{index}"))
        run_command("tar", "-cf", f"{source}.tar", "-C", source, ".")
        copy_commands = {"cp -a": 'cp -a "$0/." "$1"', "rsync -a": 'rsync -a "$0/" "$1"',
                         "tar x": 'tar -xf "$0.tar" -C "$1"'}
        read_commands = {"find": 'find "$0"', "ls -lR": 'ls -lR "$0"',
                         "grep -r": '! grep -r "^absent text$" "$0"'}
        # Each read command gets a copy that server 1 has not cached.
        for (copy_label, copy_script), (read_label, read_script) in zip(
                copy_commands.items(), read_commands.items()):
            target, copy = (self.volume.mounts[node] / "tree" for node in (0, -1))
            target.mkdir()
            with self.measure_step(copy_label, file_count):
                run_command("sh", "-c", f'{copy_script} && sync -f "$1"', source, target)
            with self.measure_step(read_label, file_count):
                run_command("sh", "-c", read_script, copy)
            run_command("diff", "-r", source, copy)
            with self.measure_step("rm -rf", file_count):
                run_command("sh", "-c", 'rm -rf "$0" && sync -f "$1"', target, target.parent)

    def verify_mailboxes(self) -> None:
        with ThreadPoolExecutor(self.options.sessions) as executor:
            list(executor.map(
                lambda user: require_equal_keys(
                    read_maildir_keys(self.get_maildir(self.volume.mounts[-1], user)),
                    self.expected_keys[user]),
                list(self.expected_keys)))
        print(f"{sum(map(len, self.expected_keys.values()))} stored messages verified")
        for dovecot in self.dovecots:
            print(dovecot.read_log(), end="")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--system", choices=["tandemfs", "ext4"], default="tandemfs")
    parser.add_argument("--steps", nargs="+", default=DEFAULT_STEPS,
                        choices=[*DEFAULT_STEPS, "idle", "stale_lock"])
    parser.add_argument("--flush-latency-ms", type=float, default=1)
    parser.add_argument("--messages", type=int, default=2000, help="for each row")
    parser.add_argument("--tree-files", type=int, default=1000)
    parser.add_argument("--idle-messages", type=int, default=10)
    parser.add_argument("--mailboxes", type=int, default=200)
    parser.add_argument("--sessions", type=int, default=16)
    parser.add_argument("--ancestor-owner", choices=["root", "mail"], default="root",
                        help="the user who owns the directories above the users' homes")
    parser.add_argument("--ancestor-mode", type=lambda text: int(text, 8), default=0o755,
                        help="the mode of those directories")
    parser.add_argument("--flat", action="store_true",
                        help="a Maildir is MOUNT/USER instead of MOUNT/mail/USER/Maildir")
    parser.add_argument("--server-nodes", type=int, default=1,
                        help="the delivering server divides the users among this many nodes")
    parser.add_argument("--seed", type=int, default=1, help="selects sizes and recipients")
    for server in ("postfix", "dovecot"):
        parser.add_argument(f"--{server}", action="append", default=[], metavar="SETTING",
                            help="a line to add to its configuration, with braces doubled")
    parser.add_argument("--tuned", action="store_true",
                        help="use the layout and the settings that docs/mail-servers.md advises")
    options = parser.parse_args()
    if options.tuned:
        options.flat, options.ancestor_owner = True, "mail"
        options.dovecot.append("mailbox_list_index = no")
        options.postfix += ["initial_destination_concurrency = 100",
                            "virtual_destination_concurrency_limit = 100"]
    if options.system == "ext4" and options.server_nodes != 1:
        parser.error("--server-nodes needs --system tandemfs")
    return options


def main() -> None:
    options = parse_options()
    with contextlib.ExitStack() as stack:
        volume = stack.enter_context(
            start_volume(options.system, options.server_nodes + 1, options.flush_latency_ms))
        server_directory = stack.enter_context(create_temporary_directory("/dev/shm"))
        benchmark = Benchmark(options, volume, server_directory, stack)
        print(f"{options.system:34}{'items/s':>10}{'ms':>10}", *(f"{name:>8}" for name in COLUMNS))
        for step in options.steps:
            getattr(benchmark, f"measure_{step}")()
        benchmark.verify_mailboxes()


if __name__ == "__main__":
    main()
