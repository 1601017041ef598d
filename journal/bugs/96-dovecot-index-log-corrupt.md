# Dovecot marked its index log corrupt, without a fault

## Found by

An independent tester of the clients.

## Symptom

Six IMAP sessions on three nodes stored flags in one mailbox. In 3 of 3 runs, Dovecot reported a corrupt
transaction log or panicked within 176 s.

## Cause

Probably the [zeros in a growing file](74-zeros-in-growing-file.md): Dovecot maps the end of a log to which
other nodes append. It was not traced separately.

## Fix

That bug's fix. Shared mappings are also [refused by default](45-read-into-mapping.md).

## Test

That bug's tests. With shared mappings enabled, one run of the original script lasted its full 480 s without
an error.

## Cost

That of those fixes.

## Failed attempts and wrong guesses

None.
