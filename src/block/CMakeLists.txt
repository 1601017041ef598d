add_layer(block tandemfs_net)
