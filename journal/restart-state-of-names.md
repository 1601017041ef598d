# What a restart keeps of calls and dentries

## Problem

Independent testers found six wrong answers after one kill or reload of a node's process (bugs [613](bugs/613-old-name-resolves-after-restart.md) to
[618](bugs/618-rename-estale-across-restart.md)). The restart memory had the node IDs with their names, and nothing else that spans two requests. Resumption had its own,
shorter copy of the end of a rename. Earlier fixes (157, 195) had each patched one item.

## The rule

The next process gets this state as of **the last reply that the kernel has accepted**. A request that it repeats starts from the same state as the first time.

| Item | Used for | After a restart |
| --- | --- | --- |
| A thread's last two lookups, their nodes and change times | The errors that the kernel derives by itself; the dentries that RENAME moves | `CallTable` |
| Whether its call has used the kernel's one restart, and for which nodes | Never answering ESTALE twice | `CallTable` |
| Its restarted create, with one reference | `open` with `O_CREAT` | `CallTable`; the reference is inherited |
| Its deferred lookup error | The old name of a moved directory | `CallTable` |
| The directory that it has checked or looked up last | `WalkBarrier`, and the mover's wait for earlier replies | Derived from `CallTable` |
| A dentry's name and parent; whether it is superseded, retired or unhashed | `..`, `getcwd`, the reuse of nodes | `NodeRecord`, with the undo log of `DentryLog` |
| The thread that has yet to move a dentry | `..` | The same. The new process waits for that thread |
| That a dentry needs a repeated lookup | `getcwd` | The same. The new process repeats it |
| The last 64 former names | Revalidations that a move has overtaken | `DentryLog` |
| The result of the helper's lookup of a new name | `..` | Unknown. The kernel is asked before a walk passes (`DentryMover::resume_move`) |
| Corrections in progress, and the versions that they had checked | Following moves | Not kept. Every directory is checked again, and a walk checks its own |
| Entry timeouts | Cached entries | One flag. All are ended before a walk passes |
| That a RENAME or RMDIR is unanswered | Keeps corrections away | Set again by its handler |
| A node's change time, and the lookup since which it has had it | A shortcut in `have_coexisted` | Unknown, which takes the long way |
| Histories of `ConfirmationSelector`, scan times, lookup counts | Speed | Lost. A ping or a stall of one scan at worst |
| The other names of a shared file node | Eviction before Linux 6.18 | Lost. The kernel drops those dentries when it is short of memory |
| A barrier that is closed after a rename's reply | Mounts below the directory | Lost. The caller would have to get no CPU during the whole restart ([59](bugs/59-mounts-detached.md)) |

A committed UNLINK, RMDIR or RENAME now runs through its normal handler, which skips only the change of the volume.

## Options

| Option | Verdict |
| --- | --- |
| Treat a call's history as unknown, and restart the call | This was the fix of 157. It spends the one restart, so two restarts gave ESTALE. Deleted |
| Keep the history itself in shared memory | A repeated request would find its own effects, and take itself for the kernel's second lookup of the name |
| Save only the rare states | The lookups of every rename are needed, because no lookup says that it is a rename's |
| A copy at each reply, valid only if the kernel has that reply (chosen) | One copy of about 300 bytes for each request of a walk |
| A second name in each `NodeRecord` for the undo | 0.5 GiB more address space, and 70% more memory for each node. The log has records only until the next reply |
| Read the name of an interrupted move from `/proc/self/fd` | Fails beyond `PATH_MAX`. The parent alone tells which of the two entries the dentry has |

## Crash points

The plan was hooks in test builds. `tests/cluster/crash_injector.h` uses ptrace instead, and stops before and after each reply, after each send to a server and after each open or rename of a helper thread.
It needs no second build, and ran unchanged against the release, on which each directed test of `CrashPointTest` failed. The seeded test passed its eight rounds there.

## What went wrong

The first version recorded a lookup's result just after its reply, as the old code did. The saved state therefore lacked it. All new tests and two recorded histories with 333 restarts passed. The tester's
script for 618 failed after 25 kills, and `CrashPointTest.LoserOfAClaimFindsNoSource` now covers it. A handler must change a `CallState` only before its reply.

With two mounts, one mount's resumed rename made the other start a move before it had resumed its interrupted one. An assertion ended that process, once in 179 restarts, and the next one went on. Moves are now resumed
directly after the table is restored. No directed test has that order.

## Cost

The restart memory takes 0.5 GiB more address space, and about 800 bytes for each thread whose last request was part of a walk. Its layout has changed. In one profile of deliveries on a busy machine, the new records took about 0.7% of the node's CPU time.
