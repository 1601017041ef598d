find_package(CLI11 REQUIRED)
add_executable(block_load main.cc)
target_link_libraries(block_load PRIVATE tandemfs_block CLI11::CLI11)
# The allocator of the shipped program.
if(NOT TANDEMFS_SANITIZERS)
  find_package(mimalloc REQUIRED)
  target_link_libraries(block_load PRIVATE mimalloc)
endif()
