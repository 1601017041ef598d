# Read errors after a power loss lose returned calls

## Found by

An independent tester of the block server.

## Symptom

The array lost power, and its reads failed for 2 s after the restart. All nodes exited, and 17 of
1,874 returned creates were lost.

## Cause

Returned calls depended on their node writing its records again, and the coordinator gave up on a
connected node whose attempts failed.

## Fix

Every change is [durable before it returns](01-block-kill-loses-returned-calls.md#fix). No record
needs to be written again.

## Test

`ReturnedCallTest.CreationSurvivesAPowerLossAfterWhichItsJournalIsBrieflyUnreadable`. Without the
fix, the node fails and a second exclusive create of the name succeeds. The tester's script lost 0
of 229 creates, and no node exited.

## Cost

That of [durable calls](01-block-kill-loses-returned-calls.md#cost).

## Failed attempts and wrong guesses

Two versions of the test made every read of the simulated disk fail. Both passed without the fix.
The test now makes only the journal header unreadable.
