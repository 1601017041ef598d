# 39: daemons exited for transient faults, and ran on after permanent ones

## Found by

An independent tester of process and disk faults.

## Symptom

One read error of the owner sector ended the block server, and one failed thread start aborted a node. A node whose id
had been reused, or that met a coordinator with another lease, failed every call for ever without exiting.

## Cause

Any failed renewal revoked the owner lease. Nothing caught the exception of `std::thread`. A refused rejoin only set a
flag.

## Fix

The block server exits after 20 failed reads in a row. Its lease still expires 2 s after the last good one. A node
retries the start of a helper thread each second. The closing of a listing's file and the power fence handle that
failure too. A refused rejoin ends the node with exit code 1 and the reason.

Listings that `/tmp` cannot take stay in memory, up to 128 MiB in all, and then give ENOMEM.
`NodeMemoryTest.ListingNeedsNoSpaceForATemporaryFile` fails without that. The original case passes.

From the code, a failed thread start in `tandemfs-notify` still
ends that process, and so its node, with a failure.

## Test

These fail without the fix: `DiskErrorTest.ServerSurvivesOneFailedReadOfTheOwnerRecord`, and in `NodeExitTest`
`FailedThreadStartIsRetried`, `ReuseOfItsIdIsAFailure` and `LockServerWithAnotherLeaseIsAFailureThatARestartCures`.
The last two became the `CallsWaitWhile` tests when such a node began to [keep its mounts](../mounts-across-a-killed-supervisor.md).
`ServerExitsIfTheOwnerRecordStaysUnreadable` is a control. The four original cases pass.

## Cost

A refused node's mount gives ENOTCONN instead of EIO until its restart. A server that has lost its disk exits 5 s later.

## Failed attempts and wrong guesses

None.

## Independent check

The four original cases pass, and a full `/tmp` still gives EIO. Under a verified load of 25,793 operations, which had no error or mismatch, three periods of 3 s with read errors injected in the first 16 KiB ended no process.

After the fix for `/tmp`, another tester ran its test, which passes. A really full `/tmp` was not tried.
