# Buffered writes

## Problem

Each `write` takes a flush, and Postfix writes 4 KiB at a time. A delivery took 14.6 commits, of which 11.6 were writes, and a message of 10 MiB
took 3.2 s; see [mail servers](mail-servers.md). A sequential writer cannot overlap flushes, so only a reply before the flush helps. That weakens P3, so it is a
setting, and it covers only a new file's appends through its first descriptor. A rename must never publish a partial file, and a loss must fail every later call.

## Options

The first four were rejected on paper.

| Option | Verdict |
| --- | --- |
| The kernel's `FUSE_WRITEBACK_CACHE` | It applies to the whole connection, which then ignores the node's sizes and times |
| Run each write's transaction at once, and return before its record is durable | ENOSPC and mtime stay exact. But each 4 KiB is still a transaction and journaled, and concurrent files stay fragmented |
| A buffer that holds the inode's lock, and is written when the lock is contended | No format change. But storing the data can wait for space, which a transaction may do only without locks |
| A record of the loss in the node's memory, or in the memory shared with the supervisor | Another node could still rename the partial file, and so could this one after a reboot |
| **A flag in the inode** | Chosen |

The create sets `kInodeFlagBuffered`, and the last batch clears it. Every call passes `load_inode`, which already tested the flags for an ACL, so the default path has
no further step there. A call that finds the flag releases its locks, asks the holders of the inode's lock to finish their buffer, and then turns a flag that is still set
into `kInodeFlagDataLost`. That transaction and the creator's batch need the same lock, so exactly one of them wins.

- One mechanism covers a fence, a restarted process, a dead machine and ENOSPC. No state is kept for a restart.
- A fence loses nothing unless another node uses the file meanwhile, since a batch is an ordinary operation that runs exactly once.
- Comparing the creator's admission with the view would save the broadcast, but a node can get a lock before the view that has freed it.

| When the flag is set | Flushes of the data: empty file; one write; many | Verdict |
| --- | --- | --- |
| By the create | 1; 1; 1 | Chosen. A crash also fails an empty file that is still open |
| By the first write, which is durable | 0; 2; 2 | A further flush for half of all mail |

Batches above 64 KiB take a second flush, as all large writes do.

A buffer takes a write only after all its waits, so a request that a restarted process repeats has had no effect. An idle buffer ends for good: with the flag cleared,
a use by another node would pass unnoticed.

FSYNC and FLUSH [must keep arriving](fsync-request.md). No handler answers them with ENOSYS, and `Request::reply_with_error` now turns that code into EIO for both. So no
connection that this program has served can lack them.

## Results

`bench/mail/measure.py --messages 600 --mailboxes 100` on commit 556a1c2, with 32 vCPUs and a 1 ms flush. The columns alternated in three runs. The host took CPU time in all of them,
and the first timed out before it had verified its messages, so it is in parentheses. In the first two rows, "off" is from [5874664](mail-servers.md).

| | Off | On | ext4 | Commits: off; on |
| --- | --- | --- | --- | --- |
| Postfix, one message of 10 MiB | 3.2 s | 278 and 250 ms | 196 and 208 ms (435) | 2,568; 16 |
| LMTP, the same | 1.7 s | 286 and 278 ms | 278 and 286 ms (333) | 1,393; 77 |
| 10 MiB in writes of 4 KiB and `fsync`, from Python | | 182 and 116 ms (714) | 50 and 57 ms (83) | On: 15.7 |
| Postfix, uniform, a second | 237 and 268 (137) | 509 and 502 (445) | 558 and 552 (230) | 14.6; 4.0 |
| Postfix, Zipf | 434 and 409 (293) | 368 and 512 (427) | 684 and 559 (235) | 13.7; 4.0 |

The target of 3 times ext4 is met for a message through either server. The bare writes took 2.0 and 3.6 times as long as on ext4: each is still a FUSE request.
Postfix's 625 a second is missed, and ext4 missed it too in three of these four figures. The Zipf sample shows no gain beyond the noise.

## Checks

| Check | Result |
| --- | --- |
| `RandomWriteBufferTest`: 20 seeds with 6 overlapping faults of any type; readers on all nodes | No read or stat showed less than had been written, and no file both failed and succeeded |
| History checker, one fault of each type, with the default's rules | Only EIO for 2 temporary files that were open when all processes were killed |
| The same logs with `--permit-lost-buffers`; 30 faults with 28 fences and 268,380 calls | No violation. The second run lost no buffer |
| `bench/mail/check_faults.py`, 7 kills and 5 pauses | No violation. Postfix deferred one delivery, and Dovecot refused three with a temporary error |

## Not done

- A restarted process fails a file even if no write had returned. The supervisor's memory could tell, or could hold the buffers themselves.
- The stored part of a file that has lost data cannot be read, and no command lists such files.
- If the setting is turned off while a killed supervisor is replaced, `close` of an inherited descriptor does not report a loss. All other calls do.
