# The history checker: design and what it can detect

## Problem

The promises must be checked on real processes by code that knows nothing of the filesystem, over
millions of calls, although a crash leaves calls without a response and lets an unlink vanish.

## Decisions

**Partition by groups of four names.** One partition for each name would be cheapest, but cannot see
both or neither name of a rename. A group is the smallest unit that contains a rename's two names.
Checking 436,000 calls takes 0.5 s. Links start only from private temporary names, because `link` from a
shared name is not atomic on a local disk either.

**A vanishing unlink is part of the model.** Treating every unlink near a fault as "unknown" would accept
one that another node had already seen. The state instead remembers the unlink until it is seen, and has
an explicit transition by which a crash undoes it. Other unsynced calls are in `checking-p6.md`.

**Listings use version numbers, not the search.** A listing observes 300 names at once, which would join
their partitions. With the version in the name, each listing is checked directly.

**Packets are dropped at the receiver**, so that the sender learns of a partition only by timeouts.

As a control, the recorder ran on one local directory. ext4 shows no violation. tmpfs fails only the
mtime rule: a rename within 4 ms of the previous change can leave the mtime as it was.

## Planted bugs

Each bug of `src/base/planted_bug.h` was enabled in all daemons of `tandemfs-history run`, with 4 nodes and
a lease of 0.5 s. The daemons were built with `TANDEMFS_PLANTED_BUGS` and an object file that sets the bug.

| Bug | Faults | Violated rules |
| --- | --- | --- |
| regrant before replay | 10 node kills | errno, linearizable |
| acknowledge before flush | 10 kills | linearizable, mtime |
| keep page after revocation | none | progress |
| release before home write | 10 kills | whole-file, listing, fsync, fsck and others |
| replay ignores version | 10 node kills | linearizable, whole-file, fsck and others |
| grant before all reports | 12 lock-server kills | errno, linearizable, fsck, temporary-name |
| skip listing lock | 1 | listing |
| re-execute committed operation | 25 partitions | errno, linearizable |
| skip ancestor check | 4 | linearizable, reachable, fsck |
| ignore lease expiry | 30 stops | linearizable |
| skip fence | 50 stops and partitions | **not detected** |
| trim journal before flush | | not run: the driver cannot lose unflushed writes |

The first workload missed two of these.

- *Skip ancestor check.* The kernel refuses a cycle that it can see, so only opposite moves on two nodes
  at the same instant reach the daemons. Moves now start on a common 50 ms tick.
- *Ignore lease expiry.* A fault blocks every workload thread within milliseconds, and a call that began
  before a pause may return the old value. Watchers that poll cached names were not enough, nor were slow
  watchers whose calls start late in the pause: the resumed node read of its expulsion from its socket
  within 3 ms. It was detected once half of the stopped nodes also resumed behind a partition.

Four later rules each had a control: a node with one line changed.

| Change | Faults | Result |
| --- | --- | --- |
| A node does not collect the orphans that its ledger has when it joins | 10 | `space`: 2,164 inodes in use, 1,069 with a name |
| A stat in a write window reports the stored time | 10 | 1,322 violations of `mtime` |
| A repeated scan is not reconciled with the entries already returned | 20, with `--padding 30000` | 124 violations of `listing`, in 5 repeated scans |
| A rejoin creates a lost file at another address | 20 | 5 violations of `inode-number`, in 17 such files |

The last two were missed at first. Listings were too rare for a fault to hit one, so a thread now does nothing
else. And a changed number was excused whenever overlapping faults added up to five leases; the file itself must now have
taken that long to become durable.

## What it found

- A node cut off from only the block server, or from only one lock server, stalled survivors for up to
  6.2 s. It noticed after 1.5 or 3 s and then merely stopped renewing its lease. With the fix, the same
  14 partitions stall survivors for at most 2.42 s.
- One directory move in a run of 4,507 returned EINVAL although its target was never below its source.
  Another node had just moved an ancestor of the target, so the likely cause is the kernel's own ancestor
  check on stale dentries. It did not recur in a run of 1.4 million calls.
- After a kill of a node that had created 330,000 files in one directory, two of its callers spun in the
  kernel for at least 97 s, ignoring SIGKILL. Both had failed to revalidate the same directory, and contended in
  `d_invalidate` and `shrink_dcache_tree` over its cached descendants. Other nodes were not affected.
  The limit on kernel nodes went from 65,536 to 4,096, and 8 kills of 3 nodes that had each created about
  80,000 files then showed no such delay. The run with 2 million files was not repeated.
