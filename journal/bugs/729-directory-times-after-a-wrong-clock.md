# 729: a directory's times after a clock that was ahead (the ctime is fixed, the mtime is a limit)

**Found by** an [independent check](../checks/format-3-and-marks.md) with wrong clocks.

## A rename lowered the ctime (fixed)

**Cause.** A rename or removal of a directory set its inode's ctime to the clock's time, although a `chmod` under a faster clock had left a later one.

**Fix.** `Inode::advance_change_time` keeps the later of the two for a directory. It needs no further lock: the reported ctime is the later of the inode's and the root page's, so it cannot fall. It does not rise either while it is ahead.

**Test.** `WrongClockTest.RenameAndRemovalDoNotLowerTheChangeTimeOfADirectory`. Before the fix, the rename lowered the ctime by a month.

## The mtime stays in the future (a limit)

**Symptom.** The mtime then advances by 1 µs for each change, until the clocks reach it or `touch` resets it. A poller that compares whole seconds misses new mail.

**Cause.** The mtime may never go back. [Directory times](../directory-times.md) has the rejected options.

**Failed attempt.** `experiments/whole_second_steps` moves a time that is over 1 s ahead to the next whole second, at most every 2 s for each node. A reader of whole seconds then saw a change a minute later.
But one create by a node whose clock was an hour behind put a correct mtime 0.91 s ahead of every clock. `WrongClockTest.ClockThatIsBehindDoesNotPushTheTimeAhead` fails with the patch, and replaces the expected failure.

| Variant, on paper | Why not |
| --- | --- |
| Advance by the time that the node has measured since it first saw that mtime | Never ahead, but each node's first change has measured nothing, and that is the usual case for a mailbox |
| Let that first change wait for the rest of the second | Exact. But a node whose clock is behind would wait in each recently changed directory, and hold the kernel's rename mutex meanwhile |
| Step up to the fastest clock that the node has seen in any directory | One old wrong clock then lets a later small lead grow to the old one |

**No fix keeps the other promises.** Let a change under a wrong clock store T, and let all clocks then read less than T for a month. A change a minute later must give an mtime above T, because
the mtime [rises with each change](../../docs/guarantees.md#promises), and Python's `mailbox` compares with `>`. A reader of whole seconds needs it in another second. So with one change a minute, the
mtime passes T by a second each minute, and is then ahead of everything that any clock has shown, which the manual also excludes. A node cannot apply that only after a wrong clock:
it sees the same when its own clock is the one that is behind, and its steps would then push a correct mtime ahead of every clock. The remedy stays `touch`.
