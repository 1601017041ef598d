# What the fixes cost together

f7b7a14 and b2a2ad0 ran alternately on an otherwise idle machine, three times each, with the method and the commands
of [docs/performance.md](../../docs/performance.md). All runs are listed, in order. The host took some CPU time from the first pair.

| | f7b7a14 | b2a2ad0 | Ratio of medians |
| --- | --- | --- | --- |
| 64 nodes, deliveries/s | 11,070; 13,773; 14,589 | 10,875; 10,368; 10,469 | 0.76 |
| With 8 mounts each | 15,622; 14,677; 16,165 | 9,354; 11,201; 12,559 | 0.72 |
| Its longest stall, ms | 1,347; 1,339; 1,441 | 1,473; 2,154; 1,914 | 1.42 |
| Onto one name | 3,047; 2,963; 3,083 | 2,377; 2,833; 2,972 | 0.93 |
| One writer, 4 KiB calls, MB/s | 86.6; 80.7; 92.8 | 3.4; 3.5; 3.5 | 0.04 |
| One writer, 1 MiB calls, MB/s | 881; 777; 898 | 243; 265; 300 | 0.30 |

The fixes were not measured one by one. A prototype with only durable calls and no directory cache had cost about the same.
