# 984: The manual's archive of a backup failed if the lease was over a minute

**Found by** an independent tester of the operator's tools.

**Cause.** A restored volume admits no node until a lease of its previous cluster has passed. `cluster up` gave up after 60 s and three of its own leases.

**Fix.** It reads the previous lease from the view record, and uses the longer one.

**Test.** `LongLeaseTest.ClusterWithTheDefaultLeaseStartsOnARestoredVolume`.
