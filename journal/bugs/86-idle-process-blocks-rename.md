# Without procfs, an idle process blocked a directory rename

## Found by

An independent tester of the clients.

## Symptom

On a node whose `/proc` belonged to another PID namespace, processes opened a busy directory and slept.
Another node's rename of it waited until they exited, for 19 s.

## Cause

The entry cache kept its lock until procfs showed that the caller had processed the reply.

## Fix

The entry cache is deleted; see `41-cached-entry-wrong-directory.md`.

## Test

`BusyDirectoryTest` requires that no path is cached, and failed without the fix. No test repeats this exact
case. The original case now takes 0.0 s.

## Cost

None of its own.

## Failed attempts and wrong guesses

None.

## Independent check

The original case took 0.0 s. Nothing else was tried.
