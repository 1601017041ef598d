# 28: a machine with a stopped clock answers stale lookups

**Found by** independent audits of the documents and of the tests.

**Symptom.** After it resumed, it answered from its cache for up to a lease. The project's own test expected that.

**Cause.** Without a power fence, the node's own clock was the only check of its lease.

**Fix.** No call returns before the block server has accepted a request that was sent after the call's start: its
journal write, or a ping that concurrent calls share. Every reassignment of a lock follows a fence or a restart of
that server, so its answer is proof. A lock server's is not, because it may have been deposed, or stopped on the same
machine. There is no setting.

**Open.** Pages that the kernel has cached for a mapping or `sendfile` are read without a request, and a lock's holder
runs until the node hears of its fence. `StoppedMachineTest.MappingIsFreshIfTheClockIsFrozen` is the expected failure.
Only the power fence can cover those. A machine can stop just before a load from a valid page, and that load is its first instruction afterwards, so none of its code can intervene.
The others cannot tell it from a dead machine, so they must either wait for ever or turn it off.

**Test.** All six cases of `StoppedClockTest` failed without the fix. `StoppedMachineTest.FirstReadsAreFreshIfTheClockIsFrozen`,
the original case, passes and is no longer an expected failure. Half of the simulator's node pauses stop the clock,
and the planted bug `kSkipAdmissionConfirmation` fails 3 of the first 27 seeds.

**Cost.** A round trip for each lookup, `stat`, read, listing and lock call. They also wait while the block server is
paused. In the delivery model with 8 nodes and round trips of 2 ms, the rate fell from over 930 to 548 a second.
The cost on real processes has not been measured.

**Failed attempts and wrong guesses.**

- At first no seed detected the planted bug, because the expelling view waited in the node's socket. Such a node now
  resumes before its network.
- The ping hid the planted bug `kShowUndurableName`, which partitions from the block server had exposed. The simulator
  now also stalls the disk before a power loss.
- `DeliveryModelTest.WaitsSpreadOverManyBucketsSplitThem` gave the same rate with and without the split rule that it
  was named for. It is now a plain rate test, and the `SharedDirectoryTest` of that name fails without the rule.

## Independent check

The fix was read, and no defect was seen. In a later run of a guest with a frozen clock, calls were fresh and a mapping was stale. The changed tests keep their promises, with these differences:

- `BlockedRenameTest` shows that two renames overlap while one waits for a lock, and no longer while it waits for a flush.
- Stopped clocks and stalled disks had replaced half of the simulator's plain pauses and power losses, also for `failed_seeds.txt`. Each seed now
  runs with the old mix, and then with the new one. `SeedsThatOnceFailedKeepTheirScenarios` pins their settings, workloads and plans of faults.
  An interleaving cannot be pinned, and was not in f7b7a14: it changes with any message that the product adds.

**The remainder is a limit.** A machine that resumes with its clock frozen serves cached pages before its node can run: a mapped page needs no fault, and `filemap_splice_read` sends no request for a
cached one. For a private mapping that is [legal](../no-shared-mappings.md#private-mappings-and-sendfile). For `sendfile` it needs a kernel that splices from the page cache, such as 7.3.
The power fence still prevents both.
