# Which server owns a volume

## Problem

The block server trusted three things that are not on the volume: the host's page cache, a `flock`, and a
file with the boot id. Two direct-I/O loop devices on one file model two hosts on one LUN. Serving through
the first, the second and the first again, with 50 renames each time, listed 50, 100 and 100 files: the
first host read its own stale pages. Nothing kept a second server from starting on the other device.

The stamp that ties the intent log to its image changed only at checkpoints. Large writes bypass the log, so
a copy of the image from before them passed the check, and their files read as zeros.

## Options

None of the rejected options was built.

| Option | Verdict |
| --- | --- |
| Drop the page cache at start | A killed or paused server's dirty pages would still be written later. Devices use `O_DIRECT`, in `mkfs` and `fsck` too |
| SCSI or NVMe reservations | The only way to stop writes that the old host's kernel has queued. Loop devices and many virtual disks lack them, so they could only be an addition |
| A heartbeat that a newcomer watches, as ext4's multiple-mount protection does | It takes a paused owner for a dead one, and delays every start |
| An owner record that the owner rereads, with a lease | Chosen. It costs four reads a second, and no wait in a restart |
| A `--take-over` flag of the server | Left in a unit file, it would let two hosts depose each other forever. It is a command |
| `take-over` leaves the volume released | The old host's service manager would restart its server and win. The command leaves this host as the owner |

## Details

- **What proves that the owner is gone** is holding the lock that it held: the same kernel boot id and device
  number. After a reboot, the machine id and host name match, but so do a clone's. That case needs no
  operator, and waits out the lease.
- **Two hosts can start at once** on a released volume, and a disk has no compare-and-write that we can rely
  on. A fixed wait would delay every start. A second sector makes it Lamport's fast mutual exclusion, whose
  slow path is the takeover's wait.
- **A pause between the lease check and the write** would let a stale write through. A timer that kills the
  process at the lease's expiry closes that, but also kills a server that was paused with no takeover. The
  timer instead signals the writing thread, whose handler waits for the next read of the record.
- **io_uring's workers** are paused with the process, and would write after it resumes. Writes to a device
  therefore carry `RWF_NOWAIT`, and one that would block is repeated as a checked `pwritev2`. [Linux AIO](bugs/643-queue-depth-one-on-multipath.md) later replaced both.
- **The stamp counts the image's syncs,** and the log repeats the count after each write that bypasses it. It
  also says whether a log is needed, so an image that was copied without its log is refused.
- **The export hides the reserved area.** At first it did not, and an `nbdcopy` backup then demanded the log
  of the running server.

## What remains

A write in the old host's kernel or on its path to the array, and a virtual machine whose clock stops with it,
are beyond a lease. The failover procedure therefore starts with a power-off.

An image and a log that were copied together are a valid earlier state. Only nodes that have seen a later
one can refuse it.
