# 659: with system call auditing, two nodes won one `O_EXCL` name

**Fixed. Found by** an independent tester, by reading, and then reproduced in a guest on Linux 6.12.

A fault lost the record of an [early-answered create](../early-create-reply.md), and another node took the name. With any audit rule loaded, the first node's `open`
succeeded too, with a descriptor that gave ESTALE. A dot lock then has two holders.

**Cause.** Any request of the creating thread repeated the create and took its error. Auditing reads `security.capability` of a new file before the GETATTR, and
ignores the error. The GETATTR then met the lost inode, which looks like a created file that another node has freed, and succeeded.

**Fix.** Only the GETATTR that ends the `open` repeats the create, by the test that the restart state already uses (`ConnectionState::is_end_of_open`). Until then, every other
request finds an empty file or gets ESTALE, and changes nothing. That also fixes [bug 623](623-lost-create-with-scanner.md).

**Rejected.** Letting the first request repeat the create, and storing its error for the GETATTR. A listener's request could then create the file after a killed caller has exited,
and the listener's failed `open` would turn EEXIST into EPERM.

**Cost.** None without a fault.

**Test.** `PendingCreateTest.LostCreateGivesEexistWithSystemCallAuditing`. An audit rule affects every process of a machine, so it runs only in the guests.
