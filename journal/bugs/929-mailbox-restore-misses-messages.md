# 929: The manual's restore of a mailbox restored nothing, or gave wrong keywords

**Found by** an independent tester of the operator's tools, who tried to break the fix of bug 651.

**Symptom.** With the manual's own tuned layout, where the home is the Maildir, the commands restored no message and exited with 0. In a folder that had been deleted and created again, a message with the keyword `Important` came back as `$Junk`.

**Cause.** The loop knew only `Maildir` and its dot folders. A file's name has a letter for each keyword, whose meaning is in the folder's `dovecot-keywords`.

**Fix.** A folder is any directory with a `cur`. The letters stay only if the snapshot's list of keywords is a prefix of the present one.

**Cost.** In the other case the keywords are lost. Translating them would need a change of a file that the running Dovecot owns. Each message now takes three processes.

**Tests.** `MailboxRestoreTest.HomeMayBeTheMaildirItself` and `MessageGetsNoKeywordOfAFolderThatWasCreatedAgain` run the manual's commands.
