# 300: a listing missed a rename that had returned, also after `rewinddir`

**Found by** reading the change that moved the scan of a large directory into `opendir`. No release has it.
Node 0 called `opendir`, a rename on node 1 returned, and node 0 called `rewinddir` and `readdir`. It got the old name in 30 of 30 rounds.
A history of deliveries without faults had 1,637 omitted and 31 removed names in 374 listings, of which half were rewound.
`tandemfs-history` cannot see it, because its listings start at `opendir`.

**Cause.** If the directory had changed during that scan, the first READDIR used the pass for 0.1 s without a check. POSIX allows that after
`opendir` alone, but not after `rewinddir`, and the promise *Fresh* never does.

| Option | Verdict |
| --- | --- |
| Detect `rewinddir` | Impossible. `lseek` of a FUSE directory sends no request, and the first READDIR has offset 0 either way |
| Use the pass only if the change time is the same | Correct, but useless. A listing blocks its mount's renames only if one of them changes the directory, and then the pass is outdated. Each busy directory would be scanned twice |
| **Remove the mechanism** | Chosen. It is in `experiments/listing_prefetch` |

**Cost.** As in 8ce94b6, a rename into a directory that its mount is listing waits for the scan, and so do that mount's other renames between directories.
A consumer of a very large directory avoids that with a mount of its own.

**Test.** `LargeListingTest.RewoundListingOfABusyDirectoryShowsARenameAfterOpendir` failed in all 20 rounds without the fix.
