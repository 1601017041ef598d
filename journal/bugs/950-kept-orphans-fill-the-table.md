# 950: removals gave ENOSPC on an empty volume while a node was paused

**Found by** a review of the remainders of [726](726-unlink-of-an-open-file-needs-space.md) and [630](630-grace-period-keeps-new-files.md).

**Symptom.** While one node was paused, another's removals of older files failed after about 240,000, each after 10 leases. So did further unlinks of open files.
The same orphans took the node beyond its 256 MiB, also in the grace period after a crash.

**Cause.** Every orphan had a table entry and a task, so the table had a largest size. The stack of linked orphans was entirely in memory too, and had the same bound.

**Fix.** The stack needs only its top in memory. Once 32,768 orphans wait, or 8 times the entries of the slot, one that must wait for an absent node is linked without a task.
Younger files still use the table, and are freed during the pause. An open file for which the largest table has no entry is linked in the same way.

When no node is absent, one task follows the links, 29 at a time, as fast as the table has free entries. Each loaded orphan then makes the usual checks, so the new rule decides only where an orphan waits.
A shortage waits for that task. A joining node no longer reads the stack first, and a corrupt link no longer costs it the whole table.

| Rejected on paper | Reason |
| --- | --- |
| More overflow pages, and no task for a kept entry | The table is in memory, and a join reads its chain first. 100 million files would take 1.6 GB |
| Make the removal wait for the paused node | One stopped process would stop all expunges |

**Tests.** `UnloadedOrphanTest` covers the end of the pause, younger files, a rejoin, adoption, a power loss during the loading, a shortage and a repair. Without the fix its table grows with the files.
`DataTest.UnlinkSucceedsWhileTheLargestOrphanTableIsFullOfOpenFiles` replaces a test that required the ENOSPC, and fails without the fix.

On real processes and tmpfs, a node removed 400,000 files while another was stopped with one of them open. No call failed, and the node took 164 MiB. The space returned within 27 s of the pause's end, at a peak of 202 MiB, and the open file was intact.

**Cost.** The links are read one at a time, 15,000 a second there, and slower from a disk. `statfs` counts an orphan that is not loaded as used.
The first such orphan sets the feature bit 0x200, after which 502501e2 refuses the volume; that now needs no full volume.

**Remainder.** While about 240,000 of a node's orphans are really open, the space of further open ones returns only as earlier ones are closed.
