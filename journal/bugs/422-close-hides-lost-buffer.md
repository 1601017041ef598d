# 422: `close` returned 0 for lost buffered writes after the setting was turned off

**Fixed. Found by** an [independent history check](../checks/history-after-entry-timeouts.md), by reading. No release has `buffered_writes`.

A node has `buffered_writes`, and its configuration is changed to `off`. Its process then ends with unstored data, in a forced reload while the array is stalled,
or with its supervisor under systemd. The creator's `close` returned 0, and the file gave EIO. A program that checks only `close` would have confirmed it.

**Cause.** The next process checked the open files of its predecessor only if it had the setting itself.

**Fix.** The restart state records that any process of the connection has had the setting. Checking always would make the first `close` after each restart wait for the cluster, also by default.

**Test.** `UpgradeTest.CloseReportsWritesThatAreLostWhileBufferingIsTurnedOff`.
