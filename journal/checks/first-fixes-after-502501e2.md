# Checks of the first fixes after 502501e2

Three independent testers examined the release, and three others read the fixes and tried to break them, on a loaded machine.

| Part | Finds |
| --- | --- |
| Transactions, journal, block server | None in 560,000 model-checked steps and 603 crash images |
| Clients | [820](../bugs/820-calls-after-forced-unmount.md), [765](../bugs/765-restarted-create.md), [766](../bugs/766-truncation-misses-busy-kernel.md), small differences from ext4, and a watch that the fix of 658 had made ignore its timeout |
| Repair, backup, configuration | 850 to 854, 821, and the `fsck` case of 652 |
| The fixes of file locks and reloads | 810, 811, and a reload within a split append (721) |
| The fixes of storage and tools | A scrub that the fix of 652 had made destructive, and the signals of 649 |
| The fixes of names, elections and space | [855](../bugs/855-extent-nodes-exhaust-the-reserve.md), and a failed `open` that the fix of 765 had made create its file |

Four of the fixes caused a bug. A tester found each by reading the change, and no test had.

## The main job under kills

On 6a4fdf8d, `bench/peak-history stoppable` ran with the faults `node-kill,block-kill`: 64 nodes, 2 million entries, 8 kills and then one of all processes.
It found no violation in 644,715 operations, and verified all 167,100 acknowledged deliveries. An emulated machine ran beside it, and the rate was only 3,740 a second with the stalls.
The longest stall of a survivor was 3.4 s, after a node's kill, which exceeds the target. The run does not limit stalls.

## Not checked independently

- The fixes of copies, the standby and alerts (644 to 647, 651, 653), of split writes (721, 766) and of 810.
- The fences of 603, and the units.
- The tests that were restored to their strict form, and those that the fixes of 721 replaced.

A tester found that the history rule `stall` now excuses more than a wait for a silent node's lock, and that `lock-holder-killed` does not enforce the 15 leases.

## CI on a starved host

6a4fdf8d passed `.ci/run`. A second run of the same code, beside an emulated machine and with 53 to 75% steal time in two samples, was stopped after 847 of 2,937 tests.
Four had failed, and each then passed twice on an idle machine:

- `ConcurrentDirectoryMovesGiveNoSpuriousError` and `EmptyFilesFillTheVolumeAndTheirSpaceBecomesData` ran past the harness's limit of 300 s.
- `SeekInACreatedFileDoesNotBlockSendfileDuringRemoteTruncations` counted one `fuse.size_update_timeouts`.
- `CopyOfABusyDirectoryStaysRightThroughFaults` kept a correct copy, but did not reach the race that it asserts.

## The units under systemd

`tests/packaging/run-in-vm` did not pass with these fixes at first.

- On 6a4fdf8d and the starved host, it failed at the abort step and at the late block server. Coordinator takeovers interrupted recoveries repeatedly; b914b1b8 is a suspect.
- On eac91890 and an idle host, it passed the first boot, the reboot and the move of the volume, and failed in "Freezing the owner": the start of `second-standby` was cancelled.
  The likely cause is the test's fence command, whose `systemctl stop` was still running. The later steps did not run.
- That run printed nothing for about 90 s after it enabled the standby. The cause is unknown; the duration equals systemd's default stop timeout.

Later runs, on a busy host, explained each of these:

| Observation | Cause |
| --- | --- |
| The takeovers | A regression of b914b1b8: [910](../bugs/910-coordinators-alternate-on-a-starved-host.md) |
| The 90 s | The manual's commands: [911](../bugs/911-standby-setup-stalls-for-90-s.md) |
| The cancelled start | The test's fence began with `systemctl stop`, which sends SIGCONT. The guest's journal shows the frozen owner running again and stopping cleanly, so it can answer the write before the fence has ended. The fence now kills first, and the test waits for its end |

One run also counted 29 messages instead of 28. By the times in its log, Postfix had been stopped between queueing a message and removing its file from `maildrop`, on the local disk, and queued it again.
That step now requires each subject, and no `Message-Id` twice.

With these changes, `tests/packaging/run-in-vm` passed on c4433b06.
