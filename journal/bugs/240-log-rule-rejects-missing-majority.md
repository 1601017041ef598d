# 240: the history checker failed a correct run for a log line

**Symptom.** `tandemfs-history run --nodes 8 --faults 24 --seed 24004` violated the rule `log`. Lock server 0 was cut off from its peers while
the block server restarted, and logged the error "no node is admitted until a majority of the lock servers". The other two admitted all nodes a second later.

**Cause.** The message is right, and newer than the rule, which accepted no error but a failed fence.

**Fix.** The rule accepts that line only during an injected fault of a lock server, or within a lease after it. Accepting it always would
have hidden a majority that is missing without a fault.

**Test.** `LogRule.MissingMajorityIsExpectedOnlyDuringAFaultOfALockServer`. The same seed then passed, but a seed does not fix the timing.
