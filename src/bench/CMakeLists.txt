find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
add_layer(bench tandemfs_library CLI11::CLI11 nlohmann_json::nlohmann_json)
