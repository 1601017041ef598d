# 53: user 0 without capabilities opened other users' files

**Found by** an independent tester of the kernel adapter.

**Symptom.** `open(O_CREAT | O_TRUNC)` raced with another user's creation of a 0600 file on another node, and opened that file in 142 of 1,000 rounds.

**Cause.** The kernel takes a successful CREATE for a new file and checks nothing. The node checked the existing file
itself, and passed every caller with user ID 0.

**Fix.** The node applies the mode to user 0 as to anyone. It overrides a denial only if procfs shows `CAP_DAC_OVERRIDE`
in the node's own user namespace. If it cannot tell, the kernel repeats the walk and decides.

The same mistake was in three more rules that the kernel does not apply for the node:
- a racing create skipped `fs.protected_regular`, which the node now reads and applies;
- a write kept set-ID bits without `CAP_FSETID`;
- `listxattr` showed `trusted.*` names without `CAP_SYS_ADMIN`.

**Test.** `CapabilityTest.*` failed before: the race opened 73 of 500 files. Its check was then moved into the loop. The tester's script opens none of 1,000.
`FileSystemTest.CreateOfAnExistingFileFollowsProtectedRegular` covers the sticky rule, which did not exist before.

**Cost.** User 0 causes a read of procfs wherever the mode alone would deny it. Its writes by io_uring, or from outside
the node's PID namespace, clear set-ID bits, because its capabilities are then unknown.

**Not chosen.** Leaving every existing file to the kernel. It repeats a walk only once, so two races in one call would give ESTALE to ordinary callers.

**Failed attempt.** The first fix did just that for other users' files in sticky directories, on the guess that two races would be too rare there.
An independent tester got ESTALE in 38 of 8,478 opens within minutes.
The same tester compared 3,042 cases with ext4, and found one rule that was missed: a set-group-ID bit without group execution was still kept. It is now in the test of writes.

**A chown that clears set-ID bits** made up the last four differences. On ext4 it includes a `chmod`, which needs ownership or `CAP_FOWNER`,
and drops the set-group-ID bit for a foreign new group. `fuse_setattr` removes that part before the kernel's check, so the node now applies both rules.
A refused `chown` also keeps `security.capability`, unless the caller has `CAP_SETFCAP`. A caller with unknown capabilities is still permitted.
`CapabilityTest.Chown*` failed before, and the tester's comparison now finds no difference.

## Independent check

Of 576 calls by user 0 with six sets of capabilities, by an ordinary user, and by root of another user namespace,
only the last one's differed from ext4: `152-root-of-another-user-namespace.md`.
