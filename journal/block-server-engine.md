# The block server's storage engine

## Problem

The event loops wrote to the image through the host's page cache. They waited for its inode lock, and for the
disk whenever a write covered a part of an uncached block. The server's speed thus depended on a cache that it
did not control, and that a 20 TB volume never fits. A restart applied the whole log to the image before it
served, which took seconds and needed free space.

## Design

- A write-back cache with valid and dirty bits for each sector, so that no write needs a read.
- One write-back routine serves checkpoints, `group_sync` commits, streamed writes and replay.
- A restart loads the log into the cache and continues it. The default log shrank from 2 GiB to 512 MiB, so
  that it is read in under 1 s.
- A plain write is committed after 2 ms. Committing at once would put a commit in front of the FUA write
  that usually follows it.
- `File` itself serializes its syncs and keeps their first error, so no caller can consume one. A failed
  write in place is no such error: the block stays dirty.

## Results

Medians (range) of three alternating runs on an otherwise idle virtual machine with 32 vCPUs, whose disk is
virtio with ext4. The command is `bench/block-server LABEL '64 --flush-latency 1ms' OPTION...`; the 8 nodes
have no added latency.

| Deliveries/s | Buffered | Direct |
| --- | --- | --- |
| 64 nodes, 6 s, before creates waited for the array | 12,859 (12,382 to 13,261) | 15,773 (13,958 to 15,883) |
| The same with mail sizes, 3 s | 7,764 (7,089 to 8,209) | 7,898 (7,313 to 8,995) |
| 64 nodes, 20 s | 11,901 (7,526 to 14,160) | 13,535 (10,505 to 13,681) |
| 8 nodes, 4 s | 4,483 (4,011 to 4,886) | 4,704 (4,439 to 4,985) |
| 64 nodes on tmpfs, 4 s | 14,167 (9,771 to 14,237) | 11,957 (11,660 to 13,346) |
| 64 nodes, `--cache-size 32M`, 4 s | | 12,341 (12,280 to 13,171) |

| | Buffered | Direct |
| --- | --- | --- |
| Restart after the 20 s, until it serves | 5.5 s (3.4 to 7.1) | 0.24 s (0.12 to 0.39) |
| Longest stall in `bench/block-server-restart DIRECTORY 64 2`, with its 0.5 s of downtime | 5.9 s (5.9 to 7.4) | 2.0 s (2.0 to 2.1) |
| Server CPU time for a delivery | 480 µs (449 to 535) | 485 µs (485 to 488) |
| Disk writes for a delivery of 4 KiB | 31 kB | 32 kB |
| Writing 1 GiB in calls of 1 MiB | 796 MiB/s (752 to 806) | 739 MiB/s (646 to 766) |

The host stole CPU time in one round, which gives most of the minima. Only
the first row, the restart and the stall differ by more than the noise. On tmpfs one thread now makes all writes, and each
byte is copied twice more.

The gain shows on a large volume. One image with 2 million entries was served by each engine in turn, to 64
nodes with `--prefill 2000000 --race-percent 2`. Each run began with nothing of it in the page cache.

| Deliveries/s, and p99 | Buffered | Direct |
| --- | --- | --- |
| 10 s, after 4 s of warm-up | 10,445 (10,298 to 10,753), 37 ms | 14,093 (13,807 to 14,363), 28 ms |
| 6 s, with the image's clean pages dropped each second | 4,195 (4,113 to 4,539), 131 ms | 14,053 (13,789 to 14,299), 28 ms |

## The intent log against writes in place

| Deliveries/s, direct I/O | `intent_log` | `group_sync` |
| --- | --- | --- |
| Sparse file, 64 nodes | 13,535 (10,505 to 13,681) | 3,189 (2,959 to 3,217) |
| Sparse file, 8 nodes | 4,704 (4,439 to 4,985) | 2,126 (2,020 to 2,297) |
| Loop device on a fully written file, 64 nodes (`experiments/raw_device_log`) | 9,066 (8,795 to 9,422) | 8,678 (8,435 to 9,464) |

In a sparse file, nearly every commit in place allocates blocks, so the log stays the default there. On the
device it gains nothing beyond the noise, so the format got no area for it. A loop device adds a thread
handoff to every request; a real LUN was not measured.

## Targets that are missed

- **80 µs of CPU time for a delivery.** We expected the inode lock and the page cache to take a third of the
  time with them, and the total did not move. In one profile with 24 nodes on a busy machine, the event loops had
  78% of it, commits 12% and write-back 10%. `epoll_wait` was 31% and sending 15%, against 10% for the
  loops' writes to the cache and the log. So the next step is fewer wakeups.
- **Bodies reach the disk once.** Only streamed writes do. With mail sizes the disk writes 103 kB (98 to 104)
  for a mean body of 50 KiB. A node writes a small body to its journal and then in place, and the log doubles
  both.
