# 490: `snapshot create` on a block device warned that the volume had not been released

**Fixed.** No release has snapshots.

**Cause.** A capture has the owner record of the running server, which names another device. The command verified the capture by opening it as `fsck` does, with that warning.

**Fix.** `ImageAccess::kSnapshot`. `fsck` still warns about such a device, because it cannot tell a copy from a second path to the volume.

**Test.** `SnapshotTest.CaptureOnABlockDeviceGivesNoWarning`.
