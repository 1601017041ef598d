# Two processes held one exclusive lock

## Found by

An independent tester of recorded histories.

## Symptom

1. Two stalls of the block server gave a live node's flock to a waiter, 5 times of 5. One stall could do it
   while a refused process with the same node id was running.
2. After a daemon's crash and restart, the command of `flock FILE COMMAND` went on writing by path while
   another node held the lock.

## Cause

1. A node's request to keep its locks was a flag in the coordinator's memory. A new term started without it,
   and a heartbeat of any process with that node id overwrote it. The half lease in which the node had to
   rejoin also ran while a server was unavailable.
2. Only the dead daemon knew who held a lock.

## Fix

1. The coordinator reads the request from its table of peers, which outlives a term and has an entry for each
   process. A server that has just started first waits for the nodes to connect. A node that sends heartbeats
   loses its locks only after the servers have been available for a whole lease.
2. The daemon lists its locked files and their lockers in a file in `/run`, before it answers a lock call. Its
   successor kills those lockers before it mounts. A dead mount cannot say which description a descriptor
   has, so any other process with such a file open is not killed, and gets EIO until it closes the file.

## Test

`FileLockRetentionTest.RefusedProcessWithTheSameNodeIdCostsNoLock` failed for all four seeds without the fix.
`OverlappingServerFaultsCostNoLock` failed for one of its four, and passed 200 seeds with the fix.
`LostFileLockTest.HoldersCannotUseTheMountOfARestartedNode` covers SIGKILL and SIGTERM, and failed without the fix.

The original cases now lose a lock in 0 of 5 and 0 of 20 attempts. In the third, `flock` is killed and the
file stays empty.

## Cost

A node that is cut off from the block server just after a server's fault keeps its waiters waiting up to a
lease longer. Each new holder costs two writes to a tmpfs, and a lock fails with ENOLCK if that is full.

## A close after the next mount

An unidentified holder could write once it had closed the dead descriptor. Before it mounts, the node now makes a
[surviving holder](44-former-lock-holder.md) of each process that has such a file open. The list in `/run` passes those holders on to later mounts.

That would harm each IMAP session that merely has an index open. The list therefore marks locks of processes, which nobody inherits. The node reads the
locker's system call for that, once for each thread. `SurvivingLockHolderTest.CloseAfterANewMountDoesNotEndTheLoss` failed without the fix, and the original case passes.

The cost: a process that only has a file open on which another held a `flock` must be restarted.

## A close before the next mount

The list now has each locker's process ID and start time, until it unlocks or closes the file. The next mount kills a listed locker
whatever it has open. A close erases the entry at once, because the release of a description can be lost in an unmount.
`SurvivingLockHolderTest.LockerThatClosesBeforeTheNextMountIsKilled` failed without the fix.

The cost: reads of procfs for each lock call and each close of a locked file. A program that has recovered from ENOTCONN by itself is killed too.

## Still open

A holder that has only inherited the description, or had closed a duplicate of it, can use the next mount if it closes the dead descriptor before that (`DaemonFailureTest.CloseBeforeTheNextMountDoesNotEndTheLossOfALock`). No process of
the node runs meanwhile, and the kernel keeps no trace of a closed descriptor. The new mount also accepts a holder outside the node's PID namespace, which no request identifies.

## Failed attempts and wrong guesses

The first test of overlapping faults drew their times at random, and passed without the fix. It now starts
each fault during the recovery from the last.

## Independent check

A tester ran 12 processes on three nodes, which incremented counters under `flock`, process and description
locks, during 222 pauses, kills and stops of nodes and servers. None of 49,110 increments was confirmed twice
or lost. The nodes killed 25 holders, none for a server's fault alone, and no process that only had the lock
file open. [Two kinds of holder](101-former-holders-run-on.md) could still use a restarted node.

A later tester's holder was killed in each of 7 restarts and 4 pauses, and no bystander got an error. One that the node may not kill
[could write after a later restart](142-restart-forgets-former-holders.md).

Another tester saw a former holder write after a kill of the node's process
([142](142-restart-forgets-former-holders.md)). With that fix, the same script gets EIO.

Another tester checked the close before the next mount with 69 processes: three kinds of lock, held in 4 ways and given up in 19, among them `exec`, `dup2`,
another thread's close and a child's unlock. After each of six ways to end the node, the 12 holders were killed and no other process was.
A process that had reused a holder's ID survived, and so did one that had closed its file after a lazy unmount.

## Verdict: legal

A process that closes an inherited descriptor while its node is down can write afterwards. It has given the lock up, as it would have on ext4.
`Ext4ComparisonTest.ProcessThatHasClosedAnInheritedLockCanWrite` shows both, and replaces the expected failure. Holders outside the node's PID namespace
no longer exist, because such callers are [refused](../unidentified-callers.md).
