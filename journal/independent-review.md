# Review of the checks against the promises

The reviewer had written none of the filesystem code. The promises came from the design brief and
from `docs/`. *History* is the checker on real mounts, and *simulator* the seeded simulation.

## Promises

| Promise | History | Simulator |
| --- | --- | --- |
| A rename is atomic, also in a crash and for a listing | Yes | Yes |
| Racing renames succeed in one order, with no error that a local disk would not give | Yes | Yes, with `renameat2` flags |
| Rename, link and fsync survive crashes and power loss; a delivered file is whole | Yes; power loss on separate machines only | Yes |
| Other changes vanish only whole, unseen and within 100 ms | Unlinks, within 1 s | Yes |
| fsync of a directory | **Added**, for unlinks | Yes |
| Every later call sees a change; a paused node answers nothing | Yes | Yes, without the kernel |
| Fence and replay precede a regrant; no healthy node is fenced | By their effects; see below | Yes |
| A call completes exactly once across a rejoin | Yes | Yes |
| Any server may fail; survivors stall for at most 3 s | Yes | Progress only |
| A planned stop of a node or lock server amid other faults | **Added** | **Added** for lock servers |
| Directory mtime; no cycle of directories | Yes; **added** moves by descriptors | Yes |
| Open files stay readable, and space returns without fsck | Reads only | Yes |
| `st_ino` is stable | No | Yes |
| Appends from several nodes | **Added** | Yes |
| File locks exclude, and a lost lock cannot write | **Added** | Directed tests only |
| Extended attributes, preallocation and hole punching through faults | No | **Added** |
| 256 nodes | No | Was one fixed schedule; **added** shared workloads and random faults |

Mappings, permissions, growth and repair have only directed tests.

One check could have stopped working unnoticed. `healthy-node-fenced` reads fences from the lock
servers' logs, so a reworded log line would have made it pass always. A run with a pause of more than
two leases now fails unless some fence was recognized.

The additions found no bug in the filesystem. As a control, the simulated client was made to omit the
punch, or to read another attribute: 10 of 40 seeds failed each time.

## Changed tests

| Change | As strict as before? |
| --- | --- |
| Lock schedules run 800 seeds, not 200 | Yes. They include the first 200, and no assertion changed. The count was raised so that a rare path is reached, not to avoid a failure. |
| A directory page holds 3,976 bytes and 248 children, not 3,984 and 249 | Yes. Both are still exact. The format changed before its release. |
| Under ASan, `simulate --seeds 200` replaces `FixedSeedsPassAndReachRarePaths` | Yes for memory errors: the seeds are the same, and each child returns through `main`, so leaks fail it. The rare-path counts are asserted in the release build only. |
| A connection in its handshake no longer counts against the block server's limit | Yes. The limit, the timeout and the release of a slot are each still asserted. |
| The rename cases of `kernel_decision_test.cc` moved, and first wait until all lock servers have shards | Yes. The wait avoids a stall that is by design and ends with the paused node's lease. |
| The differential test enables `one_way_fifos` | No longer for the default, which refuses a FIFO that another user may only read or only write. `FifoPermissionTest` asserts that difference from ext4. |
| The crash model no longer orders a write that ends beyond 64 KiB with changes to other files | Weaker, and still what is promised: write-behind gives up the journal's total order, which no promise included. Order within a file, fsync, rename, link and the 100 ms limit are checked as before. |
| The mail client takes an untagged IMAP `NO` for a failed command | Yes. It had counted an expunge that Dovecot did not run as acknowledged. |
| The lease model's takeover waits one lease, and grants are shortened | Yes. Each half has a mutation that must fail. |
