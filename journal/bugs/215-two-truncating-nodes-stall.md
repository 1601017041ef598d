# 215: two nodes that truncate and map one file stall for seconds

**Found by** an independent tester of the fix of [212](212-mappings-starve-truncation.md).

**Symptom.** No fault. Two nodes each truncated a file every 3 ms and read a private mapping of it. Calls on that file stalled for 1 to 4 s in 3 of 3 runs, and for 11 s with more callers. No data was wrong.
One truncating node, or 30 ms between truncations, caused no stall.

**Cause,** by reading. It is the cycle of [123](123-zeros-during-local-truncation.md): a short fill waits for the size update, which needs the `i_rwsem` of the local truncation, which waits for the fill's page.
Each page costs a timeout of 1 s. a62285d did not stall in 3 runs, and 8c89fa1 did in 2 of 4. The fix of 212 made it frequent.

**Still open.** No fix was written. A fill for a mapping that did not wait would leave zeros in its page, which `sendfile` then sends, and a wrong answer is worse than a stall.
The fix of 212 stays, because without it one truncating node can wait without a bound.

**Test.** The expected failure `KernelFileStateTest.MappingsStallNoTruncationOnTwoNodes` showed the bug in 14 of 15 runs.

**Cost.** None.

**Failed attempts and wrong guesses.** None.

**Fix.** `fuse_do_setattr` (fs/fuse/dir.c, 6.12) invalidates the pages after the reply and still under `i_rwsem`, and a direct write does so around its request. The node sees neither.
A short fill now stops waiting once it has read the kernel's size 200 times while the node was serving no request under `i_rwsem`. The update is a system call of the same cost as one such read, so it
is then blocked, however slow the machine is. A fault gets the last page, and later pages fail, as they did after the timeout.

| Option | Result |
| --- | --- |
| Give up at once during a local change | Not built. The node cannot see when a change ends, and a `sendfile` beside a plain remote truncation would get EINTR, which tests exclude |
| Count reads only after a SETATTR reply | No timeout with mappings. But 200 truncations and rewrites on two nodes beside a `sendfile` took 80 s, because writes close the same cycle |
| Count reads whenever no such request is being served | No timeout in either load. The second took 12 s on a busy machine. Chosen |

Each cycle still costs those 200 reads, and `fuse.fills_blocked_by_inode_lock` counts them.
`TruncatedMappingTest.MappingsStallNoTruncationOnTwoNodes` replaces the expected failure, counts timeouts instead of seconds, and fails on 8ce94b6.
