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

- `history.FencedSurvivors` does not limit stalls below 20 s, and each history run of CI has one fixed plan of faults.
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

## A third reading

By a reader who wrote none of the earlier fixes or tests. Repetitions ran four at a time, at a load average of 60 to 190.

| Test | Verdict |
| --- | --- |
| Those of 111 and 134 allowed four timeouts | Restored to none, and the other user's `futimens` is back. It counts timeouts, where the expected failure timed each append. 32 of 32 runs each. |
| That of 130 waited 20 s for `statfs` | The immediate `fallocate` is restored, 32 of 32. The wait stays as a second test. |
| `BlockedRenameTest` had lost the overlap during a flush | Restored with a slow flush, since a paused block server blocks the path walk. One round of four renames must commit before any returns. 32 of 32; it fails without the ioctl. |
| `ServerFileLocksTest` answers probes | Weaker: a probe after its last step stayed unanswered, which could hide a late, false cycle. It now fails on one. |
| 16, 29, 52, 55 | As strict: the same threads, rounds, seeds and durations. |
| 20, 63 | As strict. Only 20's control through the first name is gone. The test of `remount` installs the helper that fixes it. |
| 92, and 40's journal header | Weaker: 60 s instead of 6 s. Restored, 32 of 32. |
| 10's last log group | Weaker: only a unit test was left. Restored on real processes, 32 of 32. |
| 11, 88, and 40's full volume | As strict or stricter. |

With its fix disabled, the test of each of 125, 152 and 40's orphan table failed. So did `ExpiredLockTransferTest`: five of its six cases
without any transfer, and the two cases of 137 without the transfer of unexpired locks.

`MountHelperTest.UnmountSucceedsOnlyIfTheNodeLeaves` had failed four times. All four runs had mounted in the second in which their checkout was rebased,
and their lock files were empty from then on, as the earlier `mount.tandemfs` left them. The test copies that script from the source tree.
With the earlier script it fails in the same way. With the present one it passed 80 of 80 runs.

### The original cases

196 runs of the testers' scripts were repeated on 55789ad. Signals were redirected to the node process or its supervisor, so that each fault still occurred.
Where a fix has changed what a script assumes, its copy enables shared mappings, sets Dovecot's `mmap_disable` or Postfix's retry times, runs `take-over` after a restore,
restarts a failed block server, or accepts a refusal or the kill of a former lock holder. The mail and SQLite loads ran fewer rounds. The case of 126 was not run.
Three were too slow to finish: the directory streams of 34, the later steps of 35, and the directories of 68, which took a constant 36 MiB up to 95,000.

