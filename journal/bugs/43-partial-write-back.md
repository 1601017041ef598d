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

One transaction for all pages was not built. An invalidation waits for each page's reply before it sends the
next, so the node would have to acknowledge pages that it holds only in memory, and a journal record is
bounded.
