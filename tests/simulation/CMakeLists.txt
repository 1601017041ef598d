file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc *.h)
list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cc$")
add_library(tandemfs_simulation STATIC ${sources})
target_link_libraries(tandemfs_simulation PUBLIC tandemfs_simulator tandemfs_fs tandemfs_fsck)

add_executable(simulate main.cc)
target_link_libraries(simulate PRIVATE tandemfs_simulation)

add_executable(simulate-deliveries delivery_model/main.cc)
target_link_libraries(simulate-deliveries PRIVATE tandemfs_simulation)

add_test_program(simulation tandemfs_simulation)
target_compile_definitions(
  simulation_test PRIVATE TANDEMFS_FAILED_SEEDS_PATH="${CMAKE_CURRENT_SOURCE_DIR}/failed_seeds.txt")

# For each bug after kNone, some seed must fail. The list is read from the enumeration.
if(TANDEMFS_PLANTED_BUGS)
  file(STRINGS ${PROJECT_SOURCE_DIR}/src/base/planted_bug.h bugs REGEX "^  k[A-Za-z]+,$")
  list(TRANSFORM bugs REPLACE "^  k|,$" "")
  # Most bugs are found within a few seeds, and a few need hundreds.
  cmake_host_system_information(RESULT core_count QUERY NUMBER_OF_LOGICAL_CORES)
  math(EXPR job_count "(${core_count} + 3) / 4")
  foreach(bug ${bugs})
    list(FIND bugs ${bug} bug_index)
    # The bugs of the high-water marks need a rollback, which tests/unit/membership simulates.
    # Buffered writes break the model's durability, so tests/unit/write_buffers has their bug.
    # The simulator has no threads, so tests/unit/block has the bug of the block server's cache.
    # The wrong confirmations need a fence within one round trip, which the unit tests arrange.
    if(bug_index GREATER 0 AND NOT bug MATCHES "Mark|LostBuffer|CacheShard|ConfirmBy")
      string(COMPARE EQUAL ${bug} UseStaleDeltaBase needs_reuse)
      add_test(NAME planted.${bug} COMMAND simulate --planted-bug ${bug_index} --seeds 6000
                                           $<${needs_reuse}:--reuse>
                                           --max-failures 1 --timeout 60 --jobs ${job_count}
               COMMAND_EXPAND_LISTS)
      set_tests_properties(planted.${bug} PROPERTIES LABELS planted TIMEOUT 900
                                                     PASS_REGULAR_EXPRESSION "FAILED seed")
    endif()
  endforeach()
endif()
