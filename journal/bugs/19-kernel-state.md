# Wrong sizes on a read-only mount, and calls that missed stores

## Found by

An independent tester of the mount.

## Symptom

On a read-only mount, `sendfile` returned 100,000 bytes of a file that another node had truncated to 100.
`SEEK_DATA` missed a store to a mapping, and a later write-back undid `futimens`.

## Cause

The node lowers the kernel's size by its own `utimensat`, which failed with EROFS. The other two calls did not
write the dirty pages first.

## Fix

If that call fails, the node forces GETATTR requests until the kernel has taken the size. `lseek` and a change
of the modification time take the page lock of a file that can have dirty pages.

## Test

Without the fixes, `PageCacheTest.RemoteTruncationLowersTheSizeOnAReadOnlyMount` got 100,000 bytes,
`SharedMappingTest.SeekDataFindsAStoreInAHole` found no data, and
`SharedMappingTest.WriteBackOfAnEarlierStoreKeepsTheModificationTime` got the current time. The original
script passes with shared mappings enabled.

## Cost

More system calls for each size update on a read-only mount.

## Failed attempts and wrong guesses

The first fix used a detached, writable clone of the mount. That does not help if the superblock is read-only.

## Independent check

On a read-only mount, `sendfile` and `lseek` were right after each of 274 remote truncations, beside concurrent `fstat` and `lseek` calls. The two cases of shared mappings were not checked.
