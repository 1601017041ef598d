# Mail servers

## Problem

Postfix and Dovecot must work with as few settings as possible. `MailTest` started from their
defaults, and its long form has 10,000 messages with 30 faults.

| Observation | Cause | Outcome |
| --- | --- | --- |
| Dovecot logged ENODEV and crashed | No shared mappings, at the time | `mmap_disable`, now only before Linux 6.6 |
| `local(8)` bounced 8 accepted messages in one kill | It takes ENOTCONN for permanent | A delivery status filter. `soft_bounce` would also retry unknown users. |
| `virtual(8)` passed the short form, and bounced 2 messages in 9 kills | It retries a failed create, but not a failed write | The filter covers both agents |
| "dotlock was immediately recreated under us", once in 10 pauses of a Dovecot node | An `O_EXCL` create had returned and was not durable when its node was fenced; another node created the name | At first `dotlock_use_excl = no`, since `link` is durable. A create now returns once the array has received it, and the test uses the default. |
| "Log synchronization error" and "fscking index file (in-memory index)" in one session of a fenced node, once in 10 pauses | Its `fdatasync` and then its `ftruncate` failed, because the lock was lost. Dovecot's `log_buffer_move_to_memory` then reads the log, with the record, and appends the record again in memory. | See below. |
| One duplicate in 30 kills | The node died after its `link` was durable and before it replied, so Postfix retried | No filesystem can answer a call after its death. The test accepts a duplicate only for a message whose link Postfix logged as disconnected. |

## The in-memory index

The test once ignored every line about an in-memory index, which also hid panics. Random pauses gave
such an error once in 20 pauses of a Dovecot node, and pauses aimed at the log's `fdatasync` gave none in 12
while no other node used the mailbox. With a second node that polls the mailbox, each of three runs failed in its
first pause: `IndexStaysConsistentWhenItsNodeIsFencedDuringASync`.

The node had answered EIO to the `fdatasync` of a record that was durable, only because it had been fenced.
Dovecot concluded that the record was not in the log. Now `fsync` fails only if a write was discarded. A read
through a descriptor whose lock is lost fails too, since Dovecot would otherwise append its record after
other nodes' records that it has not checked.

## A wrong guess

Expunged messages came back after a kill, three times. The first guess was an unlink lost with the
node's last 20 ms, but `mail_fsync = always` changed nothing. Dovecot answers EXPUNGE with a tagged OK
even when its sync fails, and reports the failure only in an untagged NO, which the test's client
ignored. With that fixed, 30 kills passed without the setting. The test keeps it, because without it
nothing promises that an expunge survives.

## Not a filesystem fault

Python's `mailbox.mbox` renames a rewritten file into place before it locks it, so a concurrent
writer can take the lock in between. The test removes messages only after the writers have ended.

## Speed of real servers

The target is 625 messages a second on one server, and `FETCH`, `ls -lR`, `grep -r` and `rm -rf` within 5 times ext4. **Each is missed.**
Postfix reaches 570 to 630 only without the last 5% of its messages.

### Method

`bench/mail/measure.py --messages 600 --mailboxes 100 --tree-files 200`. Rates are from an idle machine with 32 vCPUs and commit 5874664, as the median (range) of three runs.
Counts are from 1a7e52a and 2934d10 on a busy machine. The release 8ce94b6 did not finish within the limit of 90 s in any of three runs, so it has no column; this commit took under 60 s together with ext4.

| A second | tandemfs | ext4 | FUSE requests: 2934d10; now | Commits |
| --- | --- | --- | --- | --- |
| Append of 4 KiB and `fsync` | 752 (723 to 799) | 267 (263 to 283) | 2; 2 | 1 |
| Postfix, uniform | 297 (282 to 302) | 693 (682 to 725) | 74; 51 | 14.6 |
| Its first 95% | 630 (570 to 631) | 674 (657 to 700) | | |
| Postfix, Zipf | 443 (440 to 451) | 751 (713 to 783) | 73; 45 | 13.7 |
| LMTP, uniform | 163 (148 to 169) | 398 (378 to 405) | 422; 227 | 15.2 |
| LMTP, Zipf | 197 (180 to 211) | 380 (375 to 381) | 383; 201 | 13.5 |
| LMTP, one session | 45 (44 to 46) | 70 (69 to 72) | 444; 205 | 17 |
| 10 MiB: Postfix; LMTP | 0.3; 0.6 | 4.6; 4.0 | 2,623; 2,620 and 1,723; 1,664 | 2,568; 1,393 |
| `SELECT` | 671 (669 to 698) | 16,900 | 29; 10 | 1.1 |
| `FETCH` | 574 (494 to 582) | 4,030 (3,220 to 5,490) | 54; 29 | 0 |
| `FETCH` again | 988 (814 to 1,113) | 8,900 | 27; 17 | 0 |
| `STORE` | 96 (94 to 100) | 1,450 | 228; 97 | 6.3 |
| `EXPUNGE` | 690 (652 to 711) | 16,900 | 17; 7 | 1 |
| `cp -a` | 140 (138 to 143) | 1,450 | 21; 15 | 5.6 |
| `rsync -a` | 99 (95 to 103) | 1,320 | 38; 38 | 8.4 |
| `tar x` | 62 (59 to 62) | 2,360 | 28; 22 | 15.1 |
| `ls -lR` | 1,790 (1,730 to 1,830) | 32,100 | 35; 13 | 0 |
| `grep -r` | 1,380 (1,260 to 1,420) | 13,400 | 11; 10 | 0 |
| `rm -rf`, the third | 499 (486 to 505) | 10,500 | 7; 7 | 1.1 |

