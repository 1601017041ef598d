# 128: `status` succeeds while a full backing store blocks a writer

**Found by** an independent tester of the operator's tools.

**Symptom.** The filesystem under the image filled during a write above 128 KiB. The writer hung, and its node rejoined over 200 times in 15 s.
`status` exited 0 in 13 and 15 of 20 calls.

**Cause.** Only streamed writes fail. The log still takes the view record, so `status` sees a problem only during a recovery.

**Fix.** With the fix of [31](31-full-backing-store.md), the writer gets ENOSPC. `status` fails while the image has holes and its filesystem has less than 1 MiB free.

**Test.** `FullImageFilesystemTest.WritersGetEnospcAndReadersContinue`. Without the check, `status` exited 0.

**Cost.** One request for each `status`.

**Failed attempts and wrong guesses.** See 31.

**Independent check.** The tester's script passes. The check found bug 181.
