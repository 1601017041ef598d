# 611: `close` returns 0 for an empty file that then gives EIO

**Found by** an independent tester.

**Symptom.** With `buffered_writes`, a node was paused past its lease while it had an empty new file open, and another node used the name. The creator's `close` returned 0, and every `open` gave EIO.

**Cause.** A failed buffer stays until the release, to fail `close`. One without data was erased at once, because no release follows a create that was lost or never answered.

**Fix.** Such a create leaves no reference to the inode, so the buffer stays if there is one.

**Test.** `BufferedWriteTest.CloseReportsTheLossOfAnEmptyFile`.

**Cost.** None.
