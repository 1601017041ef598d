# Baseline

The first commit that does the whole job is **c0704db** ("Implement the filesystem: transactions,
directories, files, space and rejoin"). On it, 64 mounts deliver into one directory with every file
verified, and `scripts/demo` kills a node, loses no acknowledged delivery and ends with a clean
fsck. Later versions are measured against it.

| Workload, closed loop | Deliveries/s, median (range) | p99, ms, median |
| --- | --- | --- |
| 64 nodes, `hot`, 1 ms flush latency | 7,225 (3,939 to 8,020) | 64.5 |
| 8 nodes, `hot`, no added latency | 2,920 (2,366 to 3,163) | 17.2 |
| 8 nodes, `spread` | 3,777 (1,970 to 4,161) | 12.5 |
| 8 nodes, `race` | 1,668 (1,057 to 1,821) | 32.5 |

Three runs each on a 32-vCPU AMD EPYC virtual machine, with the image on ext4, 4 KiB bodies and 4
threads for each mount. The host was short of CPU during the first run, which gave every minimum.

```sh
tandemfs cluster up DIR --nodes 64 --flush-latency 1ms
tandemfs bench --mounts DIR/mnt/0,...,DIR/mnt/63 --warmup 12 --duration 8
tandemfs cluster up DIR2 --nodes 8
tandemfs bench --mounts DIR2/mnt/0,...,DIR2/mnt/7 --layout LAYOUT --warmup 2 --duration 4
```

The commit is not free of bugs: `simulation.md` lists those found in it afterwards.

## Against a4275089, under one generator

64 nodes of one mount, by [the current method](../docs/performance.md#method), in three alternating rounds. The baseline has no
`--mounts-per-node` and no clock mode. Both get the generator of a4275089:

```sh
TANDEMFS=OLD/build/tandemfs GENERATOR=build/tandemfs MOUNT_COUNT=1 THREAD_COUNT=4 PREFILL=50000 bench/targets peak
```

Deliveries a second, p99 in ms, and the machine's steal time. Only the third round was quiet for both.

| Round | Bound: c0704db | a4275089 | Unbound: c0704db | a4275089 |
| --- | --- | --- | --- | --- |
| 1 | 4,574; 109; 23% | 10,109; 58; 15% | 4,461; 141; 21% | 7,973; 60; 26% |
| 2 | 12,440; 47; 0.5% | 16,670; 31; 5% | 8,626; 51; 0.6% | 11,722; 44; 14% |
| 3 | 12,396; 42; 0.3% | 21,247; 23; 0.1% | 8,720; 51; 0.2% | 17,031; 24; 0.2% |

The medians are 1.3 and 1.4 times the baseline's, and the quiet round is 1.7 and 2.0 times. CPU time for a delivery in that round, bound,
fell from 1,639 to 1,032 µs. The baseline is faster than release 8ce94b6, which makes 4,556 bound, so a ratio to that release overstates the gain since the baseline.
The baseline promises less: its create and write return before they are durable, so its delivery waits for two flushes.
