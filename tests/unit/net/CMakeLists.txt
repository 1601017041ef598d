add_test_program(net tandemfs_net)
