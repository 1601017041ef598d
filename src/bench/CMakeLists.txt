add_layer(bench tandemfs_base)
