# 172: a rejoining node kept a byte range that another node had locked

**Found by** an independent tester of the fix of [24](24-uncontended-lock-lost.md). No release had the bug.

**Symptom.** A process held 1,000 ranges of a file. Its node was paused, and the lock servers crashed. During the rejoin, another node locked the first range,
and that reply was delayed by 0.8 s. Both processes then held the range, and the first one wrote to it. With `F_GETLK`, the range was reported as free and its holder went on.

**Cause.** A node proposes one range at a time. The grant erased the record, and the next proposal started a new one, which the reclaim took for the whole.
The other node was asked through a different lock server, and confirmed that it had not used the file, because its reply had not arrived.

**Fix.** A reclaim names the owner's first range, and fails unless the record has it. That range is proposed first, and a conflict erases a whole record.
An `F_GETLK` before a range's proposal leaves no trace on the server, so a node confirms nothing for a file while it has such a request outstanding.

**Test.** Three cases of `ProposalRaceTest` failed without the fix. On real processes, the lock was held twice in 4 of 4 runs with four nodes, and in none without the delay
or before the fix of 24. With this fix the holder was killed in 6 of 6 runs, three of them with `F_GETLK`.

**Cost.** An outstanding `F_GETLK` that would have found a conflict also costs the proposed lock.

**Failed attempts and wrong guesses.** The first runs passed, with node 1, 2 or 4 as the other node. The question is delayed too if it passes the same server as the reply,
so the test tries each pair of a node and a server.
