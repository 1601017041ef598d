# 712: a crash of the node's process failed the writes beyond 32 MiB

**Fixed. Found by** the developers of the restart state, who documented it as a limit.

Cause, fix and tests are those of [bug 619](619-reload-fails-large-writes.md).

**EAGAIN after five crashes in 30 s.** Every call in progress without an effect failed then, even one that had just arrived or that no successor had lived to repeat. Each request now counts its repetitions, and fails
only if five processes have run it. `RestartTest.CallInProgressSurvivesRepeatedCrashesBeforeTheJoin` replaces a test that required the EAGAIN. It and `OnlyACallThatRanInEachCrashedProcessGivesEagain` fail without the fix.
The cost is that each retry of a call that does crash the node causes five crashes, where it caused one within those 30 s.

**Limit.** A call that has run in each of five crashed processes still fails. The supervisor sees the same whether it is their cause or only waited meanwhile, and repeating the cause would keep the mount from ever serving.
Running such calls one at a time would spare some of them. It was not built, because one can wait for another, as an `open` does for a rename.