- [33](33-many-mapped-files.md#a-second-cause) was listed as fixed, and still showed.
- 104 was listed as fixed, and gave 9 wrong answers of 36,272 through a descriptor of a file. See [110](110-permission-check-uses-old-mode.md).
- All other failures were listed as open: 11, 20, 25, 29, 30, 43, 45, 58, 63, 69, 110, 128, 135, 150 and 152.

## A reading of rule `stall` and the membership tests

By a reader who wrote none of these changes. Repetitions ran three at a time, at a load average of 70 to 160.

| Change | Verdict |
| --- | --- |
| Rule `stall` in three history tests (4aad910, d3eb7ce) | Stricter. `EachFaultType` passed 13 of 13 runs, `DefaultSettings` 21 of 21 and `IoctlRename` 30 of 30, with stalls of at most 2.22 s. With `--lease 4` the rule failed, at 3.90 s and 3.76 s. `FencedSurvivors` is unchanged. |
| The host probe | It excused under 1 s in 58 of those runs, and 12 to 14 s in three. It shares the image's filesystem, so it would also excuse a stall that the product causes by saturating that disk. |
| Each seed runs the original faults, then the variants (2d0e576) | Stricter. The seeds that once failed then took 360 s of their 900 s under AddressSanitizer, so they now run in four shards. |
| The broken link's limit of 6 s (b4643ff) | Restored, and CTest runs it alone. 10 of 10; the whole test took 3.7 to 4.4 s. It has no probe, so a slow disk can fail it. |
| The expected failures of 23, 24 and 77 became regression tests | As strict: the same steps and limits. 10 of 10 each. That of 77 proves nothing if load delays its pause beyond the command's 2 s. |

## Tests changed with the later fixes of restarts and lost locks

Read by an independent tester of those fixes.

| Test | Verdict |
| --- | --- |
| `CloseAfterANewMountDoesNotEndTheLoss` (60) | Stricter than its expected failure: it requires EIO, and adds a description's lock. |
| `OrphanOfALockHolderTest` (44) | Stricter: the orphan's call must run and fail, also after a scan, a restart and a new mount. |
| `BindMountOutlivesTheNodeProcess` (150) | The same steps and limit, and it requires success. It showed [174](174-moved-mount-hangs.md). |
| `PartlyReadDirectoryFailsUntilItIsRewound` | Replaced by stricter tests, which compare names. EIO and the rewind are still checked, for a pass beyond 16 MiB. |
| `NodeIsNotMountedWhileItsPausedPredecessorHasHolders` | The same assertions. Only the refused process runs without the leak check. |
| `NextMountEndsTheCallsOfANodeWhoseProcessesWereAllKilled` (67) | As strict: a write after the fence still fails it. A run in which the kernel writes the page before the pause does not exercise the hang. |
| `FormerHolderScanTest` | Only its fake process changed. |

## Tests that changed with the journal header in each commit

By a reader who wrote none of the changes.

| Test | Verdict |
| --- | --- |
| `LockWaitsCostLessThanSevenPercentOfTheRate` | As strict: still 93% of the bound. It made 1,101 deliveries for a floor of 1,062, and makes 852 for 826. |
| The other two floors of `DeliveryModelTest` | Looser by under 1%: 1,179 and 1,110 deliveries for 1,000 became 922 and 871 for 778. Raised to 785. |
| `WaitsSpreadOverManyBucketsSplitThem` | As strict: it still fails without the rule. With 15 or 20 entries for each node it fails even with the rule, so it depends on the set-up's timing. |
| `ModificationTimeIsThatOfTheLastChangeOfALongSharedPeriod` | Its set-up was halved without need. Restored. |
| `JournalTest` | As strict. Counts are still exact, and the added write must be the header's, with no flush. |
| `ReplayTest`, `LargeReplayTest` | As strict. The same message is required, and the gate still blocks every home write. |
| `journal_benchmark` | It had that gate too, blocked the header's write, and hung. Repaired. |

## The fixes of the kernel's permissions and sizes

| Former expected failure | Verdict |
| --- | --- |
| 110 | The same steps and check, but eight threads had replaced two. It now runs with both counts. |
| 135 | Weaker on a fast machine: 200 rounds instead of 5 s. It now runs for at least both, 30 of 30. |
| 25 | Stricter: 20 owners, a directory and the root, and EPERM for the former owner. The expected failure that remains uses a FIFO. |
| 58, after a remote change | Stricter: it compares the values after four changes of three inodes. |
| 58, after a permission check | As strict. |
| 152 | Stricter: the attribute must be absent afterwards. |

With the program of 55789ad, the tests of 25, 58, 135 and 152 failed. `CheckUsesTheNewModeWhileTheAclIsBeingRead` and `ConcurrentChecksOfAClosedFileUseTheNewMode`
each passed 13 of 13 runs on a loaded machine, so they detect 110 only rarely. The original cases of 25, 58, 104, 110 and 135 pass with the fixes.

## Late changes to old tests

By a reader who wrote none of the changes, from reading only.

| Test | Verdict |
| --- | --- |
| `SeedsThatOnceFailedPass` | As strict: each seed is in exactly one of the four shards, with the same check, and no filter excludes the new name. The shards together have four times the wall-clock timeout. |
| `FormerHolderScanTest` | As strict: the old test's steps and checks are unchanged. Its holder still gets no tag, so the fake's new tag matches nothing. |
| `WritesThroughTheHoldersKernelInodeSurviveItsStores` | As strict: the same loop takes as a parameter a kernel that lives as long as the node's process. |
| `MountSurvivesAnExchangeDuringLookups` (59) | The same check and rounds, but its walker now opens `a`, not `a/inner`. `MountSurvivesALookupDuringAnExchange` covers a walk through `a` with one forced interleaving, not with a loop. |
| `MountSurvivesAnInversionOfAncestryOnAPausedNode` (59), deleted | Its three moves are the first round of `MountsSurviveRandomMovesOnAPausedNode`, which must pass. |

## The durable journal header, and the repair without an owner record

By a tester who wrote none of the changes.

| Test | Verdict |
| --- | --- |
| `LockWaitsCostLessThanSevenPercentOfTheRate` | As strict: 93% of the model's bound, as before. It measures 384 against 372, and fails with 361 if locks are not returned promptly, and with 343 without the exclusive prefetch. |
| `IdleDirectoriesResumeWithoutATurnOfEachNode`, `WritersThatReturnDuringMergesWaitForOneMergingNode` | As strict: the minimums fell by the same 10% as the bound, and the latency limits are unchanged. They measure 760 and 764 against 706, and fail with 704 and 564 without that prefetch. |
| `OtherNamesOfThePagesDoNotWait` | As strict: the create takes 2.9 flushes, and 3.9 if it starts after the rename, so 3.5 separates them. Without name visibility the test fails, by its unchanged check of the lookups. |
| `FailsWithoutWritingIfADurableRecordIsDamaged` | As strict: the same state and message. It fails in both modes if replay ignores what a later record states. |
| `RestoresTheSuperblockOfAGrownVolume` | Its checks of the repair are unchanged. It no longer requires a start without `take-over`, which is the fix of 191, and a new test requires the refusal. So no test of real processes starts a volume with a restored superblock and an intact owner record. That worked by hand. By reading, it can still fail. |

## Tests of the kernel's pages and sizes

By a reader who wrote none of the changes.

| Test | Verdict |
| --- | --- |
| `StaleDescriptorDoesNotKeepTheSuccessor` (130) | As strict about the space, and fails on a62285d. It expects ESTALE from `fstat` instead of `read`. No test leaves the descriptor unused. |
| `SeekToTheEndDoesNotBlockSendfileDuringRemoteTruncations` | As strict: the same rounds and checks, in a helper. |
| `SeekInACreatedFileDoesNotBlockSendfileDuringRemoteTruncations` (134) | Stricter checks: no EINTR and no zeros. It runs 100 rounds instead of 5 s, and passed its one run on a62285d, so it does not detect the bug reliably. |
| `SendfileBesideALinkInTheRootCausesNoTimeout` (183) | Stricter: the same load, without EINTR. The expected failure that remains needs no race, but is skipped without `userfaultfd`. |
| `PermissionChecksOutsideThePidNamespaceDoNotStallRemoteAppends` (111) | It accepts no timeout and checks the records. Unlike the expected failure, it does not time the appends, so it would miss a stall that the node does not count. |

## The fixes of large listings and of the mount point

By a reader who wrote none of the changes. The listing tests were only read; the two scripts were also run, and pass.

| Test | Verdict |
| --- | --- |
| `PassBeyondTheRecordedBytesFailsUntilItIsRewound` | As strict: the same checks, with a file size limit that makes the pass overflow again. |
| `ClosedDirectoriesLeaveSpaceForLaterPasses` | Slightly weaker. The limit of 1 MiB leaves the file space for the later pass, so the test would miss a close that frees the file but not the memory. The limit has since been set to 0. |
| `EveryPartlyReadDirectoryContinuesAfterARestart` (7) | As strict. It remains an expected failure without temporary space. `PassesBeyondTheMemoryLimitContinue` has its old case, and compares the names. |
| `check-units` | As strict: it lost the guide's `chattr +i` and no check. It does not check that the unit sets the attribute. |
| `check-installation` | Stricter: both unmounted mount points must refuse a file. |

## The fixes for names and directory moves

By a reader who wrote none of the changes.

| Test | Verdict |
| --- | --- |
| `ControlFileSupportsNothingElse` | As strict. Unlink and rename now need exactly EPERM, and `ControlDirectorySupportsNothingElse` requires ENAMETOOLONG for the long name. |
| Other `RenameIoctlTest` cases, and the ioctl in `lost_file_lock_test.cc` | As strict: only the control file's path changed. |
| 167 | Stricter: all events of both directories, and the ioctl must have been used. |
| 64 | The same 10 s threshold, with four renamers instead of one and a second case, but 3 s of load instead of 10 s. Both cases are intermittent expected failures, so no test fails without the second fix. |
| `DescriptorsFollowRandomMovesByManyThreads` | Stricter: a wrong path must now converge. |
| 20 | Stricter: the three cases are steps of two tests that must pass. The remote rename now follows a hard link. |
| 116 | Weaker: it waits for `statfs`, where it required an allocation on a full volume to succeed at once. That case passed 10 of 10 times in a separate check. |
| The tests for the remainders of 158, 164, 176 and 180 | Additions only. The guest filter still selects every former test. |
