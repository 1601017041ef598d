#!/usr/bin/env python3
"""Checks Postfix and Dovecot on several nodes that share mailboxes, while processes fail.

Every node runs both servers. Each client picks a random node for each command.

  sender    submits by SMTP and LMTP to the users `consumed*` and `polled`
  consumer  fetches and expunges in `consumed*`
  reader    delivers by LMTP, and requires the message at once in another node's open session
  folders   creates, fills, renames and deletes IMAP folders, and compares them with a model
  poller    one on each node; lists `polled`'s new/, and requires a new mtime for each new name

At the end, each accepted message must have been expunged or be listed on every node, whole.
Exits with 1 for a violation. Needs root, and the packages of packages.txt. volumes.py lists the
environment variables.
"""

import argparse
import collections
import contextlib
import imaplib
import itertools
import os
import random
import re
import signal
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from messages import CommandRefused, create_message, fetch_keys, read_maildir_keys, require_ok
from servers import Dovecot, ImapClient, Postfix, create_maildir
from volumes import Cluster, Volume, create_temporary_directory, start_volume, wait_until

CONSUMED_USERS = ["consumed0", "consumed1"]
FOLDER_USERS = ["folders0", "folders1", "folders2"]
FOLDER_NAMES = [f"F{index}" for index in range(7)]
# Longer than any stall that a fault of this script causes.
STALE_LOCK_SECONDS = 15
USERS = [*CONSUMED_USERS, *FOLDER_USERS, "polled", "fresh"]
# After any of these, the command may or may not have taken effect. smtplib raises OSError.
CLIENT_ERRORS = (OSError, imaplib.IMAP4.error, CommandRefused)
# Dovecot's list index makes folders return on a local disk too.
DOVECOT_SETTINGS = ["mail_fsync = always", "mailbox_list_index = no"]
LOG_VIOLATIONS = re.compile(r"status=bounced|Panic|Corrupted|Broken|Duplicate file|reappeared")

# The open IMAP connections of one client, by node index.
Sessions = dict[int, ImapClient]


