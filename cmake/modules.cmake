# Defines the static library chainkeeper_<name> from the .cc files in `directory`, and links it to
# the remaining arguments.
function(chainkeeper_add_module name directory)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cc)
  if(NOT sources)
    add_library(chainkeeper_${name} INTERFACE)
    target_link_libraries(chainkeeper_${name} INTERFACE ${ARGN})
    return()
  endif()
  add_library(chainkeeper_${name} STATIC ${sources})
  target_link_libraries(chainkeeper_${name} PUBLIC ${ARGN})
endfunction()

# Adds the .cc files in the subdirectories of `directory` to chainkeeper_<name>.
function(chainkeeper_add_module_subdirectories name directory)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*/*.cc)
  target_sources(chainkeeper_${name} PRIVATE ${sources})
endfunction()

# Defines the GoogleTest executable <name>_test from the .cc files in `directory`, and links it to
# the remaining arguments. The tests' label is the directory's top level in tests/, such as "unit".
function(chainkeeper_add_test name directory)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cc)
  if(NOT sources)
    return()
  endif()
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE chainkeeper_test_support GTest::gmock_main ${ARGN})
  cmake_path(ABSOLUTE_PATH directory NORMALIZE)
  cmake_path(RELATIVE_PATH directory BASE_DIRECTORY ${PROJECT_SOURCE_DIR}/tests)
  string(REGEX MATCH "^[^/]+" label ${directory})
  set(processor_count 1)
  if(label STREQUAL cluster)
    set(processor_count 8)  # Each test starts about 15 processes.
  elseif(name STREQUAL launcher)
    set(processor_count 4)  # About 10, with no traffic.
  endif()
  if(NOT label STREQUAL simulation)
    # Optimizing GoogleTest's macros doubles the compile time, and triples it with sanitizers.
    target_compile_options(${name}_test PRIVATE -O0)
  endif()
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
    PROPERTIES TIMEOUT 900 LABELS ${label} PROCESSORS ${processor_count})
endfunction()
