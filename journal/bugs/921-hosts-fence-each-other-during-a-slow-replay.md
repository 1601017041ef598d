# 921: Two hosts fenced each other for ever during a slow replay

Found by an independent tester of the new log area, on a disk of limited bandwidth. It was never released.

## Symptom

With 176 MiB in the log and an array of 55 MB/s, one kill of the owner led to 10 fences in 41 s, and nobody served. At 110 MB/s, which is iSCSI on 1 Gbit/s, a failover stalled for 6.2 s. `group_sync` took 2.1 to 2.4 s.

## Cause

The log was bounded in bytes, on the assumption of a disk that reads 1.4 GB/s. A new owner had 4 s to start serving, after which the other host, back as the standby, fenced it.

## Fix

Two changes, because either one alone leaves a case:

- A log area is checkpointed at least every 0.6 s, within 0.6 s. What a device has written in that time, with its parity and its blocks in place, it can read in less. This needs no measurement of the bandwidth, which the tester had proposed and which a cache would falsify.
- A replay writes a sector every 100 ms, and a standby that sees it change gives the owner the time of a new one. That covers an array which becomes slow only at the failure.

## Cost

At a light load, blocks go home after about 1 s instead of 10 to 15, so fewer of their writes merge. At the peak the log's space starts a checkpoint about as often anyway.

## Test

`StandbyMonitorTest.OwnerIsReplacedOnlyOnceItsReplayStopsAdvancing`, `ImageStoreTest.SharedLogIsCheckpointedBeforeAnotherOne`, and the tester's script.
