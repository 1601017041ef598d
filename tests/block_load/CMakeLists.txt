find_package(CLI11 REQUIRED)
add_executable(block_load main.cc)
target_link_libraries(block_load PRIVATE tandemfs_block CLI11::CLI11)
link_allocator(block_load)
