# The history checker on separate machines

Twelve virtual machines: the array, three lock servers and eight nodes, with the default lease and a
recorder on each node. Commit 98520e3. The clocks were set from one machine and had drifted by at
most 4.6 ms at the end, so the check used `--clock-error 0.006`.

Thirty faults in four minutes: seven power losses at the array, which dropped its unsynced writes;
power losses of one node, of all nodes and of a lock server; a node cut off from all servers; a lock
server cut off one way; and the cluster split in two. The checker found no violation in 430,971
calls, and fsck was clean after the last power loss. No fault file was given, so stalls and the
fencing of healthy nodes were not checked.

The first attempt reported 233 violations, and was wrong. The audit had started, and the logs had
been copied, while restarted recorders were still running, so the logs lacked calls that others had
observed. Every violation that the checker printed lay in the last two seconds. A log is now locked
while it is written, and the audit refuses a locked log.
