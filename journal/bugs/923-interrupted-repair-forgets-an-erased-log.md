# 923: An interrupted repair forgot that a log area had been erased

Found by an independent tester of the new log area, who killed a repair at each of its writes. It was never released.

## Symptom

After the start of a device had been zeroed, up to the log's header, a repair reported lost writes and verified every file. If it was interrupted, its repetition did neither.

## Cause

The only evidence is a blank stamp beside an invalid log header. The repair wrote an empty header first and a stamp that shows the loss second. For a volume without an owner record, it then erased that stamp with the rest of the reserved area.

## Fix

For a log area the stamp comes first, and stays until the repair ends. A repair that restores the superblock takes such a stamp for a loss.

## Test

`LogAreaTest.InterruptedRepairRemembersTheErasedLog`, and the tester's script.
