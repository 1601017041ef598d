# 630: crashes of idle machines stall a node that replaces files

**Found by** an independent tester of the documented limits.

**Symptom.** One crash stalled a node that replaced its own files for up to 9.7 s. Five stalled it for 39 s, with ENOSPC, and it kept 700 MiB.

**Cause.** For 5 leases after a failure no orphan was freed, so that the failed node could restore its references. That included files which were created after the failure. At the peak rate they filled the largest orphan table.

**Fix.** The proof of [23](23-open-file-of-an-absent-node.md) for a paused node applies to every absence: no absent node can know an inode whose `creation_admission_hash` is current. The last unlink passes that hash to the
orphan's collection, which then skips all waits for absent nodes, without a read. Each failure now keeps at most the files that existed before it.

**Test.** `ReplacementTest.GracePeriodKeepsOnlyFilesThatAreOlderThanTheFailure` finds 100 orphans instead of 1 without the fix. `FileThatIsYoungerThanOneFailureSurvivesTheFailureOfItsHolder` guards the other direction.

With five crashes, the original case had no error, a stall of 0.8 s and a peak of 204 MiB, at 17,000 replacements a second on a busy machine.

**Cost.** 8 bytes for each orphan.

Each kept orphan still had a task, until [950](950-kept-orphans-fill-the-table.md).
