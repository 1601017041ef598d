# 980: After a signal to a node, Postfix still bounced mail that was not for a Maildir

**Found by** an independent tester of the operator's tools, who tried to break the fix of bug 606 under systemd.

**Symptom.** Four SIGTERMs to the node process bounced 161 accepted messages: to mbox files, to an alias with `:include:` on the volume, and to users whose `.forward` is there. None for a Maildir bounced.

**Cause.** Postfix runs for over 1 s on the bare mount point, and the guide's filter matched only "maildir delivery failed".

**Fix.** The guide's filter defers each status 5.2.x and 5.3.x of `local` and `virtual`. `require_home_directory` defers the mail of a user whose home is absent.

Ignoring SIGTERM under the unit, with another `KillSignal=`, was considered again. A supervisor of the previous release survives no signal but SIGINT and SIGTERM as a clean stop, so one of them stays, and `umount` needs the filter anyway.

**Cost.** A full mailbox or a failing command bounces only at the end of the queue's lifetime. If the volume vanishes between Postfix's test of the home and its reading of `.forward`, that file is still ignored.

**Test.** `StoppedNodeMailTest.PostfixOfTheDeploymentGuideDefersEachKindOfLocalDelivery`, whose three cases fail with the earlier settings.
