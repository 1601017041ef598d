add_executable(scale_benchmark main.cc population.cc probe.cc)
target_link_libraries(scale_benchmark PRIVATE tandemfs_cli)
# The allocator of the shipped program.
if(NOT TANDEMFS_SANITIZERS)
  find_package(mimalloc REQUIRED)
  target_link_libraries(scale_benchmark PRIVATE mimalloc)
endif()
