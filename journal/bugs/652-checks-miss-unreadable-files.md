# 652: `scrub` and `fsck --verify-data` reported `clean` beside a file that gave EIO

**Found by** two independent testers, one for each command.

| Case | Cause | Fix |
| --- | --- | --- |
| A scrub resumed on a restored image | Its state was named after the volume | It is named after the incarnation |
| A scrub met a file whose buffer had died with its node | Only the next call marked the loss | The node's read under the lock ends the buffering first |
| `fsck` met such a file, marked or not | It ignored both flags | It lists both, since no buffer outlasts its block server |

**Tests.** `ScrubTest.StartsAgainOnARestoredImage` and `LostBufferReportTest`.

**Cost.** A scrub ends the buffering of a file that it meets, as any other use does. One that an earlier release interrupted starts again.
