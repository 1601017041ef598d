pkg_check_modules(liburing REQUIRED IMPORTED_TARGET liburing)
pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET fuse3>=3.14)
add_test_program(known_bugs tandemfs_cluster_fixture tandemfs_cli PkgConfig::liburing
                 PkgConfig::fuse3)
target_sources(known_bugs_test PRIVATE fault_fixture.cc faulty_disk.cc tcp_proxy.cc)
target_compile_definitions(
  known_bugs_test PRIVATE TANDEMFS_PRELOAD_LIBRARY="$<TARGET_FILE:tandemfs-preload>"
                          TANDEMFS_PACKAGING_DIRECTORY="${PROJECT_SOURCE_DIR}/packaging")
add_dependencies(known_bugs_test tandemfs-preload)
