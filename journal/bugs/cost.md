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

## With the supervisor, the confirmed admission and the second log write

f7b7a14 and 448959f, by the same method.

| | f7b7a14 | 448959f | Ratio of medians |
| --- | --- | --- | --- |
| 64 nodes, deliveries/s | 11,394; 13,810; 14,595 | 5,909; 5,802; 6,169 | 0.43 |
| With 8 mounts each | 14,063; 14,911; 16,888 | 7,089; 8,013; 7,759 | 0.52 |
| Its longest stall, ms | 1,422; 1,390; 1,353 | 2,899; 2,555; 2,671 | 1.92 |
| Onto one name | 2,723; 3,064; 3,065 | 2,175; 2,281; 2,284 | 0.74 |
| One writer, 4 KiB calls, MB/s | 80.2; 85.3; 109 | 3.3; 3.3; 3.4 | 0.04 |
| One writer, 1 MiB calls, MB/s | 836; 871; 930 | 217; 241; 232 | 0.27 |

An earlier comparison, with 531881d, ran on a busy host: the virtual processors waited for 118 to 412 s in each run, against 1 to 28 s above.
It was repeated for that reason.

| | f7b7a14 | 531881d |
| --- | --- | --- |
| 64 nodes, deliveries/s | 9,412; 4,398; 3,462 | 1,498; 5,751; 1,274 |
| With 8 mounts each | 9,988; 10,371; 5,397 | 5,312; 5,612; 5,277 |
| Onto one name | 1,321; 2,337; 1,387 | 670; 1,216; 1,820 |
| One writer, 4 KiB calls, MB/s | 60.3; 72.4; 63.3 | 3.1; 3.2; 3.4 |
| One writer, 1 MiB calls, MB/s | 666; 865; 599 | 158; 181; 226 |

## With the journal header's round trip

f7b7a14 and 1f17e23, by the same method. The host took some CPU time from the last pair, in which one call stalled for more than 3 s with no fault.

| | f7b7a14 | 1f17e23 | Ratio of medians |
| --- | --- | --- | --- |
| 64 nodes, deliveries/s | 14,364; 14,828; 11,358 | 5,904; 5,825; 5,470 | 0.41 |
| With 8 mounts each | 15,321; 15,917; 13,578 | 7,737; 7,537; 6,870 | 0.49 |
| Its longest stall, ms | 1,304; 1,443; 1,361 | 2,800; 2,599; 3,157 | 2.06 |
| Onto one name | 2,969; 3,088; 2,838 | 2,149; 2,079; 2,002 | 0.70 |
| One writer, 4 KiB calls, MB/s | 64.9; 98.7; 77.9 | 3.2; 3.1; 3.1 | 0.04 |
| One writer, 1 MiB calls, MB/s | 834; 833; 796 | 229; 218; 211 | 0.26 |

## With the journal header's flush

f7b7a14 and 3144e4a, by the same method. The fix of [10](10-damaged-tail.md) gives each change a second flush. The host took some CPU time from the last run of f7b7a14.

| | f7b7a14 | 3144e4a | Ratio of medians |
| --- | --- | --- | --- |
| 64 nodes, deliveries/s | 15,077; 14,748; 12,607 | 4,540; 5,161; 5,083 | 0.34 |
| With 8 mounts each | 15,373; 14,857; 13,630 | 6,930; 7,423; 8,030 | 0.50 |
| Its longest stall, ms | 1,467; 1,385; 1,314 | 2,040; 2,177; 2,296 | 1.57 |
| Onto one name | 3,097; 3,169; 2,780 | 1,659; 1,628; 1,680 | 0.54 |
| One writer, 4 KiB calls, MB/s | 91.0; 68.7; 90.2 | 1.7; 1.7; 1.8 | 0.02 |
| One writer, 1 MiB calls, MB/s | 839; 848; 807 | 169; 178; 192 | 0.21 |

## The fixes after 502501e2

502501e2 and 6a4fdf8d ran alternately, three times each, with 64 nodes. The first two rows are bound, with 8 mounts and 50,000 entries. All runs are listed, in order.
The steal time varied twentyfold and decides the rates, so they show neither a gain nor a loss.

| | 502501e2 | 6a4fdf8d |
| --- | --- | --- |
| `continuous`, deliveries/s | 25,456; 18,874; 18,611 | 24,017; 18,442; 24,119 |
| A node's CPU time for each, µs (steal) | 534 (97); 618 (291); 614 (329) | 583 (109); 649 (282); 574 (113) |
| `stoppable`, deliveries/s | 18,809; 20,419; 19,767 | 22,866; 14,496; 17,735 |
| A node's CPU time for each, µs (steal) | 807 (131); 778 (67); 782 (108) | 725 (16); 936 (353); 844 (180) |
| Onto one name, unbound, on a quiet host | 4,787; 4,673; 4,828 | 4,738; 4,914; 5,082 |

At equal steal time, a `continuous` node takes 5 to 9% more CPU time. The fixes were not measured one by one. The compiler profile has not been updated, so each changed function has lost its own.

## The fixes at the limits

1c61dbca and 20d3a8c7 ran alternately, three times each: 64 bound nodes with 8 mounts, and 50,000 entries. All runs are listed, in order. The third pair had the most steal time.

| | 1c61dbca | 20d3a8c7 |
| --- | --- | --- |
| Image file, `continuous`, deliveries/s | 34,425; 34,672; 26,785 | 32,628; 31,461; 27,502 |
| A node's CPU time for each, µs (steal) | 456 (1); 453 (1); 524 (84) | 482 (1); 479 (2); 547 (32) |
| Raw device with a standby, `stoppable`, deliveries/s | 19,787; 17,009; 14,497 | 19,014; 16,307; 15,595 |
| A node's CPU time for each, µs (steal) | 715 (2); 785 (22); 855 (121) | 749 (3); 824 (36); 852 (39) |

In the two quiet pairs the image loses 5 and 9%, and the device 4%. An earlier set, whose rates were not kept, had a node at 467, 505 and 447 µs against 465, 471 and 469.
The fixes were not measured one by one, and the compiler profile is that of the older code.
