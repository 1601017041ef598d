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

**Test.** `RestartedCreateTest`. The tester's scripts pass: no link followed in 1,000 rounds, and no ESTALE in 5,687 calls.

**Cost.** A few reads of procfs for each directory in the path of a restarted call.

**Not built.** Holding the bucket's lock from the LOOKUP to the CREATE needs no procfs. But the CREATE needs locks that precede the bucket's, so it would deadlock with another node's change.

**What remains,** from the code, and not reproduced. ESTALE, with nothing changed, is still possible if a moved directory has used the restart, or if a caller without the mode in its registers
(io_uring, `openat2`, a 32-bit program) loses one race for a link and another for its target.
