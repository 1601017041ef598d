# The errors that remain after a fence

## Problem

A node acknowledges a write before it is durable. If it is fenced, and another node writes the file
before it is back, the write cannot be repeated. The file then failed on that node until it was
unlinked. For a temporary file that is right. A shared log became unwritable until a restart, and so
did a temporary file with a fixed name.

## Options

| Option | Why not |
| --- | --- |
| Report once and forget, as Linux does for a write-back error | A program that retries its rename would publish a partial file |
| Repeat an append at the new end of the file | The writer may have read it back at the old offset |
| Make every write durable before it returns | A third flush for each delivery |
| Fail the files that were open, and rename and link until the content is discarded (chosen) | |

File handles are numbered in order, so the node keeps one number for each affected inode. A later
open sees what every other node sees. Its first fsync used to fail too, until close
learned to wait for its writes (`returned-calls.md`). A lost write no longer drops the `chmod` that followed it.

## ESTALE

An open file that is unlinked elsewhere is kept for 5 leases after its node fails. A paused node and
a dead one look the same, and a dead node's orphans must be freed, so some limit is necessary. A
longer one would be affordable if only the inodes that the failed node referenced were kept. The lock
servers know those, but keep nothing across their own failure, so the references would have to be on
the disk: a journal entry for each open. That was not built. Listings are in `listings.md`.
