find_package(Boost 1.81 REQUIRED)
find_package(spdlog REQUIRED)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
add_layer(base Boost::headers spdlog::spdlog PkgConfig::xxhash Threads::Threads)
target_include_directories(tandemfs_base PUBLIC ${PROJECT_SOURCE_DIR}/src)
set_source_files_properties(versions.cc PROPERTIES COMPILE_DEFINITIONS
                                                   TANDEMFS_VERSION="${PROJECT_VERSION}")
