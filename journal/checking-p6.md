# Checking that a returned call stays done

## Problem

618acc0 passed 100,000 seeds and hundreds of faults on real mounts, yet a rejoin could delete a file that another
node had fsynced. Both checkers had been written to match the redo: they let a fenced node hide, repeat or drop
any change that was not durable. They tested the design, and the design was wrong.

## The simulator

| Excuse | Now |
| --- | --- |
| A fence rolls back any unsynced change | Only a write whose descriptor has not been closed |
| A repeated create gets another inode number, and a dropped one gives ESTALE | Removed |
| A write is repeated if the content is equal | Not after any write, truncation or overlapping hole by another node. `O_TRUNC` leaves an empty file equal |
| Any call on a file with a lost change may give EIO | Only descriptors that were open, and rename and link |
| A clean unmount counts as a crash | Removed |
| A full orphan table excuses ESTALE in the whole run | Only between the fence and the call |
| A large write is unordered with other files' changes | Only until its close |

**A crash can be late.** If the array loses power while a node is paused, others see the loss long before the node
resumes and exits. To accept any loss that a crash follows would have excused most fences, because every node ends
at some time. So only a recovery after a power loss that another fault overlapped may roll back names, and the node
must answer nothing from then until it dies.

**Faults start when a change returns.** A change is at risk for one round trip, which a random instant rarely hits.
A power loss with a pause of random length gave 1 fatal error in 200 seeds. Starting it at a return, with a pause
of at least three leases, gives 27.

| Code | Failed seeds of 1 to 200 |
| --- | --- |
| 618acc0, with close doing nothing | 72, among them 1 to 5 |
| 618acc0, with the strict mtime rule too | 121, of which 51 for mtime |
| Planted: return before the receipt | 81, first seed 1 |
| Planted: no restoration after a block-server restart | 6, first seed 44 |

On the first implementation of P6, 7 of 600 seeds failed, all because `open` with `O_CREAT|O_TRUNC` gave EIO for
a file with a lost write. Where the model was wrong:

| Error | Failed seeds |
| --- | --- |
| It required EIO from a descriptor whose open overlapped the fence | 2 of 3,000 |
| It let no close return on a fenced node, although one without buffered writes need not wait | 4 of 3,000 |
| The search then took a close for a read, and ordered it before the repetition of its writes | 16 of 4,000 |
| A truncation that a crash had undone still forbade the repetition of another node's write | 1 of 3,000 |

## Real mounts

**Registers.** Mode, attribute, size, existence and a byte of data are each one value, so the existing search
checks them with one more transition function. Values are single bytes, because nothing promises that the
write-back of a page sees a longer store whole.

**A write and its close are two records.** As one call, a write that replaced another node's later write would
just be ordered after it.

**The kernel touches the mappings**, through a pipe. A failed page fault is then EFAULT, and the recorder needs no
handler for SIGBUS.

**File locks are taken by a child process**, because all changes by a process that has lost a lock fail.

**A pause must not wait for a rename.** The driver hit every node during a rename, whose record carries all earlier
changes. 20 faults on 618acc0 then gave 3 violations, all of one register type. Two thirds of the pauses now start
within 250 µs of an unsynced change's return.

| 618acc0, lease 1 s | Violations |
| --- | --- |
| 60 pauses of 3 nodes | 86 spurious EIO; no serial order for size 20, mode 18, xattr 10, names 7, lock file 6, mapped byte 6, byte 3, adjacent byte 1, lock directory 1 |
| 50 faults of all types, 4 nodes | Mode 1. Adjacent byte 1, with no fault: a store undid a punched hole in the same page |

The second run also showed a wrong rule: `close` gives EIO, not ENOTCONN, if the node ends during a write-back.

The registers then found a deadlock without a fault, between a `pwrite` and a page fault on one node. It was noticed
only because no later kill hit that node, so a call that hangs while its node delivers is now a violation.

One violation of `file-lock` was really errno 512, which the log's byte truncated to success: a node that got
SIGTERM answered its lock waiters with EINTR, and the kernel passed on ERESTARTSYS.

With the old directory times, 938 of 5,689 stats after a returned change violated the strict mtime rule.
As a control, three recorders on one ext4 directory made 49,592 register calls with no violation.

## Runs with the strict rules

| Commit | Run | Result |
| --- | --- | --- |
| 08582bc | 800 contended seeds | No failure |
| 52dc3d9 | The 18 planted bugs | Each detected; the ignored lease last, at seed 458 |
| 480ad9f, 1a2a594, 7e8ae8a | 8,000, 6,000 and 3,000 seeds | No failure |
| 480ad9f | 170 faults on real mounts | 4 directory moves gave ESTALE (`moved-directories.md`) |
| fe7dea3 | 210 faults on real mounts | No violation |
