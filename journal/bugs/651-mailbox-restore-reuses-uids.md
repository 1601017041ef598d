# The manual's restore of a mailbox gave UIDs to other messages

## Found by

An independent tester of mail servers.

## Symptom

After `cp -a` of a user's directory from a snapshot, UIDs named other messages under the same UIDVALIDITY, and messages whose
flags had changed were there twice.

## Cause

The copy rolled back `dovecot-uidlist` and the index, and a message's file name includes its flags.

## Fix

The procedure copies no state of Dovecot but the keywords of a missing folder. It compares names without their flags, and
moves each missing message in through `tmp/`. `doveadm import` was not chosen, because it also copies the messages that still exist.

## Test

`MailboxRestoreTest` runs the manual's commands twice beside an open session, and after the removal of a whole home.
