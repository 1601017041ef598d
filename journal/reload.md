# Upgrading a node under its mounts

## Problem

A restarted node process was a fork of the supervisor, so it ran the old program. A new supervisor refused the state of any other program file.
An upgrade therefore removed every mount.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How the program changes | The supervisor calls `execve`, and adopts its own descriptors as it would adopt systemd's | A new supervisor through systemd's store: it works only under systemd, and cannot be undone. Only a new node process: the supervisor would stay old for years |
| The request | A queued SIGUSR2 with a value, and a queued reply | SIGHUP: a terminal's hangup would reload. A real-time signal: it kills the supervisor of a release that does not expect it. A socket: one more file to name, protect and clean up |
| Which states a build accepts | A hash of the sizes of all shared arrays, and a number that developers raise | The program file's identity: no upgrade could pass. A hash of the source: each changed comment would refuse one |
| A broken program | A trial in a child, and a rollback through a descriptor of the old program | The trial alone: it cannot join the cluster, because the node's id is in use |
| The configuration of a rollback | A copy of the text and the key that the previous program had read, in a memory file | The files: an edited `lease` or order of `lock_servers` passed the trial, and then failed both programs, so the mount hung after a "rollback" (bug 430) |
| A changed address or key | The trial asks the servers for the volume | A rollback after a timeout: calls hang meanwhile, and a long lease looks the same ([bug 622](bugs/622-reload-with-wrong-servers.md)) |
| The old process's end | It abandons its admission and exits | SIGKILL: all nodes that need its locks would wait for a lease. A clean unmount: it drops the references of open files, so unlinked ones would be freed |
| File locks | Wait for a moment without any | Passing them on: the lock servers tie them to the process's instance. Killing the holders: a planned change must not do that unasked |

A lock can be granted between the check and the end of the session. The node therefore checks again afterwards, and if it has one, it rejoins
with its locks as after a fence, and tries again.

## What remains

- A reordering of a record's fields with the same size is caught only if the developer raises `Versions::restart_state`.
- A program that passes the trial and then crashes as the supervisor loses the mounts, unless systemd holds them.
- A new node process that hangs looks like one that waits for the cluster. Another reload replaces it.
