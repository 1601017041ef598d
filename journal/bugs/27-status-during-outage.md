# 27: `status` succeeded during an outage

## Found by

An independent audit of the documents.

## Symptom

With the block server dead, `status` exited 0 and showed every node as active. The documented alerts stayed silent.

## Cause

Both showed the last view. Only a coordinator that can write the volume publishes a new one.

## Fix

`status` prints its report, and then fails with a list of `problems`: no coordinator's lease, a lock server of the view
that does not answer or has another id, a recovering node, a pending replay of all journals, or a volume that cannot be
read and flushed. The flush is needed because the block server's cache answers reads, and it no longer needs a
registration. The gauge `membership_is_cluster_available` is 1 only on a coordinator with a lease and no pending replay.

## Test

`AdministrationTest.StatusAndTheAvailabilityMetricFollowAnOutage` fails without the fix, already for lack of the gauge.
In `DiskErrorTest.StatusFailsWhileTheDiskTakesNoWrites` the old command reported no error. The original case now sees
exit code 1.

## Cost

One flush for each `status`. It also fails during a normal recovery. It makes no call on a mount, so it cannot see a
node that hangs but sends heartbeats, or a dead one within its lease.

## Failed attempts and wrong guesses

The first version counted every pending replay as a problem. That is the normal state until the first node mounts, so a
script that waits for `status` before it mounts would have waited for ever.

## Independent check

`status` exited 1 after each of 6 failed flushes and during 3 disk stalls, and 0 once each of 18 disk faults had ended. `query_status` in the tests no longer requires exit code 0, but the outage test does for a healthy cluster.
