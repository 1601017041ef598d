add_test_program(clients tandemfs_cluster_fixture)
target_compile_definitions(clients_test
                           PRIVATE MAILBOX_SCRIPT="${CMAKE_CURRENT_SOURCE_DIR}/use_mailbox.py")
add_subdirectory(mail)
