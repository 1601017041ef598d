# Deltas of pages

## Problem

A rename changes about 100 bytes of a bucket. The whole bucket, 2.8 kB on average in a large directory, went into the record, into its mirror, and then home.

## Decision

The design is [the rewrite's](hot-path-rewrite/bytes-to-the-array.md#deltas), which also has the rejected options: a delta only assigns bytes, so it applies to a torn page, and
replay starts after the last gap in the versions. `journal/page_history.h` has the argument. Only the changed sectors go home, as one segment of a [batch](write-batches.md), which
also has the gain. With buckets that were still sorted it was 1.9 kB sent and 7 kB of disk writes for a delivery.

| Difference from the rewrite | Reason |
| --- | --- |
| A delta is sealed like an image, and marked in the header's unused field | The record's format stays, and a delta from an earlier volume or forged in file data fails its checksum, as the search for a lost header requires |
| Only directory pages, extent nodes, reservations and free queues have deltas, and only from a base of the same type | Replay reads chunk layouts and data epochs from whole images. A tombstone in a lock's cache may be from an earlier use of the block, which was the rewrite's bug |
| A dirty page's base is the journal's own last image | The ledger and the extent tree need to pass none |
| The delta is computed when the record is issued | Several changes in one record are compared once |

## Costs

- A journal no longer heals a large page that the medium has corrupted. It fails its readers until a repair, like any page that no journal holds.
- The loss of both copies of a record takes the later deltas of its pages with it, unless they are at home. Their files go to `lost+found`.
- Replay keeps the latest changes of each page in memory, where it kept a summary.

Images of up to a sector stay whole, so none of this applies to inodes and small directories.

## A damaged ledger

In [the independent check](checks/storage-and-tools.md), two of 100 damaged pages were reservations, and their nodes could not mount.

| Option | Verdict |
| --- | --- |
| Whole images for ledger pages | Up to 4 kB more in each record on a fragmented volume, and no help once the journal has been checkpointed |
| **The node treats a corrupt reservation, free queue or orphan table as empty** | They list only space, so that leaks until a repair. The next change replaces the page, with a version 2<sup>32</sup> higher, because the journal of an adopter may hold the lost one |

One page can still stop a recovery, as before deltas: a corrupt chunk header that no journal holds, while a journal holds pages of that chunk. Replay then cannot tell a new inode from a block that has since become
file data. Skipping the page would lose a durable change, and writing it could destroy data, so that is left to the repair.

## Tests

`CrashTest` changes pages by random ranges and lengths, and requires gaps and torn pages to occur. It failed with each of these faults: deltas applied across a gap, a
trim that keeps only a page's last delta, and a ready update that forgets its predecessor's sectors.