class Checker:
    def __init__(self, options: argparse.Namespace, volume: Volume, server_directory: Path,
                 stack: contextlib.ExitStack) -> None:
        self.options, self.volume = options, volume
        self.roots = [mount / "mail" for mount in volume.mounts]
        self.roots[0].mkdir()
        for user in USERS:
            create_maildir(self.roots[0], user)
        self.postfixes: list[Postfix] = []
        self.dovecots: list[Dovecot] = []
        for node, root in enumerate(self.roots):
            self.postfixes.append(stack.enter_context(
                Postfix(server_directory / f"postfix{node}", f"host{node}", root, USERS)))
            self.dovecots.append(stack.enter_context(Dovecot(
                server_directory / f"dovecot{node}", f"host{node}", root,
                DOVECOT_SETTINGS + options.dovecot)))
        for user in set(USERS) - {"polled"}:
            with self.dovecots[0].connect_reader(user) as client:
                require_ok(client.select())
        self.deadline = time.monotonic() + options.duration
        self.are_deliveries_done = threading.Event()
        self.key_sequence = itertools.count()
        self.accepted_keys: dict[str, set[str]] = {user: set() for user in USERS}
        self.fetched_uids: dict[str, dict[str, set[int]]] = {
            user: collections.defaultdict(set) for user in CONSUMED_USERS}
        self.expunged_keys: set[str] = set()
        self.events: list[str] = []
        self.violations: list[str] = []

    def report_violation(self, description: str) -> None:
        self.violations.append(description)
        print(f"{time.strftime('%T')} VIOLATION: {description}", flush=True)

    def create_key(self) -> str:
        return f"{self.options.seed}-{next(self.key_sequence)}"

    def repeat_command(self, run_command: Callable[[], str], sessions: Sessions) -> None:
        """Calls `run_command` until the deadline, and drops `sessions` after each error."""
        while time.monotonic() < self.deadline:
            try:
                self.events.append(run_command())
            except CLIENT_ERRORS as error:
                self.events.append(re.sub(r"\d+", "N", f"error: {error!r}")[:100])
                sessions.clear()
                time.sleep(0.1)

    def get_session(self, sessions: Sessions, user: str, node: int | None = None) -> ImapClient:
        node = random.randrange(len(self.roots)) if node is None else node
        if node not in sessions:
            sessions[node] = self.dovecots[node].connect_reader(user)
        return sessions[node]

    def submit_message(self, server: Postfix | Dovecot, user: str) -> str:
        key = self.create_key()
        with server.connect_sender() as client:
            client.submit_message(user, create_message(key))
        return key

    def run_sender(self) -> None:
        def send_message() -> str:
            user = random.choice([*CONSUMED_USERS, "polled"])
            # LMTP would move the messages of `polled` out of new/.
            dovecots = self.dovecots if user != "polled" else []
            servers: list[Postfix | Dovecot] = [*self.postfixes, *dovecots]
            server = random.choice(servers)
            self.accepted_keys[user].add(self.submit_message(server, user))
            time.sleep(self.options.send_interval)
            return f"accepted by {type(server).__name__}"

        self.repeat_command(send_message, {})

    def run_consumer(self, user: str) -> None:
        def consume_messages() -> str:
            client = self.get_session(sessions, user)
            if not int(require_ok(client.select())[0]):
                return "empty SELECT"
            keys = fetch_keys(client)
            for uid, key in keys.items():
                self.fetched_uids[user][key].add(uid)
                if key in self.expunged_keys:
                    self.report_violation(f"expunged message {key} is listed with UID {uid}")
            if keys:
                uid_set = ",".join(map(str, keys))
                require_ok(client.uid("STORE", uid_set, "+FLAGS.SILENT", "(\\Deleted)"))
                require_ok(client.uid("EXPUNGE", uid_set))
                # Dovecot reports a failed sync only in an untagged response.
                if failures := client.untagged_responses.pop("NO", None):
                    raise CommandRefused(str(failures))
                self.expunged_keys.update(keys.values())
            return "FETCH and EXPUNGE"

        sessions: Sessions = {}
        self.repeat_command(consume_messages, sessions)

    def run_reader(self) -> None:
        def read_own_delivery() -> str:
            writer_node, reader_node = random.sample(range(len(self.roots)), 2)
            client = self.get_session(sessions, "fresh", reader_node)
            if client.state != "SELECTED":
                require_ok(client.select())
            key = self.submit_message(self.dovecots[writer_node], "fresh")
            self.accepted_keys["fresh"].add(key)
            require_ok(client.noop())
            if failures := client.untagged_responses.pop("NO", None):
                raise CommandRefused(str(failures))
            if list(fetch_keys(client, "*").values()) != [key]:
                self.report_violation(f"node {reader_node} does not show {key} as the last message")
            return "read on another node"

        sessions: Sessions = {}
        self.repeat_command(read_own_delivery, sessions)

    def run_folder_client(self, user: str) -> None:
        def list_folders(client: ImapClient) -> set[str]:
            names = {line.split()[-1].decode() for line in require_ok(client.list())}
            return names - {"INBOX"}

        def read_folder(client: ImapClient, name: str) -> set[str]:
            has_messages = int(require_ok(client.select(name))[0]) > 0
            keys = set(fetch_keys(client).values()) if has_messages else set()
            require_ok(client.unselect())
            return keys

        def change_folder() -> str:
            client = self.get_session(sessions, user)
            # Names are reused, so that a stale entry of the kernel would lead to another directory.
            name, other_name = random.sample(FOLDER_NAMES, 2)
            if name in uncertain_names:
                if name in list_folders(client):
                    # Dovecot opens no folder whose deletion a killed session has begun. If that
                    # session has marked the index, it refuses this DELETE too for some minutes.
                    if uncertain_names[name] == "DELETE":
                        require_ok(client.delete(name))
                        folders.pop(name)
                    else:
                        keys = read_folder(client, name)
                        if not keys >= folders.get(name, set()):
                            self.report_violation(f"{user}/{name} lacks {folders[name] - keys}")
                        folders[name] = keys
                else:
                    folders.pop(name, None)
                del uncertain_names[name]
                return "folder resolved after an error"
            operation = random.choice(["LMTP", "LMTP", "SELECT", "RENAME", "RENAME", "DELETE"])
            if name not in folders:
                operation = "CREATE"
            elif operation == "RENAME" and other_name in {*folders, *uncertain_names}:
                operation = "LIST"
            if operation == "LIST":
                if (list_folders(client) ^ set(folders)) - set(uncertain_names):
                    self.report_violation(f"{user}: LIST differs from {sorted(folders)}")
            elif operation == "SELECT":
                if (keys := read_folder(client, name)) != folders[name]:
                    self.report_violation(f"{user}/{name} has {keys}, expected {folders[name]}")
                    folders[name] = keys
            else:
                changed_names = {name, other_name} if operation == "RENAME" else {name}
                uncertain_names.update(dict.fromkeys(changed_names, operation))
                if operation == "CREATE":
                    require_ok(client.create(name))
                    folders[name] = set()
                elif operation == "LMTP":
                    server = random.choice(self.dovecots)
                    folders[name].add(self.submit_message(server, f"{user}+{name}"))
                elif operation == "RENAME":
                    require_ok(client.rename(name, other_name))
                    folders[other_name] = folders.pop(name)
                else:
                    require_ok(client.delete(name))
                    del folders[name]
                for changed_name in changed_names:
                    del uncertain_names[changed_name]
            return f"folder {operation}"

        sessions: Sessions = {}
        folders: dict[str, set[str]] = {}
        uncertain_names: dict[str, str] = {}
        self.repeat_command(change_folder, sessions)

    def run_poller(self, node: int) -> set[str]:
        """Returns the names that a program finds which lists only after a change of the mtime."""
        directory = self.roots[node] / "polled/Maildir/new"
        names: set[str] = set()
        listed_mtime: int | None = None
        while True:
            is_last_poll = self.are_deliveries_done.is_set()
            mtime = directory.stat().st_mtime_ns
            if listed_mtime is not None and mtime < listed_mtime:
                self.report_violation(f"node {node}: mtime went from {listed_mtime} to {mtime}")
            if mtime != listed_mtime:
                new_names = set(os.listdir(directory))
                if names - new_names:
                    self.report_violation(f"node {node} no longer lists {names - new_names}")
                names, listed_mtime = new_names, mtime
                self.events.append("poll with a new mtime")
            elif random.random() < 0.1 and (hidden_names := set(os.listdir(directory)) - names):
                # Postfix unlinks the temporary name after its link has returned.
                returned_names = [name for name in hidden_names
                                  if (directory / name).stat().st_nlink == 1]
                if returned_names and directory.stat().st_mtime_ns == listed_mtime:
                    self.report_violation(f"node {node}: no new mtime for {returned_names}")
            if is_last_poll:
                return names
            time.sleep(0.003)

    def remove_stale_lock_files(self) -> None:
        """Ends the 2 minutes that other hosts wait for the lock file of a killed session."""
        while not self.are_deliveries_done.wait(2):
            root = random.choice(self.roots)
            maildirs = [root / user / "Maildir" for user in USERS]
            maildirs += [root / user / "Maildir" / f".{name}"
                         for user in FOLDER_USERS for name in FOLDER_NAMES]
            for path in (maildir / "dovecot-uidlist.lock" for maildir in maildirs):
                with contextlib.suppress(FileNotFoundError):
                    if path.stat().st_mtime < time.time() - STALE_LOCK_SECONDS:
                        path.unlink()
                        self.events.append("stale lock file removed")

    def inject_faults(self) -> None:
        generator = random.Random(self.options.seed)
        while self.options.faults and time.monotonic() < self.deadline - 8:
            time.sleep(generator.uniform(2, 6))
            fault = generator.choice(self.options.faults)
            name = f"node-{generator.randrange(len(self.roots))}"
            self.events.append(f"fault {fault}")
            print(time.strftime("%T"), fault, name, flush=True)
            assert isinstance(self.volume, Cluster), "--faults requires --system=tandemfs"
            if fault == "kill":
                self.volume.send_signal(name, signal.SIGKILL)
            elif fault == "pause":
                self.volume.send_signal(name, signal.SIGSTOP)
                try:
                    time.sleep(generator.uniform(0.5, 4))
                finally:
                    self.volume.send_signal(name, signal.SIGCONT)
            else:
                name = "block" if fault == "kill-block" else f"lock-{generator.randrange(3)}"
                self.volume.send_signal(name, signal.SIGKILL)
                time.sleep(0.5)
                self.volume.restart_dead_processes()

    def run_clients(self) -> list[set[str]]:
        with ThreadPoolExecutor(64) as executor:
            pollers = [executor.submit(self.run_poller, node) for node in range(len(self.roots))]
            lock_remover = executor.submit(self.remove_stale_lock_files)
            try:
                clients = [executor.submit(self.run_sender) for _ in range(4)]
                clients += [executor.submit(self.run_consumer, user) for user in CONSUMED_USERS]
                clients += [executor.submit(self.run_folder_client, user) for user in FOLDER_USERS]
                clients.append(executor.submit(self.run_reader))
                self.inject_faults()
                for client in clients:
                    client.result()
                wait_until(lambda: all(map(Postfix.is_queue_empty, self.postfixes)), "empty queue")
            finally:
                self.deadline = 0
                self.are_deliveries_done.set()
            lock_remover.result()
            return [poller.result() for poller in pollers]

    def check_final_state(self, polled_names: list[set[str]]) -> None:
        for node, root in enumerate(self.roots):
            if polled_names[node] != set(os.listdir(root / "polled/Maildir/new")):
                self.report_violation(f"the poller of node {node} has missed a message")
            for user in [*CONSUMED_USERS, "polled", "fresh"]:
                if user == "polled":
                    keys = read_maildir_keys(root / "polled/Maildir")
                else:
                    with self.dovecots[node].connect_reader(user) as client:
                        has_messages = int(require_ok(client.select())[0]) > 0
                        keys = list(fetch_keys(client).values()) if has_messages else []
                fetched_keys = self.fetched_uids.get(user, ())
                if lost_keys := self.accepted_keys[user] - {*keys, *fetched_keys}:
                    self.report_violation(f"node {node}: {user} lacks {lost_keys}")
                if len(keys) != len(set(keys)) or self.expunged_keys.intersection(keys):
                    self.report_violation(f"node {node}: {user} has a duplicate or expunged key")
        for user, uids_by_key in self.fetched_uids.items():
            for key, uids in uids_by_key.items():
                if len(uids) > 1:
                    self.report_violation(f"{user}: {key} had the UIDs {uids}")

    def check_logs(self) -> None:
        for server in self.postfixes + self.dovecots:
            for line in server.read_log().splitlines():
                if LOG_VIOLATIONS.search(line):
                    self.report_violation(f"{server.host_name}: {line}")
                elif isinstance(server, Dovecot) or re.search("status=deferred|warning", line):
                    self.events.append("log: " + re.sub(r"<.*?>|\d+|/\S*/mail/", "", line[16:]))
            if self.options.log_directory:
                log_path = self.options.log_directory / f"{server.directory.name}.log"
                log_path.write_text(server.read_log())


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--system", choices=["tandemfs", "ext4"], default="tandemfs",
                        help="ext4 without faults shows what Dovecot does on any disk")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--duration", type=float, default=60, help="in seconds")
    parser.add_argument("--send-interval", type=float, default=0.03, help="of each sender, in s")
    parser.add_argument("--faults", nargs="*", default=["kill", "pause"],
                        choices=["kill", "pause", "kill-block", "kill-lock"])
    parser.add_argument("--seed", type=int, default=1, help="selects the messages and the faults")
    parser.add_argument("--dovecot", action="append", default=[], metavar="SETTING")
    parser.add_argument("--log-directory", type=Path, help="keeps the logs of all servers")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    if options.log_directory:
        options.log_directory.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as stack:
        volume = stack.enter_context(
            start_volume(options.system, options.nodes, 1, options.log_directory))
        server_directory = stack.enter_context(create_temporary_directory("/dev/shm"))
        checker = Checker(options, volume, server_directory, stack)
        try:
            checker.check_final_state(checker.run_clients())
        finally:
            checker.check_logs()
            for event, count in sorted(collections.Counter(checker.events).items()):
                print(f"{count:7} {event[:240]}")
        counters = volume.read_counters()
        print(*(f"{name}={counters[name]}" for name in (
            "fuse.cached_entries", "fuse.revoked_entries",
            "fuse.early_create_replies", "fuse.repeated_creates", "fuse.prefetched_listings")))
    print(f"{len(checker.violations)} violations")
    return 1 if checker.violations else 0


if __name__ == "__main__":
    sys.exit(main())
