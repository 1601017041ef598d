# 84: ENOSPC while another node joined

## Found by
An independent tester of the core.

## Symptom
After an unlink had emptied the volume and the block server had restarted, 7 of 30 writes of 4 KiB got ENOSPC.

## Cause
The exclusive space lock was taken as proof that all ledgers were empty. A node that was being recovered or was joining held no share of it, and its ledger was not adopted either. From reading: a node that was short itself released its share before its space.

## Fix
A node takes the space lock before it opens its journal, and keeps it until it has returned its space. ENOSPC requires that each other node is absent, or is active with an open journal. Otherwise the request is tried again.

## Test
`ReclamationTest.ShortageWaitsForANodeThatIsStillJoining`, whose write fails when the new check is disabled. The original case gives 0 of 30.

## Cost
A shortage reads one sector for each active node. On a full volume, ENOSPC waits for recoveries and joins.

## Failed attempts and wrong guesses
The first test delayed the join by read errors, and passed without the fix.

## Independent check
The original case gave 0 of 30. A load with 485 ENOSPCs and 31 kills, stops and pauses had no hang or mismatch; it does not check whether an ENOSPC was justified.
