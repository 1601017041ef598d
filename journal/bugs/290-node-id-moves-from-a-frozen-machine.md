# 290: a frozen machine answers stale calls after its node id has moved

**Found by** reading [the proof of the clock modes](../clock-mode.md#with-a-power-fence). 8ce94b6 pinged for each call, so only its mapped pages were exposed.

**Symptom.** With a power fence, a node trusts its lease. Its machine is stopped together with its clock, and another machine mounts with the
same node id. No fence command runs, and the first machine answers from its cache for up to a lease when it resumes.
`tandemfs restore` had the same effect for each node that was admitted after the backup.

**Cause.** The coordinator knew a node only by the id and join token in the view record. Any later process with that id counted as proof that the
machine was running, and a restored record lists no later admission. The manual made both the operator's duty.

**Fix.** Each heartbeat names its machine and the process's last admission. The lock servers already keep, exchange and save the
[final heartbeats](77-power-fence-hits-healthy-machine.md) of each id, and now take both facts from those.

- A successor is proof only on the machine of the admitted process: the same kernel boot id, or the same host name and `/etc/machine-id`.
  On another machine, or if the predecessor's is unknown, it waits for the command.
- Before the first admission in a boot of the block server, the coordinator also fences each id whose last admission is of an earlier incarnation and has not been given up.
  A power-off is recorded as giving up, so it is not repeated.
- A lease is trusted only from the node's first heartbeat as a member, which is the one that the servers save. That costs pings for a tenth of a lease after each admission.

**Test.** `TrustedLeaseTest.ProcessOnAnotherMachine*`, `SuccessorWithoutAPowerFenceAdmitsNoProcessOnAnotherMachine` and both cases of `PowerFencedLeaseTest`.
Without the two rules, each reports `node 0 trusts its lease without its locks`.

| Not chosen | Why |
| --- | --- |
| Ping with a power fence too | Simplest, but it gives up 41% to 65% of the rate on virtual machines, and leaves mapped pages exposed |
| Only the kernel's boot id | After a site's power failure it resets every machine that has already rebooted |
| The machine in the view record or the journal header | The record is full, and a restore reverts both |
| After a restore, run the command for every id | It resets each machine that has unmounted and not yet mounted again |

**Limits.** A clone of a virtual machine that keeps the host name and `/etc/machine-id` looks like a reboot, as it does to the [block server](../../docs/operations.md).
After a restore, a machine is unknown if no running lock server has saved its admission, as when all state directories are lost too.
