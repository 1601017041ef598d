# An open with `O_RDWR` hung during `sendfile` or a page fault

## Found by

An independent tester of the fixes for mappings.

## Symptom

With default settings and no fault, `open` with `O_RDWR` never returned if it raced a `sendfile` or a private
mapping of the file. All 7 runs hung. f7b7a14 did not: the refusal of shared mappings (45) caused it.

## Cause

The open waited until the page lock was exclusive. Without shared mappings no handle can dirty a page, so the
next fill withdrew that request.

## Fix

Only an open whose handle can dirty pages waits.

## Test

Without the fix, `PageCacheTest.OpenForReadingAndWritingReturnsWhilePagesAreFilled` hung until its timeout.
The original load no longer hangs.

## Cost

None.

## Failed attempts and wrong guesses

None.
