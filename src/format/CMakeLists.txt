pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
add_layer(format tandemfs_base PkgConfig::sodium)
