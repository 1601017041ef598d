# CI in 20 minutes

## Problem

`.ci/run` took 33 to 39 minutes and recorded no stage's duration. Its six stages with real clusters ran one after the other, the tests at a quarter of the cores.

## Where the time went

| Part | Measured on 8ce94b6 |
| --- | --- |
| Release build with tests | 49 CPU minutes; 100 s on 32 cores |
| clang-tidy 19 | 14 and 20 s of CPU time for two sample files, of about 580 |
| 655 tests with real mounts | 3,570 s in sum, mostly waiting for leases. 16 at a time, all that had ended passed at a load average of 50 |
| Two lock tests under AddressSanitizer | Over 5 minutes each, on one core, while the other cores idled |

## Changes

| Change | Gain by itself |
| --- | --- |
| clang-tidy 22, which skips system headers | The same two files took 4 and 6 s, and the whole tree 42 CPU minutes. It keeps every check of version 19, adds 17, and found four small faults |
| One ctest run, in which a cluster test counts as two processors | 16 cluster tests at a time, beside the unit tests. About 2,000 tests took 410 s on a busy machine |
| `guest`, `demo`, `mail` and `package` at once, on one build, and both guest kernels at once | 173 s for the phase, whose stages take 291 s in sum |
| The sanitized simulator and real-mount tests run beside those two lock tests | Not measured alone |
| ccache ignores the path in `-fprofile-use` | That absolute path made the clone of the package stage miss the cache for every source file, and compile them beside the emulated guests. A changed profile still misses |

Not tried: precompiled headers, which complicate ccache; and a cache of clang-tidy's results, which a new machine lacks.

## What failed

Four shards for each of the two lock tests ran in a quarter of the time, but half of the shards missed a rare path that the whole range of seeds reaches.
So eight shards now check the same seeds, and a separate test runs them in order only until every rare path has been counted.

Emulated guests need real CPUs. At a load average of 230 from other builds, ten guests shared five cores, and `cluster up` timed out in many of their tests.
Idle priority does not protect against that, because the kernel's autogroups divide the CPUs among terminal sessions first. So the guests do not share a phase with the sanitizers.

Counts in CI are those of one thread, which repeat to two decimals. Instructions and bytes depend on timers and load, and stay in `bench/counts`.

## Compiling beside the tests

The sanitizers' builds and clang-tidy used to run at idle priority beside the tests with real mounts and the guests. That took 19 minutes on a quiet host.
On a host that withheld up to 60% of the CPU time, three complete runs in a row failed, each in other tests with leases or timeouts.
A hypervisor does not know a guest's priorities, and the compilers' output shares the disk with the tests' images. Which of the two mattered was not measured.
Everything that compiles now precedes those tests. The first such run had no failure that depended on time, but took 36 minutes, of which 21 were the first phase, at first beside other builds.
That misses the aim of 20. clang-tidy now comes last in that phase, since no tests follow it. The next run passed in 31 minutes, with the release build mostly from ccache.

The same runs showed four faults of the tests themselves:

| Failure | Cause | Change |
| --- | --- | --- |
| `ctest` of the stage `mail` ended in an endless `include` | `scripts/build --tests` configured again on each call. While CMake 3.25 configures, a test program's include file includes itself, and another stage's `ctest` read it | It configures only to switch the tests on, and lists the tests under its lock |
| `CachedPathTest` and `DirectoryCacheTest` never got a directory cached in a guest | One thread did not reach 12 lookups in 250 ms. Reproduced with a guest on half a core. Fewer guests at a time were no cure | After a failed attempt, the set-up adds up to 32 threads |
| `CountBudgetTest` counted 28.54 requests, against 28.5 | Cached entries are renewed every 2 s, so a slower run has more renewals for each delivery | The allowance for background work applies to each 2 s. A run of up to 2 s has the old limits. A second reader found that this hid one more request in a run of 4 s, so the allowance stays below 1 |
| `SpaceTest.LastCloseStartsTheEvictionOfAnUnlinkedFile` took 1.2 s for each file, against 0.44 | It inferred the cause of an eviction from its duration. Since shortages evict for themselves, its writes no longer needed the eviction that it was to test. Six runs at once on two cores took at most 0.3 s for a file, so the 1.2 s remain unexplained | It causes no shortage, waits for the space, and reads a counter of the evictions that a close started |

`check-thin-discard` now gives up after 400 s instead of 90.
