"""An nbdkit plugin: an image file whose flush takes at least `flush_latency_ms`."""

import builtins
import io
import os
import time

# nbdkit creates this module in its embedded interpreter, and ships no stubs.
import nbdkit  # type: ignore[import]

API_VERSION = 2
settings: dict[str, str] = {}


def config(key: str, value: str) -> None:
    settings[key] = value


def thread_model() -> int:
    return int(nbdkit.THREAD_MODEL_PARALLEL)


def open(is_read_only: bool) -> io.FileIO:
    return builtins.open(settings["file"], "r+b", buffering=0)


def get_size(image: io.FileIO) -> int:
    return os.fstat(image.fileno()).st_size


def pread(image: io.FileIO, buffer: memoryview, offset: int, flags: int) -> None:
    if os.preadv(image.fileno(), [buffer], offset) != len(buffer):
        raise OSError(f"short read at offset {offset}")


def pwrite(image: io.FileIO, buffer: memoryview, offset: int, flags: int) -> None:
    if os.pwrite(image.fileno(), buffer, offset) != len(buffer):
        raise OSError(f"short write at offset {offset}")


def flush(image: io.FileIO, flags: int) -> None:
    deadline = time.monotonic() + float(settings["flush_latency_ms"]) / 1000
    os.fdatasync(image.fileno())
    time.sleep(max(0, deadline - time.monotonic()))
