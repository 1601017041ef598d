# Write batches, and a body that is sent once

## Problem

A delivery of 4 KiB sent 14.6 kB to the array, against a budget of 8, and the block server's disk wrote 59 kB. At 40,000 a second that is
2.4 GB/s, on a disk that writes 1.4 to 2. Each byte is also encrypted, decrypted, cached, checksummed and logged. The log held both copies of each record,
and each page went home in a request of its own, through a spawned task and five coroutine frames.

## Options

| Question | Choice | Rejected |
| --- | --- | --- |
| How do writes share a request? | One command with a table of segments over one payload. A mirror, omitted zeros, selected sectors and a block's home address are all segments | A flag for each, as the mirrored and padded writes were. The [rewrite's](hot-path-rewrite/send-batching.md#posted-writes) writes without replies and barriers, which need ordering rules and server state |
| What does the log store? | The request as it arrived | The changed sectors of each block, found by comparison with the cache. It held every mirror, and a comparison reads cold memory |
| How do log and cache keep one order? | A batch locks all its shards, and is accepted whole or not at all | Cache first: a write that then finds the log full is visible and never durable. Log first: a checkpoint can pass a record whose blocks are not yet queued |
| How is the body sent once? | A block that was a hole or unwritten is a third segment of its record's request | See below |

| Way to send a body once | Why not |
| --- | --- |
| The home block replaces one copy in the ring | Replay must tell a torn body from a reused block, which took the rewrite a marker sector and three ordering rules |
| A command that copies from the ring | The log must hold the bytes again, because the source may be overwritten before a replay. It needs a checksum and a fallback |

The third segment changes nothing in replay, since the record still has two whole copies. It is safe for the reason that direct writes of large files are: the block holds nothing that a crash could
make live. The journal falls back to a later write if earlier content of that address is still on its way home. What the other designs would have saved in the ring,
[releasing records](released-records.md) saves for all records.

A `PostedWrite` completes by a callback from the client's receive loop. Records, requests, owners and batches come from pools.

## What each change gains

12 nodes with 4 mounts, 30,000 entries, 2% of racing renames and a 1 ms flush, at about 8,000 deliveries a second. One run each on a loaded machine, so only counts are given,
in bytes for a delivery. Each row adds to the one above.

| | Sent | Log | Its parity | In place | Disk |
| --- | --- | --- | --- | --- | --- |
| e1cbd6d | 14,700 | 23,000 | 16,400 | 21,900 | 59,700 |
| Batches | 12,950 | 13,630 | 11,440 | 21,400 | 46,800 |
| [Deltas and changed sectors](page-deltas.md) | 11,060 | 11,730 | 9,950 | 18,100 | 39,700 |
| The body goes home with its record | 7,010 | 7,710 | 8,920 | 16,900 | 32,200 |
| [Released records](released-records.md) | 7,170 | 7,710 | 8,500 | 6,670 | 23,000 |

The first row is scaled by the journal's transactions, because its interval included the benchmark's verification. At this rate a group of the log is under 64 KiB and its parity is a copy.
At the peak the parity is about 2,000 bytes.

## Changed tests

The tests of padded, mirrored and lazy writes became tests of batches. For a time the server did not reject segments that overlap. It does again, after sorting their ranges.
`CommittedSectorsSurvivePowerLossAtAnyRequest` adds random batches, and no longer expects unchanged sectors to be omitted from the log.
