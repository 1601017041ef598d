# 109: a full orphan table failed large truncations

## Found by
An independent tester of the fixes for space, from a lead of their author.

## Symptom
On a full volume, open unlinked files had filled a node's orphan table. The truncation of a file of 300 extents gave ENOSPC after 10 leases. On f7b7a14 it succeeds.

## Cause
Since the fix of [22](22-unfinished-freeing.md), such a truncation needs an entry of that table, which cannot grow without space.

## Fix
Unlinks leave the last entry to truncations. One is enough, because a truncation waits for no reference.

## Test
`FullOrphanTableTest.LargeTruncationFreesSpace`, whose truncation failed without the fix. The original case now truncates at once.

## Cost
A node can have one open, unlinked file fewer.

## Failed attempts and wrong guesses
None.
