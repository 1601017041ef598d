# 188: `tandemfs mount DIRECTORY/.` hung

**Found by** an independent tester of the operator's tools.

**Symptom.** The mount appeared, but every call blocked, and SIGTERM had no effect. So did `DIRECTORY/child/..`.

**Cause.** libfuse resolves the path again after the mount. That walk led through the mount, which the same thread had yet to serve. So did
that of a second mount point named `FIRST/../SECOND`.

**Fix.** The node resolves all mount points before the first mount, and gives libfuse only canonical paths.

**Test.** `RestartTest.MountPointsMayHaveDotComponents` failed without the fix. The original case passes.

**Cost.** The log names the canonical paths.

**Failed attempts and wrong guesses.** None.

**Independent check.** Relative paths of the forms `DIRECTORY/.`, `LINK/.`, `DIRECTORY/child/..` and `LINK/../DIRECTORY` mounted, survived a kill of the node process,
replaced their disconnected mount, and were unmounted by SIGTERM.
