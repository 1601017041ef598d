add_layer(runtime tandemfs_base)
