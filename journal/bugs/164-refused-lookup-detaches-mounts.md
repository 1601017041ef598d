# A refused lookup detached mounts on Linux 6.1 and 6.12

## Found by

An independent tester of the clients, on Debian 12's own kernels.

## Symptom

After `chmod 700` of a directory that another user was walking through, a mount below it was gone, and `getcwd` of
other processes gave ENOENT. A lost file lock did the same if its holder was in a path walk. Linux 7.3 did not show it.

## Cause

These kernels take every error of a revalidation but EINTR and ENOMEM as an invalid dentry. The node answered EACCES
from its own check of search permission, and EIO to a former lock holder.

## Fix

If the name has a directory's dentry, the error is left to the GETATTR that follows, as in `59-mounts-detached.md`. Where
none follows, EACCES is dropped if the name still has that directory: the kernel has checked search permission in the
same call, which is all that a local disk does. A former holder's lookup of such a name gets EINTR, and a repetition of its call EIO.

## Test

`RefusedLookupTest.MountsSurviveWalksThatRaceAChangeOfTheMode` runs in the guests, and lost both mounts on 6.1 without
the fix. It passes on 6.1 and 6.12, and both original cases pass on 6.1. The lock holder's case is `FormerHolderRefusedLookupTest`, which also runs in the guests, and lost its mount on 6.1 when the node answered EIO.

## Cost

Reads of procfs for a refused lookup of a directory.

## Failed attempts and wrong guesses

The first version gave a former holder EINTR for every lookup, and broke four tests that expect EIO. The guess was that
the refused permission check ends every walk first, but `open(O_CREAT)` looks its name up even if `may_o_create` has failed.
