# Dispatching FUSE requests

## Problem

A delivery sent 31 requests, and the node ran 657,000 instructions and 1,060 allocations for it. libfuse allocated for each
request, and hid the request's ID, so the restart record needed two hash tables. Each handler made a pass through the ready queue
inside two further coroutines. A WRITE was copied three times before the filesystem saw it. Most frames belonged to guards that
had nothing to do.

## Steps

Counts of the whole node for one delivery: callgrind as in `bench/counts`, 2 nodes, one mount, 2,000 entries, host names, 31
requests. Each row includes those above it.

| Step | Instructions | Allocations |
| --- | --- | --- |
| Before | 657,000 | 1,060 |
| No libfuse; handlers start inline; a restart record without an index; credentials with function pointers | 618,000 | 1,029 |
| Guards without a frame; no vectors of node IDs; only the call's number is parsed from procfs | 561,000 | 878 |

**Without libfuse.** It already needed patches for the INIT reply, the layout of SETXATTR and the control files, and a resumed
connection had to replay INIT for it. The replacement is a switch over `<linux/fuse.h>`. libfuse turned an error code that is no
errno into ERANGE. It now becomes EIO: the kernel would refuse the reply, and the caller would wait forever.

**The request is a view of its restart record.** The record is written before the handler runs in any case, so the handler uses it
in place, and it lasts until the handler returns. It need not be erased with the reply, because the next process asks the kernel
which requests still wait. Only an INTERRUPT needs a request by its ID, so the index is built when one arrives.

**One copy of a long message.** Its restart copy was a list of 4 KiB chunks, and the handler made another. It is now one range of
shared memory, which the handler reads. If the 40 MiB are full, the handler gets a private copy, which can be spooled as before.

| Option | Verdict |
| --- | --- |
| Read each request into a buffer of its own, with no copy | The kernel needs 1 MiB of room for every read, and fails the request if it has to fault a page in while SIGKILL is pending. Each buffer would have to be resident |
| A ring of such room | One slow request pins it, and each read touches cold memory |
| One resident read buffer for all mounts, and one copy (chosen) | Also saves 1 MiB for each further mount |

**Guards.** A function that seldom waits tests its precondition and returns `ReadyOrTask`. Its call sites stay `co_await`. The
alternative was a second, synchronous version of each handler, which would state every rule twice.

## Scheduling

Two nodes with 8 mounts and their 16 callers on one CPU, on a loaded machine; single runs. The guess was that a node which its
callers cannot preempt would switch less often. It switches more: it wakes for each single request instead of finding several.

| The node | Context switches for a delivery | `epoll_wait` calls | CPU µs |
| --- | --- | --- | --- |
| Default (two runs) | 15.4, 17.1 | 6.2, 4.9 | 615, 567 |
| `SCHED_BATCH` | 14.7 | 6.0 | 616 |
| Its autogroup at nice -10 | 38.1 | 34.4 | 709 |
| Both | 35.7 | 33.9 | 680 |

The node therefore keeps the default policy and priority.
