find_package(CLI11 REQUIRED)
find_package(OpenSSL 3 REQUIRED)
add_executable(ping_pong ping_pong.cc)
target_link_libraries(ping_pong PRIVATE tandemfs_net CLI11::CLI11 OpenSSL::SSL)
