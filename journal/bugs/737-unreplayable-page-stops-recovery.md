# 737: one damaged page stops the recovery of a whole journal (open)

**Found by** independent testers of storage damage ([491](491-chunk-header-stops-recovery.md)) and of the commit path ([601](601-stale-delta-base.md)).

**Symptom.** After a node's crash, its locks stay held. Calls that need any of them hang, also in unrelated directories, until an offline `fsck --repair` of the whole volume.

**Cause.** A replay succeeds or fails as a whole, in `journal/replay_plan.cc`, and a node's locks move only after it has succeeded. It fails in two cases:

- A chunk header is corrupt, and the journal has a page of that chunk whose place on the disk is invalid. Without the header, that place may by now be file data.
- The page on the disk is valid, but older than the base of the journal's delta, as after a lost write.

Skipping the page would silently undo returned calls. A fix needs a durable mark that makes only this page give EIO, and must keep its records for the repair. It was not tried.

**Tests.** Both cases of `BlockedRecoveryTest` are expected failures. A lookup in another directory waits for a simulated minute. It returns the right file as soon as the block is intact again.
