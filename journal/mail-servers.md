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
