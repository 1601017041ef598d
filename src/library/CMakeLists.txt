add_layer(library tandemfs_base)

# Any C program links libtandemfs.so, so it needs no library but libc, and no sanitizer runtime.
get_target_property(sources tandemfs_library SOURCES)
add_library(libtandemfs SHARED ${sources})
target_include_directories(libtandemfs PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_options(libtandemfs PRIVATE -fno-exceptions -fno-sanitize=all)
target_link_options(libtandemfs PRIVATE -fno-sanitize=all -nostdlib++ -Wl,--as-needed,-z,defs
                    -Wl,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(libtandemfs PROPERTIES OUTPUT_NAME tandemfs VERSION ${PROJECT_VERSION}
                      SOVERSION 0 LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})

configure_file(tandemfs.pc.in tandemfs.pc @ONLY)
install(TARGETS libtandemfs LIBRARY DESTINATION lib)
install(FILES tandemfs.h DESTINATION include)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/tandemfs.pc DESTINATION share/pkgconfig)
