# `cluster down` left the nodes of f7b7a14 running

## Found by

An independent tester of the operator's tools.

## Symptom

After a rebuild, `cluster down` of a cluster that f7b7a14 had started exited with 0. It stopped the servers and detached
the mounts, but a node whose mount was in use ran on.

## Cause

Since nodes have a supervisor, the cluster commands looked only at `supervisor-N.pid`.

## Fix

A node without that file is identified by `node-N.pid`, if a process holds its lock.

## Test

`AdministrationTest.ClusterDownStopsANodeWithoutASupervisor` found the process alive without the fix. The original case,
with the program of f7b7a14, passes.

## Cost

None.

## Failed attempts and wrong guesses

The first test deleted the supervisor's file of a current node, and passed without the fix.
