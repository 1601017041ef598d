# Stopped machines and the power fence

## Problem

Every fault test had paused a process, whose clock keeps running. A hypervisor can stop a machine's
clock too. `StoppedMachineTest` runs a node on Linux 6.1 under QEMU, stops the guest, changes files on
another node, and resumes the guest with its network link down, so that only the clock can warn it.

| First calls after the resume | SIGSTOP of QEMU: the clock advances | QMP `stop`: the clock is frozen |
| --- | --- | --- |
| `fstat`, `stat` of a directory, lookups of a created and of a removed name, `readdir` | Waited, then fresh | All five stale |
| `pread`; `open` and `read` | Waited, then fresh | Waited for the block server |

So a frozen clock defeats the lease. The fence at the block server still protects the volume.

## Options

| Option | Outcome |
| --- | --- |
| A round trip before each answer | Correct with any clock, but each lookup would cost a round trip, and it does not cover the kernel's caches. Built later, for [bug 28](bugs/28-stopped-clock.md). |
| Compare with the wall clock or the RTC | The guest's wall clock stops too. Whether an RTC runs on is a setting of the hypervisor, and reading it is a VM exit. Not built. |
| A watchdog device in the guest | It counts the same stopped time. Not built. |
| Power the machine off before its locks are reassigned | Built. It needs a site's own command, so it cannot be a default. |

## Decisions

**The command runs after the replay.** The replay needs only the block server's fence. A coordinator that
reaches no node finds no replayer, and so powers nobody off. The cost is that the replay, a quarter of a
lease and the command add up.

**A node is spared on evidence.** It has abandoned that admission, or a process with its id has no
admission and reports the view that expelled it. The second rule covers a daemon that systemd has
restarted. A recent heartbeat alone would not do: it may have been delayed from before the admission.

**Nothing new is in the view record.** A node stays recovering, or rejoining after a block-server restart,
until the command has succeeded. A successor therefore runs it again, and it must be idempotent.

**A thread starts and reaps the command**, since `posix_spawn` can wait for a disk and the coordinator's
lease is 500 ms. It first drops the server's real-time priority.

## The guest

The guest mounts the host's `/usr` and source tree by 9p, so it needs no image and runs the very build
under test. The reference machine has a `/dev/kvm` without hardware virtualization, on which Debian's
kernel printed nothing within 28 s, so every result here is from emulation. The path that
selects KVM has not been run. Of the attempts to speed up emulation, only kernel arguments
(`norandmaps` among them) gained clearly: 81 CPU seconds against 99 for a boot and two tests. Simpler CPU
models changed little, and fewer processors took longer.
