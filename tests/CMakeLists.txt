find_package(GTest REQUIRED)
include(GoogleTest)
include_directories(${CMAKE_CURRENT_SOURCE_DIR})

# Defines the GoogleTest program <name>_test from the current directory's *_test.cc files.
# The remaining arguments are its dependencies.
function(add_test_program name)
  file(GLOB sources CONFIGURE_DEPENDS *_test.cc)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  # A test that starts a cluster has many processes, which mostly wait.
  set(processor_count 1)
  if(ARGN MATCHES "tandemfs_(cluster|fault)_fixture")
    set(processor_count 2)
  endif()
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST
                       DISCOVERY_TIMEOUT 300
                       PROPERTIES TIMEOUT 900 LABELS ${name} PROCESSORS ${processor_count})
endfunction()

file(GLOB test_lists CONFIGURE_DEPENDS */CMakeLists.txt unit/*/CMakeLists.txt)
foreach(test_list ${test_lists})
  get_filename_component(test_directory ${test_list} DIRECTORY)
  add_subdirectory(${test_directory})
endforeach()
