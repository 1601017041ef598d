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
| Buckets for one contended group | As many as for a directory | 16, unless several nodes add names to the bucket | Consumers cause waits at any width, and 64 groups of 4,096 buckets would slow every listing |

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

## Not ported

The rewrite's [contention policy](hot-path-rewrite/contention-policy.md) changed no rate by more than 4%, and host groups did not need it.
Only its equal shares for the wide buckets below a root were taken, because the width of a bucket no longer shows its share of the names.
