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
change it, and stat reports the current time, [strictly increasing](#skewed-clocks). A change in the last
300 ms starts a renewal; see below.

The end is on the opener's wall clock. A node whose clock is more than a quarter of a second behind
the opener's treats the window as ended. At first the end was derived from the stored time; the
simulator showed why that fails after a clock has run ahead (`simulation.md`).

A stat that finds the end passed closes the window under the exclusive lock and sets the mtime to
the window's limit: its end, or 1 ms after the stored time if that is later. That is later than every time reported in the window, on any node and with any clock. The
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

## Skewed clocks

At first each node reported its own clock within a window, so a stat on a second node could be earlier
by the difference of their clocks. The simulator's checker allowed that only while several nodes wrote.
Seed 407281 found one writer whose readers had opened a window, and its fix left a second such case: stats
that queue to close an ended window look like writers, and the one writer extends it.

Narrowing when a window opens cannot keep the promise. If neither stats nor writers send a message, two
stats around one change are ordered by their clocks alone. So the stats must communicate.

| Option | Verdict |
| --- | --- |
| Each stat waits out a bound on the clock error | On paper: needs a common clock in the lease protocol, and a wait of more than a round trip |
| Shared holders write the last time to the lock server | On paper: the last release wins, not the latest time |
| The last reported time is the value block of a lock that only stats take, exclusively | Built. No writer takes that lock |

A stat reports its clock, or 1 ns more than the value if that is later, and returns the lock. That is one
round trip. A queue of 64 polling nodes would take 64, so stats use the absorption of `one-name.md`: a time
that another node chose during my call is as good as my own, and I read it as a snapshot.

A lock server may lose a value. Nothing then bounds the earlier reports but the window's limit, so the stat
stores that limit in the root, at the cost of one renewal, and reports it. The first stat of a directory
cannot tell that nothing was lost, so it too is up to a second ahead. A flag in the root would avoid that, for a
format change and a renewal in each polled burst. Times that only count up from the last renewal would never
be ahead, but would be up to 0.9 s before the change, which is worse for a program that compares with a date.

On the earlier code, the time goes back in four `WindowTimeTest` cases. 2,000 seeds pass with no
tolerance for skew in the checker.
