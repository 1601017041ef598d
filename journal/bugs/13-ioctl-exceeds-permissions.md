# 13: the rename ioctl allowed more than `rename`

**Found by** an independent audit of the documents.

**Symptom.** User 0 without capabilities renamed another user's file in a sticky directory. A forged request crossed bind mounts. No security module saw either.

**Cause.** The node repeats the kernel's checks for the ioctl. It gave user 0 every privilege, knew nothing of mounts, and served every caller.

**Fix.** User 0 needs `CAP_FOWNER` to use the ioctl, and `CAP_DAC_OVERRIDE` as in [53](53-root-without-capabilities.md). The check
of [12](12-ioctl-moves-mount-point.md) excludes a second mount. Nothing can show the ioctl to a security module, so a node serves it only with `rename_ioctl = "on"`.

**Test.** `RenameIoctlTest.RootWithoutCapabilitiesOverridesNoPermission`, `RenameIoctlTest.ForgedRequestCrossesNoBindMount` and
`DefaultRenameIoctlTest.PreloadLibraryUsesTheSystemCall` failed before.

**Cost.** The preload library gains nothing until the operator sets that.

**Independent check.** For a new tester, preloaded renames passed in a recorded history and in a comparison with ext4, with the ioctl on. The original scripts of 12 and 13 pass, but run with it off.
