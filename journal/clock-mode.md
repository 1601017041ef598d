# No ping where the lease is proof

## Problem

Since [bug 28](bugs/28-stopped-clock.md), no call returned before the block server had accepted a request that was sent after the
call's start. That protects a machine that is stopped together with its clock, and every other machine paid for it: 17 pings for a
delivery into a top-level directory, and 36 into a Maildir. A prototype of 8ce94b6 that only omitted them delivered 6,209 messages a second
instead of 4,553 on 64 nodes. With one flush for each change it was 10,608 instead of 6,098, and the block server's CPU time for a delivery
fell to about a quarter once directories were cached too.

## Design

`confirm_admission` returns at once if the clock, read then, is before `get_trusted_lease_end`. Otherwise it pings, as before. So
there is one code path, and a missing or late proof costs a ping and never a stall. The coordinator decides who may trust a lease: a node
that declares `continuous`, and one that it admits while it has a power fence.

### The existing lease was not enough

The first plan was to test `has_lease`. But the coordinator grants a lease within its own, which it measures by *its* clock. A lock server
that is stopped with its clock, and deposed, resumes and grants a fresh lease to a node that its successor has already expelled. The
node's clock is right throughout. `LeaseOfADeposedCoordinatorWithAStoppedClockIsNotTrusted` shows that grant.

| Option | Why not |
| --- | --- |
| Lock servers declare a clock mode too | Three virtual lock servers beside physical nodes are a common layout, and one wrong line would break all nodes |
| One ping after each grant | It shows that the fence has not happened yet. The successor may fence directly afterwards |
| Delay each grant until the next write of the view record | It changes the timing of every lease, in both modes |
| **Report the latest confirmed heartbeat in each grant** | Chosen |

A heartbeat is *confirmed* once a compare-and-write of the view record that started after its arrival has succeeded. The record is written
twice between two heartbeats, so each grant confirms the previous heartbeat, and the first one confirms the request to join. The node trusts
0.9 leases from that heartbeat's send time, about 0.1 less than its lease. No message or write is added.

## Proof

Let the confirmed heartbeat be sent at real time *s*. With 5% drift the node's trust ends before *s* + 0.948 leases. A server that waits a
lease by a clock that is 5% fast, or stops, waits at least 0.952. Claim: no lock is reassigned while the node trusts its lease.

| Path | Argument |
| --- | --- |
| Expiry | The heartbeat's arrival set `Slot::lease_end` to a lease later, and nothing shortens it. `ListeningClock` is never faster than the monotonic clock |
| A new coordinator | Its first write succeeds only on the block that it has read, so it read after the confirming write, and it waits a lease from that read. `silent_nodes` subtracts only the age that the writer had measured since the arrival. A deposed coordinator's writes fail, so it confirms nothing, whatever its clock says |
| A restart of the block server | The confirming write preceded the restart. The admission was durable before the first grant, so the record lists the node, or is torn, and `restore_journals` waits for `lease_end` either way. `has_stale_leases` carries the wait across further restarts. Only that process's own abandonment ends it early |
| A take-over | The same, if the old server answers no write afterwards. A compare-and-write waits for the same read of the owner record as a ping, so that holds even if the old server's clock was stopped |
| `restore` | **This path was open.** The record of a backup from a clean stop lists no node, so the cluster admitted at once, while a node that was paused or cut off still had a lease. Its ping had failed, which hid that. `restore` now sets `has_stale_leases` first |
| Another process with the node's id | It is admitted only to an absent or rejoining slot. Its heartbeats carry another join token, so they neither renew nor abandon the admission: this is an expiry |
| A planned leave, or an abandonment | `set_state` drops the trust before it requests the heartbeat, and replies to an earlier `join_count` are ignored |
| A lock server fails or is deposed | The shard's next owner waits for each node's report or recovery. No clock is involved |
| A pause between the check and the reply | The check runs in the call's own coroutine, hence after the request was read, and `get_time` reads `CLOCK_BOOTTIME` each time. So at some moment of the call every cached lock was valid, and the call is ordered at that moment or later. A change that appends a record is still confirmed by its write |

### With a power fence

The node's clock may stop, so the claim becomes: no lock is reassigned while the node can still run. `fence_node` precedes both ways of
reassigning, expiry and restart. Two cases needed more:

