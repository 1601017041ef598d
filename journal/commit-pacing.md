# Pacing of journal records

## Problem

[On separate machines](time-on-separate-machines.md), a journal write spent 9 to 16 ms in the array's network, against an idle round trip of 2. The array pays 26 µs for a request and its reply, and a node sent
2.3 records for a delivery, because it issued each as soon as a caller waited. Only the 17th record in flight had to wait.

## Options

`experiments/commit_pacing/measure` puts the array behind a rate limit with a cost for each packet. These runs used a flush of 9 ms and 267 Mbit/s, which is that script at a third of the speed, so that a loaded machine
does not distort them. 16 nodes have 8 mounts and host names.

| | Deliveries/s | Records for a delivery |
| --- | --- | --- |
| No pacing | 1,371; 1,370; 1,343 | 2.1 |
| While a record is in flight, the next follows after twice the queueing delay | 1,524; 1,521; 1,531 | 0.95 |
| **Each record waits for twice the queueing delay, and at most the idle latency** | 1,995; 2,005; 2,028 | 0.61 |

The first attempt was the usual group commit, and ended at one record in flight. The first caller to return then takes a record for itself, and the others wait for that and for their own: two latencies for each call.
With a wait for every record, callers that return together stay together.

## Decision

The queueing delay is the least of the last four latencies, less the least that the journal has ever seen, less 1 ms. So one slow write changes nothing, and one quick write ends the pacing.
An array that is not saturated causes none, and a rename's write waits for no other flush.

The cost: an array that has become slower for another reason makes each change wait for one more of its earlier latencies, until the node rejoins. A node with one caller waits too, and gains only the shorter queue.

## On one machine

64 nodes on 32 vCPUs, `bench/targets peak` with one host name and 20,000 entries, in alternating runs. The host's steal time, in µs for a delivery, is in parentheses.

| Deliveries/s | No pacing | Pacing |
| --- | --- | --- |
| 8 mounts | 30,413 (15); 29,371 (13); 31,332 (13) | 26,080 (67); 24,905 (65); 31,286 (3) |
| One mount of 4 threads | 18,340 (17) | 18,845 (18) |

Pacing gains nothing there. The two slow runs are the two with 6% of steal time, and the nodes' CPU time rose by 13% in them, so the host is the likely cause. But steal time also looks like a queue and starts the pacing, and
these runs cannot exclude that it adds to the loss. The gain on real machines has not been measured either.

## A larger tolerance

With a [large directory](large-directories.md#result), the disk's commits look like a queue, and most records are paced without shortening it. No pacing gave 26,543 and 27,112 deliveries a second against 25,475 at 2 million entries,
and 27,340 against 24,009 and 25,905 at 9 million.

A tolerated delay of 3 ms instead of 1 should end most pacing there. On the saturated link of `experiments/commit_pacing/measure --threads 1` it lost 7 to 13%: 3,572, 3,385 and 3,514 against 3,928, 3,873 and 3,798, in alternating runs on a
busy machine. Deployments have a network, so the tolerance stays. To get both, a reply would have to state its time in the array, which the node could subtract.
