# 151: a repeated `open(O_CREAT | O_TRUNC)` overwrote a renamed file

**Found by** an independent tester of the fix of [52](52-failed-open-truncates.md), who also wrote this fix. Nobody else has checked it.

**Symptom.** An `open` lost a race for a name, and failed with EACCES because another node had changed an ancestor's mode. That node then renamed
the file. The thread's next `open`, begun after the rename had returned, truncated and wrote the renamed file, in 4 of 600 rounds.
No round failed without the `chmod`, on ext4, or on 6b80ba4. The bug was never released.

**Cause.** The second fix of 52 kept the file that a CREATE had found for the restarted call. A walk that fails early sends no request that
ends the call, and the next call with equal registers was taken for it.

**Fix.** That file is not kept. If the restarted call finds the name absent, its lookup creates the file. That is also the right result for a later, equal call.

**Test.** Without the fix, `TruncatingOpenTest.OpenTruncatesNoFileThatWasRenamedBeforeTheCall` failed in 2 of 400 rounds. With it, 30 runs
passed, and so did 1,200 rounds of the original case.

**Cost.** All from the code, and not reproduced:
- The kernel checks such a file like an existing one. Under Landlock, the call can fail and leave it empty.
- No lookup creates a file whose mode denies the caller's access. Such a call gives ESTALE if it loses two races.
- If procfs hides a thread's registers, any of its lookups of that name within 10 s of the failed `open` can create the empty file.

**Not fixed.** From the code, the symbolic link of [57](57-miscounted-restart.md) can outlive its call in the same way.
