if(NOT TANDEMFS_FUZZERS)
  return()
endif()
set(TANDEMFS_FUZZ_SECONDS 20 CACHE STRING "How long ctest runs each fuzzer")

add_custom_target(fuzzers)

# Defines the libFuzzer program <name>_fuzzer. The remaining arguments are its dependencies.
function(add_fuzzer name)
  add_executable(${name}_fuzzer ${name}_fuzzer.cc)
  target_link_libraries(${name}_fuzzer PRIVATE tandemfs_simulator ${ARGN})
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name}_fuzzer)
  add_test(NAME fuzz.${name} COMMAND ${name}_fuzzer -max_total_time=${TANDEMFS_FUZZ_SECONDS}
                                     -seed=1 -len_control=0 -max_len=512 -timeout=60)
  set_tests_properties(fuzz.${name} PROPERTIES LABELS fuzz)
endfunction()

add_fuzzer(nbd tandemfs_block)
add_fuzzer(lock lock_test_support)
add_fuzzer(membership tandemfs_lock tandemfs_journal)
add_fuzzer(volume tandemfs_fsck)
add_fuzzer(batch tandemfs_fuse)
