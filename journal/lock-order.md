# Locks: what they cover, their order, and why there is no rename lock

## What OCFS2 and GFS2 do

Both have one cluster-wide rename lock, to stop two directory moves from forming a cycle. OCFS2
takes it when a directory changes parent. GFS2 takes it when anything does, so every delivery
passes through it. Both lock a whole directory to change one name, and flush their journal before
that lock moves: four nodes deliver at 0.08 and 0.16 times the rate of one.

OCFS2 keeps a cached name valid with a lock for each (parent, inode) pair and a parent counter for
absent names; GFS2 searches again under the directory lock. Both resolve a rename's target before
they take their cluster locks and fail if it has changed, which about 10% of racing renames do.

## What tandemfs does

A resource is a class and an address. The class is the high bits, so numeric order is lock order:

| Class | Covers | Exclusive for |
| --- | --- | --- |
| listing | nothing | never: listings share it, and renames within the directory share it in another mode |
| directory | the directory's inode: mode, owner, parent link | chmod, rmdir, moving that directory |
| root | the root page: times, subdirectory count, and the names of a small directory | changing them |
| index | one index page | a split or merge below it |
| bucket | one bucket, and so every present and absent name in its hash range | changing a name |
| file | the inode, its extent nodes and its data | changing the file |
| merge | nothing | the merges after a listing, which take it before any other lock |
| space, ledger, region | allocation; taken by background tasks only | |

A transaction waits only for a lock above all that it holds. It takes a lower one if the node has
it available at once. Otherwise it releases the locks above that one, takes the rest of the set known
so far in order, and runs again; it has changed nothing before its commit. It also releases everything before it waits
for space. No transaction therefore waits against the order, and no deadlock detector is needed.
The one exception is a rename that may be [absorbed](one-name.md). It waits for its target's bucket
with higher locks held, and releases them as soon as anyone asks for one.

**Claims were a second kind of lock.** A transaction keeps the units that it has claimed while it
waits for another kind, and each claim is one of the 253 runs of the reservation page. With that
many concurrent writes or creations, the waiters filled the page and no refill could start: a
deadlock that needs more clients than the random simulation has. When the page is full, the space
manager now releases the claims of all waiters but the first. Doing so at once, without a 1 ms
delay for running transactions, passed one unit around the queue forever.

The class is part of the name, not a property of the page, because an address can be reused for
another class while a stale hint still points at it. The order must not change when that happens.

**No rename lock.** A file rename locks two buckets and the inodes that it changes, and resolves
both names under those locks, so a lost race is just a later position in the serial order. A
directory move locks the moved directory exclusively and the destination's ancestors shared. Two
moves that could form a cycle each need a directory that the other holds. Unrelated moves share
only shared locks.

**No cached names outside the buckets.** The kernel caches only the entries of busy directories,
under a lock of their own (`directory-entries.md`), and the node's only name cache
is the bucket image under its lock. One revocation invalidates the range. A crashed node's buckets
stay locked until its journal is replayed, so nobody acts on a name that it was changing, and the
other buckets of the directory stay usable.

**References are a mode of the inode's lock.** A separate reference lock doubles the requests of a
lookup. A node that has given the inode to its kernel instead keeps the weakest mode, which
conflicts with nothing, when it is revoked. The node that removed the last link waits until it is
the only holder, and then frees the inode.

## Lock protocol

Resources hash to 64 shards, and the view assigns each shard to a lock server with a shard epoch.

- A node sends *request* and *release*; a server sends *grant* and *revoke*. Each resource has a
  FIFO queue. A server does not grant to a holder that has a revocation outstanding, and a node
  sends no voluntary release while its request is outstanding, so a release never crosses a grant.
- Before a node gives up the exclusive mode, the records that cover the lock are durable and the
  pages are written home with plain writes. After a rename that needs no flush.
- A release from the shared or exclusive mode may carry the page. The server keeps it, within a
  memory limit, sends it with grants, and drops it when it grants the exclusive mode.
- When a shard's epoch changes, or a connection is replaced, the node *reports* what it holds in
  the shard and repeats its requests. From then on it ignores messages of the older epoch. A new
  owner grants nothing until every node that is not absent has reported, or has been recovered. A
  deposed server can therefore grant nothing that conflicts.
