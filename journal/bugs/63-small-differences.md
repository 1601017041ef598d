# 63: five small wrong answers

**Found by** several independent testers.

**Symptom.** A remote truncation did not end a rename's EIO. `F_SETLEASE` ignores other nodes. An invalid pointer crashes the preload library. `remount` needs an fstab entry. With the block server paused, `umount` blocks or exits 0.

**Cause.** The first came from buffered writes. The others are separate.

**Open.** The first ended with [3](03-rename-publishes-partial-file.md). The others have not been attempted.

**Expected failure.** the four cases in `tests/known_bugs` with this number.
