# One contention policy

> Not in the product. This describes the [unreleased rewrite](README.md).

## Problem

Splits, merges, shared periods and lock returns had 19 constants in eight files, each added for one measurement. Three were
queue lengths, three were levels and four said how recent a change had to be. No test varied any of them.

## The policy

A page's level is a leaky counter. A grant adds one wait for each queued writer, which replaces the thresholds on queue lengths and the
rule for a root that is filling up. A decay of one wait in 100 ms replaces the four times. One threshold serves splits, shared periods and the
two-level split. `ContentionPolicy` began with nine values, and 70% of the simulator's seeds draw them at random.

`experiments/contention_policy/compare`, seed 1, with nothing else changed: old; new. 64 nodes unless the name says otherwise.

| Workload | First second | Its longest delivery, ms | Last second | Sends for each |
| --- | --- | --- | --- | --- |
| `empty-closed` | 22,080; 22,131 | 107; 143 | 24,737; 24,746 | 20.4; 21.3 |
| `empty-slow` | 919; 919 | 23; 20 | 1,010; 1,017 | 67.3; 66.2 |
| `hot` | 25,125; 25,373 | 60; 51 | 28,190; 28,377 | 13.4; 13.0 |
| `maildirs` | 3,906; 3,916 | 21; 17 | 4,021; 4,002 | 57.2; 56.4 |
| `maildirs-peak` | 14,913; 14,799 | 47; 32 | 14,921; 15,091 | 54.3; 54.2 |
| `new` | 3,257; 3,273 | 205; 249 | 5,363; 5,149 | 15.0; 15.4 |
| `new-4-nodes` | 1,767; 1,759 | 38; 29 | 1,938; 1,934 | 10.7; 10.8 |
| `new-8-mounts` | 9,202; 9,853 | 591; 577 | 22,634; 22,749 | 14.1; 14.1 |
| `new-8-nodes` | 563; 556 | 174; 164 | 830; 838 | 12.1; 11.8 |
| `new-prefilled` | 3,111; 3,296 | 216; 223 | 5,159; 5,540 | 16.1; 14.6 |
| `one-name` | 5,291; 5,460 | 135; 160 | 5,866; 6,028 | 24.0; 23.8 |

The rates agree within 4%, so the gain is the simpler rule. The longest first delivery is worse in four workloads and better in seven.

| Tried | Result |
| --- | --- |
| Count a revocation as a wait however old the page's last change is | Too many splits: 5,031 against 5,504 a second in `new` |
| A queue of 6, not 4, for the two-level split | 8 nodes split 16 ways first: 446, 496 and 573 in the first second of three seeds, against 556, 562 and 573 |
| A decay 4 or 10 times as fast, so that fewer mailboxes split | `maildirs-peak` on 16 nodes: p99 11.1 and 11.6 ms against 9.8, and no fewer sends |

## What one seed hid

The comparison above looked as if the old rule of a second wait had been needless. Ten seeds showed otherwise. Below is the longest delivery of the
first second, at 64 nodes and a round trip of 2 ms, with host groups.

| Cause, from a trace of the splits | Change | Before | After |
| --- | --- | --- | --- |
| `new/` split for a queue of 4, which was 61 a moment later | A root splits at twice the level | Up to 507 ms, 2 of 10 seeds above 350 | Up to 252 |
| With `--prefill 100`, the two buckets got new indexes by their widths, although one host group had all names | Equal shares | Up to 503 ms, 2 of 6 seeds above 350 | Up to 283, 10 seeds |
| With 16 mounts on each node, hundreds of splitters queued for one index | The first dismisses the queue | 1 of 3 seeds stayed at 450 a second | 1,757 to 6,412 in the first second, 4 seeds |

The last two were made together, and not measured apart. The third diagnosis was incomplete: a later seed delivered nothing for two seconds.
A trace of the grants showed all nodes queued at two buckets, which their pending names had had before the root's split. That hint is now used only if it
needs no wait, and 8 seeds make 590 to 8,518 in the first second. Another seed gave 5 of 16 buckets an index, and each split of the
others then revoked the root. Now all get one, or none.

Counting a node's waits in the whole directory still gains about 2% on 8 nodes. `WaitsSpreadOverManyBucketsSplitThem` passed without
it once the model changed its final names, so that test now also bounds the revocations: 0.09 for each delivery, against 0.12.
Eight seeds give 0.08 to 0.12 with it, so that bound of 0.10 holds for the test's seed and not for every one.

## The predictors

**Renames (removed).** A create fetched the bucket of the same name in the last target directory. Deliveries a second in `new`:

| Delivery | With | Without |
| --- | --- | --- |
| Rename to another name, as Dovecot does | 5,363 | 5,363 |
| Link to another name and unlink, as Postfix does | 4,672 | 4,672 |
| Rename that keeps the name | 6,546 | 5,572 |

It never fired for either server's pattern. A program that keeps the name loses 15% at a round trip of 2 ms.

**Consumers (kept).** A node whose new files are being revoked returns their locks with the rename. Revocations; sends, for each message:

| Workload | With | Without |
| --- | --- | --- |
| `maildirs` | 2.17; 57.2 | 3.09; 59.9 |
| `maildirs --move-to-cur` | 2.75; 67.6 | 3.65; 70.2 |
| `empty-slow` | 2.61; 67.3 | 3.63; 69.2 |
| `maildirs --link` | 3.00; 61.6 | The same |

## Lock traffic of unlinks and mailboxes

The variants are in `experiments/mailbox_locks`. Sends for each message in the model, on 16 nodes:

| Change | Workload | Before | After | Kept |
| --- | --- | --- | --- | --- |
| An unlink's bucket returns in a later packet, as a rename's does | `new --link` | 18.3 | 14.4 | Yes |
| | `empty-closed` | 15.8 | 15.0 | |
| So does the root of a mailbox without waits, after a removal | `maildirs-peak` | 39.0 | 36.0 | Yes |
| And after an insert | `maildirs-peak` | 36.0 | 34.8 | Yes |
| Postfix's unlink hands the file over | `maildirs --link` | 47.0 | 47.2 | No |

Receive calls for each consumed message on 8 real nodes, with 2,000 mostly uncached Maildirs at 400 a second. These are single runs, and equal runs differ by up to 7%.

| Change | Receives | Lock requests | Kept |
| --- | --- | --- | --- |
| Before | 32.2 | 19.0 | |
| A directory's entry lock is requested in the packet of its inode's | 29.6 | 18.7 | Yes |
| So are both locks of its siblings `tmp`, `new` and `cur` | 28.9 | 20.1 | No |

Half was the aim. An uncached directory still costs two round trips, because only its inode has the root's address, and a
message makes six requests for roots. A root inside the inode, under one lock, would remove those for ancestors. It was not built: each
delivery would then revoke the inode's lock, which covers the mode that every path through the directory needs.
