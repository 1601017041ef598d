"""Private instances of Postfix and Dovecot, each with its own host name and Unix sockets."""

import imaplib
import os
import smtplib
import socket
import subprocess
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Self

from volumes import wait_until

MAIL_USER_ID = 65534
MAIL_DOMAIN = "mail.invalid"
# Longer than the 3 minutes after which Dovecot overrides any of its lock files.
CLIENT_TIMEOUT_SECONDS = 200

POSTFIX_SETTINGS = """compatibility_level = 3.6
queue_directory = {directory}/queue
data_directory = {directory}/data
maillog_file_prefixes = {directory}
maillog_file = {directory}/log
myhostname = {host_name}.invalid
inet_protocols = ipv4
inet_interfaces = loopback-only
default_transport = error
relay_transport = error
smtpd_peername_lookup = no
smtpd_relay_restrictions = reject_unauth_destination
in_flow_delay = 0
enable_long_queue_ids = yes
queue_run_delay = 1s
minimal_backoff_time = 1s
maximal_backoff_time = 1s
message_size_limit = 0
mailbox_size_limit = 0
mydestination =
alias_maps =
virtual_mailbox_limit = 0
virtual_mailbox_domains = {domain}
virtual_mailbox_base = {mail_root}
virtual_mailbox_maps = hash:{directory}/mailboxes
virtual_uid_maps = static:{user_id}
virtual_gid_maps = static:{user_id}
default_delivery_status_filter = regexp:{{ {{/^5([0-9.]+ maildir delivery failed.*)/ 4$$1}} }}
"""

# It has no SMTP client, and no TCP port.
POSTFIX_SERVICES = """smtpd unix - - n - - smtpd
cleanup unix n - n - 0 cleanup
qmgr unix n - n 300 1 qmgr
rewrite unix - - n - - trivial-rewrite
bounce unix - - n - 0 bounce
defer unix - - n - 0 bounce
trace unix - - n - 0 bounce
error unix - - n - - error
retry unix - - n - - error
proxymap unix - - n - - proxymap
anvil unix - - n - 1 anvil
virtual unix - n n - - virtual
postlog unix-dgram n - n - 1 postlogd
"""

DOVECOT_SETTINGS = """base_dir = {directory}/run
state_dir = {directory}/state
log_path = {directory}/log
info_log_path = /dev/null
protocols = imap lmtp
ssl = no
disable_plaintext_auth = no
postmaster_address = postmaster@{domain}
sendmail_path = /bin/false
auth_username_format = %Ln
lmtp_save_to_detail_mailbox = yes
mail_max_userip_connections = 0
mail_location = maildir:~/Maildir
passdb {{
  driver = static
  args = password=password
}}
userdb {{
  driver = static
  args = uid={user_id} gid={user_id} home={mail_root}/%n
}}
service imap-login {{
  service_count = 0
  inet_listener imap {{
    port = 0
  }}
  unix_listener {directory}/imap {{
  }}
}}
mmap_disable = yes
"""

# The shell is process 1 of the namespace, so all others die when its standard input closes.
SUPERVISOR_SCRIPT = 'hostname "$0" && { "$@" & cat >/dev/null; }'


def create_maildir(mail_root: Path, user: str, subdirectory: str = "Maildir") -> None:
    home = mail_root / user
    maildir = home / subdirectory
    for path in dict.fromkeys((home, maildir, maildir / "tmp", maildir / "new", maildir / "cur")):
        path.mkdir(0o700)
        os.chown(path, MAIL_USER_ID, MAIL_USER_ID)


def connect_socket(path: str | Path) -> socket.socket:
    connection = socket.socket(socket.AF_UNIX)
    connection.settimeout(CLIENT_TIMEOUT_SECONDS)
    connection.connect(str(path))
    return connection


def is_listening(path: Path) -> bool:
    try:
        connect_socket(path).close()
    except (FileNotFoundError, ConnectionRefusedError):
        return False
    return True


class SubmissionClient(smtplib.LMTP):
    """Speaks SMTP or LMTP on a Unix socket."""

    def __init__(self, path: Path, greeting_command: str) -> None:
        self.ehlo_msg = greeting_command
        super().__init__(str(path), local_hostname="client.invalid", timeout=CLIENT_TIMEOUT_SECONDS)

    def submit_message(self, user: str, message: bytes) -> None:
        self.sendmail(f"sender@{MAIL_DOMAIN}", f"{user}@{MAIL_DOMAIN}", message)