- **A successor without a power fence.** `NodeFlags::relies_on_power_fence` is durable with the admission. The record was full, so it is the
  top bit of an existing byte. Such a successor renews no lease of these nodes, and waits for each to report the end of its admission. They rejoin
  without the flag. Only withholding the trust would have avoided that stall, but would have left the cluster unable to recover any of them later.
- **A second process on the resumed machine.** Its heartbeat counted as proof that the first was gone. That first process may be merely paused, and
  still trust its lease. Both read one clock, so the coordinator now waits until the second one's send times are 0.9 leases past the confirmed heartbeat
  and past its own first one in this term, or have gone back, as after a reboot. Counting from the expulsion would have been simpler, and
  would have added a lease to each restart of a crashed node.

### What is not covered

- This proof first assumed that an id stays on one machine, and that the operator powers off the machines that a restored record omits.
  [Bug 290](bugs/290-node-id-moves-from-a-frozen-machine.md) removed both assumptions, and has what remains.
- A torn view record loses the flags. That matters only if the next coordinator also lacks the power fence.
- After `restore`, the wait is the longer of the configured lease and the backup's. It is too short if both are below the lease that was last in use,
  and the whole procedure takes less than the difference.
- If a cluster has accepted an older image and then learns of a later state, it fences its members. A `continuous` one answers from its cache until
  its idle connection's next ping, 3/16 of a lease. Those answers were already those of the older image.

## Results

| For one delivery (`CountBudgetTest`) | Pings with `stoppable` | With `continuous` | FUSE requests |
| --- | --- | --- | --- |
| Top-level directory | 17 | 0.00 | 22 |
| Maildir of mode 0700 | 36 | 0.00 | 40 |

The membership tests check after every event that no node trusts its lease without its locks, also in the random schedules, which now run a second
time with stopped server clocks. Removing any one rule fails its case of `TrustedLeaseTest`: the confirmation, the wait after `restore`, the successor's wait,
and the wait for a second process. The simulator draws a mode for each node, and stops the clocks of lock servers too.

Wrong guesses:

- The planted bug `kIgnoreLeaseExpiry` no longer skips the ping, so only `continuous` nodes expose it. At first no seed did: an isolated node loses the block
  server before its lease ends, and a paused one finds the expelling view in its socket. Such a node now resumes before its network, and seeds 4 and 5 fail.
- A second planted bug, which skipped the lease wait after a restart of the block server, was not found in 200 s and was removed. It needs a node that is
  cut off just before a restart that takes less than a lease. The membership tests check that wait directly.
- The first test of `restore` passed without the fix. It restored the empty record of a new volume, which is invalid once encoded and so caused the wait anyway.

`stoppable` pings with one ping in flight, for each query except those of [inherited-confirmation.md](inherited-confirmation.md).

`KernelLockCycleTest.SendfileBesideALinkInTheRootCausesNoTimeout` fails intermittently, because `link` returns ENOENT. On a loaded machine it did so in 5 of 40
runs before this change, and in 11 of 40 without pings.

## Rates

Deliveries a second on 0a12eff, by `bench/targets hot one-name` on a 32-vCPU machine with a 1 ms flush. The three columns alternated.
The host delayed the CPUs in the first two rounds, which lowers all columns.

| 64 nodes | 8ce94b6 | `stoppable` | `continuous` |
| --- | --- | --- | --- |
| One mount | 4,247; 3,842; 4,478 | 5,147; 5,916; 6,039 | 8,326; 7,624; 9,622 |
| Eight mounts | 6,842; 6,663; 7,462 | 6,525; 6,771; 6,978 | 11,162; 10,428; 11,642 |
| One name | 1,476; 1,446; 1,543 | 1,902; 1,851; 2,232 | 2,541; 2,530; 2,856 |

Omitting the ping alone gains 41% with one mount and 65% with eight. With the single flush, that is 2.0 and 1.6 times the release, against
goals of 3 and 2.5, which also count on a directory cache and a create that waits outside the lock.

`BlockServerWithAFrozenClockConfirmsNothingAfterATakeover` then failed with stale answers. Its guest runs `cluster up`, which now declares
`continuous`, and the test freezes that guest's clock. It now selects `stoppable`, as it did before. The failure is the documented result of a wrong declaration.
