add_test_program(fuse tandemfs_fuse)
