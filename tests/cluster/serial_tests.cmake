# Read by ctest. These tests limit the real time of a workload, so no other test runs beside them.
set_tests_properties(cluster.LockProgressTest.BrokenLinkToOneLockServerDoesNotBlockANode
                     cluster.StallTest.NodeBehindASlowLinkStallsOthersNoLongerThanADeadOne
                     PROPERTIES RUN_SERIAL TRUE)
