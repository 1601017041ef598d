# A server fault lost stores to a shared mapping

## Found by

Independent testers of the mail programs and of recorded histories.

## Symptom

A planned block server restart lost committed SQLite WAL transactions without an error. An outage of the lock
servers lost stores too, and so did the unmount of another mount of the node.

## Cause

The page lock ended with the node's session. Another node could then change the file first, and the dirty
pages were discarded. Only SIGTERM, and not an unmount, made a node write its dirty pages before it stopped.

## Fix

Shared mappings are [refused by default](45-read-into-mapping.md). The rest applies with `shared_mappings =
"unsafe"`.

The exclusive holder of the page lock also holds a file lock of the kind `kDirtyPages` until its pages are
written. A live node keeps file locks through server faults. Before its first fill, the holder durably sets
`reads_need_page_lock` in the inode, now on every kernel. Each read, fill and change of such a file tests that
lock, and waits without the page lock, which the write-back needs. An unmount first writes the dirty pages of
the other mounts.

**Still open:** if the node itself is paused or cut off beyond its lease and another node changes the file,
its dirty pages are acknowledged and discarded. `msync`, `fsync`, `close`, `rename` and `link` then fail, but
the process runs on.

## Test

`PageCacheTest.LiveNodeKeepsItsStoresThroughABlockServerRestart` in `fs_test` failed in the attempt below,
where the other node did not test the lock. Without its fix,
`SharedMappingTest.DirtyPagesAreWrittenWhenAnotherMountOfTheNodeIsUnmounted` read zeros.
`SharedMappingTest.ProcessOnAPausedNodeKeepsItsStores` is the expected failure.

With shared mappings enabled, the original scripts found all 5,057 commits after 60 restarts, lost no store in
6 outages, and kept the store at the unmount.

## Cost

Once a file has been mapped for writing, each read or write of it without its page lock takes a round trip to
a lock server, for good. A `read` on another node now moves the pages on every kernel. The first fault takes a
flush.

## Failed attempts and wrong guesses

The first version did not wait until the inode's word was durable. A killed block server lost it, the other
node skipped the test, and the write-back replaced that node's write.

Failing a discarded write-back was not tried again: the kernel gives that error to the file's next caller,
even a reader, which `LostStoresFailEveryWriterAndNoReader` forbids.

A later prototype kept a copy of each filled page, and merged the changed bytes of a late write-back into the file.
It kept the stores of the expected failure, but it is wrong. Each of two nodes set its own flag and then read the
other's, the second during the first's pause. Both read zero, both `msync` calls succeeded, and the file had both
flags. No order of the accesses gives that, so the merge replaces a reported loss by a silent wrong answer.

Keeping the stores is impossible while others go on: they exist only in the paused machine's memory, so the others
must either wait without a bound or read the file without them. Killing the processes that map the file, as for a lost
lock, would make the loss look like a crash. That has not been built.

**Closed** by the [removal of shared mappings](../no-shared-mappings.md). `PageCacheTest.SharedMappingsAreRefused` replaces the tests above.
