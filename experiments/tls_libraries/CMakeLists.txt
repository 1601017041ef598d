find_package(OpenSSL 3 REQUIRED)
add_executable(record_cost record_cost.cc)
target_link_libraries(record_cost PRIVATE tandemfs_net OpenSSL::SSL)
