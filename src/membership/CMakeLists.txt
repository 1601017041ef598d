# tandemfs_format depends only on base; it is used here to validate the superblock.
add_layer(membership tandemfs_block tandemfs_format)
