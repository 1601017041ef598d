# 215: two nodes that truncate and map one file stall for seconds

**Found by** an independent tester of the fix of [212](212-mappings-starve-truncation.md).

**Symptom.** No fault. Two nodes each truncated a file every 3 ms and read a private mapping of it. Calls on that file stalled for 1 to 4 s in 3 of 3 runs, and for 11 s with more callers. No data was wrong.
One truncating node, or 30 ms between truncations, caused no stall.

**Cause,** by reading. It is the cycle of [123](123-zeros-during-local-truncation.md): a short fill waits for the size update, which needs the `i_rwsem` of the local truncation, which waits for the fill's page.
Each page costs a timeout of 1 s. a62285d did not stall in 3 runs, and 8c89fa1 did in 2 of 4. The fix of 212 made it frequent.

**Still open.** No fix was written. A fill for a mapping that did not wait would leave zeros in its page, which `sendfile` then sends, and a wrong answer is worse than a stall.
The fix of 212 stays, because without it one truncating node can wait without a bound.

**Test.** The expected failure `KernelFileStateTest.MappingsStallNoTruncationOnTwoNodes` showed the bug in 14 of 15 runs.

**Cost.** None.

**Failed attempts and wrong guesses.** None.
