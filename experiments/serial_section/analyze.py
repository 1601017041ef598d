#!/usr/bin/env python3
"""Prints the mean microseconds of each step inside the kernel's locks, for one delivery.

Each step has the node's time from request to reply, after the time from the previous reply to that
request. `handoff` is the remainder: from the last reply of one lock holder to the next one's first.
"""
import collections
import pathlib
import struct
import sys

LOOKUP, GETATTR, RENAME, CREATE, RENAME2 = 1, 3, 12, 35, 45
NAMES = {LOOKUP: "lookup", GETATTR: "getattr", CREATE: "create",
         RENAME: "rename", RENAME2: "rename"}
# The requests before each of these that are inside its locks, for the owner of the directories.
LOCKED_REQUEST_COUNTS = {CREATE: 2, RENAME: 4, RENAME2: 4}

Request = collections.namedtuple("Request", "opcode start_ns end_ns")


def read_sections(path: pathlib.Path) -> list[list[Request]]:
    unanswered = {}
    histories = collections.defaultdict(list)
    sections = []
    for time_ns, request_id, opcode, thread_id in struct.iter_unpack("QQII", path.read_bytes()):
        if time_ns == 0:
            break
        if opcode != 0:
            unanswered[request_id] = (opcode, thread_id, time_ns)
        elif request_id in unanswered:
            opcode, thread_id, start_ns = unanswered.pop(request_id)
            if opcode in NAMES:
                histories[thread_id].append(Request(opcode, start_ns, time_ns))
            if opcode in LOCKED_REQUEST_COUNTS:
                sections.append(histories.pop(thread_id)[-1 - LOCKED_REQUEST_COUNTS[opcode]:])
    return sections[len(sections) // 2:-len(sections) // 20]


def main() -> None:
    service_ns: dict[tuple[str, int, str], int] = collections.Counter()
    gap_ns: dict[tuple[str, int, str], int] = collections.Counter()
    total_ns = delivery_count = 0
    for sections in filter(None, map(read_sections, pathlib.Path(sys.argv[1]).iterdir())):
        total_ns += sections[-1][-1].end_ns - sections[0][0].start_ns
        for section in sections:
            call = NAMES[section[-1].opcode]
            delivery_count += call == "rename"
            for index, request in enumerate(section):
                step = (call, index, NAMES[request.opcode])
                service_ns[step] += request.end_ns - request.start_ns
                gap_ns[step] += request.start_ns - section[index - 1].end_ns if index else 0
    scale = 1000 * delivery_count
    steps = [f"{step[2]} {gap_ns[step] / scale:.0f}+{service_ns[step] / scale:.0f}"
             for step in sorted(service_ns) if service_ns[step] >= scale]
    handoff_ns = total_ns - sum(service_ns.values()) - sum(gap_ns.values())
    print(f"  {total_ns / scale:.0f} us: {', '.join(steps)}, handoff {handoff_ns / scale:.0f}")


main()
