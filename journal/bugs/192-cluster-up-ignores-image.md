# 192: `cluster up` ignored `image`, and mounted an empty volume

**Found by** an independent tester of the operator's tools, from a lead.

**Symptom.** With `image = "volume.img"` in `DIR/cluster.toml`, `cluster up` formatted and mounted a new `disk.img`, exited 0, and removed the key.

**Cause.** A local cluster has fixed paths, and its settings are loaded and saved by the code of the daemons, which accepts every key. `mount_points` had the same fault.

**Fix.** `cluster up` refuses `mount_points` and another `image` before it changes the file, and names the key.

**Test.** `AdministrationTest.ClusterUpRefusesPathsThatItWouldIgnore` failed without the fix, for `image`. The tester's script passes.

**Cost.** Such a file must be edited. Comments in it are still dropped, which the manual now says.

**Failed attempts and wrong guesses.** The test's first `mount_points` was relative, which the parser already refuses, so that half was not seen to fail without the fix.

**Independent check.** The script passes. Another `image` and an absolute `mount_points` were refused, with the file unchanged. `disk.img`, `./disk.img` and its absolute path were accepted. An absolute path to it through a symbolic link was refused.
