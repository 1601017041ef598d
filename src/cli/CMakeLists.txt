add_layer(cli tandemfs_fuse tandemfs_fsck tandemfs_bench)
