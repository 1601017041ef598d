# 927: A late claim token restored an earlier stamp, and a message was lost

**Found by** an independent tester of the block server, from a lead in the journal. A regression of the [log area](../log-area.md).

**Symptom.** A device has 4 KiB sectors. The owner restarts cleanly while the standby's path delays one write, and stops again within 0.6 s after that write has landed. Both hosts then refused the volume's log. Only `--salvage-log` made it usable, without the log's returned renames.

**Cause.** The standby, which lost the race, wrote its claim token by a read-modify-write of the sector that also holds the stamp.

**Fix.** On a volume with a log area the token has a block of its own, at 56 KiB.

| Rejected | Reason |
| --- | --- |
| Moving it on every volume | In a rolling upgrade an old standby and a new owner would claim in different sectors, and both would serve without waiting. Without a log the stamp of a device does not change |
| The owner record's block | A late token would restore a released record beside a serving owner |
| The block of the standby's write probe | Safe, but a probe during a claim costs a wait of 3 s |

**Cost.** `status` keeps 80 recoveries.

**Test.** `LogAreaTest.ClaimTokenIsOutsideTheBlockOfTheStamp`. It checks the location; the tester's case, which delays the write, passes too.
