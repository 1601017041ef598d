# Open files of an absent node

> Not in the product. This describes the [unreleased rewrite](README.md).

## Problem

A fence dropped a node's references. All orphans were kept for 5 leases instead, or until the volume or an orphan table
was nearly full or their node unmounted. A node that was paused for longer found ESTALE in a file that it had open. The
coordinator cannot tell a paused node from a dead one, and an `open` must not cost a message.

## Options

| Option | Verdict |
| --- | --- |
| Keep all orphans until the node returns | Not built. At 625 unlinks a second, the largest orphan table is full in 8 minutes |
| Keep those that are older than the expulsion | Not built. It is a snapshot of the whole volume for each dead machine |
| Leave the holds in the lock tables, as references | Not built. They vanish with the next change of a shard's owner, and broadcasts would wait for them |
| The node writes its open files to its slot | Not built. It misses the last opens before a pause, unless each waits for the array |
| The coordinator writes the holds to the node's journal ring | Not built. It lengthens each recovery, and a late write destroys the next journal |
| Take a closed connection as proof of death | Not built. A firewall or proxy closes connections too |
| Lock servers list the holds at the expulsion, and all nodes copy the lists (chosen) | No cost before a failure, and no step in the recovery |

The lists have every cached lock, because an `open` under a cached lock sends nothing. A dead node therefore pins closed
files too, at most as many as it had locks, until it is restarted, powered off or declared dead. That can cause ENOSPC, as
a stopped process with open files does on a local disk.

A shard whose server dies together with the node has no list, and only the absent node knows its content. Keeping every
orphan of that shard would end all unlinks, so this case has limits: 65,536 orphans for each node, and never ENOSPC.

The pause of all reclamation is gone. A node now reports when it has restored its references; before, it had one lease.

## Checks

The simulator's model accepted ESTALE after any absence of 4 leases, an unmount, a slow rejoin, or on any small volume. It
now needs a full volume and the counter of that limit. The injected fault `IgnoreAbsentReferences` must be detected.
