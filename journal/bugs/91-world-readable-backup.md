# 91: a backup and its restore made the image world-readable

**Found by** an independent tester of the operator's tools.

**Symptom.** After the manual's `nbdcopy` and restore, any user could read the image.

**Cause.** The procedures set no umask, and the restore preserved the mode.

**Fix.** Each procedure that creates an image or archive sets `umask 077`, and preserves only the owner.

**Test.** `BackupTest` checks the restored image's mode; that check was not run without the fix. The tester's script passes.

**Cost.** None.

**Failed attempts and wrong guesses.** None.

**Independent check.** The script passes.
