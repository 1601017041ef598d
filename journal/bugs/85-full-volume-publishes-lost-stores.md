# On a full volume, a rename published a file without its stores

## Found by

An independent tester of the clients.

## Symptom

Stores to a mapping of a sparse file, `munmap` and `rename` all succeeded, and the file held zeros.

## Cause

The write-back failed with ENOSPC. The kernel dropped the page, and the node kept no record of that.

## Fix

The node marks the inode incomplete, as for pages that a fence has lost. `rename` and `link` on that node then
fail with EIO.

## Test

Without the fix, the rename in `SharedMappingTest.FileThatLostAStoreOnAFullVolumeIsNotPublished` succeeded.
With shared mappings enabled, the original script's three forms get EIO.

## Cost

After such a failure, the descriptors that were open for reading and writing fail until they are closed.

## Failed attempts and wrong guesses

None.
