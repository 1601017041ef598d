pkg_check_modules(liburing REQUIRED IMPORTED_TARGET liburing)
add_layer(block tandemfs_net tandemfs_format PkgConfig::liburing)
