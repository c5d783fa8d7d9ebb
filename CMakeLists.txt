cmake_minimum_required(VERSION 3.25)
project(chainkeeper VERSION 0.2.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

option(CHAINKEEPER_BUILD_TESTS "Build the tests" ON)
option(CHAINKEEPER_SANITIZE "Build with AddressSanitizer and UndefinedBehaviorSanitizer" OFF)
option(CHAINKEEPER_FUZZ "Instrument every module for libFuzzer, and link the fuzzers" OFF)

add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  add_compile_options(-march=x86-64-v2)  # For popcnt. Wider instructions are chosen at run time.
endif()
if(CHAINKEEPER_SANITIZE)
  add_compile_options(-fsanitize=address,undefined -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=address,undefined)
  add_compile_options(-Wno-pass-failed)  # The checks keep loops from unrolling as a pragma asks.
endif()
if(CHAINKEEPER_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()

include(cmake/dependencies.cmake)
include(cmake/modules.cmake)

add_subdirectory(src)
include(cmake/install.cmake)
if(CHAINKEEPER_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
