# Defines the static library tandemfs_<name> from the current directory's sources.
# The remaining arguments are its public dependencies.
function(add_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc *.h)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(tandemfs_${name} STATIC ${sources})
  set_target_properties(tandemfs_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_link_libraries(tandemfs_${name} PUBLIC ${ARGN})
endfunction()

# tcmalloc reuses the most recently freed block, which is still in the CPU cache; see
# journal/delivery-cost.md. The sanitizers replace the allocator themselves.
function(link_allocator target)
  if(NOT TANDEMFS_SANITIZERS)
    pkg_check_modules(tcmalloc REQUIRED IMPORTED_TARGET libtcmalloc_minimal)
    target_link_libraries(${target} PRIVATE PkgConfig::tcmalloc)
    target_compile_definitions(${target} PRIVATE TANDEMFS_USES_TCMALLOC)
  endif()
endfunction()
