# Loaded into arbitrary programs, so it needs no library but libc, and no sanitizer runtime.
add_library(tandemfs-preload MODULE rename.cc)
target_include_directories(tandemfs-preload PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(tandemfs-preload PRIVATE -fno-exceptions -fno-sanitize=all -fvisibility=hidden)
target_link_options(tandemfs-preload PRIVATE -fno-sanitize=all -Wl,--as-needed)
set_target_properties(tandemfs-preload PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
add_dependencies(tandemfs tandemfs-preload)
install(TARGETS tandemfs-preload LIBRARY DESTINATION lib/tandemfs)
