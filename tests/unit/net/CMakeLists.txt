add_test_program(net tandemfs_net)
target_link_options(net_test PRIVATE LINKER:--wrap=getaddrinfo)
