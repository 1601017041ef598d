cmake_minimum_required(VERSION 3.25)
if(NOT DEFINED CMAKE_CXX_COMPILER AND NOT DEFINED ENV{CXX})
  set(CMAKE_CXX_COMPILER clang++-19)
endif()
project(tandemfs VERSION 0.1.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

option(TANDEMFS_BUILD_TESTS "Build the tests" ON)
option(TANDEMFS_PLANTED_BUGS "Compile in the protocol bugs of src/base/planted_bug.h" OFF)
set(TANDEMFS_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined")

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -g1
                    -fno-omit-frame-pointer)
add_link_options(-fuse-ld=lld)
if(TANDEMFS_SANITIZERS)
  add_compile_options(-fsanitize=${TANDEMFS_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${TANDEMFS_SANITIZERS})
endif()
if(TANDEMFS_PLANTED_BUGS)
  add_compile_definitions(TANDEMFS_PLANTED_BUGS)
endif()

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
include(cmake/layer.cmake)

# Each layer depends only on layers listed before it.
foreach(layer base runtime net block membership lock format journal fs fuse fsck bench cli)
  add_subdirectory(src/${layer})
endforeach()

if(TANDEMFS_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
