# Reading a volume while it changes: scrub and usage

## Problem

`fsck --verify-data` needs a stopped volume or a snapshot, and a snapshot needs reflinks or a storage command. `du` through a mount takes
several FUSE requests and a lock for each file.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
| --- | --- |
| Run `fsck` on a snapshot | Not available on ext4 or a plain device. A scrub of 20 TB at 100 MiB/s takes two days, and the snapshot would hold two days of overwrites |
| Run `fsck` on the live image | Each page goes home by itself, 100 to 200 ms late, so all its cross-checks give false errors |
| Scrub in the node, under locks | A lock round trip for each inode, which also revokes the writers' cached locks. The work shares the node's thread with deliveries |
| Read without locks, and confirm by reading again later | A file that changes continuously is never confirmed, and a dead node's pages stay stale for any time |
| Read without locks, and confirm under locks | Chosen |

## Design

The command reads from the block server itself. The node offers two ioctls: make all nodes write their changes home, and read up to three
blocks under their locks. The second is stateless, so a killed command or a restarted node leaves nothing behind, and a stopped command holds no lock.
It returns the content rather than comparing versions, so a busy file cannot starve it.

A reference and its target are read under their locks together. If the referring page is valid and of the same owner then it is in use, because freeing
writes a tombstone under the same lock. So a target that is still invalid is damaged.

- **Scrub goes by inode address**, not by path. A consumer's rename from `new/` to `cur/` would let a tree walk miss the file, and the position is one number.
- **An allocated sector need not be an inode**: it can be in a node's reservation, whose lock is never released. Such sectors are remembered, and the
  later walk of the directories decides: only one with a name is corrupt. That walk is needed anyway, for the directory pages and the paths.
- **The block server's cache** must not hide decay, but a dirty block exists only there. An uncached read uses the cache for a block that is dirty at the
  start or at the end of the disk read. Checking only at the end would return the old content of a block that was written back meanwhile.

## Measurements

4 nodes, an image on ext4, 365,353 empty files in one directory, a load average of 150 from other work.

| Command | Wall time | CPU time | Memory |
| --- | --- | --- | --- |
| `usage`, three runs | 0.71, 0.52, 0.52 s | 0.35, 0.33, 0.34 s | 49 MB |
| `scrub --rate 10G` | 1.54 s | 0.46 s | 25 MB |

Beside the benchmark with mail sizes, renaming consumers and racing renames, 14 scrubs in a row reported nothing, and the benchmark verified all deliveries.

## One pass over the inodes

`usage` first sorted up to 8 million names by inode address, and read their inodes. The files of an aged directory are scattered over the volume. At 300 million
files such a batch has one inode in 19 kB, beyond the 8 KiB at which reads merge, so each file would cost one read of the disk. That is computed, and was not measured.

| Option | Memory at 300 million files | |
| --- | --- | --- |
| A larger batch | 7.2 GB | The hash of each name is needed only for the few inodes that must be read under locks |
| A directory index for each sector, in segments of 32 KiB, and a second walk for the names of invalid inodes | 1.3 GB | Chosen. It also counts a hard link or a renamed file once, without a further table |

The reads now bypass the block server's cache, which a large tree would have emptied. On a new volume of 4 million files, which is the best case of the former code, and at a load average of
60, three alternating runs took 4.5 to 5.2 s and 216 MiB before, and 4.3 to 4.6 s and 72 MiB after. Two thirds of the command's one thread go to TLS and the socket, for 512 bytes of each file.
[scale.md](scale.md) has further runs.
