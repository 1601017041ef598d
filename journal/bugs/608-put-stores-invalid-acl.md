# 608: a put stores an ACL that makes the file unreadable

**Found by** an independent tester.

**Symptom.** A put or import stored an ACL of 604 entries, or one with the ID 4294967295. `setxattr` refuses both. Afterwards not even root could open the file.

**Cause.** The node relied on two checks that the kernel makes of a `setxattr`. The kernel makes them again when it reads the ACL for a permission check, and then fails that.

**Fix.** `check_acl_limits` precedes each change of an ACL, by any route, and gives the kernel's errors. It also covers a `setxattr` on a machine with larger pages, whose ACL other nodes could not read.
`decode_acl` still accepts such a value: otherwise the attributes of an affected file would count as corrupt, and could not be removed.

**Test.** `LibraryTest.PutStoresOnlyAnAclThatTheKernelAccepts`, `LibraryDifferentialTest`.

**Cost.** None.
