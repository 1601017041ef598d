# Mappings and sendfile returned zeros while another node grew the file

## Found by

An independent tester of the clients.

## Symptom

About 1% of the records that `fstat` showed came back as zeros through `mmap`, `sendfile` and
`copy_file_range`. Stores to a shared mapping were lost.

## Cause

The kernel applies a SETATTR reply at some later time, and then zeroes the cached bytes beyond its size.
Meanwhile a store notification had raised the size for the next append, so the reply lowered it again.

## Fix

Only a store notification raises the size of an open file. The node answers its own SETATTR with an error
unless the size must fall. Any other SETATTR or FALLOCATE reply follows a store, and the kernel is made to
ignore a larger size in a LOOKUP reply. After a SETATTR reply with a size, no store starts until the next
request under `i_rwsem` shows that the kernel has finished with it.

The fix of [111](111-attribute-change-stalls-appends.md) extends this to replies that lower the size.

## Test

`PageCacheTest.CachedPagesHaveEachRecordThatFstatShowsDuringRemoteAppends` and
`PageCacheTest.LocalAttributeChangesDoNotZeroCachedRecordsOfRemoteAppends` both failed without the fix. With
shared mappings enabled, the original scripts read 7,319 records correctly and kept all 5,581 stores.

## Cost

A growing `ftruncate` or `fallocate` takes a round trip to the notifier. Remote growth no longer raises
`IN_MODIFY`.

## Failed attempts and wrong guesses

None.

## Independent check

With default settings, private mappings and `sendfile` gave no wrong answer in 39,379 reads during 4,512
remote appends, with `stat`, `chmod` and `open` calls on the reader's node. On f7b7a14, the same load gave 118
wrong answers during 432 appends. The fix [broke truncations](99-truncation-keeps-old-size.md).
