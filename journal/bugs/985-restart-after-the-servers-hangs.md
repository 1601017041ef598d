# 985: In an upgrade with the servers first, the restart of a node took minutes

**Found by** an independent tester of the operator's tools, under systemd with Postfix.

**Symptom.** After the servers had the new lock protocol, `systemctl restart` of a node of 502501e2 took 390 s. Nothing was lost.

**Cause.** The unit stops Postfix first, whose deliveries were waiting in the old node for a server of its own version. The changelog asked to stop the nodes first only with a power fence.

**Fix.** The upgrade steps now always ask for that. The waiting process is the released one, so no change of this release reaches it. There is no test.
