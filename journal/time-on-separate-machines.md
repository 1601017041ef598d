# Where the time goes on separate machines

## Question

On one machine, 64 nodes share 24 CPUs, so a wait for a CPU hides every other wait. [The last run on separate machines](separate-machines.md)
came before one flush, deltas and batches, when a delivery sent 17 kB to the array instead of 7.

With a CPU for each node and a real network, what limits 64 nodes that deliver into 2 million entries, and how far is that from the network's roofline?
The smallest cluster that answers it has 64 machines for the nodes, three for the lock servers and one for the array.
