# 310: an import gave a file the content of one on another filesystem

**Found by** reading the key of the import's link store. No release has it. With two tmpfs mounts below the source, whose files had two names each and were written alternately,
400 of 800 copies had the other mount's content. The exit code was 0, and only `--verify` showed it.

**Cause.** The key of a file with several names was its inode number, size and change time. It omitted the device number, which differs among the machines of a
shared run. Two filesystems number their inodes alike, and the change time has the resolution of a clock tick.

| Option | Verdict |
| --- | --- |
| Add the device number, or `f_fsid` | Two machines would copy one file twice, and could collide again |
| Do not cross mount points | It silently omits files |
| **Add the hash of the path at which the walk entered the filesystem** | Chosen. A filesystem that is mounted twice below the source gets two copies of each file |

**Test.** `ImportTest.EqualInodeNumbersOfTwoFilesystemsAreNotLinked` failed without the fix.
