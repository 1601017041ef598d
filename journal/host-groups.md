# Host groups: a delivery without a lock round trip

## Problem

With uniform hashes, each of a delivery's two names is in a bucket that another node used last. That is two lock round trips inside the
kernel's serial section, two home writes, and two pages sent in each direction. The [rewrite](hot-path-rewrite/host-groups.md) showed
that no protocol avoids this for arbitrary names, and that Maildir names are not arbitrary: they end in the delivering host's name.

## Design

The high 16 bits of such a name's hash come from its host part. A node keeps a bucket that it has changed three times in a row, and a single
wait separates a group from the rest of its bucket. Correctness assumes nothing: any other node revokes the bucket as before.
This differs from the rewrite in four ways.

| | Rewrite | Now | Why |
| --- | --- | --- | --- |
| The hash version | A feature of the volume | A flag of the directory's inode | New directories of released volumes get it. A repair that has lost the inode accepts either hash and computes them again |
| A name that only looks like it has a host, such as `SECONDS.ID.RANDOM` | Each wait added two pages | The splits treat it as plain until the node has seen three names with that host | It has a group to itself, so its hash is uniform already |
| Separation after one wait | Always | Only from a bucket of at least 1/8,192 of the range | Crafted names then add a bounded number of pages without real contention |
| Buckets for one contended group | As many as for a directory | 16 if one node adds the bucket's names, and otherwise the group's share of the node's recent names | Consumers cause waits at any width, and 64 groups of 4,096 buckets would slow every listing |

A full bucket splits in the middle of its range, or else at the edge of a group or at its median. Three splits halve it for any names.
Names of one host collide in 46 keyed bits. A bucket holds at least 14 entries, so a failing split needs 15 equal hashes.

## Results

`experiments/host_groups/compare`, seed 1, 64 nodes unless named, each final name different from the temporary one. Each cell is for a
common host name, which behaves as no host part does, and for a name for each node. Both are from one build.

| Workload | Deliveries in the last second | Lock requests | Revocations | Block requests | Sends |
| --- | --- | --- | --- | --- | --- |
| `hot`: 0.2 ms, 50,000 entries, 2% racing | 20,298; 23,257 | 3.57; 1.68 | 0.12; 0.02 | 4.46; 2.92 | 12.6; 6.9 |
| `new`: 2 ms | 5,385; 9,959 | 3.88; 1.08 | 0.12; 0.00 | 4.56; 2.73 | 13.8; 6.2 |
| `new-8-mounts`: 3 ms | 23,848; 36,377 | 3.67; 1.08 | 0.26; 0.02 | 4.13; 1.28 | 12.6; 3.0 |
| `new-8-nodes`: 2 ms | 746; 1,252 | 3.24; 1.05 | 0.09; 0.00 | 4.54; 2.77 | 12.4; 6.3 |
| `one-name` | 5,455; 5,878 | 5.61; 4.16 | 2.25; 2.16 | 4.72; 2.74 | 23.0; 17.9 |
| `empty-closed`: with consumers | 17,244; 18,903 | 4.13; 2.57 | 0.73; 0.84 | 5.27; 4.39 | 16.9; 13.2 |
| `maildirs`: 2,000 with consumers, at 15,000/s | 14,912; 14,972 | 9.98; 10.49 | 1.56; 2.35 | 10.25; 9.94 | 51.0; 53.5 |

The request that remains is the new inode's lock, which is fetched in batches. The last row is the cost: a consumer revokes the producer's bucket.

In the build before the [fix of stale hints](bucket-layout.md#wrong-guesses), `hot` made 19,726 a second without host groups. With them it made 19,747 for a common host,
19,797 for none and 19,855 for a random one, each with 13.5 to 13.8 sends.

## On real nodes

16 nodes on one machine at 3,000 deliveries a second into 500,000 entries, counted over 5 s from the ninth second. One run each.

| | Lock requests | Pages granted | Pages written home | Revocations | Sends |
| --- | --- | --- | --- | --- | --- |
| A common host name | 3.09 | 2.08 | 3.14 | 0.12 | 11.4 |
| One for each node | 1.97 | 0.96 | 2.15 | 0.52 | 9.7 |

The second row is not yet the steady state. The prefill creates every host's names on any node, and an owner then fetches each of its
700 buckets three times before it keeps it. That is 11 s at this rate.

## Wrong guesses

- **Each group could have a directory's buckets if several nodes add its names.** When any node creates any host's names, as in an import, 64 groups
  then split without a common limit. With the share, `--host-part any` needs 3.07 lock requests instead of 3.54, and plain names 3.14.
- **Counting creations toward keeping a bucket** should have shortened the start above. On 8 nodes with a common host name it
  raised the revocations from 0.09 to 0.17, so it was dropped.

## Not ported

The rewrite's [contention policy](hot-path-rewrite/contention-policy.md) changed no rate by more than 4%, and host groups did not need it.
Only its equal shares for the wide buckets below a root were taken, because the width of a bucket no longer shows its share of the names.
