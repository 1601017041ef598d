# 713: listings beyond 16 MiB gave EIO after a crash if `/tmp` was full

**Fixed. Found by** the developers of the restart state, who documented it as a limit.

**Cause.** The copy of a pass had no other location than the shared memory and the file in `/tmp`.

**Fix.** It uses the file in memory of [bug 619](619-reload-fails-large-writes.md) when `/tmp` refuses a write.

**What remains.** The other half of this limit: a file that another node unlinks while this one is down can be freed when the volume is full, and its descriptor then gives ESTALE. That node cannot be told from a dead one,
whose space must return.

**Cost.** While `/tmp` is full, those listings take twice their size in memory.

**Test.** `RestartCapacityTest.PassContinuesIfTheTemporaryDirectoryIsFull`.
