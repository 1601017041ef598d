# A repair or a duplicate node id loses returned calls

## Found by

Independent testers of the operator's tools and of recorded histories.

## Symptom

Returned calls were lost in a crash of the block server although no node was paused: after `fsck
--repair` between the crash and the restart, or while a refused process with the same node id was
running.

## Cause

Returned calls depended on their node writing its records again. The repair closed the journal
first. The refused process's answer to the coordinator counted as that of the real node.

## Fix

Every change is [durable before it returns](01-block-kill-loses-returned-calls.md#fix). No record
needs to be written again.

## Test

`ReturnedCallTest.CreationSurvivesAnOfflineReplayWhileItsNodeStaysMounted`. Without the fix, a
second exclusive create of the name succeeds. The duplicate id has no test of its own:
`EachKindOfChangeSurvivesAPowerLossWhileItsNodeIsIsolated` shows that a node need take no part in
the recovery. The testers' scripts lost nothing, in 8 repairs and 5 kills.

## Cost

That of [durable calls](01-block-kill-loses-returned-calls.md#cost).

## Failed attempts and wrong guesses

None.
