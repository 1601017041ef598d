find_package(nlohmann_json REQUIRED)
add_library(tandemfs_cluster_fixture STATIC file_helpers.cc local_cluster.cc subprocess.cc)
target_link_libraries(tandemfs_cluster_fixture PUBLIC tandemfs_base GTest::gmock
                                                      nlohmann_json::nlohmann_json)
target_compile_definitions(tandemfs_cluster_fixture
                           PRIVATE TANDEMFS_PROGRAM="$<TARGET_FILE:tandemfs>")
add_dependencies(tandemfs_cluster_fixture tandemfs)

pkg_check_modules(liburing REQUIRED IMPORTED_TARGET liburing)
add_test_program(cluster tandemfs_fault_fixture tandemfs_library tandemfs_format PkgConfig::liburing)
set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES
                                       ${CMAKE_CURRENT_SOURCE_DIR}/serial_tests.cmake)
target_sources(cluster_test PRIVATE random_operations.cc)
set_source_files_properties(
  compatibility_test.cc
  PROPERTIES COMPILE_DEFINITIONS
             TANDEMFS_COMPATIBILITY_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/compatibility")
set_source_files_properties(
  buffered_write_test.cc concurrent_rename_test.cc library_differential_test.cc
  rename_ioctl_test.cc
  PROPERTIES COMPILE_DEFINITIONS TANDEMFS_PRELOAD_LIBRARY="$<TARGET_FILE:tandemfs-preload>")
set_source_files_properties(
  backup_test.cc
  PROPERTIES COMPILE_DEFINITIONS
             TANDEMFS_BACKUP_DOCUMENT="${PROJECT_SOURCE_DIR}/docs/repair-and-backup.md")
set_source_files_properties(
  standby_test.cc PROPERTIES COMPILE_DEFINITIONS TANDEMFS_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
set_source_files_properties(
  mount_helper_test.cc
  PROPERTIES COMPILE_DEFINITIONS TANDEMFS_PACKAGING_DIRECTORY="${PROJECT_SOURCE_DIR}/packaging")
set_source_files_properties(
  supervisor_death_test.cc
  PROPERTIES COMPILE_DEFINITIONS
             TANDEMFS_SERVICE_MANAGER="${CMAKE_CURRENT_SOURCE_DIR}/service_manager.py")
set_source_files_properties(
  mount_point_test.cc
  PROPERTIES COMPILE_DEFINITIONS
             TANDEMFS_DEPLOYMENT_DOCUMENT="${PROJECT_SOURCE_DIR}/docs/deployment.md")
set_source_files_properties(
  import_test.cc
  PROPERTIES COMPILE_DEFINITIONS
             TANDEMFS_MIGRATION_DOCUMENT="${PROJECT_SOURCE_DIR}/docs/migration.md")
