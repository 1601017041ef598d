find_package(OpenSSL 3 REQUIRED)
add_layer(net tandemfs_runtime)
target_link_libraries(tandemfs_net PRIVATE OpenSSL::SSL)
