# 152: root of another user namespace gets less than on ext4

**Found by** an independent tester of the fix of [53](53-root-without-capabilities.md), who also wrote this fix. Nobody else has checked it.

**Symptom.** In a user namespace that maps IDs to themselves, root's `chown` of another user's set-ID file gave EPERM, and its removal of
`security.capability` gives EOPNOTSUPP. Neither failed on 6b80ba4. Its writes and `chown` also clear a set-group-ID bit that ext4 keeps.

**Cause.** The node took every capability in another user namespace as absent. The kernel honors them for files whose owners are mapped.

**Fix, for `chown`.** `CAP_FOWNER` is unknown there, which permits the call. The kernel has checked the mapping for `CAP_CHOWN`.

**Test.** `CapabilityTest.ChownInAnotherUserNamespaceClearsSetIdBits`, which fails without the fix.
The tester's comparison with ext4 had EPERM in nine cases before, and has none now.

**Cost.** None.

## The other two differences

The node now reads the caller's `uid_map` and `gid_map`. A capability of another user namespace counts if they map the file's owner and group, as in
`capable_wrt_inode_uidgid`. That also replaces the special case of `CAP_FOWNER`. It costs such a caller two reads of procfs.

Both tests of `UserNamespaceTest` failed on 55789ad. The tester's comparison with ext4 was not repeated.
