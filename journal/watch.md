# Watching a directory

## Problem

A consumer of a directory of 2 million entries could only list it again, and inotify shows no other node's deliveries. A watch must show each change after it is durable and
within 100 ms, must say when it may have lost one, and must never delay a writer.

## The source of events

| Option | Verdict |
| --- | --- |
| The watcher reads all journals | Not built. It would read every body, 200 MB/s at the peak, and a record has changed bytes of a bucket, not names |
| The watcher compares snapshots of the buckets | Not built. Each pass asks for thousands of buckets, and misses a name that has come and gone |
| The lock server compares the pages that pass through it | Not built. A bucket that one node keeps never passes, and the server would have to know the format |
| Writers send batches through the lock server | **Chosen.** Broadcasts already survive a change of the shard's owner, and needed only a longer argument |

A flag in the directory's inode could tell writers to send. It would be a change of the format, would outlive a crashed watcher, and setting it would take the lock from every writer. Instead a watcher
announces itself to all nodes, and a writer stops when a batch finds no subscriber. A node that joins greets the watchers in the background, so no join waits for one.

The change is recorded at its commit, not in the transaction's body. A watch could otherwise start, and its listing end, between the two.

## Order

Two nodes' batches overtake each other: 120 simulator seeds had 3,549 overtaken events. A consumer would then keep a name that has been removed.

| Option | Verdict |
| --- | --- |
| Sort by watermarks | Not built. Every idle node would have to send, and one slow node would delay all events |
| Send before the bucket's lock leaves | Not built. Writers would wait for watchers |
| Drop the overtaken event | Not built. A delivery that a consumer has removed at once would never show |
| Deliver it, and repeat the later one | **Chosen.** The version of the bucket orders them, and the watcher remembers it for 2 s |

Only the writer can tell that a batch has exceeded that time, from its reply, and it then reports a loss. Before a rescan, the announcement waits for all earlier batches. An old event
could otherwise follow the listing, while the later one of its name has been lost.

## Cost

Four nodes made 7,500 puts at 2,500 a second into one directory, alternately without and with `tandemfs watch` on one of them, on a busy machine. Each watched run printed 7,500 additions and one rescan.

| | Without | With |
| --- | --- | --- |
| Median latency, ms | 1.42, 1.44, 1.42 | 1.41, 1.42, 1.42 |
| Sends for each put, verification included | 10.7, 10.8, 11.0 | 11.1, 11.1, 11.1 |
| CPU µs of all daemons, the same | 393, 428, 426 | 438, 451, 445 |

The CPU time includes the watcher's node and differs by 4 to 12%, about as much as the runs do. The loss of a closed loop at the peak has not been measured.

## Tests

`WatchTest` in the simulator and on real mounts. In every simulation, a third of the nodes keep a copy of a directory from events alone, which must equal the last listing. The planted bug `kIgnoreEventOrder`
failed 8 of 200 seeds.
