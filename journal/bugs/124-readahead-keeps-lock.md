# 124: a lock outlives `close` after a partial `sendfile`

**Found by** an independent tester of the clients.

**Symptom.** No fault. After `flock`, a `sendfile` of part of the file and `close`, the next `flock(LOCK_NB)` gave EAGAIN in 1,737
of 2,000 rounds.

**Cause.** Readahead holds a reference to the open file, so the kernel queues RELEASE only with its last reply. The
[probe of a closed lock](18-lock-outlives-close.md) waited only for queued requests.

**Fix.** The probe also waits for the fills through that handle that have begun, and then for the queue again.

**Test.** `PageCacheTest.FlockIsFreeAfterACloseDuringReadahead` failed in its first round without the fix. The tester's script had
no EAGAIN in 2,000 rounds.

**Cost.** A non-blocking lock can wait for that readahead.

**Failed attempts and wrong guesses.** None.

## Independent check

The original case had no EAGAIN in 2,000 rounds. Neither had 1,723 handoffs after exits, kills, mappings and partial `sendfile` calls.
