# Online growth

## Problem

Nodes check every address in a page against the superblock that they read when they joined. If one
node allocates from new chunks first, another reports a corrupt page and gives EIO. The block server
also fixed its size at start, and a restart of it fences every node.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Fence all nodes, so that they read the superblock again | Callers stall, and lose file locks. |
| Validate against the region table's capacity | No barrier, but a wrong address beyond the device would reach a journal, and replay could then never finish. |
| Read the superblock again when a page fails validation | Every reader of pages needs a retry, and logs corruption first. |
| A geometry lock that all nodes hold shared | The command would need a node's slot and journal, or an ioctl on a mount. |
| **Two chunk counts, with acknowledgements in the heartbeats** | Chosen. It needs no lock, and works with no node mounted. |

`src/fs/volume_growth.h` has the steps. Nodes poll the superblock and the device's size once a
second, two small requests, which is why the command takes 1 to 2 s. Growing 1 TiB to 15 TiB took
1.3 s with 4 nodes.

## Details

- **The last region page is not rewritten.** It is under a lock, and journals may hold its images.
  It stays short, and the first node to lock it appends the free chunks.
- **Short pages need a feature bit.** The first version accepted them on every volume, which
  `FsckTest.DetectsAllocationErrors` caught: a truncated page would have made used chunks free.
- **A node flushes before it adopts a new superblock**, since a durable write is visible early.
- **The size is read after the superblock.** In the other order, a process that connects during a
  growth finds the device smaller than the volume, which is a permanent error.
- **The intent log's header keeps the old size.** Replay bounds records by the image's present size,
  which is durable before any write beyond the old one is accepted.
