# 195: a restart during a local rename detached a mount

**Found by** an independent tester of the core.

**Symptom.** A node's process was killed while one process renamed a directory and others called `stat` through both names. The mount below the
directory was detached in 3 of 3 runs, after 7 to 26 kills.

**Cause,** from reading. A revalidation of the old name overlapped the rename. Only the former names in the killed process's memory had kept its
reply from unhashing the dentry.

**Fix.** The barrier of [185](185-local-exchange-detaches-mounts.md) lets no revalidation overlap such a rename. With it alone, the original script
passed 3 runs of 75 kills. A new process that answers a committed RENAME now also keeps walks out until the kernel has applied it. No run showed that window.

**Test.** `ReusedDirectoryNameTest.MountSurvivesRestartsDuringLocalRenamesAndLookups` failed 2 of 6 runs without the barrier, and none of 20 with it.

**Cost.** After a restart, walks through the parents of each committed rename wait until its caller has run.

**Remains,** as part of [59](59-mounts-detached.md): a restart also forgets the former names of directories that another node has moved.

**Failed attempts and wrong guesses.** None.

**Independent check.** Nested exchanges with deliveries kept all four mounts through 10 kills of the node's process, and a62285d kept one through 11.
Random moves during lookups kept all mounts and paths through 30 kills.
