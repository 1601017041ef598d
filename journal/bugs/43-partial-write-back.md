# A node's failure leaves only some of its dirty pages

## Found by

An independent tester of the mail programs.

## Symptom

One kill or pause of a node corrupted a SQLite database in WAL mode. The index header named frames that had no
hash slot.

## Cause

Each dirty page is a transaction of its own, so the survivors can see a state that never was in memory.

## Fix

Shared mappings are [refused by default](45-read-into-mapping.md), so SQLite refuses WAL mode. **With
`shared_mappings = "unsafe"` the bug is open.**

## Test

`SharedMappingTest.SurvivorSeesNoStoreWithoutTheEarlierOnes` is the expected failure.
`ProgramsTest.SqliteWriteAheadLogIsRefusedUntilTheDatabaseIsConverted` runs the upgrade step.

With shared mappings enabled, both original scripts still corrupted the database, within 4 and 6 kills. With
the default and a rollback journal, 30 kills corrupted nothing.

## Cost

SQLite needs a rollback journal.

## Failed attempts and wrong guesses

Durable writes and the [dirty-page lock](42-server-fault-loses-stores.md) did not suffice, as those runs show.

A prototype wrote the file's first page last. The original script then passed 40 kills and 40 pauses. It was
not kept: it fits only SQLite's layout, and the kernel chooses the order for `msync`, `munmap` and background
write-back.

A second prototype acknowledged the write-backs of an invalidation from memory, and then wrote them by one call. The
expected failure passed 9 of 9 runs. The first original script passed 25 kills and 15 pauses, and the second 15 rounds.
It was not kept, because it only narrows the window:

- The kernel also writes pages without an invalidation. After a store to page 2, one to page 0, a `sync_file_range`
  of page 0 and a kill, the survivor saw only the later store, 3 times of 3. Background write-back takes the same path.
- The node cannot complete such a write-back to a consistent state before it answers. Only an invalidation stops further
  stores, and that waits for the write-back of a page that is dirty again (`fuse_launder_folio`).
- A write of more than 256 KiB is several transactions, and the prototype's memory had no bound.

Holding back every write-back until an invalidation has completed it, in blocks that one transaction then publishes,
has not been tried.

**Closed** by the [removal of shared mappings](../no-shared-mappings.md). `PageCacheTest.SharedMappingsAreRefused` replaces the tests above.
