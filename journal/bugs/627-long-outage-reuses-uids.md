# An outage of over 2 minutes makes Dovecot reuse UIDs

Open for two Dovecot servers that use one mailbox. The manual's set-up no longer has that.

## Found by

An independent tester of mail servers.

## Symptom

A node was cut off for 130 s while Dovecot served the same mailboxes on two nodes. In 3 of 80 mailboxes one UID was
given to two messages, and an expunge by that UID could delete the other one. Once, three accepted messages were also
missing from the first listing.

## Cause

In Dovecot 2.3.19, `check_lock` of `file-dotlock.c` unlinks `dovecot-uidlist.lock` if it names another host and neither it
nor the UID list has changed for 120 s. The limit is a constant, and the callback that could refuse always agrees. The
holder checks its lock file when it creates it and when it removes it, and not before it writes. It reads the next UID
before it takes the `fcntl` lock of the index, so there is a span in which it holds nothing that the filesystem knows as
a lock. After the outage it appends its old UID. The next reader logs "UIDs not ordered", deletes the list, and numbers
the later messages again under the same UIDVALIDITY.

It needs no tandemfs. Two Dovecots with different host names served one ext4 directory, and `ptrace` held each of 180
sessions for 130 s at another system call of `APPEND` and `STORE`, while a session of the other server appended. 105 held
the lock file, and UIDs changed in the same way, also where the holder had no `fcntl` lock. Every call of that run
returned what POSIX requires, so a filesystem could prevent it only by failing a valid `unlink` or `write`. With one
server, 42 of 90 held the lock file, and no UID changed.

## The three missing messages

Dovecot can omit exactly those three from one listing and keep their files. The tester's script appends three messages on the
second server during the outage, and they are the ones that a stale UID list lacks. `SELECT` rescans only if a directory has
changed (`maildir_sync_get_changes`), so it can take the index as it is. `FETCH` then misses their UIDs in the list and forces a
rescan (`maildir_storage_sync_force`), which expunges the old UIDs from the index and assigns new ones. That `FETCH` still iterates
over the old UIDs, so it returns neither.

This was run with Dovecot 2.3.19 on ext4, with three old and three new messages, and the list changed by hand:

| The UID list | First listing | Second listing | Files |
| --- | --- | --- | --- |
| Is replaced by its copy from before the three, after a session has seen the directories unchanged | Lacks those three | Has all six; the three have new UIDs | 6 |
| The same, while the directories still count as changed | Has all six | The same | 6 |
| Is deleted, as after "UIDs not ordered" | Lacks three or all six | Has all six, or still none | 6 |

A stalled holder can cause the first row, because `maildir_uidlist_update` rewrites the list under the lock file alone. Which call
the tester's session had stalled in is unknown: two more runs of that script, and about 1,200 sessions on ext4 that were stopped at
each call of `APPEND`, `STORE` and `CHECK`, lacked no message. The source unlinks a message only for an expunge, for a duplicate
hard link, and in the rollback of a save that it has not confirmed, so a rescan loses none.

## Attempts

| Idea | Why it fails |
| --- | --- |
| Kill the holder, as for a lost `fcntl` lock | It has closed the lock file, which is then an ordinary file. The node would have to guess from the name, or kill every process that has waited, Postfix too |
| Let each session hold a `flock`, so that a long silence kills it | Locks rightly survive an outage of the block server, and the lock file ages all the same |
| Make the lock file look young | `stat` would be wrong, and the lock of a dead machine would never be taken over |
| A watchdog that kills Dovecot after 60 s | It is paused with its machine, and a call in flight still takes effect |
| `mail_max_lock_timeout` | The first check already overrides an old file |
| One host name for all servers | Each then takes the others' live locks for dead at once |

## Remedy

Dovecot never overrides the lock of a live process of its own host, so the manual now sends each user to one server, with
Dovecot's proxy. It also sets `dotlock_use_excl = no`. By default the lock file is created empty, and an outage before the
write of its process id would leave it to the timeout. That gap is from the source, and was not seen.

## Cost

A user's sessions wait for that user's server, until the operator has stopped it and named another. A lock file takes a
`link` and an `unlink` more.

## Test

`LongOutageTest.SetUpOfTheManualKeepsUids` reads the manual's settings, and pauses the node for 123 s while a session is in
that span. `TwoServersOfOneUserKeepUids` is the expected failure. LMTP through the proxy was checked by hand.
