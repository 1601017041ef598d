# File locks across a silence, a crash and a reload

## Problem

The node kills the holder of a lost lock, and locks were lost too easily: all of them with a crash of the node's
process, and each contended one with a pause of 2 s. Dovecot does not survive a kill between two of its writes
(bug 625). A reload avoided the kill by waiting for a moment without locks, which a busy server never has (bug 626).

The holders are alive in all these cases, so the lock should stay theirs.

## A silent node

| Option | Verdict |
| --- | --- |
| Keep the node in the state *rejoining* for 15 leases | Not built. A new shard waits for the report of every rejoining node, so a node and a lock server that fail together would stop all file locks for 30 s. ENOSPC, the adoption of its space and `status` also wait for such a node |
| A fifth node state | Not built. Each comparison with *absent* would need both |
| The node becomes absent as before, with a flag that keeps its records blocking (chosen) | Only the file-lock tables read the flag. The node still reclaims each lock, so no safety argument changes. The flag is the unused half of the state's word, so the view record keeps its layout |

The flag ends after 14 further leases, with an admission, after a power fence, or a lease after the node's host has
closed its connections. A reload announces its successor, so its closed connections do not count.

A report used to turn all held records of its node into expired ones, and the waiters were then served before the
reclaim arrived. A record that the report names as "yet to be reclaimed" now stays as it is.

A new owner of a shard has no record, and does not wait for an absent node. So a lock server that fails, or hands its
shards over, during the silence still costs the contended locks.

## A successor

The restart memory now has each range, whether each owner has lost its locks, and the view from which a proposal must
show that a file was unused. A change adds its new ranges before it erases the old ones, and the successor takes their
union, so a crash at any store leaves the state before or after the call, or one between that the repeated call completes.

| The successor has | Its proof | Survives a simultaneous restart of a server |
| --- | --- | --- |
| The identity of a process that had verified its locks | The coordinator admits it from *rejoining*, as after any abandonment | Yes |
| No identity, because the kernel may have pages under the old lease | The server's record of each owner, through a reclaim | Only uncontended locks |

The second proof alone would have been less code. The first is there because the documented upgrade restarts a machine's
lock server while it reloads its node. A process that has already abandoned its admission has dropped the pages, so
a reload passes its identity on even after a mapping.

Two orders matter, and `model/file_locks.pml` has a counterexample without each:

- The identity loses its mark "verified" before any heartbeat asks for an admission without the locks. Otherwise a second
  successor would continue that admission, and take it for a proof.
- An owner is stored as lost while its proposal is unconfirmed, because the server's record then proves nothing.

## Costs

- A blocking call that needs a lock of a machine without power waits 30 s instead of 2 s. Other calls keep their bound.
- The waiters of a replaced process lose their position in the queue.
- Each lock call makes two or three more insertions into hash tables, and no more system calls or messages.
- The lock protocol is version 11, and the restart state has a new layout.
