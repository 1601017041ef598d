# Against CephFS, GlusterFS and ext4

The target is 20 times the faster of CephFS and GlusterFS, and twice local ext4. **Both are missed.**

Commit a4275089 on a virtual machine with 32 AMD EPYC vCPUs and Linux 6.18; three runs of `scripts/compare-peers --duration 3`. Each system has
8 mounts with 4 threads each, one disk and no added flush latency. The others also fsync the directory, which makes their rename durable.
Deliveries a second, median (range):

| | hot | spread | race | p99 of hot, ms | Errors |
| --- | --- | --- | --- | --- | --- |
| tandemfs | 4,938 (4,629 to 5,173) | 5,588 (5,522 to 6,102) | 3,114 (3,009 to 3,417) | 9.7 | none |
| CephFS | 465 (420 to 502) | 560 (537 to 596) | 344 (333 to 380) | 106 | none |
| GlusterFS | 575 (572 to 662) | 539 (485 to 559) | 487 (487 to 528) | 72 | ENOENT and ESTALE in each run of `race` |
| Local ext4 | 5,311 (4,899 to 5,334) | 4,371 (4,363 to 4,807) | 5,077 (4,560 to 5,220) | 7.8 | none |
| Ratio to the faster of the first two peers | 8.6 | 10.0 | 6.4 | | |
| Ratio to ext4 | 0.9 | 1.3 | 0.6 | | |

[f7b7a14](released-figures.md#other-filesystems) had 7.8 to 13 times, on a machine with a slower ext4.

## What stands in the way

20 times is 11,500 a second in `hot`, or 0.7 ms for each delivery of a mount. The kernel runs a mount's renames one at a time, each
with its lock round trip and its durable write, so that is the budget of the [serial section](serial-section.md). The measured rate leaves
it 1.6 ms. Where that time goes without added latency was not profiled. The script gives each node one mount, as it does the peers; several mounts
and the one call avoid the serial section, and have not been compared.
