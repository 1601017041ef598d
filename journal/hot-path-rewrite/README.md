# The unreleased rewrite of the hot path

These entries describe work on top of f7b7a14 that is **not in the product**. It raised the delivery rate of 64 nodes with
8 mounts each from 24,693 (618acc0) to 37,159 a second, added a supervisor that keeps a mount across a restart of its node, and fixed several bugs.

It failed the `tests` stage of CI. The kept part of that log does not name the test. In the last run before it,
`history.RestartedNodes` had failed its coverage rule: none of its 8 restarts caught a request in progress. That test belongs to the
supervisor, so f7b7a14 does not have it. The other candidate is the [port race](../bugs/37-local-cluster-port-race.md), which f7b7a14 shared.

Correctness then took priority over speed, so the work was set aside. `experiments/hot_path_rewrite/changes.patch` applies
to f7b7a14 and holds all of it, with its changes to the other journal entries. The commits that the entries name are not in this repository.
