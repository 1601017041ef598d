# 981: A reload with the addresses of a restored copy lost the mounts

**Found by** an independent tester of the operator's tools, who tried to break the fix of bug 622.

**Symptom.** The reload's trial passed. The node then exited, and its mount gave ENOTCONN.

**Cause.** The trial compared the volume id, which a copy shares. The node also compares the incarnation.

**Fix.** The trial compares both.

**Test.** `ReloadConfigurationTest.BlockServerOfARestoredCopyChangesNothing`.
