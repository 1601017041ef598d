add_layer(net tandemfs_runtime)
