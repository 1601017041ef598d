# 652: `scrub` and `fsck --verify-data` reported `clean` beside a file that gave EIO

**Found by** two independent testers, one for each command.

| Case | Cause | Fix |
| --- | --- | --- |
| A scrub resumed on a restored image | Its state was named after the volume | It is named after the incarnation |
| A scrub met a file whose buffer had died with its node | Only the next call marked the loss | The node asks for the buffer first, and a file that keeps its flag is listed |
| `fsck` met such a file, marked or not | It ignored both flags | It lists both |

The first fix ended the buffering as a call does, which marks the loss. A third tester read that a scrub would then destroy the file of a node that was only paused. It now changes nothing,
and the report says that a waiting node may still store the writes, since nobody can know that.

**Tests.** `ScrubTest.StartsAgainOnARestoredImage` and `LostBufferReportTest`.

**Cost.** A scrub makes a running node store a buffered file that it meets. One that an earlier release interrupted starts again.
