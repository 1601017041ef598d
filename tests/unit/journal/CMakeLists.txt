add_test_program(journal tandemfs_journal tandemfs_simulator)
if(TANDEMFS_PLANTED_BUGS)
  add_test(NAME planted.Confirmations COMMAND journal_test --gtest_filter=ConfirmationBatcher*)
  set_tests_properties(planted.Confirmations PROPERTIES LABELS planted TIMEOUT 900)
endif()

add_executable(journal_benchmark journal_benchmark.cc)
target_link_libraries(journal_benchmark PRIVATE tandemfs_journal)

add_executable(commit_benchmark commit_benchmark.cc)
target_link_libraries(commit_benchmark PRIVATE tandemfs_journal)
link_allocator(commit_benchmark)
