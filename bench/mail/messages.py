"""Messages whose size and content follow from their key, so that any copy can be verified."""

import base64
import imaplib
import random
import re
from pathlib import Path
from typing import Any

# The distribution of `tandemfs bench --sizes mail`: a median of 4 KiB and a mean of 50 KiB.
MEDIAN_BYTES = 4096
SIGMA = 2.26
MAX_BYTES = 25_000_000
# A key with this prefix has a body of 10 MiB.
LARGE_KEY_PREFIX = "large"


def create_body(key: str) -> bytes:
    generator = random.Random(key)
    size = min(MEDIAN_BYTES * generator.lognormvariate(0, SIGMA), MAX_BYTES)
    if key.startswith(LARGE_KEY_PREFIX):
        size = 10 << 20
    # Base64 makes a line of 77 bytes from 57.
    return base64.encodebytes(generator.randbytes(1 + int(size * 57 / 77)))


def create_message(key: str) -> bytes:
    header = f"From: sender@mail.invalid\nSubject: {key}\nMessage-ID: <{key}@mail.invalid>\n\n"
    return (header.encode() + create_body(key)).replace(b"\n", b"\r\n")


def verify_message(content: bytes) -> str:
    """Returns the key of a stored or fetched message. Raises ValueError if it is not intact."""
    header, _, body = content.replace(b"\r\n", b"\n").partition(b"\n\n")
    match = re.search(rb"^Subject: (\S+)$", header, re.MULTILINE)
    if not match or body != create_body(match[1].decode()):
        raise ValueError(f"damaged message of {len(content)} bytes: {content[:300]!r}")
    return match[1].decode()


def read_maildir_keys(maildir: Path) -> list[str]:
    return [verify_message(path.read_bytes())
            for name in ("new", "cur") for path in (maildir / name).iterdir()]


def parse_uid(response_line: bytes) -> int:
    match = re.search(rb"UID (\d+)", response_line)
    assert match, f"no UID in FETCH response {response_line!r}"
    return int(match[1])


def fetch_keys(client: imaplib.IMAP4, uid_set: str = "1:*") -> dict[int, str]:
    """Returns a dictionary from UID to key for the selected mailbox of an IMAP client."""
    parts = require_ok(client.uid("FETCH", uid_set, "(UID BODY.PEEK[])"))
    # Dovecot sends an empty body for a message that another session has just expunged.
    return {parse_uid(part[0]): verify_message(part[1])
            for part in parts if isinstance(part, tuple) and part[1]}


class CommandRefused(Exception):
    pass


def require_ok(response: tuple[str, list[Any]]) -> list[Any]:
    status, data = response
    if status != "OK":
        raise CommandRefused(str(data[-1]))
    return data
