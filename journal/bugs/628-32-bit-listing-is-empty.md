# 628: A 32-bit program saw every directory as empty

**Found by** an independent tester.

**Symptom.** Without large file support, `readdir` failed with EOVERFLOW and `glob` found nothing. With it, `seekdir` skipped entries.

**Cause.** An entry's offset was its 62-bit name hash. A 32-bit libc keeps the offset in 32 bits.

**Fix.** Each pass reads its caller's registers from procfs. A 32-bit caller, or one that procfs hides, gets a pass sorted by the low 30 bits of the hash
(`fs/directory/narrow_cookie_listing.h`). Names that collide get consecutive offsets, so a pass loses and repeats nothing. The restart state records
those offsets as it does the wide ones.

| Option | Verdict |
| --- | --- |
| The high bits of the hash, without sorting | All Maildir names of a host share 16 of them. Their offsets would be counts, and each removal would move the later ones in the next pass |
| The entry's index in its pass | The same: `seekdir` to the start and then to a saved offset would skip entries |
| Narrow offsets for everyone | Needs no procfs, but every listing would be sorted, and lose the bucket order that prefetching uses |

**Test.** The three tests of `Listing32BitTest` failed without the fix. `NarrowCookieListingTest` covers collisions. The tester's program now gives ext4's results.

**Cost.** One read of procfs for each pass of any caller. A narrow pass is spooled twice more. Neither was timed.

**What remains.** An offset that was saved in an earlier pass can be off by a few entries if a name that collides with it has come or gone. ext4 repeats such names.
Inode numbers exceed 32 bits beyond 2 TiB, where a program without large file support gets EOVERFLOW, as on XFS.
