# A directory move deadlocked a busy mount

## Found by

An independent tester who checked recorded histories.

## Symptom

While one mount created files in a directory, another node moved it. Every rename between directories on both
nodes hung until the load stopped.

## Cause

Every permission check of a moved directory waited for the helper thread, because `..` might follow. A create
makes such a check under the directory's `i_rwsem`, for which the helper waited with the rename mutex held.
The timeout counted only time in which the mount had no other request. Without a usable procfs it never
counted.

## Fix

Only a path walk can take `..`, and it holds no such lock. The node reads the caller's kernel stack and delays
the reply only under `link_path_walk`. That wait has no timeout.

If the stack is unreadable, the timeout remains, and now also counts on a busy mount and without procfs. When
it ends, a call that is known to have no `..` proceeds, and any other gets ESTALE. Callers outside the node's
PID namespace can therefore still stall renames, for up to 10 s each.

## Test

`PrivilegedMoveTest.MovesFinishWhileABusyMountCreatesFilesInTheDirectory` had not finished after 120 s without
the fix, and takes about 2 s. `MovedDirectoryTest.MoveFinishesWhileUnidentifiedCallersKeepTheMountBusy` covers
the timeout. In the original case the longest delivery took 0.1 s, over 74 moves.

## Cost

Four reads of procfs for each request on a directory whose move has not been followed yet.

## Failed attempts and wrong guesses

The first version still hung on a node in its own PID namespace, for 300 s in the second test: it could not
read its helper's state, and took that as running. That test then had four creating threads. It has one now,
because each can add 10 s.

## Independent check

In the original case the longest delivery took 0.1 s over 75 moves. None of 1,668 rounds of moves during
creates took 4 s. With nodes in their own PID namespaces, racing directory renames onto one name did not end
within the 110 s limit on f7b7a14. They now end, but three consumers made only 21 attempts in 20 s, and one
got ESTALE. `MoveFinishesWhileUnidentifiedCallersKeepTheMountBusy` accepts such errors, so it shows only that
the move ends.

## Second fix: creators outside the node's PID namespace

Their GETATTR is the same before `..`, where it must wait, and under the directory's lock, where it must not. But only the helper's
rename needs that lock, and its lookup does not. On a mount that has had such a caller, the helper now repeats the lookup until a
notification shows that the lock has been free, for 0.5 s at most.

With four creators in the moving directory and five threads that renamed other files, renames stalled for 22 to 25 s in 8 of 8 runs before, and
creators got ESTALE. With the fix, the longest took 1.3 s in 8 runs with 2,600 moves, and no call failed. Such a move can take 0.5 s more.

## Open

A caller that renames into or out of the directory holds the rename mutex during its GETATTR, and every way to move a dentry to another
parent needs that. Renames stalled for 12 to 24 s in 3 of 3 runs, with and without the fix. Creators can still cause the stall if all
lookups of the 0.5 s find the mutex taken, and during an exchange. A shorter timeout would fail more calls with a second ESTALE.

Both cases of `UnidentifiedCallerInMovedDirectoryTest` are therefore expected failures.

## Independent check of the second fix

Three creators in the moving directory and two deliverers ran outside the node's PID namespace. No call took 1.5 s in 3 of 3 runs, and a62285d stalled for
10 s in 3 of 3. With one more process that called `stat` on the directory's `..`, 2 of 6 runs still stalled for 10 s and gave ESTALE.

## Closed by a refusal

What remained needed a caller outside the node's PID namespace. The node now [refuses those](../unidentified-callers.md), and
`UnidentifiedCallerTest` replaces the expected failures.
