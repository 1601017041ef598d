# One path for unmodified programs

## Problem

A mount renames between directories one at a time, about 600 times a second, and a server needs 625. [Several mounts](concurrent-renames.md) lift that limit, but most programs take one path.

## Options

- **The preload library** sends each rename as an ioctl, outside the kernel's mutex.
- **A per-process link.** A bind mount of `/proc/self` resolves to the name `PID` in a directory of links, which leads to mount `PID % 8`.
  [The experiment](../experiments/per_process_link/compare_one_path.py) keeps those links on tmpfs. A product would need another FUSE server for them, since there can be 4 million.

Commit 556a1c2, 32 vCPUs, 1 ms flush, `--messages 600 --mailboxes 100`, with `buffered_writes`, so that the largest message does not decide the rate. Deliveries a second in two alternating runs,
every message verified. The host took CPU time in both, and so much in a third that it timed out.

| | One mount | Preload library | Link to 8 mounts |
| --- | --- | --- | --- |
| Postfix, uniform | 509; 502 | 534; 524 | 536; 652 |
| Postfix, Zipf | 368; 512 | 635; 579 | 705; 673 |
| LMTP, uniform | 100; 113 | 122; 113 | 131; 137 |
| LMTP, Zipf | 132; 126 | 147; 132 | 120; 114 |
| FUSE requests, uniform: Postfix; LMTP | 67; 320 | 67; 321 | 70; 325 |
| `tandemfs bench`, one node, 16 threads, one `tmp/`, 2 s; p99 in ms | 605; 623 (42; 34) | 921; 1,156 (30; 19) | 1,973; 1,897 (13), with separate paths |

Postfix delivers by `link` and `unlink`, and sent no ioctl. Its first two columns therefore run the same calls, and show the noise: up to 70%. The link's lead of 0 to 24% over the library is within that.
LMTP is limited by the node's thread, far below the serial section. So the guess that these servers would decide the matter was wrong: neither waits much for that section.

With the library, 64 nodes of one mount and 8 threads made 12,049 and 17,773 a second, with a p99 of 81 and 54 ms (`bench/targets peak`, bound, host names, 50,000 entries). Steal time was 613 and 148 µs for each delivery.
The nodes took 1,257 and 1,066 µs, which is twice what a plain mount had taken in other runs. [The cause](#the-mount-table) is fixed. **40,000 a second on one path is missed.**

## The mount table

The node declines an ioctl if its caller sees a second mount of the volume, and it read `/proc/TID/mountinfo` for each rename to find out. A cluster of 64 nodes on one machine adds 64 lines to it.

| Option | Result |
| --- | --- |
| Cache the answer for a time | Wrong after a `mount` |
| Keep each namespace's table open, and `poll` it | Exact. But the descriptor keeps the namespace alive, so the event loop could run the last unmount of any filesystem in it |
| **The same for the node's own namespace only** | Chosen. The check is now 5% of the samples, which are the five links in procfs that show the caller's root and namespaces |

Two nodes and their generator, with 8 threads for each, shared one CPU of a loaded machine that had about 44 mounts. A generator in a namespace of its own still gets the old behavior, so the two alternated on one cluster:

| Three runs | Deliveries/s | Node's CPU µs, with the verification |
| --- | --- | --- |
| The table is read each time | 711; 685; 723 | 1,138; 1,133; 1,107 |
| It is cached | 1,105; 1,265; 1,196 | 706; 645; 673 |

For other namespaces, parsing only a changed text was tried. The kernel still formats every line, which took 1.2 ms for 200 of them in one run, so it was not kept.

`RenameIoctlTest.CachedMountTableFollowsTheNodesNamespace` mounts and unmounts between renames. `PRELOAD=1 MOUNT_COUNT=1 THREAD_COUNT=8 bench/targets peak` measures the rate.

## Decision

The manual has the library. It carries one server's share with a margin, and needs no further process. The link is faster for one shared `tmp/`, but:

- it does nothing for one process with many threads;
- after `fork`, a rename from an inherited descriptor or working directory to an absolute path fails with EXDEV;
- inotify misses the other processes' changes, which Dovecot's IDLE uses on one server;
- its server would be another process whose death fails every path.

## Status

`serial_section_percent` is the share of time in which a RENAME between two directories is at the node, for its busiest mount. The kernel also holds its mutex for the lookups, so a saturated mount stays below 100,
and the hint starts at 50. That threshold follows from 1.0 ms of flush in 1.6 ms, and was not calibrated for faster arrays. One thread that only renames gets the hint too.
