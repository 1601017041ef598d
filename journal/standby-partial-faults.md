# When a standby replaces an owner that still answers

## Problem

An owner that was slow, could not write, or was cut off from a few nodes kept the volume ([bug 743](bugs/743-standby-keeps-a-half-failed-owner.md)). Unlike silence, these symptoms often have a cause that both hosts share:
the array, the load, or one node's firewall. A takeover then cures nothing, may power off a healthy host, and invites the next one.

## Rules

A majority of the lock servers must report the fault. The times are for the default lease.

| Fault | A lock server sees | The standby sees |
| --- | --- | --- |
| Most nodes are cut off | For 1.5 s, the standby's host refuses their connections and the owner answers none of their pings | No read of its own has stalled for 0.5 s |
| Some nodes are cut off | One node has reported that for 5 s, and every node reaches the standby's host | The same |
| No write completes | For 5 s its mark has not risen, although some lock server tries to coordinate | For 2.5 s neither the record nor the owner's own probe has changed, and no poll of its own was 62 ms late. A durable write takes under 250 ms |
| Slow | For 5 s every ping has taken over 250 ms. No coordinator keeps its lease then | For 2.5 s no poll and no answer of that server was 62 ms late. The same write |

After any failover, the lock servers report the last three only once the new owner has had no fault for 60 s. A fault that the takeover has not cured therefore causes no second one.
They hold this state, because the standby that would act is a new process.

## Measurements

Real processes in network namespaces, 3 idle nodes, on 3 cores of a machine with a load average near 80. The time is from the fault to the end of one write.

| Fault | Time |
| --- | --- |
| Two nodes cannot reach the owner | 2.33, 2.48, 2.53 and 3.74 s. The logs of the slow run were not kept |
| One node cannot | 5.91 s |
| The owner runs for 2 ms in every 350 ms | 6.16 s |
| A node dies with the owner | 2.89 s |

Only the simulator has run an owner that cannot write, and the cases in which the owner must stay.

## Options that were rejected

All on paper.

| Option | Why not |
| --- | --- |
| 1.5 s for all faults, to stay within the stall of 3 s | A snapshot holds writes for 1 s, and a busy array's flush takes longer. A host would be powered off for that |
| The round trip of the node's own connection | It includes the node's queue, and does not exist during a rejoin |
| A flag in the heartbeat, timed by the lock server | Overloaded nodes that set it in turn look like one that is cut off. Each node reports a duration instead |
| Take over if more nodes gain than lose | It cuts off healthy nodes. And a firewall's reset looks like a standby's, so the count need not rise |
| A fixed pause between takeovers | A lasting common cause would power off a host after each pause |
| An unchanged view record alone | It also stays unchanged while the lock servers refuse the image or have another protocol |

## What remains

- Under a reservation the standby cannot time a write, only reads. An array that stalls all writes for 5 s can cost one preempt.
- A fault that recurs with pauses of over a minute causes one takeover each time.
