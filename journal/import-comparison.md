# How an import knows that a copy is current

## Problem

A run skipped a file whose copy had the same status and a later change time, and it reproduced hard links through a directory of additional names in the destination.
Both trusted what the import itself changes ([612](bugs/612-import-trusts-change-time.md)). The additional name also exceeded the limit of links ([656](bugs/656-migration-never-completes.md)).

## What has changed

| Option | Verdict |
| --- | --- |
| The copy's change time | Each link or removal of another name raises it, also by `rsync` |
| The copy's birth time | Linux 6.1 does not ask FUSE for it. The source can also change between the read and the put, and its clock differs |
| Size and modification time, and a comparison of the attributes | Misses a rewrite within one tick of the source's clock, a restored time, and an exchange of two such files |
| The source's change time in an attribute of the copy | 4 KiB more for each file, for ever |
| **Compare everything, as `--verify` does** | Chosen. It needs no evidence but the two files, and only this one was built |

The last run of the old procedure was followed by `--verify`, so the services were stopped for a full read anyway. That read is now the last run itself.

## Hard links

The directory could have stayed with a validation of each stored copy, a claim for each adopted inode, a special case for the last link, and a rule for a run that removes it under another.
A table in memory needs none of those, and `--verify`, which may write nothing, needs that table anyway. It was rejected at first for having no bound: it takes about 250 bytes for each linked file, by an estimate from its fields.

Two source files must never adopt one copy. They could only if their size and modification time were equal, so a hash of those chooses the share of a linked file, and one process sees all candidates.
The price is that each share reads the status of every source file. A hash of the inode number from the listing would avoid that, but lets two shares adopt one copy.

Runs that overlap have separate tables, and can give the names of one file separate copies. So a run ends by checking that each copy which it has changed still has as many names as it has found.
The last run to change a file therefore fails if that file is split, unless obsolete names make up the count. The next run links them.

## Cost

`bench/import` with 20,000 messages of 15 kB on average in 100 Maildirs, on 20 cores of a machine with a load of 90 to 190. The two builds alternated, and the source was in the page cache.

| Run | 502501e2 | Now |
| --- | --- | --- |
| First | 2.3, 2.3, 2.4 s | 2.3, 2.3, 2.3 s |
| Repeated | 2.0, 1.6, 1.9 s | 5.2, 5.1, 5.6 s |
| `--verify` | 5.6, 5.6, 5.8 s | 5.2, 5.3, 5.1 s |

With larger files, the cost of a repeated or resumed run grows with their bytes. Shares on several machines were not measured.
