find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-pull)
add_layer(cli tandemfs_fuse tandemfs_fsck tandemfs_bench tandemfs_import
          CLI11::CLI11 nlohmann_json::nlohmann_json tomlplusplus::tomlplusplus
          PkgConfig::systemd PkgConfig::prometheus)

add_executable(tandemfs main.cc)
target_link_libraries(tandemfs PRIVATE tandemfs_cli)
link_allocator(tandemfs)
add_dependencies(tandemfs libtandemfs)
