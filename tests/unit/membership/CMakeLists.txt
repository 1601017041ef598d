add_test_program(membership tandemfs_membership tandemfs_journal tandemfs_simulator)
target_sources(membership_test PRIVATE checked_disk.cc test_cluster.cc)
if(TANDEMFS_PLANTED_BUGS)
  add_test(NAME planted.HighWaterMarks COMMAND membership_test
                                               --gtest_filter=RandomRollbacks.DetectPlantedBugs)
  set_tests_properties(planted.HighWaterMarks PROPERTIES LABELS planted TIMEOUT 900)
endif()
