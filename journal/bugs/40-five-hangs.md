# 40: five faults that hang or block a repair

**Found by** an independent audit of the documents, and a tester of faults.

**Symptom.** A corrupt header of an unused journal hangs the cluster at the next restart. Open unlinked files fail others' unlinks on a full volume. One broken link blocks a node. A lock cycle over two files hangs. A full, damaged volume cannot be repaired.

The causes are separate. [The broken link and the lock cycle](40-broken-link-and-lock-cycle.md), and [the open unlinked files](40-open-files-fill-the-orphan-table.md), have their own entries.

## The journal header and the full volume (fixed)

Replay failed on any corrupt header. It now corrects one flipped bit, and replaces the header if the ring is all zeros and the slot's reservation page is valid.
Larger damage to the header of a used ring still needs a repair.

A repair failed if `lost+found` did not fit. It now keeps those inodes without a name, so the volume can be mounted to free space, and a second repair links them.

`StorageDamageTest.CorruptHeadersOfUnusedJournalsStopNoRestart` and `FullVolumeIsRepairedWithoutLosingAFile` failed without the fixes. Two older tests now flip two bits of a header instead of one.

**Independent check.** Corrupt headers of used journals, crashed and closed, were repaired four times without a loss, and each second repair was clean. `DetectsJournalDamage` and `FailsOnACorruptJournalHeader` still require
the same errors. From the code, `mkfs` over an old volume leaves its rings nonzero, so a corrupt header there still needs a repair. The full volume was not checked.
