# 20: one file has several kernel inodes

**Found by** independent testers of the mount and of real programs.

**Symptom.** Through a hard link, a socket refused connections, a FIFO gave ENXIO, and a running program could be truncated.

**Cause.** The node gives each name its own node ID, and the kernel keeps that state in its inode.

**Fix, for running programs.** OPEN says whether it is for an execution. The node records which handles execute and which write,
and gives ETXTBSY for an open or truncation that conflicts with another node ID's. It first waits for a RELEASE that is already queued.

**Test.** Without the fix, three cases of `RunningProgramTest` opened, truncated or started the file. The tester's script
for a preloaded rename now gets ETXTBSY.

**Cost.** 24 bytes for each node ID. A dynamic loader in use is also protected through its other names, which is stricter than ext4.
A CREATE that finds an existing file in a race is not checked.

**Open, for sockets and FIFOs.** `connect` and the `open` of a FIFO send no request of their own, so only a shared node ID can help.
Device nodes are unaffected, because every mount is `nodev`.

**Failed attempt.** With one node ID for each file, the FIFO had its reader. Two racing renames of a FIFO never both succeeded in 3,762 rounds.
But `RENAME_EXCHANGE` of `a` and a missing `b`, racing with another node's rename of `a` to `b`, returned 0 in 208 of 2,471 rounds,
against 0 of 2,476 without the change. The kernel finds one inode under both names, and sends no RENAME.

**Not built.** Sharing the ID except in a rename's lookups. Each switch invalidates the dentry, so any user could detach a mount that covers a socket.

**Expected failure.** `KernelInodeTest`.

## Independent check

Sixteen processes each wrote a program by one name, ran it by another, and truncated it. None of 4,417 rounds gave a wrong ETXTBSY.
