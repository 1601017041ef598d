# 615: a kill during the move of a dentry left `..` wrong

**Found by** an independent tester of restarts.

**Symptom.** A directory was moved there and back while the node's process was killed. `..` led to the former parent for good, and a create landed there.

**Cause.** The table changed only when the helper's lookup had returned. The next process believed in the first parent, found the directory there, and saw nothing to do.

**Fix.** The move is recorded before the reply to that lookup. Only the call's result tells whether the kernel got its locks, so the next process opens the node by its ID, and reads which node `..` is. Walks wait for that.
A name is also no longer changed in two steps, between which a node had no parent.

**Test.** `CrashPointTest.DirectoryThatReturnsDuringTheOutageHasItsFirstParent` fails on 502501e2. The original case passed 60 rounds.

**Cost.** One helper thread after such a crash.

**Failed attempts and wrong guesses.** Declaring the parent unknown and moving the dentry again was rejected on reading. Under load only a rename gets the locks, and that needs the true old name.
