# A node behind a firewall that sends TCP resets counts as ended

Open.

## Found by

An independent tester of restarts, together with bug 810.

## Symptom

A rule `reject with tcp reset` cut a node off. Its file locks were released after about 4 s instead of 30 s, and their
holders were killed at the rejoin. Exclusion held.

## Cause

The servers see a reset, and no new connection for a lease. The host of a killed process sends the same reset if the
process had unread data.

## Options

Taking only a FIN for an exit would fix it, but a waiter would then wait 30 s after every kill that left data unread, as that
of a paused node does. That was not built. The manual asks for firewalls that drop packets.

## Test

`FileLockSurvivalTest.NodeWhoseConnectionsAreResetKeepsItsLock` is an expected failure.
