add_layer(block tandemfs_net tandemfs_format)
