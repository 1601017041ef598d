# The order of a bucket's entries

> This describes the [unreleased rewrite](README.md). The product has [this layout](../bucket-layout.md).

## Problem

Version 1 sorted a bucket by hash, so an insert moved half of its entries. Once the journal records changed ranges and
writes only changed sectors, that is most of a delivery's metadata. Each search also copied the page and validated every
entry, and a change searched twice: `fs/directory` took 47,500 instructions and 118 allocations for a delivery.

## Options

`experiments/bucket_layout/compare.cc`: 33 to 66 names of 40 bytes, a search for an absent name in a cached page, one run
on a busy machine.

| Layout | Search, ns | Bytes that an insert changes | Sectors |
| --- | --- | --- | --- |
| Sorted | 64 | 1,354 | 4.6 |
| Slotted: sorted offsets at the start, entries from the end | 39 | 105 | 1.9 |
| **Unordered: an insert appends** | 90 | 59 | 2.1 |

A delivery searches a full bucket two or three times, so slots would save about 0.15 µs. They need a second page type
beside version 1's, in the node, fsck and repair. The gap in their middle would also have to be cut out of each image that is sent.
A sorted page is a valid unordered one, so nothing migrates. The price is that a listing and a split sort the entries.

A removal moves the last entry of the same length into the gap. Names in one mail directory have few lengths, so that
is usually near the end. A name of a unique length still moves all that follow it.

## What each step gained

Instructions and allocations of `fs/directory` and `fs/operations` for a delivery, from
`NODE_COUNT=8 PREFILL=100000 VERBOSE=1 bench/counts instructions`. Each row adds to the one above. The second directory
also has the write, the fsync and the space manager.

| Step | `fs/directory` | `fs/operations` |
| --- | --- | --- |
| Before | 47,515; 118 | 23,891; 37 |
| Synchronous bodies on views, one cursor for the search and the change, hints that share the page's image | 14,923; 2.1 | 8,088; 0.1 |
| The hash and the bucket of recent names are remembered. Hashing moves to the first column | 11,287; 0.2 | 5,161; 0.1 |
| Host groups, whose hash costs twice as much; a repeated search skips the root; a shorter search loop | 13,974; 3.0 | 4,798; 0.2 |
| Eight remembered hashes, not two | 12,896; 3.2 | 4,439; 0.2 |

A delivery resolves its two names eight times: three lookups by the kernel, two of which run again after their lock
arrives, the create, and the rename's two.

These are single runs, and about 1,500 instructions and 3 allocations depend on the splits that fall into one. The name operations
are 3,400 of the last column, so the layer's aim of 12,000 is missed by about 4,300.
