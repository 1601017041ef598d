add_test_program(cli tandemfs_cli)
