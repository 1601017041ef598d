# Host groups: a delivery without lock messages

> This describes the [unreleased rewrite](README.md). The product has [its own version](../host-groups.md).

## Problem

A delivery made 11.5 sends against a budget of 8, and 7.4 against 4 with eight mounts. A lock server's
time is in its packets and not in its tables (`name-locks-and-forwarding.md`).

## The floor for arbitrary names

Suppose that any node may use any name next, and that a node cannot tell its own next names from others'.
Then it cannot hold their locks in advance, and one thread's calls need five round trips in sequence:

| Step | Why it cannot be omitted or merged |
| --- | --- |
| Lookup of the temporary name | Another node may have created it (P4). The kernel sends CREATE only after this reply, and LOOKUP does not say that a create follows |
| The create's record | It must be at the array before `open` returns (P6), and the array is not a lock server |
| fsync | Durable on return (P3) |
| Lookup of the final name | As the first. The name is unknown until `rename` is called |
| The rename's record | Durable on return (P3). It depends on that lookup |

That is 10 sends. Other threads of the mount can share packets only with the fsync, because the kernel
holds `tmp/`'s lock through the other four steps. So one mount cannot go below 8, and reaches it only if
every fsync shares both packets and there is no split, revocation, checkpoint or heartbeat.
**For such names the budget of 8 is out of reach.**

## Design

Maildir names are not arbitrary: they end in the name of the delivering host. The high 16 bits of the hash
now come from that part, and a node keeps a bucket that it changes three times in a row. Nothing is
assumed for correctness, and the final name need not resemble the temporary one. Another node that
uses such a name revokes the bucket as before.

The hash is part of the format, so only new volumes have it. The 46 other bits collide in 3% of
directories with 2 million names of one host; buckets compare names, and listings give the second entry the
next cookie.

| Alternative | Verdict |
| --- | --- |
| Both names from one lock server | Not built. The source's bucket is still held from the create, so a rename asks one server already. The two lookups are never at the same time, and one server would carry a whole hot directory |
| Fetch the target's bucket during the create | Needs the final name. It was removed (`experiments/rename_predictor`) |
| A lock for each name | Needs more round trips (`name-locks-and-forwarding.md`) |

## Measured

Deliveries a second in `simulate-deliveries`, two seeds each.

| Set-up | No groups | Groups, one host name | Groups, a name for each host |
| --- | --- | --- | --- |
| 32 nodes, 2 ms, first second | 2,148; 2,151 | 2,195; 2,203 | 5,233; 5,284 |
| The same, fifth second | 3,348; 3,369 | 3,295; 3,344 | 6,105; 6,111 |
| The same with 100,000 entries, third second | 3,192; 3,199 | 3,119; 3,141 | 4,514; 4,540 |
| 16 nodes, 0.5 ms, 1,000 mailboxes with consumers | 7,858; 7,860 | 7,748; 7,843 | 7,914; 7,974 |
| One directory with consumers at 3,000/s: revocations for each | 1.6; 1.8 | 1.7; 1.7 | 2.4; 2.6 |

The last row is the cost: a consumer must revoke the producer's bucket. A node also has to change each bucket
of an existing directory several times before it keeps it. The third row needed nine changes; it is now three.

On real mounts, for each delivery, on a busy machine:

| | Before this work | One host name | A name for each host |
| --- | --- | --- | --- |
| Sends, one mount (`bench/counts`, 8 nodes, 100,000 entries) | 11.7 | 11.5; 11.3 | 8.1, with 0.4 buckets still fetched; 8.4 |
| The same after 20 s of warm-up, not 5 | | | 6.8 |
| Sends, eight mounts | 10.0 | 7.4; 6.4 | 3.4; 2.6 |
| CPU µs of a single lock server (`bench/lock-servers 12`, 4 mounts each, two runs) | 103; 111 | 68; 71 | 9; 12 |

## What failed

- **Equal splits assume a uniform hash.** With one host name, all names lie in 1/65,536 of the range. A full
  bucket therefore splits at its median if the middle is lopsided, and a contended one divides the group
  that has its entries.
- **Two hosts in one bucket did not look contended**, because each makes many changes in its turn. One seed
  stayed at 5,300 to 6,700 a second where others reached 20,000. One wait now separates a group.
- **A create and its rename counted as two of the three changes.** With one host name, eight nodes then kept one
  bucket of `tmp/` in eight, and had 0.15 revocations for each delivery instead of 0.07. Creations no longer count.
