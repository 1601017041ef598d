# 729: a directory's times after a clock that was ahead (partly fixed)

**Found by** an [independent check](../checks/format-3-and-marks.md) with wrong clocks.

## A rename lowered the ctime (fixed)

**Cause.** A rename or removal of a directory set its inode's ctime to the clock's time, although a `chmod` under a faster clock had left a later one.

**Fix.** `Inode::advance_change_time` keeps the later of the two for a directory. It needs no further lock: the reported ctime is the later of the inode's and the root page's, so it cannot fall. It does not rise either while it is ahead.

**Test.** `WrongClockTest.RenameAndRemovalDoNotLowerTheChangeTimeOfADirectory`. Before the fix, the rename lowered the ctime by a month.

## The mtime stays in the future (open)

**Symptom.** The mtime then advances by 1 µs for each change, until the clocks reach it or `touch` resets it. A poller that compares whole seconds misses new mail.

**Cause.** The mtime may never go back. [Directory times](../directory-times.md) has the rejected options.

**Test.** `WrongClockTest.ReaderOfWholeSecondsSeesALaterChangeAfterAClockWasAhead` is an expected failure.

**No fix keeps the other promises.** Let a change under a wrong clock store T, and let all clocks then read less than T for a month. A change a minute later must give an mtime above T, because
the mtime [rises with each change](../../docs/guarantees.md#promises), and Python's `mailbox` compares with `>`. The test requires that it is in another second. So with one change a minute, the
mtime passes T by a second each minute, and is then ahead of everything that any clock has shown, which the manual also excludes. A node cannot apply that only after a wrong clock:
it sees the same when its own clock is the one that is behind, and its steps would then push a correct mtime ahead of every clock. The remedy stays `touch`.
