#!/usr/bin/env python3
"""Usage: lose_message.py mdbox|sdbox|maildir DIRECTORY [--control]

Kills one IMAP session during an APPEND while another session's APPEND is incomplete, and exits with
1 if Dovecot loses the latter after confirming it. --control omits the kill. Run it as root.
"""
import os
import pathlib
import subprocess
import sys
import tempfile
import time

MAIL_UID = 65534
BODY_HALF = (b"x" * 62 + b"\r\n") * 4096


class Session:
    def __init__(self, home: str) -> None:
        self.process = subprocess.Popen(
            ["/usr/lib/dovecot/imap", "-c", f"{home}/dovecot.conf"], bufsize=0,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, env={"HOME": home, "USER": "user"},
            user=MAIL_UID, group=MAIL_UID, extra_groups=[], cwd="/")

    def run_command(self, command: bytes) -> bytes:
        assert self.process.stdin and self.process.stdout
        self.process.stdin.write(command + b"\r\n")
        lines = []
        for line in self.process.stdout:
            lines.append(line)
            if line.startswith(b"a "):
                break
        return b"".join(lines)

    def start_append(self, subject: bytes) -> "Session":
        assert self.process.stdin
        header = b"Subject: %s\r\n\r\n" % subject
        size = len(header) + 2 * len(BODY_HALF)
        self.process.stdin.write(b"a APPEND INBOX {%d+}\r\n" % size + header + BODY_HALF)
        time.sleep(1)
        return self

    def finish_append(self) -> None:
        response = self.run_command(BODY_HALF)
        assert b"a OK" in response, response

    def log_out(self) -> None:
        self.process.communicate(b"a LOGOUT\r\n")


def main() -> int:
    with tempfile.TemporaryDirectory(dir=sys.argv[2]) as home:
        os.chown(home, MAIL_UID, MAIL_UID)
        pathlib.Path(home, "dovecot.conf").write_text(
            f"mail_location = {sys.argv[1]}:~/mail\nmmap_disable = yes\nssl = no\n")
        slow, victim, other = (Session(home) for _ in range(3))
        slow.start_append(b"first").finish_append()
        slow.start_append(b"confirmed")  # Locks m.1.
        victim.start_append(b"second").finish_append()  # Creates m.2.
        victim.start_append(b"interrupted")
        if "--control" in sys.argv:
            victim.finish_append()
        else:
            victim.process.kill()
        victim.log_out()
        other.start_append(b"third").finish_append()  # Finds the partial message in m.2.
        other.run_command(b"a SELECT INBOX")  # Rebuilds the storage, and replaces m.1 too.
        other.log_out()
        slow.finish_append()
        slow.log_out()

        # The first sessions may be disconnected by a further rebuild.
        for _ in range(3):
            reader = Session(home)
            output = reader.process.communicate(
                b"a SELECT INBOX\r\nb FETCH 1:* BODY[]\r\nc LOGOUT\r\n")[0]
        is_lost = b"Subject: confirmed\r\n\r\n" + 2 * BODY_HALF not in output
        print("lost:" if is_lost else "fetched:",
              [path.name for path in pathlib.Path(home).rglob("*")
               if path.is_file() and b"Subject: confirmed" in path.read_bytes()])
        return int(is_lost)


if __name__ == "__main__":
    sys.exit(main())
