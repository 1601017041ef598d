# A restored copy made the original refuse its own image

## Found by

An independent tester of the operator's tools.

## Symptom

A restored copy was served on the same machine. After the next restart of one of the original's lock servers, all calls waited:
"the image is older than the high-water mark".

## Cause

The mark's file was named after the volume and the server's id, and both clusters had the default state directory. The copy
saved its later incarnation there.

## Fix

The name includes the lock server's address, which is what tells two clusters apart. A server without a mark starts from the
files of other addresses, first those of the served incarnation. That covers a changed address and the files of 502501e2.

| Rejected | Why |
| --- | --- |
| A file for each incarnation | An earlier incarnation would no longer be refused |
| A `flock` of the directory | The copy gets it while the original's server restarts |
| The address alone | A change of address would lose the mark |

## Cost

Final heartbeats are not inherited, from another address or from 502501e2. A server that returns to an earlier address has the
mark that it left there, as if it had been down.

## Test

`HighWaterMarkTest.MarkOfARestoredCopyDoesNotRefuseTheOriginal` and `OlderImageIsRefusedAtANewAddress`.