**The two disks are not equal.** The kernel had no device mapper, so ext4 is on a loop device over nbdfuse and an nbdkit plugin that extends each flush to 1 ms. Its `fsync` took 3.7 ms,
so a real disk with that flush time would favor ext4 more in the delivery rows. Its other rows read from memory and sync at most once. The Python client may also limit ext4's 700 a second, which was not checked.

### Where the time goes, worst gap first

1. **A flush for each `write`.** Postfix's 14.6 commits are about 11.6 writes, a create, a link and an unlink. One process stores 3 MB a second, so a run lasts as long as its largest message: in a sample of 1,500,
   the first 95% made 717 a second and all of them 152. No setting of Postfix was found that changes the 4 KiB. Only buffering in the node can remove this, and `tar x` has the same cause.
2. **LMTP saturates the node's thread.** At 304 deliveries a second of 2 KB, the node used 2.6 ms of CPU for each, which is 80% of its thread. That is 218 requests at 12 µs.
   The kernel had 52% of the samples, with 21% in one spinlock's release, probably that of a caller's wake-up. No function of the node exceeded 1%. 625 a second needs 1.6 ms, so more threads or half the requests.
   Dovecot names each file by its full path 32 times, and changes the Maildir's own directory with each lock file, so that its attributes stay uncached.
   The sessions waited in `write` and `pwrite` for 22% of the samples, in `fcntl` locks for 13% (11 messages to a lock server), and for the mount's rename lock for 3%.
   The idle machine was *slower* than the busy one, 163 against 236. Waking idle vCPUs is a guess for the cause.
3. **A flush for each unlink or rename of one thread** bounds `rm -rf`, `EXPUNGE` and `SELECT` near 750 a second. With durable calls, only a batch can be within 5 times ext4.
4. **Reads cost a request for each call and path component.** `FETCH` reads 8 KiB at a time, and reads a message twice if its name lacks `W=`, as Postfix's names do.
5. **Concurrent small appends fragment files.** The first `FETCH` of messages that 20 Postfix processes had written took 32.4 block requests for each, and 2.8 if one process had written them.
   The second took 19.1 and 1.0. On loopback that costs only a fifth of the rate, but the array sees ten times the reads. Reserving a growing range for a file that is appended to should remove it. It was not built.

### Without cached attributes

