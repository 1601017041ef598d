pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET fuse3>=3.14)
add_layer(fuse tandemfs_fs tandemfs_net PkgConfig::fuse3)
target_compile_definitions(tandemfs_fuse PRIVATE FUSE_USE_VERSION=312)
