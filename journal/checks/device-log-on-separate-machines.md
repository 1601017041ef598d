# The device's log and shared pings on separate machines

**The question.** Do the promises hold through real partitions and power losses, when the array is a raw device that recovers from its own log, and when records replace pings?
One machine has neither a real network nor a kernel that loses its unsynced writes. Twelve machines suffice: the array, three lock servers and eight nodes.

**The second question.** The first run exceeded the stall limit of 3 s while the array had an added delay. Do the same faults keep the limit without it?
