# Profile-guided and link-time optimization, and huge pages

## Problem

Two thirds of a node's time were in user space, at about 0.7 ns for an instruction, and no function had more than 2%. Nearly every
reply switches to its caller and back, so the node runs a long path once and then loses the CPU. We took that for misses in the
instruction cache, the branch predictor and the TLB. The machine has no performance counters to confirm it.

## Measurement

The machine was loaded, so the builds of a comparison ran at the same time on one CPU: for each, 2 nodes with 8 mounts and their
callers. That crowds the caches more than the reference set-up does. A delivery had 31 requests. The figures are the node's CPU µs
for a delivery, in three rounds. The profile came from 4 nodes with the same workload, and a shorter run with Maildirs.

| Build | Rounds | Against the first row of its group |
| --- | --- | --- |
| `-O3` | 822, 904, 885 | |
| ThinLTO | 727, 835, 817 | -8 to -12% |
| Profile | 646, 722, 728 | -18 to -21% |
| Both (chosen) | 621, 678, 708 | -20 to -25% |
| Both, in a second comparison | 554, 565, 566 | |
| With huge pages for the heap (chosen) | 516, 523, 539 | -5 to -7% |
| With `setarch -R` instead | 525, 536, 530 | -5 to -6% |

Earlier comparisons found ThinLTO and huge pages to be within the noise (`delivery-cost.md`). They ran one after the other.

Huge pages cost each daemon 1 to 3 MiB of anonymous memory. Where the kernel's `defrag` setting is `madvise`, a growing heap can
also wait for a compaction. That wait was not measured.

The last row is no gain for a deployment, where a machine has one node. It would also weaken a daemon that runs as root.

## Where the profile comes from

| Option | Verdict |
| --- | --- |
| Each build trains itself | Two builds, and it needs root and `/dev/fuse`. No two programs would be equal |
| A sampled profile, which survives edits | Needs the CPU's branch records, which virtual machines lack |
| An instrumented profile in the repository (chosen) | `scripts/update-profile` rewrites it. A function that has changed since is compiled without it, so a stale profile costs speed, but no correctness |

The profile is sparse: a function that the training never ran counts as unknown, not as cold. The benchmark's generator and the
other tools get neither optimization, so that the generator loads old and new builds alike.
