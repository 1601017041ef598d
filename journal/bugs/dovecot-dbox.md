# Dovecot's mdbox loses confirmed mail after a node's pause

The fault is Dovecot's, and ext4 shows it too. tandemfs supplies the trigger, because it kills a process that has lost a lock.

## Found by

An independent tester of the clients. A second tester found the cause.

## Symptom

Three nodes ran Postfix and Dovecot 2.3.19, with LMTP deliveries and IMAP sessions for three users. Nodes were paused
for 1 to 4 s. In two of three runs of 50 s, one confirmed message (of 659 and of 615) was never fetched. Each was only in
`m.N.broken`, and Dovecot had logged "Corrupted dbox file". The first tester also saw deliveries stall for minutes.

## Cause

1. A session is killed while it appends to a file `m.N`, and leaves a partial message.
2. The next session finds that, and rebuilds the user's whole storage.
3. The rebuild (`rebuild_file_mails`, `dbox_file_fix`) does not take the `flock` by which an appender reserves its file.
   It treats a live session's incomplete append as damage too, and renames a repaired copy over that file.
4. The live session completes its message in the replaced inode, and confirms it.

Slow calls widen the window, and so does an appender on a paused node that keeps its lock.

A stall follows a kill during a rebuild: `dovecot.index.log.newlock` remains, and Dovecot waits 180 s for it.

## Test

The programs are in [experiments/dovecot_mdbox](../../experiments/dovecot_mdbox/).

`lose_message.py` forces these steps with three unchanged `imap` processes and one SIGKILL. **On ext4** it lost the
message in 10 of 10 runs, and in none of 10 each without the kill, on sdbox and on Maildir. One run each on a
tandemfs mount gave the same results for mdbox, its control and Maildir.

`trace_calls.c` records Dovecot's file calls with their data. `check_trace.py` checks each read, size, exclusive lock and
lookup against the calls that had returned. It does not check listings, times or `sendfile`. Four mdbox runs on
tandemfs, two with pauses and two with killed node processes, had **no violation** in 28,646 writes, 20 writes of killed
processes, 226,234 reads and sizes, 16,735 locks and 74,251 lookups. One of these runs lost two messages. With one
process's record removed, the checker reported 1,798 violations.

The same load ran on ext4, where one Dovecot's sessions were stopped at a time, and those with a lock then killed:

| Case on ext4 | Result |
| --- | --- |
| mdbox at full speed | No loss. Runs that killed all sessions of one Dovecot logged "Corrupted dbox file". |
| mdbox, with up to 2 ms added to each call and 20 ms to each write; two runs, each given 200 s to drain | One never fetched 22 confirmed messages. The other stalled for 182 s on the lock file. |
| sdbox, with half those delays | No loss. Expunged messages were listed again in 2 of 2 runs, as in 2 of 3 on tandemfs. |

Maildir on tandemfs, with pauses and kills, lost none of 4,159 messages in five drained runs, and listed no expunged one.
The checker found no violation in the last two, which used only LMTP. A
killed LMTP session can cause a duplicate, because Postfix gets no answer and retries.

## Fix

None in the product. docs/mail-servers.md now prescribes Maildir, and describes the loss, the duplicates and the stall.
A former holder that was not killed could write without its lock ([44](44-former-lock-holder.md)).

## Failed attempts and wrong guesses

- The first controls on ext4 lost nothing in 19,000 messages, which pointed at tandemfs. Their appends were too short to meet a rebuild.
- The checker's first version missed `O_APPEND` set by `F_SETFL`, and failed on ext4 too.
- It then took a `link` that overlaps a rename of its source for a violation.
- It still reports wrongly a lookup after the unmount, and a reused inode that a process without the library writes.

## Expunges that return, and mbox

An independent tester of the clients followed two earlier observations.

- **Expunged UIDs after a supervisor's kill.** None of 42,878 returned unlinks and renames was undone in 24 kills of supervisors and 41 of node processes. On ext4, with an `unlink` that fails
  with ENOTCONN, Dovecot answers "OK Expunge completed" and keeps the UID. Three Maildir runs on a cluster, with 60 kills, returned no message.
- **71 of 756 mbox messages unfetched.** That run was not reproduced. Killed sessions on ext4 give the symptoms of node kills: truncated messages, `FETCH` commands that end the session, changed UIDs and
  returning expunges. That the client stopped at such a `FETCH` is an inference.

## Independent check: removed folders return, on any disk

Without faults, five clients created, renamed and deleted their own Maildir folders of one user through three Dovecot 2.3.19 instances, with `mmap_disable = yes`.
`LIST` showed folders that had been renamed or deleted, and `CREATE` then gave "Mailbox already exists". **This is Dovecot's too**, and needs its mailbox list index.

| Two runs of 60 s each | Wrong `LIST` replies | With `mailbox_list_index = no` |
| --- | --- | --- |
| tandemfs | 46 of 110 | 0 of 142 |
| ext4 | 2,407 of 2,614 | 0 of 5,278 |
| ext4, with up to 2 ms added to file calls | 118 of 394 | 0 of 524 |

A folder that has returned counts in each later reply. On tandemfs, the folder's directory existed on all three mounts. On ext4, Dovecot made 559 folder directories for 535 successful `CREATE` commands,
and 443 for 443 without the index, so it creates them again itself. That also happened with `mmap_disable = no`.
