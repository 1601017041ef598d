# Dispatching FUSE requests

> Not in the product. This describes the [unreleased rewrite](README.md).

## Problem

The adapter took 79,000 of a delivery's 454,000 instructions, against a share of 19,000, and libfuse alone allocates
once for each of 15 requests, against a share of 10.

## Steps

Instructions and allocations of `src/fuse` for one delivery (`bench/counts instructions`). The log for
restarts adds 2,800.

| Step | Instructions | Allocations |
| --- | --- | --- |
| Before | 79,000 | |
| No libfuse, handlers in reused requests, a rename guard without a coroutine, and cached attributes. Measured together | 37,900 | 5.5 |
| Intrusive indexes for the nodes, and an index of requests only after an INTERRUPT | 31,400 | 5.5 |
| A stored reply for a busy directory's permission checks, and level-triggered reads | 25,000 | 3.7 |
| No reads of the root's ACL, and one search for a rename's nodes | 21,300 | 3.9 |

No function now exceeds 1,500 instructions. The first intrusive index used Boost 1.81's `optimize_multikey`, and looped forever
once an inode had several nodes. `IndexesMatchAModelThroughGrowthAndRemovals` hangs with that option, and passes without it.

**Without libfuse.** It already needed four patches: the INIT reply, the layout of SETXATTR, and two kinds of control
request. Version 3.14 also lacks TMPFILE and SYNCFS, and cannot adopt a connection after INIT. The replacement is a switch
over `<linux/fuse.h>`. libfuse still mounts.

**Handlers.** The plan was a function for each request that can be answered at once, and a coroutine for the same request
when it cannot. That states each handler twice. Instead, a handler is a coroutine that starts at once, in a frame that
belongs to the reused `Request`.

**Reads.** Edge-triggered polling needs a read that fails with EAGAIN before each wait. The device is now level-triggered,
and the loop waits without that read after a request that it could not answer at once. After a reply it reads again, because
the caller may have run already. That read still fails at times, and is cheaper than a poll for each request.

## Killed callers

`request_wait_answer` (`fs/fuse/dev.c`) waits uninterruptibly once a request has been read, and `queue_interrupt` runs only
for the first signal, whichever it is.

| Option | Verdict |
| --- | --- |
| Answer INTERRUPT with EINTR | The caller of a rename that then commits would see an error |
| Cancel the handler | Its record may be in the journal already |
| Leave requests unread during a stall | Misses those that were read before it, and the FLUSH of an exiting process is never dropped |
| Poll procfs for SIGKILL, fail the request, and let the handler finish (chosen) | The node must stand in for the kernel's locks and references until then |

## Concurrent large writes

The node copied each WRITE as it arrived: 1.1 GiB for 1,500 writers. A mount now stops reading at 8 MiB of unanswered
requests, and the data stays in the callers' pages. With the array down for 2 s, the node and its supervisor
together peaked at 114 MiB. A temporary file was the alternative, but the supervisor would have needed one too.

The queue is FIFO, so the node's own requests would wait behind the writes, and those may wait for them. The limit is therefore
suspended during such a wait (`OwnRequestWait`). Memory is then unbounded if hundreds of large writes are queued.

## Tree commands

Requests for the 1,178 entries of `/usr/include/boost/spirit`:

| | 618acc0 | Before | Now |
| --- | --- | --- | --- |
| `tar x` | 15,449 | 17,653 | 10,871 |
| `find` | 1,280 | 1,403 | 647 |
| `du` | 3,384 | 3,381 | 1,696 |
| `rm -rf` | 5,182 | 7,576 | 4,804 |

Seconds, as medians of three runs in turn at a load average above 35: `tar x` 0.76, 2.09 and 1.70; `rm -rf` 0.14, 0.98 and 0.47.
Both remain slower than on 618acc0 with fewer requests. Each change now waits for the array's receipt, and `tar` sends it 4,967
requests instead of 545.

In one run of `bench/mail-servers/run` with 300 messages under that load, the time against ext4 was 2.6 times for `find` and
`du`, 5.1 for FETCH and 10 for rsync. Starting the program is part of those times. A stat of a file is one request, and reading it
five or six. Fewer need cached entries of files, whose obstacles are in kernel-permissions.md.
