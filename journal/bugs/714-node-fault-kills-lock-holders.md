# A crash, a forced reload or a short pause killed lock holders

## Found by

Independent testers of mail servers. It was listed as a limit (`44-former-lock-holder.md`).

## Symptom

A crash of the node's process, or `reload --force`, killed every holder of a file lock. A pause past the lease killed each one
whose lock another node had taken or tested. LMTP then delivered twice, and Dovecot's mdbox could lose a confirmed message.

## Cause, fix and test

Those of `625-node-fault-changes-uids.md`. A holder is still killed if its lock is really gone: with its mount, after 15 silent
leases, or if a server fails during the silence. mdbox, sdbox and mbox survive that no better than a kill on a local disk.
