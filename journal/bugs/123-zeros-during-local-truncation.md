# 123: `cp` and `sendfile` return zeros while the same mount rewrites the file

**Found by** an independent tester of the clients.

**Symptom.** No fault. One process repeated `open(O_TRUNC)` and a write. 116 of 2,264 copies on that mount had zeros.

**Cause.** A fill that ended early did not wait for the kernel's size to fall while a local change was in progress. During a
truncation the kernel ignores the end of a short fill, and serves the padded pages.

**Fix.** The fill also waits then. If the holder of `i_rwsem` may be waiting for the fill, a fill of pages beyond the end fails with
EINTR. It used to succeed. The kernel repeats a failed readahead, so the caller sees only a second failure.

**Test.** `KernelTruncationTest.SendfileThatOverlapsALocalTruncationReturnsNoZeros` failed 4 of 4 runs without the fix. The tester's
script found no zeros in 1,668 copies by its three methods.

**Still open.** If two nodes rewrite the file at once, `sendfile` on one of them can give EINTR
(`KernelFileStateTest.SendfileIsCorrectWhileTwoNodesRewriteTheFile`). Only a reply under `i_rwsem` reliably lowers the size, and the
writer that holds it waits for the fill's page. While that writer is a truncation, `FUSE_I_SIZE_UNSTABLE` makes `fuse_change_attributes` and
`fuse_read_update_size` ignore every other reply, so the fill can only fail or give zeros. Linux 6.1 and 6.12 do not use the page cache for `sendfile`.

**Cost.** In 8 s of that load, 73 of 136 copies gave EINTR, none had zeros, and 8 of 34 rewrites took 1 to 3 s. Before, 181 of 436
copies had zeros, and 14 of 112 rewrites took over 1 s.

**Failed attempts and wrong guesses.** The first test paused another node to delay the truncation's reply. That part passed
without the fix, and was removed.

## Independent check

With one writer and readers on either node, about 12,000 copies had no zeros. With `lseek` among the readers' calls, one writer was
[enough for EINTR](134-seek-blocks-short-fill.md).

## An attempt at the remainder

A blocked short fill was made to wait for the size three times before it fails. The expected failure still showed in 2 of 2 runs, so the change
was not kept. That build also had the attempt at [134](134-seek-blocks-short-fill.md).

## The last page

A blocked fill that ended in the last page still succeeded, so that a mapping got no SIGBUS. With two writers of 1,000 and 2,000 bytes, 1,357 of 24,129 copies had zeros.

**Fix.** It now fails too, unless it is of one page and procfs shows that its thread is in no `sendfile`, `splice` or `copy_file_range`. Two such loads then had no zeros in 21,242 copies.

**Test.** That of [131](131-zeros-after-remote-truncation.md), which also checks the mapping.

**Cost.** 135 of those calls gave EINTR, against 13 in one load before. In the same race, a mapping of a hidden caller got [SIGBUS in the last page](203-hidden-mapping-gives-sigbus.md),
so the fix was undone for threads that procfs does not show.

**Still open.** `sendfile` gets the zeros if a mapping has filled that page meanwhile (`KernelFileStateTest.SendfileGetsNoZerosFromThePageOfAMapping`).
Failing that fill too would kill every program that reads valid bytes of a mapping in this race.

Without a mapping, longer runs of the two writers had zeros in 1 of about 69,000 copies, and EINTR in 14% of the calls that returned data or an error. One writer, on either node, caused
neither in over 15 million copies. By reading, a store or a reply to WRITE from before the truncation raises the kernel's size after the fill has been served.
[Making the fill wait for those](../../experiments/growing_fill/changes.patch) still gave zeros in 1 of about 52,000 copies, so it was not kept. It misses a WRITE that is still unanswered.

**Independent check.** Two appending or two replacing nodes caused no error or zeros in about 2,500 copies. With two truncating nodes and mappings, 17 of 95 copies had zeros,
and 17 of 85 on a62285d. The fix caused [203](203-hidden-mapping-gives-sigbus.md) and [205](205-paused-root-holder-fails-sendfile.md).

**The remainder.** The zeros are legal. ext4 sends them too, because a pipe refers to the cached page whose tail a truncation clears
(`KernelPageLimitTest.SpliceThatOverlapsATruncationSendsZerosOnExt4`, without a race). The EINTR is a limit: `fuse_short_read` leaves the size alone while `FUSE_I_SIZE_UNSTABLE` is set or
`attr_version` has advanced (`fuse_read_update_size`, fs/fuse/file.c, 6.12), so a successful fill would send whole pages of zeros. The failed call sends nothing.
Two further tests of that suite replace the expected failures. The stalls fell with the fix of [215](215-two-truncating-nodes-stall.md).

Always serving the last page would have removed a read of procfs. It was rejected: while a blocked write holds `i_rwsem`, a `sendfile` that starts after the truncation has returned
would get zeros in place of EINTR, and ext4 does not do that.

A review changed the verdict on the zeros to a limit. `SendfileGetsZerosOnlyInTheRestOfAMappedLastPage` starts its call after the truncation has returned, where ext4 sends none.
The blocked write keeps the kernel's size, as above, and `filemap_splice_read` (`mm/filemap.c`, 6.12) sends a cached page up to that size without a request.
