# 765: `open(O_CREAT)` followed a removed symbolic link, or gave ESTALE

**Found by** reading, in [57](57-miscounted-restart.md) and [151](151-retried-open-truncates-renamed-file.md). An independent tester reproduced both halves.

**Symptom.** No fault was needed.
- An `open` lost a race against `symlink`, and then failed at an ancestor whose mode had changed. After the link's removal had returned, the thread's next `open` followed it: 3 of 245 rounds.
- An `open` that lost two races gave ESTALE: against `mkfifo`, or with `O_TRUNC` and the mode 0444 (10 of 94 calls).

**Cause.** A CREATE that finds a file which only the kernel can open answers ESTALE, and the kernel restarts a call once. The restarted call had a remedy for two
cases only. For a link the node kept the inode, and could not tell when the call had ended. For a truncation the lookup created and returned the file, to which the kernel then applied its mode.

**Fix.** One mechanism for all types replaces both (`fuse/handlers/restarted_create.h`). The restarted call's lookup finds the name or creates the file. It reports a new file as absent, and the CREATE
that follows returns it, so the kernel treats it as created. Nothing that a call has found is kept. The lookup creates only after the permission check of `may_o_create`, which the caller's
kernel stack shows. That proves `O_CREAT` and a writable mount. The umask is read again.

**Test.** `RestartedCreateTest`. Without the fix, the tests of a FIFO and of a removed link failed in each of two runs, that of the mode 0444 in one, and that of a link's target in none.
The tester's scripts pass: no link followed in 1,000 rounds, and no ESTALE in 5,687 calls.

**Cost.** A few reads of procfs for each directory in the path of a restarted call.

**Second fix.** Another independent tester found that a failed `open` could now create its file.

| Trigger | Cause | Fix | Test in `RestartedCreateFaultTest` |
| --- | --- | --- | --- |
| A crash of the node: 9 in 148 kills | The lookup's change was not in the restart state. The successor found the file as an existing one, and the kernel applied its mode | The change is recorded, and the successor hands the file to the CREATE | `CrashAfterTheLookupHasCreatedTheFileFailsNoCall` |
| A remote `chmod` of the directory and its reversal: 4 in 16,938 opens | The stack shows that `may_o_create` ran, not that it passed | The lookup creates only if the directory permitted that before the check, and its inode has not changed since. A denial during the call gives EACCES | `OpenThatAConcurrentChmodFailsCreatesNoFile` |

The first test failed without its fix. The second passed two runs without its fix, so it only guards against a frequent failure.

**Not built.** Holding the bucket's lock from the LOOKUP to the CREATE needs no procfs. But the CREATE needs locks that precede the bucket's, so it would deadlock with another node's change.

**Third fix.** A call that lost two races still gave ESTALE if the directory's inode changed between its permission check and its lookup. `lookup_open` (`fs/namei.c`) keeps the result of `may_o_create` in a local variable, and
sends the same LOOKUP whether that check has passed or not. The check reads the kernel's inode, which any other thread's reply may have changed. The node now records each mode and owner that it reads
for that kernel inode from the check's GETATTR on, and the ACL that it sends to the thread. If all permit the creation, the kernel's check has passed. Otherwise the directory has denied it during the call, and EACCES is right.
It costs 16 bytes for each kernel inode.

Without this fix, `RestartedCreateFaultTest.ChmodThatPermitsTheCreationFailsNoCall` failed in two of three runs, and `ChmodOfADirectoryWithAnAclGivesNoEstale` in one.
With the `chmod` on the node that adds the links, both passed without it: that kernel serializes the two changes.

**Limits,** from the code, and not reproduced. `do_filp_open` repeats a call only once after ESTALE, and a CREATE can return only a regular file. So a call whose restart a moved directory has used can give ESTALE after one race.
After two, so can a caller without the mode in its registers (io_uring, `openat2`, a 32-bit program) whose races are for a link and its target, and one whose check and lookup are answered by two processes of the node
with a change of the directory's inode in between. Nothing is changed in any of these.
