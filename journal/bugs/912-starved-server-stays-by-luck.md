# 912: a starved lock server could keep its shards for over 3 s

**Found by** `SlowServerTest`, when the fix of [811](811-reset-connections-count-as-an-exit.md) shifted its seeds.

**Symptom.** A server that ran for a tenth of the time was still in the view after 3 s. Two tests failed on 36 of 600 seeds before that fix, and on 41 with it. Their 12 seeds had passed by chance.

**Cause.** A node judged a server by one heartbeat. Such a server answers a fifth of them on time, and all nodes send theirs at about the same moment, so they were all misled together.

**Fix.** A node uses the mean of its last three round trips. With two, 5 of the 600 seeds failed, and with three, 3. It also ends most hand-overs among servers that are equally starved ([910](910-coordinators-alternate-on-a-starved-host.md)).

**Test.** `SlowServerTest`, with its seeds and limits unchanged.

**Cost.** One late reply marks a server as slow for 0.3 leases instead of 0.1. A hand-over needs 0.5.
