add_executable(scale_benchmark main.cc population.cc probe.cc)
target_link_libraries(scale_benchmark PRIVATE tandemfs_cli)
link_allocator(scale_benchmark)

add_executable(file_set file_set_main.cc)
target_link_libraries(file_set PRIVATE tandemfs_cli tandemfs_library)
