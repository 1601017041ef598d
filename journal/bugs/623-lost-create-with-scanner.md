# 623: a lost create deadlocked with a fanotify permission listener

**Fixed. Found by** an independent tester, with kills of the block server and of the node's process.

After a fault had lost an exclusive create's record, that `open` never returned, and it kept its directory locked.

**Cause.** The kernel asks the listener before it sends the creator's GETATTR. The listener's OPEN waited for the repetition of the create, which only the creator's request could start.

**Fix.** That of [bug 659](659-lost-create-with-auditing.md): the listener opens and reads an empty file. If it keeps the file open, its descriptor gets the new inode too.

**Wrong first attempt.** The listener's RELEASE skipped the wait inside the waiting function, whose caller dispatched it again without end. The first tests missed that, because their
listener kept the file open. The tester's script showed it.

**Cost.** A listener that changes such a file or reads its extended attributes before it permits the `open` gets ESTALE.

**Test.** `ScannedCreateTest.*`.
