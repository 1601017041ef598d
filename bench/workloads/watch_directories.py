#!/usr/bin/env python3
"""Usage: watch_directories.py MOUNT COUNT

Creates COUNT directories and watches them with inotify, so that the kernel cannot forget them.
Then prints a line, and exits after it has read one.
"""

import ctypes
import os
import sys
from concurrent.futures import ThreadPoolExecutor

IN_CREATE = 0x100
PARENT_COUNT = 100

libc = ctypes.CDLL(None, use_errno=True)
watcher = libc.inotify_init()


def watch_new_directories(parent_index: int) -> None:
    parent = f"{sys.argv[1]}/watched-{parent_index}"
    os.mkdir(parent)
    for index in range(parent_index, int(sys.argv[2]), PARENT_COUNT):
        path = f"{parent}/{index}"
        os.mkdir(path)
        if libc.inotify_add_watch(watcher, os.fsencode(path), IN_CREATE) < 0:
            raise OSError(ctypes.get_errno(), "inotify_add_watch failed", path)


with ThreadPoolExecutor(PARENT_COUNT) as executor:
    list(executor.map(watch_new_directories, range(PARENT_COUNT)))
print(flush=True)
sys.stdin.readline()
