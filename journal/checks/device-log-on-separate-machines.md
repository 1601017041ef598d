# The device's log and shared pings on separate machines

**No call was lost or answered wrongly. The stall limit of 3 s was exceeded ten times, so the checker's verdict on all four histories is FAILED.**

## Questions

Do the promises hold through real partitions and power losses, when the array is a raw device that recovers from its own log, and when [records replace pings](../shared-pings.md)?
One machine has neither a real network nor a kernel that loses its unsynced writes. Twelve machines suffice: the array, three lock servers and eight nodes.

The first run exceeded the stall limit while the array had an added delay. Do the same faults keep the limit without it? That took a second cluster.

## Set-up

Two volumes shared the machines, and so the faults. Each was a loop device of 3.1 GiB with a log area and no standby, over a file on the disk that lost power.

| Volume | Its device |
| --- | --- |
| `stoppable` | Buffered, so a power loss drops what was not flushed. In a control on such a device, a flushed write survived and a later one was lost |
| `continuous` | Direct I/O, so a power loss drops only the server's cache |

Each node had one vCPU for both mounts and both recorders, with `--threads 6 --rate 150`. The clocks were slewed to the array's, and the measured offsets were below 1.5 ms.
The checks used `--clock-error 0.003 --max-stall 3`. For about half of the first run, the array's packets had 4 ms more, which nodes take for saturation. The clocks were not corrected meanwhile.

## Results

| | ba766dfb | cda5b31c, without a delay |
| --- | --- | --- |
| Power losses: the array; a node; a lock server; everything | 6; 1; 1; 1 | 2; 1; 0; 0 |
| Partitions; pauses | 6; 1 | 4; 1 |
| Recorded calls: `stoppable`; `continuous` | 205,887; 1,465,130 | 161,855; 993,151 |
| Calls that a record confirmed | At least 66,000 | At least 45,000 |
| Violations of any rule but `stall` | None | None |
| `fsck --verify-data` after a further power loss of everything | Clean, both | Clean, both |
| Messages of mail sizes, verified after the faults | 2,817 | |

One power loss came 3 s after the previous restart, and one behind a partition. Two partitions of each run were one-way, and one of the first split the cluster in two.
In the first run, the servers replayed up to 4.8 MB of their logs, in at most 74 ms.

The second run first started `space` and two audits of the `stoppable` volume while its recorders still ran, and they failed or refused. They passed after the last power loss and a restart,
so that run does not show that the space returns without one.

## Stalls

| Longest call of a survivor, s: `stoppable`; `continuous` | First run | Second run |
| --- | --- | --- |
| A node is cut off from all | **3.11; 3.05** | 2.94; 2.62 |
| It is paused | 2.76; **3.30** | **3.88**; 2.95 |
| It does not hear the array | **3.37**; 2.60 | **4.59; 3.89** |
| The array does not hear it | 2.59; 2.19 | 2.03; 1.89 |
| It is cut off from the lock servers | **3.22**; 2.98 | 2.92; 2.25 |
| It loses power | **4.16**; 2.80 | **6.54**; 2.84 |
| A lock server loses power | 2.41; 1.16 | |

The added delay was the first suspect, wrongly. The second run's machines were overloaded: its nodes were up to 97% busy, and calls took 1 to 2.9 s without any fault.
During the 4.59 and 3.89 s, both volumes slowed on all nodes for the same two seconds, which points to the array's machine. The 6.54 s are a wait for a file lock that ended when the node had mounted again.

That makes the set-up the likely cause, but does not show it. The [earlier run](last-code.md#separate-machines) had at most 2.8 s, and no older build ran beside these.
The bound of 3 s was therefore unconfirmed on separate machines. A [later run](stalls-on-separate-machines.md) found the excess in the load's own queueing.

## Not covered

A frozen clock, a standby, a persistent reservation, and writes that are torn within a block.
