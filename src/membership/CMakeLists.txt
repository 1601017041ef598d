add_layer(membership tandemfs_block)
