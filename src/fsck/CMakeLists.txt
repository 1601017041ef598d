add_layer(fsck tandemfs_journal)
