# Directory times without an exclusive lock for each change

## Problem

Mail readers poll a directory's mtime, so a stat that starts after a change must show a new value,
the value must not go back, and a quiet directory's must be stable. If every change updates one
page, that page's lock moves for each delivery and a directory takes at most one change for each
flush time, about 800 a second.

## Options

All four were worked through on paper; only the last was built.

| Option | Cost of a stat on a busy directory | Problem |
| --- | --- | --- |
| A time in each bucket; stat takes the maximum | A lock for each bucket: 32,000 for 2 million entries | Too slow |
| Writers keep a local time; stat asks them all | 128 messages with 64 writers | A crashed writer's time is lost, so mtime goes back |
| Report the current time while a writer is registered, and store it when the last goes idle | None | Needs a registration protocol and its recovery. Two stats after one create differ |
| A write window in the root page (chosen) | None | Keeps advancing for up to a second after a burst from several nodes |

## The write window

Without contention the root page is locked exclusively and holds the exact time, as on a local disk.
That covers every directory of one page, and any directory with one writer.

When writers of a directory with several buckets keep waiting for the root, one stores the end of a
window, a second ahead, in the root. While a window is open, writers hold the root shared and do not
change it, and stat reports the current time, strictly increasing on each node. A change in the last
300 ms starts a renewal; see below.

The end is on the opener's wall clock. The reported time is the stored time plus the window's age,
with the node id in its low bits, and a node whose clock is more than a quarter of a second behind
the opener's treats the window as ended. At first the end was derived from the stored time; the
simulator showed why that fails after a clock has run ahead (`simulation.md`).

A stat that finds the end passed closes the window under the exclusive lock and adds the window's
length to the mtime. That is later than every time reported in the window, on any node and with any clock. The
first idea was to skip this step and just report the earlier of the current time and the end. A
node with a fast clock would then report the end, a node with a slow clock would go on writing in
the window, and the poller would miss those changes.

The window is journaled like any page, so a crash needs no recovery step.

## Renewal

At first a writer that found the window ending asked for the root exclusively. If the cluster had
stalled for 250 ms, all writers did, and their queue outlasted the next window
(`hot-directories.md`). A window is valid until it is closed, so writers now carry on under the shared
lock until 100 ms after its end, and renew it in the background. A renewal takes the root's upgrade
lock, reads the root again, and dates the new window from the change that caused it, so a late one
does not prolong the time until the mtime is stable. It is durable before any stat sees it.

A renewal still revokes every writer, for 30 to 100 ms on a saturated machine with 64 nodes. Two ways
to avoid that were rejected on paper:

| Option | Problem |
| --- | --- |
| Writers never renew; a stat closes the window | A stat during a burst stalls all writers anyway, and after an hour's burst without a stat the mtime is an hour early |
| The end is the value block of a lock that writers do not hold | A lock server's failure loses it, and then no time is known to be later than all reported ones |

## What remains inexact

Within a window, two nodes report their own clocks. The mtime seen through one node never goes
back, but a stat on a second node can be earlier by the difference between their clocks.
