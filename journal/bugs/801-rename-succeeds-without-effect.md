# 801: a rename succeeded and changed nothing

**Found by** a recorded race of names on two nodes, once in 61,396 calls, while the fixes of restarts were being checked. It needs no fault, and 502501e2 has it.

**Symptom.** `rename("a/x", "b/x")` returned 0 while another node exchanged those two names, a file and a directory. Both names still existed.

**Cause.** The kernel looked the source up twice, because its dentry was outdated, and the exchange came in between. With equal names that looks like `rename(x, x)`, so the second lookup returned the file again.
It recorded the file's change time from after the exchange. The target's lookup then found the same file, apparently unchanged and so with two links. The kernel ends a rename of one node onto itself without a request.

**Fix.** A change time is recorded only if the lookup has found that inode at the name. Otherwise the source counts as changed, and the volume decides.

**Test.** `CrashPointTest.RenameFailsIfItsSourceIsExchangedWithTheDirectoryAtItsTarget` stops the node between the two lookups, and gets 0 on 502501e2. The recorded case had the same calls, but its record was deleted before the cause was known.

**Cost.** None.

**Failed attempts and wrong guesses.** The new nodes without a name were suspected first.
