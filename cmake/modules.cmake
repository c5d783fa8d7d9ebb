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

# Defines the GoogleTest executable <name>_test from the .cc files in `directory`, and links it to
# the remaining arguments.
function(chainkeeper_add_test name directory)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cc)
  if(NOT sources)
    return()
  endif()
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE chainkeeper_test_support GTest::gmock_main ${ARGN})
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST PROPERTIES TIMEOUT 900)
endfunction()
