# 128: `status` succeeds while a full backing store blocks a writer

**Found by** an independent tester of the operator's tools.

**Symptom.** The filesystem under the image filled during a write above 128 KiB. The writer hung, and its node rejoined over 200 times in 15 s.
`status` exited 0 in 13 and 15 of 20 calls.

**Cause.** Only streamed writes fail. The log still takes the view record, so `status` sees a problem only during a recovery.

**Open.** It ends with [31](31-full-backing-store.md).

**Failed attempt.** [experiments/backing_space/changes.patch](../../experiments/backing_space/changes.patch) has the block server allocate space before a node uses it, so
that the writer gets ENOSPC. Its test passed 30 of 30 runs, and so did the original case once. It broke `FullFilesystemTest.KilledServerRestartsAndServesFromItsLog`,
where a delivery on a full filesystem then got ENOSPC, and is not in the product.

**Expected failure.** `FullImageFilesystemTest.StatusFailsWhileTheWriterHangs`.
