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

**Open.** A call that loses two races can still give ESTALE, with nothing changed, if the directory's inode changes between its permission check and its lookup. The second of those tests is the expected failure.
From the code, so can one whose restart a moved directory has used, and a caller without the mode in its registers (io_uring, `openat2`, a 32-bit program) that loses one race for a link and another for its target.

**Why it stays.** `do_filp_open` (`fs/namei.c`, Linux 6.1 and 6.12) repeats a call once after ESTALE. `lookup_open` keeps the result of `may_o_create` in a local variable, and sends the same LOOKUP
whether that check has passed or not. The check reads the kernel's inode, which any other thread's reply may have changed since this thread's GETATTR. If the inode has changed and permits the creation again, the node
must choose without knowing: a creation is wrong if the check failed, EACCES is wrong if no state denied it, and ENOENT risks the second race. It chooses the error that changes nothing.
A history of each mode, owner and ACL that a mount has sent for a directory would decide it. That was not built.
