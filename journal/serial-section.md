# One mount's serial section

## Problem

Linux runs a mount's renames between directories one at a time, and holds the lock of `tmp/` through each create and rename. 625 deliveries a second
leave 1,600 µs for both, of which the rename's flush takes 1,000. The release needed about 10,000.

`experiments/serial_section/run` records when the node reads and answers each request, and adds up the eight that are inside those locks. All figures are from
32 virtual CPUs, 16 nodes with one mount and 4 threads each, a new directory and `continuous`, on 062b11c. Each is one of three runs of 1.5 s, in order.
The host delayed the CPUs in the third. *Bound* means `SERVER_CPU_COUNT=8` and one cgroup, so that each node shares a CPU with its callers.

## Where the time goes

The first run, in µs for each delivery:

| | One host name, bound | A name for each host, bound | The same, unbound | Bound, `stoppable` |
| --- | --- | --- | --- | --- |
| The flush | 1,000 | 1,000 | 1,000 | 1,000 |
| The rest of RENAME, chiefly waking the block server and the node | 437 | 259 | 252 | 256 |
| Two LOOKUPs of new names | 403 | 12 | 21 | 15 |
| Three GETATTRs | 28 | 23 | 47 | 703 |
| CREATE, and the LOOKUP of the source | 43 | 19 | 32 | 22 |
| Six times from a reply to its caller's next request | 120 | 141 | 520 | 190 |
| From one holder of the locks to the next, and times without a holder | 135 | 289 | 428 | 449 |
| Total | 2,166 | 1,742 | 2,300 | 2,635 |

The node's own work is under 100 µs. Nearly all the rest is wakeups of idle virtual CPUs: about 90 µs for each exchange with an unbound caller, and over 200 for each round trip to a server.
A rename's record does not wait for an earlier flush: with a create or write nearly always in flight, RENAME takes 1,259 µs, as it does (1,194) when creates wait inside the lock.

## Rates

| Deliveries a second | Runs |
| --- | --- |
| **A name for each host, bound** | **9,204; 9,277; 8,411** |
| Without the [early reply to CREATE](early-create-reply.md) | 5,916; 5,689; 5,035 |
| With one host name, so without [host groups](host-groups.md) | 7,348; 7,874; 6,440 |
| Unbound | 6,951; 6,803; 6,430 |
| `stoppable` | 6,068; 5,951; 5,176 |
| Directly after a prefill of 30,000 entries | 7,563; 7,851; 6,753 |
| One node, bound; unbound | 646; 650; 632, and 628; 622; 606 |

So one node reaches 625, and sixteen on one machine miss 10,000 by 8%. After a prefill, the target's LOOKUP has a round trip until the node keeps the buckets of its group.
With 4 nodes and 8,000 entries on a loaded machine, it took 146 µs after 1.5 s and 29 µs after 15 s. A directory of millions was not measured.

## Tried and not kept

`experiments/serial_section/levers.patch` has each as a letter of `LEVERS`.

| Letter | Change | Without | With | Why not |
| --- | --- | --- | --- | --- |
| R | The node polls while a rename waits, if CPUs are spare | 9,204; 9,277; 8,411 | 9,189; 9,467; 8,566 | Within the noise, also unbound (7,050; 6,738; 5,037) and on one node (639; 591; 602). It takes a whole CPU for each busy mount |
| V | The block and lock servers poll for 1 ms | The same | 10,057; 10,083; 8,362 | It meets the target, at 1,590 µs, but the servers give up their real-time priority, and it gains nothing on a busy host. `polling` in the servers' configuration selects it |
| X | During the path walk, the node reads the name from the caller's memory and fetches its bucket | 7,348; 7,874; 6,440 | 7,710; 8,191; 6,636 | It removes 330 µs from the LOOKUPs, and the handoffs grow by 300. Reading that memory can block, so it would also need a helper thread |
| S | With `stoppable`, no ping if the kernel stack shows `vfs_rename` or `lookup_open`, which follow a confirmed walk | 6,068; 5,951; 5,176 | 6,514; 6,266; 5,315 | A reliable read of the stack takes about 75 µs of CPU time, three times for each delivery. The create's check did not get faster. Freshness would depend on the kernel's symbol names. [A cheaper form](inherited-confirmation.md#checks-that-follow-the-walk) was kept later |

Wrong guesses:

- Polling by the node was expected to be the main lever, since `--polling 1ms` had gained 38%. That setting makes the servers poll too, and they account for the gain.
  In an earlier set, on a host that delayed the CPUs, it halved the rate: 2,585 and 2,159 against 4,482 and 4,859.
- Each saving inside the locks was expected to count in full. Part of it returns as handoff time. Four threads, which also wait for two flushes outside the locks, may leave them
  free at times. A comparison with eight on a loaded machine showed no difference.
