# 21: writes of up to 256 KiB were split

## Found by
An independent tester of the core, and an independent audit of the documents.

## Symptom
With a journal of 512 KiB, 307 of 1,320 reads saw half of a write. On a nearly full volume, such a write could be short.

## Cause
A transaction wrote at most a quarter of the journal, and accepted fewer blocks than it had asked for.

## Fix
A write of up to 256 KiB is always one transaction. If it overwrites more than the journal can take, it goes to new blocks and frees the old ones. If it cannot get all its blocks, it fails with ENOSPC. A transaction may now free 84 runs instead of 64, since such a write can replace 65 extents.

## Test
`AtomicWriteTest.*`. Without the fix, a power loss left mixed content with both small journals, and a write beyond the free space was short with all three. The original case sees no part of a write in 1,451 reads.

## Cost
With a journal below 1 MiB, a large overwrite needs free space, even in a preallocated file.

## Failed attempts and wrong guesses
None. Refusing small journals in `mkfs` would not have helped existing volumes.

## Independent check
Five runs of a model-checked load of writes, truncations and `fallocate`, 70 s each, with journals of 64 KiB to 1 MiB, showed no mismatch, leak or hang, and fsck was clean. Between them they had kills, pauses, power losses, read errors and 1,408 ENOSPCs. With a 64 KiB journal, 300 unaligned overwrites of 256 KiB in a file whose 3,000 blocks were written in random order all succeeded and read back. The cost is real: with a 512 KiB journal on a full volume, such an overwrite gives ENOSPC, and f7b7a14 accepts it.
