# 186: a line of fstab with `x-systemd.automount` never mounted

**Found by** an independent tester of the operator's tools.

**Symptom.** The first access blocked until the mount timed out.

**Cause.** autofs blocks each access to the directory until the mount has ended, except by the automounter's process group. The helper
started the node in a new session, so the node's check of its mount point waited for itself.

**Fix.** On an autofs directory, the node stays in the helper's process group.

**Test.** `AutomountTest.NodeMountsOnAnAutomountPoint`, which needs a kernel with autofs, failed without the fix and passes with it in a guest on Linux 6.1.
The original case, under systemd, was not rerun.

**Cost.** None.

**Failed attempts and wrong guesses.** None.

**Independent check.** The original case passes under systemd on Linux 6.1, and so does a second mount after `x-systemd.idle-timeout`. The fix also applied to a
plain directory of an automounted filesystem, where SIGTERM or SIGINT to the process group of `mount`'s caller then unmounted the volume (bug 209).
