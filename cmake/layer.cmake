# Defines the static library tandemfs_<name> from the current directory's sources.
# The remaining arguments are its public dependencies.
function(add_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc *.h)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(tandemfs_${name} STATIC ${sources})
  set_target_properties(tandemfs_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_link_libraries(tandemfs_${name} PUBLIC ${ARGN})
endfunction()
