# The former holder of a file lock ran on

## Found by

An independent tester of mail servers and SQLite.

## Symptom

A node was paused past its lease while its programs held file locks. Afterwards Dovecot confirmed an APPEND
and deleted the message, or marked an index corrupt. Postfix bounced mbox mail. SQLite mixed two snapshots in
one transaction, or stayed stale, with no error.

## Cause

A former holder got EIO for changes only. Its reads of other files succeeded, and its unlock permitted changes
again. So each program ran an error path, with cleanup, that assumes that it still has the lock.

## Fix

A lost lock now looks like the program's own crash.

- Before a session serves a call, the node inspects every process and sends SIGKILL to each former holder.
  It signals through a descriptor of `/proc/PID` that it opened before the inspection, so a reused ID is safe.
- A request does not say whether its owner is a process or a description. The inspection now sends
  `F_OFD_GETLK` through each duplicated descriptor, which names the description's owner. A process that only
  shares the descriptor of another process's `fcntl` lock is therefore unaffected. It used to get EIO.
- The pending calls of a killed process fail, and have no effect.
- Every request is checked while a lock is lost, reads, lookups and unlocks included. That covers callers
  that cannot be identified or killed.
- An unlock waits for a lease, so that it cannot remove a lock whose loss is not yet known.

The session waits for the scan for at most a lease. `pidfd_getfd` waits for a process in `execve`, which may
itself wait for a close that needs the session. The check of each call applies while the scan goes on.

## Test

`LockKindTest`, `FormerHolderTest` and `LostFileLockTest` replace the tests of the EIO behavior.
Without the fix, a shell deleted a file after its unlock, and a write that waited across the fence
replaced the file's content.

`MailTest` no longer permits any error in the log of a paused node's Dovecot but the report of a killed
session, or any IMAP failure but a disconnection.

The original cases were rerun in copies that permit shared mappings, with unchanged checks:

| Case | Further change | Result |
| --- | --- | --- |
| SQLite, both cases | The reader is a child process | It is killed, and gives no wrong answer |
| Dovecot's APPEND | 50 rounds | 22 confirmed and fetched, 28 disconnected |
| Dovecot's index | 120 s | 7 pauses, and nothing corrupt or undone |
| Postfix and mbox | `stale_lock_time` of 5 s, and retry times of 1 s | Delivered, and not bounced |

With Postfix's default times, the message had no final status within the script's 60 s. The delivered
message was about 21 KB longer than the one sent, presumably by the fragment of the killed delivery.

## Cost

Holders die that might have recovered by themselves. Their lock files stay, as after any crash: Dovecot
removes one at once on the same host, and after 2 minutes on another. While a lock is lost, each calling thread
is inspected once a second.

## Holders that the node does not kill

These got EIO only until they closed the locked file, or never.

| Holder | Now |
| --- | --- |
| One that the lock's user may not signal, or whose descriptor the node cannot identify | If it has the descriptor during the scan, it and its later descendants get EIO until it exits |
| One that has only inherited a mapping | The same. The scan reads the mappings of each process that the lock's user may signal |
| One outside the node's PID namespace | Every request has the thread ID 0, so nothing reports its exit. Its user gets EIO until the node is mounted again |

`SurvivingLockHolderTest` and `InheritedMappingTest` replace three expected failures. All four cases failed without
the fix. Two older tests required a write to succeed after the close, and now require EIO. The six cases of the
tester's lock script that need no restart pass.

The cost is availability. A supervisor whose worker has lost a lock on an inherited descriptor must be restarted.
So must a process that maps a file without a descriptor, when its user loses a `flock` or a description's lock on it.

## Orphans, and processes that reopen the file

An orphan escaped, because only its parent linked it to a holder. The node now sets each surviving holder's soft `RLIMIT_LOCKS`, which Linux ignores
and children inherit, to a unique number. When the holder exits, the processes with that number replace it. All four cases of `OrphanOfALockHolderTest`
failed without the fix.

A descriptor that was closed and opened again during its inspection counted as unidentified, so its process got EIO for good. It is now skipped.
`SurvivingLockHolderTest.ProcessThatReopensTheLockFileDuringTheScanIsUnaffected` got EIO without the fix.

## Still open

- An orphan still escapes if it resets that limit, or if the node may not set it: that takes `CAP_SYS_RESOURCE` for another user's process.
  `LockHolderIdentityTest.OrphanOfAnUntaggedHolderCannotWrite` is the expected failure.
- By reading, a process that opens and maps the lock file between the inspections of its descriptors and of its mappings gets EIO until it exits.
- A process that inherited a mapping and also has a descriptor of its own of that file is taken to be unrelated.
- A lookup or `stat` that a surviving holder started before the rejoin is answered.

The last three have no test, and no fix was attempted.

## Failed attempts and wrong guesses

`IndexStaysConsistentWhenItsNodeIsFencedDuringASync` timed out with the fix. Its killed session was never
replaced, and only a session on the same host removes a dead one's lock file at once. It passes now that its
client reconnects.

## Independent check

The [tester's lock load](60-two-lock-holders.md#independent-check) passed. With `mmap_disable = yes`, 90 s of
pauses for each of Maildir, sdbox and mdbox lost no message or flag. Dovecot rebuilt an sdbox and an mdbox
index after sessions were killed. SQLite with a rollback journal kept every commit through 20 pauses and 20
kills. The fix [harmed other processes](100-lost-lock-harms-other-processes.md), and [missed some
holders](101-former-holders-run-on.md).

The replaced tests are as strict as before, with two exceptions, both by reading. The history checker accepts
an unanswered increment if its node has a fault, or any lock server is cut off, at any later time of the
recorder's session; no test covers that rule. `StoresOfAKilledHolderAreDiscarded` probably kills the holder in
its page fault, before any store.

`PageThatAKilledHolderDirtiedBeforeTheFenceIsDiscarded` now covers such a store. Its first version showed that the
file's next reader on that node gets EIO, which is open
(`ExpiredLockTest.DiscardedPageOfAKilledHolderFailsNoLaterReader`). An [attempt](../../experiments/daemon_remainders/README.md) acknowledged the
refused write-back, and recorded the loss in the node so that other processes with a mapping would still learn of it. The reader then succeeded,
but a rename of the file gave EIO, which lasts until a truncation. The kernel's error fails only one call.

Of the change for holders that are not killed: 300 idle processes that had the locked file open, and 16 that kept opening it, got no EIO
when its holder lost the lock. A restart of the node's process [ended the refusal](142-restart-forgets-former-holders.md). The two tests that now expect EIO
after the close are as strict as before.

## Verdict: legal, and the tag is deleted

In the remaining case the writer had closed the lock's descriptor, and the process that set the lock had exited. On ext4 that close releases the lock, and the
same script writes while another process holds it. `Ext4ComparisonTest.OrphanWithoutTheDescriptorOfALockCanWrite` runs it on both filesystems, and replaces
the expected failure and `OrphanOfALockHolderTest`. With the tag, it failed: the orphan got an EIO that no local disk gives.

The `RLIMIT_LOCKS` tag changed a limit of another program, needed `CAP_SYS_RESOURCE`, and scanned all processes after each holder's exit.
[experiments/hidden_callers](../../experiments/hidden_callers/) has it. Processes that have the description are killed or refused as before, and so are their later
descendants while the ancestor runs. Two alternatives were rejected without a trial: killing the cgroup would bring back [100](100-lost-lock-harms-other-processes.md),
and failing every older process would hit bystanders and miss later children.
