# 181: a full filesystem under a large volume still stalled readers

**Found by** an independent tester of the fix of [31](31-full-backing-store.md).

**Symptom.** With journals of 32 MiB, the default from 64 GiB on, a writer and a reader on another node hung once the filesystem under the image was full.
The writer hung on ext4, XFS and tmpfs. With journals of 16 MiB it got ENOSPC.

**Cause.** The block client applied its transfer limit of 32 MiB to the allocation of the node's slot. It took its own EINVAL for the server's, and allocated nothing more.

**Fix.** An allocation transfers no data, so only the request's length field limits it.

**Test.** `FullImageFilesystemTest.WritersGetEnospcAndReadersContinue` now has such journals. Without the fix, its writer was still blocked after 120 s in both durability modes. The tester's script passes.

**Cost.** That of 31, which these volumes had not paid.

**Failed attempts and wrong guesses.** None.
