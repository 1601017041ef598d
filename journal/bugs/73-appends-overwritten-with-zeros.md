# A write-back replaced appended records with zeros

## Found by

An independent tester of the clients.

## Symptom

One node stored into the last page of a file while another appended. 435 of 480 synced records became zeros.

## Cause

The page had been filled with the new record before the kernel had the new size. Since Linux commit
34b5c4a6e4fb, a SETATTR or FALLOCATE reply that raises the size zeroes the added range in the cache. The page
was dirty, and was written back.

## Fix

[No such reply raises the size](74-zeros-in-growing-file.md) any more.

## Test

`SharedMappingTest.StoresToTheLastPageKeepRemoteAppends` failed without the fix. With shared mappings enabled,
the original script lost 0 of 480 records, on two nodes and on two mounts of one.

## Cost

That of the same fix.

## Failed attempts and wrong guesses

None.
