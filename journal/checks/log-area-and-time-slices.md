# Checks of the log area, time slices and the quarantine

Two testers who had written none of it worked for about 45 minutes each, on a machine whose load average was 40 to 320. [Separate machines](device-log-on-separate-machines.md) have their own record.

## The block server

Six finds, all fixed: bugs [920](../bugs/920-unwritable-log-block-stops-every-replay.md) to [924](../bugs/924-detached-log-undoes-writes-of-the-previous-release.md), and a lost rename that the first fix of 922 caused. Their author reran the scripts of all but 923.

No find in 8 soaks with about 85 faults and 24 power losses, on sectors of 512 bytes and 4 KiB; in 24,000 checked reads through 28 faults; in 4 kinds of backup through 3 procedures each; and in 16 interruptions of a migration.

Under that load, failovers took up to 4.6 s, and 5.1 s on an array of 55 MB/s. On an idle machine they took 2.2 to 2.3 s.

## The filesystem

Two finds, both fixed and checked again: an attribute's value could still [pass for an inode](../bugs/733-repair-accepts-forged-pages.md), and one corrupt chunk header stopped all allocation.

No find in 8 runs on time slices with odd times and faults, 26 repairs, 149,000 calls on packed extents, 5 runs with orphans on a full volume, 124,000 parallel removals, and 87,000 recorded calls under faults.

## Not checked independently

- The fixes of 922's second part, 923 and 924, the single reader of the owner record, the final rule for batching confirmations, and discards without a sync.
- A quarantine during a live replay, or of a directory page. Slices with puts or watches, or more than 4 of them.
- Real multipath, and full thin storage under a log area.

## Changed tests

Somebody other than their authors read the changes of the existing unit tests, and of `check-units` and `check-thin-discard`. Two are weaker in one respect each:

- `check-thin-discard` requires the same fall of the pool's use, but no longer bounds what stays allocated.
- `check-units` accepts a message that Postfix itself has queued twice after its stop, under another Message-Id.

## CI

| Commit | Result |
| --- | --- |
| 099836d9 | Failed in `asan`, where two classes of one name clashed, and in `ThinDeviceTest` |
| 8812dc34 | Failed only in `guest`, while the host took up to half of the CPU time: `ThinDeviceTest` again, and four runs of `CachedPathTest` and `DirectoryCacheTest` |
| 8aab5083, only `guest` | The same host. `ThinDeviceTest` passed. 12 runs of `CachedPathTest` failed, and one of `StoppedMachineTest` |

- `ThinDeviceTest` led to discards without a sync.
- The cache tests never got a directory cached, which needs 12 lookups within 250 ms. 12 guests of 4 CPUs ran at once, and unrelated tests took three times as long as usual. With 3 guests, all 11 passed at 53% of steal time. They are unchanged, and CI now runs them afterwards, in 4 guests. **That is no cure:** in the next run, at about 60% of steal time, their set-up failed again, and the run was stopped. The rest of that stage had passed. The set-up must stop depending on the machine's speed.
- In `StoppedMachineTest`, the second host's block server did not exit after SIGKILL. The presumed cause is the test's disk: libfuse has 10 threads by default, and each stalled request of the first host occupies one. That limit is lifted. The failure was not reproduced.