class ImapClient(imaplib.IMAP4):
    def __init__(self, path: Path, user: str) -> None:
        super().__init__(str(path))
        self.login(user, "password")

    def _create_socket(self, timeout: float | None) -> socket.socket:
        return connect_socket(self.host)

    def start_idle(self) -> None:
        self.send(b"idle IDLE\r\n")
        self.read_until(b"+ ")

    def read_until(self, text: bytes) -> None:
        while text not in (line := self.readline()):
            if not line:
                raise EOFError(f"the connection closed before a line with {text!r}")


class MailServer:
    command: list[str | Path]

    def __init__(self, directory: Path, host_name: str, mail_root: Path, socket_path: Path) -> None:
        self.directory, self.host_name, self.mail_root = directory, host_name, mail_root
        self.socket_path = socket_path
        self.process: subprocess.Popen[bytes] | None = None
        directory.mkdir()
        (directory / "log").touch()

    def write_settings(self, name: str, template: str, extra_settings: Iterable[str] = ()) -> None:
        path = self.directory / name
        path.write_text("\n".join([template, *extra_settings, ""]).format(
            directory=self.directory, host_name=self.host_name, mail_root=self.mail_root,
            domain=MAIL_DOMAIN, user_id=MAIL_USER_ID))
        # Postfix waits while its configuration is less than a second old.
        os.utime(path, (time.time() - 60,) * 2)

    def __enter__(self) -> Self:
        self.process = subprocess.Popen(
            ["unshare", "--uts", "--pid", "--kill-child", "sh", "-c", SUPERVISOR_SCRIPT,
             self.host_name, *self.command], stdin=subprocess.PIPE)
        wait_until(lambda: is_listening(self.socket_path), f"socket {self.socket_path}")
        return self

    def __exit__(self, *_: object) -> None:
        assert self.process is not None
        self.process.communicate(timeout=CLIENT_TIMEOUT_SECONDS)

    def read_log(self) -> str:
        return (self.directory / "log").read_text(errors="replace")


class Postfix(MailServer):
    def __init__(self, directory: Path, host_name: str, mail_root: Path, users: Iterable[str],
                 extra_settings: Iterable[str] = (),
                 get_maildir: Callable[[str], str | Path] = "{}/Maildir".format) -> None:
        """`get_maildir` returns a user's Maildir, relative to `mail_root`."""
        super().__init__(directory, host_name, mail_root, directory / "queue/private/smtpd")
        (directory / "queue").mkdir()
        (directory / "etc").mkdir()
        self.write_settings("etc/main.cf", POSTFIX_SETTINGS, extra_settings)
        self.write_settings("etc/master.cf", POSTFIX_SERVICES)
        self.write_settings(
            "mailboxes", "\n".join(f"{user}@{MAIL_DOMAIN} {get_maildir(user)}/" for user in users))
        subprocess.run(["postmap", "-c", directory / "etc", directory / "mailboxes"], check=True)
        self.command = ["postfix", "-c", directory / "etc", "start-fg"]
        self.log_offset, self.delivery_count = 0, 0

    def connect_sender(self) -> SubmissionClient:
        return SubmissionClient(self.socket_path, "ehlo")

    def count_deliveries(self) -> int:
        with open(self.directory / "log", "rb") as log:
            log.seek(self.log_offset)
            complete_lines = log.read().rpartition(b"\n")[0]
        self.log_offset += len(complete_lines)
        self.delivery_count += complete_lines.count(b" status=sent ")
        return self.delivery_count

    def is_queue_empty(self) -> bool:
        # A message is briefly in no directory that a listing has reached, so the log decides.
        log = self.read_log()
        return log.count(": message-id=") == log.count(": removed\n")


class Dovecot(MailServer):
    def __init__(self, directory: Path, host_name: str, mail_root: Path,
                 extra_settings: Iterable[str] = ()) -> None:
        super().__init__(directory, host_name, mail_root, directory / "imap")
        self.write_settings("dovecot.conf", DOVECOT_SETTINGS, extra_settings)
        self.command = ["dovecot", "-F", "-c", directory / "dovecot.conf"]

    def connect_sender(self) -> SubmissionClient:
        return SubmissionClient(self.directory / "run/lmtp", "lhlo")

    def connect_reader(self, user: str) -> ImapClient:
        return ImapClient(self.socket_path, user)
