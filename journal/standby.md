# A standby block server

## Problem

A dead block server waited for an operator: `take-over`, 3 s for the old lease, a new address, a start. The target is a stall of 3 s beyond
the fence. Three waits each used most of that: noticing the failure, the 3 s, and the clients' own timeouts, up to 2.5 s on a lock server.

## Who decides

| Option | Verdict |
| --- | --- |
| The standby pings the owner | On paper: a partition between the two fences a healthy owner, which returns and fences the other |
| The owner writes a heartbeat sector | On paper: an owner without a network keeps the volume |
| The standby watches the view record, which the coordinator writes every 100 ms | It proves that the owner serves, at no cost. Alone, it fences a healthy owner whenever the lock servers are down |
| A majority of the lock servers reports the owner's silence | It also proves that the new owner will be reachable. Alone, it replaces an owner that still serves the third lock server and all nodes |
| Both of the last two (chosen) | Neither case remains. The standby needs no port, and the lock servers know it for `status` |

Safety does not depend on any of this. Two more conditions protect hosts from a wrong fence command: the device must hold the lock servers'
volume and their high-water marks, and the owner record must name a block server that has two addresses. So `fsck --repair` is never powered off.

An independent test upgraded the lock servers first, across a change of the block protocol. They reported the owner as silent, and the two healthy hosts fenced each other three times in 11 s.
A refusal for the version now counts as an answer.

A third host was left out. Two standbys would both fence the owner and not each other, and only the lease would separate them.

## Three gaps that an independent test found

What this section leaves open was fixed later: see [partial faults](standby-partial-faults.md), [744](bugs/744-standby-with-an-unwritable-device.md) and [745](bugs/745-slowly-stopping-owner-is-fenced.md).

- **An owner that only the nodes cannot reach** still answered the lock servers, so callers waited for an operator. A node now reports when one address refuses its connection and the other is unreachable.
  The refusal shows that the standby's host is reachable, so a failure of the nodes' own network fences nobody. The standby acts when a majority of the lock servers has had that report from most of its nodes for
  `standby_timeout`. The node's two timeouts come first, so callers wait about 5 s. Only the simulator has run this.
- **An owner that restarted during a slow fence** had a new token, so the standby refused and fenced it again. A fence applies to a host, so the standby now accepts any record from the same boot of that host.
  `take-over` still refuses, because its operator can look. The model has this rule, with 2.9 million states.
- **A read-only device** opens for writing on Linux. The standby now asks with `BLKROGET` at each poll. A device that rejects writes without that flag still shows as ready.

The manual's procedure has run under systemd 252 in one emulated machine, with a second unit and loop device as the other host. It found [bug 480](bugs/480-reload-fails-after-daemon-reload.md).
After that fix, one run passed and one failed. In the second, the host's load average was above 600, the owner's clean stop took 3 s, and the standby fenced it before it had released the volume.
A slow final sync would do the same on a real host, and the manual now says so.

## The lease after the fence

With a real fence the wait is redundant: the array rejects the old writes, and each ping and read is confirmed on the disk. Dropping it was rejected,
because a fence command that exits with 0 too early would then corrupt the volume. An owner with a standby has a lease of 400 ms instead, and says so in its record.
That costs 20 reads of one sector a second in place of 4. The short wait applies only after a fence, without a contender, and to a record in the state owned.

`model/ownership.pml` checks the two defenses separately, with 4 starts: the reservation with queued writes and stopped clocks, and the lease without any fence.
It has 2.5 million states and no violation. It finds each of five planted bugs, among them the short wait for an owner with the long lease, and ignoring a contender.
It does not model a fence command whose host reboots between the fence and the successor's write of the record. Only the lease covers that case.

## Finding the new owner

A client tries both addresses at once, and repeats a refused one while the other hangs. It takes the first that answers a ping, because an old owner
without its disk still completes handshakes. A connection that has been silent for a quarter of its timeout polls the other address, and fails as soon as
that has a higher boot id.

## Measurements

The history checker, 3 nodes at 250 steps a second, a load average above 100, one run of 12 faults with 6 failovers and no violation:

| Fault of the owner | Longest stall |
| --- | --- |
| SIGTERM | 0.32 to 0.42 s |
| SIGKILL | 1.87 s |
| Cut off from all hosts, one way | 2.13 s |
| Cut off from the standby only | No failover |

[With 64 nodes](faults-at-the-peak.md#results) under overload, callers waited 2.19 s after a kill and 2.14 s after a pause.

With `bench/faults`, 4 nodes and one run each, a lock server that died with the owner made the stall 2.72 s, and a node 3.64 s. The first boot waits half a lease for a missing voter,
and the first admission a whole lease for a missing node. Both could count from the old owner's last answer. That was not built: no survivor knows that time for certain, because the last
writes of the view record may be lost. Counting from the fence would be safe, and saves only 0.45 s. Counting from the last coordinator's own last write would give about 2.7 s, but then no coordinator may renew a lease
before its first write is durable, and an array that loses that write would cost freshness. [A later rule](bugs/741-failover-with-a-dead-node.md) asks every lock server for its last write. A node whose process has only crashed [no longer adds a lease](faults-at-the-peak.md#a-crashed-process).

Four runs of 24 overlapping faults of all kinds, in both clock modes, had 32 failovers and broke no promise. Three of them failed the rule `log`: an owner that resumes logs each write that
it refuses as an error. The checker now expects those lines.

Real arrays, NVMe and multipathd were not tested.
