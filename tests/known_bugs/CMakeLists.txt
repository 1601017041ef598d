pkg_check_modules(liburing REQUIRED IMPORTED_TARGET liburing)
pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET fuse3>=3.14)
add_library(tandemfs_fault_fixture STATIC fault_fixture.cc faulty_disk.cc tcp_proxy.cc)
target_link_libraries(tandemfs_fault_fixture PUBLIC tandemfs_cluster_fixture tandemfs_cli
                                                    PkgConfig::fuse3)

file(GLOB expected_failures CONFIGURE_DEPENDS *_test.cc)
if(expected_failures)
  add_test_program(known_bugs tandemfs_fault_fixture PkgConfig::liburing)
endif()
