# A saturated lock server handed its shards over

On 64 separate machines with one host name, the same lock server [handed over](../faults-at-the-peak.md#a-slow-lock-server) nine times in nine loads without any fault, and another cluster's did twice.
The other two servers then carried all of the load for 10 s. No answer was wrong.

The rule assumed that a load which all servers share makes none 8 times slower than another. In a closed loop it does: the whole queue forms at the weakest server, however small the difference.

| Option | Verdict |
| --- | --- |
| A longer `slow_round_trip` | On paper: 1,024 callers can queue for 50 ms, which is also the mean delay of a server that runs a tenth of the time |
| Move a few shards at a time | Balances unequal servers too, but changes the assignment of shards. Not built |
| Hand over, and return if the others become slow | On paper: it still moves the shards twice, at the worst moment |
| The server tells saturation from a fault (chosen) | No change of the protocol |

A server that is reported slow stays if its timers are on time, and it serves at least 5,000 messages a second and two thirds of its rate before the reports. A server without CPU has late timers, and a slow link lowers the rate.

On [a slower cluster](450-index-convoy.md#result), four runs without this rule had 10 handovers. Two runs with it had 3, whose reason was not yet logged; deliveries then still stalled, which lowers the message rate.
Four runs with both fixes of that stall had none. The rule's own share of that is therefore not known. On the first cluster, two servers carried the load as fast as three.

**The remaining case** is a link that becomes slow while the server keeps such a rate, because the load is moderate or few calls wait for it. That server stays, and those calls take longer.

`SlowServerTest` has one case for each condition.
