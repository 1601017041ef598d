find_package(CLI11 REQUIRED)
add_layer(import tandemfs_library CLI11::CLI11)
