add_layer(fuse tandemfs_fs)
