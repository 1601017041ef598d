"""Lists the FUSE requests that syncfs(2) causes, for each way to mount. Requires root.

The server has one file and delays each reply during syncfs, which shows whether syncfs waits.
"""

import ctypes
import errno
import mmap
import os
import struct
import subprocess
import tempfile
import time

LOOKUP, FORGET, GETATTR, SETATTR, OPEN, READ, WRITE = 1, 2, 3, 4, 14, 15, 16
GETXATTR, INIT, SYNCFS = 22, 26, 50
DELAYED_REQUESTS = {SETATTR: "SETATTR", WRITE: "WRITE", SYNCFS: "SYNCFS"}
DELAY_SECONDS = 1
WRITEBACK_CACHE, INIT_EXT, HAS_SYNCFS = 1 << 16, 1 << 30, 1 << 43
PAGE_BYTES = 4096
LIBC = ctypes.CDLL(None, use_errno=True)


def pack_attributes(node_id: int) -> bytes:
    mode = 0o40755 if node_id == 1 else 0o100644
    return struct.pack("QQ44xII20x", node_id, PAGE_BYTES, mode, 1)


def make_reply(opcode: int, node_id: int, body: bytes, init_flags: int) -> bytes:
    if opcode == INIT:
        _, minor, _, low_flags, high_flags = struct.unpack_from("5I", body)
        flags = (init_flags | INIT_EXT) & (low_flags | high_flags << 32)
        if init_flags & ~flags:
            print(f" [not offered by protocol 7.{minor}]", end="", flush=True)
        return struct.pack("4I4xI8xI28x", 7, minor, 0, flags & 0xFFFFFFFF, PAGE_BYTES, flags >> 32)
    if opcode == LOOKUP:
        return struct.pack("Q32x", 2) + pack_attributes(2)
    if opcode in (GETATTR, SETATTR):
        return bytes(16) + pack_attributes(node_id)
    if opcode == WRITE:
        return body[16:20] + bytes(4)
    return bytes({OPEN: 16, READ: PAGE_BYTES}.get(opcode, 0))


def serve_requests(device: int, init_flags: int, is_syncing: mmap.mmap) -> None:
    while True:
        request = os.read(device, 1 << 20)
        opcode, unique, node_id = struct.unpack_from("4xIQQ", request)
        if is_syncing[0]:
            print("", DELAYED_REQUESTS.get(opcode, opcode), end="", flush=True)
            time.sleep(DELAY_SECONDS)
        if opcode == GETXATTR:
            os.write(device, struct.pack("IiQ", 16, -errno.ENOSYS, unique))
        elif opcode != FORGET:
            reply = make_reply(opcode, node_id, request[40:], init_flags)
            os.write(device, struct.pack("IiQ", 16 + len(reply), 0, unique) + reply)


def check_result(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def measure_syncfs(path: str, has_dirty_page: bool, is_syncing: mmap.mmap) -> None:
    with open(path, "r+b", buffering=0) as file, mmap.mmap(file.fileno(), PAGE_BYTES) as page:
        file.write(b"x")
        if has_dirty_page:
            page[0] = 1
        is_syncing[0] = 1
        start_time = time.monotonic()
        check_result(LIBC.syncfs(file.fileno()))
        has_waited = time.monotonic() - start_time >= DELAY_SECONDS
        time.sleep(DELAY_SECONDS)
        is_syncing[0] = 0
        print(" (waits)" if has_waited else " (does not wait)", flush=True)


def run_case(name: str, filesystem_type: str = "fuse", source: str = "none", init_flags: int = 0,
             has_dirty_page: bool = False) -> None:
    print(f"{name}:", end="", flush=True)
    device = os.open("/dev/fuse", os.O_RDWR)
    is_syncing = mmap.mmap(-1, 1)
    with tempfile.TemporaryDirectory() as mount_point:
        options = f"fd={device},rootmode=40000,user_id=0,group_id=0"
        check_result(LIBC.mount(source.encode(), mount_point.encode(), filesystem_type.encode(), 0,
                                options.encode()))
        if os.fork() == 0:
            try:
                serve_requests(device, init_flags, is_syncing)
            finally:
                os._exit(0)
        os.close(device)
        try:
            measure_syncfs(f"{mount_point}/file", has_dirty_page, is_syncing)
        finally:
            check_result(LIBC.umount(mount_point.encode()))
            os.wait()


if __name__ == "__main__":
    print(os.uname().release)
    run_case("fuse")
    run_case("FUSE_HAS_SYNCFS", init_flags=HAS_SYNCFS)
    run_case("dirty page", has_dirty_page=True)
    run_case("writeback cache", init_flags=WRITEBACK_CACHE)
    with tempfile.NamedTemporaryFile() as image:
        image.truncate(PAGE_BYTES)
        loop_device = subprocess.check_output(["losetup", "--find", "--show", image.name],
                                              text=True).strip()
        try:
            run_case("fuseblk", filesystem_type="fuseblk", source=loop_device)
        finally:
            subprocess.run(["losetup", "--detach", loop_device], check=True)
