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
