# A second reading of changed tests, and what the checkers excuse

## Tests that were changed since f7b7a14

A reader who wrote none of these changes compared each with its predecessor.

| Change | Verdict |
| --- | --- |
| `RemoteTruncationAfterGrowthReachesSendfileDuringModeChanges` ran 50 rounds | Weaker than the 200 that had checked the fix. 1f963ca restored them. |
| `LastCloseTest` reports the close through `is_inode_open` | Its assertions and timing are unchanged, but the node now gets help from a mock. `SpaceTest.SpaceIsUsableAfterTheLastCloseOnASlowNode` uses the real function. |
| `DescriptorSeesEveryChangeOfAnAcl` was deleted | Weaker. Its remote case is an expected failure of 58, but its local case was lost. That is restored as `DescriptorSeesEachAclChangeOnItsOwnMount`. A second mount of the same node has no test. |
| The expected failure of 110 became part of a regression test | Weaker: one checking thread instead of two, and half the steps. With both restored it failed, so [110](110-permission-check-uses-old-mode.md) is open, and its expected failure is back. |
| The security tests connect to the cluster's address | As strict. The connection must succeed, and no assertion has changed. |
| The package test counts only its own mounts | Its counts are still exact, but it no longer checked the type `fuse.tandemfs`. That is restored. |
| The mock disk has a recursive mutex, and returns a copy of its content | As strict. Only the mock uses that mutex. |
| The regression test of 31 restarts the server | Weaker than the expected failure, which required the same process to resume within 6 s. Not restored: a server must not go on after a failed sync. The test adds the exit code, the reason and the blocked call's data, and `check-units` tests that systemd restarts a killed server. Without a supervisor, callers wait. |

## Excuses that were removed

- **History, lock holders.** Any later fault of its node, or any partition of a lock server, excused an unanswered
  increment, and that excused every unwritten value of its counter. The recorder now logs each kill. It needs a crash of
  the node, or a logged fence in a fault of the node, since at most a lease before the call. EIO under a lock is a violation.
- **History, mappings.** EIO from a mapped file is excused only in a run with shared mappings. `history.DefaultSettings` has none.
- **Logs.** An error line fails a history run, `FaultTest` and `ReturnedCallTest`. "cannot fence slot" is allowed, and in history
  runs "lost stores to a mapping". Other suites cause errors on purpose, or were not repeated often enough.
- **Crashes.** The supervisor hid a node's SIGSEGV from the cluster tests. They now fail on its log line.
- **Status.** Tests that expect health wait for the exit code 0.
- `sendfile` must show a remote write at once, not within 20 s. In the simulator, no unmount excuses ESTALE. The differential
  test accepts EISDIR or ENOTDIR instead of a denial only where the operation predicts it.

## Excuses that remain

- No history run of CI limits stalls below 20 s, and each has one fixed plan of faults.
- In the simulator, a small disk excuses any ENOSPC or short write, and an absence of 4 leases or a second fault excuses ESTALE.
- A read that sees its node's unfinished store is not checked. Times after `fallocate` are not compared.
- Tests retry EINTR from an io_uring append (29), and wait for `getcwd` during a lookup of the new name (30).
- ThreadSanitizer covers only `net` and `block`.

## Real mounts under AddressSanitizer and UBSan

About 430 of the cluster, history and client tests ran once or more, on two commits, and showed no memory error or undefined behavior in the
product. The three tests of the memory limit fail, because the sanitizer exceeds it. libfuse leaks the mount point's path and
unanswered retrieve requests at exit; `tests/cluster/leak_suppressions.cc` hides those two.
`FormerHolderTest.NodeIsNotMountedWhileItsPausedPredecessorHasHolders` hangs in that build only: the leak check at exit
waits for a thread whose FUSE request the paused node does not answer. The `asan` stage of CI runs five other suites.

At a load average of 100 to 300, five suites passed 539 runs in that build, 368 of them of `FaultTest` and `ReturnedCallTest`.
In the release build, about 100 history runs broke no new rule. Two of 15 runs of `history.EachFaultType` on a36cd48 gave ESTALE
for a move of a directory into its own descendant (16).
