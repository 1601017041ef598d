#!/usr/bin/env python3
"""Usage: check_trace.py TRACE_DIRECTORY

Checks the records of trace_calls.c against a model of a local disk. A call that never returned may
take effect wholly or not at all; a write must do so before the next change of its file.
"""
import collections
import dataclasses
import math
import os
import pathlib
import struct
import sys
import typing


class Call(typing.NamedTuple):
    start: float
    end: float
    process: str
    type: str
    inode: int
    offset: int
    value: int
    result: int | None
    data: bytes


@dataclasses.dataclass(order=True)
class LockInterval:
    start: float
    end: float
    call: Call


State = tuple[bytes, frozenset[Call]]
HEADER = struct.Struct("6q")
F_WRLCK, F_UNLCK = 1, 2
counts: collections.Counter[str] = collections.Counter()


def read_calls(path: pathlib.Path) -> list[Call]:
    content, position, calls = path.read_bytes(), 0, []
    while position + HEADER.size <= len(content):
        time, type_code, inode, offset, value, size = HEADER.unpack_from(content, position)
        position += HEADER.size + size
        data, call_type = content[position - size:position], chr(type_code)
        if position > len(content):
            break
        if call_type.islower():
            calls.append(
                Call(time, math.inf, path.name, call_type, inode, offset, value, None, data))
            continue
        call = calls[-1]._replace(end=time, result=value, inode=inode)
        if call_type == "R":
            call = call._replace(data=data)
        calls[-1] = call._replace(offset=offset) if call_type == "S" else call
    return calls


def report_violation(rule: str, call: Call, detail: object = "") -> None:
    counts["violation: " + rule] += 1
    if counts["violation: " + rule] <= 5:
        print("VIOLATION", rule, call._replace(data=call.data[-60:]), detail)


def is_match(call: Call, content: bytes) -> bool:
    if call.type == "s":
        return len(content) == call.offset
    return content[call.offset:call.offset + call.value] == call.data


def apply_change(call: Call, content: bytes) -> bytes:
    if call.type != "w":
        size = call.offset if call.type == "t" else 0
        return content[:size].ljust(size, b"\0")
    data, offset = call.data[:call.result], len(content) if call.offset < 0 else call.offset
    return content[:offset].ljust(offset, b"\0") + data + content[offset + len(data):]


def expand_states(states: list[State], changes: set[Call]) -> list[State]:
    """Adds each state that any sequence of the pending `changes` leads to."""
    states = list(states)
    for content, applied in states:
        for change in changes - applied:
            state = apply_change(change, content), applied | {change}
            if state not in states:
                states.append(state)
    return states


def check_content(calls: list[Call]) -> None:
    """Each read and size must match a content that the file can have had during the call."""
    events = [(call.start, False, call) for call in calls]
    events += [(call.end, True, call) for call in calls if call.result is not None]
    states: list[State] = []
    changes: set[Call] = set()
    unmatched: set[Call] = set()
    for _, is_end, call in sorted(events, key=lambda event: event[:2]):
        if call.type == "o":
            if is_end and call.offset & (os.O_EXCL | os.O_TRUNC):
                states, changes = [(b"", frozenset())], set()
        elif not states:
            counts["calls on directories and unrecorded files"] += is_end
        elif call.type in "wt" and not is_end:
            counts["writes" if call.result is not None else "unfinished writes"] += 1
            changes.add(call)
            states = expand_states(states, changes)
            unmatched = {read for read in unmatched
                         if not any(is_match(read, content) for content, _ in states)}
        elif call.type in "wt":
            finished = {call} | {c for c in changes if c.result is None and c.start < call.start}
            changes -= finished
            states = list({(content, applied - finished) for content, applied in states
                           if call in applied})
        elif call.result is not None and not is_end:
            counts["reads and sizes"] += 1
            matches = [state for state in states if is_match(call, state[0])]
            if not matches:
                unmatched.add(call)
            elif not changes:
                states = matches
        elif call in unmatched:
            unmatched.remove(call)
            report_violation("content", call, [len(content) for content, _ in states])


def check_locks(processes: list[list[Call]]) -> None:
    """A holder must not start and complete a call after another process has acquired its lock."""
    intervals = collections.defaultdict(list)
    for calls in processes:
        held: dict[int, LockInterval] = {}
        for call in calls:
            if call.type == "c" or (call.type == "l" and call.offset == F_UNLCK):
                held.pop(call.inode, None)
            elif call.result is not None and call.result >= 0:
                for interval in held.values():
                    interval.end = call.start
                if call.type == "l" and call.offset == F_WRLCK:
                    held[call.inode] = LockInterval(call.end, call.end, call)
                    intervals[call.inode].append(held[call.inode])
    for file_intervals in intervals.values():
        latest_end = 0.0
        for interval in sorted(i for i in file_intervals if i.end > i.start):
            counts["locks"] += 1
            if interval.start < latest_end:
                report_violation("lock", interval.call)
            latest_end = max(latest_end, interval.end)


def check_names(calls: list[Call]) -> None:
    """Each open and stat must find the inode of a change that no later change has replaced."""
    changes: dict[bytes, list[tuple[float, float, int | None]]] = collections.defaultdict(list)
    inodes: dict[bytes, int | None] = {}
    lookups = []
    for call in sorted((call for call in calls if call.type in "osmku"), key=lambda c: c.start):
        paths = [os.path.normpath(path.split(b"/mail/", 1)[1]) for path in call.data.split()]
        updates = []
        if call.type == "o" and call.offset & os.O_CREAT:
            updates = [(paths[0], call.inode or None)] if (call.result or 0) >= 0 else []
        elif call.type in "os":
            if paths and call.result is not None and (call.result >= 0 or call.result == -2):
                lookups.append((paths[0], call))
        elif not call.result:
            source_inode, history = inodes.get(paths[0]), changes.get(paths[0], [])
            if source_inode == 0 and len(history) > 1 and history[-1][1] > call.start:
                source_inode = history[-2][2]  # `call` overlaps the removal of its source.
            updates = [(paths[1], source_inode)] if call.type in "mk" else []
            updates += [(paths[0], 0)] if call.type in "mu" else []
        for path, inode in updates:
            inodes[path] = inode
            changes[path].append((call.start, call.end, inode))
    for path, call in lookups:
        if path in changes:
            counts["lookups"] += 1
            history = [(0, 0, 0)] + changes[path]
            latest_start = max(start for start, end, _ in history if end < call.start)
            if not any(end >= latest_start and start < call.end and inode in (None, call.inode)
                       for start, end, inode in history):
                report_violation("name", call)


def main() -> int:
    processes = [read_calls(path) for path in pathlib.Path(sys.argv[1]).iterdir()]
    calls = [call for process_calls in processes for call in process_calls]
    files = collections.defaultdict(list)
    for call in calls:
        if call.result is not None and call.result < 0:
            counts[f"{call.type}: {os.strerror(-call.result)}"] += 1
        elif call.inode and call.type in "owtrs":
            files[call.inode].append(call)
    for file_calls in files.values():
        check_content(file_calls)
    check_locks(processes)
    check_names(calls)
    print(dict(counts))
    return int(any(name.startswith("violation") for name in counts))


if __name__ == "__main__":
    sys.exit(main())
