add_layer(fs tandemfs_journal tandemfs_lock)
