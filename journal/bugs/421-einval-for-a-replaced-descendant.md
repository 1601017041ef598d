# 421: EINVAL instead of ENOENT for a rename into a directory that has just been replaced

**Fixed. Found by** an [independent history check](../checks/history-after-entry-timeouts.md), in one of 7,551 bursts of racing directory calls. The last release has it too.

The symptom is that of [303](303-einval-for-a-removed-descendant.md), but it needs no cache: a rename into a removed descendant of its source gives EINVAL, where ext4 gives ENOENT.
The call must fail in either case, and changes nothing.

**Cause.** `RenameGuard` retires the source's node and restarts the call, so that the kernel sees no ancestry. Meanwhile a helper was following the move that had replaced the descendant,
and reinstated the source's node, which is on its path. The restarted lookup had found no node to check, then waited for that helper, and replied with the reinstated node.

**Fix.** The lookup of a restarted call checks the ancestry again after its last wait.

**Wrong guesses.** A cached source, a removal that was not yet visible, and a wrong ENOENT of the preceding call. A log of each lookup and reply showed the cause.

**Test.** `MovedDirectoryTest.RenameIntoADescendantThatHasJustBeenReplacedGivesEnoent`. A script with the same calls got EINVAL in 28 of 587 rounds before the fix, and in none of 906 after it.
