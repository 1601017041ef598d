# 853: After a misdirected write, the repair named a file in another directory

**Found by** an independent tester. One user's message appeared in another's mailbox, and the output did not name it.

**Cause.** An entry of an invalid page is kept if its keyed hash matches, and the key is the volume's.

**Fix.** A block that is an intact page of another owner gives no entries. The file goes to `lost+found`.

**Test.** `StructureTest.MisdirectedPageGivesNoNameToAnotherDirectory`.
