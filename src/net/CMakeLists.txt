pkg_check_modules(gnutls REQUIRED IMPORTED_TARGET gnutls>=3.7)
add_layer(net tandemfs_runtime PkgConfig::gnutls)
