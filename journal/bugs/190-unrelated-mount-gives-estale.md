# 190: a mount below an equal name caused ESTALE

**Found by** an independent tester of the core.

**Symptom.** While a directory without a mount below it was being exchanged, 2 to 6% of the calls through it gave ESTALE. Any tandemfs mount of the
machine had to have a mount below some directory of the same name.

**Cause.** The node restarts a call to save a mount below the directory ([59](59-mounts-detached.md)). It compared one path component, over all volumes.

**Fix.** It compares the directory's whole path with those of the mount points on its own device, also through bind mounts.

**Test.** `ReusedDirectoryNameTest.MountBelowAnEqualNameRestartsNoCall` failed 4 of 4 runs without the fix. The original script passes with local and
remote exchanges, in over 8,000 calls each.

**Cost.** While an ancestor moves at the same time, the paths can differ, and the mount is then not saved.

**Not changed.** `may_have_mount_point` also compares names. There a match is the safe answer, and a caller's `chroot` can hide the device's mount.

**Independent check.** The change was read. With mounts below the exchanged directories, five loads of 10 s gave no ESTALE, against 8 to 49 each on a62285d.
The case with an equal name was not run again.
