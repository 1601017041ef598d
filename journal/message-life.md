# What a message costs from delivery to removal

## Counts

`bench/workloads/message-life 300`: a 4 KiB message in a Maildir of mode 0700 that neither node has used, on a restarted cluster. Each cell has 8ce94b6 and then today.
The idle cluster's 5.5 sends, 0.4 reads and 615 bytes are subtracted. 8ce94b6 always pings; today's cluster has the clock mode `continuous`.

| Step | FUSE requests | Lock requests | Pings | Reads | Commits | Sends | Bytes written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Delivery by rename | 42; 34 | 9; 9 | 37; 0 | 8.4; 8.2 | 6; 3 | 124; 42 | 21,800; 6,800 |
| Delivery by link and unlink | 66; 50 | 9; 9 | 59; 0 | 5.5; 4.2 | 8; 4 | 176; 38 | 22,600; 7,100 |
| Listing | 14; 13 | 6; 6 | 12; 0 | 4; 3 | 0; 0 | 48; 25 | 0; 0 |
| Claim | 23; 19 | 3; 3 | 23; 0 | 2; 2 | 2; 1 | 67; 15 | 10,500; 1,300 |
| Read | 17; 16 | 0; 0 | 15; 0 | 1; 1 | 0; 0 | 32; 2 | 0; 0 |
| Unlink | 25; 19 | 0; 0 | 22; 0 | 0; 0 | 2; 1 | 52; 5 | 7,000; 1,300 |

Commits, sends and bytes have halved or better. FUSE requests, lock requests and reads have not.

## Where the time goes

64 nodes with 8 mounts, one producer and one consumer on each mount, mixed sizes, a closed loop, 8 CPUs for the servers and 24 for the nodes and the generator.
Medians of three alternating runs on an idle machine; the counts are for each message and include the warm-up.

| | Messages/s | CPU µs: nodes; generator; lock servers; block server | FUSE requests | Lock requests | Snapshots | Probes | Sends |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20,000 Maildirs, before | 8,364 (8,053 to 8,909) | 2,023; 817; 315; 357 | 106 | 20.9 | 13.5 | 13.3 | 49 |
| With 1 to 3 below | 7,969 (7,163 to 8,765) | 2,119; 805; 321; 384 | 107 | 21.8 | 12.9 | 3.3 | 44 |
| One consumed directory, before | 8,272 (8,035 to 8,793) | 1,903; 625; 272; 347 | 49 | 8.2 | 213 | 0.2 | 29 |
| With 1 to 3 below | 10,331 (10,026 to 10,334) | 1,485; 626; 220; 329 | 49 | 7.9 | 62 | 0.2 | 28 |

The 24 CPUs are saturated. 25,000 messages a second leave them 960 µs for each, and the generator alone takes 800, nearly all in the kernel's side of FUSE requests.
A message walks six paths of seven components, and most components cost two requests. In a profile of 12 nodes, context switches and wake-ups took 45% of the
samples of nodes and generator, sends 14%, and all transactions 5 to 6%. **So the path walks bound this job, and no change of the format can reach the target.**

## Changes

1. **Passes share scans.** The eight consumers of a node each scanned the directory. All that begin during a scan now share the next. This is the gain of the last row, where the
   other two change no count. The first of the readers that the pacer releases together still got a scan of its own, so a scan of such a directory now waits a quarter of its
   last duration for the others. On 12 nodes of a loaded machine, that wait cut the snapshots from 20.2 and 21.6 to 17.7 and 19.8, where half had been expected. Together with
   [packed entries](listing-convoy.md#the-listing-mounts-own-writers), the rate rose from 4,799 and 4,492 to 4,996 and 5,169.
2. **Reverted: an idle holder answers a probe by returning the root.** glibc's `opendir` ends with an `fstat`, which in a shared period probes every node that has the root. The
   100 to 250 busiest mailboxes are in one, and take half of the messages. The guess was 20 probes or more for each message, and a large gain. There were 13, which share
   wake-ups on a saturated node. Probes fell to a quarter and lock requests rose by one.
3. **A busy node hands a delivered file over with its next record.** Home writes of their own fell from 2.8 to 2.2 for each message.

2 and 3 together save a tenth of the sends, and **no measurable time**: each of their three runs was slower than the run before it, by 2 to 11%, while the host's speed rose.
2 adds a round trip to a call, so it was moved to `experiments/idle_root_release`. It may gain on [separate machines](separate-machines.md), where packets are the limit.

One more cliff appeared after a restart of the lock servers. They then have no page of an empty bucket, so no length query could skip it: 77 snapshots and as many
reads for each message, for good. A repeated scan now gives such a page to its server. A simulated test shows the skipping return; its time is not measured.

## Ten minutes

6 nodes with 4 mounts, 20,000 Maildirs, 800 messages a second on a loaded machine: all 488,000 were verified, the backlog was 6, the used space stayed between 598 and 633 MiB
after the first minute, and no node exceeded 64 MiB. The full size has not been run for that long.

With 100,000 Maildirs, 4 nodes with 2 mounts held 500 messages a second in each of ten minutes, and all 305,000 were verified. The used space was 2,246 MiB before, between 2,313 and 2,319 from the second minute on,
and 2,246 afterwards. No node exceeded 55 MiB. The machine's load average was 60 to 400, and the p99 of a minute 30 ms to 1.1 s, without a trend.

## What stands in the way

[Helper threads that gained nothing](directory-cache.md#a-caller-can-end-a-new-timeout) were the only waste that the counters showed. Without them, a message in a Maildir still takes over 100 FUSE requests, of which about 30
are lookups of directories, and 16 lock requests and 24 to 31 sends of its nodes. Sends are 16% of the nodes' samples, transactions 9%, and no function of the node exceeds 2%.
A message uses its mailbox three times on each of two mounts, which cannot repay a helper. Caching the ten domains too would save 6 lookups, and cost about as much in helpers.

## Not built

Each estimate is the share of the 44 sends, which are about a quarter of the CPU time.

| Candidate | Would save | Why not |
| --- | --- | --- |
| A small directory inside its inode | 3 or 4 round trips of 8 for a cold mailbox; about 7 sends | The root needs a lock of its own, because every node that knows a directory follows each revocation of its inode. So it needs a second page size for roots, in splits, merges, replay and fsck |
| A mailbox's directories in one round trip | The same | Their addresses must be known first. A hint in the parent's inode would revoke it at each `mkdir`, and a node's own hints miss exactly the cold mailboxes |
| A small body beside its inode | One read, for about half of the messages; 1 send | A change of the format for 2% |
| Reuse of freed space | 0.2 region transactions | See [whole-workloads.md](whole-workloads.md#consumers) |
| Sole-holder queries and notices in later packets | 3 sends | The streams have no delayed send |
