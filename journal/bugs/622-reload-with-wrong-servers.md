# 622: a reload with another cluster's servers lost the mounts

**Fixed. Found by** an independent tester. [Bug 760](760-reload-with-wrong-key.md) has the same cause.

A reload whose file named another cluster, or swapped two stopped lock servers, ended the node instead of changing nothing.

**Cause.** The trial only parsed the file. The node process found the mistake later, and such a failure ends the supervision, so no rollback followed. It could even join the other volume first.

**Fix.** If the key or an address differs from those in use, the trial reads the volume's id from the block server and queries the lock servers (`cli/reload_check.h`). Each changed entry must answer with its id
and the block server's boot id, unless it is a spare entry with a new address. A restarted process also compares the volume's id before it joins ([bug 821](821-node-of-replaced-volume.md)).

**Cost.** A change of addresses is refused while the cluster is down or has another protocol version. The supervisor restarts no node process during the trial, which then takes up to 6 s.

**Test.** `ReloadConfigurationTest.*`.
