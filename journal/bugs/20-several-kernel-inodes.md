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

**Fix, for sockets and FIFOs.** `connect` and the `open` of a FIFO send no request of their own, so all names of such a file get its oldest
node ID. The exception is the lookup of a rename's target that finds the source's inode, after that has changed: it gets a new ID, so the kernel
sends RENAME.
A possible rename whose earlier lookups a restart has erased gets one too. Regular files followed in [197](197-watch-misses-other-name.md).
Device nodes are unaffected, because every mount is `nodev`.

**Tests.** `SpecialFileTest`. Without the fix, the first two cases gave ECONNREFUSED and ENXIO. Without the exception, `OnlyOneOfTwoRacingRenamesSucceeds` failed 2 of 2 runs, and without the further names below, `RemovedFifoIsEvictedByEachName` failed on 6.1.

**Cost.** The node table records up to 16 further names of a shared ID, for its eviction, and a restart loses them. Before Linux 6.18, the dentry of
another name keeps the removed file's inode until it is looked up or the kernel drops it.
The fix caused [206](206-fifo-link-gives-enoent.md) and [211](211-hidden-fifo-open-gives-enxio.md).

**Failed attempt.** With one node ID for each file, the FIFO had its reader. Two racing renames of a FIFO never both succeeded in 3,762 rounds.
But `RENAME_EXCHANGE` of `a` and a missing `b`, racing with another node's rename of `a` to `b`, returned 0 in 208 of 2,471 rounds,
against 0 of 2,476 without the change. The kernel finds one inode under both names, and sends no RENAME.

**Not built.** Sharing the ID except in all lookups of a rename. Each switch invalidates the dentry, so any user could detach a mount that covers a socket.

## Independent check

Sixteen processes each wrote a program by one name, ran it by another, and truncated it. None of 4,417 rounds gave a wrong ETXTBSY.

For sockets and FIFOs, exactly one of four racing renames on two nodes succeeded in each of 1,349 rounds, also with kills of a node's process, from outside
its PID namespace, and on Linux 6.12. For identified callers, none of over 25,000 opens and connections failed while both names were being renamed. The fix
caused two errors that a62285d did not give. `link` gave ENOENT in 8% of calls while other names were being unlinked (206). From outside the PID
namespace, 3% of opens by the reader's own name gave ENXIO while another node changed the FIFO's times (211).

After the fixes of 206 and 211, neither error appeared in over 6,000 links and 12,000 such opens and connections. Each of 1,135 more races had one winner.
Through two names of a FIFO, opens and `stat` followed each of over 1,300 remote changes of its mode. The links and modes were also checked on Linux 6.1.
