# 609: a get returns a prefix of one write

**Found by** an independent tester.

**Symptom.** While another node overwrote a file with single writes of growing length, a get returned the first part of a write.

**Cause.** The size came from the lookup, and the data from a later transaction. The system calls had the same gap between `fstat` and `read`.

**Fix.** One read decides both. The node asks for one byte more than the lookup's size, and declines if it gets that byte, since it has reserved memory only for that size.
The system calls read the whole buffer and one byte more in one `preadv`. If that ends before the size of `fstat`, the file has shrunk or the read was cut short, so they read on.
They start again if that finds more data and the file's change time has changed.

A loop that reads to the end of the file was rejected: its second read can return the tail of a later write.

**Test.** `LibraryTest.GetReturnsTheWholeOfOneWrite`, for both routes.

**Cost.** A get that races with an extension takes the system calls.
