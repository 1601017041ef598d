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

Two later steps, each against the commit before it:

| Step | Instructions | Allocations |
| --- | --- | --- |
| A pool of coroutine frames | 490,000 to 468,000 | 544 to 195 |
| With 19 requests: short replies in one part; XXH3 for names; no yield without a ready coroutine | 246,000 to 238,000 | 53 to 52 |

The count of allocations omits the frames that the pool supplies. The second step's gain in time is within the noise: 332, 345 and
332 µs against 337, 336 and 328, with both builds on one CPU. `src/fuse` then had about 40,000 instructions of its own and 2
allocations. A request that needs no wait still uses two to four pooled frames.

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

## System calls and scheduling

Two nodes with 8 mounts and their 16 callers on one CPU of a loaded machine, with 31 requests for a delivery.

The guess was that a node which its callers cannot preempt would switch less often, and so need less time. It can switch half as
often, but then sends more and smaller messages, and gains nothing. With a still higher priority it wakes for each single request.

| The node, in its callers' scheduling group | Context switches | `epoll_wait` | Sends | CPU µs, two runs |
| --- | --- | --- | --- | --- |
| Default (kept) | 27 | 3.3 | 3.4 | 560, 509 |
| `SCHED_BATCH` | 27 | 3.3 | 3.0 | 478, 499, but 14% fewer deliveries |
| Nice -10 | 12 | 7.4 | 4.3 | 577, 568 |
| Both | 13 | 7.9 | 4.3 | 526, 566 |
| `SCHED_BATCH` and nice -20 | 32 | 33 | 5.4 | 671, 641 |

The rates of those runs also depend on the other load of that CPU.

**The read after each reply stays.** The plan was level-triggered polling, with no read that fails with EAGAIN. But 26 of 31 replies
let their caller run at once, so the next read finds its next request. Only 7 reads failed, and 3 polls served all requests.
Level-triggered polling without that read would need more polls, so it was not built.

## What remains

| Cost for a delivery | Obstacle |
| --- | --- |
| 6 reads of `/proc/TID/syscall`, 2.3% of the CPU time of a node and its callers | A call can end without a request after any reply, so no earlier read proves that the next GETATTR is no `stat` |
| 3 GETXATTR requests for the root, unless the caller owns it | The kernel creates the root's inode before INIT, with `ACL_DONT_CACHE`. The unreleased rewrite mounted a child of the root instead. That changes the mount's root in `mountinfo`, from which submounts are found |
