# Where a stall's time goes on separate machines

## Question

An [earlier run](device-log-on-separate-machines.md#stalls) had stalls of 3.05 to 6.54 s after faults of one node, with nodes of one vCPU that were up to 97% busy.
Is the excess in the lease, in the replay or in the backlog after it, and does it vanish when the same machines have spare CPU time? One shared machine cannot give each node a CPU of its own that is saturated or idle at will.
Nine machines suffice: one for the servers, and eight nodes.
