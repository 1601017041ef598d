# 639: a coordinator with a slow link to the block server stalls all nodes

**Found by** an independent tester, with a proxy on every link.

**Symptom.** With a round trip of 0.4 to 0.7 s on that one link, no call completed until the link recovered. Cutting the link was harmless.

**Cause.** Each write of the view record ended after most or all of the lease that it gave the coordinator, which therefore granted none. The record still changed, so no candidate stood.

**Fix.** Lock servers report their round trip to the block server. One that can renew leases replaces one that cannot. See [the order of fitness](../fitness.md) for the rejected options.

**Test.** `SlowLinkTest.CoordinatorThatCannotRenewLeasesIsReplaced` failed in 24 of 24 runs without the fix. `CoordinatorStaysIfTheArrayIsEquallySlowForAll` guards against alternation.

**Cost.** Each lock server sends 10 pings a second. Four bytes of the heartbeat and of the view record have a new meaning, in lock protocol 11. Earlier records stay readable.
