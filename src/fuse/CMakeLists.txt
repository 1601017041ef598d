pkg_check_modules(mount REQUIRED IMPORTED_TARGET mount)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)
add_layer(fuse tandemfs_fs tandemfs_net PkgConfig::mount PkgConfig::systemd)
