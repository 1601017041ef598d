# A node's crash or pause changed Dovecot's UIDs

## Found by

An independent tester of mail servers.

## Symptom

With Maildir, Dovecot gave one UID to two messages, and expunged mail returned. Five crashes of a node process hit 27 of
40 mailboxes, and five pauses of 5 s hit 6 of 40. With mdbox, one pause could lose a confirmed message
(`dovecot-dbox.md`). The earlier leads of a "duplicate transaction log sequence" after a pause had the same cause.

## Cause

The node killed the sessions that held file locks, between Dovecot's writes of its UID list and its index. A successor
treated every inherited lock as lost, and a silent node lost its contended locks with its lease.

## Fix

The locks survive: see `../file-lock-survival.md`, which also lists the costs.

A call that waits for a lock, an unlock and a `close` are now repeated in a crash loop too. EAGAIN would have claimed that
they had no effect.

## Test

`LockSurvivalTest` and `MailTest` on real mounts, and `FileLockSurvivalTest`, `InterruptedSuccessorTest` and
`RandomSurvivalTest` in the simulator. `MailTest` used to accept a killed session after a pause, and crashed only the
nodes of Postfix. It now crashes and reloads those of Dovecot too, accepts no lost session, and compares UIDs.

The tests of lost locks now keep the node silent for 15 leases, or keep its successor from starting. Their checks are the
same.
