# 954: scans and renames of one directory took a turn for each node

**Found by** an independent tester of the limits of scale.

**Symptom.** 256 nodes that listed one directory and renamed within it waited 57 s.

**Cause.** Scans share the listing lock, and so do renames, but its queue was strictly FIFO. Where the two alternated, each scan ran alone.

**Fix.** When a shared request is granted, those behind it pass the shared-write requests between them, up to the first exclusive one. The renames are then adjacent, and run together too.
To the nodes that looks like a later arrival of the shared-write requests, so it permits no new history. Requests that arrive after that grant queue behind them.

**Rejected on paper.** Letting shared-write requests pass shared ones too. The move of a directory relies on its request following those of the mounts that must follow it.

**Test.** In `ListingContentionTest.QueuedScansRunTogether`, with 32 nodes and scans of 0.25 s, the longest call took 9.9 simulated seconds without the fix and 1.3 s with it. With 128 nodes and scans of 0.16 s it took 2.4 s.
Why that is still several scans was not traced, and the original case was not repeated on real processes.

**Remainder.** A rename still waits for the scans in progress: [748](748-listing-blocks-changes.md).