[Bug 331](bugs/331-late-attribute-timeout.md) ended that cache, and [callers' entry timeouts](entry-timeouts.md) (since taken out) won back little here. Requests with 400 messages, on a busy machine:

| | Postfix | LMTP | `STORE` | `ls -lR` |
| --- | --- | --- | --- | --- |
| With cached attributes | 51 | 227 | 97 | 13 |
| Without | 69 | 344 | 169 | 23 |
| With the callers' timeouts, as in the next row | 60 to 70, by the mailboxes' age | 322 to 327 | 169 | 23 |
| The mail user owns the ancestors | 52 | 266 | | |

By the kernel's tracepoint, an LMTP delivery has 192 GETATTR, 71 GETXATTR and 29 LOOKUP requests, and one of Postfix 27, 8 and 8. The targets of 150 and 24 are out of reach while each component
of a path needs its permission check. These ways around that were rejected by reading the kernel:

| Idea | Reason |
| --- | --- |
| Cache all attributes but the root's, whose GETATTR guards each absolute walk | A walk can start at a descriptor or working directory, which the node does not see |
| A real-time helper, and a timer signal that cancels a late reply | It needs a bound on a thread's delay in the kernel |
| Keep the locks of a node that vanished while a timeout was about to start | A crash in that time would block the directory until the machine returns |
| Answer checks with mode 0705 and a group without members, so that the kernel reads no ACL | `chown` compares with that group, and would give EPERM |
| A BPF program on `fuse_getattr` instead of the six reads of procfs | It saves about 4% of a delivery's CPU time, and a kernel function takes at most 38 such programs |

### Settings

Requests are exact enough to compare. The rates of these single runs on a busy machine were not.

| Setting | FUSE requests; commits for an LMTP delivery | Outcome |
| --- | --- | --- |
| Defaults | 220; 13.8 | |
| `clock_mode = "stoppable"` | 340; 14.9 | |
| The mail user owns the ancestors | 183; 13.9 | Documented. Another user's walk reads the root's ACL each time |
| That and `mailbox_list_index = no` | 159; 13.9 | Documented |
| That owner and `INDEX=` on a local disk | 110; 10.2 | 1.6 ms of CPU. Not documented: it was not checked with several servers, whose indexes would differ |
| `INDEX=MEMORY`, another sample | 155; 13.0, from 223; 16.7 | The same objection |
| Postfix's `virtual_destination_concurrency_limit = 100` | | No clear gain: 634 and 932 a second for the first 95%, against 717 and 817 |

| IDLE, with 21 sessions | Delay: median; maximum | For a session and second |
| --- | --- | --- |
| Default, 4 messages | 10.8 s; 29.3 s | |
| `mailbox_idle_check_interval = 1s`, 20 messages | 0.39 s; 1.00 s | 14.8 requests, no lock request, 400 µs with 140 µs of an idle cluster |
| The same with `stoppable`, 10 messages | 0.33 s; 0.79 s | 20.1 requests, 760 µs |

Dovecot's source compares the mtime in whole seconds. A second delivery within the second of a poll can therefore wait for the next change. Each message here followed the previous notification, and none was late.

| `SELECT` with new mail and a stale `dovecot-uidlist.lock` | Time | Messages shown, of 2 |
| --- | --- | --- |
| Another host's, defaults | 121.7 s | 1: the wait's own timeout came first |
| `VOLATILEDIR=` | 120.6 s | 2. It does not move this lock file |
| `mail_max_lock_timeout = 3s` | 2.1 s | 1 |
| The same host's, with a dead process | 2.4 s | 2 |
| Removed by the manual's command after 10 s | 10.1 s | 2 |

LMTP did not wait in the last two cases. A killed node process is enough to leave such a file, because the session that has lost its lock is killed.

### Short paths and several nodes

No way was found to avoid the ACL reads and stay exact. `fuse_perm_getattr` drops the cached ACL before each check, and the kernel then skips the read only for the owner, for a mode without group bits,
or for a whole mount that has no ACLs or no extended attributes. The first two are the operator's choice, so [the manual](../docs/mail-servers.md#tuning) has them, with the counts.
Mode 0705 makes the node read the caller's groups for each uncached lookup in that directory, 2.6 times for a message with short paths, so it saves requests but no CPU time that these runs could show.

`measure.py --tuned --messages 2000 --sessions 64 --server-nodes 4`, one run with a load average of 60 on 32 vCPUs:

| A second | All messages | The first 95% | FUSE requests |
| --- | --- | --- | --- |
| Postfix: uniform; Zipf | 378; 239 | 838; 946 | 46; 48 |
| LMTP: uniform; Zipf | 469; 274 | 530; 526 | 158; 138 |

The first column is mostly the time of the largest message, which one process writes with a flush for each 4 or 8 KiB while the others have finished. A server with a steady queue has the second rate.
The senders were threads of one Python process, and are now processes. ext4's published rates are from the threads.

One node made about 140 LMTP deliveries a second with `--tuned` under the same load, and its thread was saturated. 38% of its samples were in the wake-up of a caller by a reply, and no function of the node had 3%
of its own. Replies from other threads would remove that, but the order of replies and notifications is what keeps the kernel's caches right.

Not built: a growing reservation for an appended file. The reservation page has room for 128 runs of data, and that share guarantees an atomic write, so gaps between files would need their own accounting.

## Check of the faster node

`bench/mail/check_faults.py` checks the directory cache, the early reply to CREATE, host groups and the new dispatch with real servers. Its author had written none of them.

| Commit | Runs: `continuous`; `stoppable` | Nodes | Seconds |
| --- | --- | --- | --- |
| fd95088, which still scanned listings in `opendir` | 2, one without faults; 1 | 3 | 25 to 70 |
| 5874664 | 4; 4 | 3 | 100 |
| 1a7e52a | 2; 2 | 3 and 5 | 120 |

No run had a violation, a bounce, a deferral or an error in Dovecot's log other than a killed session. Together they had:

| | Count |
| --- | --- |
| Node kills; pauses of 0.5 to 4 s; kills of the block server; of a lock server | 113; 122; 18; 15 |
| Messages accepted by Postfix; by LMTP | 39,479; 19,579 |
| Further LMTP deliveries: read at once on another node; into a folder | 5,816; 9,691 |
| Folders created; renamed; deleted | 5,077; 1,420; 4,798 |
| Listings after a new mtime | 58,580 |
| Sessions killed for a lost lock; lock files that the checker removed | 171; 26 |

Each run's counters showed hundreds of revoked directory entries and over a thousand early replies.

The checker fails when it should: with message files removed from three mailboxes and an mtime set back during a run, it reported 16 violations of five kinds.

**A false alarm.** After a kill, `SELECT` answered "Mailbox was deleted under us" and `DELETE` "Mailbox exists" for a listed folder. That looked like a stale entry. Dovecot marks the index before it renames
the folder to its trash. A session killed at that `rename` on a local disk gave both answers, for 30 s.

Not covered: power loss, network partitions, separate machines and other kernels; a delivery into a folder *during* its rename; directories large enough to split often; the preload library; Maildir++ quotas.
The checker removes lock files older than 15 s. No run repeated a lost create (`fuse.repeated_creates`), as far as the counters of the surviving processes show.
