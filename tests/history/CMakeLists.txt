# Uses the filesystem only through POSIX calls and the command line, so it links none of its layers.
file(GLOB sources CONFIGURE_DEPENDS recorder/*.cc checker/*.cc driver/*.cc)
add_library(tandemfs_history STATIC record.cc log_file.cc fault_file.cc ${sources})
target_link_libraries(tandemfs_history PUBLIC tandemfs_bench)

add_executable(tandemfs-history main.cc)
target_link_libraries(tandemfs-history PRIVATE tandemfs_history)
add_dependencies(tandemfs-history tandemfs)

add_test_program(history_checker tandemfs_history)

set(run_history tandemfs-history run --max-stall 3)
set(serve_ioctl --setting "rename_ioctl = 'on'")

# Twelve faults are one of each type.
add_test(NAME history.EachFaultType
         COMMAND ${run_history} ${serve_ioctl} --faults 12 --nodes 4 --rate 250 --require-counters
                 fs.absorbed_renames,fs.rename_target_fetches,fuse.batch_operations)
# Faults that fence a node which survives, so that nothing that has returned may be undone.
# Without rule `stall`: on a loaded machine, a directory move can exceed 3 s (bug 36).
add_test(NAME history.FencedSurvivors
         COMMAND tandemfs-history run ${serve_ioctl} --faults 10 --nodes 3 --rate 250 --fault-types
                 node-stop,block-kill,block-term)
add_test(NAME history.NodeAndBlockFaults
         COMMAND ${run_history} --seed 2 --faults 6 --nodes 3 --rate 250
                 --fault-types node-kill,node-stop,node-partition,block-kill)
set_tests_properties(history.EachFaultType history.FencedSurvivors history.NodeAndBlockFaults
                     PROPERTIES LABELS history TIMEOUT 900 SKIP_RETURN_CODE 77)

# Repeated failovers of the block server. bench/faults measures their stalls.
add_test(NAME history.Standby
         COMMAND tandemfs-history run --standby --faults 8 --nodes 3 --rate 250 --fault-types
                 block-kill,block-term,block-stop,block-partition)
set_tests_properties(history.Standby PROPERTIES LABELS history TIMEOUT 900 SKIP_RETURN_CODE 77)

# The renames that bypass the kernel's mutex, across a crash and a rejoin.
set(rename_faults --faults 2 --fault-types node-kill,node-stop --nodes 3 --rate 250)
add_test(NAME history.IoctlRename COMMAND ${run_history} ${serve_ioctl} ${rename_faults})
set_tests_properties(history.IoctlRename PROPERTIES LABELS history TIMEOUT 900 SKIP_RETURN_CODE 77)
set_tests_properties(history.IoctlRename PROPERTIES ENVIRONMENT
                                                    LD_PRELOAD=$<TARGET_FILE:tandemfs-preload>)

add_test(NAME history.BufferedWrites
         COMMAND tandemfs-history run --setting "buffered_writes = 'on'" --permit-lost-buffers
                 --faults 4 --nodes 3 --rate 250 --fault-types node-kill,node-stop,block-kill
                 --require-counters fs.buffered_writes)
set_tests_properties(history.BufferedWrites PROPERTIES LABELS history TIMEOUT 900 SKIP_RETURN_CODE 77)

# Old names and ".." of directories that all nodes move, while the mounts outlive their processes.
add_test(NAME history.MovingDirectoriesAcrossRestarts
         COMMAND tandemfs-history run --faults 12 --nodes 2 --threads 1 --watchers 0 --job-readers 6
                 --fault-types node-process-kill,node-reload)
set_tests_properties(history.MovingDirectoriesAcrossRestarts
                     PROPERTIES LABELS history TIMEOUT 900 SKIP_RETURN_CODE 77)

# Rule `stall` discounts the delays of the machine, but not a slowdown by other tests.
set_tests_properties(history.EachFaultType history.NodeAndBlockFaults history.IoctlRename
                     PROPERTIES RUN_SERIAL TRUE)

# The nodes of the tests above confirm their admission with pings. These trust their leases.
set(trust_leases --setting "clock_mode = 'continuous'")
add_test(NAME history.EachFaultTypeWithContinuousClocks
         COMMAND ${run_history} ${serve_ioctl} ${trust_leases} --faults 12 --nodes 4 --rate 250)
add_test(NAME history.FencedSurvivorsWithContinuousClocks
         COMMAND tandemfs-history run ${trust_leases} --faults 10 --nodes 3 --rate 250
                 --fault-types node-stop,node-partition,block-kill,block-term)
set_tests_properties(
  history.EachFaultTypeWithContinuousClocks history.FencedSurvivorsWithContinuousClocks
  PROPERTIES LABELS history TIMEOUT 900 SKIP_RETURN_CODE 77)
set_tests_properties(history.EachFaultTypeWithContinuousClocks PROPERTIES RUN_SERIAL TRUE)
