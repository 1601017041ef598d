pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET fuse3>=3.14)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)
add_layer(fuse tandemfs_fs tandemfs_net PkgConfig::fuse3 PkgConfig::systemd)
target_compile_definitions(tandemfs_fuse PRIVATE FUSE_USE_VERSION=312)
