# 141: `umount` gives EBUSY while watched files are removed elsewhere

**Found by** an independent tester of the fixes for space and memory.

**Symptom.** No process used a mount, but one had inotify watches on 6,000 files that another node removed. 3,065 of 5,199 calls of
`umount2(MNT_EXPIRE)` gave EBUSY. None did without watches, without removals, or before the fix of [116](116-inotify-keeps-space.md).
Four ordinary unmounts early in such a run succeeded.

**Cause.** The helper thread of 116 held a descriptor of the mount while it refreshed a batch of link counts.

**Fix.** It uses a detached clone of the mount.

**Test.** `UnlinkedNodeEvictionTest.EvictionOfAWatchedFileDoesNotKeepTheMountBusy` failed without the fix. The original case gives 2 of 2,237.

**Cost.** The clone needs `CAP_SYS_ADMIN` and a mount that is not unbindable. Otherwise the thread uses the mount itself.

**Remainder.** The thread uses the mount itself for the few system calls that make the clone. `BusyMountTest.RemoteUnlinksOfWatchedFilesDoNotFailAnUnmount` was the expected failure.

**Failed attempts and wrong guesses.** A mount namespace for the thread was rejected, because it would keep every other filesystem in use.

## A second cause

An independent tester closed the last descriptors of ten mounts and unmounted each at once, while another node changed the owners of the open inodes.
Three gave EBUSY. None did after 0.3 s, or on 55789ad. The helper thread that delivers a new owner, since the fix of [25](25-fchmod-after-remote-chown.md), outlives the descriptor.
`BusyMountTest.RemoteChownDoesNotFailAnUnmountAfterTheLastClose` showed it in 2 of 30 runs.

## An attempt at the first cause

One clone for the life of the mount would avoid the window. With such a clone open, `umount` succeeded, but the node still served a `mkdir`
through it 3 s later, in 2 of 2 runs. The clone keeps the superblock, so `umount` would no longer end the node. This was not built into the node.

## An attempt at the second cause

`experiments/detached_permission_helper` lets that thread use a detached clone too, for directories and closed files. While another node repeated `chown`
of a directory, a process then opened it 11 to 43 times in 15 s, against about 1,330 without the patch, in three runs each. The likely cause is that a
slower attempt more often meets the next change. Neither build gave EBUSY in those runs, and the window of making the clone would remain. It was undone.

## Verdict

Legal. EBUSY leaves the mount as it was, and any filesystem gives it while some process uses the mount for a moment. `umount.fuse.tandemfs` now retries for 1 s, so only a direct
`umount2` can still see it. `MountHelperTest.UnmountRetriesWhileTheMountIsBusy` checks that the mount works after the error, and that a retry succeeds; it failed with 8ce94b6.
`RemoteChownDoesNotFailAnUnmountAfterTheLastClose` runs the second cause through the helper. They replace the two expected failures of `BusyMountTest`.
