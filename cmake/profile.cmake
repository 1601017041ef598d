# Profile-guided and link-time optimization of the daemons. See journal/optimized-build.md.
#
# "use" saves about a fifth of a node's CPU time. It is not the default because each link of
# tandemfs then compiles the daemons again. Use it for any program that serves or is measured, as
# scripts/build does. "generate" is for scripts/update-profile.
set(TANDEMFS_PROFILE "" CACHE STRING "use, generate or empty")
set(profile_archive ${CMAKE_CURRENT_LIST_DIR}/profile.tar.xz)

# The profile names a static function by its file's name without the directory.
set(profile_options "SHELL:-mllvm -static-func-full-module-prefix=false")
if(TANDEMFS_PROFILE STREQUAL "generate")
  list(APPEND profile_options -fprofile-generate)
  target_link_options(tandemfs PRIVATE -fprofile-generate)
elseif(TANDEMFS_PROFILE STREQUAL "use")
  # A new profile changes the command lines, so that every object is compiled again.
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${profile_archive})
  file(SHA1 ${profile_archive} profile_hash)
  set(profile_directory ${PROJECT_BINARY_DIR}/profile-${profile_hash})
  file(ARCHIVE_EXTRACT INPUT ${profile_archive} DESTINATION ${profile_directory})
  # The objects also hold machine code, with which the tests link quickly. A function that has
  # changed since the profile is compiled without it, which is no reason for a warning.
  list(APPEND profile_options -flto=thin -ffat-lto-objects -Wno-backend-plugin
       -fprofile-use=${profile_directory}/tandemfs.profdata)
  target_link_options(tandemfs PRIVATE -flto=thin -ffat-lto-objects)
elseif(TANDEMFS_PROFILE)
  message(FATAL_ERROR "TANDEMFS_PROFILE is ${TANDEMFS_PROFILE}, but must be use, generate or empty")
else()
  return()
endif()

foreach(layer base format runtime net block membership lock journal fs fuse)
  target_compile_options(tandemfs_${layer} PRIVATE ${profile_options})
endforeach()
