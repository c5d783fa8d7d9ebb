# Registers each test method in the *_test.py files of the current directory as MODULE.METHOD.
function(chainkeeper_add_python_tests)
  file(GLOB paths CONFIGURE_DEPENDS *_test.py)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${paths})
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR FILENAME package)
  foreach(path IN LISTS paths)
    cmake_path(GET path STEM module)
    file(STRINGS ${path} definitions REGEX "^    def test_")
    # `key` and `upgrade` count an exited process as silent if another test listens on its port.
    file(STRINGS ${path} surveys REGEX "\"(key|upgrade)\"[,)]")
    set(launcher "")
    if(surveys)
      set(launcher ${PROJECT_SOURCE_DIR}/tests/blackbox/isolate-network)
    endif()
    foreach(definition IN LISTS definitions)
      string(REGEX MATCH "test_[a-z0-9_]+" method "${definition}")
      add_test(NAME ${module}.${method} WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
        COMMAND ${launcher} python3 -m unittest tests.${package}.${module} -k "*.${method}")
      set_tests_properties(${module}.${method} PROPERTIES LABELS cluster PROCESSORS 2 TIMEOUT 900
        ENVIRONMENT CHAINKEEPER=$<TARGET_FILE:chainkeeper> FAIL_REGULAR_EXPRESSION "Ran 0 tests"
        SKIP_REGULAR_EXPRESSION "Ran 1 test in [0-9.]+s\n+OK \\(skipped=1\\)")
    endforeach()
  endforeach()
endfunction()

chainkeeper_add_python_tests()
