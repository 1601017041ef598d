"""An nbdkit plugin: an image file whose flush takes at least `flush_latency_ms`."""

import builtins
import os
import time

import nbdkit

API_VERSION = 2
settings = {}


def config(key, value):
    settings[key] = value


def thread_model():
    return nbdkit.THREAD_MODEL_PARALLEL


def open(is_read_only):
    return builtins.open(settings["file"], "r+b", buffering=0)


def get_size(image):
    return os.fstat(image.fileno()).st_size


def pread(image, buffer, offset, flags):
    if os.preadv(image.fileno(), [buffer], offset) != len(buffer):
        raise OSError(f"short read at offset {offset}")


def pwrite(image, buffer, offset, flags):
    if os.pwrite(image.fileno(), buffer, offset) != len(buffer):
        raise OSError(f"short write at offset {offset}")


def flush(image, flags):
    deadline = time.monotonic() + float(settings["flush_latency_ms"]) / 1000
    os.fdatasync(image.fileno())
    time.sleep(max(0, deadline - time.monotonic()))
