# Installation

## Problem

An operator needs services that start in any order, restart after a crash and stop cleanly, from
one configuration file. CI has to test that cheaply, without changing the machine that runs it.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| What the package holds | The program of `scripts/build`, which the tests ran. Packaging takes about 10 s. | A build with `dpkg-buildflags`: one more full compilation, of a binary that no test runs. The price is two informational lintian tags about hardening. |
| Man pages | lowdown over `docs/`. | help2man: `--help` lacks the settings and the semantics. Neither it nor pandoc, which is far larger, was tried. |
| Stop order | Servers are `Before=remote-fs-pre.target`, which every network mount follows. | A target of our own, which each fstab line would have to name. |
| A killed node's mount | The next node detaches it just before it mounts. | `ExecStopPost=umount -l`: during the lease wait, mail would go to the directory below. |
| Source in fstab | Always `tandemfs`. | The configuration file's path: `mount -a` compares sources, and would mount twice. |
| `umount` | A helper waits on a lock that the node inherits. | None: `umount` returns before the node has left, and a shutdown then stops the network. |

## What testing showed

- A private mount namespace holds a copy of every FUSE mount of the machine, which keeps other
  tests' nodes from seeing their unmount. The test detaches its copies first.
- mount(8) drops `suid` and `dev` before it calls a helper, so the helper cannot refuse them.
- Of 24 variants of the configuration file, those with a BOM, CRLF or other spacing are read
  correctly. Bare CR, a no-break space and a Markdown fence, which TOML forbids, get an error with
  the line.
- Debian maps a machine's own name to 127.0.1.1, so a server configured by name would have listened
  on loopback only. It now listens on all addresses in that case.

## CI time

The cluster tests mostly wait, and each sanitizer stage ends with a few single-threaded tests: under
load, two tests took 230 of the 240 s of the ASan stage's tests. Compilation, clang-tidy and Spin now
run at idle priority beside the cluster tests, and the remaining stages run concurrently.
