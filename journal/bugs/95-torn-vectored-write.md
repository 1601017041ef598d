# 95: a small write of many segments is torn

**Found by** an independent tester of the clients.

**Symptom.** A reader saw part of a 4,800-byte `pwritev` of 300 segments.

**Cause.** The kernel ends a request after 256 segments, and each request is a transaction.

**Open.** No fix has been attempted.

**Expected failure.** `RacingCallTest.SmallWriteOfManySegmentsIsAtomic`.
