add_test_program(guest tandemfs_fault_fixture)
target_sources(guest_test PRIVATE guest_node.cc)
target_compile_definitions(guest_test PRIVATE TANDEMFS_GUEST_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}")
