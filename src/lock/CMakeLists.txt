add_layer(lock tandemfs_membership)
